//! Lists that stay within the working memory, which one that doubles would not.

use std::collections::BinaryHeap;

/// Adds to a list without doubling it.
pub fn push<T>(list: &mut Vec<T>, item: T) {
    if list.len() == list.capacity() {
        list.reserve_exact(list.len() / 4 + 4);
    }
    list.push(item);
}

/// A list that takes no more memory than it needs.
pub fn collect<T, I: Iterator<Item = T>>(items: impl Fn() -> I) -> Vec<T> {
    let mut list = Vec::with_capacity(items().count());
    items().for_each(|item| list.push(item));
    list
}

/// The numbers of the bits that are set, from the lowest.
#[inline]
pub fn bits(mut word: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let at = (word != 0).then(|| word.trailing_zeros() as usize)?;
        word &= word - 1;
        Some(at)
    })
}

/// The least few of the items that it is offered.
pub struct Shortlist<T> {
    items: BinaryHeap<T>,
    most: usize,
}

impl<T: Ord + Copy> Shortlist<T> {
    pub fn new(most: usize) -> Self {
        Self { items: BinaryHeap::new(), most }
    }

    #[inline]
    pub fn offer(&mut self, item: T) {
        if self.items.len() < self.most {
            if self.items.len() == self.items.capacity() {
                self.items.reserve_exact((self.items.len() / 2 + 8).min(self.most - self.items.len()));
            }
            self.items.push(item);
        } else if let Some(mut worst) = self.items.peek_mut()
            && item < *worst
        {
            *worst = item;
        }
    }

    /// The item that another must be less than, once it is full.
    #[inline]
    pub fn threshold(&self) -> Option<T> {
        self.items.peek().copied().filter(|_| self.items.len() == self.most)
    }

    pub fn into_sorted(self) -> Vec<T> {
        let mut items = self.items.into_vec();
        items.sort_unstable();
        items
    }
}
