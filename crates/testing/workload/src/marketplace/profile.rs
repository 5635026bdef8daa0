//! What tells one marketplace from another.

use crate::dice::Dice;

/// With costs, a load that gets no truck costs so many seconds.
pub const UNMATCHED_COST: u32 = 900;

/// What a pair is worth.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pay {
    /// Fares within a factor of about ten, less the way to the pickup.
    Fares,
    /// Rates by Pareto's law, from 600 to 2 million, less that way.
    Rates,
    /// Nearly the same for every load, so it pays to move many pairs for one more.
    Flat,
    /// The seconds to the pickup are a cost.
    Seconds,
}

impl Pay {
    /// What a new load offers.
    pub fn draw(self, dice: &mut Dice) -> f64 {
        match self {
            Self::Fares => 1_500.0 * (dice.unit() + dice.unit() + dice.unit() - 1.5).exp(),
            Self::Rates => (600.0 * (1.0 - dice.unit()).powf(-1.0 / 1.4)).min(2e6),
            Self::Flat => 950.0 + 100.0 * dice.unit(),
            Self::Seconds => UNMATCHED_COST.into(),
        }
    }

    /// The weight of an edge. The carrier's `margin`, and its `way` to the load, are from 0 to about 1.
    pub fn weight(self, offer: f64, margin: f64, way: f64) -> u32 {
        let weight = match self {
            Self::Fares => offer * (1.0 - 0.1 * margin) - 600.0 * way,
            Self::Rates => offer * (1.0 - 0.25 * margin) - 400.0 * way,
            Self::Flat => offer - 120.0 * way,
            Self::Seconds => f64::from(UNMATCHED_COST) - 30.0 - 420.0 * way,
        };
        (weight as u32).max(1)
    }
}

/// Something that happens in a marketplace.
#[derive(Clone, Copy, Debug)]
pub enum Event {
    /// A published pair is offered, and mostly accepted.
    Offer,
    /// A load gives up, or a lone truck goes off duty, whether or not it has a pair.
    Withdrawal,
    /// A truck reports a new position.
    Drive,
    /// A load changes what it pays.
    Repricing,
    /// A fleet leaves with all its pairs, and another comes elsewhere.
    Shift,
}

/// A kind of marketplace.
#[derive(Clone, Copy, Debug)]
pub struct Profile {
    /// The mean number of edges of a load.
    pub degree: f64,
    /// How many trucks there are for each load.
    pub supply: f64,
    pub pay: Pay,
    /// How strongly loads and trucks gather in towns, from 0 to under 1.
    pub crowding: [f64; 2],
    /// The share of new loads that come in rushes.
    pub rush_share: f64,
    /// Whether all are along highways, which do not meet.
    pub has_highways: bool,
    /// Whether trucks belong to fleets, whose sizes follow Pareto's law.
    pub has_fleets: bool,
    /// How many kinds of equipment there are. A truck can take the loads of its own kind and of all lower ones.
    pub classes: usize,
    /// Whether offers go to pairs that were just published, and not to any.
    pub offers_at_once: bool,
    /// The events, and their shares of the updates.
    pub events: &'static [(Event, f64)],
}

impl Profile {
    const PLAIN: Self = Self {
        degree: 30.0,
        supply: 1.05,
        pay: Pay::Fares,
        crowding: [0.3, 0.3],
        rush_share: 0.0,
        has_highways: false,
        has_fleets: false,
        classes: 1,
        offers_at_once: false,
        events: &[(Event::Offer, 0.35), (Event::Withdrawal, 0.15), (Event::Drive, 0.4), (Event::Repricing, 0.1)],
    };

    pub const RUSH: Self = Self { rush_share: 0.4, ..Self::PLAIN };

    pub const FREIGHT: Self = Self {
        degree: 100.0,
        supply: 0.95,
        pay: Pay::Rates,
        classes: 3,
        events: &[(Event::Offer, 0.35), (Event::Withdrawal, 0.2), (Event::Drive, 0.15), (Event::Repricing, 0.3)],
        ..Self::PLAIN
    };

    pub const FLEETS: Self = Self {
        degree: 25.0,
        has_fleets: true,
        events: &[(Event::Offer, 0.35), (Event::Withdrawal, 0.15), (Event::Repricing, 0.2), (Event::Shift, 0.3)],
        ..Self::PLAIN
    };

    pub const HIGHWAYS: Self =
        Self { degree: 16.0, supply: 1.0, pay: Pay::Flat, crowding: [0.0; 2], has_highways: true, ..Self::PLAIN };

    pub const SHORTAGE: Self = Self {
        degree: 20.0,
        supply: 0.8,
        pay: Pay::Seconds,
        crowding: [0.5, 0.2],
        rush_share: 0.1,
        events: &[(Event::Offer, 0.3), (Event::Withdrawal, 0.15), (Event::Drive, 0.55)],
        ..Self::PLAIN
    };

    pub const BOOKINGS: Self = Self {
        degree: 50.0,
        supply: 1.15,
        classes: 2,
        offers_at_once: true,
        events: &[(Event::Offer, 0.75), (Event::Withdrawal, 0.1), (Event::Drive, 0.15)],
        ..Self::PLAIN
    };
}
