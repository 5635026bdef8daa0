//! Results that are streamed as lines of CSV.

use std::marker::PhantomData;
use std::time::Duration;

use roundhouse_model::{Batch, leading_csv_field};

use crate::error::with_causes;
use crate::{Change, Error, Ids, Pair, VertexId};

/// No line of the contract's is this long, so an unfinished one is not buffered beyond it.
const LINE_BYTES_MAX: usize = 1024;

/// What one line of a stream holds.
pub trait Row: Sized {
    /// Reads a line, without its ending, of a graph with such `ids`.
    fn parse(line: &str, ids: Ids) -> Option<Self>;
}

impl<I: VertexId> Row for Pair<I> {
    fn parse(line: &str, ids: Ids) -> Option<Self> {
        let (left, rest) = leading_csv_field(line.as_bytes()).ok()?;
        let (right, rest) = leading_csv_field(rest.strip_prefix(b",")?).ok()?;
        let id = |field: &[u8]| I::from_written(str::from_utf8(field).ok()?, ids);
        id(&left).zip(id(&right)).filter(|_| rest.is_empty())
    }
}

impl<T: Row> Row for Change<T> {
    fn parse(line: &str, ids: Ids) -> Option<Self> {
        match line.split_at_checked(2)? {
            ("+,", row) => T::parse(row, ids).map(Self::Added),
            ("-,", row) => T::parse(row, ids).map(Self::Removed),
            _ => None,
        }
    }
}

/// A result that is being streamed. It is whole only once [`Rows::next`] has returned `None`.
pub struct Rows<T> {
    batch: Batch,
    pub(crate) ids: Ids,
    response: reqwest::Response,
    silence_max: Duration,
    unparsed: Vec<u8>,
    row: PhantomData<fn() -> T>,
}

impl<T: Row> Rows<T> {
    pub(crate) fn new(batch: Batch, response: reqwest::Response, silence_max: Duration) -> Self {
        let has_text_ids = response.headers().get("roundhouse-ids").is_some_and(|ids| ids == "text");
        Self {
            batch,
            ids: if has_text_ids { Ids::Text } else { Ids::Number },
            response,
            silence_max,
            unparsed: Vec::new(),
            row: PhantomData,
        }
    }

    /// The batch that the rows belong to.
    pub fn batch(&self) -> Batch {
        self.batch
    }

    /// The rows that arrive next, which may be none.
    pub async fn next(&mut self) -> Result<Option<Vec<T>>, Error> {
        let ids = self.ids;
        let parse =
            |line: &str| T::parse(line, ids).ok_or_else(|| Error::BadAnswer(format!("it has the line `{line}`")));
        self.next_lines().await?.map(|text| text.lines().map(parse).collect()).transpose()
    }

    /// The same as whole lines of CSV.
    pub async fn next_lines(&mut self) -> Result<Option<String>, Error> {
        let chunk = tokio::time::timeout(self.silence_max, self.response.chunk()).await;
        let chunk = chunk.map_err(|_| Error::CutOff("the gateway fell silent".into()))?;
        let whole_bytes = match chunk.map_err(|error| Error::CutOff(with_causes(&error)))? {
            Some(chunk) => {
                self.unparsed.extend_from_slice(&chunk);
                self.unparsed.iter().rposition(|&byte| byte == b'\n').map_or(0, |at| at + 1)
            }
            None if self.unparsed.is_empty() => return Ok(None),
            None => self.unparsed.len(),
        };
        if self.unparsed.len() - whole_bytes > LINE_BYTES_MAX {
            return Err(Error::BadAnswer("a line does not end".into()));
        }
        let rest = self.unparsed.split_off(whole_bytes);
        let lines = String::from_utf8(std::mem::replace(&mut self.unparsed, rest));
        lines.map(Some).map_err(|error| Error::BadAnswer(error.to_string()))
    }

    /// All the rows that are left.
    pub async fn collect(mut self) -> Result<Vec<T>, Error> {
        let mut all = Vec::new();
        while let Some(rows) = self.next().await? {
            all.extend(rows);
        }
        Ok(all)
    }
}
