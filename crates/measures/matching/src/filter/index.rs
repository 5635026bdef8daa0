//! A hash index into a list that lasts for one step.

const EMPTY: u32 = u32::MAX;

/// The places of ids in some list. Whoever asks gives the id at each place.
#[derive(Default)]
pub struct Index(Vec<u32>);

impl Index {
    /// With room for so many ids.
    pub fn new(count: usize) -> Self {
        Self(vec![EMPTY; if count == 0 { 0 } else { 2 * count + 1 }])
    }

    /// Of a whole list. Of equal ids it has the first.
    pub fn of<T>(list: &[T], id: impl Fn(&T) -> u64) -> Self {
        let mut index = Self::new(list.len());
        list.iter().enumerate().for_each(|(at, it)| _ = index.find_or_add(id(it), at, |at| id(&list[at])));
        index
    }

    #[inline]
    fn bucket(&self, id: u64, id_at: impl Fn(usize) -> u64) -> usize {
        let mut bucket = (((roundhouse_model::mix(id) >> 32) * self.0.len() as u64) >> 32) as usize;
        while self.0[bucket] != EMPTY && id_at(self.0[bucket] as usize) != id {
            bucket = if bucket + 1 == self.0.len() { 0 } else { bucket + 1 };
        }
        bucket
    }

    #[inline]
    pub fn find(&self, id: u64, id_at: impl Fn(usize) -> u64) -> Option<usize> {
        let at = if self.0.is_empty() { EMPTY } else { self.0[self.bucket(id, id_at)] };
        (at != EMPTY).then_some(at as usize)
    }

    /// The place of `id`, which is `new` if it had none.
    #[inline]
    pub fn find_or_add(&mut self, id: u64, new: usize, id_at: impl Fn(usize) -> u64) -> usize {
        let bucket = self.bucket(id, id_at);
        if self.0[bucket] == EMPTY {
            self.0[bucket] = new as u32;
        }
        self.0[bucket] as usize
    }
}

/// A set of ids that lasts for one step.
pub struct IdSet(Vec<u64>, Index);

impl IdSet {
    pub fn new(ids: Vec<u64>) -> Self {
        let index = Index::of(&ids, |&id| id);
        Self(ids, index)
    }

    pub fn has(&self, id: u64) -> bool {
        self.1.find(id, |at| self.0[at]).is_some()
    }
}
