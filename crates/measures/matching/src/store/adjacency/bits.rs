//! Numbers of one width, side by side with no bit between them.

/// The widest number. It fits a word wherever in a byte it begins.
pub(super) const WIDTH_MAX: u32 = 57;

/// How many bits `number` takes.
#[inline]
pub(super) fn width_of(number: u32) -> u32 {
    u32::BITS - number.leading_zeros()
}

/// How many bytes `count` numbers take.
#[inline]
pub(super) fn len_bytes(count: usize, width: u32) -> usize {
    (count * width as usize).div_ceil(8)
}

/// Appends `numbers`, which must fit `width`.
#[inline]
pub(super) fn pack(numbers: impl ExactSizeIterator<Item = u64>, width: u32, bytes: &mut Vec<u8>) {
    let (mut at, end) = (bytes.len(), bytes.len() + len_bytes(numbers.len(), width));
    bytes.resize(end + 8, 0);
    let (mut word, mut filled) = (0u64, 0);
    for number in numbers {
        (word, filled) = (word | (number << filled), filled + width);
        bytes[at..at + 8].copy_from_slice(&word.to_le_bytes());
        (word, at, filled) = (word.unbounded_shr(filled & !7), at + filled as usize / 8, filled % 8);
    }
    bytes.truncate(end);
}

/// The number at `place` among those in `bytes`.
#[inline]
pub(super) fn get(bytes: &[u8], place: usize, width: u32) -> u64 {
    let start = place * width as usize;
    let rest = &bytes[start / 8..];
    let word = match rest.first_chunk() {
        Some(&word) => u64::from_le_bytes(word),
        None => rest.iter().rfold(0, |word, &byte| (word << 8) | u64::from(byte)),
    };
    (word >> (start % 8)) & ((1 << width) - 1)
}
