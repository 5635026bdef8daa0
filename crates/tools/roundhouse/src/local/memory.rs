//! The memory cap of a new cluster's nodes, when none is given.

use std::fs;

use roundhouse_plan::budget::MIB;

/// The part of the machine that the nodes share. The rest is for the page cache, other programs and added nodes.
const MACHINE_SHARES: u64 = 4;
const NODE_BYTES_MIN: u64 = 64 * MIB;
/// A cell is saved and replayed as a whole, so beyond this more nodes are better than larger ones.
const NODE_BYTES_MAX: u64 = 4096 * MIB;
/// The limit of the container that this process is in, in version 2 and version 1 of control groups.
const LIMIT_PATHS: [&str; 2] = ["/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"];

/// The cap for each of `node_count` nodes on this machine.
pub(super) fn default_bytes(node_count: u32) -> u64 {
    let info = rustix::system::sysinfo();
    let limits = LIMIT_PATHS.iter().filter_map(|path| fs::read_to_string(path).ok()?.trim().parse().ok());
    share_bytes(limits.fold(info.totalram as u64 * u64::from(info.mem_unit), u64::min), node_count)
}

fn share_bytes(machine_bytes: u64, node_count: u32) -> u64 {
    let bytes = machine_bytes / MACHINE_SHARES / u64::from(node_count);
    (bytes - bytes % NODE_BYTES_MIN).clamp(NODE_BYTES_MIN, NODE_BYTES_MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_share_a_quarter_of_the_machine_within_bounds() {
        let mib = |(machine_gib, node_count): (u64, u32)| share_bytes(machine_gib << 30, node_count) / MIB;
        assert_eq!([(16, 3), (1, 32), (128, 1)].map(mib), [1344, 64, 4096]);
    }
}
