//! A node's own address: listening on it, and connecting out from it.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use roundhouse_keys::NodeTls;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::timeout;

use super::names::resolve;

/// A fresh try finds a healed network sooner than the kernel's own, ever rarer, ones.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const BACKLOG: u32 = 4096;

/// A listening socket.
pub struct Port {
    listener: TcpListener,
    address: String,
    own_ip: IpAddr,
    pub(super) tls: Option<NodeTls>,
}

impl Port {
    /// Listens on `host:port`. Port 0 is any free one.
    pub async fn bind(address: &str) -> io::Result<Self> {
        let host = address.rsplit_once(':').map_or(address, |(host, _port)| host);
        let mut local = resolve(address).await?;
        // Debian gives a machine's own name a loopback address, which is not what its peers mean by that name.
        if local.ip().is_loopback() && address.parse::<SocketAddr>().is_err() && host != "localhost" {
            local.set_ip(Ipv4Addr::UNSPECIFIED.into());
        }
        let socket = socket_for(local)?;
        socket.set_reuseaddr(true)?;
        socket.bind(local)?;
        let listener = socket.listen(BACKLOG)?;
        Ok(Self {
            address: format!("{host}:{}", listener.local_addr()?.port()),
            listener,
            own_ip: local.ip(),
            tls: None,
        })
    }

    /// Has the node on this port speak only to those that hold the same key, if there is one.
    pub fn secured(self, tls: Option<NodeTls>) -> Self {
        Self { tls, ..self }
    }

    /// Whether only this machine can reach it.
    pub fn is_loopback(&self) -> bool {
        self.own_ip.is_loopback()
    }

    /// The `host:port` by which others reach it.
    pub fn address(&self) -> &str {
        &self.address
    }

    /// The socket itself.
    pub fn into_listener(self) -> TcpListener {
        self.listener
    }

    pub(super) fn dialler(&self) -> Dialler {
        Dialler { own_ip: self.own_ip }
    }
}

/// Connects from the node's own address, so that a firewall can tell the nodes of one machine apart.
pub(super) struct Dialler {
    own_ip: IpAddr,
}

impl Dialler {
    /// Looks the name up every time, because a machine that is replaced may keep its name and not its address.
    pub(super) async fn connect(&self, address: &str) -> io::Result<TcpStream> {
        let remote = resolve(address).await?;
        let socket = socket_for(remote)?;
        if !self.own_ip.is_unspecified() && self.own_ip.is_ipv4() == remote.is_ipv4() {
            socket.bind(SocketAddr::new(self.own_ip, 0))?;
        }
        timeout(CONNECT_TIMEOUT, socket.connect(remote)).await?
    }
}

fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}
