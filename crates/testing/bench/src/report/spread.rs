//! Percentiles.

use serde::Serialize;

/// The middle and the worst of many values.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Spread {
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl Spread {
    /// Of values that each count as many times as their weight says. None if there are none.
    pub fn weighted(values: impl Iterator<Item = (f64, usize)>) -> Option<Self> {
        let mut values: Vec<_> = values.collect();
        values.sort_by(|a, b| a.0.total_cmp(&b.0));
        let total: usize = values.iter().map(|&(_, weight)| weight).sum();
        let percentile = |percent: usize| {
            let mut below = 0;
            let reaches = |&&(_, weight): &&(f64, usize)| {
                below += weight;
                below * 100 >= total * percent
            };
            values.iter().find(reaches).map(|&(value, _)| value)
        };
        Some(Self { p50: percentile(50)?, p99: percentile(99)?, max: percentile(100)? })
    }

    pub fn of(values: impl Iterator<Item = f64>) -> Option<Self> {
        Self::weighted(values.map(|value| (value, 1)))
    }
}

#[test]
fn a_heavy_value_counts_for_more() {
    let spread = |slow| Spread::weighted([(9.0, 1), (5.0, slow), (1.0, 999 - slow)].into_iter());
    assert_eq!(spread(9), Some(Spread { p50: 1.0, p99: 1.0, max: 9.0 }));
    assert_eq!(spread(10), Some(Spread { p50: 1.0, p99: 5.0, max: 9.0 }));
    assert_eq!(Spread::of(std::iter::empty()), None);
}
