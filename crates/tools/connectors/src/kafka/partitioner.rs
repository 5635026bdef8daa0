//! Which partition a key goes to.

/// The partition that Java's clients choose among `count`, so that their topics with the same keys are partitioned alike.
pub fn partition_of(key: &str, count: usize) -> i32 {
    ((murmur2(key.as_bytes()) & 0x7fff_ffff) as usize % count) as i32
}

/// Austin Appleby's MurmurHash2, with Kafka's seed.
fn murmur2(bytes: &[u8]) -> u32 {
    let spread = |word: u32| word.wrapping_mul(0x5bd1_e995);
    let hash = bytes.chunks(4).fold(0x9747_b28c ^ bytes.len() as u32, |hash, chunk| {
        let word = chunk.iter().rfold(0, |word, &byte| word << 8 | u32::from(byte));
        match chunk.len() {
            4 => spread(hash) ^ spread(spread(word) ^ (spread(word) >> 24)),
            _ => spread(hash ^ word),
        }
    });
    let hash = spread(hash ^ (hash >> 13));
    hash ^ (hash >> 15)
}
