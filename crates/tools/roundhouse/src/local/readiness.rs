//! Waiting for a cluster that has just been started.

use std::io::{self, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use roundhouse_client::{ClusterFile, NodeEntry};
use roundhouse_keys::{Keys, Right};
use roundhouse_plan::{Cluster, Pending};
use rustls::{ClientConfig, ClientConnection, StreamOwned};

const ASK_EVERY: Duration = Duration::from_millis(25);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// A cluster that takes updates is given this long to become healthy as well.
const HEALTH_PATIENCE: Duration = Duration::from_secs(20);
/// A log that has asked for an operator for this long will not start. A node that starts late may still have what it lacks.
const OPERATOR_PATIENCE: Duration = Duration::from_secs(3);
const PATIENCE: Duration = Duration::from_secs(300);

/// Returns once every gateway takes updates. Gives up as soon as `check` fails.
pub(super) fn wait(
    manifest: &ClusterFile,
    cluster: &Cluster,
    asker: &Asker,
    mut check: impl FnMut() -> Result<()>,
) -> Result<()> {
    let places = places(manifest, cluster);
    let (began, mut serving_since, mut stopped_since) = (Instant::now(), None, None);
    loop {
        check()?;
        let all = |ask: fn(&Asker, &str) -> Result<()>| {
            let ask = |gateway: &&str| ask(asker, gateway).with_context(|| format!("at {gateway}"));
            places
                .iter()
                .try_for_each(|place| place[1..].iter().fold(ask(&place[0]), |had, it| had.or_else(|_| ask(it))))
        };
        match all(|asker, gateway| asker.get(gateway, "/healthz").map(drop)).map(|()| all(Asker::check_health)) {
            Ok(Ok(())) => return Ok(()),
            Ok(Err(why)) if serving_since.get_or_insert_with(Instant::now).elapsed() > HEALTH_PATIENCE => {
                remark!("warning: the cluster is not healthy yet: {why:#}");
                return Ok(());
            }
            Err(why) if is_of_certificate(&why) => {
                remark!("warning: the nodes run, but cannot be asked how they are: {why:#}");
                return Ok(());
            }
            Err(why) if began.elapsed() > PATIENCE => return Err(why.context("the nodes run, but take no updates")),
            // Not at once, as the status is slow to come without a leader, and most starts are over by then.
            Err(_) if began.elapsed() > OPERATOR_PATIENCE => match asker.why_stopped(places[0][0]) {
                Some(why) if stopped_since.get_or_insert_with(Instant::now).elapsed() > OPERATOR_PATIENCE => {
                    bail!("the nodes run, but take no updates: {why}")
                }
                Some(_) => {}
                None => stopped_since = None,
            },
            _ => {}
        }
        std::thread::sleep(ASK_EVERY);
    }
}

/// Each gateway that has surely joined, followed by any that was to replace it. Only the log knows which of those it counts.
fn places<'a>(manifest: &'a ClusterFile, cluster: &Cluster) -> Vec<Vec<&'a str>> {
    let pending = |node: &NodeEntry| cluster.node(node.id).and_then(|node| node.pending);
    let place = |first: &'a NodeEntry| {
        let successors = manifest.nodes.iter().filter(|node| pending(node) == Some(Pending::Replace(first.id)));
        Vec::from_iter([first].into_iter().chain(successors).filter_map(|node| node.http.as_deref()))
    };
    manifest.nodes.iter().filter(|node| node.http.is_some() && pending(node).is_none()).map(place).collect()
}

/// How to ask a cluster's gateways.
#[derive(Default)]
pub(super) struct Asker {
    tls: Option<Arc<ClientConfig>>,
    /// A line of a request's head, or nothing.
    authorization: String,
}

impl Asker {
    pub fn with(keys: Option<&Keys>) -> Result<Self> {
        let Some(keys) = keys else { return Ok(Self::default()) };
        let authorization = format!("Authorization: Bearer {}\r\n", keys.token(Right::Read)?);
        Ok(Self { tls: keys.client_tls()?.map(Arc::new), authorization })
    }

    fn check_health(&self, gateway: &str) -> Result<()> {
        let status: serde_json::Value = serde_json::from_str(&self.get(gateway, "/v1/status")?)?;
        if status["healthy"] == true { Ok(()) } else { bail!("{status}") }
    }

    /// The problems of a log that has stopped until an operator acts.
    fn why_stopped(&self, gateway: &str) -> Option<String> {
        let status: serde_json::Value = serde_json::from_str(&self.get(gateway, "/v1/status").ok()?).ok()?;
        let problems = Vec::from_iter(status["problems"].as_array()?.iter().filter_map(|problem| problem.as_str()));
        (status["needs_operator"] == true).then(|| problems.join("; "))
    }

    /// The body of an answer of 200.
    fn get(&self, gateway: &str, path: &str) -> Result<String> {
        let address = gateway.to_socket_addrs()?.next().context("the name has no address")?;
        let stream = TcpStream::connect_timeout(&address, ANSWER_TIMEOUT)?;
        stream.set_read_timeout(Some(ANSWER_TIMEOUT))?;
        let authorization = if self.tls.is_some() || address.ip().is_loopback() { &self.authorization } else { "" };
        let request = format!("GET {path} HTTP/1.0\r\n{authorization}\r\n");
        let answer = match self.tls.clone() {
            Some(tls) => {
                exchange(StreamOwned::new(ClientConnection::new(tls, address.ip().into())?, stream), &request)?
            }
            None => exchange(stream, &request)?,
        };
        let (head, body) = answer.split_once("\r\n\r\n").context("the answer was cut short")?;
        if head.split(' ').nth(1) == Some("200") { Ok(body.into()) } else { bail!("{path} answers {body}") }
    }
}

fn exchange(mut stream: impl Read + Write, request: &str) -> io::Result<String> {
    stream.write_all(request.as_bytes())?;
    io::read_to_string(stream)
}

/// Whether a gateway has shown a certificate that does not name it, or is of another issuer. Waiting cannot mend that.
fn is_of_certificate(why: &anyhow::Error) -> bool {
    let cause = why.downcast_ref::<io::Error>().and_then(io::Error::get_ref);
    matches!(cause.and_then(|cause| cause.downcast_ref()), Some(rustls::Error::InvalidCertificate(_)))
}
