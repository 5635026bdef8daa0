//! What a cell does in the two phases of a cycle: first for its edges, and then as the owner of vertices.

use std::cmp::Reverse;

use roundhouse_model::{CellId, mix};
use roundhouse_rounds::View;

use super::cell::State;
use super::course::{News, Totals};
use super::job::Job;
use super::moves::Mover;
use super::post::Post;
use super::records::{JOINERS, NEWS, TOTALS};
use super::scout::Scout;
use super::terms::Resort;
use crate::layout::Side;
use crate::weight::Weight;

/// A cell looks at up to so many edges of vertices that are due, and more for each update.
const LOOKS_PER_CYCLE: u64 = 1_000_000;
const LOOKS_PER_UPDATE: u64 = 64;
/// For each update it looks at so many of those that are only raised.
const SWEPT_PER_UPDATE: u64 = 4;
const SWEPT_PER_CYCLE_MAX: u64 = 8192;
/// After so many cycles without updates it looks at far more.
const QUIET_CYCLES: u32 = 3;
/// What a join takes at a home until it is answered.
const JOIN_BYTES: u64 = 64;
/// What a cell's count of a carrier's pairs takes in each cell, and what the end of a pair takes for each cell of its load's row.
const COUNT_BYTES: u64 = 64;
const ENDING_BYTES: u64 = 32;

impl Job {
    /// The cells' phase. Says whether it is over: what the batch has done to claims, pairs and copies may take several rounds to tell.
    pub fn tell<W: Weight>(
        &mut self,
        State { shard, homes, block, applied, pairs, course, .. }: &mut State<W>,
    ) -> bool {
        let (Self { post, terms, .. }, layout, claims) = (&mut *self, shard.layout, shard.claims.count);
        let has_told =
            shard.tell_bookings(post) && shard.tell_changes(&mut Mover::new(&layout, post, terms, pairs, Vec::new()));
        self.has_opened |= shard.claims.count < claims;
        let Self { post, terms, heard, .. } = self;
        if !(has_told && shard.leave(&mut self.cursors, post)) {
            return false;
        }
        let uncounted = homes.uncounted(&heard.counted);
        shard.give_evidence(std::mem::take(&mut heard.counted), post);
        let joins_max =
            super::mail_bytes(self.working_bytes) / JOIN_BYTES / u64::from(layout.grid.rows + layout.grid.columns);
        let joined = shard.join(joins_max as u32, post);
        for (side, counts) in Side::BOTH.into_iter().zip(shard.waiting_joins()) {
            let homes = layout.cells_of(side, layout.positions(shard.here)[side.other()]);
            for (home, count) in homes.zip(counts).filter(|it| it.1 > 0) {
                post.send_about(side, home, JOINERS, count);
            }
        }

        let [updates, revisions] = match self.cycle_count {
            0 => [applied.updates, shard.claims.count + applied.revisions()],
            _ => [0; 2],
        };
        let swept = SWEPT_PER_UPDATE * updates
            + match course.quiet_cycles {
                _ if terms.is_closing => 0,
                0..QUIET_CYCLES => u64::from(terms.block_vertices).min(SWEPT_PER_CYCLE_MAX) / 2,
                _ => (8 * u64::from(terms.block_vertices)).min(LOOKS_PER_CYCLE / 4),
            };
        let seeds = 2 * std::mem::take(&mut shard.freed_count);
        let mut scout = Scout::new(shard, terms, post);
        scout.run(LOOKS_PER_CYCLE + LOOKS_PER_UPDATE * updates, swept << terms.urgency.min(6));
        let found = scout.found;
        homes.wish_for_titles(terms, post);

        let (copies, sums) = (&shard.copies, shard.facts.sums());
        let [unjoined, due] =
            [0, 1].map(|at| copies.queues.iter().map(|it| [&it.unjoined, &it.due][at].count()).sum::<u64>());
        let news = News {
            updates,
            revisions,
            imported: applied.imported,
            edges: sums.edges,
            capacities: sums.capacities,
            raises: shard.raises(&joined),
            unjoined,
            waiting: u64::from(!post.take_silence()) + found.waiting + unjoined + due + uncounted,
            busy: found.wishes + copies.doubtful.count(),
            seeds: seeds + 2 * found.seeds,
            opened: self.has_opened.into(),
            uncounted,
            heaviest: copies.heaviest,
            members: block.len(),
            room: block.room(terms),
        };
        post.send_all(NEWS, news);
        true
    }

    /// The owners' phase.
    pub fn act<W: Weight>(&mut self, state: &mut State<W>, view: &mut dyn View) {
        let State { measure, shard, homes, block, pairs, .. } = state;
        let Self { terms, heard, post, .. } = self;
        let (layout, cell_count) = (shard.layout, heard.rooms.len() as u32);
        // The bound is that of the prices which all cells have now.
        let (mut account, booked_weight) = (homes.account, shard.claims.weight);
        account.prices += std::mem::take(&mut homes.shortfall);

        let mail_bytes = super::mail_bytes(self.working_bytes);
        let [row_len, column_len] = Side::BOTH.map(|side| layout.line_len(side) as u64);
        *post = Post::new(layout, mail_bytes);
        // Resting vertices lie evenly on all cells, but the others may be in few blocks.
        let from_block = |room: u32| if block.len() > 0 { room / 4 / heard.news.members.max(1) } else { 0 };
        let credits = heard.rooms.iter().map(|&room| room / 4 * 3 / cell_count + from_block(room)).collect();
        let mut mover = Mover::new(&layout, post, terms, pairs, credits);
        homes.answer_joins(mover.post);
        block.settle(Some(&mut mover));
        let endings_max = mail_bytes / (ENDING_BYTES * (row_len + 3));
        let verdicts = shard.judge(std::mem::take(&mut heard.evidence), endings_max as u32);
        self.refused_groups.extend(shard.carry_out(&verdicts, &mut mover));
        block.carry_out(&verdicts, &mut mover);
        verdicts.enter_at_homes(shard, homes, view);
        let recalls_max = mail_bytes / (COUNT_BYTES * (column_len + 1) * u64::from(cell_count));
        homes.recall(recalls_max.max(1) as usize, mover.post);
        block.solve(heard.news.uncounted == 0 && !verdicts.is_partial, &mut mover);
        block.see_guests_off(&mut mover);
        let bidding = std::mem::take(&mut heard.bidding);

        // A move changes no pair, and its own job is never published.
        let (mut wishes, mut hot_count) = (std::mem::take(&mut heard.wishes), 0);
        if heard.news.imported == 0 {
            bidding.settle(&verdicts, homes, block, &mut mover);
            let turn = |from: CellId| (u32::from(from.0) + terms.salt % cell_count) % cell_count;
            wishes.sort_unstable_by_key(|&(side, from, it)| {
                (Reverse(it.urge), turn(from), side, it.id, it.block, it.reach, it.is_own, it.is_seed)
            });
            if terms.resort == Resort::Orderly && terms.cycle % 4 >= 2 {
                // Else the most urgent wishes could fail in every cycle, and keep all others out.
                wishes.sort_by_key(|&(_, _, it)| mix(it.id ^ u64::from(terms.salt)));
            }
            // Neither defects nor wishes may take all room in the blocks from the others.
            let are_defects_first = terms.cycle % 2 == 0;
            are_defects_first.then(|| homes.act(&mut mover));
            for (side, _, wish) in wishes {
                mover.begins_business(wish.is_seed == 1);
                _ = block.grant(side, wish, &mut mover)
                    || shard.grant(side, wish, &mut mover)
                    || homes.grant(side, wish, &mut mover);
            }
            (!are_defects_first).then(|| homes.act(&mut mover));
            terms.is_safe().then(|| shard.post_safe_prices(&mut mover));
            block.post_prices(&mut mover);
            hot_count = block.make_room(&mut mover);
            block.see_guests_off(&mut mover);
        }
        homes.unpin();

        let (budget, refused, joiners) = (&measure.budget, mover.refused, std::mem::take(&mut heard.joiners));
        let homes_bytes = budget.entries_bytes(Side::BOTH.map(|side| homes.slot_counts()[side] + joiners[side]));
        let totals = Totals {
            pairs: *pairs,
            claims: shard.claims,
            booked_weight,
            account,
            overdrawn: homes.overdrawn_count(),
            busy: homes.waiting_count() + block.busy_count() + u64::from(hot_count),
            demand: u64::from(hot_count) + refused,
            has_spoken: (!post.take_silence()).into(),
            is_untidy: (homes.has_gaps() || shard.facts.has_idle_slots()).into(),
            stored_bytes: budget.stored_bytes(shard.facts.contents()) + homes_bytes,
            peak_bytes: self.peak_bytes + homes_bytes,
            block_slots: block.slots().into(),
            urgency: shard.facts.deadline_ms().map_or(0, |ms| !ms),
        };
        post.send_all(TOTALS, totals);
        post.take_silence();
    }
}
