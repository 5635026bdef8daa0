//! One client's bytes on their way to the server, and back.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::net::sockopt::set_socket_linger;
use rustix::net::{Shutdown, shutdown};
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::task::coop::consume_budget;
use tokio::task::yield_now;

use super::session::{Opened, Session};
use super::{Front, Standing};
use crate::guard::trust_after;
use crate::places::Place;
use crate::server::lazy::Socket;
use crate::server::send::send;
use crate::server::socket::{self, Client};

struct Link {
    front: Arc<Front>,
    client: Socket,
    server: Socket,
    session: Session,
    standing: Arc<Mutex<Standing>>,
    /// Whether an answer in chunks has begun, and not ended.
    is_streaming: bool,
    /// Held while the session has the first part of a record.
    stalled: Option<Place>,
}

/// Serves one client. After an error it gets no orderly end, and so can tell that an answer was cut off.
pub(super) async fn carry(front: Arc<Front>, client: TcpStream, standing: Arc<Mutex<Standing>>) -> io::Result<()> {
    let server = TcpStream::connect(front.server).await?;
    client.set_nodelay(true).and(server.set_nodelay(true))?;
    // Many clients take a plain FIN for the end of an answer that has no length, so until TLS's own end it must be a reset.
    // The kernel sees to that even if this process is killed.
    set_socket_linger(&client, Some(Duration::ZERO))?;
    // A reset is also how the server learns that the client has gone.
    set_socket_linger(&server, Some(Duration::ZERO))?;
    let (client, server) = (client.into_std()?.into(), server.into_std()?.into());
    let mut link = Link {
        session: Session::new(front.tls.clone())?,
        front,
        client,
        server,
        standing,
        is_streaming: false,
        stalled: None,
    };
    loop {
        consume_budget().await;
        let news = poll_fn(|context| match link.server.poll_read_ready(context) {
            Poll::Pending if !link.session.has_client_ended() => {
                link.client.poll_read_ready(context).map_ok(|()| false)
            }
            ready => ready.map_ok(|()| true),
        });
        let is_answer = tokio::select! {
            biased;
            _ = link.client.ready(Interest::ERROR) => return Err(ErrorKind::ConnectionReset.into()),
            news = unless_displaced(&link.stalled, news) => news??,
        };
        // Boxed, so that an idle client does not pay for their state.
        if !is_answer {
            Box::pin(link.pass_request()).await?;
        } else if Box::pin(link.pass_answer()).await?.is_break() {
            set_socket_linger(&link.client, None)?;
            return Box::pin(link.party(&link.client).hear_out()).await;
        }
    }
}

impl Link {
    /// Decrypts some of what the client has sent, if anything.
    async fn pass_request(&mut self) -> io::Result<()> {
        let turn = unless_displaced(&self.stalled, self.front.turns_to_read.acquire()).await?;
        let Opened { plaintext, reply } =
            match read(&self.client, |records| self.session.open(records, &self.front.record_spooler)) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                opened => opened?,
            };
        let trust = trust_after(self.standing.lock().trust, self.front.tokens.as_deref(), &plaintext);
        (self.standing.lock().trust, self.stalled) = (trust, None);
        if self.session.has_unopened_bytes() {
            self.stalled = Some(self.front.stalled.take_as(trust));
            // Lets the one who was displaced go, before others take more memory.
            yield_now().await;
        }
        drop(turn);
        self.send(&self.server, plaintext).await?;
        self.send(&self.client, reply).await?;
        if self.session.has_client_ended() {
            return Ok(shutdown(&self.server, Shutdown::Write)?);
        }
        // If the connection ends here, the server must know that before it runs.
        match socket::try_peek(&self.client, |records| (!records.is_empty()).then_some(())) {
            Err(error) if error.kind() != ErrorKind::WouldBlock => Err(error),
            _ => Ok(()),
        }
    }

    /// Encrypts some of what the server has sent, if anything, and breaks off after the last of it.
    async fn pass_answer(&mut self) -> io::Result<ControlFlow<()>> {
        let seal = |plaintext: &[u8]| {
            self.is_streaming = (self.is_streaming || begins_stream(plaintext)) && !plaintext.ends_with(b"0\r\n\r\n");
            self.session.seal(Some(plaintext))
        };
        let (records, flow) = match read(&self.server, seal) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(ControlFlow::Continue(())),
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                (self.session.seal(None)?, ControlFlow::Break(()))
            }
            records => (records?, ControlFlow::Continue(())),
        };
        self.standing.lock().is_answering = true;
        self.send(&self.client, records).await?;
        self.standing.lock().is_answering = self.is_streaming;
        Ok(flow)
    }

    async fn send(&self, socket: &Socket, bytes: Vec<u8>) -> io::Result<()> {
        send(&mut self.party(socket), &self.front.spooler, Bytes::from(bytes)).await
    }

    fn party<'a>(&'a self, socket: &'a Socket) -> Client<'a> {
        Client::new(socket, self.standing.lock().trust, &self.front.behind)
    }
}

impl Drop for Link {
    /// A reset would take the end of its last answer from a client that only seems idle.
    fn drop(&mut self) {
        let standing = self.standing.lock();
        if standing.is_displaced && !standing.is_answering {
            let _ = set_socket_linger(&self.client, None);
        }
    }
}

fn begins_stream(plaintext: &[u8]) -> bool {
    let mut head = plaintext.split(|&byte| byte == b'\n').take_while(|line| line.len() > 1);
    plaintext.starts_with(b"HTTP/") && head.any(|line| line.eq_ignore_ascii_case(b"transfer-encoding: chunked\r"))
}

fn read<T>(socket: &Socket, sink: impl FnOnce(&[u8]) -> io::Result<T>) -> io::Result<T> {
    socket.try_io(Interest::READABLE, || socket::try_read(socket, usize::MAX, sink))?
}

async fn unless_displaced<T>(place: &Option<Place>, event: impl Future<Output = T>) -> io::Result<T> {
    match place {
        Some(place) => place.during(event).await.ok_or_else(|| ErrorKind::TimedOut.into()),
        None => Ok(event.await),
    }
}
