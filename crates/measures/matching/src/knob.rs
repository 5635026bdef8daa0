//! Trial.
#![allow(missing_docs)]
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
pub static K: [AtomicI64; 26] = [const { AtomicI64::new(-1) }; 26];
pub static SLACK: [AtomicI64; 12] = [const { AtomicI64::new(0) }; 12];
#[inline]
pub fn k(name: char, default: u64) -> u64 {
    let v = K[name as usize - 'A' as usize].load(Relaxed);
    if v < 0 { default } else { v as u64 }
}
pub fn init(var: &str) {
    for it in std::env::var(var).unwrap_or_default().split(',').filter(|it| !it.is_empty()) {
        K[(it.as_bytes()[0] - b'A') as usize].store(it[1..].parse().unwrap(), Relaxed);
    }
}
pub fn add(at: usize, v: i64) { SLACK[at].fetch_add(v, Relaxed); }
pub fn take() -> [i64; 12] { std::array::from_fn(|at| SLACK[at].swap(0, Relaxed)) }
