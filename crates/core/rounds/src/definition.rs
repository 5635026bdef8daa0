//! What a client chooses when it creates a graph.

use std::fmt;

use roundhouse_model::{Decimal, Rules, Shape};
use serde::{Deserialize, Serialize};

const USUAL_REFRESH_MS: u64 = 10_000;

/// What a graph is. It never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredDefinition", into = "StoredDefinition")]
pub struct Definition {
    /// The [name](crate::Kind::name) of its kind of measure.
    pub measure: String,
    /// Whether its edges have weights.
    pub is_weighted: bool,
    /// How many places clients write its weights with. Beyond the gateways, a weight is that number without its point.
    pub decimals: Option<u8>,
    /// Whether an edge leads from its `src` to its `dst` only.
    pub is_directed: bool,
    /// How long a result that is not urgent may be put off to save work.
    pub refresh_ms: u64,
    /// Whether clients call its vertices by texts, and not by numbers.
    pub has_text_ids: bool,
    /// If it minimises costs: that of a left vertex without a pair. Beyond the gateways, an edge weighs this less its cost.
    pub unmatched_cost: Option<u32>,
    /// The least gain for which an unclaimed pair is worth undoing, unless the measure chooses.
    pub switch_cost: Option<u32>,
    /// Whether its scores count the amounts that clients set between vertices, and not all pairs alike.
    pub has_demand: bool,
}

/// A definition's fields about costs, as a client has written them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Costs {
    /// Whether the `objective` is `min_cost`, if there is one.
    pub is_minimised: Option<bool>,
    /// The `unmatched_cost`.
    pub unmatched: Option<Decimal>,
    /// The `switch_cost`.
    pub switch: Option<Decimal>,
}

impl Definition {
    /// One with no further settings.
    pub fn new(measure: &str, is_weighted: bool) -> Self {
        Self {
            measure: measure.into(),
            is_weighted,
            decimals: None,
            is_directed: false,
            refresh_ms: USUAL_REFRESH_MS,
            unmatched_cost: None,
            switch_cost: None,
            has_text_ids: false,
            has_demand: false,
        }
    }

    /// How its updates are written, if its measure `is_bipartite` or not.
    pub fn rules(&self, is_bipartite: bool) -> Rules {
        let shape = Shape::of(is_bipartite, self.is_weighted, self.is_directed);
        Rules { shape, decimals: self.decimals, unmatched_cost: self.unmatched_cost, has_text_ids: self.has_text_ids }
    }

    /// The same with `costs`, or what is wrong with those. It must have its decimals already.
    pub(crate) fn with_costs(self, costs: Costs) -> Result<Self, String> {
        let rules = self.rules(true);
        let amount = |field: &str, written: Option<Decimal>, least: u32| {
            let fault = || format!("{field} is from {} to {}", rules.decimal(least), rules.decimal(u32::MAX));
            written.map(|it| rules.amount(it).filter(|&amount| amount >= least).ok_or_else(fault)).transpose()
        };
        let unmatched_cost = match (costs.is_minimised == Some(true), amount("unmatched_cost", costs.unmatched, 1)?) {
            (true, _) if !self.is_weighted => return Err("a graph with costs is weighted".into()),
            (true, given) => given.or(Some(u32::MAX)),
            (false, Some(_)) => return Err(r#"unmatched_cost is for costs: add "objective": "min_cost""#.into()),
            (false, None) => None,
        };
        Ok(Self { unmatched_cost, switch_cost: amount("switch_cost", costs.switch, 0)?, ..self })
    }

    /// The same with `decimals`, or what is wrong with that.
    pub fn with_decimals(self, decimals: Option<u8>) -> Result<Self, String> {
        match decimals {
            Some(_) if !self.is_weighted => Err(r#"decimals are for weights: add "weighted": true"#.into()),
            Some(places) if places > Rules::DECIMALS_MAX => {
                Err(format!("decimals is from 0 to {}", Rules::DECIMALS_MAX))
            }
            _ => Ok(Self { decimals, ..self }),
        }
    }
}

impl fmt::Display for Definition {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let amount = |units| self.rules(true).decimal(units);
        let fields = [
            Some(format!(r#""measure": "{}" and "weighted": {}"#, self.measure, self.is_weighted)),
            self.has_text_ids.then(|| r#""ids": "text""#.into()),
            self.is_directed.then(|| r#""directed": true"#.into()),
            self.has_demand.then(|| r#""demand": true"#.into()),
            (self.refresh_ms != USUAL_REFRESH_MS).then(|| format!(r#""refresh_ms": {}"#, self.refresh_ms)),
            self.unmatched_cost.map(|it| format!(r#""objective": "min_cost", "unmatched_cost": {}"#, amount(it))),
            self.switch_cost.map(|it| format!(r#""switch_cost": {}"#, amount(it))),
            Some(self.decimals.map_or("without decimals".into(), |places| format!("and with {places} decimals"))),
        ];
        out.write_str(&Vec::from_iter(fields.into_iter().flatten()).join(", "))
    }
}

#[derive(Serialize, Deserialize)]
struct StoredDefinition {
    measure: String,
    choices: Choices,
}

/// The first two have the bytes of the `bool` that 0.1.0 stored here.
#[derive(Serialize, Deserialize)]
enum Choices {
    Unweighted,
    Weighted,
    More { is_weighted: bool, settings: Vec<Setting> },
}

/// A field of a definition that is stored only if it is set. A new one is a variant at the end.
#[derive(Serialize, Deserialize)]
enum Setting {
    Decimals(u8),
    Directed,
    RefreshMs(u64),
    UnmatchedCost(u32),
    SwitchCost(u32),
    TextIds,
    /// From format 17 on.
    Demand,
}

impl From<Definition> for StoredDefinition {
    fn from(
        Definition {
            measure,
            is_weighted,
            decimals,
            is_directed,
            refresh_ms,
            unmatched_cost,
            switch_cost,
            has_text_ids,
            has_demand,
        }: Definition,
    ) -> Self {
        let mut settings = Vec::from_iter(decimals.map(Setting::Decimals));
        settings.extend(is_directed.then_some(Setting::Directed));
        settings.extend((refresh_ms != USUAL_REFRESH_MS).then_some(Setting::RefreshMs(refresh_ms)));
        settings.extend(unmatched_cost.map(Setting::UnmatchedCost));
        settings.extend(switch_cost.map(Setting::SwitchCost));
        settings.extend(has_text_ids.then_some(Setting::TextIds));
        settings.extend(has_demand.then_some(Setting::Demand));
        let choices = match is_weighted {
            _ if !settings.is_empty() => Choices::More { is_weighted, settings },
            false => Choices::Unweighted,
            true => Choices::Weighted,
        };
        Self { measure, choices }
    }
}

impl From<StoredDefinition> for Definition {
    fn from(StoredDefinition { measure, choices }: StoredDefinition) -> Self {
        let (is_weighted, settings) = match choices {
            Choices::Unweighted => (false, Vec::new()),
            Choices::Weighted => (true, Vec::new()),
            Choices::More { is_weighted, settings } => (is_weighted, settings),
        };
        settings.into_iter().fold(Self::new(&measure, is_weighted), |definition, setting| match setting {
            Setting::Decimals(places) => Self { decimals: Some(places), ..definition },
            Setting::TextIds => Self { has_text_ids: true, ..definition },
            Setting::Demand => Self { has_demand: true, ..definition },
            Setting::Directed => Self { is_directed: true, ..definition },
            Setting::RefreshMs(refresh_ms) => Self { refresh_ms, ..definition },
            Setting::UnmatchedCost(cost) => Self { unmatched_cost: Some(cost), ..definition },
            Setting::SwitchCost(cost) => Self { switch_cost: Some(cost), ..definition },
        })
    }
}
