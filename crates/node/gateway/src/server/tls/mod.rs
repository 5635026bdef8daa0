//! TLS in front of the server.
//!
//! The server leaves requests in the kernel and peeks at them, which cannot be done with ciphertext. So each client is
//! decrypted into a connection of its own to a port on loopback, which has the same routes and demands the same tokens.
//!
//! Between two requests a client costs its keys and a task, and no buffer. One that has sent part of a record, or has
//! not taken all that it was sent, has those bytes in a spool, and needs a place for its file.

mod link;
mod session;

use std::future::poll_fn;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::task::Poll;

use axum::Router;
use futures::FutureExt;
use parking_lot::Mutex;
use roundhouse_environment::Disk;
use roundhouse_keys::Tokens;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::yield_now;
use tokio::time::sleep;
use tokio_rustls::rustls::ServerConfig;

use super::spool::Spooler;
use super::{ACCEPT_PAUSE, BACKLOG, serve_behind};
use crate::Limits;
use crate::guard::trust_after;
use crate::places::{Place, Places, Trust};

/// The client's socket, and both ends of its connection to the server.
const DESCRIPTORS_PER_CLIENT: usize = 3;
/// How many clients may hold a piece of 64 KiB that they have just read.
const TURNS_TO_READ: usize = 4;
/// One at a time would leave a crowd of newcomers waiting for as long as the others keep the gateway busy.
const ACCEPTS_PER_TURN: u64 = 32;

/// What all the clients share.
struct Front {
    tls: Arc<ServerConfig>,
    tokens: Option<Arc<Tokens>>,
    server: SocketAddr,
    spooler: Spooler,
    /// For the first parts of records. It is apart so that slow readers do not send every upload's to the disk.
    record_spooler: Spooler,
    /// For those who have sent such a part.
    stalled: Places,
    /// For those whose socket is full. They need no file, so all may have one.
    behind: Places,
    turns_to_read: Semaphore,
    clients: Places,
    /// For those who keep their place because they are being answered. A quarter of the places stays open to newcomers.
    reprieves: Semaphore,
}

/// What decides whether a client keeps its place, and whether it has lost it.
struct Standing {
    trust: Trust,
    is_answering: bool,
    is_displaced: bool,
}

/// Does as [`serve`](super::serve) does, for clients that speak TLS.
pub async fn serve_tls(
    listener: TcpListener,
    tls: Arc<ServerConfig>,
    router: Router,
    tokens: Option<Arc<Tokens>>,
    limits: Limits,
    disk: Arc<dyn Disk>,
) -> io::Result<()> {
    rustix::net::listen(&listener, BACKLOG)?;
    let inner = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    let clients_max = limits.tls_max.min(limits.waiting_max / DESCRIPTORS_PER_CLIENT);
    // The socket of a client that the server has admitted is counted both there and here, which leaves a file for each.
    let admitted_max = limits.streams_max + limits.downloads_max + limits.uploads_max + limits.writes_max;
    let front = Front {
        tls,
        tokens: tokens.clone(),
        server: inner.local_addr()?,
        spooler: Spooler::new(disk.clone(), limits.spool_bytes),
        record_spooler: Spooler::new(disk.clone(), limits.uploads_max / 4 * session::UNOPENED_BYTES_MAX),
        stalled: Places::new(admitted_max + limits.waiting_max - DESCRIPTORS_PER_CLIENT * clients_max),
        behind: Places::new(clients_max),
        turns_to_read: Semaphore::new(TURNS_TO_READ),
        clients: Places::new(clients_max),
        reprieves: Semaphore::new(clients_max * 3 / 4),
    };
    tokio::spawn(accept(listener, Arc::new(front)));
    serve_behind(true, inner, router, tokens, limits, disk).await
}

async fn accept(listener: TcpListener, front: Arc<Front>) {
    let first_trust = trust_after(Trust::Anonymous, front.tokens.as_deref(), &[]);
    for count in 1.. {
        match listener.accept().await {
            Ok((client, _)) => {
                tokio::spawn(while_placed(front.clone(), client, front.clients.take_as(first_trust), first_trust));
            }
            Err(_out_of_descriptors) => sleep(ACCEPT_PAUSE).await,
        }
        // Lets those who were displaced go, before there are many more.
        if count % ACCEPTS_PER_TURN == 0 {
            yield_now().await;
        }
    }
}

/// Serves a client until its place is lost. Being woken counts as progress.
///
/// One that is being answered is not idle, though it may not be woken for seconds. It takes the next oldest's place.
async fn while_placed(front: Arc<Front>, client: TcpStream, mut place: Place, trust: Trust) {
    let standing = Arc::new(Mutex::new(Standing { trust, is_answering: false, is_displaced: false }));
    let (mut work, mut reprieve) = (link::carry(front.clone(), client, standing.clone()).boxed(), None);
    poll_fn(|context| {
        while place.lost().poll_unpin(context).is_ready() {
            let standing = &mut *standing.lock();
            let is_deserving = standing.is_answering && standing.trust == Trust::Trusted;
            reprieve = reprieve.take().or_else(|| front.reprieves.try_acquire().ok()).filter(|_| is_deserving);
            if reprieve.is_none() {
                standing.is_displaced = true;
                return Poll::Ready(());
            }
            place = front.clients.take();
        }
        let polled = work.poll_unpin(context).map(drop);
        // Only now, as the work may just have seen a token.
        let standing = standing.lock();
        place.renew(standing.trust);
        reprieve.take_if(|_| !standing.is_answering);
        polled
    })
    .await;
}
