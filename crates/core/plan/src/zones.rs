//! The zones of a configuration.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer};

use crate::{Cluster, PlanError};

impl Cluster {
    /// This cluster, with its nodes dealt out in turn to the zones `0` to `count - 1`.
    pub fn in_zones(mut self, count: u32) -> Self {
        self.nodes.iter_mut().for_each(|node| node.zone = Some((node.id.0 % count).to_string()));
        self
    }

    /// The names of the zones, in the order in which the nodes first name them.
    pub fn zones(&self) -> Vec<&str> {
        let mut zones = Vec::new();
        for zone in self.nodes.iter().filter_map(|node| node.zone.as_deref()) {
            if !zones.contains(&zone) {
                zones.push(zone);
            }
        }
        zones
    }

    /// The zone with the fewest nodes, where the next should go.
    pub fn smallest_zone(&self) -> Option<&str> {
        let size = |zone: &&str| self.present().filter(|node| node.zone.as_deref() == Some(zone)).count();
        self.zones().into_iter().min_by_key(size)
    }

    pub(crate) fn check_zones(&self) -> Result<(), PlanError> {
        let (has_zones, mut of_machines) = (self.nodes.iter().any(|node| node.zone.is_some()), BTreeMap::new());
        let stray = self.present().find(|node| {
            node.zone.is_some() != has_zones || *of_machines.entry(node.machine()).or_insert(&node.zone) != &node.zone
        });
        stray.map_or(Ok(()), |node| Err(PlanError::Zone(node.id)))
    }
}

/// Reads a zone. People name them, and `cluster.json` numbers them.
pub(crate) fn name_or_number<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<String>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "a zone is a name or a number")]
    enum Zone {
        Name(String),
        Number(u64),
    }
    Ok(Option::deserialize(deserializer)?.map(|zone| match zone {
        Zone::Name(name) => name,
        Zone::Number(number) => number.to_string(),
    }))
}
