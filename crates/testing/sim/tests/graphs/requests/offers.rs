//! An offer and a booking are told apart, and neither is taken for the other.

use axum::http::Method;
use roundhouse_model::NodeId;
use serde_json::{Value, json};

use super::{SECOND, Story};

impl Story {
    /// A graph that has the edges (1, 41), (2, 42) and (3, 43).
    fn with_city(ids: &str) -> Self {
        let mut story = Self::new(1);
        assert_eq!(story.ask(Method::PUT, "city", &json!({"measure": "matching", "ids": ids}).to_string()).0, 201);
        assert_eq!(story.ask(Method::POST, "city/updates", "insert,1,41\ninsert,2,42\ninsert,3,43").0, 200);
        story.sim.run_for(SECOND);
        story
    }

    /// The outcomes of a list in which the owner 7 claims these loads on these terms.
    fn claim_all(&mut self, claims: &[(u64, Value)]) -> Value {
        let claim = |(left, terms): &(u64, Value)| {
            let mut claim = json!({"left": left.to_string(), "right": (40 + left).to_string(), "owner": 7});
            claim.as_object_mut().unwrap().extend(terms.as_object().unwrap().clone());
            claim
        };
        let list = json!({"claims": Vec::from_iter(claims.iter().map(claim))});
        self.ask(Method::POST, "city/matching/claims", &list.to_string()).1["outcomes"].clone()
    }

    fn listed_claims(&mut self, query: &str) -> Vec<String> {
        let mut task = self.send(NodeId(0), Method::GET, &format!("city/matching/claims?{query}"), "");
        let reply = self.sim.machines.world.run_until(9 * SECOND, |_| task.poll());
        let mut lines = Vec::from_iter(reply.flatten().flatten().unwrap().2.lines().map(String::from));
        lines.sort();
        lines
    }
}

#[test]
fn a_renewal_is_granted_by_an_earlier_claim_of_its_batch_and_by_no_later_one() {
    for ids in ["number", "text"] {
        let mut story = Story::with_city(ids);
        let [renewal, offer] = [json!({"renew": true}), json!({"ttl_ms": 1_000})];
        let claims = [(1, &renewal), (1, &offer), (2, &renewal), (2, &offer), (2, &renewal)];
        let (late, granted) = (json!({"granted": false, "reason": "not_held", "held": true}), json!({"granted": true}));
        let outcomes = story.claim_all(&claims.map(|(left, terms)| (left, terms.clone())));
        assert_eq!(outcomes, json!([late, granted, late, granted, granted]));
        story.sim.run_for(3 * SECOND);
        assert_eq!(story.listed_claims(""), ["2,42,7"]);
    }
}

#[test]
fn reads_tell_an_offer_from_a_booking_and_a_tick_leaves_the_booking_alone() {
    for ids in ["number", "text"] {
        let mut story = Story::with_city(ids);
        story.claim_all(&[(1, json!({}))]);
        let outcomes = story.claim_all(&[1, 2, 3].map(|left| (left, json!({"ttl_ms": 5_000, "if_unclaimed": true}))));
        let (taken, granted) =
            (json!({"granted": false, "reason": "left_taken", "held": true}), json!({"granted": true}));
        assert_eq!(outcomes, json!([taken, granted, granted]));
        story.claim_all(&[(3, json!({"renew": true}))]);
        assert_eq!(story.listed_claims("timed=true&owner=7"), ["2,42,7"]);
        assert_eq!(story.listed_claims("timed=false"), ["1,41,7", "3,43,7"]);
        let until = |left| story.ask(Method::GET, &format!("city/matching/left/{left}"), "").1["until_ms"].is_u64();
        assert_eq!([1, 2, 3].map(until), [false, true, false]);
        story.sim.run_for(7 * SECOND);
        assert_eq!(story.listed_claims(""), ["1,41,7", "3,43,7"]);
    }
}
