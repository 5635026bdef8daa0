//! A crowd that tries to push a gateway past its memory cap: slow, half-sent, unread and very large requests.

use std::io::Write;
use std::net::{SocketAddr, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::probes::{COMPAT, Case, FORBIDDEN_INSERT};
use super::session::RETRY_PAUSE;
use super::{Gateway, Session};
use crate::record::{Event, Siege};

const CONNECTIONS_OF_EACH_KIND: usize = 150;
const WHOLE_BODIES_AT_ONCE: usize = 64;
const CONNECT_TIMEOUT: Duration = Duration::from_millis(100);

/// What each kind of connection sends. None of them ever reads, and no write among them is ever complete.
fn scripts() -> Vec<String> {
    let post = format!("POST {COMPAT} HTTP/1.1\r\nHost: crowd\r\nContent-Type: text/csv\r\n");
    let lines = FORBIDDEN_INSERT.repeat(90_000);
    let get = |path: &str| format!("GET /v1/graphs/compat/matching{path} HTTP/1.1\r\nHost: crowd\r\n\r\n");
    vec![
        String::new(),
        post.clone(),
        format!("{post}X-Padding: {}", "x".repeat(400_000)),
        format!("{post}Content-Length: 1048576\r\n\r\n{FORBIDDEN_INSERT}"),
        format!("{post}Content-Length: 1048576\r\n\r\n{lines}"),
        format!("{post}Transfer-Encoding: chunked\r\n\r\n{:x}\r\n{lines}\r\n", lines.len()),
        get("/pairs").repeat(4),
        get("/changes?from=0").repeat(4),
        get("?min_batch=999999999&wait_ms=30000"),
    ]
}

/// Holds over a thousand bad connections to a gateway, drops them, and then sends it many of the largest bodies at
/// once.
pub fn besiege(session: &Session, gateway: &Gateway, hold: Duration) -> Result<()> {
    let files_max = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: files_max, maximum: files_max })?;
    let address: SocketAddr = gateway.address.parse()?;
    let scripts = scripts();
    let mut waiting = scripts.iter().cycle().take(scripts.len() * CONNECTIONS_OF_EACH_KIND);
    let mut open: Vec<(TcpStream, &[u8])> = Vec::new();
    let (began, began_us) = (Instant::now(), session.now_us());
    while began.elapsed() < hold {
        // A node may turn connections away or leave them in its backlog: both keep it under its cap.
        for script in waiting.by_ref().take(100) {
            let Ok(stream) = TcpStream::connect_timeout(&address, CONNECT_TIMEOUT) else { break };
            stream.set_nonblocking(true)?;
            open.push((stream, script.as_bytes()));
        }
        for (stream, unsent) in open.iter_mut().filter(|(_, unsent)| !unsent.is_empty()) {
            *unsent = &unsent[stream.write(unsent).unwrap_or(0)..];
        }
        thread::sleep(RETRY_PAUSE);
    }
    drop(open);
    let largest = Case::largest_body();
    thread::scope(|scope| {
        for _ in 0..WHOLE_BODIES_AT_ONCE {
            scope.spawn(|| largest.send(session, gateway));
        }
    });
    session.note(&Event::Siege(Siege { gateway: gateway.node, began_us, ended_us: session.now_us() }));
    Ok(())
}
