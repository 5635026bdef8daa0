//! TLS in front of the server.
//!
//! The server leaves requests in the kernel and peeks at them, which cannot be done with ciphertext. So each client is
//! decrypted into a connection of its own to a port on loopback, which has the same routes and demands the same tokens.

use std::future::poll_fn;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use axum::Router;
use futures::FutureExt;
use roundhouse_host::Disk;
use tokio::io::copy_bidirectional_with_sizes;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::yield_now;
use tokio::time::sleep;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;

use super::{ACCEPT_PAUSE, serve};
use crate::Limits;
use crate::places::{Place, Places};

/// For each direction, and again for ciphertext that the kernel has not taken.
const BUFFER_BYTES: usize = 4 << 10;

/// Does as [`serve`] does, for clients that speak TLS.
pub async fn serve_tls(
    listener: TcpListener,
    tls: Arc<ServerConfig>,
    router: Router,
    limits: Limits,
    disk: Arc<dyn Disk>,
) -> io::Result<()> {
    let inner = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    tokio::spawn(accept(listener, tls.into(), inner.local_addr()?, Places::new(limits.tls_max)));
    serve(inner, router, limits, disk).await
}

async fn accept(listener: TcpListener, acceptor: TlsAcceptor, inner: SocketAddr, places: Places) {
    loop {
        match listener.accept().await {
            Ok((socket, _)) => drop(tokio::spawn(while_placed(places.take(), carry(socket, acceptor.clone(), inner)))),
            Err(_out_of_descriptors) => sleep(ACCEPT_PAUSE).await,
        }
        // Lets the one who was displaced go, before there is another.
        yield_now().await;
    }
}

/// Does `work` until the place is lost. Being woken counts as progress.
async fn while_placed(mut place: Place, work: impl Future<Output = io::Result<()>>) {
    let mut work = pin!(work);
    poll_fn(|context| {
        place.renew();
        if place.lost().poll_unpin(context).is_ready() { Poll::Ready(()) } else { work.poll_unpin(context).map(drop) }
    })
    .await;
}

/// After an error the client gets no orderly end, and so can tell that an answer was cut off.
async fn carry(socket: TcpStream, acceptor: TlsAcceptor, inner: SocketAddr) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let mut client = acceptor.accept(socket).await?;
    client.get_mut().1.set_buffer_limit(Some(BUFFER_BYTES));
    let mut server = TcpStream::connect(inner).await?;
    server.set_nodelay(true)?;
    copy_bidirectional_with_sizes(&mut client, &mut server, BUFFER_BYTES, BUFFER_BYTES).await.map(drop)
}
