//! Cutting a deep graph into one compact district for each cell.
//!
//! Clusters grow from random seeds, a hop a round, and one cell lines them up as it does the last level of the
//! [`order`]. That order would serve as well, but making it takes twice the room, which a large grid does not leave.

use roundhouse_model::mix;
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::allowance::Allowance;
use crate::fold::fold_runs;
use crate::link::Link;
use crate::order::{self, Place};
use crate::plain::Plain;
use crate::plain::lists::Lists;
use crate::table::{grow, grown_bytes};

/// About how many vertices a cluster has, unless a cell would then get too few clusters for an even share.
const CLUSTER_VERTICES: usize = 256;
const CLUSTERS_PER_CELL_MIN: usize = 16;
/// What no cluster has reached by then is placed at random.
const HOPS_MAX: usize = 64;
/// Clusters that have taken half of the graph within this many hops are in a small world.
const SMALL_WORLD_HOPS: usize = 4;
/// How many records the lining cell takes for each cluster: its own, and those of its borders. It drops any more.
const RECORDS_PER_CLUSTER: usize = 8;
/// What a record takes in that cell's table.
const RECORD_BYTES: usize = 32;
const LINING_CELL: usize = 0;
const UNREACHED: u32 = u32::MAX;

/// Two clusters, by their seeds, and how many edges join them. Or one cluster twice, and how many vertices it has.
type Tally = [u32; 3];

/// The place of each of this home's vertices. `None` if the graph is a small world, or there is no room to try.
pub(super) async fn draw(
    plain: &Plain<'_>,
    lists: &Lists,
    link: &mut Link,
    allowance: Allowance,
) -> Option<Vec<Place>> {
    let cluster_vertices = (plain.vertices / link.cells / CLUSTERS_PER_CELL_MIN).clamp(1, CLUSTER_VERTICES);
    let records_max = (plain.vertices / cluster_vertices + 64) * RECORDS_PER_CLUSTER;
    // The labels and the places, and then the tallies as they are copied, or two fronts in place of the copy.
    let own_bytes = 8 * plain.residents_max() + 3 * grown_bytes::<Tally>(plain.residents_max());
    let lining_bytes = records_max * RECORD_BYTES + order::lining_bytes(records_max);
    link.set_window(allowance.window_beside(own_bytes + lining_bytes)?);

    let (labels, borders) = grow_clusters(plain, lists, link, cluster_vertices as u64).await?;
    let sizes = labels.iter().filter(|&&label| label != UNREACHED).map(|&label| [label, label, 1]);
    let tallies = fold(sizes.collect()).into_iter().chain(fold(borders));
    let mut sums = FxHashMap::with_capacity_and_hasher(records_max, FxBuildHasher);
    link.shuffle(tallies.map(|tally| (LINING_CELL, tally)), |_, [a, b, count]| {
        if sums.len() < records_max {
            *sums.entry([a, b]).or_insert(0) += count;
        }
    })
    .await;
    let mut line: Vec<[u32; 2]> = Vec::new();
    link.broadcast(order::line_up(sums.into_iter()), |_, cluster| grow(&mut line).push(cluster)).await;

    let place = |(&label, vertex): (&u32, u32)| match line.binary_search_by_key(&label, |&[seed, _]| seed) {
        Ok(at) => Place::new(line[at][1], plain.vertices as u32, false),
        Err(_) => Place::at_random(mix(if label == UNREACHED { vertex } else { label }.into())),
    };
    Some(labels.iter().zip(lists.first..).map(place).collect())
}

/// Returns the seed that reached each of this home's vertices first, and some of the edges between clusters.
async fn grow_clusters(
    plain: &Plain<'_>,
    lists: &Lists,
    link: &mut Link,
    cluster_vertices: u64,
) -> Option<(Vec<u32>, Vec<Tally>)> {
    let (own, coin) = (plain.numbering.of(link.me), plain.coin.with(u64::MAX));
    let label = |vertex| if coin.below(vertex as u64, cluster_vertices) == 0 { vertex as u32 } else { UNREACHED };
    let mut labels: Vec<u32> = own.map(label).collect();
    let mut front: Vec<_> = labels.iter().filter(|&&label| label != UNREACHED).map(|&seed| [seed, seed]).collect();
    let (mut borders, mut reached) = (Vec::new(), 0);
    for hop in 0..HOPS_MAX {
        link.post(front.len() as u64);
        let told = std::mem::take(&mut front);
        let hear = |vertex: u32, heard: u32| match &mut labels[(vertex - lists.first) as usize] {
            label @ &mut UNREACHED => {
                *label = heard;
                grow(&mut front).push([vertex, heard]);
            }
            &mut label if label < heard && borders.len() < plain.residents_max() => {
                grow(&mut borders).push([label, heard, 1]);
            }
            _ => {}
        };
        lists.tell_neighbours(plain, link, told.into_iter(), hear).await;
        let newly_reached: u64 = link.notices::<u64>().into_iter().sum();
        reached += newly_reached as usize;
        if cluster_vertices as usize == CLUSTER_VERTICES && hop <= SMALL_WORLD_HOPS && reached > plain.vertices / 2 {
            return None;
        } else if newly_reached == 0 {
            break;
        }
    }
    Some((labels, borders))
}

/// One tally for each two clusters.
fn fold(mut tallies: Vec<Tally>) -> Vec<Tally> {
    tallies.sort_unstable();
    fold_runs(&mut tallies, |&[a, b, _]| [a, b], |kept, next| kept[2] += next[2]);
    tallies
}
