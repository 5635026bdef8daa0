//! HTTP/1.1 on real sockets, in memory that slow clients cannot make grow.
//!
//! The rule is that *whatever waits for a client waits outside the process*. A small request stays in the kernel until
//! all of it is there. A large body, and the part of an answer that the client has not taken, go to a scratch file once
//! a small allowance is used up. So the routes see only whole requests, and never hold their budgets for a slow client.
//!
//! That is why connections are not left to hyper, which gives each its buffers for as long as it is open.

mod head;
mod receive;
mod send;
mod socket;
mod spool;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::response::IntoResponse;
use roundhouse_host::Disk;
use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tower::ServiceExt;

use self::head::{Framing, Manners};
use self::receive::Failure;
use self::socket::Client;
use self::spool::Spooler;
use crate::Limits;
use crate::places::Places;

/// Thousands of clients may connect at once after a restart, and one whose SYN is dropped loses a second.
const BACKLOG: i32 = 4096;
const ACCEPT_PAUSE: Duration = Duration::from_millis(20);

struct Server {
    router: Router,
    spooler: Spooler,
    idle: Places,
    uploads: Places,
    downloads: Places,
    reads: Semaphore,
    writes: Semaphore,
}

/// Serves `router` to the clients of `listener` for ever, with scratch files on `disk`.
pub async fn serve(listener: TcpListener, router: Router, limits: Limits, disk: Arc<dyn Disk>) {
    if let Err(error) = rustix::net::listen(&listener, BACKLOG) {
        tracing::warn!(%error, "cannot lengthen the queue of new connections");
    }
    let server = Arc::new(Server {
        router,
        spooler: Spooler::new(disk, limits.spool_bytes),
        idle: Places::new(idle_max(limits)),
        uploads: Places::new(limits.uploads_max),
        downloads: Places::new(limits.downloads_max),
        reads: Semaphore::new(limits.reads_max),
        writes: Semaphore::new(limits.writes_max),
    });
    loop {
        match listener.accept().await {
            Ok((socket, _)) => drop(tokio::spawn(converse(server.clone(), socket))),
            Err(error) => {
                tracing::debug!(%error, "cannot accept a client");
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

/// Clients must never take the file descriptors that the node needs for its peers and its disk.
fn idle_max(limits: Limits) -> usize {
    let descriptors = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |count| count as usize);
    let busy = 2 * (limits.uploads_max + limits.downloads_max + limits.writes_max) + limits.reads_max;
    limits.idle_max.min((descriptors - descriptors / 8).saturating_sub(busy).max(descriptors / 4))
}

/// One connection, from its first request to its last. This future is all that an idle one costs, so the rest is boxed.
async fn converse(server: Arc<Server>, socket: TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    loop {
        let place = server.idle.take();
        let framing = tokio::select! {
            biased;
            framing = socket::peek(&socket, head::frame_small) => framing?,
            () = place.lost() => return Ok(()),
        };
        // A small request waits for its turn here too, while its bytes are still the kernel's.
        let turn = match &framing {
            Ok(framing) if framing.is_small() => tokio::select! {
                biased;
                turn = server.turns(framing).acquire() => turn.ok(),
                () = place.lost() => return Ok(()),
            },
            _ => None,
        };
        drop(place);
        if !Box::pin(server.exchange(&socket, framing, turn)).await? {
            return Ok(());
        }
    }
}

impl Server {
    /// Reads and writes take turns apart, so that a flood of one does not hold up the other.
    fn turns(&self, framing: &Framing) -> &Semaphore {
        if framing.has_body() { &self.writes } else { &self.reads }
    }

    /// Answers one request, and says whether the connection can take another.
    async fn exchange<'a>(
        &'a self,
        socket: &TcpStream,
        framing: Result<Framing, head::Malformed>,
        turn: Option<tokio::sync::SemaphorePermit<'a>>,
    ) -> io::Result<bool> {
        let received = match framing {
            Ok(framing) => self.receive(socket, framing, turn).await.map(|received| (received, framing.manners)),
            Err(malformed) => Err(Failure::Refused(malformed.into())),
        };
        match received {
            Ok(((request, turn), manners)) => {
                let Ok(response) = Box::pin(self.router.clone().oneshot(request)).await;
                drop(turn);
                let mut client = Client::new(socket, self.downloads.take());
                send::respond(&mut client, &self.spooler, response, manners).await?;
                Ok(manners.keeps_alive)
            }
            Err(Failure::Refused(error)) => {
                let mut client = Client::new(socket, self.downloads.take());
                send::respond(&mut client, &self.spooler, error.into_response(), Manners::LAST).await?;
                client.hear_out().await.map(|()| false)
            }
            Err(Failure::Disconnected(error)) => Err(error),
        }
    }
}
