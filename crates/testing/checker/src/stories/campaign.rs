//! The runs that make up a campaign.

use std::cmp::Reverse;

use anyhow::Result;

use super::{Run, Story};

/// Every story, on clusters of 1 to 36 nodes, with and without twins and a slow network. A run's seed comes from its
/// place, so new ones go at the end. Runs of over 60 s are there so that batches expire and the log is cut.
const CAMPAIGN: &[&str] = &[
    "chaos --nodes 5 --seconds 110 -- --checkpoint-every 256KiB",
    "full --nodes 3",
    "chaos --nodes 3 --seconds 80 -- --checkpoint-every 256KiB --twins off",
    "chaos --nodes 16 --seconds 70 -- --checkpoint-every 1MiB --twins on",
    "chaos --nodes 9 --seconds 70 -- --checkpoint-every 256KiB --twins off --round-delay 30ms",
    "lost-for-good --nodes 9 --seconds 20 -- --checkpoint-every 256KiB",
    "chaos --nodes 3 --seconds 60 -- --twins on --round-delay 150ms",
    "repeat --nodes 9 --seconds 30 -- --checkpoint-every 256KiB --twins off --round-delay 20ms",
    "repeat --nodes 5 --seconds 30 -- --twins on --round-delay 20ms",
    "old-disk --nodes 3 --seconds 60 -- --checkpoint-every 256KiB",
    "old-disk --nodes 16 --seconds 20",
    "full --nodes 1",
    "hub --nodes 5",
    "crowd --nodes 3 --seconds 20",
    "chaos --nodes 1 --seconds 30 -- --checkpoint-every 256KiB",
    "crowd --nodes 1 --seconds 10",
    "absence --nodes 5 --seconds 70 -- --checkpoint-every 256KiB",
    "chaos --nodes 5 --seconds 90 --side 120000 -- --checkpoint-every 1MiB",
    "every-disk --nodes 9 --seconds 15 --side 120000 -- --checkpoint-every 1MiB",
    "every-disk --nodes 3 --seconds 15 --side 120000",
    "full-of-hub --nodes 3",
    "full-of-block --nodes 1",
    "full --nodes 5 -- --twins on",
    "frenzy --nodes 3 --seconds 60 -- --checkpoint-every 256KiB",
    "frenzy --nodes 9 --seconds 60 --side 30000 -- --checkpoint-every 256KiB",
    "frenzy --nodes 5 --seconds 36 -- --checkpoint-every 256KiB --manual-batches",
    "one-out --nodes 9",
    "one-out --nodes 3",
    "cornered --nodes 3 --seconds 10",
    "throng --nodes 3 --seconds 50",
    "full --nodes 3 -- --manual-batches",
    "chaos --nodes 9 --seconds 50 --depots 7000 -- --checkpoint-every 1MiB",
    "repeat --nodes 16 --seconds 16 --depots 6000 -- --checkpoint-every 256KiB",
    "full-of-routes --nodes 3",
    "frenzy --nodes 3 --seconds 24 --depots 4096",
    "members --nodes 5 --seconds 30 -- --checkpoint-every 256KiB",
    "repeat --nodes 16 --seconds 50 --storms 600000 -- --checkpoint-every 1MiB --twins off --round-delay 20ms",
    "repeat --nodes 5 --seconds 30 --storms 120000 -- --twins on --round-delay 20ms",
    "repeat --nodes 16 --seconds 16 --worlds 800000 -- --checkpoint-every 1MiB",
    "frenzy --nodes 24 --seconds 48 --storms 600000 -- --checkpoint-every 1MiB",
    "chaos --nodes 36 --seconds 50 --storms 400000 -- --twins off --round-delay 30ms",
    "frenzy --nodes 5 --seconds 36 --storms 180000",
    "members --nodes 16 --seconds 20 --storms 300000 -- --checkpoint-every 1MiB",
    "chaos --nodes 16 --seconds 40 --worlds 800000 -- --checkpoint-every 1MiB",
    "backups --nodes 9 --seconds 45 --storms 300000 -- --checkpoint-every 1MiB",
    "backups --nodes 3 --seconds 25 --keys -- --checkpoint-every 256KiB",
    "frenzy --nodes 9 --seconds 36 --keys -- --checkpoint-every 256KiB",
    "chaos --nodes 5 --seconds 40 --keys -- --manual-batches",
    "forced --nodes 3 --seconds 20",
    "forced --nodes 9 --seconds 20",
    "at-rest --nodes 17",
    "at-rest --nodes 24 -- --twins off",
    "lasting-cuts --nodes 9 --seconds 240",
    "lasting-cuts --nodes 20 --seconds 120 --storms 300000 -- --checkpoint-every 1MiB --twins off",
    "odd-starts --nodes 3",
    "great-batches --nodes 1 --seconds 40",
    "great-batches --nodes 3 --seconds 48",
    "great-batches --nodes 5 --seconds 40 --storms 400000",
    "great-batches --nodes 9 --seconds 40 --storms 600000 --worlds 200000",
    "great-batches --nodes 16 --seconds 40 --storms 1000000 --worlds 400000",
    "queue --nodes 5 --seconds 60 -- --round-delay 20ms",
    "queue --nodes 9 --seconds 10 -- --round-delay 150ms",
    "chaos --nodes 5 --seconds 40 -- --batch-pause 700ms",
    "frenzy --nodes 3 --seconds 24 -- --batch-pause 20ms",
    "chaos --nodes 5 --seconds 30 --storms 120000 -- --epsilon 0.001 --log-max 8MiB",
    "full --nodes 1 -- --memory 24MiB",
    "cornered --nodes 3 --seconds 10 -- --memory 32MiB",
    "full --nodes 3 -- --twins on",
    "hub --nodes 9 --storms 300000 -- --round-delay 150ms",
    "chaos --nodes 3 --seconds 60 --loads 90 -- --checkpoint-every 256KiB",
    "chaos --nodes 9 --seconds 70 --loads 3000 --spread-from 20000 -- --checkpoint-every 256KiB --round-delay 30ms",
    "frenzy --nodes 5 --seconds 48 --loads 3000 --spread-from 20000 -- --checkpoint-every 256KiB",
    "frenzy --nodes 9 --seconds 36 --loads 600 -- --checkpoint-every 256KiB --manual-batches",
    "old-disk --nodes 3 --seconds 40 --loads 600 --keys",
    "every-disk --nodes 9 --seconds 10 --loads 3000 --spread-from 20000 -- --checkpoint-every 256KiB",
    "zones --nodes 9 --seconds 10 --loads 3000 --spread-from 20000 -- --zones 3 --checkpoint-every 256KiB",
    "zones --nodes 20 --seconds 5 --loads 600 --storms 300000 -- --zones 4 --replicas 1",
    "grow --nodes 3 --seconds 60 --loads 3000 --spread-from 20000 -- --checkpoint-every 256KiB",
    "grow --nodes 3 --seconds 40 --loads 60000 --spread-from 1000000",
    "full --nodes 3 --loads 600",
    "repeat-booked --nodes 9 --seconds 36 --loads 20000 -- --checkpoint-every 256KiB --replicas 1 --round-delay 20ms",
    "full-of-graphs --nodes 3",
    "outgrown --nodes 3 --loads 600",
    "stripped --nodes 3 --seconds 10 --loads 600",
    "new-hub --nodes 3",
    "outbid --nodes 3",
    "imports --nodes 3 --loads 90 -- --round-delay 150ms",
    "namesakes --nodes 3",
    "lost-in-growth --nodes 3 --side 300 --depots 0",
    "two-moves --nodes 3 --depots 0 -- --round-delay 80ms",
    "hubs-meet --nodes 4 -- --memory 192MiB",
    "large-nodes --nodes 1 --seconds 600 -- --memory 1GiB",
    "failed-reads --nodes 1 --seconds 50",
    "failed-reads --nodes 3 --seconds 50",
    "hung-syncs --nodes 3 --seconds 40 -- --checkpoint-every 16KiB",
    "foreign-disk --nodes 3",
    "salvage --nodes 4 --seconds 15 -- --checkpoint-every 256KiB",
    "forced-twice --nodes 3 -- --checkpoint-every 4KiB",
    "backup-of-newcomer --nodes 3",
    "offers --nodes 3 --seconds 60",
    "offers --nodes 5 --seconds 60 --spread-from 20000",
    "stragglers --nodes 3 --seconds 60",
    "stragglers --nodes 5 --seconds 60 --loads 90 -- --round-delay 30ms",
    "full-disks --nodes 3 --seconds 90 --loads 600 -- --checkpoint-every 64KiB",
    "full-disks --nodes 5 --seconds 90 --loads 3000 --spread-from 20000 --keys -- --checkpoint-every 256KiB",
    "full-disks --nodes 1 --seconds 50 --loads 90 -- --checkpoint-every 64KiB",
    "failed-syncs --nodes 3 --seconds 90 --loads 90 -- --checkpoint-every 64KiB",
    "failed-syncs --nodes 1 --seconds 40 -- --checkpoint-every 64KiB",
    "power-cuts --nodes 3 --seconds 80 --loads 600 -- --checkpoint-every 64KiB",
    "power-cuts --nodes 9 --seconds 70 --loads 3000 --spread-from 20000 -- --checkpoint-every 256KiB",
    "power-cuts --nodes 1 --seconds 40 --loads 90 -- --checkpoint-every 64KiB",
    "dead-log-node --nodes 5 --seconds 150",
    "dead-log-node --nodes 18 --loads 300 --seconds 150 -- --zones 3",
    "lost-voter --nodes 5 --seconds 40",
    "lost-voter --nodes 9 --seconds 40 -- --zones 3",
    "half-dead --nodes 3 --seconds 50",
    "half-dead --nodes 9 --seconds 50",
    "stalls --nodes 5 --seconds 150",
    "stalls --nodes 9 --seconds 180",
    "upgrade --nodes 3 --loads 90",
    "upgrade --nodes 9 --loads 600",
    "chaos --nodes 3 --seconds 70 --loads 600 --rides -- --checkpoint-every 256KiB",
    "frenzy --nodes 9 --seconds 48 --loads 3000 --rides --spread-from 20000 -- --checkpoint-every 256KiB",
    "frenzy --nodes 5 --seconds 36 --loads 3000 --rides --spread-from 20000 -- --manual-batches",
    "grow --nodes 3 --seconds 40 --loads 3000 --rides --spread-from 20000",
    "full-of-routes --nodes 3 --loads 3000 --rides",
    "power-cuts --nodes 5 --seconds 50 --loads 3000 --rides --spread-from 20000 -- --checkpoint-every 256KiB",
    "upgrade --nodes 5 --seconds 40 --loads 3000 --rides",
    "full --nodes 3 --loads 600 --rides",
    "full --nodes 3 --loads 3000 --rides",
    "forced-behind --nodes 5 --seconds 15 -- --checkpoint-every 4KiB",
    "grow --nodes 3 --seconds 40 --loads 60000 --spread-from 20000 -- --memory 4GiB --cores 4",
    "chaos --nodes 9 --seconds 50 --side 120000 --spread-from 20000 -- --memory 4GiB --cores 4",
    "own-disks --nodes 3 -- --memory 512MiB",
    "own-disks --nodes 5 -- --memory 2GiB",
    "large-nodes --nodes 3 --seconds 600 -- --memory 640MiB --cores 1",
    "chaos --nodes 3 --seconds 40 --loads 600 --freight -- --checkpoint-every 256KiB",
];

/// The runs of the whole campaign. Each has its own seed, made from this one, and clients that subscribe and speak Arrow.
///
/// The upgrades need a `next_binary`, and are left out without one.
pub fn campaign(seed: u64, next_binary: Option<String>) -> Result<Vec<Run>> {
    let seeded = |(arguments, place): (&&str, u64)| {
        let mut run = Run::from_arguments(arguments)?;
        run.load.seed = seed.wrapping_mul(100).wrapping_add(place);
        (run.load.followers, run.load.arrow) = (true, true);
        run.next_binary = next_binary.clone().filter(|_| run.story == Story::Upgrade);
        Ok(run)
    };
    let mut runs = CAMPAIGN.iter().zip(0..).map(seeded).collect::<Result<Vec<_>>>()?;
    runs.retain(|run| run.story != Story::Upgrade || run.next_binary.is_some());
    // A long run that started last would keep the campaign going by itself.
    runs.sort_by_key(|run| Reverse(run.load.seconds));
    Ok(runs)
}

#[cfg(test)]
mod tests {
    use clap::ValueEnum;

    use super::*;

    #[test]
    fn it_tells_every_story_with_faults_and_each_run_prints_as_its_arguments() {
        let runs = campaign(1, Some("next".into())).unwrap();
        let untold = Story::value_variants().iter().filter(|&&story| runs.iter().all(|run| run.story != story));
        assert_eq!(Vec::from_iter(untold), [&Story::Calm]);
        for run in runs {
            let again = Run::from_arguments(run.to_string().strip_prefix("run ").unwrap()).unwrap();
            assert_eq!(format!("{again:?}"), format!("{run:?}"));
            run.settings().unwrap();
        }
    }
}
