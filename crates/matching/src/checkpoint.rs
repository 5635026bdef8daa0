//! The stream that a cell is saved as: arrays of words, and a checksum at the end.
//!
//! A reader allocates only for bytes that it has read, and nothing is believed until the checksum has been seen.

use std::io::{self, Read, Write};

use crc32fast::Hasher;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::word::Word;

/// Names the format. Change it whenever the bytes or their meaning change.
const FORMAT: u64 = u64::from_le_bytes(*b"match/13");
const CHUNK_BYTES: usize = 4096;

pub(crate) struct Saver<'a> {
    out: &'a mut dyn Write,
    checksum: Hasher,
    chunk: [u8; CHUNK_BYTES],
    chunk_len: usize,
}

impl<'a> Saver<'a> {
    pub fn new(out: &'a mut dyn Write) -> io::Result<Self> {
        let mut saver = Self { out, checksum: Hasher::new(), chunk: [0; CHUNK_BYTES], chunk_len: 0 };
        saver.word(FORMAT)?;
        Ok(saver)
    }

    pub fn word<T: Word>(&mut self, word: T) -> io::Result<()> {
        self.words(&[word])
    }

    /// Writes words whose number the reader will know.
    pub fn words<T: Word>(&mut self, words: &[T]) -> io::Result<()> {
        for words in words.chunks(CHUNK_BYTES / T::BYTES) {
            let len = words.len() * T::BYTES;
            if self.chunk_len + len > CHUNK_BYTES {
                self.flush()?;
            }
            let places = self.chunk[self.chunk_len..].chunks_exact_mut(T::BYTES);
            places.zip(words).for_each(|(place, word)| word.write(place));
            self.chunk_len += len;
        }
        Ok(())
    }

    /// Writes a value of a few hundred bytes.
    pub fn small(&mut self, value: &impl Serialize) -> io::Result<()> {
        let bytes = postcard::to_stdvec(value).map_err(io::Error::other)?;
        self.word(bytes.len() as u16)?;
        self.words(&bytes)
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.flush()?;
        self.out.write_all(&self.checksum.finalize().to_le_bytes())
    }

    fn flush(&mut self) -> io::Result<()> {
        let bytes = &self.chunk[..std::mem::take(&mut self.chunk_len)];
        self.checksum.update(bytes);
        self.out.write_all(bytes)
    }
}

pub(crate) struct Loader<'a> {
    saved: &'a mut dyn Read,
    checksum: Hasher,
    chunk: [u8; CHUNK_BYTES],
}

impl<'a> Loader<'a> {
    pub fn new(saved: &'a mut dyn Read) -> io::Result<Self> {
        let mut loader = Self { saved, checksum: Hasher::new(), chunk: [0; CHUNK_BYTES] };
        ensure(loader.word::<u64>()? == FORMAT, "it is of another format")?;
        Ok(loader)
    }

    pub fn word<T: Word>(&mut self) -> io::Result<T> {
        self.bytes(T::BYTES).map(T::read)
    }

    pub fn fill<T: Word>(&mut self, words: &mut [T]) -> io::Result<()> {
        for words in words.chunks_mut(CHUNK_BYTES / T::BYTES) {
            let places = self.bytes(words.len() * T::BYTES)?.chunks_exact(T::BYTES);
            words.iter_mut().zip(places).for_each(|(word, place)| *word = T::read(place));
        }
        Ok(())
    }

    pub fn small<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let mut bytes = vec![0u8; self.word::<u16>()?.into()];
        self.fill(&mut bytes)?;
        postcard::from_bytes(&bytes).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }

    pub fn finish(mut self) -> io::Result<()> {
        let expected = self.checksum.clone().finalize();
        ensure(self.word::<u32>()? == expected, "its checksum is wrong")
    }

    fn bytes(&mut self, len: usize) -> io::Result<&[u8]> {
        let bytes = &mut self.chunk[..len];
        self.saved.read_exact(bytes)?;
        self.checksum.update(bytes);
        Ok(bytes)
    }
}

pub(crate) fn ensure(sound: bool, fault: &str) -> io::Result<()> {
    if sound {
        return Ok(());
    }
    Err(io::Error::new(io::ErrorKind::InvalidData, format!("a matching cell cannot be loaded: {fault}")))
}
