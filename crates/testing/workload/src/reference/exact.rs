//! A maximum matching: Karp and Sipser's rule for leaves, and then Hopcroft and Karp's phases on what is left.
//!
//! Some maximum matching pairs a vertex of degree 1 with its only neighbour, so those pairs are settled for good. That
//! disposes of most of a sparse graph. A phase then labels left vertices by their alternating distance from a free
//! one, and flips disjoint paths that climb those labels. Unlike the paper's, it does not stop at the shortest length,
//! which saves phases. When a phase finds no path, there is none, and by Berge's theorem the matching is maximum.

use super::adjacency::Adjacency;

/// In place of a partner.
pub const FREE: u32 = u32::MAX;
/// In place of a label, for a vertex that this phase has not reached or has used.
const CLOSED: u32 = u32::MAX;
/// In place of a label, for a vertex that no phase needs to visit.
const SETTLED: u32 = u32::MAX - 1;

type Partners = [Vec<u32>; 2];

/// The partner of each left vertex.
pub fn maximum_matching(sides: [&Adjacency; 2]) -> Vec<u32> {
    let mut partners = match_leaves(sides);
    let mut labels: Vec<u32> = partners[0].iter().map(|&right| if right == FREE { CLOSED } else { SETTLED }).collect();
    let mut roots: Vec<u32> = (0..labels.len() as u32).filter(|&left| labels[left as usize] == CLOSED).collect();
    let mut path = Vec::new();
    loop {
        let reached = label(sides[0], &partners[1], &roots, &mut labels);
        let free_before = roots.len();
        roots.retain(|&root| !augment(sides[0], root, &mut labels, &mut partners, &mut path));
        if roots.len() == free_before {
            return std::mem::take(&mut partners[0]);
        }
        reached.into_iter().for_each(|left| labels[left as usize] = CLOSED);
    }
}

fn match_leaves(sides: [&Adjacency; 2]) -> Partners {
    let mut partners = sides.map(|side| vec![FREE; side.vertex_count()]);
    let mut degrees: [Vec<u32>; 2] =
        sides.map(|side| (0..side.vertex_count() as u32).map(|vertex| side.of(vertex).len() as u32).collect());
    let mut leaves: Vec<(usize, u32)> = (0..2)
        .flat_map(|side| (0..).zip(&degrees[side]).filter(|&(_, &degree)| degree == 1).map(move |(v, _)| (side, v)))
        .collect();
    while let Some((side, leaf)) = leaves.pop() {
        if partners[side][leaf as usize] != FREE {
            continue;
        }
        let Some(&stem) = sides[side].of(leaf).iter().find(|&&v| partners[1 - side][v as usize] == FREE) else {
            continue;
        };
        partners[side][leaf as usize] = stem;
        partners[1 - side][stem as usize] = leaf;
        for &bereft in sides[1 - side].of(stem) {
            degrees[side][bereft as usize] -= 1;
            if degrees[side][bereft as usize] == 1 {
                leaves.push((side, bereft));
            }
        }
    }
    partners
}

/// Breadth-first search from the free left vertices. Returns all that it reached.
fn label(lefts: &Adjacency, left_of: &[u32], roots: &[u32], labels: &mut [u32]) -> Vec<u32> {
    let (mut queue, mut head) = (roots.to_vec(), 0);
    roots.iter().for_each(|&root| labels[root as usize] = 0);
    while let Some(&left) = queue.get(head) {
        head += 1;
        for next in lefts.of(left).iter().map(|&right| left_of[right as usize]) {
            if next != FREE && labels[next as usize] == CLOSED {
                labels[next as usize] = labels[left as usize] + 1;
                queue.push(next);
            }
        }
    }
    queue
}

/// Depth-first search for a path from `root` to a free right vertex, which it flips.
///
/// `path` is its stack, of left vertices and how many of their edges have been tried. Paths can be millions long.
fn augment(
    lefts: &Adjacency,
    root: u32,
    labels: &mut [u32],
    partners: &mut Partners,
    path: &mut Vec<(u32, usize)>,
) -> bool {
    path.push((root, 0));
    while let Some(&(left, tried)) = path.last() {
        let depth = path.len();
        let leads_on = |&right: &u32| {
            let next = partners[1][right as usize];
            next == FREE || labels[next as usize] == depth as u32
        };
        let Some(skipped) = lefts.of(left)[tried..].iter().position(leads_on) else {
            path.pop();
            continue;
        };
        path[depth - 1].1 += skipped + 1;
        let next = partners[1][lefts.of(left)[tried + skipped] as usize];
        if next == FREE {
            for (left, tried) in path.drain(..) {
                let right = lefts.of(left)[tried - 1];
                (partners[0][left as usize], partners[1][right as usize]) = (right, left);
            }
            return true;
        }
        labels[next as usize] = CLOSED;
        path.push((next, 0));
    }
    false
}
