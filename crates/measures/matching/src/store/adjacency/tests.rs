//! An adjacency against a plain set.

use std::collections::BTreeSet;

use roundhouse_model::Coin;

use roundhouse_rounds::{Coverage, Loader, Saver, Stripes};

use super::*;
use crate::store::changes::{Packer, Striped, Unpacker};

#[test]
fn links_are_what_a_set_would_hold_at_every_degree() {
    let (mut adjacency, mut model, coin) = (Adjacency::default(), BTreeSet::new(), Coin::new(1));
    (0..4096).for_each(|_| adjacency.add_slot());
    for (round, inserts_in_10) in (0..).zip([10, 7, 1, 0, 9, 0, 0, 0, 6]) {
        for coin in (0..60_000).map(|at| coin.with(round).with(at)) {
            let slot = 2 * coin.below(0, 1 << coin.below(1, 12)) as Slot;
            let neighbour = 2 * coin.below(2, 2 + 4000 / u64::from(slot + 2)) as Slot;
            assert_eq!(adjacency.link(slot, neighbour).is_some(), model.contains(&(slot, neighbour)));
            if coin.below(3, 10) >= inserts_in_10 {
                assert_eq!(adjacency.remove(slot, neighbour).is_some(), model.remove(&(slot, neighbour)));
            } else if model.insert((slot, neighbour)) {
                adjacency.add(slot, neighbour, 7);
            }
        }
        adjacency.clear(2 * round as Slot);
        model.retain(|&(slot, _)| slot != 2 * round as Slot);
        check(&adjacency, &model);
    }
    adjacency.renumber(|slot| slot % 2 == 1, |slot| slot / 2, |neighbour| neighbour / 2);
    let mut model = model.iter().map(|&(slot, neighbour)| (slot / 2, neighbour / 2)).collect();
    check(&adjacency, &model);
    while let Some((slot, neighbour)) = model.pop_first() {
        assert!(adjacency.remove(slot, neighbour).is_some());
    }
    assert_eq!((adjacency.lone_count(), adjacency.list_count()), (0, 0));
}

#[test]
fn no_list_takes_more_than_it_is_charged() {
    assert!((2..=LIST_LEN_MAX).all(|len| (len + 1..=(5 * len + 2) / 4).contains(&(1 + ROOMS[slab_for(len)]))));
}

fn check(adjacency: &Adjacency<u32>, expected: &BTreeSet<(Slot, Slot)>) {
    let slots = 0..adjacency.slots();
    let mut found: Vec<_> =
        slots.clone().flat_map(|slot| adjacency.links(slot).map(move |link| (slot, link.neighbour()))).collect();
    found.sort_unstable();
    assert!(found.iter().eq(expected));
    assert!(
        slots
            .into_iter()
            .all(|slot| adjacency.degree(slot) == adjacency.links(slot).filter(|link| link.weight() == 7).count())
    );
    assert!(adjacency.hubs.has_full_leaves());
}

fn saved(adjacency: &Adjacency<u32>) -> Vec<u8> {
    increment(adjacency, Stripes::ALL)
}

fn increment(adjacency: &Adjacency<u32>, stripes: Stripes) -> Vec<u8> {
    let mut bytes = Vec::new();
    let mut saver = Saver::new(&mut bytes, *b"sample/1").unwrap();
    let mut packer = Packer::new(&mut saver);
    adjacency.save(stripes, &mut packer).unwrap();
    packer.finish().unwrap();
    saver.finish().unwrap();
    bytes
}

/// Its leaves lie elsewhere in their slabs, and so move differently when others go.
#[test]
fn a_reloaded_copy_of_many_hubs_goes_on_as_the_live_one_does() {
    const SLOTS: u64 = 4096;
    let (mut copies, mut model) = ([Adjacency::default(), Adjacency::default()], BTreeSet::new());
    copies.iter_mut().for_each(|copy| (0..SLOTS).for_each(|_| copy.add_slot()));
    for (round, inserts_in_10) in (0..).zip([10, 9, 3, 1, 8, 0, 0, 10, 2, 5]) {
        for coin in (0..60_000).map(|at| Coin::new(2).with(round).with(at)) {
            let slot = 2 * coin.below(0, 48);
            let (slot, neighbour) = (slot as Slot, 2 * coin.below(1, 250 + 18 * slot) as Slot);
            if coin.below(2, 20_000) == 0 {
                copies.iter_mut().for_each(|copy| copy.clear(slot));
                model.retain(|&(of, _)| of != slot);
            } else if coin.below(3, 10) >= inserts_in_10 {
                let was_there = model.remove(&(slot, neighbour));
                assert!(copies.iter_mut().all(|copy| copy.remove(slot, neighbour).is_some() == was_there));
            } else if model.insert((slot, neighbour)) {
                copies.iter_mut().for_each(|copy| copy.add(slot, neighbour, 7));
            }
        }
        // Neighbours keep their order, and the floors of their leaves become exact.
        if round % 3 == 2 {
            copies.iter_mut().for_each(|copy| copy.renumber(|_| false, |slot| slot, |neighbour| neighbour));
        }
        copies.iter().for_each(|copy| check(copy, &model));
        let bytes = saved(&copies[0]);
        assert!(bytes == saved(&copies[1]), "round {round}");
        let mut stream = &bytes[..];
        copies[1] = Adjacency::default();
        let slots = copies[0].slots();
        copies[1].begin_loading(slots);
        copies[1].load(&mut Unpacker::new(&mut Loader::new(&mut stream, *b"sample/1").unwrap())).unwrap();
    }
}

/// What these increments load as. The newest comes last.
fn loaded(slots: Slot, increments: &[(Stripes, Vec<u8>)]) -> Adjacency<u32> {
    loaded_into(Adjacency::default(), slots, increments)
}

fn loaded_into(mut adjacency: Adjacency<u32>, slots: Slot, increments: &[(Stripes, Vec<u8>)]) -> Adjacency<u32> {
    let mut coverage = Coverage::default();
    adjacency.begin_loading(slots);
    for (stripes, bytes) in increments.iter().rev() {
        adjacency.load(&mut Unpacker::new(&mut Loader::new(&mut &bytes[..], *b"sample/1").unwrap())).unwrap();
        if coverage.add(*stripes) {
            break;
        }
    }
    assert_eq!(adjacency.loaded_count(), slots.into());
    adjacency.forget_changes();
    adjacency
}

/// Lists grow into hubs, shrink to nothing, and are renumbered, while one copy is loaded anew after every increment.
#[test]
fn patches_load_as_the_lists_that_they_were_made_of() {
    const SLOTS: Slot = 512;
    let (mut copies, mut increments) = ([Adjacency::default(), Adjacency::default()], Vec::new());
    copies.iter_mut().for_each(|copy| (0..SLOTS).for_each(|_| copy.add_slot()));
    for round in 0..240 {
        let inserts_in_10 = [9, 5, 0, 3][round as usize / 30 % 4];
        for coin in (0..4 << (round % 12)).map(|at| Coin::new(3).with(round).with(at)) {
            let rank = coin.below(0, 1 << coin.below(1, 10));
            let (slot, neighbour) = ((rank * 67) as Slot % SLOTS, coin.below(2, 3 + 600 / (rank + 1)) as Slot);
            for copy in &mut copies {
                match (coin.below(3, 10) < inserts_in_10, copy.link(slot, neighbour)) {
                    _ if coin.below(4, 5_000) == 0 => copy.clear(slot),
                    (true, None) => copy.add(slot, neighbour, round as u32),
                    (true, Some(link)) => copy.link_mut(slot, neighbour).unwrap().set_paired(!link.is_paired()),
                    (false, _) => _ = copy.remove(slot, neighbour),
                }
            }
        }
        if round % 50 == 49 {
            copies.iter_mut().for_each(|copy| copy.renumber(|_| false, |slot| slot, |neighbour| neighbour + 1));
        }
        let stripes = Stripes::in_turn(round as u8, if round == 0 { 1 } else { 8 });
        increments.push((stripes, increment(&copies[0], stripes)));
        assert!(increment(&copies[1], stripes) == increments[round as usize].1, "round {round}");
        copies[0].forget_changes();
        copies[1] = loaded(SLOTS, &increments);
        assert!(saved(&copies[0]) == saved(&copies[1]), "round {round}");
    }
}

#[test]
fn an_update_costs_an_increment_a_few_bytes_however_long_its_list_is() {
    let mut adjacency = Adjacency::default();
    for slot in 0..64 {
        adjacency.add_slot();
        (0..100).for_each(|neighbour| adjacency.add(slot, 100_000 + neighbour, 7));
    }
    adjacency.forget_changes();
    let others = Stripes::in_turn(1, 2);
    let fixed_len = increment(&adjacency, others).len();
    (0..32).for_each(|slot| adjacency.add(slot, 200_000, 7));
    (32..64).for_each(|slot| _ = adjacency.remove(slot, 100_050));
    assert!(increment(&adjacency, others).len() <= fixed_len + 64 * 11);
}

/// Both ends of the edges among so many vertices a side. The second is a mirror.
fn sides(slots: Slot) -> [Adjacency<u32>; 2] {
    let mut sides = [Adjacency::default(), Adjacency::default()];
    sides[1].make_mirror();
    sides.iter_mut().for_each(|side| (0..slots).for_each(|_| side.add_slot()));
    sides
}

fn all_links(adjacency: &Adjacency<u32>) -> Vec<(Slot, u32, u32)> {
    let of = |slot| adjacency.links(slot).map(move |link| (slot, link.saved(), link.weight()));
    (0..adjacency.slots()).flat_map(of).collect()
}

/// Lists at both ends grow into hubs and shrink, and pairs and weights of all sizes change. One copy is loaded anew each time.
#[test]
fn a_mirror_loads_with_the_links_that_it_had_in_their_order() {
    const SLOTS: Slot = 1024;
    let (mut copies, mut increments) = ([sides(SLOTS), sides(SLOTS)], [Vec::new(), Vec::new()]);
    let mut hub_counts = [0; 2];
    for round in 0..200 {
        let inserts_in_10 = [9, 5, 0, 3][round as usize / 25 % 4];
        for coin in (0..8 << (round % 12)).map(|at| Coin::new(4).with(round).with(at)) {
            let ends = [0, 1].map(|side| (coin.below(side, 1 << coin.below(side + 2, 11)) * 67) as Slot % SLOTS);
            let weight = (coin.toss(4) as u32) >> (ends[0] % 32);
            for (side, adjacency) in copies.iter_mut().flat_map(|copy| copy.iter_mut().enumerate()) {
                let (slot, neighbour) = (ends[side], ends[1 - side]);
                match (coin.below(5, 10) < inserts_in_10, adjacency.link(slot, neighbour)) {
                    (true, None) => adjacency.add(slot, neighbour, weight),
                    (true, Some(_)) if weight % 2 == 0 => adjacency.link_mut(slot, neighbour).unwrap().weight = weight,
                    (true, Some(link)) => adjacency.link_mut(slot, neighbour).unwrap().set_paired(!link.is_paired()),
                    (false, _) => _ = adjacency.remove(slot, neighbour),
                }
            }
        }
        let stripes = Stripes::in_turn(round as u8, if round == 0 { 1 } else { 8 });
        for side in 0..2 {
            increments[side].push((stripes, increment(&copies[0][side], stripes)));
            assert!(increment(&copies[1][side], stripes) == increments[side][round as usize].1, "round {round}");
            copies[0][side].forget_changes();
            hub_counts[side] += copies[0][side].hubs.count();
        }
        let [loads, carriers] = sides(0);
        let (loads, mut carriers) =
            (loaded_into(loads, SLOTS, &increments[0]), loaded_into(carriers, SLOTS, &increments[1]));
        carriers.fill_blanks(&loads).unwrap();
        copies[1] = [loads, carriers];
        assert!(copies[0].each_ref().map(all_links) == copies[1].each_ref().map(all_links), "round {round}");
    }
    assert!(hub_counts.iter().all(|&count| count > 0));
}

#[test]
fn a_mirror_does_not_load_beside_other_edges() {
    for (neighbours, is_sound) in [(&[1, 2][..], true), (&[1], false), (&[1, 3], false), (&[1, 2, 9], false)] {
        let [mut loads, mut carriers] = sides(4);
        [1, 2].into_iter().for_each(|slot| carriers.add(slot, 0, 7));
        neighbours.iter().for_each(|&neighbour| loads.add(0, neighbour, 7));
        let [_, empty] = sides(0);
        let mut carriers = loaded_into(empty, 4, &[(Stripes::ALL, saved(&carriers))]);
        assert_eq!(carriers.fill_blanks(&loads).is_ok(), is_sound, "{neighbours:?}");
    }
}

/// In plain bytes at both ends it took fourteen.
#[test]
fn a_priced_edge_is_saved_in_under_six_bytes() {
    const SLOTS: Slot = 50_000;
    let mut sides = sides(SLOTS);
    for coin in (0..17 * u64::from(SLOTS)).map(|at| Coin::new(5).with(at)) {
        let [load, carrier] = [0, 1].map(|side| coin.below(side, SLOTS.into()) as Slot);
        if sides[0].link(load, carrier).is_none() {
            sides[0].add(load, carrier, 10_000 + coin.below(2, 4_000) as u32);
            sides[1].add(carrier, load, 10_000 + coin.below(2, 4_000) as u32);
        }
    }
    let bytes = sides.iter().map(|side| saved(side).len() as u64).sum::<u64>();
    assert!(bytes < 6 * sides[0].link_count(), "{bytes}");
}
