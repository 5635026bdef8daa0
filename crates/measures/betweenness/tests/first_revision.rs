//! Jobs that release 0.1.0 has published must come out the same when they run again after an upgrade.

use roundhouse_betweenness::{Effort, Method};
use roundhouse_model::mix;
use roundhouse_rounds::Revision;
use roundhouse_workload::routes::{self, Tiers, Traffic};

use crate::support::{HASTY, Published, Rig, cramped, measure, side_by_side};

fn fingerprint(Published { summary, top, rounds, sent_bytes, .. }: Published) -> u64 {
    let words = bytemuck::cast::<_, [u64; 9]>(summary).into_iter().chain(bytemuck::cast_slice(&top).iter().copied());
    words.fold(sent_bytes + u64::from(rounds), |sum, word| mix(sum ^ word))
}

#[test]
fn every_method_gives_the_bits_that_it_gave_in_the_first_revision() {
    let plain = Effort { samples: 0, visits_per_cell: 3_000_000, ..Effort::USUAL };
    let cases = [
        (Method::Exact, measure(1, 3, 1), routes::roads(2_500, 1)),
        (Method::Contraction, measure(2, 2, 1).with_effort(Effort::of_samples(256)), routes::roads(20_000, 1)),
        (Method::Contraction, cramped(1, 3, 1).with_effort(Effort { samples: 256, ..HASTY }), routes::roads(40_000, 1)),
        (Method::Sources, cramped(2, 2, 1).with_effort(plain), routes::grid(20_000, 3, 1)),
        (Method::Pairs, cramped(2, 2, 1).with_effort(plain), routes::tiered(40_000, Tiers::USUAL, 1)),
    ];
    let found = side_by_side(cases, |(method, measure, routes)| {
        let (mut rig, mut traffic) = (Rig::new(measure).at_revision(Revision::First), Traffic::new(routes, 1));
        [traffic.load(usize::MAX), traffic.stream(20)].map(|updates| {
            let result = rig.run(&updates);
            assert_eq!(result.summary.method(), method);
            fingerprint(result) as u32
        })
    });
    assert_eq!(
        found,
        [
            [522686889, 4003664528],
            [2638936671, 797635088],
            [3443529556, 1952904203],
            [3412104537, 3880332477],
            [2380116056, 3120308563]
        ]
    );
}
