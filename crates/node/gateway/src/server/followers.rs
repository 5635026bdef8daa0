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

use super::head::Manners;
use super::lazy::Socket;
use super::socket::Client;
use super::{Server, send};
use crate::error::Error;
use crate::later::OfOneVertex;
use crate::places::Trust;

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
                Box::pin(send_slowly(&server, &socket, std::mem::take(&mut bytes))).await?;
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

/// A follower whose socket is full counts as any slow reader, of whom there may be only a few.
async fn send_slowly(server: &Server, socket: &Socket, bytes: Bytes) -> io::Result<()> {
    send::send(&mut Client::new(socket, Trust::Trusted, &server.downloads), &server.spooler, bytes).await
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
