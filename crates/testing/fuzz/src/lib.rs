//! Every decoder of network or disk bytes, as a target for fuzzing.
//!
//! A [`Target`] is a decoder, reached through its crate's public interface, and some sound inputs. The real encoders make
//! those at the start, so they never fall behind a format. Whatever its input, a decoder must end, stay within
//! [`HEAP_BYTES_MAX`], and not panic; `journal/fuzzing.md` has the exceptions. `cargo test` feeds each target seeded
//! damage to its samples, and `guide.sh` hands it to libFuzzer.
//!
//! ```
//! let mut target = roundhouse_fuzz::Target::named("text_bodies").unwrap();
//! assert_eq!(target.feed(b"insert,12,40"), Ok(true));
//! assert_eq!(target.feed(b"insert,12,\xff"), Ok(false));
//! ```

mod damage;
mod panics;
mod targets;

use std::path::Path;

pub use damage::{damage, inflate};
pub use targets::NAMES;

/// The most that one input may cost. serde may believe a length up to 1 MiB before it has seen the items, and lists nest.
pub const HEAP_BYTES_MAX: u64 = 4 << 20;

/// Says whether it took its input for a sound one.
type Decode = Box<dyn FnMut(&[u8]) -> bool>;

/// One decoder, or a family of them.
pub struct Target {
    samples: Vec<Vec<u8>>,
    /// Inputs that once caused a finding.
    bad: Vec<Vec<u8>>,
    decode: Decode,
    /// The most that an input of this length may cost.
    heap_bytes_max: fn(u64) -> u64,
    /// Whether a panic in this source file counts as a refusal. Each target that allows any says why.
    may_stop: fn(&str) -> bool,
}

impl Target {
    fn new(samples: impl IntoIterator<Item: AsRef<[u8]>>, decode: impl FnMut(&[u8]) -> bool + 'static) -> Self {
        let samples = samples.into_iter().map(|sample| sample.as_ref().to_vec()).collect();
        Self {
            samples,
            bad: Vec::new(),
            decode: Box::new(decode),
            heap_bytes_max: |_| HEAP_BYTES_MAX,
            may_stop: |_| false,
        }
    }

    /// For what only an operator's own files, or a client's own cluster, can make long: it may cost in proportion.
    fn of_any_length(self) -> Self {
        Self { heap_bytes_max: |input_bytes| HEAP_BYTES_MAX.max(20 * input_bytes), ..self }
    }

    /// One of [`NAMES`], with the files in its folder of `corpus/`.
    pub fn named(name: &str) -> Option<Self> {
        let mut target = targets::make(name)?;
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(name);
        let mut files = Vec::from_iter(folder.read_dir().into_iter().flatten().flatten());
        files.sort_by_key(|file| file.file_name());
        for file in files {
            let is_bad = file.file_name().to_string_lossy().starts_with("bad-");
            if is_bad { &mut target.bad } else { &mut target.samples }.push(std::fs::read(file.path()).ok()?);
        }
        Some(target)
    }

    /// Sound inputs.
    pub fn samples(&self) -> &[Vec<u8>] {
        &self.samples
    }

    /// Inputs that once caused a finding.
    pub fn past_findings(&self) -> &[Vec<u8>] {
        &self.bad
    }

    /// Whether the decoder accepts `input`, or else what it did wrong.
    pub fn feed(&mut self, input: &[u8]) -> Result<bool, String> {
        let (mut is_accepted, mut panic) = (None, None);
        let heap = allocation_counter::measure(|| (is_accepted, panic) = panics::watch(|| (self.decode)(input)));
        match panic.filter(|panic| !(self.may_stop)(&panic.file)) {
            Some(panic) => Err(panic.message),
            None if heap.bytes_max > (self.heap_bytes_max)(input.len() as u64) => {
                Err(format!("it took {} bytes", heap.bytes_max))
            }
            None => Ok(is_accepted == Some(true)),
        }
    }
}
