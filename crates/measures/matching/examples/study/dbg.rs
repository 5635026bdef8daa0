use roundhouse_workload::reference::{Graph, Pairs};
use std::collections::HashMap;
const N: u32 = u32::MAX;
pub fn show(g: &Graph, p: &Pairs, broken: f64) {
    let s = Vec::from_iter(roundhouse_matching::STAT.iter().map(|it| it.swap(0, std::sync::atomic::Ordering::Relaxed) as f64));
    print!("\n   per broken: ");
    for (i, n) in ["evict", "move", "bid", "Lvac", "Lfree", "Lfull", "Rvac", "Rfree", "Rfull", "a", "b", "c"].iter().enumerate() { print!("{n} {:.1} ", s[i] / broken.max(1.0)); }
    let t: f64 = s[16..49].iter().sum();
    print!("\n   prices {:?}", Vec::from_iter(s[16..49].iter().map(|x| (100.0 * x / t).round() as u32)));
    let (mut l, mut r) = (HashMap::new(), HashMap::new());
    let mut adj: Vec<Vec<u32>> = vec![];
    let (mut ml, mut mr) = (vec![], vec![]);
    for (a, b) in g.edges() {
        let i = *l.entry(a).or_insert_with(|| { adj.push(vec![]); ml.push(N); adj.len() as u32 - 1 });
        let j = *r.entry(b).or_insert_with(|| { mr.push(N); mr.len() as u32 - 1 });
        adj[i as usize].push(j);
        if p.right_of(a) == Some(b) { ml[i as usize] = j; mr[j as usize] = i; }
    }
    print!("\n   pairs {} free {} + {} paths", p.size(), ml.iter().filter(|&&x| x == N).count(), mr.iter().filter(|&&x| x == N).count());
    fn dfs(u: usize, lim: u32, adj: &[Vec<u32>], d: &mut [u32], ml: &mut [u32], mr: &mut [u32]) -> bool {
        let du = std::mem::replace(&mut d[u], N);
        for &c in &adj[u] { let w = mr[c as usize];
            if w == N || (du < lim && d[w as usize] == du + 1 && dfs(w as usize, lim, adj, d, ml, mr)) { ml[u] = c; mr[c as usize] = u as u32; return true; } }
        false
    }
    for _ in 0..14 {
        let mut d = Vec::from_iter(ml.iter().map(|&x| if x == N { 0 } else { N }));
        let mut q = Vec::from_iter((0..ml.len()).filter(|&u| ml[u] == N));
        let (roots, mut at, mut lim) = (q.clone(), 0, N);
        while at < q.len() { let u = q[at]; at += 1; if d[u] > lim { break }
            for &c in &adj[u] { let w = mr[c as usize]; if w == N { lim = d[u] } else if d[w as usize] == N { d[w as usize] = d[u] + 1; q.push(w as usize) } } }
        if lim == N { break }
        let n = roots.iter().filter(|&&u| dfs(u, lim, &adj, &mut d, &mut ml, &mut mr)).count();
        print!(" {lim}:{n}");
    }
    print!("\n  ");
}
