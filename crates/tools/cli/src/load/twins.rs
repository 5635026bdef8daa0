//! Names that look the same and differ in their bytes, which a graph would take for two vertices.

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::LazyLock;

use anyhow::{Result, ensure};
use roundhouse_client::{NamedUpdate, Op};
use unicode_normalization::{UnicodeNormalization, is_nfc};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::input::{Place, Table};
use super::layout::Layout;
use super::vocabulary::list;

/// Further names are compared with these, and not remembered. So many fit a table of 68 MiB.
const NAMES_MAX: usize = 3_600_000;
/// So many of the latest names are known by their hash alone, which spares working out their look.
const RECENT_COUNT: u64 = 1 << 18;

static INVISIBLE: LazyLock<Vec<u32>> =
    LazyLock::new(|| list("invisible").iter().filter_map(|code| u32::from_str_radix(code, 16).ok()).collect());

pub struct Twins {
    has_sides: bool,
    /// By the hash of a side and a look: a hash of the first name that has it, and its line or row.
    first: HashMap<u64, (u32, u32), std::hash::BuildHasherDefault<Hashed>>,
    recent: Vec<u64>,
}

/// For keys that are hashes already.
#[derive(Default)]
struct Hashed(u64);

impl std::hash::Hasher for Hashed {
    fn write(&mut self, bytes: &[u8]) {
        self.0 = bytes.try_into().map_or(0, u64::from_ne_bytes);
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

impl Twins {
    /// None for rows that may delete, since that is how a twin is removed.
    pub fn new(layout: &Layout) -> Option<Self> {
        (layout.has_text_ids && layout.op.is_none() && layout.usual_op != Op::Delete).then(|| Self {
            has_sides: layout.shape.has_sides(),
            first: HashMap::default(),
            recent: vec![0; RECENT_COUNT as usize],
        })
    }

    /// Fails if an end of `named`, which is the table's current row, looks like an earlier name of its side and is another.
    pub fn ensure_none(&mut self, named: &NamedUpdate, table: &dyn Table) -> Result<()> {
        let Place(unit, number) = table.place();
        for (at, name) in named.names().into_iter().flatten().enumerate().filter(|end| !end.1.is_empty()) {
            let side = u64::from(self.has_sides && at == 1);
            let hash = xxh3_64_with_seed(name.as_bytes(), side);
            let recent = &mut self.recent[(hash % RECENT_COUNT) as usize];
            if *recent == hash {
                continue;
            }
            let key = match without_case(look_of(name, table)) {
                Cow::Borrowed(_) => hash,
                Cow::Owned(look) => xxh3_64_with_seed(look.as_bytes(), side),
            };
            match self.first.get(&key) {
                Some(&(first, first_number)) => ensure!(
                    first == hash as u32,
                    "`{name}` looks like a name in {unit} {first_number}, but would be another vertex: they differ in how an \
                     accent is stored, in a character's width, in case, in spaces or in a full stop. Spell them alike. If they are two, add --verbatim-ids"
                ),
                None if self.first.len() < NAMES_MAX => drop(self.first.insert(key, (hash as u32, number as u32))),
                None => {}
            }
            // No other write is at hand to compare it with, so all must have one form.
            ensure!(
                name.is_ascii() || is_nfc(name),
                "`{name}` is not in Unicode's usual form NFC, so it would be another vertex than the same name from most other \
                 sources. Convert the file, as by `uconv -x nfc`. If the graph has its names in this form, add --verbatim-ids"
            );
            *recent = hash;
        }
        Ok(())
    }
}

/// A name in Unicode's form NFKC, without invisible characters and the spaces around it.
///
/// Those spaces are meant if the file has quotes only where it needs them.
fn look_of<'a>(name: &'a str, table: &dyn Table) -> Cow<'a, str> {
    if name.is_ascii() && (name.trim_ascii().len() == name.len() || table.is_marked_as_names()) {
        return name.into();
    }
    String::from_iter(name.chars().filter(|&c| !INVISIBLE.contains(&c.into())).nfkc()).trim().to_owned().into()
}

/// A name that has a word, in lower case and without a full stop. Codes such as `aB` and `xQzt` differ in just their case.
fn without_case(name: Cow<'_, str>) -> Cow<'_, str> {
    let bytes = name.as_bytes();
    let is_folded = (name.ends_with('.') || bytes.iter().any(|byte| byte.is_ascii_uppercase() || !byte.is_ascii()))
        && bytes.windows(4).any(|four| four.iter().all(u8::is_ascii_alphabetic))
        && !bytes.windows(2).any(|two| two[0].is_ascii_lowercase() && two[1].is_ascii_uppercase());
    if is_folded { name.trim_end_matches('.').to_lowercase().into() } else { name }
}
