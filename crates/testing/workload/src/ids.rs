//! Ids that look random and never repeat, and yet lead back to their number with no table.

/// An odd multiplier, and its inverse modulo 2^64.
const SCRAMBLE: u64 = 0xd6e8_feb8_6659_fd93;
const UNSCRAMBLE: u64 = 0xcfee_444d_8b59_a89b;

pub fn scramble(number: u64) -> u64 {
    permute(number, SCRAMBLE)
}

pub fn unscramble(id: u64) -> u64 {
    permute(id, UNSCRAMBLE)
}

fn permute(x: u64, multiplier: u64) -> u64 {
    let fold = |x: u64| x ^ (x >> 32);
    fold(fold(fold(x).wrapping_mul(multiplier)).wrapping_mul(multiplier))
}
