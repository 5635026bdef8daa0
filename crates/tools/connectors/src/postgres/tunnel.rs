//! The bytes between a library and a server that has accepted the user already.
//!
//! The replication library always asks for logical messages, an option that PostgreSQL 13 refuses. For that version it is
//! taken out here.

use std::io;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, copy, copy_bidirectional, split};

/// How the library's command to stream ends, and how it must end for version 13.
const ENDINGS: [&[u8]; 2] = [b", messages 'true')\0", b")\0"];
const AUTHENTICATION_OK: &[u8] = b"R\0\0\0\x08\0\0\0\0";
pub const BAD_TEXT_CODES: [&str; 2] = ["22021", "22P05"];

/// Whether a stream has failed at text that the server cannot turn into UTF-8.
pub fn is_bad_text(error: &anyhow::Error) -> bool {
    let words = format!("{error:#}");
    BAD_TEXT_CODES.iter().any(|code| words.contains(&format!("(SQLSTATE {code})")))
}

/// Answers the library's own login, and then carries bytes both ways until the connection ends.
pub async fn relay(
    mut library: impl AsyncRead + AsyncWrite + Unpin,
    mut server: impl AsyncRead + AsyncWrite + Unpin,
    has_messages: bool,
) -> io::Result<()> {
    body(&mut library).await?;
    library.write_all(AUTHENTICATION_OK).await?;
    if has_messages {
        return copy_bidirectional(&mut library, &mut server).await.map(drop);
    }
    let ((mut from_library, mut to_library), (mut from_server, mut to_server)) = (split(library), split(server));
    let asking = async {
        loop {
            let (letter, mut body) = (from_library.read_u8().await?, body(&mut from_library).await?);
            if let (b'Q', Some(rest)) = (letter, body.strip_suffix(ENDINGS[0])) {
                body = [rest, ENDINGS[1]].concat();
            }
            to_server.write_all(&[&[letter][..], &(4 + body.len() as u32).to_be_bytes(), &body].concat()).await?;
            to_server.flush().await?;
        }
    };
    tokio::select! {
        outcome = asking => outcome,
        outcome = copy(&mut from_server, &mut to_library) => outcome.map(drop),
    }
}

/// Reads a message's length, and what follows that.
async fn body(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let mut body = vec![0; stream.read_u32().await?.saturating_sub(4) as usize];
    stream.read_exact(&mut body).await.map(|_| body)
}

#[cfg(test)]
mod tests {
    use pgwire_replication::{ReplicationClient, ReplicationConfig};
    use tokio::io::duplex;
    use tokio::net::UnixListener;

    use super::*;

    #[tokio::test]
    async fn only_a_server_that_has_messages_is_asked_for_them() {
        for (has_messages, ending) in [(false, "'p')\0"), (true, "'p', messages 'true')\0")] {
            let folder = tempfile::tempdir().unwrap();
            let settings = ReplicationConfig::unix(folder.path().to_string_lossy(), 5432, "u", "", "d", "s", "p");
            let listener = UnixListener::bind(settings.unix_socket_path()).unwrap();
            let _client = ReplicationClient::connect(settings).await.unwrap();
            let (near_end, mut server) = duplex(64);
            tokio::spawn(relay(listener.accept().await.unwrap().0, near_end, has_messages));
            // It is ready for a query.
            server.write_all(b"Z\0\0\0\x05I").await.unwrap();
            assert_eq!(server.read_u8().await.unwrap(), b'Q');
            let command = String::from_utf8(body(&mut server).await.unwrap()).unwrap();
            assert!(command.starts_with("START_REPLICATION") && command.ends_with(ending), "{command}");
        }
    }
}
