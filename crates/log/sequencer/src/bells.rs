//! Wakes only the calls that wait for the graphs which an entry names.
//!
//! Each busy graph keeps calls waiting at the log. If every entry woke them all, a write would cost as much as there are graphs.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use roundhouse_cluster_state::Command;
use roundhouse_model::LayoutId;
use tokio::sync::watch;

use crate::log_node::LogNode;

/// The most names that are remembered. Whoever has missed older ones takes all graphs for changed.
const NAMED_MAX: usize = 1_024;

/// The layouts that the latest entries have given something to feed. It is not saved with the cluster state.
#[derive(Default)]
pub(crate) struct Named {
    /// The list is complete for the entries after this one, once there has been any.
    after: Option<u64>,
    layouts: VecDeque<(u64, LayoutId)>,
}

impl Named {
    pub fn note(&mut self, index: u64, command: &Command, may_close: bool) {
        match command {
            _ if may_close || self.after.is_none() => self.after = Some(index),
            Command::Save(requests) => self.layouts.extend(requests.iter().map(|request| (index, request.measure))),
            Command::Publish(_) | Command::PublishEach(_) | Command::Tick => {}
            &Command::Stabilize(measure, _) => self.layouts.push_back((index, measure)),
            _ => self.after = Some(index),
        }
        let excess_count = self.layouts.len().saturating_sub(NAMED_MAX);
        self.after = self.after.max(self.layouts.drain(..excess_count).next_back().map(|(index, _)| index));
    }

    /// Those of the entries after `index`, or `None` if it may be any.
    fn since(&self, index: u64) -> Option<impl Iterator<Item = LayoutId>> {
        let later = self.layouts.iter().rev().take_while(move |it| it.0 > index);
        self.after.is_some_and(|after| after <= index).then(|| later.map(|it| it.1))
    }
}

#[derive(Default)]
pub(crate) struct Bells(Mutex<BTreeMap<LayoutId, watch::Sender<()>>>);

impl Bells {
    /// It changes whenever the feed of `measure` may have, or the log's status. Call it before looking.
    pub fn of(&self, measure: LayoutId) -> watch::Receiver<()> {
        self.0.lock().entry(measure).or_default().subscribe()
    }

    pub async fn ring(self: Arc<Self>, log_node: Arc<LogNode>) {
        let (mut news, mut status, mut rung) = (log_node.news(), log_node.status.borrow().clone(), 0);
        loop {
            news.changed().await;
            let is_alike = *log_node.status.borrow() == status;
            if !is_alike {
                status = log_node.status.borrow().clone();
            }
            log_node.log.read(|state| {
                let (mut bells, index) = (self.0.lock(), state.0.stamp().committed);
                match state.1.since(rung).filter(|_| is_alike && index >= rung) {
                    Some(named) => named.filter_map(|id| bells.get(&id)).for_each(|bell| bell.send_replace(())),
                    None => bells.retain(|_, bell| bell.send(()).is_ok()),
                }
                rung = index;
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use roundhouse_cluster_state::Closing;
    use roundhouse_protocol::Request;

    use super::*;

    #[test]
    fn a_write_names_its_graph_and_a_close_or_a_gap_in_memory_names_all() {
        let save = |id| Command::Save(vec![Request { measure: LayoutId(id), ..Request::of_producer(None) }]);
        let mut named = Named::default();
        let since = |named: &Named, index| named.since(index).map(|ids| Vec::from_iter(ids.map(|id| id.0)));
        for (index, command) in (5..).zip([save(1), save(2), Command::Tick, save(3)]) {
            named.note(index, &command, false);
        }
        assert_eq!([4, 5, 6, 8].map(|it| since(&named, it)), [None, Some(vec![3, 2]), Some(vec![3]), Some(vec![])]);
        named.note(9, &Command::Close(Closing::default()), false);
        assert_eq!([8, 9].map(|it| since(&named, it)), [None, Some(vec![])]);
        (10..=10 + NAMED_MAX as u64).for_each(|index| named.note(index, &save(4), false));
        assert_eq!([9, 10].map(|it| since(&named, it).map(|ids| ids.len())), [None, Some(NAMED_MAX)]);
    }
}
