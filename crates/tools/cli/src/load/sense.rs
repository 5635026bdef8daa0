//! Whether a graph does with its weights what their name asks for. A matching that maximised costs would look sound.

use anyhow::{Result, bail, ensure};
use roundhouse_client::{Definition, Objective, Op};
use roundhouse_model::Shape;

use super::input::Heading;
use super::layout::Layout;
use super::names::{Role, has_phrase};
use super::vocabulary::list;

/// As the flag and `words.txt` spell it.
fn name_of(objective: Objective) -> &'static str {
    if objective == Objective::MinCost { "min_cost" } else { "max_weight" }
}

/// What a graph strives for, if that is known of its measure.
fn objective_of(definition: &Definition) -> Option<Objective> {
    match definition.is_matching() {
        true => Some(definition.objective),
        false => (definition.measure == "betweenness").then_some(Objective::MinCost),
    }
}

/// Fails if the graph's objective is not the `stated` one, or without that, not the one that the weights' name suits.
pub fn ensure_suits(
    layout: &Layout,
    heading: &Heading,
    definition: &Definition,
    stated: Option<Objective>,
) -> Result<()> {
    let Some(objective) = objective_of(definition) else { return Ok(()) };
    let (other, fact) = match objective {
        Objective::MinCost if definition.is_matching() => (Objective::MaxWeight, "the matching minimises its costs"),
        Objective::MinCost => (Objective::MaxWeight, "shortest paths take a greater weight for a longer way"),
        Objective::MaxWeight => (Objective::MinCost, "the matching maximises its weights"),
    };
    ensure!(stated != Some(other), "--objective is {}, but {fact}", name_of(other));
    let Some(name) = layout.weight.filter(|_| stated.is_none()).map(|column| heading.name(column)) else {
        return Ok(());
    };
    let suits = |objective| has_phrase(&name, &list(name_of(objective)));
    if suits(other) && !suits(objective) {
        let remedy = match definition.is_matching() {
            true => format!("Load it into a graph that is created with --objective {}", name_of(other)),
            false => "Turn the weights into lengths, such as 1 / weight".into(),
        };
        bail!(
            "{} seems to be better in {name}, but {fact}. {remedy}. If it is meant as it is, add --objective {}",
            if other == Objective::MinCost { "less" } else { "more" },
            name_of(objective)
        );
    }
    Ok(())
}

/// Fails if a matching is to be created without weights, for rows that have some in a `spare` column.
pub fn ensure_none_dropped(layout: &Layout, heading: &Heading, mut spare: impl Iterator<Item = usize>) -> Result<()> {
    let has_weights = |&at: &usize| matches!(heading.role(at), Role::Weight | Role::Gain | Role::Length);
    match spare.find(has_weights).filter(|_| layout.shape == Shape::Bipartite && layout.usual_op == Op::Insert) {
        Some(at) => bail!(
            "a matching without weights would pass over {}. Add --weight {at} to maximise it, with --objective min_cost to \
             minimise it, or --ignore {at} for the most pairs",
            heading.name(at),
            at = at + 1
        ),
        None => Ok(()),
    }
}
