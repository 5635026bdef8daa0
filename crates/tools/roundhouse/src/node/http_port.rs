//! A gateway's port, with whatever guards it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use axum::Router;
use roundhouse_environment::Disk;
use roundhouse_gateway::{Limits, Names, same_origin, serve, serve_tls};
use roundhouse_keys::{Keys, Tokens};
use roundhouse_linux::Port;
use roundhouse_model::NodeId;
use roundhouse_plan::Plan;
use rustls::ServerConfig;

use crate::security::{Security, host_names};

const REREAD_PAUSE: Duration = Duration::from_secs(1);
/// Long enough for an editor or a copy to finish a file that it has emptied.
const SETTLE_PAUSE: Duration = Duration::from_millis(200);

pub(super) struct HttpPort {
    port: Port,
    limits: Limits,
    tokens: Option<Arc<Tokens>>,
    names: Names,
    /// Tokens may come without it on loopback, from a proxy that has ended TLS.
    tls: Option<Arc<ServerConfig>>,
}

impl HttpPort {
    /// Reads the keys, so that a node which cannot secure its port never starts.
    pub(super) fn new(port: Port, security: &Security, plan: &Plan, node: NodeId) -> Result<Self> {
        let tokens = security.keys.as_ref().map(Keys::tokens).map(Arc::new);
        let names = Names(host_names(plan.cluster()));
        let tls = security.keys.as_ref().map_or(Ok(None), Keys::gateway_tls)?;
        if tls.is_none() {
            security.allow_plain(&port)?;
        }
        if let Some((keys, tokens)) = security.keys.clone().zip(tokens.clone()) {
            ensure!(tokens.are_usable(), "this gateway would refuse valid tokens: {}", tokens.faults().join("; "));
            // On a thread of its own, since the folder may be on a disk that hangs.
            std::thread::Builder::new().name("tokens".into()).spawn(move || follow_files(&keys, &tokens))?;
        }
        Ok(Self { port, limits: Limits::of(plan, node), tokens, names, tls })
    }

    pub(super) async fn serve(self, mut routes: Router, disk: Arc<dyn Disk>) -> io::Result<()> {
        if self.tokens.is_none() {
            routes = same_origin(routes, self.names);
        }
        // It was bound on the main loop, which would be woken for every client.
        let listener = tokio::net::TcpListener::from_std(self.port.into_listener().into_std()?)?;
        match self.tls {
            Some(tls) => serve_tls(listener, tls, routes, self.tokens, self.limits, disk).await,
            None => serve(listener, routes, self.tokens, self.limits, disk).await,
        }
    }
}

/// Keeps `tokens` as their files have them.
fn follow_files(keys: &Keys, tokens: &Tokens) {
    let complain = || tokens.faults().iter().for_each(|fault| tracing::error!("some tokens do not count: {fault}"));
    complain();
    loop {
        std::thread::sleep(REREAD_PAUSE);
        if keys.tokens() == *tokens {
            continue;
        }
        std::thread::sleep(SETTLE_PAUSE);
        let found = keys.tokens();
        if found != *tokens {
            tokens.replace(found);
            tracing::info!("the tokens have changed");
            complain();
        }
    }
}
