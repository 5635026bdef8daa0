//! Telling from the kernel's counts whether this node's own link to the network loses packets.
//!
//! A bad link shows on all connections of its node, and on only one of each other node. See journal/half-dead-workers.md.

use std::os::fd::RawFd;

/// A connection that has sent fewer segments says nothing.
const SEGMENTS_MIN: u32 = 8;
/// It is lossy if one in so many was sent again.
const SEGMENTS_PER_LOSS: u32 = 20;

/// What one connection had sent when it was last looked at.
pub(super) struct Counts {
    socket: RawFd,
    sent: u32,
    resent: u32,
}

impl Counts {
    /// Those of a new connection. They must be dropped with it.
    pub(super) fn new(socket: RawFd) -> Self {
        Self { socket, sent: 0, resent: 0 }
    }

    /// How many segments of data have been sent since the last look, and how many of those were repeats.
    pub(super) fn look(&mut self) -> Option<(u32, u32)> {
        let libc::tcp_info { tcpi_data_segs_out: sent, tcpi_total_retrans: resent, .. } = info(self.socket)?;
        let news = (sent.wrapping_sub(self.sent), resent.wrapping_sub(self.resent));
        (self.sent, self.resent) = (sent, resent);
        Some(news)
    }
}

/// Whether several connections are lossy, and most of those that say anything.
pub(super) fn are_mostly_lossy(looks: impl Iterator<Item = (u32, u32)>) -> bool {
    let busy = Vec::from_iter(looks.filter(|&(sent, _)| sent >= SEGMENTS_MIN));
    let lossy_count = busy.iter().filter(|&&(sent, resent)| resent > sent / SEGMENTS_PER_LOSS).count();
    lossy_count > 1 && 2 * lossy_count > busy.len()
}

#[expect(unsafe_code, reason = "neither the standard library nor rustix has this option")]
fn info(socket: RawFd) -> Option<libc::tcp_info> {
    let mut len_bytes = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the struct has only numbers, and the kernel writes no more than `len_bytes` of it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let outcome =
            libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut len_bytes);
        (outcome == 0).then_some(info)
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsRawFd;

    use super::*;

    #[test]
    fn a_node_is_lossy_only_if_most_of_its_busy_connections_are() {
        let (sound, lossy, idle) = ((100, 5), (100, 6), (7, 0));
        let cases =
            [&[lossy, lossy, sound][..], &[lossy, lossy, idle, idle], &[lossy, idle], &[lossy, lossy, sound, sound]];
        assert_eq!(cases.map(|looks| are_mostly_lossy(looks.iter().copied())), [true, true, false, false]);
    }

    #[test]
    fn each_look_counts_the_segments_since_the_last() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut far, mut counts) = (listener.accept().unwrap().0, Counts::new(near.as_raw_fd()));
        near.set_nodelay(true).unwrap();
        for count in [3, 0, 5] {
            (0..count).for_each(|_| near.write_all(&[1]).and_then(|()| far.read_exact(&mut [0])).unwrap());
            assert_eq!(counts.look().map(|(sent, resent)| sent - resent), Some(count));
        }
    }
}
