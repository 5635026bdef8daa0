//! From a request's updates by name to updates by number, each after the namings that it needs.

use roundhouse_model::{NAME_BYTES_MAX, Naming, Purpose, Update, candidate_id, checked_name, fnv, mix};

/// It remembers about a name for so many bytes of a request, within these bounds.
const BODY_BYTES_PER_SLOT: usize = 256;
const SLOTS_MAX: usize = 2048;

/// Of the ids that agree in this, any namer remembers only the one that it named last. Cells rely on that, also in old logs.
#[inline]
pub(super) fn slot_of(is_right: bool, id: u64) -> u16 {
    (mix(id ^ u64::from(is_right)) as usize % SLOTS_MAX) as u16
}

/// Names the ends of one request's updates. A name that it still remembers is not sent again.
pub struct Namer {
    has_sides: bool,
    slots: Vec<Slot>,
    /// Where the last `src` is, which is often the next too.
    last_src: usize,
}

/// What the cells take an id for at present.
#[derive(Clone, Copy)]
struct Slot {
    id: u64,
    is_right: bool,
    is_admitted: bool,
    len: u8,
    text: [u8; NAME_BYTES_MAX],
}

impl Slot {
    const EMPTY: Self = Self { id: 0, is_right: false, is_admitted: false, len: 0, text: [0; _] };

    #[inline]
    fn has(&self, is_right: bool, text: &[u8]) -> bool {
        self.is_right == is_right && self.len > 0 && self.text[..usize::from(self.len)] == *text
    }
}

impl Namer {
    /// The most memory that one takes.
    pub const BYTES_MAX: usize = SLOTS_MAX * size_of::<Slot>();

    /// For a request of about `body_bytes`, to a graph that `has_sides` or not.
    pub fn new(has_sides: bool, body_bytes: usize) -> Self {
        let slots = vec![Slot::EMPTY; (body_bytes / BODY_BYTES_PER_SLOT).next_power_of_two().clamp(4, SLOTS_MAX)];
        Self { has_sides, slots, last_src: 0 }
    }

    /// Hands `sink` what says that `update` is about the vertices `src` and, if it is on an edge, `dst`.
    #[inline]
    pub fn push(
        &mut self,
        mut update: Update,
        [src, dst]: [&[u8]; 2],
        sink: &mut impl FnMut(Update),
    ) -> Result<(), &'static str> {
        let (is_right, admits) = (update.op.is_on_right(), update.may_make_vertex());
        // The cell of a claim's edge may need its texts, and keeps only the last.
        if update.op.is_claim() {
            self.forget();
        }
        let last = &self.slots[self.last_src];
        update.src = if last.has(is_right, src) { last.id } else { fnv(src) };
        self.last_src = self.name([is_right, false], admits, update.src, src, sink)?;
        if update.op.is_on_edge() {
            update.dst = fnv(dst);
            if !self.has_sides && update.dst == update.src {
                return self.push_colliding(update, [src, dst], sink);
            }
            self.name([self.has_sides, true], admits, update.dst, dst, sink)?;
        }
        sink(update);
        Ok(())
    }

    /// For an edge whose ends have the same FNV-1a. One goes by another of its ids, which nothing later must rely on.
    #[cold]
    fn push_colliding(
        &mut self,
        update: Update,
        [src, dst]: [&[u8]; 2],
        sink: &mut impl FnMut(Update),
    ) -> Result<(), &'static str> {
        if src == dst {
            return Err("the graph has no self-loops");
        }
        let id = (1..).map(|attempt| candidate_id(dst, attempt)).find(|&id| id != update.src).expect("there is no end");
        self.forget();
        self.name([false, true], update.may_make_vertex(), id, dst, sink)?;
        self.forget();
        sink(Update { dst: id, ..update });
        Ok(())
    }

    fn forget(&mut self) {
        self.slots.iter_mut().for_each(|slot| slot.len = 0);
    }

    /// Says where it remembers the name.
    #[inline]
    fn name(
        &mut self,
        [is_right, is_dst]: [bool; 2],
        admits: bool,
        id: u64,
        text: &[u8],
        sink: &mut impl FnMut(Update),
    ) -> Result<usize, &'static str> {
        // Names of one id must share a slot, as the later takes the id over.
        let place = usize::from(slot_of(is_right, id)) & (self.slots.len() - 1);
        let slot = &mut self.slots[place];
        if slot.id != id || !slot.has(is_right, text) || (admits && !slot.is_admitted) {
            checked_name(text)?;
            (slot.id, slot.is_right, slot.is_admitted, slot.len) = (id, is_right, admits, text.len() as u8);
            slot.text[..text.len()].copy_from_slice(text);
            let purpose = if admits { Purpose::Admit } else { Purpose::Mention };
            Naming { is_right, purpose, id, text }.updates_as_end(is_dst).for_each(sink);
        }
        Ok(place)
    }
}
