//! How old a request is, although a clock may be set back.
//!
//! One that passes for younger than it is may be applied twice. One that passes for older at worst stays in doubt. So of all the
//! clocks that can tell, the one counts by which it is oldest.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tokio::time::Instant;

/// Clocks that differ by less count as agreeing. A cluster remembers a producer ten minutes longer than it promises to.
const SKEW_MAX: Duration = Duration::from_secs(5 * 60);

/// A time in the past.
#[derive(Clone, Copy)]
pub struct Moment {
    /// This clock goes on while a machine sleeps.
    wall: SystemTime,
    /// When this process learnt of it, by the clock that is never set back.
    noted: Instant,
    /// How old it was then, if it is from an earlier run.
    inherited_age: Option<Duration>,
}

impl Moment {
    pub fn now() -> Self {
        Self::now_by(SystemTime::now())
    }

    /// The present, by a clock that shows `wall`.
    pub fn now_by(wall: SystemTime) -> Self {
        Self { wall, noted: Instant::now(), inherited_age: None }
    }

    /// An earlier run's [`Self::handed_on`], for a request of the producer called `name`.
    pub fn inherited(wall: SystemTime, name: &str) -> Self {
        let age = match (SystemTime::now() + setback_since_naming(name).unwrap_or_default()).duration_since(wall) {
            Ok(age) => age,
            // The clock has gone back, and nothing says how far.
            Err(ahead) if ahead.duration() > SKEW_MAX => Duration::MAX,
            Err(_) => Duration::ZERO,
        };
        Self { inherited_age: Some(age), ..Self::now_by(wall) }
    }

    /// `gateway_time` is the last that a gateway has given. Within one run, this machine's clocks are enough.
    pub fn age(self, gateway_time: Option<Self>) -> Duration {
        let gateway_now = self.inherited_age.and(gateway_time).map(Self::clock_now);
        let by_walls = gateway_now.unwrap_or(UNIX_EPOCH).max(SystemTime::now()).duration_since(self.wall);
        self.inherited_age.unwrap_or_default().saturating_add(self.noted.elapsed()).max(by_walls.unwrap_or_default())
    }

    /// Whether it is no later than `other`, which is of this run.
    pub fn is_before(self, other: Self) -> bool {
        self.noted <= other.noted || self.inherited_age.is_some() && self.wall <= other.wall
    }

    /// The time to give a later run. It is early enough both by this machine's clock and by the gateways'.
    pub fn handed_on(self, gateway_time: Option<Self>) -> SystemTime {
        let clocks = [Some(SystemTime::now()), gateway_time.map(Self::clock_now)];
        let times = clocks.into_iter().filter_map(|now| now?.checked_sub(self.age(None)));
        times.filter(|&time| self.inherited_age.is_none() && time + SKEW_MAX < self.wall).min().unwrap_or(self.wall)
    }

    /// What the clock that it was read from shows by now.
    fn clock_now(self) -> SystemTime {
        self.wall + self.noted.elapsed()
    }
}

/// The end of a random name: the time and, on Linux, the machine's [`boot`]. It is short, as callers put words before a name.
pub fn name_ending() -> String {
    let boot = boot().map(|(id, minutes)| format!(".{id:x}.{minutes:x}")).unwrap_or_default();
    format!("{:x}{boot}", UNIX_EPOCH.elapsed().unwrap_or_default().as_secs())
}

/// When a random name was made.
pub fn named_at(name: &str) -> Option<SystemTime> {
    UNIX_EPOCH.checked_add(Duration::from_secs(*numbers_in(name)?.first()?))
}

fn numbers_in(name: &str) -> Option<Vec<u64>> {
    let ending = name.strip_prefix("rust-")?.get(16..)?.strip_prefix('.')?;
    ending.split('.').map(|digits| u64::from_str_radix(digits, 16).ok()).collect()
}

/// How far the wall clock has gone back since a random name was made, if that was since this machine last started.
fn setback_since_naming(name: &str) -> Option<Duration> {
    let [_, id, then] = numbers_in(name)?[..] else { return None };
    let (_, now) = boot().filter(|boot| boot.0 == id)?;
    let steady_time = named_at(name)?.checked_add(Duration::from_secs(now.checked_sub(then)? * 60))?;
    steady_time.duration_since(SystemTime::now()).ok()
}

/// A random number for this machine's last start, and the minutes since then, asleep or not.
fn boot() -> Option<(u64, u64)> {
    let read = |path| std::fs::read_to_string(path).ok();
    let id = u64::from_str_radix(read("/proc/sys/kernel/random/boot_id")?.get(..3)?, 16).ok()?;
    let uptime_s: u64 = read("/proc/uptime")?.split('.').next()?.parse().ok()?;
    Some((id, uptime_s / 60))
}
