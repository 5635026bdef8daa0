//! Loopback addresses that no other cluster on this machine has, whether it is running or not.
//!
//! A cluster takes a block of them. Its claim is a link, in a folder common to all, to its own folder, and lasts as
//! long as that does. Blocks are tried in random order, so that a clash stays unlikely even if the claims are lost.

use std::fs::{self, File, Permissions};
use std::io;
use std::net::{Ipv4Addr, SocketAddrV4, TcpListener};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use roundhouse_client::ADDRESS_CLAIMS as CLAIMS;
use roundhouse_plan::{Cluster, NodeConfig};

use super::processes;

const HOSTS_PER_SUBNET: u32 = 250;
const SUBNETS_PER_BLOCK: u32 = 8;
/// The subnets 127.16.0.x to 127.254.255.x. People and other programs use the lower ones.
const SUBNETS: std::ops::Range<u32> = 16 << 8..255 << 8;

/// The most nodes in one cluster on one machine.
pub const NODES_MAX: u32 = HOSTS_PER_SUBNET * SUBNETS_PER_BLOCK;

/// A run of loopback addresses.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Block {
    first_subnet: u32,
}

impl Block {
    /// Claims a free block for the cluster in `dir`.
    pub fn claim(dir: &Path) -> Result<Self> {
        let _lock = lock_claims();
        let count = SUBNETS.len() as u32 / SUBNETS_PER_BLOCK;
        let first = roundhouse_linux::random() as u32 % count;
        let blocks = (first..first + count).map(|block| SUBNETS.start + block % count * SUBNETS_PER_BLOCK);
        let mut free = blocks.map(|first_subnet| Self { first_subnet }).filter(|block| !block.is_in_use());
        free.find(|block| block.link(dir)).context("no loopback addresses are free")
    }

    /// The block that `cluster` was given.
    pub fn of(cluster: &Cluster) -> Result<Self> {
        let first: Ipv4Addr = cluster.nodes.first().context("there are no nodes")?.host().parse()?;
        Ok(Self { first_subnet: first.to_bits() >> 8 & 0xffff })
    }

    /// Moves the claim to `dir`, which may have been moved. It fails while another folder's nodes run on the
    /// block: they would answer in place of this folder's, and take its clients' updates.
    pub fn reclaim(self, dir: &Path) -> Result<()> {
        let _lock = lock_claims();
        if let Some(other) = self.holder().filter(|holder| holder != dir) {
            ensure!(
                !self.is_in_use() || processes::find(&super::config_path(&other))?.is_empty(),
                "the cluster in {} is running on this one's addresses: stop it first",
                other.display()
            );
            let _not_ours = fs::remove_file(self.claim_path());
        }
        self.link(dir);
        Ok(())
    }

    /// The folder that has claimed it.
    pub fn holder(self) -> Option<PathBuf> {
        fs::read_link(self.claim_path()).ok()
    }

    /// What is to this block as `address` is to `other`. An address outside that block stays as it is.
    pub fn in_place_of(self, other: Self, address: &str) -> String {
        let moved = address.parse::<SocketAddrV4>().ok().filter(|old| old.ip().is_loopback()).and_then(|old| {
            let bits = old.ip().to_bits();
            let subnet = (bits >> 8 & 0xffff).checked_sub(other.first_subnet).filter(|&it| it < SUBNETS_PER_BLOCK)?;
            Some(SocketAddrV4::new(
                Ipv4Addr::from(127 << 24 | (self.first_subnet + subnet) << 8 | bits & 0xff),
                old.port(),
            ))
        });
        moved.map_or_else(|| address.into(), |new| new.to_string())
    }

    /// The address of the node at `place`.
    pub fn address(self, place: u32) -> SocketAddrV4 {
        let (subnet, host) = (self.first_subnet + place / HOSTS_PER_SUBNET, 1 + place % HOSTS_PER_SUBNET);
        SocketAddrV4::new(Ipv4Addr::from(127 << 24 | subnet << 8 | host), NodeConfig::PORT)
    }

    fn is_in_use(self) -> bool {
        TcpListener::bind(self.address(0)).is_err()
    }

    fn claim_path(self) -> PathBuf {
        Path::new(CLAIMS).join(self.address(0).ip().to_string())
    }

    /// Says whether no other folder has the block. Where claims cannot be written, that is all that can be known.
    fn link(self, dir: &Path) -> bool {
        let claim = self.claim_path();
        if claim.try_exists().is_ok_and(|leads_somewhere| !leads_somewhere) {
            let _none_or_not_ours = fs::remove_file(&claim);
        }
        !symlink(dir, claim).is_err_and(|error| error.kind() == io::ErrorKind::AlreadyExists)
    }
}

fn lock_claims() -> io::Result<File> {
    if fs::create_dir(CLAIMS).is_ok() {
        fs::set_permissions(CLAIMS, Permissions::from_mode(0o1777))?;
    }
    super::lock(Path::new(CLAIMS))
}
