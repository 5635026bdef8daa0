//! The connections that have yet to say who they are, and which of them makes way for a new one. No I/O.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::Duration;

use tokio::time::Instant;

const STRANGERS_MAX: usize = 256;
/// More than the nodes of one machine would open at once.
const CROWD: usize = 64;
/// When a thousand real nodes start at once, each must keep its place for long enough to be greeted.
const TURN: Duration = Duration::from_millis(500);

/// Strangers in the order of their arrival, each with a `T` that can end its connection.
pub(super) struct Lobby<T>(VecDeque<Stranger<T>>);

/// Every place is taken by a stranger that may still prove to be a node.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Full;

struct Stranger<T> {
    address: IpAddr,
    since: Instant,
    handle: T,
}

impl<T> Lobby<T> {
    pub(super) fn new() -> Self {
        Self(VecDeque::new())
    }

    /// Makes a place. Gives the stranger that has to go for it, if any.
    ///
    /// The oldest of a crowd from one address goes at once, so a flood from a few machines delays no other. Otherwise
    /// the oldest of all goes when it has had its turn, and new connections wait in the kernel until then.
    pub(super) fn make_place(&mut self, has_left: impl Fn(&T) -> bool, now: Instant) -> Result<Option<T>, Full> {
        self.0.retain(|stranger| !has_left(&stranger.handle));
        if self.0.len() < STRANGERS_MAX {
            return Ok(None);
        }
        let count = |address| self.0.iter().filter(|stranger| stranger.address == address).count();
        let place = match self.0.iter().position(|stranger| count(stranger.address) >= CROWD) {
            Some(in_crowd) => in_crowd,
            None if now < self.0[0].since + TURN => return Err(Full),
            None => 0,
        };
        Ok(self.0.remove(place).map(|stranger| stranger.handle))
    }

    pub(super) fn enter(&mut self, address: IpAddr, handle: T, now: Instant) {
        self.0.push_back(Stranger { address, since: now, handle });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn full(machine_of: impl Fn(usize) -> u8, now: Instant) -> Lobby<usize> {
        let mut lobby = Lobby::new();
        (0..STRANGERS_MAX).for_each(|number| lobby.enter([10, 0, 0, machine_of(number)].into(), number, now));
        lobby
    }

    #[test]
    fn a_crowd_makes_way_at_once_and_others_after_their_turn() {
        let now = Instant::now();
        assert_eq!(full(|number| number.min(5) as u8, now).make_place(|_| false, now), Ok(Some(5)));
        let mut lobby = full(|number| number as u8, now);
        assert_eq!(lobby.make_place(|_| false, now), Err(Full));
        assert_eq!(lobby.make_place(|_| false, now + TURN), Ok(Some(0)));
        assert_eq!(full(|_| 0, now).make_place(|&number| number == 9, now), Ok(None));
    }

    /// Expected to fail: see journal/bugs/nodes-trust-their-network.md.
    #[test]
    #[should_panic = "a node has to wait"]
    fn a_flood_from_hundreds_of_addresses_makes_way_at_once() {
        let now = Instant::now();
        assert!(full(|number| number as u8, now).make_place(|_| false, now).is_ok(), "a node has to wait");
    }
}
