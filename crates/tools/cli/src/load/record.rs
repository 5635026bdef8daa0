//! From lines to fields.

use std::ops::Range;

use csv_core::{ReadRecordResult, Reader, ReaderBuilder};

/// What separates fields.
#[derive(Clone, Copy, PartialEq)]
pub enum Delimiter {
    Byte(u8),
    /// A run of them is one delimiter, as in a file whose columns are lined up. No field is then empty.
    Spaces,
}

impl Delimiter {
    /// A tie goes against the comma, since files with semicolons have those in their numbers.
    pub fn of(line: &str) -> Self {
        let unquoted = || line.trim().split('"').step_by(2).flat_map(str::bytes);
        let count = |delimiter: &u8| unquoted().filter(|byte| byte == delimiter).count();
        let commonest = b",|;\t".iter().copied().max_by_key(count).filter(|delimiter| count(delimiter) > 0);
        commonest.map_or(if count(&b' ') > 0 { Self::Spaces } else { Self::Byte(b',') }, Self::Byte)
    }

    pub fn byte(self) -> u8 {
        if let Self::Byte(byte) = self { byte } else { b' ' }
    }

    /// The fields of one line.
    pub fn split(self, line: &str) -> Vec<String> {
        let mut record = Record::new(self, true);
        record.push(line.as_bytes());
        record.texts()
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Quotes {
    None,
    /// The field begins with a quote, and so far does not end with its counterpart.
    Open,
    Closed,
}

/// The fields of one row, without their quotes and the space around them.
pub struct Record {
    reader: Reader,
    pub delimiter: Delimiter,
    bytes: Vec<u8>,
    ends: Vec<usize>,
    has_quotes: bool,
    /// For each of the `ends`, and for a field that is still open.
    quotes: Vec<Quotes>,
    fields: Vec<(Range<usize>, Quotes)>,
}

impl Record {
    pub fn new(delimiter: Delimiter, has_quotes: bool) -> Self {
        let reader = ReaderBuilder::new().delimiter(delimiter.byte()).quoting(has_quotes).build();
        Self {
            reader,
            delimiter,
            has_quotes,
            quotes: Vec::new(),
            bytes: Vec::new(),
            ends: Vec::new(),
            fields: Vec::new(),
        }
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.ends.clear();
        self.quotes.clear();
        self.fields.clear();
    }

    /// Adds a line, and says whether that ends the row. It does unless a quote is open.
    pub fn push(&mut self, line: &[u8]) -> bool {
        if self.bytes.is_empty() && !line.is_empty() && memchr::memchr(b'"', line).is_none() {
            self.split_plain(line);
            return true;
        }
        let (mut length, mut count, mut state) = (self.bytes.len(), self.ends.len(), ReadRecordResult::InputEmpty);
        self.bytes.resize(length + line.len() + 2, 0);
        self.ends.resize(count + line.len() + 2, 0);
        // The reader gets one field at a time, as it neither tells of quotes nor sees one behind a space.
        let delimiter = self.delimiter.byte();
        for mut piece in line.split_inclusive(|&byte| byte == delimiter).chain([&b"\n"[..]]) {
            if self.quotes.len() == count {
                let rest = piece.trim_ascii_start();
                let is_quoted = self.has_quotes && rest.starts_with(b"\"");
                piece = if is_quoted { rest } else { piece };
                self.quotes.push(if is_quoted { Quotes::Closed } else { Quotes::None });
            }
            let (mut text, end) = piece.split_at(piece.len() - usize::from(piece.ends_with(&[delimiter])));
            if let Some(quotes @ (Quotes::Open | Quotes::Closed)) =
                self.quotes.last_mut().filter(|_| text.contains(&b'"'))
            {
                let is_open = (*quotes == Quotes::Open) == memchr::memchr_iter(b'"', text).count().is_multiple_of(2);
                text = if is_open { text } else { text.trim_ascii_end() };
                *quotes = if !is_open && text.ends_with(b"\"") { Quotes::Closed } else { Quotes::Open };
            }
            // To the reader, no input is the end of the file.
            for part in [text, end].into_iter().filter(|part| !part.is_empty()) {
                let (written, ended);
                (state, _, written, ended) =
                    self.reader.read_record(part, &mut self.bytes[length..], &mut self.ends[count..]);
                (length, count) = (length + written, count + ended);
            }
        }
        self.bytes.truncate(length);
        self.ends.truncate(count);
        if state != ReadRecordResult::Record {
            return false;
        }
        let fields = [0].iter().chain(&self.ends).zip(&self.ends).map(|(&start, &end)| start..end);
        self.fields.extend(
            fields
                .zip(self.quotes.drain(..))
                .filter(|(field, _)| self.delimiter != Delimiter::Spaces || !field.is_empty()),
        );
        true
    }

    /// Takes a whole row without quotes, which needs no state machine.
    fn split_plain(&mut self, line: &[u8]) {
        self.bytes.extend_from_slice(line);
        let mut start = 0;
        for end in memchr::memchr_iter(self.delimiter.byte(), line).chain([line.len()]) {
            if self.delimiter != Delimiter::Spaces || start < end {
                self.fields.push((start..end, Quotes::None));
            }
            start = end + 1;
        }
    }

    pub fn byte_count(&self) -> usize {
        self.bytes.len()
    }

    pub fn get(&self, column: usize) -> Option<&[u8]> {
        Some(self.bytes[self.fields.get(column)?.0.clone()].trim_ascii())
    }

    /// A field with all the space that its quotes enclose, if it has any quotes.
    pub fn quoted(&self, column: usize) -> Option<&[u8]> {
        self.fields.get(column).filter(|field| field.1 != Quotes::None).map(|field| &self.bytes[field.0.clone()])
    }

    /// Whether a field is like `"Big" Joe`.
    pub fn goes_on_after_quotes(&self, column: usize) -> bool {
        self.fields.get(column).is_some_and(|field| field.1 == Quotes::Open)
    }

    /// The fields with the space around them.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.fields.iter().map(|field| &self.bytes[field.0.clone()])
    }

    pub fn texts(&self) -> Vec<String> {
        self.iter().map(|field| String::from_utf8_lossy(field).trim().into()).collect()
    }
}
