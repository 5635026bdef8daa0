//! What a trial of the gate counts, and its line.

use std::fmt;

pub const HEADER: &str =
    "contender delay      S quality    read  proved  churn%    cost rounds   most cpu_us slowest_ms  under%";

/// One result against the optimum.
pub struct Check {
    /// Its share of the optimum.
    pub quality: f64,
    /// That of the result before it, on this graph: what a reader had at the moment that that was published.
    pub read: f64,
    /// With costs: its own over the least, where every load without a pair costs the unmatched cost.
    pub cost: Option<f64>,
}

#[derive(Default)]
pub struct Figures {
    pub checks: Vec<Check>,
    /// Each result's weight over its bound, if it has one.
    pub proved: Vec<f64>,
    pub rounds: Vec<u32>,
    /// For each job of a filter: the readers' pairs that the auction had undone, those that all cells heard of, and all pairs.
    pub filtered: Vec<[u64; 3]>,
    /// The pairs that were undone although their edges stayed, and the sum of each result's size times its duration.
    pub undone: usize,
    pub pair_seconds: f64,
    /// The connected parts of changes that undo a pair and are not exempt, and those that gain less than S for each.
    pub parts: usize,
    pub undercutting: usize,
    pub updates: usize,
    pub cpu_s: f64,
    /// The longest that a job would take with a core for each cell.
    pub slowest_s: f64,
}

fn mean(values: impl Iterator<Item = f64>) -> String {
    let (sum, count) = values.fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    if count > 0.0 { format!("{:7.4}", sum / count) } else { format!("{:>7}", "-") }
}

impl Figures {
    /// A filter's percent of pairs that stand undone and that are gathered: the mean, and the most.
    pub fn differing(&self) -> Option<String> {
        let [standing, gathered] = [0, 1].map(|at| {
            let percents = || self.filtered.iter().map(|it| 100.0 * it[at] as f64 / it[2].max(1) as f64);
            format!("{:.1} {:.1}", percents().sum::<f64>() / self.filtered.len() as f64, percents().fold(0.0, f64::max))
        });
        Some(format!("standing% {standing} gathered% {gathered} of {} pairs", self.filtered.last()?[2]))
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let checks = || self.checks.iter();
        write!(f, "{} {} ", mean(checks().map(|it| it.quality)), mean(checks().map(|it| it.read)))?;
        let churn = 100.0 * self.undone as f64 / self.pair_seconds;
        write!(f, "{} {churn:7.2} {} ", mean(self.proved.iter().copied()), mean(checks().filter_map(|it| it.cost)))?;
        let rounds = f64::from(self.rounds.iter().sum::<u32>()) / self.rounds.len() as f64;
        write!(f, "{rounds:6.1} {:6} ", self.rounds.iter().max().unwrap_or(&0))?;
        let undercutting = 100.0 * self.undercutting as f64 / self.parts.max(1) as f64;
        write!(f, "{:6.2} {:10.0} {undercutting:7.2}", 1e6 * self.cpu_s / self.updates as f64, 1e3 * self.slowest_s)
    }
}
