//! Connecting to Postgres.
//!
//! Queries and replication have a library each. Both are handed a stream that is made here, so that they agree on TLS and
//! logins, and both notice a server that has vanished. The replication library's own TLS would also build a second library of ciphers.

use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, Result, anyhow, bail, ensure};
use pgwire_replication::{Lsn, ReplicationClient, ReplicationConfig};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, duplex};
use tokio::net::{TcpStream, UnixListener, UnixStream};
use tokio::time::{sleep, timeout};
use tokio_postgres::config::Host;
use tokio_postgres::{Client, Config, NoTls};
use tokio_rustls::TlsConnector;

use super::history::{Mark, Sign};
use super::login::{NotAdmitted, log_in};
use super::settings::{OF_A_FEED, Settings, settings};
use super::tls::{Mode, Tls, end_point};
use super::tunnel::relay;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(15);
/// A connection whose other end does not even answer TCP's probes is given up after this long.
const SILENCE_MAX: Duration = Duration::from_secs(30);
/// How often the server is told how far the slot may advance.
const FEEDBACK_EVERY: Duration = Duration::from_millis(500);
/// The message that asks a server for TLS: its length, and its code.
const TLS_REQUEST: [u32; 2] = [8, 80_877_103];

/// How much may be on its way between the query library and its connection.
const RELAY_BYTES: usize = 256 << 10;

/// Which server to talk to.
#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Postgres")]
pub struct ServerFlags {
    /// Such as postgres://USER@HOST:5432/DATABASE. It has no password, since other users can read flags.
    /// Unless the host is this machine, sslmode is verify-full by default.
    #[arg(long, value_name = "URL")]
    postgres: String,
    /// A file with the password. [default: the password in PGPASSWORD]
    #[arg(long, value_name = "FILE")]
    postgres_password_file: Option<PathBuf>,
    /// The issuers of the server's certificate. With it, TLS is required and the host's name is checked.
    #[arg(long, value_name = "FILE")]
    postgres_ca_file: Option<PathBuf>,
}

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

impl ServerFlags {
    /// A connection for queries, with no timeouts and with `more` settings. It ends when the client is dropped.
    pub async fn connect(&self, more: &Settings) -> Result<Client> {
        let connecting = async {
            let (library, near_end) = duplex(RELAY_BYTES);
            tokio::spawn(relay(near_end, self.session(&[("client_encoding", "UTF8")]).await?, true));
            anyhow::Ok(Config::new().user("unused").connect_raw(library, NoTls).await?)
        };
        let (client, connection) = in_time(connecting).await.context("cannot connect to Postgres")?;
        tokio::spawn(connection);
        let statements =
            settings(&client, more).await?.into_iter().map(|(name, value)| format!("SET {name} = '{value}'"));
        client.batch_execute(&Vec::from_iter(statements).join("; ")).await?;
        Ok(client)
    }

    /// The same with the settings of a feed.
    pub async fn connect_as_feed(&self) -> Result<Client> {
        self.connect(OF_A_FEED).await
    }

    /// A stream of the changes after `start`. It holds the slot until it is dropped.
    ///
    /// It reports no position until it is given one. Servers from before August 2025 would move the slot back to it, and so
    /// hide that somebody had advanced the slot.
    pub async fn replicate(
        &self,
        sql: &Client,
        slot: &str,
        publication: &str,
        start: Lsn,
        is_raw: bool,
    ) -> Result<ReplicationClient> {
        let starting = async {
            let (has_messages, settings) = (has_messages(sql).await?, settings(sql, OF_A_FEED).await?);
            let mut client = self.replication(slot, publication, start, has_messages, is_raw, &settings).await?;
            client.start().await?;
            client.wait_started().await?;
            Ok(client)
        };
        in_time(starting).await.with_context(|| format!("cannot stream from the slot {slot}"))
    }

    /// The file that says where the server left each of the timelines before `timeline`.
    pub async fn history_file(&self, timeline: u32) -> Result<Vec<u8>> {
        let asking = async {
            let mut client = self.replication("unused", "unused", Lsn::from_u64(0), true, false, &[]).await?;
            Ok(client.timeline_history(timeline).await?.content.to_vec())
        };
        in_time(asking).await.with_context(|| format!("cannot read the history of timeline {timeline}"))
    }

    /// A connection for replication, which has not begun to stream.
    async fn replication(
        &self,
        slot: &str,
        publication: &str,
        start: Lsn,
        has_messages: bool,
        is_raw: bool,
        parameters: &[(&str, &str)],
    ) -> Result<ReplicationClient> {
        // With this encoding, the server converts no text.
        let encoding = if is_raw { "SQL_ASCII" } else { "UTF8" };
        let server =
            self.session(&[&[("replication", "database"), ("client_encoding", encoding)], parameters].concat()).await?;
        // The library takes no stream, only an address. So it gets a socket in a folder that nobody else can enter.
        let folder = tempfile::Builder::new().permissions(fs::Permissions::from_mode(0o700)).tempdir()?;
        let path = folder.path().to_string_lossy();
        let settings = ReplicationConfig::unix(path, 5432, "unused", "", "unused", slot, super::quoted(publication))
            .with_start_lsn(start)
            .with_ack_lsn(Lsn::from_u64(0))
            .with_status_interval(FEEDBACK_EVERY)
            .with_wakeup_interval(FEEDBACK_EVERY);
        let listener = UnixListener::bind(settings.unix_socket_path())?;
        let client = ReplicationClient::connect_gated(settings).await?;
        let (library, _) = listener.accept().await?;
        tokio::spawn(relay(library, server, has_messages));
        Ok(client)
    }

    /// A connection on which the user is logged in. Its settings are read anew, so that a password in a file can be changed.
    async fn session(&self, parameters: &[(&str, &str)]) -> Result<Box<dyn Stream>> {
        let (tls, address) = Tls::take_from(&self.postgres, self.postgres_ca_file.as_deref())?;
        let mut config: Config = address.parse().context("--postgres is no URL that is understood here")?;
        ensure!(config.get_password().is_none(), "put the password in PGPASSWORD or --postgres-password-file");
        let read = |path: &PathBuf| fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()));
        let password = self.postgres_password_file.as_ref().map(read).transpose()?.or(env::var("PGPASSWORD").ok());
        if let Some(password) = password {
            config.password(password.trim_end_matches(['\r', '\n']));
        }
        let (mut server, host) = dial(&config).await?;
        let mut refusal = None;
        if let Some(host) = host.filter(|_| tls.mode != Mode::Disable) {
            let tls = tls.towards(host);
            server.write_all(TLS_REQUEST.map(u32::to_be_bytes).as_flattened()).await?;
            if server.read_u8().await? == b'S' {
                match encrypted(server, host, &tls, &config, parameters).await {
                    // A server may offer TLS, and let this user in only without it.
                    Err(error) if tls.mode == Mode::Prefer && error.is::<NotAdmitted>() => refusal = Some(error),
                    outcome => return outcome,
                }
                (server, _) = dial(&config).await?;
            }
            let advice =
                if tls.is_default { ". If nobody else can reach the network, give sslmode=disable" } else { "" };
            ensure!(tls.mode == Mode::Prefer, "the server does not offer TLS{advice}");
        }
        match (log_in(&mut server, &config, parameters, None).await, refusal) {
            (Err(error), Some(refusal)) => bail!("with TLS: {refusal:#}; without: {error:#}"),
            (Ok(()), Some(refusal)) => {
                tracing::warn!("the connection to Postgres is not encrypted, since with TLS it says: {refusal}");
                Ok(server)
            }
            (outcome, None) => outcome.map(|()| server),
        }
    }
}

/// A plain connection, and the name of its host unless it is a Unix socket.
async fn dial(config: &Config) -> Result<(Box<dyn Stream>, Option<&str>)> {
    let port = config.get_ports().first().copied().unwrap_or(5432);
    let host = match config.get_hosts() {
        [Host::Tcp(host)] => host,
        [Host::Unix(folder)] => {
            return Ok((Box::new(UnixStream::connect(folder.join(format!(".s.PGSQL.{port}"))).await?), None));
        }
        _ => bail!("--postgres must name one host"),
    };
    let tcp = TcpStream::connect((host.as_str(), port)).await.with_context(|| format!("{host}:{port}"))?;
    tcp.set_nodelay(true)?;
    let probes = TcpKeepalive::new().with_time(SILENCE_MAX / 3).with_interval(SILENCE_MAX / 6);
    SockRef::from(&tcp).set_tcp_keepalive(&probes)?;
    SockRef::from(&tcp).set_tcp_user_timeout(Some(SILENCE_MAX))?;
    Ok((Box::new(tcp), Some(host)))
}

/// Shakes hands with a server that has offered TLS, and logs in.
async fn encrypted(
    plain: Box<dyn Stream>,
    host: &str,
    tls: &Tls,
    config: &Config,
    parameters: &[(&str, &str)],
) -> Result<Box<dyn Stream>> {
    let shaking = TlsConnector::from(Arc::new(tls.config()?)).connect(host.to_owned().try_into()?, plain);
    let mut server = shaking.await.context(match tls.mode {
        Mode::Prefer | Mode::Require => {
            "cannot begin TLS, for which the server's key must be RSA, Ed25519, P-256 or P-384"
        }
        _ if tls.is_default => {
            "cannot begin TLS. Name the issuer of the server's certificate with --postgres-ca-file, or give sslmode=require to leave it unchecked"
        }
        _ => "cannot begin TLS",
    })?;
    let end_point = server.get_ref().1.peer_certificates().and_then(|chain| end_point(chain.first()?));
    log_in(&mut server, config, parameters, end_point).await?;
    Ok(Box::new(server))
}

/// Fails if the server may make its commits wait for a connector's stream. They would then stand still with the cluster.
pub async fn ensure_no_standby(sql: &Client) -> Result<()> {
    let is_named =
        r#"SELECT current_setting('synchronous_standby_names') ~* '(^|[\s,(])"?(\*|roundhouse)"?($|[\s,)])'"#;
    ensure!(
        !sql.query_one(is_named, &[]).await?.get::<_, bool>(0),
        "the server would take this connector for a replica, and have its commits wait for it. \
         Name the replicas in synchronous_standby_names, without * or roundhouse"
    );
    Ok(())
}

/// How much of the WAL is on the disk. Only that is ever streamed.
pub async fn wal_end(sql: &Client) -> Result<u64> {
    Ok(sql.query_one("SELECT (pg_current_wal_flush_lsn() - '0/0')::int8", &[]).await?.get::<_, i64>(0) as u64)
}

/// Commits a message, and waits for the disk. That flushes all before it, commits that did not wait included.
pub async fn leave_mark(sql: &Client) -> Result<Mark> {
    let content = format!("{:x}", fastrand::u64(..));
    let emit = "SELECT (pg_logical_emit_message(true, 'roundhouse', $1::text) - '0/0')::int8, txid_current(), \
        set_config('synchronous_commit', 'local', true)";
    let row = sql.query_one(emit, &[&content]).await?;
    let sign = match has_messages(sql).await? {
        true => Sign::Content(content),
        false => Sign::Commit(row.get::<_, i64>(1) as u32, row.get::<_, i64>(0) as u64),
    };
    Ok(Mark { sign, by_lsn: wal_end(sql).await? })
}

/// Whether the server's stream can have logical messages.
async fn has_messages(sql: &Client) -> Result<bool> {
    Ok(sql.query_one("SELECT current_setting('server_version_num')::int >= 140000", &[]).await?.get(0))
}

/// Waits until the transactions that are writing now have ended.
pub async fn await_transactions(sql: &Client) -> Result<()> {
    let ours: i64 = sql.query_one("SELECT txid_current()", &[]).await?.get(0);
    while sql.query_one("SELECT txid_snapshot_xmin(txid_current_snapshot()) < $1", &[&ours]).await?.get(0) {
        sleep(Duration::from_millis(50)).await;
    }
    Ok(())
}

/// Waits until others see these commits, which are streamed a moment before that.
pub async fn await_commits(sql: &Client, xids: &[u32]) -> Result<()> {
    let running =
        "SELECT EXISTS (SELECT FROM pg_locks WHERE mode = 'ExclusiveLock' AND transactionid::text::oid = ANY ($1))";
    while !xids.is_empty() && sql.query_one(running, &[&xids]).await?.get(0) {
        sleep(Duration::from_millis(10)).await;
    }
    Ok(())
}

async fn in_time<T>(connecting: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(CONNECT_TIMEOUT, connecting).await.map_err(|_| anyhow!("the server does not answer"))?
}
