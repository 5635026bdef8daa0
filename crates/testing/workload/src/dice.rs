//! Random numbers that no library upgrade can change, so that a seed means the same stream in every commit.

use roundhouse_model::Coin;

/// A seeded sequence of random numbers.
#[derive(Clone, Debug)]
pub struct Dice {
    coin: Coin,
    throws: u64,
}

impl Dice {
    /// A sequence that is independent of those for other purposes, and of the engine's coins for the same seed.
    pub fn new(seed: u64, purpose: &str) -> Self {
        Self { coin: purpose.bytes().fold(Coin::new(seed), |coin, byte| coin.with(byte.into())), throws: 0 }
    }

    pub fn bits(&mut self) -> u64 {
        self.throws += 1;
        self.coin.toss(self.throws)
    }

    pub fn below(&mut self, bound: usize) -> usize {
        self.throws += 1;
        self.coin.below(self.throws, bound as u64) as usize
    }

    /// A number in `0.0..1.0`.
    pub fn unit(&mut self) -> f64 {
        unit(self.bits())
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.unit() < probability
    }

    /// Every number below `count` once, from a random start and without a table: in order, or `scattered`.
    pub fn tour(&mut self, count: usize, scattered: bool) -> Tour {
        let coprime = |mut a: usize, mut b: usize| {
            while b != 0 {
                (a, b) = (b, a % b);
            }
            a == 1
        };
        let least = if scattered { count * 3 / 8 } else { 1 };
        let stride = (least..).find(|&stride| coprime(stride, count)).expect("count + 1 is coprime to count");
        Tour { at: self.below(count), stride, count, remaining: count }
    }
}

/// Random bits as a number in `0.0..1.0`.
pub fn unit(bits: u64) -> f64 {
    (bits >> 11) as f64 / (1u64 << 53) as f64
}

/// See [`Dice::tour`].
#[derive(Clone, Debug)]
pub struct Tour {
    at: usize,
    stride: usize,
    count: usize,
    remaining: usize,
}

impl Iterator for Tour {
    type Item = usize;

    fn next(&mut self) -> Option<usize> {
        self.remaining = self.remaining.checked_sub(1)?;
        self.at = (self.at + self.stride) % self.count;
        Some(self.at)
    }
}
