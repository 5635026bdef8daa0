//! The store against a plain list, through crashes at any point and through arbitrary damage.

use fastrand::Rng;
use roundhouse_sim_machine::SimDisk;

use super::*;

fn draw_records(rng: &mut Rng) -> Vec<Bytes> {
    (0..rng.usize(0..5)).map(|_| (0..rng.usize(8..300)).map(|_| rng.u8(..)).collect()).collect()
}

fn append(store: &Store, first: usize, records: &[Bytes]) -> io::Result<()> {
    store.append(first as u64, &Vec::from_iter(records.iter().map(|record| [record.slice(..3), record.slice(3..)])))
}

#[test]
fn a_crash_keeps_what_was_synced_and_never_looks_like_damage() {
    for seed in 0..300 {
        let (mut rng, disk) = (Rng::with_seed(seed), SimDisk::new(seed));
        // The log before and after the write that was under way, and the first record that is needed.
        let (mut before, mut after, mut needed) = (Vec::new(), Vec::new(), 0);
        for life in 0..10 {
            let store = Store::open(disk.mount(), life, needed as u64).unwrap();
            let found = (needed as u64..).map_while(|index| store.read(index).ok());
            let found: Vec<_> = after[..needed].iter().cloned().chain(found).collect();
            assert!(found == before || after.starts_with(&found), "seed {seed}");
            assert!(
                found.len() >= before.iter().zip(&after).take_while(|(old, new)| old == new).count(),
                "seed {seed}"
            );
            assert!(found.len() as u64 >= store.extent().synced_end, "seed {seed}");

            after = found;
            disk.lose_power_after(rng.u64(..40));
            let mut outcome = Ok(());
            while outcome.is_ok() {
                before = after.clone();
                let first = if rng.u8(..4) == 0 { rng.usize(needed..=after.len()) } else { after.len() };
                after.splice(first.., draw_records(&mut rng));
                outcome = append(&store, first, &after[first..]);
                if outcome.is_ok() && rng.u8(..4) == 0 {
                    (before, needed) = (after.clone(), rng.usize(needed..=after.len()));
                    store.purge(needed as u64);
                }
                outcome = outcome.and_then(|()| if rng.bool() { store.sweep() } else { Ok(()) });
            }
            disk.lose_power();
        }
    }
}

#[test]
fn damage_costs_only_the_records_that_it_touches() {
    for seed in 0..300 {
        let (mut rng, disk) = (Rng::with_seed(seed), SimDisk::new(seed));
        let (store, mut written) = (Store::open(disk.mount(), seed, 0).unwrap(), Vec::new());
        for _ in 0..20 {
            let records = draw_records(&mut rng);
            append(&store, written.len(), &records).unwrap();
            written.extend(records);
        }
        let flips = rng.usize(1..10);
        (0..flips).for_each(|_| drop(disk.corrupt(|_| true)));

        let store = Store::open(disk.mount(), seed, 0).unwrap();
        let found: Vec<_> =
            (0..).zip(&written).filter_map(|(at, wanted)| Some((store.read(at).ok()?, wanted))).collect();
        assert!(found.iter().all(|(record, wanted)| record == *wanted), "seed {seed}");
        assert!(found.len() + flips >= written.len(), "seed {seed}");
    }
}
