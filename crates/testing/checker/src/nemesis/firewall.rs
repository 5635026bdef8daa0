//! Partitions, as nftables rules on the nodes' own loopback addresses. Clients connect from 127.0.0.1 and pass freely.

use std::io::Write;
use std::process::{Child, Command, Stdio};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::record::Direction;

/// Nodes listen below Linux's range of ephemeral ports, so a packet to such a port belongs to a call of its sender.
const EPHEMERAL_PORT_MIN: u16 = 32768;
const SOMETIMES: &str = "numgen random mod 20 < 3";

static IS_PERMITTED: LazyLock<bool> = LazyLock::new(|| {
    let outcome = Cut::with_rules("");
    if let Err(error) = &outcome {
        // Straight to the descriptor, since the test runner hides what a passing test prints.
        writeln!(std::io::stderr(), "WARNING: PARTITIONS ARE NOT TESTED. They need nft and root: {error:#}").ok();
    }
    outcome.is_ok()
});

/// Whether this machine allows cuts.
pub fn can_cut() -> bool {
    *IS_PERMITTED
}

/// A table of rules that belongs to a running `nft`. The kernel removes it when that process ends, and that process
/// ends with its input, so not even a killed checker leaves a rule behind.
pub struct Cut(Child);

impl Cut {
    /// Puts a cut in force, unless this machine does not allow it.
    pub fn make(one: &[&str], other: &[&str], direction: Direction) -> Result<Option<Cut>> {
        let rule = |from: &[&str], to: &[&str], only: &str| {
            format!("ip saddr {{ {} }} ip daddr {{ {} }} {only} drop;", from.join(","), to.join(","))
        };
        let rules = match direction {
            Direction::Both => rule(one, other, "") + &rule(other, one, ""),
            Direction::OneWay => rule(one, other, ""),
            Direction::Calls => rule(one, other, &format!("tcp dport < {EPHEMERAL_PORT_MIN}")),
            Direction::Lossy => rule(one, other, SOMETIMES) + &rule(other, one, SOMETIMES),
        };
        IS_PERMITTED.then(|| Cut::with_rules(&rules)).transpose()
    }

    fn with_rules(rules: &str) -> Result<Cut> {
        static TABLES: AtomicU64 = AtomicU64::new(0);
        let table = format!("roundhouse_check_{}_{}", std::process::id(), TABLES.fetch_add(1, Ordering::Relaxed));
        let owner = Command::new("nft").arg("-i").stdin(Stdio::piped()).stdout(Stdio::null()).spawn();
        let mut cut = Cut(owner.context("running nft")?);
        let chain = format!("chain cut {{ type filter hook input priority 0; {rules} }}");
        writeln!(
            cut.0.stdin.as_mut().context("nft has no input")?,
            "add table ip {table} {{ flags owner; {chain}; }}"
        )?;
        let exists =
            || Command::new("nft").args(["list", "table", "ip", &table]).output().is_ok_and(|it| it.status.success());
        let appeared = (0..200).any(|_| {
            thread::sleep(Duration::from_millis(10));
            exists()
        });
        ensure!(appeared, "nft did not add table {table}");
        Ok(cut)
    }
}

impl Drop for Cut {
    fn drop(&mut self) {
        // Waiting closes the input first.
        self.0.wait().ok();
    }
}
