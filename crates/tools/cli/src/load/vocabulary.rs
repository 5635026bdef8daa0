//! The lists in `words.txt`, which the Python client reads too.

use std::sync::LazyLock;

const TEXT: &str = include_str!("../../../../../python/src/roundhouse/words.txt");

/// The phrases of one key. They are looked up once, as some are asked for in every row.
pub type List = LazyLock<Vec<&'static str>>;

/// Each line's key and phrases, in order.
pub fn lines() -> impl Iterator<Item = (&'static str, Vec<&'static str>)> {
    let lines = TEXT.lines().filter(|line| !line.starts_with('#')).filter_map(|line| line.split_once(": "));
    lines.map(|(key, phrases)| (key, phrases.split(", ").collect()))
}

pub fn list(key: &str) -> Vec<&'static str> {
    let phrases = Vec::from_iter(lines().filter(|line| line.0 == key).flat_map(|line| line.1));
    assert!(!phrases.is_empty(), "words.txt has no key {key}");
    phrases
}
