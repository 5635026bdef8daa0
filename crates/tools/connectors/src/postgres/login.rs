//! Logging in, for queries and for replication alike. The replication library cannot bind a login to its TLS channel.

use anyhow::{Context, Result, bail, ensure};
use bytes::BytesMut;
use postgres_protocol::authentication::md5_hash;
use postgres_protocol::authentication::sasl::{self, SCRAM_SHA_256, SCRAM_SHA_256_PLUS, ScramSha256};
use postgres_protocol::message::backend::Message;
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_postgres::Config;
use tokio_postgres::config::ChannelBinding;
use tokio_postgres::error::SqlState;
use tokio_postgres::fallible_iterator::FallibleIterator;

use super::server::Stream;

/// A login's messages are far shorter.
const MESSAGE_BYTES_MAX: usize = 64 << 10;

/// The server's rules have no place for this user on this kind of connection. A wrong password is something else.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct NotAdmitted(String);

/// Opens a session, up to the message that accepts the user. `end_point` is that of the stream's TLS, if it has one.
pub async fn log_in(
    server: &mut dyn Stream,
    config: &Config,
    parameters: &[(&str, &str)],
    end_point: Option<Vec<u8>>,
) -> Result<()> {
    let user = config.get_user().context("--postgres names no user")?;
    let mut all = vec![("user", user), ("application_name", "roundhouse")];
    all.extend(config.get_dbname().map(|name| ("database", name)));
    all.extend(config.get_options().map(|options| ("options", options)));
    all.extend(parameters);
    let password = || config.get_password().context("put the password in PGPASSWORD or --postgres-password-file");
    let request = ask(server, |out| frontend::startup_message(all, out)).await?;

    let end_point = end_point.filter(|_| config.get_channel_binding() != ChannelBinding::Disable);
    let is_bound = end_point.is_some()
        && matches!(&request, Message::AuthenticationSasl(it) if it.mechanisms().any(|name| Ok(name == SCRAM_SHA_256_PLUS))?);
    ensure!(
        is_bound || config.get_channel_binding() != ChannelBinding::Require,
        "the server does not offer channel binding, which takes TLS and SCRAM"
    );
    let answer = match request {
        Message::AuthenticationCleartextPassword => {
            let password = password()?;
            ask(server, |out| frontend::password_message(password, out)).await?
        }
        Message::AuthenticationMd5Password(body) => {
            let hash = md5_hash(user.as_bytes(), password()?, body.salt());
            ask(server, |out| frontend::password_message(hash.as_bytes(), out)).await?
        }
        Message::AuthenticationSasl(_) => {
            let (mechanism, binding) = match end_point {
                Some(hash) if is_bound => (SCRAM_SHA_256_PLUS, sasl::ChannelBinding::tls_server_end_point(hash)),
                // This tells a server whose offer was tampered with on its way.
                Some(_) => (SCRAM_SHA_256, sasl::ChannelBinding::unrequested()),
                None => (SCRAM_SHA_256, sasl::ChannelBinding::unsupported()),
            };
            prove(server, mechanism, ScramSha256::new(password()?, binding)).await?;
            receive(server).await?
        }
        other => other,
    };
    ensure!(matches!(answer, Message::AuthenticationOk), "the server asks for neither a password nor a certificate");
    Ok(())
}

/// Has both sides show that they know the password.
async fn prove(server: &mut dyn Stream, mechanism: &str, mut scram: ScramSha256) -> Result<()> {
    let first = ask(server, |out| frontend::sasl_initial_response(mechanism, scram.message(), out)).await?;
    let Message::AuthenticationSaslContinue(challenge) = first else { bail!("the server breaks off SCRAM") };
    scram.update(challenge.data())?;
    let last = ask(server, |out| frontend::sasl_response(scram.message(), out)).await?;
    let Message::AuthenticationSaslFinal(proof) = last else { bail!("the server breaks off SCRAM") };
    Ok(scram.finish(proof.data())?)
}

async fn ask(server: &mut dyn Stream, write: impl FnOnce(&mut BytesMut) -> std::io::Result<()>) -> Result<Message> {
    let mut bytes = BytesMut::new();
    write(&mut bytes)?;
    server.write_all(&bytes).await?;
    server.flush().await?;
    receive(server).await
}

/// Reads one message, and no byte beyond it.
async fn receive(server: &mut dyn Stream) -> Result<Message> {
    let mut bytes = BytesMut::zeroed(5);
    server.read_exact(&mut bytes).await?;
    let length = u32::from_be_bytes(bytes[1..].try_into()?) as usize;
    ensure!((4..=MESSAGE_BYTES_MAX).contains(&length), "the server is no Postgres");
    bytes.resize(1 + length, 0);
    server.read_exact(&mut bytes[5..]).await?;
    match Message::parse(&mut bytes)?.context("the server is no Postgres")? {
        Message::ErrorResponse(error) => {
            let text = error.fields().find(|field| Ok(field.type_() == b'M'))?.context("the server refuses")?;
            let text = String::from_utf8_lossy(text.value_bytes()).into_owned();
            let code = SqlState::INVALID_AUTHORIZATION_SPECIFICATION;
            if error.fields().any(|field| Ok(field.type_() == b'C' && field.value_bytes() == code.code().as_bytes()))? {
                bail!(NotAdmitted(text));
            }
            bail!(text)
        }
        message => Ok(message),
    }
}
