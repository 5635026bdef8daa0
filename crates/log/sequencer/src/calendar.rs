//! A log node's calendar, which does not believe a step forward at once.
//!
//! A batch's time never falls, so a step that is believed cannot be taken back, and all that it has ended stays ended. One that is
//! held only lets the time go on as before. The machine's uptime tells a step from time that has passed. The options are in
//! `journal/clock-steps.md`.

use roundhouse_environment::Host;
use roundhouse_protocol::{ClockReading, HeldStep};

/// Clocks that differ by no more agree, and a step of no more is followed at once.
pub(crate) const AGREEMENT_MS: u64 = 500;
/// How late a node may notice a step. It looks when a leader asks, so an election puts that off.
const NOTICE_MS: i64 = 10_000;
/// A machine may boot with any date, until its time service has set it. That may take this long.
const BOOT_MS: i64 = 300_000;

/// What a machine's two clocks show at one moment.
#[derive(Clone, Copy)]
pub(crate) struct Look {
    uptime_ms: i64,
    wall_ms: i64,
}

impl Look {
    pub fn at(host: &Host) -> Self {
        Self { uptime_ms: host.uptime_ms() as i64, wall_ms: host.wall_clock_ms() as i64 }
    }

    /// The date at which the uptime was 0. Only setting the calendar changes it.
    fn origin_ms(self) -> i64 {
        self.wall_ms - self.uptime_ms
    }
}

pub(crate) struct Calendar {
    /// The [origin](Look::origin_ms) that is believed.
    origin_ms: i64,
    /// A later one that the calendar shows, and the uptime from which it has.
    step: Option<(i64, i64)>,
    /// One that it has lately been set back from, and the uptime then.
    left: Option<(i64, i64)>,
    /// The uptime at which this node started, unless it has outlasted a step since.
    started_ms: Option<i64>,
    /// The uptime from which steps are held. That is sooner if the calendar has shown the batches' time.
    holds_from_ms: i64,
    /// Whether the time that it goes by was the batches' when they were last compared.
    pub is_in_line: bool,
}

fn agree(one_ms: i64, other_ms: i64) -> bool {
    one_ms.abs_diff(other_ms) <= AGREEMENT_MS
}

impl Calendar {
    pub fn new(now: Look) -> Self {
        let (started_ms, holds_from_ms) = (Some(now.uptime_ms), now.uptime_ms + BOOT_MS);
        Self { origin_ms: now.origin_ms(), step: None, left: None, started_ms, holds_from_ms, is_in_line: false }
    }

    /// The time to go by. A step back counts at once, but is remembered for a while, so that its undoing is not held.
    pub fn read(&mut self, now: Look) -> ClockReading {
        let (shown_ms, step_ms) = (now.origin_ms(), now.origin_ms() - self.origin_ms);
        self.left.take_if(|&mut (_, left_ms)| left_ms + HeldStep::HOLD_MS_MAX as i64 <= now.uptime_ms);
        if step_ms < -(AGREEMENT_MS as i64) {
            self.left.get_or_insert((self.origin_ms, now.uptime_ms));
        }
        let is_undoing = self.left.take_if(|left| agree(left.0, shown_ms)).is_some();
        let since_ms = self.step.take().filter(|step| agree(step.0, shown_ms)).map_or(now.uptime_ms, |step| step.1);
        let (size_ms, age_ms) = (step_ms.max(0) as u64, (now.uptime_ms - since_ms) as u64);
        let left_ms = HeldStep::hold_ms(size_ms).saturating_sub(age_ms);
        self.started_ms.take_if(|_| left_ms == 0);
        if size_ms <= AGREEMENT_MS || left_ms == 0 || is_undoing || now.uptime_ms < self.holds_from_ms {
            self.origin_ms = shown_ms;
            return ClockReading { time_ms: now.wall_ms as u64, held: None };
        }
        self.step = Some((shown_ms, since_ms));
        let held = Some(HeldStep { size_ms, age_ms, left_ms, is_in_line: self.is_in_line });
        ClockReading { time_ms: (now.wall_ms as u64).saturating_sub(size_ms), held }
    }

    /// Holds the step that another node holds, if this one has started since, and so could not see its own calendar make it.
    pub fn hear(&mut self, now: Look, other: ClockReading) {
        self.read(now);
        let Some(HeldStep { size_ms, age_ms, is_in_line: true, .. }) = other.held else { return };
        let since_ms = now.uptime_ms - age_ms as i64;
        let has_missed_it = self.started_ms.is_some_and(|started_ms| since_ms <= started_ms + NOTICE_MS);
        if has_missed_it && self.step.is_none() && now.wall_ms.abs_diff(other.calendar_ms() as i64) < size_ms / 2 {
            self.step = Some((now.origin_ms(), since_ms));
            (self.origin_ms, self.holds_from_ms) = (now.origin_ms() - size_ms as i64, now.uptime_ms);
        }
    }

    /// Believes the calendar if it shows the batches' time. It has then only come into line with the others.
    pub fn compare(&mut self, now: Look, batch_time_ms: u64) {
        if agree(now.wall_ms, batch_time_ms as i64) {
            (self.origin_ms, self.step) = (now.origin_ms(), None);
        }
        self.is_in_line = agree(now.uptime_ms + self.origin_ms, batch_time_ms as i64);
        if self.is_in_line {
            self.holds_from_ms = now.uptime_ms;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EPOCH_MS: i64 = 1_800_000_000_000;
    const DAY_S: i64 = 86_400;

    fn look(uptime_s: i64, error_s: i64) -> Look {
        Look { uptime_ms: 1_000 * uptime_s, wall_ms: EPOCH_MS + 1_000 * (uptime_s + error_s) }
    }

    /// The error of the time that is gone by, at each uptime and error of the calendar.
    fn errors_s<const N: usize>(calendar: &mut Calendar, looks: [(i64, i64); N]) -> [i64; N] {
        looks.map(|(at_s, error_s)| (calendar.read(look(at_s, error_s)).time_ms as i64 - EPOCH_MS) / 1_000 - at_s)
    }

    fn fresh() -> Calendar {
        let mut calendar = Calendar::new(look(0, 0));
        calendar.compare(look(0, 0), EPOCH_MS as u64);
        calendar
    }

    #[test]
    fn a_step_forward_is_held_for_as_long_as_it_is_large_within_bounds() {
        for (size_s, hold_s) in [(2, 30), (600, 600), (DAY_S, 3_600)] {
            let looks = [(5, size_s), (4 + hold_s, size_s), (5 + hold_s, size_s)];
            assert_eq!(errors_s(&mut fresh(), looks), [0, 0, size_s]);
        }
    }

    #[test]
    fn only_a_step_that_lasts_is_believed() {
        assert_eq!(errors_s(&mut fresh(), [(1, 60), (50, 0), (51, 60), (100, 60), (105, 90), (150, 90)]), [0; 6]);
    }

    #[test]
    fn a_step_back_and_its_undoing_count_at_once() {
        assert_eq!(errors_s(&mut fresh(), [(1, -DAY_S), (600, -DAY_S), (601, 0)]), [-DAY_S, -DAY_S, 0]);
    }

    #[test]
    fn after_a_step_back_any_other_step_forward_is_held_and_so_is_a_late_undoing() {
        assert_eq!(errors_s(&mut fresh(), [(1, -DAY_S), (600, -60), (601, -DAY_S), (3_601, 0)]), [-DAY_S; 4]);
    }

    #[test]
    fn the_time_in_which_a_machine_has_slept_is_no_step() {
        assert_eq!(errors_s(&mut fresh(), [(1, 0), (DAY_S, 0)]), [0, 0]);
    }

    #[test]
    fn a_calendar_that_comes_into_line_with_the_batches_is_believed_at_once() {
        let mut calendar = Calendar::new(look(0, -DAY_S));
        calendar.compare(look(901, 60), look(901, 0).wall_ms as u64);
        assert_eq!(errors_s(&mut calendar, [(901, 60)]), [-DAY_S]);
        calendar.compare(look(902, 0), look(902, 0).wall_ms as u64);
        assert_eq!(errors_s(&mut calendar, [(902, 0)]), [0]);
    }

    #[test]
    fn a_machine_that_has_booted_with_an_old_date_is_believed_as_soon_as_it_is_set() {
        let mut calendar = Calendar::new(look(0, -DAY_S));
        calendar.compare(look(1, -DAY_S), look(1, -600).wall_ms as u64);
        assert_eq!(errors_s(&mut calendar, [(20, 0)]), [0]);
    }

    #[test]
    fn no_node_takes_over_a_step_by_which_a_slow_calendar_is_mended() {
        let (mut mended, mut calendar) = (Calendar::new(look(0, -DAY_S)), Calendar::new(look(900, 0)));
        calendar.hear(look(901, 0), mended.read(look(901, 0)));
        assert_eq!([&mut mended, &mut calendar].map(|it| errors_s(it, [(902, 0)])), [[-DAY_S], [0]]);
    }

    #[test]
    fn a_node_takes_over_a_step_only_if_it_has_started_within_it_and_only_for_the_rest_of_its_hold() {
        let mut witness = fresh();
        witness.read(look(100, 600));
        let reading = witness.read(look(200, 600));
        for (started_s, error_s, expected) in [(150, 600, [0, 0, 600]), (50, 600, [600; 3]), (150, 0, [0; 3])] {
            let mut calendar = Calendar::new(look(started_s, error_s));
            calendar.hear(look(200, error_s), reading);
            assert_eq!(errors_s(&mut calendar, [200, 699, 700].map(|at_s| (at_s, error_s))), expected);
        }
    }
}
