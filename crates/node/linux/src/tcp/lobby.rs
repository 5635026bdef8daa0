//! The connections that have yet to say who they are, and which of them makes way for a new one. No I/O.

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

use tokio::time::Instant;

const STRANGERS_MAX: usize = 256;
/// More than the nodes of one machine would open at once.
const CROWD: usize = 64;
/// When a thousand real nodes start at once, each must keep its place for long enough to be greeted.
const TURN: Duration = Duration::from_millis(500);
/// Missed turns are counted for so many addresses, and forgotten once the lobby has not been full for so long.
const ADDRESSES_MAX: usize = 1_024;
const CALM: Duration = Duration::from_secs(10);

pub(super) struct Lobby<T> {
    /// In the order of their arrival, each with a `T` that can end its connection.
    strangers: VecDeque<Stranger<T>>,
    /// How many strangers from each address have had their turn in vain.
    missed: BTreeMap<IpAddr, usize>,
    full_at: Option<Instant>,
}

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
        Self { strangers: VecDeque::new(), missed: BTreeMap::new(), full_at: None }
    }

    /// Makes a place. Gives the stranger that has to go for it, if any.
    ///
    /// The oldest of a crowd from one address goes at once. Otherwise the oldest of all goes when it has had its turn, and new
    /// connections wait in the kernel until then. That one still counts for its address, so a lasting flood turns into crowds.
    pub(super) fn make_place(&mut self, has_left: impl Fn(&T) -> bool, now: Instant) -> Result<Option<T>, Full> {
        self.strangers.retain(|stranger| !has_left(&stranger.handle));
        if self.full_at.take_if(|at| now >= *at + CALM).is_some() {
            self.missed.clear();
        }
        if self.strangers.len() < STRANGERS_MAX {
            return Ok(None);
        }
        self.full_at = Some(now);
        let count = |address| {
            self.strangers.iter().filter(|it| it.address == address).count() + self.missed.get(&address).unwrap_or(&0)
        };
        let oldest = &self.strangers[0];
        let place = match self.strangers.iter().position(|stranger| count(stranger.address) >= CROWD) {
            Some(in_crowd) => in_crowd,
            None if now < oldest.since + TURN => return Err(Full),
            None => {
                if self.missed.len() < ADDRESSES_MAX || self.missed.contains_key(&oldest.address) {
                    *self.missed.entry(oldest.address).or_default() += 1;
                }
                0
            }
        };
        Ok(self.strangers.remove(place).map(|stranger| stranger.handle))
    }

    pub(super) fn enter(&mut self, address: IpAddr, handle: T, now: Instant) {
        self.strangers.push_back(Stranger { address, since: now, handle });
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

    /// Lets so many machines take turns at connecting for as long as there is a place, and says how long they were kept waiting.
    fn flood(lobby: &mut Lobby<usize>, machine_count: usize, now: &mut Instant) -> Duration {
        let began = *now;
        for number in 0..(CROWD + 4) * machine_count.max(STRANGERS_MAX) {
            while lobby.make_place(|_| false, *now).is_err() {
                *now += TURN;
            }
            lobby.enter([10, 0, (number % machine_count / 256) as u8, (number % machine_count) as u8].into(), 0, *now);
        }
        *now - began
    }

    #[test]
    fn a_lasting_flood_from_many_addresses_soon_makes_way_at_once_and_ousts_no_node() {
        for (machine_count, seconds_max) in [(5, 1), (16, 2), (64, 8), (256, 33)] {
            let (mut lobby, mut now) = (Lobby::new(), Instant::now());
            let waited = flood(&mut lobby, machine_count, &mut now);
            assert!(waited <= Duration::from_secs(seconds_max), "{machine_count}: {waited:?}");
            assert_eq!(lobby.make_place(|_| false, now), Ok(Some(0)));
            lobby.enter([10, 9, 9, 9].into(), 1, now);
            for _ in 0..10 * STRANGERS_MAX {
                if lobby.make_place(|_| false, now).is_ok() {
                    lobby.enter([10, 0, 0, 0].into(), 0, now);
                }
            }
            assert!(lobby.strangers.iter().any(|stranger| stranger.handle == 1));
            assert_eq!(lobby.make_place(|_| true, now + CALM), Ok(None));
            assert!(lobby.missed.is_empty());
        }
    }

    /// Expected to fail: see journal/bugs/nodes-trust-their-network.md.
    #[test]
    #[should_panic = "a node has to wait"]
    fn a_flood_from_hundreds_of_addresses_makes_way_at_once() {
        let now = Instant::now();
        assert!(full(|number| number as u8, now).make_place(|_| false, now).is_ok(), "a node has to wait");
    }
}
