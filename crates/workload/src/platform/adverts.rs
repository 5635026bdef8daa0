//! Advertising: page views, and the campaigns that bid on their keywords until the day's budget is spent.

use roundhouse_model::Coin;

use super::Trade;
use crate::dice::{Dice, unit};

/// So many campaigns bid on a keyword, on average, and a view suits half of them.
const BIDDERS: usize = 80;
const VIEWS_PER_CAMPAIGN: usize = 10;

pub struct Adverts {
    views: usize,
    campaigns: usize,
    bidders: usize,
    coin: Coin,
}

impl Adverts {
    pub fn new(edges: usize, seed: u64) -> Self {
        let bidders = (edges.isqrt() / 12).clamp(2, BIDDERS);
        let views = (edges * 21 / 10).div_ceil(bidders);
        let coin = Coin::new(Dice::new(seed, "adverts").bits());
        Self { views, campaigns: views.div_ceil(VIEWS_PER_CAMPAIGN), bidders, coin }
    }
}

impl Trade for Adverts {
    /// A story breaks.
    const BURST_MAX: usize = 3_000;

    fn size(&self) -> (usize, usize) {
        (self.views, self.campaigns)
    }

    /// A keyword, by Zipf's law. A third of the views are for the topics of the hour.
    fn origin(&self, day: f64, dice: &mut Dice) -> usize {
        let rank = (20.0 * (self.views as f64 / 20.0 + 1.0).powf(dice.unit())) as usize;
        rank + if dice.below(3) == 0 { (1 + (24.0 * day) as usize) * (self.views + 20) } else { 0 }
    }

    /// What a view is worth in millionths: the keyword's price, how well the advert fits, and how readily this user clicks.
    fn offers(&self, keyword: usize, dice: &mut Dice) -> Vec<(usize, f64)> {
        let coin = self.coin.with(keyword as u64);
        let worth = 2_000.0 * 30f64.powf(unit(coin.toss(0))) * 10f64.powf(dice.unit());
        let bidders = 1 + coin.below(1, 2 * self.bidders as u64 - 1);
        let offer = |bidder| {
            // The first campaigns are the largest, and bid on the most keywords.
            let campaign = (unit(coin.with(2).toss(bidder)).powi(2) * self.campaigns as f64) as usize;
            let fit = (0.3 + unit(coin.with(3).toss(campaign as u64))) * (0.9 + 0.2 * dice.unit());
            (bidder == 0 || dice.chance(0.5)).then_some((campaign, worth * fit))
        };
        (0..bidders).filter_map(offer).collect()
    }

    /// Budgets cover most views in the morning and half by night, and bids are adjusted all the time.
    fn terms(&self, campaign: usize, day: f64, dice: &mut Dice) -> (u32, f64) {
        let budget = VIEWS_PER_CAMPAIGN as f64 / 2.0 * (self.campaigns as f64 / (campaign + 1) as f64).sqrt();
        let bid = 3f64.powf(unit(self.coin.toss(campaign as u64))) * (0.85 + 0.3 * dice.unit());
        ((budget * (1.0 - day / 2.0) * (0.5 + dice.unit())) as u32, bid)
    }
}
