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
