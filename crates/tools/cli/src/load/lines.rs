//! From bytes to numbered lines, whatever ends them.

use std::collections::VecDeque;
use std::io::{BufRead, BufReader, Read};

use anyhow::{Result, ensure};
use encoding_rs_io::DecodeReaderBytesBuilder;

/// Without a cap, a stray quote would read the rest of the file into memory.
pub const ROW_BYTES_MAX: usize = 16 << 20;
/// So much is kept of the lines that are passed over.
const PASSED_LINES_MAX: usize = 1_000;
const PASSED_BYTES_MAX: usize = 4_096;

pub fn is_empty_cells(line: &[u8]) -> bool {
    line.iter().all(|byte| b",;|\t ".contains(byte))
}

pub struct Lines {
    bytes: BufReader<Box<dyn Read>>,
    /// Whether a last line without a newline is an error.
    pub may_be_cut: bool,
    is_after_cr: bool,
    peeked: VecDeque<Vec<u8>>,
    /// What went wrong after the `peeked` lines.
    failure: Option<anyhow::Error>,
    /// That of the last line taken, from 1.
    pub number: usize,
    /// The first few lines that were taken for titles or comments, with their numbers.
    pub passed: Vec<(usize, String)>,
    pub passed_count: u64,
    /// The first line that was passed over as it has only empty cells, unlike a blank one.
    pub first_empty_row: Option<usize>,
    /// Whether the last line that was skipped, such as the header, has a quote.
    pub has_skipped_quote: bool,
}

impl Lines {
    /// Text from a pipe `may_be_cut`: a program that dies within `7,1234` leaves `7,12`, which would be a valid edge.
    pub fn new(bytes: impl Read + 'static, may_be_cut: bool) -> Self {
        let text = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(bytes);
        Self {
            bytes: BufReader::new(Box::new(text)),
            may_be_cut,
            is_after_cr: false,
            peeked: VecDeque::new(),
            failure: None,
            number: 0,
            passed: Vec::new(),
            passed_count: 0,
            first_empty_row: None,
            has_skipped_quote: false,
        }
    }

    /// Makes `line` the next one, without its end, if there is one.
    pub fn take(&mut self, line: &mut Vec<u8>) -> Result<bool> {
        let has_line = match self.peeked.pop_front() {
            Some(peeked) => {
                *line = peeked;
                true
            }
            None => self.read(line)?,
        };
        self.number += usize::from(has_line);
        Ok(has_line)
    }

    pub fn skip(&mut self, count: usize) -> Result<()> {
        let mut line = Vec::new();
        (0..count).try_for_each(|_| self.take(&mut line).map(drop))?;
        self.has_skipped_quote = line.contains(&b'"');
        Ok(())
    }

    /// Takes the next line for a title or a comment.
    pub fn pass_over(&mut self) -> Result<()> {
        let mut line = Vec::new();
        self.take(&mut line)?;
        self.note_passed(&line);
        Ok(())
    }

    /// Counts the last `line` taken as one, unless it has only empty cells.
    pub fn note_passed(&mut self, line: &[u8]) {
        if !is_empty_cells(line) {
            self.passed_count += 1;
            if self.passed.len() < PASSED_LINES_MAX {
                let start = &line[..line.len().min(PASSED_BYTES_MAX)];
                self.passed.push((self.number, String::from_utf8_lossy(start).into()));
            }
        } else if line.iter().any(|&byte| byte != b' ') {
            self.first_empty_row.get_or_insert(self.number);
        }
    }

    /// The line that comes after the next `count`.
    pub fn peek(&mut self, count: usize) -> Result<Option<String>> {
        while self.peeked.len() <= count {
            let mut line = Vec::new();
            if !self.read(&mut line)? {
                return Ok(None);
            }
            self.peeked.push_back(line);
        }
        Ok(Some(String::from_utf8_lossy(&self.peeked[count]).into()))
    }

    /// The same, but an error waits until the lines before it are taken.
    pub fn look_ahead(&mut self, count: usize) -> Option<String> {
        self.peek(count).map_err(|error| self.failure = Some(error)).ok()?
    }

    fn read(&mut self, line: &mut Vec<u8>) -> Result<bool> {
        self.failure.take().map_or(Ok(()), Err)?;
        let number = self.number + self.peeked.len() + 1;
        line.clear();
        loop {
            let buffer = self.bytes.fill_buf()?;
            if buffer.is_empty() {
                ensure!(
                    line.is_empty() || !self.may_be_cut,
                    "line {number} has no newline, so the program that wrote it may have been cut off. \
                     If the line is whole, add --no-final-newline"
                );
                return Ok(!line.is_empty());
            }
            if std::mem::take(&mut self.is_after_cr) && buffer[0] == b'\n' {
                self.bytes.consume(1);
                continue;
            }
            let end = memchr::memchr2(b'\n', b'\r', buffer);
            let length = end.unwrap_or(buffer.len());
            line.extend_from_slice(&buffer[..length]);
            self.is_after_cr = buffer.get(length) == Some(&b'\r');
            self.bytes.consume(length + usize::from(end.is_some()));
            ensure!(line.len() <= ROW_BYTES_MAX, "line {number} does not end");
            if end.is_some() {
                return Ok(true);
            }
        }
    }
}
