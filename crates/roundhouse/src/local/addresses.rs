//! Loopback addresses that no other cluster on this machine has, whether it is running or not.
//!
//! A cluster takes a block of them. Its claim is a link, in a folder common to all, to its own folder, and lasts as
//! long as that does. Blocks are tried in random order, so that a clash stays unlikely even if the claims are lost.

use std::fs::{self, Permissions};
use std::net::{Ipv4Addr, TcpListener};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;

use anyhow::{Context, Result};

use crate::config::PORT;

/// Not the temporary folder that the environment names, which differs from one caller to the next.
const CLAIMS: &str = "/tmp/roundhouse-addresses";
const HOSTS_PER_SUBNET: u32 = 250;
const SUBNETS_PER_BLOCK: u32 = 8;
/// The subnets 127.16.0.x to 127.254.255.x. People and other programs use the lower ones.
const SUBNETS: std::ops::Range<u32> = 16 << 8..255 << 8;

/// The most nodes in one cluster on one machine.
pub const NODES_MAX: u32 = HOSTS_PER_SUBNET * SUBNETS_PER_BLOCK;

/// A run of loopback addresses.
#[derive(Clone, Copy)]
pub struct Block {
    first_subnet: u32,
}

impl Block {
    /// Claims a free block for the cluster in `dir`.
    pub fn claim(dir: &Path) -> Result<Self> {
        let claims = Path::new(CLAIMS);
        if fs::create_dir(claims).is_ok() {
            fs::set_permissions(claims, Permissions::from_mode(0o1777))?;
        }
        let lock = super::lock(claims).ok();
        let count = SUBNETS.len() as u32 / SUBNETS_PER_BLOCK;
        let first = roundhouse_machine::random() as u32 % count;
        let blocks = (first..first + count).map(|block| SUBNETS.start + block % count * SUBNETS_PER_BLOCK);
        let mut free = blocks.map(|first_subnet| Self { first_subnet }).filter(|block| !block.is_in_use());
        free.find(|block| lock.is_none() || block.link(claims, dir)).context("no loopback addresses are free")
    }

    /// The block whose first address is `first`.
    pub fn starting_at(first: Ipv4Addr) -> Self {
        Self { first_subnet: first.to_bits() >> 8 & 0xffff }
    }

    /// The address of the node at `place`.
    pub fn address(self, place: u32) -> Ipv4Addr {
        Ipv4Addr::from(127 << 24 | (self.first_subnet + place / HOSTS_PER_SUBNET) << 8 | (1 + place % HOSTS_PER_SUBNET))
    }

    fn is_in_use(self) -> bool {
        TcpListener::bind((self.address(0), PORT)).is_err()
    }

    fn link(self, claims: &Path, dir: &Path) -> bool {
        let claim = claims.join(self.address(0).to_string());
        if claim.try_exists().is_ok_and(|leads_somewhere| !leads_somewhere) {
            let _none_or_not_ours = fs::remove_file(&claim);
        }
        symlink(dir, claim).is_ok()
    }
}
