//! Knobs, counters and timers for trials.
#![allow(warnings, clippy::all)]
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
pub static ALL: std::sync::Mutex<Vec<(&'static str, &'static AtomicU64)>> = std::sync::Mutex::new(Vec::new());
#[macro_export]
macro_rules! k { ($n:ident, $d:expr) => {{ static V: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var(stringify!($n)).map_or($d, |v| v.parse().unwrap())); *V }}; }
#[macro_export]
macro_rules! c { ($n:expr, $v:expr) => {{ static V: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(0); static O: std::sync::Once = std::sync::Once::new(); O.call_once(|| $crate::dbg::ALL.lock().unwrap().push(($n, &V))); V.store(V.load(std::sync::atomic::Ordering::Relaxed) + $v as u64, std::sync::atomic::Ordering::Relaxed); }}; }
thread_local! { static LAST: std::cell::Cell<u64> = const { std::cell::Cell::new(0) }; }
pub fn lap() -> u64 { static S: std::sync::LazyLock<std::time::Instant> = std::sync::LazyLock::new(std::time::Instant::now); let now = S.elapsed().as_nanos() as u64; now - LAST.replace(now) }
#[macro_export]
macro_rules! t { ($n:expr) => { $crate::c!(concat!("~", $n), $crate::dbg::lap()) }; }
pub fn dump(per: f64) {
    let mut m = std::collections::BTreeMap::<_, u64>::new();
    for (n, v) in ALL.lock().unwrap().iter() { *m.entry(*n).or_default() += v.swap(0, Relaxed); }
    if crate::k!(D, 0) > 0 { print!("#"); for (n, v) in m { let v = v as f64 / per * if n.starts_with('~') { 1.0 } else { 1000.0 }; if v >= 0.05 { print!(" {n}={:.*}", (v < 20.0) as usize, v); } } println!(); }
}
