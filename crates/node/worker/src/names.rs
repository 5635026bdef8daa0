//! Serves a graph's text ids as of a published batch: from the cell's own table, or else from its view, which is slower.

use roundhouse_protocol::{FindNames, ReadError, ReadNames};
use roundhouse_rounds::NameTables;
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
