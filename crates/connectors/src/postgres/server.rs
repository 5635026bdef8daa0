//! Connecting to Postgres.
//!
//! Queries and replication have a library each. Both are handed a stream that is made here, so that they agree on TLS and
//! both notice a server that has vanished. The replication library's own TLS would also build a second library of ciphers.

use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, Result, anyhow, bail, ensure};
use pgwire_replication::{Lsn, ReplicationClient, ReplicationConfig};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpStream, UnixListener, UnixStream};
use tokio::time::{sleep, timeout};
use tokio_postgres::config::{Host, SslMode};
use tokio_postgres::{Client, Config, NoTls};
use tokio_rustls::TlsConnector;

use super::history::{Mark, Sign};
use super::tunnel::relay;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(15);
/// A connection whose other end does not even answer TCP's probes is given up after this long.
const SILENCE_MAX: Duration = Duration::from_secs(30);
/// How often the server is told how far the slot may advance.
const FEEDBACK_EVERY: Duration = Duration::from_millis(500);
/// The message that asks a server for TLS: its length, and its code.
const TLS_REQUEST: [u32; 2] = [8, 80_877_103];

/// Which server to talk to.
#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Postgres")]
pub struct ServerFlags {
    /// Such as postgres://USER@HOST:5432/DATABASE. It has no password, since other users can read flags.
    #[arg(long, value_name = "URL")]
    postgres: String,
    /// A file with the password. [default: the password in PGPASSWORD]
    #[arg(long, value_name = "FILE")]
    postgres_password_file: Option<PathBuf>,
    /// The issuers of the server's certificate. With it, TLS is required and the host's name is checked.
    #[arg(long, value_name = "FILE")]
    postgres_ca_file: Option<PathBuf>,
}

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

impl ServerFlags {
    /// A connection for queries. It ends when the client is dropped.
    pub async fn connect(&self) -> Result<Client> {
        let config = self.config()?;
        let connecting = async { anyhow::Ok(config.connect_raw(self.dial(&config).await?, NoTls).await?) };
        let (client, connection) = in_time(connecting).await.context("cannot connect to Postgres")?;
        tokio::spawn(connection);
        Ok(client)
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
            let mut client = self.replication(slot, publication, start, has_messages(sql).await?, is_raw).await?;
            client.start().await?;
            client.wait_started().await?;
            Ok(client)
        };
        in_time(starting).await.with_context(|| format!("cannot stream from the slot {slot}"))
    }

    /// The file that says where the server left each of the timelines before `timeline`.
    pub async fn history_file(&self, timeline: u32) -> Result<Vec<u8>> {
        let asking = async {
            let mut client = self.replication("unused", "unused", Lsn::from_u64(0), true, false).await?;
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
    ) -> Result<ReplicationClient> {
        let config = self.config()?;
        let user = config.get_user().expect("it was checked");
        let password = String::from_utf8_lossy(config.get_password().unwrap_or_default());
        // The library takes no stream, only an address. So it gets a socket in a folder that nobody else can enter.
        let folder = tempfile::Builder::new().permissions(fs::Permissions::from_mode(0o700)).tempdir()?;
        let (path, database) = (folder.path().to_string_lossy(), config.get_dbname().unwrap_or(user));
        let settings = ReplicationConfig::unix(path, 5432, user, password, database, slot, super::quoted(publication))
            .with_start_lsn(start)
            .with_ack_lsn(Lsn::from_u64(0))
            .with_status_interval(FEEDBACK_EVERY)
            .with_wakeup_interval(FEEDBACK_EVERY)
            .with_application_name("roundhouse");
        let listener = UnixListener::bind(settings.unix_socket_path())?;
        let server = self.dial(&config).await?;
        let client = ReplicationClient::connect_gated(settings).await?;
        let (library, _) = listener.accept().await?;
        tokio::spawn(relay(library, server, has_messages, is_raw));
        Ok(client)
    }

    /// It is made anew for each connection, so that a password in a file can be changed.
    fn config(&self) -> Result<Config> {
        let mut config: Config = self.postgres.parse().context("--postgres is no URL that is understood here")?;
        ensure!(config.get_password().is_none(), "put the password in PGPASSWORD or --postgres-password-file");
        ensure!(config.get_user().is_some(), "--postgres names no user");
        ensure!(
            config.get_ssl_mode() != SslMode::Require || self.postgres_ca_file.is_some(),
            "for TLS, give --postgres-ca-file, such as /etc/ssl/certs/ca-certificates.crt"
        );
        let read = |path: &PathBuf| fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()));
        let password = self.postgres_password_file.as_ref().map(read).transpose()?.or(env::var("PGPASSWORD").ok());
        if let Some(password) = password {
            config.password(password.trim_end_matches(['\r', '\n']));
        }
        config.ssl_mode(SslMode::Disable).application_name("roundhouse");
        Ok(config)
    }

    async fn dial(&self, config: &Config) -> Result<Box<dyn Stream>> {
        let port = config.get_ports().first().copied().unwrap_or(5432);
        let host = match config.get_hosts() {
            [Host::Tcp(host)] => host,
            [Host::Unix(folder)] => {
                return Ok(Box::new(UnixStream::connect(folder.join(format!(".s.PGSQL.{port}"))).await?));
            }
            _ => bail!("--postgres must name one host"),
        };
        let mut tcp = TcpStream::connect((host.as_str(), port)).await.with_context(|| format!("{host}:{port}"))?;
        tcp.set_nodelay(true)?;
        let probes = TcpKeepalive::new().with_time(SILENCE_MAX / 3).with_interval(SILENCE_MAX / 6);
        SockRef::from(&tcp).set_tcp_keepalive(&probes)?;
        SockRef::from(&tcp).set_tcp_user_timeout(Some(SILENCE_MAX))?;
        let Some(ca_file) = &self.postgres_ca_file else { return Ok(Box::new(tcp)) };
        tcp.write_all(TLS_REQUEST.map(u32::to_be_bytes).as_flattened()).await?;
        ensure!(tcp.read_u8().await? == b'S', "the server does not offer TLS");
        let tls = TlsConnector::from(Arc::new(roundhouse_keys::client_tls(Some(ca_file))?));
        Ok(Box::new(tls.connect(rustls::pki_types::ServerName::try_from(host.clone())?, tcp).await?))
    }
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

async fn in_time<T>(connecting: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(CONNECT_TIMEOUT, connecting).await.map_err(|_| anyhow!("the server does not answer"))?
}
