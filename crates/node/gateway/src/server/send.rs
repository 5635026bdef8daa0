//! Putting an answer on a socket.

use std::io::{self, ErrorKind, Write};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::http::header::CONTENT_LENGTH;
use axum::http::response::Parts;
use axum::response::Response;
use bytes::{Buf, Bytes};
use http_body_util::BodyExt;
use tokio::io::Interest;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::coop::consume_budget;

use super::head::Manners;
use super::lazy::Socket;
use super::socket::Client;
use super::spool::Spooler;
use super::streams::Kind;
use crate::stash::Stashed;

/// An answer that is collected takes one of a few turns once it is larger than this, so that such files cannot fill the disk.
const FREELY_COLLECTED_BYTES_MAX: usize = 1 << 20;
const USUAL_HEAD_BYTES: usize = 320;

/// The same answer with a length, for a client that knows no chunks and speaks TLS. Some libraries take even a reset for
/// the end of such a connection, so nothing else tells them that a stream was cut off.
///
/// An answer that is large comes with one of the `turns`, which must be kept until it has been sent.
pub(super) async fn with_length<'a>(
    client: &mut Client<'_>,
    spooler: &Spooler,
    turns: &'a Semaphore,
    response: Response,
) -> io::Result<(Response, Option<SemaphorePermit<'a>>)> {
    // A subscription has no end that could be mistaken.
    if Kind::of(&response) != Some(Kind::Download) {
        return Ok((response, None));
    }
    rustix::net::sockopt::set_socket_linger(client.socket, Some(Duration::ZERO))?;
    let ((parts, mut body), mut spool, mut turn) = (response.into_parts(), spooler.spool(u32::MAX as usize)?, None);
    while let Some(data) = next_data(client, &mut body).await? {
        spool.append(&data)?;
        drop(data);
        client.renew();
        if turn.is_none() && spool.unread_bytes() > FREELY_COLLECTED_BYTES_MAX {
            turn = Some(client.wait(async { turns.acquire().await.map_err(io::Error::other) }).await?);
        }
    }
    rustix::net::sockopt::set_socket_linger(client.socket, None)?;
    Ok((Response::from_parts(parts, Body::new(spool)), turn))
}

async fn next_data(client: &mut Client<'_>, body: &mut Body) -> io::Result<Option<Bytes>> {
    let frame = client.wait(async { body.frame().await.transpose().map_err(io::Error::other) }).await?;
    Ok(frame.map(|frame| frame.into_data().unwrap_or_default()))
}

/// Sends all of `response`. After an error the connection must be closed, and the client can tell that it was cut off.
pub(super) async fn respond(
    client: &mut Client<'_>,
    spooler: &Spooler,
    response: Response,
    manners: Manners,
) -> io::Result<()> {
    let (parts, mut body) = response.into_parts();
    let body_bytes = body.size_hint().exact();
    let is_chunked = body_bytes.is_none() && manners.knows_chunks;
    let mut before = head(parts, body_bytes, manners);
    // Without a length or chunks the end of the connection is the end of the body, so a failure must be a reset.
    let ends_by_closing = body_bytes.is_none() && !is_chunked;
    if ends_by_closing {
        rustix::net::sockopt::set_socket_linger(client.socket, Some(Duration::ZERO))?;
    }
    while let Some(data) = next_data(client, &mut body).await? {
        if data.is_empty() {
            continue;
        }
        if is_chunked {
            before.extend_from_slice(format!("{:x}\r\n", data.len()).as_bytes());
        }
        let after: &[u8] = if is_chunked { b"\r\n" } else { b"" };
        send(client, spooler, Bytes::from(std::mem::take(&mut before)).chain(data).chain(after)).await?;
    }
    if is_chunked {
        before.extend_from_slice(b"0\r\n\r\n");
    }
    send(client, spooler, Bytes::from(before)).await?;
    if ends_by_closing {
        rustix::net::sockopt::set_socket_linger(client.socket, None)?;
    }
    Ok(())
}

pub(super) fn head(mut parts: Parts, body_bytes: Option<u64>, manners: Manners) -> Vec<u8> {
    let mut head = Vec::with_capacity(USUAL_HEAD_BYTES);
    write!(head, "HTTP/1.1 {}\r\n", parts.status).expect("writing to memory cannot fail");
    head.drain(..usize::from(manners.is_answer_begun));
    match body_bytes {
        // The router has emptied the body of an answer to HEAD, so its length is not the one to report.
        Some(bytes) if manners.wants_body => drop(parts.headers.insert(CONTENT_LENGTH, bytes.into())),
        None if manners.knows_chunks => head.extend_from_slice(b"Transfer-Encoding: chunked\r\n"),
        _ => {}
    }
    if !manners.keeps_alive {
        head.extend_from_slice(b"Connection: close\r\n");
    }
    for (name, value) in &parts.headers {
        // The case of a name means nothing, but careless clients look for it as the contract spells it.
        let mut starts_word = true;
        for byte in name.as_str().bytes() {
            head.push(if starts_word { byte.to_ascii_uppercase() } else { byte });
            starts_word = byte == b'-';
        }
        for piece in [b": ", value.as_bytes(), b"\r\n"] {
            head.extend_from_slice(piece);
        }
    }
    head.extend_from_slice(b"\r\n");
    head
}

/// Sends `bytes`, and moves what the client does not take at once to the stash before it waits.
pub(super) async fn send(client: &mut Client<'_>, spooler: &Spooler, mut bytes: impl Buf) -> io::Result<()> {
    client.try_write(&mut bytes)?;
    if !bytes.has_remaining() {
        return Ok(());
    }
    let mut rest = spooler.stash.keep(bytes)?;
    while !rest.is_empty() {
        consume_budget().await;
        client.writable().await?;
        if write_some(client.socket, &mut rest)? {
            client.renew();
        }
    }
    Ok(())
}

/// Writes some of `rest` to a socket that has been ready, and says whether that still was.
pub(super) fn write_some(socket: &Socket, rest: &mut Stashed) -> io::Result<bool> {
    let piece = rest.peek()?;
    match socket.try_io(Interest::WRITABLE, || Ok(rustix::io::write(socket, &piece)?)) {
        Ok(count) => rest.advance(count),
        Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
        Err(error) => return Err(error),
    }
    Ok(true)
}
