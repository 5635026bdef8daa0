//! Looking up names, on threads that do nothing else.
//!
//! The system's resolver blocks, for half a minute if its servers are gone, and cannot be cancelled. On the runtime's
//! own few spare threads, a node that redials lost peers would soon have none left for a cell's steps or a checkpoint.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

const RESOLVE_TIMEOUT: Duration = Duration::from_secs(5);
/// The most lookups under way, those that were given up included. Others wait for their turn, within their timeout.
const LOOKUPS_MAX: usize = 8;

static TURNS: Semaphore = Semaphore::const_new(LOOKUPS_MAX);

/// The address of `host:port`. It prefers IPv4, so that both ends pick the same one of a name's addresses.
pub(super) async fn resolve(address: &str) -> io::Result<SocketAddr> {
    if let Ok(numeric) = address.parse() {
        return Ok(numeric);
    }
    let address = address.to_owned();
    let found = timeout(RESOLVE_TIMEOUT, apart(move || address.to_socket_addrs())).await???;
    found.min_by_key(SocketAddr::is_ipv6).ok_or_else(|| io::Error::new(ErrorKind::NotFound, "the name has no address"))
}

async fn apart<T: Send + 'static>(lookup: impl FnOnce() -> T + Send + 'static) -> io::Result<T> {
    let (turn, (done, outcome)) = (TURNS.acquire().await.expect("it is never closed"), oneshot::channel());
    std::thread::Builder::new().name("lookup".into()).spawn(move || {
        drop(done.send(lookup()));
        drop(turn);
    })?;
    outcome.await.map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Barrier};

    use super::*;

    #[test]
    fn stuck_lookups_hold_up_neither_other_work_nor_numeric_addresses() {
        let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).enable_time().build();
        runtime.unwrap().block_on(async {
            let gate = Arc::new(Barrier::new(LOOKUPS_MAX + 1));
            for gate in vec![gate.clone(); LOOKUPS_MAX] {
                tokio::spawn(apart(move || gate.wait()));
            }
            while TURNS.available_permits() > 0 {
                tokio::task::yield_now().await;
            }
            assert_eq!(resolve("127.0.0.1:7").await.unwrap().port(), 7);
            tokio::task::spawn_blocking(move || gate.wait()).await.unwrap();
            assert!(apart(|| ()).await.is_ok(), "their turns come free when they end");
        });
    }
}
