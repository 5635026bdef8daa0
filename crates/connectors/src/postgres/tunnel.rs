//! The bytes between the replication library and the server.
//!
//! The library always asks for logical messages, an option that PostgreSQL 13 refuses. For that version it is taken out here.
//! It also always asks for UTF-8, which a server cannot make of every value that it holds.

use std::io;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, copy, copy_bidirectional, split};

/// How the library's command to stream ends, and how it must end for version 13.
const ENDINGS: [&[u8]; 2] = [b", messages 'true')\0", b")\0"];
/// How its first message asks for UTF-8, and how one asks for text as it is stored.
const ENCODINGS: [&str; 2] = ["\0client_encoding\0UTF8\0", "\0client_encoding\0SQL_ASCII\0"];

/// Whether a stream has failed at text that the server cannot turn into UTF-8.
pub fn is_bad_text(error: &anyhow::Error) -> bool {
    let words = format!("{error:#}");
    ["(SQLSTATE 22021)", "(SQLSTATE 22P05)"].iter().any(|code| words.contains(code))
}

/// Carries bytes both ways, until the connection ends. If `is_raw`, the server converts no text.
pub async fn relay(
    mut library: impl AsyncRead + AsyncWrite + Unpin,
    mut server: impl AsyncRead + AsyncWrite + Unpin,
    has_messages: bool,
    is_raw: bool,
) -> io::Result<()> {
    if has_messages && !is_raw {
        return copy_bidirectional(&mut library, &mut server).await.map(drop);
    }
    let ((mut from_library, mut to_library), (mut from_server, mut to_server)) = (split(library), split(server));
    let asking = async {
        // Each message has its length, and each but the first a letter before that.
        let mut letter = None;
        loop {
            let mut body = vec![0; from_library.read_u32().await?.saturating_sub(4) as usize];
            from_library.read_exact(&mut body).await?;
            if is_raw && letter.is_none() {
                body = String::from_utf8_lossy(&body).replace(ENCODINGS[0], ENCODINGS[1]).into_bytes();
            }
            if let (false, Some(b'Q'), Some(rest)) = (has_messages, letter, body.strip_suffix(ENDINGS[0])) {
                body = [rest, ENDINGS[1]].concat();
            }
            to_server.write_all(&[letter.as_slice(), &(4 + body.len() as u32).to_be_bytes(), &body].concat()).await?;
            to_server.flush().await?;
            letter = Some(from_library.read_u8().await?);
        }
    };
    tokio::select! {
        outcome = asking => outcome,
        outcome = copy(&mut from_server, &mut to_library) => outcome.map(drop),
    }
}

#[cfg(test)]
mod tests {
    use pgwire_replication::{ReplicationClient, ReplicationConfig};
    use tokio::io::{DuplexStream, duplex};
    use tokio::net::UnixListener;

    use super::*;

    async fn body(server: &mut DuplexStream) -> String {
        let mut body = vec![0; server.read_u32().await.unwrap() as usize - 4];
        server.read_exact(&mut body).await.unwrap();
        String::from_utf8(body).unwrap()
    }

    #[tokio::test]
    async fn only_a_server_that_has_messages_is_asked_for_them() {
        for (has_messages, ending) in [(false, "'p')\0"), (true, "'p', messages 'true')\0")] {
            let folder = tempfile::tempdir().unwrap();
            let settings = ReplicationConfig::unix(folder.path().to_string_lossy(), 5432, "u", "", "d", "s", "p");
            let listener = UnixListener::bind(settings.unix_socket_path()).unwrap();
            let _client = ReplicationClient::connect(settings).await.unwrap();
            let (near_end, mut server) = duplex(64);
            tokio::spawn(relay(listener.accept().await.unwrap().0, near_end, has_messages, false));
            assert!(body(&mut server).await.contains("replication"));
            // No password is needed, and it is ready for a query.
            server.write_all(b"R\0\0\0\x08\0\0\0\0Z\0\0\0\x05I").await.unwrap();
            assert_eq!(server.read_u8().await.unwrap(), b'Q');
            let command = body(&mut server).await;
            assert!(command.starts_with("START_REPLICATION") && command.ends_with(ending), "{command}");
        }
    }
}
