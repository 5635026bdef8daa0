//! Taking a whole request off a socket.

use std::io::{self, ErrorKind};

use axum::body::Body;
use axum::http::Request;
use httparse::Status;
use roundhouse_keys::Right;

use super::chunks::{self, Parsed};
use super::head::{self, Framing, Malformed, Manners};
use super::lazy::Socket;
use super::socket::{self, Client, PEEK_BYTES};
use super::spool::Spool;
use super::turns::Turn;
use super::{Server, kind};
use crate::BODY_BYTES_MAX;
use crate::error::Error;
use crate::guard::shows_right;
use crate::places::{Places, Trust};

/// The longest line before a chunk, and the longest trailers.
const SYNTAX_BYTES_MAX: usize = 1 << 10;
const SYNTAX_PEEK_BYTES: usize = 256;

/// Why there is no request for the routes.
pub(super) enum Failure {
    /// The client is told why, and the connection is closed.
    Refused(Error),
    Disconnected(io::Error),
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            // Not 408 or 429: this may repeat an applied request, and a repeat is never refused.
            ErrorKind::TimedOut => Self::Refused(Error::unavailable("the body came too slowly for a busy gateway")),
            _ => Self::Disconnected(error),
        }
    }
}

impl From<Malformed> for Failure {
    fn from(malformed: Malformed) -> Self {
        Self::Refused(malformed.into())
    }
}

fn cannot_spool(error: io::Error) -> Failure {
    Failure::Refused(Error::unavailable(format!("this node's disk cannot hold the body: {error}")))
}

/// A request that can be worked on.
pub(super) struct Received {
    pub request: Request<Body>,
    pub manners: Manners,
    pub turn: Turn,
}

/// How much of a request is in the kernel.
pub(super) enum Start {
    /// All of it. It is small, and has had to wait for its turn there.
    Whole(Framing, Turn),
    /// Its head, which may be wrong.
    Head(Result<Framing, Malformed>),
    /// Too little to tell, and that came with the request before it.
    ///
    /// It cannot wait there. The kernel charges for all of a large packet until its last byte has been read, and so may
    /// never make room for the rest.
    Fragment,
}

impl Start {
    /// What a client has sent behind a request that has been answered, if the lobby must not wait for the rest.
    pub fn left_over(socket: &Socket) -> Option<Self> {
        let is_fragment = |bytes: &[u8]| Some(!bytes.is_empty() && head::frame_small(bytes).is_none());
        socket::try_peek(socket, is_fragment).unwrap_or(false).then_some(Self::Fragment)
    }
}

impl Server {
    /// Takes the request that begins with `start`.
    pub(super) async fn receive(&self, socket: &Socket, trust: Trust, start: Start) -> Result<Received, Failure> {
        let (framing, taken) = match start {
            Start::Whole(framing, turn) => {
                let head_bytes = framing.head_bytes as usize;
                let request = socket::try_read(socket, framing.known_bytes(), |bytes| match bytes.len() {
                    count if count < framing.known_bytes() => Err(Malformed::Syntax),
                    _ => head::request(&bytes[..head_bytes], bytes[head_bytes..].to_vec().into()),
                });
                return Ok(Received { request: request??, manners: framing.manners, turn });
            }
            Start::Head(framing) => (framing?, Vec::new()),
            Start::Fragment => self.take_until_framed(&mut Client::new(socket, trust, self.places_for(false))).await?,
        };
        let may_write = |fresh: &[u8]| {
            let head = &[&taken, fresh].concat();
            self.tokens.as_ref().is_some_and(|tokens| {
                shows_right(tokens, Right::Write, head.get(..framing.head_bytes as usize).unwrap_or(head))
            })
        };
        let may_write = socket::try_peek(socket, |fresh| Some(may_write(fresh))).unwrap_or_else(|_| may_write(&[]));
        self.receive_rest(Client::new(socket, trust, self.places_for(may_write)), framing, taken).await
    }

    /// Where there are no tokens, anybody may write.
    fn places_for(&self, may_write: bool) -> &Places {
        if may_write || self.tokens.is_none() { &self.uploads } else { &self.other_uploads }
    }

    /// Takes bytes until they frame a request together with those in the kernel. Returns those that it took.
    async fn take_until_framed(&self, client: &mut Client<'_>) -> Result<(Framing, Vec<u8>), Failure> {
        let mut spool = self.spooler.spool(PEEK_BYTES).map_err(cannot_spool)?;
        loop {
            let look = |fresh: &[u8]| {
                let framed = |taken: Vec<u8>| head::frame_small(&[&taken, fresh].concat()).map(|it| (it, taken));
                (!fresh.is_empty()).then(|| (fresh.len(), spool.peek(PEEK_BYTES).map(framed)))
            };
            let (fresh_bytes, framed) = client.wait(socket::peek(client.socket, look)).await?;
            if let Some((framing, taken)) = framed.map_err(cannot_spool)? {
                return Ok((framing?, taken));
            }
            copy(client, fresh_bytes, &mut spool).await?;
        }
    }

    /// Spools the request of which `taken` has left the kernel, and waits for its turn.
    async fn receive_rest(
        &self,
        mut client: Client<'_>,
        framing: Framing,
        taken: Vec<u8>,
    ) -> Result<Received, Failure> {
        let head_bytes = framing.head_bytes as usize;
        let bytes_max = head_bytes + framing.body_bytes.map_or(BODY_BYTES_MAX, |bytes| bytes as usize);
        let mut spool = self.spooler.spool(bytes_max).map_err(cannot_spool)?;
        spool.append(&taken).map_err(cannot_spool)?;
        drop(taken);
        if framing.expects_continue {
            client.try_write(&mut &b"HTTP/1.1 100 Continue\r\n\r\n"[..])?;
        }
        copy(&mut client, framing.known_bytes() - spool.unread_bytes(), &mut spool).await?;
        if framing.body_bytes.is_none() {
            copy_chunks(&mut client, &mut spool).await?;
        }
        let turns = &self.turns[kind(client.trust, framing)];
        let turn = client.wait(turns.take(framing)).await.map_err(|error| match error.kind() {
            ErrorKind::TimedOut => Failure::Refused(Error::unavailable("too many bodies wait at this gateway")),
            _ => error.into(),
        })?;
        let head = spool.take(head_bytes).map_err(cannot_spool)?;
        Ok(Received { request: head::request(&head, Body::new(spool))?, manners: framing.manners, turn })
    }
}

async fn copy(client: &mut Client<'_>, count: usize, spool: &mut Spool) -> Result<(), Failure> {
    client.read(count, |bytes| spool.append(bytes).map_err(cannot_spool)).await
}

async fn copy_chunks(client: &mut Client<'_>, spool: &mut Spool) -> Result<(), Failure> {
    let mut room_bytes = BODY_BYTES_MAX as u64;
    loop {
        let chunk_bytes = consume(client, chunks::size_line).await?;
        room_bytes = room_bytes.checked_sub(chunk_bytes).ok_or(Malformed::BodyTooLarge)?;
        copy(client, chunk_bytes as usize, spool).await?;
        consume(client, |bytes| chunks::ending(bytes, chunk_bytes == 0)).await?;
        if chunk_bytes == 0 {
            return Ok(());
        }
    }
}

/// Takes one piece of syntax off the socket.
async fn consume<T>(client: &mut Client<'_>, parse: impl Fn(&[u8]) -> Parsed<T>) -> Result<T, Failure> {
    let mut begun = Vec::new();
    loop {
        let taken_bytes = begun.len();
        let wanted = |bytes: &[u8]| (!bytes.is_empty()).then(|| bytes[..bytes.len().min(SYNTAX_PEEK_BYTES)].to_vec());
        begun.extend(client.wait(socket::peek(client.socket, wanted)).await?);
        let (end, meaning) = match parse(&begun) {
            Some(Status::Complete((end, meaning))) => (end, Some(meaning)),
            // It cannot wait in the kernel, which may take no more until all of a large packet has been read.
            Some(Status::Partial) if begun.len() < SYNTAX_BYTES_MAX => (begun.len(), None),
            _ => return Err(Malformed::Chunks.into()),
        };
        client.read(end - taken_bytes, |_| Ok::<_, Failure>(())).await?;
        if let Some(meaning) = meaning {
            return Ok(meaning);
        }
    }
}
