//! Sending the stream of one vertex, from a task that is far smaller than one that attends to a connection.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;

use axum::body::{Body, HttpBody};
use axum::http::StatusCode;
use axum::response::Response;
use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::coop::consume_budget;
use tokio::time::timeout;

use super::head::Manners;
use super::lazy::Socket;
use super::socket::{Client, STALL_TIMEOUT};
use super::{Server, send};
use crate::error::Error;
use crate::later::OfOneVertex;
use crate::places::Trust;
use crate::stash::Stashed;

/// The cap on those streams.
pub(super) struct FollowerSlots {
    free: Arc<Semaphore>,
    count_max: usize,
}

impl FollowerSlots {
    pub fn new(count_max: usize) -> Self {
        Self { free: Arc::new(Semaphore::new(count_max)), count_max }
    }

    pub fn taken_count(&self) -> usize {
        self.count_max - self.free.available_permits()
    }

    /// If `response` is such a stream: a slot for it, or the 429 to send in its place.
    pub fn admit(&self, response: &Response, manners: Manners) -> Option<Result<OwnedSemaphorePermit, Error>> {
        response.extensions().get::<OfOneVertex>().filter(|_| manners.wants_body)?;
        let message = "this gateway has as many followers as it can take: try another, or again later";
        Some(
            self.free
                .clone()
                .try_acquire_owned()
                .map_err(|_| Error::new(StatusCode::TOO_MANY_REQUESTS, "behind", message)),
        )
    }
}

/// Sends `response`, and then closes the connection.
pub(super) fn start(
    server: Arc<Server>,
    socket: Socket,
    response: Response,
    manners: Manners,
    slot: OwnedSemaphorePermit,
) {
    let (parts, mut body) = response.into_parts();
    let mut bytes = Bytes::from(send::head(parts, None, Manners { keeps_alive: false, ..manners }));
    tokio::spawn(async move {
        let (_slot, mut is_last) = (slot, false);
        loop {
            Client::new(&socket, Trust::Trusted, &server.downloads).try_write(&mut bytes)?;
            if !bytes.is_empty() {
                Box::pin(send_slowly(&socket, server.spooler.stash.keep(std::mem::take(&mut bytes))?)).await?;
            }
            if is_last {
                return io::Result::Ok(());
            }
            // What is left of it still holds its buffer.
            drop(bytes);
            (bytes, is_last) = match next_data(&socket, &mut body).await? {
                Some(data) if manners.knows_chunks && !data.is_empty() => (chunk(&data), false),
                Some(data) => (data, false),
                None => (if manners.knows_chunks { chunk(&[]) } else { Bytes::new() }, true),
            };
        }
    });
}

fn chunk(data: &[u8]) -> Bytes {
    [format!("{:x}\r\n", data.len()).as_bytes(), data, b"\r\n"].concat().into()
}

/// A follower whose socket is full needs no open file and little memory, so all may be so at once.
async fn send_slowly(socket: &Socket, mut rest: Stashed) -> io::Result<()> {
    while !rest.is_empty() {
        consume_budget().await;
        timeout(STALL_TIMEOUT, poll_fn(|context| socket.poll_write_ready(context))).await??;
        send::write_some(socket, &mut rest)?;
    }
    Ok(())
}

/// It fails as soon as the client has closed its end, so that its slot is free for the next.
fn next_data(socket: &Socket, body: &mut Body) -> impl Future<Output = io::Result<Option<Bytes>>> {
    poll_fn(move |context| match socket.has_closed(context) {
        true => Poll::Ready(Err(io::ErrorKind::ConnectionReset.into())),
        false => Pin::new(&mut *body).poll_frame(context).map(|frame| {
            let frame = frame.transpose().map_err(io::Error::other)?;
            Ok(frame.map(|frame| frame.into_data().unwrap_or_default()))
        }),
    })
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::os::fd::OwnedFd;
    use std::os::unix::net::UnixStream;
    use std::time::Duration;

    use axum::Extension;
    use axum::routing::get;
    use futures::future::join_all;
    use futures::stream;
    use roundhouse_sim_machine::SimDisk;
    use tokio::net::{TcpListener, TcpStream};
    use tokio::task::JoinHandle;
    use tokio::time::{Instant, sleep};

    use super::*;
    use crate::server::socket::try_read;
    use crate::server::spool::Spooler;
    use crate::{Limits, serve};

    /// More than the kernel takes for a client that does not read.
    const PIECE_COUNT: usize = 200;
    static PIECE: [u8; 40_000] = [b'x'; _];

    async fn count_bytes(client: TcpStream) -> usize {
        let mut count = 0;
        loop {
            client.readable().await.unwrap();
            let read = || try_read(&client, usize::MAX, |bytes| bytes.iter().filter(|&&byte| byte == b'x').count());
            match client.try_io(tokio::io::Interest::READABLE, read) {
                Ok(more) => count += more,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(_) => return count,
            }
        }
    }

    #[tokio::test]
    async fn all_followers_may_stop_reading_at_once_and_none_is_cut_off() {
        let limits = Limits { followers_max: 24, downloads_max: 4, ..Limits::within(1 << 20) };
        let pieces = || Body::from_stream(stream::iter((0..PIECE_COUNT).map(|_| io::Result::Ok(&PIECE[..]))));
        let router = axum::Router::new().route("/", get(async move || (Extension(OfOneVertex), pieces())));
        let (listener, mut clients) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Vec::new());
        let address = listener.local_addr().unwrap();
        tokio::spawn(serve(listener, router, None, limits, SimDisk::new(0).mount()));
        for _ in 0..limits.followers_max {
            let client = TcpStream::connect(address).await.unwrap();
            rustix::io::write(&client, b"GET / HTTP/1.0\r\n\r\n").unwrap();
            client.readable().await.unwrap();
            clients.push(client);
        }
        assert_eq!(join_all(clients.into_iter().map(count_bytes)).await, [PIECE_COUNT * PIECE.len(); 24]);
    }

    fn used_bytes(disk: &SimDisk) -> u64 {
        disk.space().map(|it| it.total_bytes - it.free_bytes).unwrap()
    }

    /// Begins to send 25 pieces, and gives the client's end. Unlike TCP, such a socket takes no more once it has been full.
    fn follow(spooler: &Arc<Spooler>) -> (UnixStream, JoinHandle<io::Result<()>>) {
        let ((ours, theirs), spooler) = (UnixStream::pair().unwrap(), spooler.clone());
        ours.set_nonblocking(true).and(theirs.set_nonblocking(true)).unwrap();
        rustix::net::sockopt::set_socket_send_buffer_size(&ours, PIECE.len()).unwrap();
        let socket = Socket::from(std::net::TcpStream::from(OwnedFd::from(ours)));
        let sending = async move {
            for _ in 0..25 {
                send_slowly(&socket, spooler.stash.keep(&PIECE[..])?).await?;
            }
            Ok(())
        };
        (theirs, tokio::spawn(sending))
    }

    #[tokio::test(start_paused = true)]
    async fn a_follower_that_never_reads_is_cut_off_after_two_minutes_and_its_space_is_free() {
        let (disk, began) = (SimDisk::new(0), Instant::now());
        disk.set_size(1 << 20);
        let spooler = Arc::new(Spooler::new(disk.mount(), 0));
        let (_client, sending) = follow(&spooler);
        sleep(Duration::from_secs(119)).await;
        assert!(!sending.is_finished() && used_bytes(&disk) > 0);
        assert_eq!(sending.await.unwrap().unwrap_err().kind(), io::ErrorKind::TimedOut);
        assert_eq!((began.elapsed().as_secs(), used_bytes(&disk)), (120, 0));
    }

    #[tokio::test(start_paused = true)]
    async fn followers_that_never_read_neither_fill_the_disk_nor_cut_off_one_that_does() {
        let disk = SimDisk::new(0);
        disk.set_size(1 << 20);
        let spooler = Arc::new(Spooler::new(disk.mount(), 0));
        let ((mut reader, sending), mut text, mut stalled) = (follow(&spooler), Vec::new(), Vec::new());
        for _ in 0..100 {
            stalled.push(follow(&spooler));
            sleep(Duration::from_millis(100)).await;
            _ = reader.read_to_end(&mut text);
            assert!(used_bytes(&disk) < 512 << 10);
        }
        assert!(sending.await.unwrap().is_ok() && text == PIECE.repeat(25));
        let (mut first, sending) = stalled.swap_remove(0);
        _ = first.read_to_end(&mut text);
        assert_eq!(sending.await.unwrap().unwrap_err().kind(), io::ErrorKind::StorageFull);
    }
}
