//! The Room promise, which P7 rests on, checked with a counting allocator on the nastiest shapes we know.

use super::common::weighed::{SHAPES, Weighed, each, fill_and_drain};
use super::common::{Checked, ROOMY, matching, setup};
use crate::cases::side_by_side;
use allocation_counter::measure;
use roundhouse_matching::Side;
use roundhouse_model::{CellId, Coin, Grid, Op, Update, mix};
use roundhouse_rounds::{Measure, Setup};
use roundhouse_workload::Workload;

#[test]
fn no_shape_outgrows_its_room() {
    let grids = [(1, 1, 6 << 20), (1, 3, 28 << 20), (2, 2, 1 << 20), (4, 3, 3 << 20)];
    side_by_side(grids, |(rows, columns, cell_bytes_max)| {
        side_by_side(SHAPES, |shape| {
            fill_and_drain(Weighed::new(rows, columns, cell_bytes_max), &(0..60_000).map(shape).collect::<Vec<_>>());
        });
    });
}

#[test]
fn no_shape_outgrows_its_room_in_the_exact_solver() {
    side_by_side(SHAPES, |shape| fill_and_drain(Weighed::exact(false), &Vec::from_iter((0..60_000).map(shape))));
}

#[test]
fn fleets_claims_and_moves_stay_within_the_exact_solvers_room() {
    side_by_side([2, 20, 5000], |capacity| {
        let (mut cell, count) = (Weighed::exact(true), 40_000);
        let carriers = count / capacity;
        let capacities = || (0..carriers).map(|right| Update::capacity(right, capacity as u32));
        let pairs = || (0..count).map(|i| Update::weighted(i, i % carriers, 10));
        cell.run(&Vec::from_iter(capacities().chain(pairs())));
        let bid = |i: u64| Update::weighted(i, mix(i) % carriers, 10_000 << (mix(!i) % 12));
        cell.run(&Vec::from_iter((0..count).map(bid)));
        cell.reload();
        let mut grid = Weighed::with_weights(2, 2, 1 << 20, true);
        cell.move_to(&mut grid);
        grid.move_to(&mut Weighed::exact(true));

        let (mut booked, claims) = (Weighed::exact(true), pairs().map(|it| Update::claimed_pair(it.src, it.dst, 7)));
        booked.run(&Vec::from_iter(capacities().chain(pairs()).chain(claims)));
        booked.run(&Vec::from_iter(pairs().map(|it| Update::release(it.src, it.dst, 7))));
    });
}

#[test]
fn a_graph_that_one_cell_can_only_just_hold_stays_within_its_room() {
    for (rows, columns) in [(1, 2), (1, 3), (3, 3)] {
        for vertices in [300, 2500, 6000] {
            let edges: Vec<_> = (0..50_000).map(|i| (mix(i) % vertices, mix(!i) % vertices)).collect();
            Weighed::new(rows, columns, 6 << 20).run(&each(Update::insert, edges.iter().copied()));
            fill_and_drain(Weighed::new(rows, columns, 6 << 20), &edges);
        }
    }
}

#[test]
fn ids_that_were_aimed_at_one_row_or_one_cell_stay_within_their_room() {
    for (one_row, one_column) in [(true, false), (false, true), (true, true)] {
        let grid = Weighed::new(3, 3, 6 << 20);
        let aimed = |side, aim: bool| {
            let measure = grid.measure.clone();
            (0..).filter(move |&id| !aim || measure.home(side, id) == CellId(1))
        };
        let edges: Vec<_> = aimed(Side::Left, one_row).zip(aimed(Side::Right, one_column)).take(80_000).collect();
        fill_and_drain(grid, &edges);
    }
}

#[test]
fn weights_capacities_and_as_many_claims_as_a_job_may_have_stay_within_their_room() {
    side_by_side([(1, 1, 6 << 20), (1, 3, 1 << 20), (3, 3, 3 << 20)], |(rows, columns, cell_bytes_max)| {
        for (shape, edge_count) in SHAPES.into_iter().zip([40_000, 300].into_iter().cycle()) {
            let mut grid = Weighed::with_weights(rows, columns, cell_bytes_max, true);
            let weighted = |salt| {
                (0..edge_count).map(shape).map(move |(l, r)| Update::weighted(l, r, 1 + mix(l ^ r ^ salt) as u32 / 2))
            };
            let capacities =
                |capacity| Vec::from_iter((0..edge_count / 2).map(|right| Update::capacity(right, capacity)));
            grid.run(&Vec::from_iter(weighted(0)));
            grid.run(&capacities(3));
            grid.reload();
            for job in 0..6 {
                let claims =
                    (0..grid.measure.claims_per_job_max()).map(|i| shape(mix(u64::from(i) + (job << 32)) % edge_count));
                let claims = claims.map(|(left, right)| Update::claim(left, right + job % 2 * (left % 2), job));
                grid.run(&Vec::from_iter(claims.chain(weighted(job).take(job as usize % 3 * 20_000))));
                grid.reload();
            }
            [0, 1].into_iter().for_each(|capacity| _ = grid.run(&capacities(capacity)));
            grid.run(&each(Update::delete, (0..edge_count).map(shape)));
        }
    });
}

#[test]
fn as_many_members_of_groups_as_a_job_may_have_stay_within_their_room() {
    let shapes = [(1, 1, 12 << 20), (1, 3, 44 << 20), (3, 3, 24 << 20), (0, 0, 0)];
    let cases = shapes.into_iter().flat_map(|shape| [0, 1, 8].map(|every| (shape, every)));
    side_by_side(cases, |((rows, columns, cell_bytes_max), every)| {
        let mut grid =
            if rows == 0 { Weighed::exact(true) } else { Weighed::with_weights(rows, columns, cell_bytes_max, true) };
        let count = u64::from(grid.measure.claims_per_job_max());
        // No claim has an edge, or all have, or all but one of each group.
        let has_edge = |id: &u64| every == 1 || (every == 8 && !id.is_multiple_of(8));
        grid.run(&Vec::from_iter((0..count).filter(has_edge).map(|id| Update::weighted(id, id, 5))));
        for spread in [0, 1, 1] {
            let member = |id: u64| Update::claim(id * spread, id * spread, 7).in_group(id as u32 % 8, mix(id / 8));
            grid.run(&Vec::from_iter((0..count).flat_map(member)));
            grid.reload();
        }
    });
}

/// Every load has a pair and then bids far more for other carriers, so bids take all their quotas.
#[test]
fn floods_of_bids_stay_within_their_room() {
    let shapes = [(1, 1, 2 << 20), (1, 3, 2 << 20), (5, 5, 2 << 20), (7, 9, 1 << 20)];
    let cases = shapes.into_iter().flat_map(|it| [1, 20, 5000].map(|n| (it, n)));
    side_by_side(cases, |((rows, columns, cell_bytes_max), capacity)| {
        let (mut grid, count) = (Weighed::with_weights(rows, columns, cell_bytes_max, true), 10_000);
        let carriers = count / capacity;
        let capacities = (0..carriers).map(|right| Update::capacity(right, capacity as u32));
        grid.run(&Vec::from_iter(capacities.chain((0..count).map(|i| Update::weighted(i, i % carriers, 10)))));
        let bid = |i: u64| Update::weighted(i / 4, mix(i) % carriers, 10_000 << (mix(!i) % 12));
        grid.run(&Vec::from_iter((0..8 * count).map(bid)));
    });
}

/// Each bid ends two pairs and begins one, and all that news goes to the first column.
#[test]
fn bids_whose_news_all_goes_to_one_column_stay_within_their_room() {
    for (columns, capacity) in [(2, 1), (2, 500), (3, 1), (3, 500)] {
        let (mut grid, count) = (Weighed::with_weights(1, columns, 6 << 20, true), 6000);
        let in_column = (0..).filter(|&id| grid.measure.home(Side::Right, id) == CellId(0));
        let carriers = Vec::from_iter(in_column.take(2 * count / capacity));
        let capacities = carriers.iter().map(|&right| Update::capacity(right, capacity as u32));
        let edge =
            |load: usize, place: usize, weight| Update::weighted(load as u64, carriers[place / capacity], weight);
        grid.run(&Vec::from_iter(capacities.chain((0..2 * count).map(|load| edge(load, load, 10)))));
        grid.run(&Vec::from_iter((0..count).map(|load| edge(load, count + load, 1000))));
    }
}

/// The last two shapes are a graph of capacities, and hubs that the old grids keep apart and the new ones put in one row.
#[test]
fn a_moved_graph_fits_its_forecast_and_nearly_fills_it() {
    let measure = |rows| Weighed::new(rows, 1, 0).measure;
    let (old, new) = (measure(5), measure(3));
    let hub = |row| (0..).find(|&id| [&old, &new].map(|it| it.home(Side::Left, id).0) == [row, 0]).unwrap();
    let (hubs, mut graphs) = ([0, 1].map(hub), Vec::from(SHAPES.map(|it| each(Update::insert, (0..40_000).map(it)))));
    graphs.push(Vec::from_iter((0..30_000).map(|right| Update::capacity(right, 2))));
    graphs.push(each(Update::insert, (0..40_000).map(|i| (hubs[i as usize % 2], i))));
    side_by_side(graphs.iter().enumerate(), |(shape, graph)| {
        for (from, to) in [((1, 1), (2, 2)), ((1, 3), (1, 3)), ((5, 2), (3, 5)), ((5, 2), (1, 2))] {
            let [mut old, mut new] = [from, to].map(|it| Weighed::with_weights(it.0, it.1, 1 << 20, shape % 2 == 1));
            old.run(graph);
            let ratio = old.move_to(&mut new) as f64 / new.outcome.cell_bytes as f64;
            assert!(ratio < 1.15, "shape {shape}, from {from:?} to {to:?}: {ratio}");
        }
    });
}

#[test]
fn with_real_charges_a_cell_of_gigabytes_is_charged_what_a_small_one_is_and_keeps_to_it() {
    side_by_side(SHAPES, |shape| {
        let grid = |bytes| Weighed::of(Weighed::new(2, 2, bytes).measure.with_real_charges(true));
        let (edges, [mut small, mut large]) = (Vec::from_iter((0..30_000).map(shape)), [256 << 20, 4 << 30].map(grid));
        for grid in [&mut small, &mut large] {
            grid.run(&each(Update::insert, edges.iter().copied()));
            grid.rest();
        }
        assert_eq!([large.outcome.cell_bytes, large.weighed_bytes], [small.outcome.cell_bytes, small.weighed_bytes]);
        fill_and_drain(grid(4 << 30), &edges);
    });
}

/// Whatever a cell has, it and the requests that would take the rest of one side's slots are charged more than its room.
#[test]
fn with_real_charges_a_cell_is_still_full_before_its_slots_run_out() {
    for cell_bytes_max in [400 << 20, 600 << 20, 1 << 30, 4 << 30, 64 << 30] {
        let measure = Weighed::new(1, 1, cell_bytes_max).measure.with_real_charges(true);
        let mut reserved = [0];
        measure.reserve(&each(Update::insert, (0..1 << 12).map(|right| (0, right))), &mut reserved);
        for parts in 0..=16 {
            let count: u64 = (parts << 20).max(1);
            let need = measure.typical_need(count, [1, count]).unwrap();
            let bytes = need.reservation_bytes(reserved[0] * ((16 - parts) << 8));
            assert!(bytes > cell_bytes_max, "{bytes} of {cell_bytes_max} with {count} carriers");
        }
    }
}

/// A cell can number 2^24 vertices of a side. Only the price of a record keeps it from being given more.
#[test]
fn a_forecast_for_a_cell_of_gigabytes_passes_its_room_before_its_slots_run_out() {
    let (mut old, mut new) = (Weighed::new(1, 3, 40 << 20), Weighed::new(1, 1, 4 << 30));
    old.run(&each(Update::insert, (0..1 << 14).map(|i| (i % 10, i))));
    assert!(old.move_to(&mut new) << 10 > 4 << 30);
}

#[test]
fn a_usage_probe_charges_little_more_than_their_links_for_edges_among_known_vertices() {
    for (rows, columns) in [(1, 1), (1, 3), (2, 2)] {
        let (mut grid, edge) = (Weighed::new(rows, columns, 6 << 20), |i: u64| (mix(i) % 3000, mix(!i) % 3000));
        grid.run(&each(Update::insert, (0..50_000).map(edge)));
        grid.run(&each(Update::insert, (25_000..75_000).map(edge)));
        assert!(grid.weighed_bytes <= grid.outcome.cell_bytes + 8192, "{} for {:?}", grid.weighed_bytes, grid.outcome);
    }
}

#[test]
fn memory_stays_flat_when_ids_never_repeat() {
    let (mut grid, mut workload) = (Weighed::new(2, 2, 3 << 20), Workload::wide(20_000, 1).with_hub(None));
    grid.run(&workload.load(usize::MAX));
    let mut rooms = (0..100).map(|_| grid.run(&workload.stream(4000)));
    let early = rooms.by_ref().take(20).max().unwrap();
    assert!(rooms.all(|room| room < early + early / 20));
}

#[test]
fn storms_in_a_stream_stay_within_their_room() {
    for (rows, columns) in [(1, 3), (2, 2), (2, 3), (5, 5)] {
        let mut grid = Weighed::new(rows, columns, 3 << 20);
        let edge = |i: u64| (mix(i) % 40_000, mix(!i) % 40_000);
        grid.run(&each(Update::insert, (0..150_000).map(edge)));
        for (round, deleted) in (0..).zip([3000, 30_000, 100_000]) {
            let fresh = |job: u64| (0..1200).map(move |i| edge((3 * round + job + 200) * 1200 + i));
            (0..3).for_each(|job| _ = grid.run(&each(Update::insert, fresh(job))));
            grid.run(&each(Update::delete, (0..deleted).map(edge)));
            grid.run(&each(Update::insert, (0..deleted).map(edge)));
        }
    }
}

/// Every pair is deleted twice over, so the news and the samples take all their quotas.
#[test]
fn storms_that_are_too_much_for_one_pass_stay_within_their_room() {
    for (rows, columns) in [(1, 3), (2, 2), (2, 3)] {
        let (mut grid, count) = (Weighed::new(rows, columns, 3 << 20), 25_000 * u64::from(rows * columns));
        let pairs = |shift| (0..count).map(move |i| (i, (i + shift) % count));
        [0, 1].into_iter().for_each(|shift| _ = grid.run(&each(Update::insert, pairs(shift))));
        [0, 1].into_iter().for_each(|shift| _ = grid.run(&each(Update::delete, pairs(shift))));
    }
}

#[test]
fn small_clusters_hold_what_they_must() {
    let quota_bytes = 28 << 20;
    let mut three = Weighed::new(1, 3, quota_bytes);
    assert!(three.outcome.cell_bytes < 1 << 20);
    for batch in [0..200_000, 200_000..400_000, 400_000..600_000] {
        assert!(three.run(&each(Update::insert, batch.map(|i| (i, i)))) < quota_bytes - (4 << 20));
    }
    let mut one = Weighed::new(1, 1, quota_bytes);
    one.run(&Workload::dense(300_000, 1).load(usize::MAX));
    assert!(one.run(&each(Update::insert, (0..200_000).map(|i| (i, i)))) < quota_bytes - (2 << 20));
}

/// Small blocks leave holes in the heap when some of them are freed. Those stay resident, and no count of bytes shows them.
#[test]
fn fleets_are_kept_in_few_large_blocks() {
    let setup = Setup { seed: 1, grid: Grid::new(1, 1), cell_bytes_max: 64 << 20, epsilon_thousandths: 100 };
    let mut cell = matching(setup).new_cell(CellId(0));
    let capacities = Vec::from_iter((0..100_000).map(|id| Update::capacity(id, 3)));
    let counted = measure(|| cell.apply(&capacities));
    assert!(counted.bytes_current / counted.count_current > 2 << 10, "{counted:?}");
}

#[test]
fn deadlines_take_no_more_than_is_reserved_and_give_it_back() {
    let (mut grid, mut moved) = (Weighed::new(2, 2, 44 << 20), Weighed::new(1, 3, 44 << 20));
    let claim_count = u64::from(grid.measure.claims_per_job_max());
    grid.run(&Vec::from_iter((0..claim_count).map(|id| Update::insert(id, id))));
    grid.rest();
    let before_bytes = grid.outcome.cell_bytes;
    grid.run(&Vec::from_iter((0..claim_count).map(|id| Update::claim(id, id, 7).lasting(900))));
    for op in [Op::RetireLeft, Op::ExpireRight, Op::Block] {
        let deadline = |at| Update::on_edge(op, mix(at), u64::from(op == Op::Block)).lasting(1 + (at % 1000) as u32);
        grid.run(&Vec::from_iter((0..100_000).map(deadline)));
    }
    grid.reload();
    grid.move_to(&mut moved);
    assert!(grid.outcome.cell_bytes > before_bytes + (3 << 20));
    (1..=10).for_each(|tenth| _ = grid.run(&[Update::time(100 * tenth)]));
    grid.rest();
    assert!(grid.outcome.cell_bytes <= before_bytes, "{} of {before_bytes}", grid.outcome.cell_bytes);
    grid.reload();
}

/// Its last job with updates may reach its bound, so that only the room is a reason for another.
#[test]
fn a_graph_that_has_shrunk_gives_its_room_back_before_it_rests() {
    side_by_side([85_000, 60_000, 20_000], |batch_len| {
        let (mut grid, coin) = (Checked::with_weights(setup(1, (1, 3), ROOMY), true), Coin::new(1));
        let edge = |at: u64| Update::weighted(coin.below(at, 100), at / 3, 1 + at as u32 % 2);
        let bytes_at_rest = |updates: Vec<Update>| {
            let mut last = updates.chunks(batch_len).map(|some| grid.run(some)).last().unwrap();
            while last.outcome.unfinished {
                last = grid.run(&[]);
            }
            last.outcome.cell_bytes
        };
        let capacities = |capacity| Vec::from_iter((1_000_000..1_085_000).map(|it| Update::capacity(it, capacity)));
        let [before, grown, after] =
            [Vec::from_iter((0..9000).map(edge)), capacities(2), capacities(1)].map(bytes_at_rest);
        assert!(grown > 2 * before && after <= before + before / 8, "{batch_len}: {before}, {grown}, {after}");
    });
}

/// Other loads trade meanwhile, so that the surplus is not alone in the messages.
#[test]
fn fleets_that_lose_most_of_their_places_in_a_busy_batch_stay_within_their_room() {
    side_by_side([(1, 1, 1), (1, 3, 1), (1, 3, 7), (2, 2, 1), (3, 3, 7)], |(rows, columns, fleets)| {
        let mut grid = Weighed::with_weights(rows, columns, 3 << 20, true);
        let capacities = |places| (0..fleets).map(move |fleet| Update::capacity(fleet, places));
        let bid = |load: u64, carrier| Update::weighted(load, carrier, 1 + (mix(load ^ carrier) % 1000) as u32);
        grid.run(&Vec::from_iter((0..30_000).map(|load| bid(load, load % fleets)).chain(capacities(30_000))));
        (0..10).for_each(|_| _ = grid.run(&[]));
        let rivals = (0..10_000).map(|load| bid(load * 3, 10 + load / 2));
        grid.run(&Vec::from_iter(rivals.chain(capacities(100))));
    });
}
