//! What the judge found, and how much it had to go on.

use std::collections::BTreeMap;
use std::fmt;

/// How many breaches of one rule are printed. The first is usually the cause of the rest.
const BREACHES_SHOWN_MAX: usize = 4;

/// A promise, or another rule of the contract.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// An acknowledged update is applied exactly once, where its receipt says.
    P1Saved,
    /// A result reflects exactly the graph through its batch, and one batch has one result.
    P2Labelled,
    /// Batch numbers never go backward.
    P3Forward,
    /// A matching is valid and within 2+ε of the maximum.
    P4Good,
    /// A node without a quorum acknowledges nothing, and stale results carry their true label.
    P5Honest,
    /// The same batches give the same results.
    P6Repeatable,
    /// Memory stays under the cap, and a full cluster still takes deletes.
    P7Bounded,
    /// The cluster heals by itself and publishes every saved update.
    P8Live,
    /// Claims exclude each other, last until they are ended, and are refused only for a true reason.
    P9Exclusive,
    /// Each connected change between two results gains the switch cost for every pair that it undoes.
    P10Steady,
    /// `exact` and `cost_bound` are true, and the prices prove `upper_bound`.
    Exact,
    /// A vertex's edges are exactly those of the batch that labels them.
    Edges,
    /// A graph exists from its creation to its drop, and shows nothing from before.
    Catalogue,
    /// Scores are exact on small graphs, and the right vertices are listed in the right order.
    Betweenness,
    /// A batch stays readable for 60 s, and a published one is never denied.
    Retention,
    /// `healthy` is never claimed more than 2 s after it has stopped being true, nor while nothing is published.
    Status,
    /// Under the faults of the story `stalls`, the matching keeps showing new batches.
    Gaps,
    /// An open manual batch takes 200,000 updates and ends only by a close, and other batches keep the pause between them.
    Batches,
    /// A subscriber gets every published batch, in order, and can resume on any gateway.
    Subscription,
    /// Without the right token or key, nothing is read or applied.
    Access,
    /// A backup holds both graphs as of one batch that is new enough, and can be restored.
    Backup,
    /// After a forced recovery, a batch that was lost answers 404, and its number is not used again.
    Forced,
    /// Statuses, headers and bodies are those of the contract.
    Form,
}

/// The breaches that were found, and figures that show what was really exercised.
#[derive(Debug, Default)]
pub struct Verdict {
    /// For each broken rule, every breach in words.
    pub breaches: BTreeMap<Rule, Vec<String>>,
    /// Counts and extremes. A verdict without breaches means only as much as these say.
    pub figures: BTreeMap<&'static str, u64>,
    /// The gaps between results that were too long.
    pub long_gaps_us: Vec<std::ops::Range<u64>>,
}

impl Verdict {
    /// Whether no rule was broken.
    pub fn is_clean(&self) -> bool {
        self.breaches.is_empty()
    }

    pub(super) fn breach(&mut self, rule: Rule, what: String) {
        self.breaches.entry(rule).or_default().push(what);
    }

    /// Adds what another check found. Where both have a figure, the other's stands.
    pub(super) fn absorb(&mut self, other: Verdict) {
        other.breaches.into_iter().for_each(|(rule, more)| self.breaches.entry(rule).or_default().extend(more));
        self.figures.extend(other.figures);
        self.long_gaps_us.extend(other.long_gaps_us);
    }

    /// Adds what the check of another graph found.
    pub(super) fn add(&mut self, mut other: Verdict) {
        other.figures.iter_mut().for_each(|(name, value)| *value += self.figures.get(name).unwrap_or(&0));
        self.absorb(other);
    }

    pub(super) fn count(&mut self, figure: &'static str) {
        *self.figures.entry(figure).or_default() += 1;
    }

    pub(super) fn raise(&mut self, figure: &'static str, value: u64) {
        let highest = self.figures.entry(figure).or_default();
        *highest = value.max(*highest);
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for (rule, breaches) in &self.breaches {
            writeln!(out, "  BROKEN {rule:?}, {} times:", breaches.len())?;
            for breach in breaches.iter().take(BREACHES_SHOWN_MAX) {
                writeln!(out, "    {breach}")?;
            }
        }
        let figures: Vec<String> = self.figures.iter().map(|(name, value)| format!("{name} {value}")).collect();
        writeln!(out, "  {}", figures.join(", "))
    }
}
