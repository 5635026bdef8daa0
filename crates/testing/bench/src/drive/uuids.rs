//! A run in which each of the workload's vertices goes by a UUID.
//!
//! The workload has its own numbers, which are half of each UUID. The record has the FNV-1a of the UUIDs, as the digests do.

use roundhouse_client::{At, Batch, Body, Change, Client, Error, NamedUpdate, Pair, Update, VertexId};
use roundhouse_model::{Rules, mix};

/// Each update counts for two of a request's.
pub const UPDATES_MAX: usize = Body::UPDATES_MAX / 2;

fn uuid(number: u64) -> [u8; 36] {
    let (bits, mut text) = (u128::from(number) << 64 | u128::from(mix(number)), [b'-'; 36]);
    let places = (0..36).filter(|at| ![8, 13, 18, 23].contains(at));
    places
        .zip((0..32).rev())
        .for_each(|(at, digit)| text[at] = b"0123456789abcdef"[(bits >> (4 * digit)) as usize & 15]);
    text
}

/// The body of `updates`, which it leaves as the record has them.
pub fn body(updates: &mut [Update], rules: Rules) -> Body {
    let name = |update: &mut Update| {
        let ends = [update.src, update.dst].map(uuid);
        let [src, dst] = ends.each_ref().map(|text| str::from_utf8(text).expect("it is ASCII"));
        let named = NamedUpdate::new(*update, src, dst);
        *update = named.update;
        named
    };
    Body::named_by_rules(&Vec::from_iter(updates.iter_mut().map(name)), rules)
}

/// The changes `from` a batch, or from nothing, to `batch`: as the workload has them, and as the record has.
pub async fn changes(client: &Client, from: Option<Batch>, batch: Batch) -> Result<[Vec<Change>; 2], Error> {
    let (client, at) = (client.with_ids::<String>(), At::Exactly(batch));
    let changes = match from {
        Some(from) => client.all_changes(from, at).await?.1,
        None => client.all_pairs(at).await?.1.into_iter().map(Change::Added).collect(),
    };
    // A text that was never sent fails the check of the record.
    let number =
        |text: &String| u64::from_str_radix(&text.get(..18).unwrap_or_default().replace('-', ""), 16).unwrap_or(0);
    let by = |id: &dyn Fn(&String) -> u64| {
        let pair = |(left, right): &Pair<String>| (id(left), id(right));
        Vec::from_iter(changes.iter().map(|change| match change {
            Change::Removed(ends) => Change::Removed(pair(ends)),
            Change::Added(ends) => Change::Added(pair(ends)),
        }))
    };
    Ok([by(&number), by(&String::digest_id)])
}
