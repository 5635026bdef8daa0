//! TLS under a connection between nodes.

use std::io;

use roundhouse_keys::NodeTls;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::handshake::{Reader, Writer};

/// The most that is read from one who has yet to prove that it is a node. A true handshake takes about 1 KiB.
const HANDSHAKE_BYTES_MAX: u64 = 8 << 10;
/// What a connection may hold that the kernel has not taken. The queue above it, which is counted, holds the rest.
const UNSENT_BYTES_MAX: usize = 16 << 10;

/// Proves to the other side that this one has the nodes' key, and has it prove the same.
pub(super) async fn secure(stream: TcpStream, keys: &NodeTls, has_dialled: bool) -> io::Result<(Reader, Writer)> {
    let (reader, writer) = stream.into_split();
    let (stream, limit) = (tokio::io::join(reader.take(HANDSHAKE_BYTES_MAX), writer), Some(UNSENT_BYTES_MAX));
    let mut stream: TlsStream<_> = if has_dialled {
        let connector = TlsConnector::from(keys.dialling.clone());
        connector.connect_with(keys.name.clone(), stream, |session| session.set_buffer_limit(limit)).await?.into()
    } else {
        let acceptor = TlsAcceptor::from(keys.listening.clone());
        acceptor.accept_with(stream, |session| session.set_buffer_limit(limit)).await?.into()
    };
    stream.get_mut().0.reader_mut().set_limit(u64::MAX);
    let (reader, writer) = tokio::io::split(stream);
    Ok((Box::new(reader), Box::new(writer)))
}
