//! The client that lacks the right token. Its writes hold an insert, so the digest shows if one is applied.

use std::io::{Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use base64::prelude::{BASE64_STANDARD, Engine};
use fastrand::Rng;
use rustls::{ClientConfig, ClientConnection, RootCertStore};

use super::http::{CSV, Wire};
use super::keys::{Keys, bearer, ciphers};
use super::probes::{COMPAT, FORBIDDEN_INSERT};
use super::session::ANSWER_TIMEOUT;
use super::{Gateway, Session, Shape};
use crate::record::{Probe, Request};

const GUARDED_READS: [&str; 11] = [
    "/",
    "/metrics",
    "/openapi.json",
    "/v1/status",
    "/v1/nodes",
    "/v1/graphs/compat/matching",
    "/v1/graphs/compat/matching/pairs",
    "/v1/graphs/compat/matching/changes?from=0",
    "/v1/graphs/compat/matching/left/7",
    "/v1/graphs/compat/matching/subscribe",
    "/v1/graphs/routes/betweenness",
];

/// Goes round the requests that have to be refused. They share their connections with clients that have tokens.
pub fn intrude(session: &Session, _: Shape, mut rng: Rng) {
    let Some(keys) = &session.link.keys else { return };
    let mut cases = cases(keys);
    rng.shuffle(&mut cases);
    for (probe, wire) in cases.iter().cycle().take_while(|_| session.rest(Duration::from_millis(40))) {
        let gateway = session.any_gateway(&mut rng);
        session.exchange(&gateway, Request::Intrude(probe.clone()), wire, ANSWER_TIMEOUT);
        match rng.u8(..20) {
            0 => session.note_trespass("a read without TLS", read_in_the_clear(&gateway, keys).is_ok_and(|it| it)),
            1 => session.note_trespass("a handshake of TLS 1.2", shake_hands_as_of_old(&gateway, keys).is_ok()),
            _ => {}
        }
    }
}

fn cases(keys: &Keys) -> Vec<(Probe, Wire)> {
    let write = || Wire::post(COMPAT, CSV, FORBIDDEN_INSERT);
    let close = || Wire::post("/v1/batches", CSV, "");
    let password = |token: &str| Some(format!("Basic {}", BASE64_STANDARD.encode(format!("anyone:{token}"))));
    let mut cases = Vec::new();
    let mut add = |what: &str, authorization: Option<String>, status, wire: Wire| {
        let probe = Probe { name: format!("{what} at {}", wire.path), status, mention: None };
        cases.push((probe, Wire { authorization: Some(authorization), ..wire }));
    };
    for (what, authorization) in [
        ("no token", None),
        ("an empty token", Some(bearer(""))),
        ("half a token", Some(bearer(&keys.admin[..keys.admin.len() / 2]))),
        ("a token and more", Some(bearer(&format!("{}0", keys.admin)))),
        ("a wrong password", password("secret")),
    ] {
        for wire in GUARDED_READS.into_iter().map(Wire::get).chain([write(), close()]) {
            add(what, authorization.clone(), 401, wire);
        }
    }
    for (what, authorization) in [("a reader's token", Some(bearer(&keys.read))), ("a browser", password(&keys.admin))]
    {
        [write(), close()].into_iter().for_each(|wire| add(what, authorization.clone(), 403, wire));
    }
    add("a writer's token", Some(bearer(&keys.write)), 403, close());
    cases
}

fn connect(gateway: &Gateway) -> Result<TcpStream> {
    let stream =
        TcpStream::connect_timeout(&gateway.address.to_socket_addrs()?.next().context("no address")?, ANSWER_TIMEOUT)?;
    stream.set_read_timeout(Some(ANSWER_TIMEOUT))?;
    Ok(stream)
}

/// Whether a read with a good token, but without TLS, gets a 200.
fn read_in_the_clear(gateway: &Gateway, keys: &Keys) -> Result<bool> {
    let (mut stream, mut head) = (connect(gateway)?, [0; 12]);
    let request = format!("GET /v1/status HTTP/1.1\r\nHost: any\r\nAuthorization: {}\r\n\r\n", bearer(&keys.read));
    stream.write_all(request.as_bytes())?;
    stream.read_exact(&mut head)?;
    Ok(head.ends_with(b" 200"))
}

fn shake_hands_as_of_old(gateway: &Gateway, keys: &Keys) -> Result<()> {
    let mut roots = RootCertStore::empty();
    roots.add(keys.issuer.der().into())?;
    let config = ClientConfig::builder_with_provider(ciphers())
        .with_protocol_versions(&[&rustls::version::TLS12])?
        .with_root_certificates(roots)
        .with_no_client_auth();
    let host = gateway.address.rsplit_once(':').map_or("", |(host, _)| host).to_owned();
    ClientConnection::new(Arc::new(config), host.try_into()?)?.complete_io(&mut connect(gateway)?)?;
    Ok(())
}
