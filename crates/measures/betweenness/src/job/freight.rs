//! The job of a graph with demand.

use super::opening::Openings;
use super::{Job, left_of};
use crate::Freight;
use crate::allowance::Allowance;
use crate::estimate::Estimate;
use crate::layout::Purpose;
use crate::paged::Result;
use crate::scores::Scores;

impl Job<'_> {
    /// Sends every demand along its shortest paths.
    pub(super) async fn route_demand(&mut self, openings: &Openings) -> Result<Estimate> {
        self.pass_on_changes(openings).await;
        let (bare, _) = self.contract().await;
        if self.total.edges == 0 {
            self.share.freight = Some(Freight::default());
            return Ok(Estimate::exact(Scores::default(), 0));
        }
        let layout = self.share.layout;
        let allowance = left_of(Allowance::new(layout.room.bytes(bare.shape())), &bare);
        let plain = self.share.plain(&bare, 1, layout.coin(Purpose::Source));
        let (scores, network, freight) = plain.route_demand(self.link, allowance, self.scratch.clone()).await?;
        (self.summary.edges, self.share.freight) = (network.edges, Some(freight));
        Ok(Estimate::exact(scores, network.vertices))
    }
}
