//! Serves a graph's text ids as of a published batch: from the cell's own table, or else from its view, which is slower.

use roundhouse_model::Batch;
use roundhouse_protocol::{FindNames, ReadEdges, ReadError, ReadNames};
use roundhouse_rounds::{LiveNames, NameTables, Neighbour, Side};
use roundhouse_store::Results;

use crate::edges::Failure;

/// Where the names of one cell are.
pub(crate) struct Names {
    /// While the cell runs.
    pub(crate) live: Option<NameTables>,
    /// If it remembers the batch.
    pub(crate) view: Option<Results>,
}

impl Names {
    pub(crate) fn texts(&self, ReadNames { view, side, ids, .. }: ReadNames) -> Result<Vec<Option<Box<str>>>, Failure> {
        let shown = |text: &[u8]| String::from_utf8_lossy(text).into();
        let live = self.live.as_ref().map(NameTables::read);
        live.iter().for_each(|live| live.fetch(side, &ids));
        let mut texts = Vec::from_iter(ids.iter().map(|&id| live.as_ref()?.text(side, id, view.batch).map(shown)));
        drop(live);
        for (text, id) in texts.iter_mut().zip(ids).filter(|(text, _)| text.is_none()) {
            *text = self.view()?.name_of(view.batch, side, id).map_err(Failure::Disk)?.as_deref().map(shown);
        }
        Ok(texts)
    }

    pub(crate) fn ids(&self, FindNames { view, side, texts }: FindNames) -> Result<Vec<Option<u64>>, Failure> {
        let id = |text: &[u8]| match self.live.as_ref().and_then(|live| live.read().id(side, text, view.batch)) {
            None => self.view()?.id_of(view.batch, side, text).map_err(Failure::Disk),
            found => Ok(found),
        };
        texts.iter().map(|text| id(text.as_bytes())).collect()
    }

    fn view(&self) -> Result<&Results, Failure> {
        self.view.as_ref().ok_or(Failure::Declined(ReadError::Forgotten))
    }
}

/// Picks the first few by name among a vertex's edges of one weight.
///
/// It cannot place a vertex whose name has been freed since the batch, so it keeps all those too.
pub(crate) struct FirstByName<'a> {
    names: Option<&'a LiveNames<'a>>,
    /// Of the far ends.
    side: Side,
    batch: Batch,
    weight: u32,
    count: usize,
    named: Vec<(&'a [u8], u64)>,
    unnamed: Vec<u64>,
}

impl<'a> FirstByName<'a> {
    pub(crate) fn new(names: Option<&'a LiveNames<'a>>, side: Side, batch: Batch, weight: u32, count: usize) -> Self {
        Self { names, side, batch, weight, count, named: Vec::new(), unnamed: Vec::new() }
    }

    pub(crate) fn offer(&mut self, Neighbour { id, weight }: Neighbour) {
        if weight != self.weight {
            return;
        }
        match self.names.and_then(|names| names.text(self.side, id, self.batch)) {
            Some(text) => self.named.push((text, id)),
            None if self.unnamed.len() <= ReadEdges::LIMIT_MAX.into() => self.unnamed.push(id),
            None => {}
        }
        if self.named.len() > 2 * self.count + 64 {
            self.trim();
        }
    }

    fn trim(&mut self) {
        if self.named.len() > self.count {
            self.named.select_nth_unstable(self.count);
            self.named.truncate(self.count);
        }
    }

    /// Those that may be among the first. A later batch will do better if too many have gone since this one.
    pub(crate) fn finish(mut self) -> Result<impl Iterator<Item = Neighbour> + use<>, Failure> {
        self.trim();
        if self.unnamed.len() > ReadEdges::LIMIT_MAX.into() {
            return Err(Failure::Declined(ReadError::Forgotten));
        }
        self.unnamed.extend(self.named.iter().map(|&(_, id)| id));
        Ok(self.unnamed.into_iter().map(move |id| Neighbour { id, weight: self.weight }))
    }
}
