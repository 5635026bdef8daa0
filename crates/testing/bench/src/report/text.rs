//! The report for people, which ends with a summary of under 1,500 characters.

use std::fmt::{Display, Formatter, Result};

use indicatif::HumanCount;

use super::stream::{Around, PairWait, Readers, Stream};
use super::{Loading, Report, Resources, RoutesAlone, Spread};

/// A generator that was later than this has made the cluster look worse than it is.
const GENERATOR_LAG_OK_MS: f64 = 50.0;

/// One line of a report, with its label in a column.
pub fn line(f: &mut Formatter, label: &str, text: impl Display) -> Result {
    writeln!(f, "{label:<12}{text}")
}

/// A figure, or a dash for one that there is not.
fn or_dash(figure: Option<f64>, decimals: usize, unit: &str) -> String {
    figure.map_or("-".into(), |figure| format!("{figure:.decimals$}{unit}"))
}

impl Display for Spread {
    fn fmt(&self, f: &mut Formatter) -> Result {
        write!(f, "p50 {:.0} ms, p99 {:.0} ms, max {:.0} ms", self.p50, self.p99, self.max)
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter) -> Result {
        self.quality.iter().try_for_each(|quality| line(f, "exact", quality))?;
        self.stream.iter().try_for_each(|stream| stream.write_details(f))?;
        self.traffic.iter().try_for_each(|traffic| traffic.fmt(f))?;
        self.routes.iter().try_for_each(|routes| routes.fmt(f))?;

        let nodes = self.nodes.map_or(String::new(), |nodes| format!(" on {nodes} nodes"));
        writeln!(f)?;
        line(f, "graph", format_args!("{}, {} edges{nodes}", self.graph, HumanCount(self.edges)))?;
        let (results, matchings) = (self.results_checked, self.matchings_checked);
        line(f, "checked", format_args!("{results} results, {matchings} of them pair by pair: all correct"))?;
        self.resources.iter().try_for_each(|resources| resources.fmt(f))?;
        self.load.fmt(f)?;
        self.worst.iter().try_for_each(|worst| line(f, "worst", worst))?;
        self.write_exact(f)?;
        self.archive.iter().try_for_each(|archive| archive.fmt(f))?;
        self.neighbours.iter().try_for_each(|neighbours| neighbours.fmt(f))?;
        self.stream.iter().try_for_each(|stream| stream.write_headlines(f))
    }
}

impl Report {
    /// The worst of the stream's samples.
    fn write_exact(&self, f: &mut Formatter) -> Result {
        let samples = self.quality.iter().skip(1);
        let Some(worst) = samples.clone().min_by(|a, b| a.quality.total_cmp(&b.quality)) else { return Ok(()) };
        let tightness = samples.clone().map(|sample| sample.bound_tightness).fold(1.0, f64::max);
        let greedy = samples.filter_map(|sample| sample.greedy).reduce(f64::max);
        let greedy = greedy.map_or(String::new(), |greedy| format!("; greedy {greedy:.4} at best"));
        let quality = format!("{:.4} of the maximum at worst", worst.quality);
        line(f, "quality", format_args!("{quality}; upper_bound {tightness:.3} at most{greedy}"))
    }
}

impl Display for RoutesAlone {
    fn fmt(&self, f: &mut Formatter) -> Result {
        self.resources.iter().try_for_each(|resources| resources.fmt(f))?;
        self.routes.fmt(f)
    }
}

impl Display for Loading {
    fn fmt(&self, f: &mut Formatter) -> Result {
        let Self { published_s, first_quality, of_bound_min, .. } = self;
        let times = [self.quality_95_after_s, self.quality_98_after_s, self.quality_99_after_s];
        let [to_95, to_98, to_99] = times.map(|s| or_dash(s, 1, " s"));
        let text = format!("{published_s:.1} s, at quality {first_quality:.4}; 0.95 after {to_95}, 0.98 after {to_98}");
        line(f, "load", format_args!("{text}, 0.99 after {to_99}; {of_bound_min:.4} of the bound at worst"))
    }
}

impl Display for Resources {
    fn fmt(&self, f: &mut Formatter) -> Result {
        if !self.crashed_nodes.is_empty() {
            let ids: Vec<String> = self.crashed_nodes.iter().map(ToString::to_string).collect();
            line(f, "WARNING", format_args!("these nodes crashed by themselves: {}", ids.join(", ")))?;
        }
        let ([before, after], peak) = (self.disk_mib, self.disk_peak_mib);
        line(f, "disk", format_args!("{before:.0} MiB before the stream, {after:.0} after, {peak:.0} at most"))?;
        let ([before, after], peak, node) = (self.resident_mib, self.node_peak_mib, self.node_peak_node);
        let all = format!("all nodes {before:.0} MiB before the stream, {after:.0} after");
        line(f, "memory", format_args!("peak {peak:.1} MiB on node {node}; {all}"))?;
        let stream = or_dash(self.stream_cpu_s_per_million_updates, 2, " s");
        line(f, "cpu", format_args!("{stream} per million updates; {:.0} s for the load", self.load_cpu_s))
    }
}

impl Stream {
    fn write_details(&self, f: &mut Formatter) -> Result {
        for &Around { at_s, fault, victim, node, freshness_max_ms, gap_max_ms, healthy_after_s } in &self.faults {
            let what = format!("{fault:?} {victim:?} (node {node})").to_lowercase();
            let cost = format!("freshness {freshness_max_ms:.0} ms, gap {gap_max_ms:.0} ms");
            let healthy = or_dash(healthy_after_s, 1, " s");
            line(f, "fault", format_args!("{at_s:.0} s, {what}: {cost}, healthy after {healthy}"))?;
        }
        line(f, "saved", self.saved_ms)
    }

    fn write_headlines(&self, f: &mut Formatter) -> Result {
        if self.gave_up {
            line(f, "WARNING", "the cluster did not keep up, and the rest of the stream was dropped")?;
        }
        if self.generator_lag_max_ms > GENERATOR_LAG_OK_MS {
            let lag = format!("up to {:.0} ms late", self.generator_lag_max_ms);
            line(f, "WARNING", format_args!("the generator itself was {lag}: see --markets, --nice and --lead"))?;
        }
        let (rate, updates) = (HumanCount(self.saved_per_s as u64), HumanCount(self.updates as u64));
        line(f, "rate", format_args!("{rate} updates/s saved, {updates} in all"))?;
        if let Some(Spread { p50, max, .. }) = self.rounds {
            line(f, "rounds", format_args!("median {p50}, max {max}"))?;
        }
        let (mean, max) = (self.churn_percent, self.churn_max_percent);
        let a_second = format!("{:.2}% a second", self.churn_percent_per_s);
        line(f, "churn", format_args!("{mean:.3}% of the pairs a result unforced, {max:.3}% at most; {a_second}"))?;
        self.of_bound.iter().try_for_each(|shares| line(f, "of bound", shares))?;
        self.of_planted.iter().try_for_each(|shares| line(f, "of optimum", shares))?;
        self.of_bound_after_storms.iter().try_for_each(|shares| line(f, "storms", shares))?;
        if let Some(worst) = self.faults.iter().map(|fault| fault.freshness_max_ms).reduce(f64::max) {
            line(f, "faults", format_args!("{}, with freshness {worst:.0} ms at worst", self.faults.len()))?;
        }
        line(f, "gap", format_args!("{:.0} ms at most between {} results", self.gap_max_ms, self.results))?;
        self.readers.iter().try_for_each(|readers| readers.fmt(f))?;
        self.claims.iter().try_for_each(|claims| claims.fmt(f))?;
        self.pair_wait.fmt(f)?;
        line(f, "freshness", self.freshness_ms)
    }
}

impl Display for PairWait {
    fn fmt(&self, f: &mut Formatter) -> Result {
        for (kind, spread, count) in [("new", self.new_ms, self.new), ("freed", self.freed_ms, self.freed)] {
            let spread = spread.map_or("-".into(), |spread| spread.to_string());
            line(f, "pair wait", format_args!("{kind}: {spread} (of {count})"))?;
        }
        if let count @ 1.. = self.results_skipped {
            line(f, "pair wait", format_args!("may be overstated, as the pairs of {count} results were not fetched"))?;
        }
        match self.unserved {
            0 => Ok(()),
            unserved => line(f, "WARNING", format_args!("{unserved} of those were still waiting at the last result")),
        }
    }
}

impl Display for Readers {
    fn fmt(&self, f: &mut Formatter) -> Result {
        let lookups = ("lookups", self.lookup_ms, self.lookups, self.lookups_checked);
        let edge_reads = ("edge reads", self.edge_read_ms, self.edge_reads, self.edge_reads_checked);
        for (label, spread, count, checked) in [lookups, edge_reads] {
            spread
                .iter()
                .try_for_each(|spread| line(f, label, format_args!("{spread} ({count}, {checked} checked)")))?;
        }
        self.follower_lag_ms.iter().try_for_each(|spread| line(f, "followers", format_args!("behind by {spread}")))
    }
}
