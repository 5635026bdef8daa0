//! Which partition a key goes to.

/// The partition that Java's clients choose among `count`, so that their topics with the same keys are partitioned alike.
pub fn partition_of(key: &str, count: usize) -> i32 {
    usual_partitions(key.as_bytes(), count)[0]
}

/// The partitions that Java's clients, librdkafka and Sarama choose by default.
pub fn usual_partitions(key: &[u8], count: usize) -> [i32; 3] {
    let fnv1a = key.iter().fold(0x811c_9dc5_u32, |hash, &byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193));
    [murmur2(key) & 0x7fff_ffff, crc32fast::hash(key), fnv1a.cast_signed().unsigned_abs()]
        .map(|hash| (hash % count as u32) as i32)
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
