//! Seeded damage to sound inputs, for fuzzing without a guide.

use fastrand::Rng;

/// One of `samples`, with a few of the faults that decoders are most often wrong about.
pub fn damage(samples: &[Vec<u8>], rng: &mut Rng) -> Vec<u8> {
    let mut input = samples[rng.usize(..samples.len())].clone();
    for _ in 0..rng.usize(1..4) {
        // Heads and lengths are mostly near an end.
        let offset = rng.usize(..=input.len().min(if rng.clone().bool() { 64 } else { usize::MAX }));
        let start = if rng.u8(..4) == 0 { input.len() - offset } else { offset };
        let end = input.len().min(start + (1 << rng.u8(..4)));
        match rng.u8(..10) {
            0 => input.truncate(start),
            1 => drop(input.drain(start..end)),
            2 => drop(input.splice(start..start, input[start..end].to_vec())),
            3 => {
                let other = &samples[rng.usize(..samples.len())];
                input.splice(start.., other[rng.usize(..=other.len())..].iter().copied());
            }
            4 | 5 => input[start..end].fill([0, 0x7f, 0x80, 0xff][rng.usize(..4)]),
            6 => rng.fill(&mut input[start..end]),
            _ => input[start..end].iter_mut().take(1).for_each(|byte| *byte ^= 1 << rng.u8(..8)),
        }
    }
    input
}

/// One of `samples` with a few bytes repeated until it is as long as a request may be. Small inputs hide what grows.
pub fn inflate(samples: &[Vec<u8>], rng: &mut Rng) -> Vec<u8> {
    let mut input = if rng.bool() { damage(samples, rng) } else { samples[rng.usize(..samples.len())].clone() };
    let start = rng.usize(..=input.len());
    let piece = match rng.choice([&b"\x7f"[..], b"\\n", b"[", b"0", b"", b"", b"", b""]) {
        Some(piece @ [_, ..]) => piece,
        _ => &input[start..input.len().min(start + rng.usize(1..40))],
    };
    let filling = piece.repeat(roundhouse_gateway::BODY_BYTES_MAX.saturating_sub(input.len()) / piece.len().max(1));
    input.splice(start..start, filling);
    input
}
