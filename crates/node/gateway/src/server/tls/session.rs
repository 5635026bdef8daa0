//! One client's TLS state, which keeps no buffer while the client is idle. All cryptography is rustls's.

use std::io;
use std::sync::Arc;

use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::server::UnbufferedServerConnection;
use tokio_rustls::rustls::unbuffered::{ConnectionState, EncodeError, EncryptError};

use crate::server::spool::{Spool, Spooler};

/// The largest record. It also bounds a handshake message that is spread over several: a true one has about 2 KiB.
pub(super) const UNOPENED_BYTES_MAX: usize = (16 << 10) + 256 + 5;

pub(super) struct Session {
    connection: UnbufferedServerConnection,
    /// The start of a record. It cannot wait in the kernel, which may take no more until its last packet is read.
    unopened: Option<Box<Spool>>,
    has_client_ended: bool,
}

/// What came of some records.
#[derive(Default)]
pub(super) struct Opened {
    /// For the server.
    pub plaintext: Vec<u8>,
    /// For the client, in the handshake.
    pub reply: Vec<u8>,
}

impl Session {
    pub fn new(config: Arc<ServerConfig>) -> io::Result<Self> {
        let connection = UnbufferedServerConnection::new(config).map_err(io::Error::other)?;
        Ok(Self { connection, unopened: None, has_client_ended: false })
    }

    pub fn has_unopened_bytes(&self) -> bool {
        self.unopened.is_some()
    }

    fn unopened(&self) -> io::Result<Vec<u8>> {
        self.unopened.as_ref().map_or(Ok(Vec::new()), |spool| spool.peek(UNOPENED_BYTES_MAX))
    }

    /// Whether the client has said that it will send no more.
    pub fn has_client_ended(&self) -> bool {
        self.has_client_ended
    }

    /// Takes the next bytes from the client.
    pub fn open(&mut self, bytes: &[u8], spooler: &Spooler) -> io::Result<Opened> {
        let mut unopened = [&self.unopened()?, bytes].concat();
        self.unopened = None;
        let (mut opened, mut needs_more) = (Opened::default(), false);
        while !needs_more {
            let status = self.connection.process_tls_records(&mut unopened);
            let mut used_bytes = status.discard;
            match status.state.map_err(io::Error::other)? {
                ConnectionState::ReadTraffic(mut traffic) => {
                    while let Some(record) = traffic.next_record().transpose().map_err(io::Error::other)? {
                        opened.plaintext.extend_from_slice(record.payload);
                        used_bytes += record.discard;
                    }
                }
                ConnectionState::EncodeTlsData(mut message) => {
                    if let Err(EncodeError::InsufficientSize(needed)) = message.encode(&mut []) {
                        let start = opened.reply.len();
                        opened.reply.resize(start + needed.required_size, 0);
                        message.encode(&mut opened.reply[start..]).map_err(io::Error::other)?;
                    }
                }
                ConnectionState::TransmitTlsData(transmission) => transmission.done(),
                ConnectionState::PeerClosed => self.has_client_ended = true,
                _ => needs_more = true,
            }
            unopened.drain(..used_bytes);
        }
        match unopened.len() {
            0 => {}
            count @ ..=UNOPENED_BYTES_MAX => self.unopened.insert(spooler.spool(count)?.into()).append(&unopened)?,
            _ => return Err(io::Error::other("a message is too large")),
        }
        Ok(opened)
    }

    /// The records that carry `plaintext` or, with none, that say that there will be no more.
    pub fn seal(&mut self, plaintext: Option<&[u8]>) -> io::Result<Vec<u8>> {
        let mut unopened = self.unopened()?;
        let state = self.connection.process_tls_records(&mut unopened).state;
        let Ok(ConnectionState::WriteTraffic(mut traffic)) = state else {
            return Err(io::Error::other("the session takes no data"));
        };
        let mut records = Vec::new();
        loop {
            let written = match plaintext {
                Some(plaintext) => traffic.encrypt(plaintext, &mut records),
                None => traffic.queue_close_notify(&mut records),
            };
            match written {
                Err(EncryptError::InsufficientSize(needed)) => records.resize(needed.required_size, 0),
                written => break records.truncate(written.map_err(io::Error::other)?),
            }
        }
        Ok(records)
    }
}
