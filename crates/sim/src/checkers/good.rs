//! P4: a matching is valid at its batch, and within 2+ε of the maximum.

use roundhouse_plan::Plan;
use roundhouse_workload::reference::{Indexed, Pairs};

use super::truth::Truth;
use super::{Verdict, require};
use crate::Content;

pub(super) fn check(truth: &Truth, plan: &Plan) -> Verdict {
    let factor_thousandths = 2000 + u64::from(plan.cluster().epsilon_thousandths);
    truth.replay(|batch, graph| {
        let mut maximum = None;
        for (exchange, content) in &batch.shown {
            match content {
                Content::Summary(summary) => {
                    let maximum = *maximum.get_or_insert_with(|| Indexed::new(graph.edges()).maximum() as u64);
                    let is_bounded = (summary.size..=summary.upper_bound).contains(&maximum);
                    require!(is_bounded, "the maximum is {maximum}: {exchange:?}");
                    let is_near = summary.upper_bound * 1000 <= summary.size * factor_thousandths;
                    require!(is_near, "the bound is not within 2+ε of the size: {exchange:?}");
                }
                Content::Pairs(pairs) => {
                    let mut matching = Pairs::default();
                    for &(left, right) in pairs {
                        require!(graph.contains(left, right), "({left}, {right}) is no edge: {exchange:?}");
                        require!(matching.add((left, right)).is_ok(), "({left}, {right}) shares an end: {exchange:?}");
                    }
                }
                _ => {}
            }
        }
        Ok(())
    })
}
