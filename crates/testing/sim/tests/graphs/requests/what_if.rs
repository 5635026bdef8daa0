//! A what-if may outlast the batch that it is about.

use super::*;

/// The answer to a what-if on a slow gateway, and how long it took. That gateway may be paused after some time, until the batch is gone.
fn answer_with_pause(after: Option<Duration>) -> ((u16, Value), Duration) {
    let mut story = Story::new(1);
    assert_eq!(story.ask(Method::PUT, "city", r#"{"measure": "betweenness", "ids": "text"}"#).0, 201);
    let publish = |story: &mut Story, lines: &str| {
        let batch = story.ask(Method::POST, "city/updates", lines).1["batch"].clone();
        while story.ask(Method::GET, &format!("city/betweenness?min_batch={batch}&wait_ms=5000"), "").0 != 200 {}
        batch
    };
    let bridge = "bridge".repeat(21);
    let batch = publish(&mut story, &format!("insert,a,{bridge},1\ninsert,{bridge},b,1\ninsert,a,b,5"));
    let (gateway, question) = (story.other(), format!("delete_vertex,{bridge}\ninsert,b,ferry,1"));
    story.sim.machines.world.set_slowness(gateway, 300);
    let began = story.sim.machines.world.now();
    let path = format!("city/betweenness/what-if?min_batch={batch}&wait_ms=5000");
    let mut task = story.send(gateway, Method::POST, &path, &question);
    if let Some(after) = after {
        story.sim.run_for(after);
        assert!(task.poll().is_none());
        story.set_paused(true);
        story.sim.run_for(5 * SECOND);
        for second in 0..90 {
            publish(&mut story, &format!("{question}\ninsert,a,b,{}", 10 + second));
            story.sim.run_for(SECOND);
        }
        assert_eq!(story.ask(Method::GET, &format!("city/betweenness?batch={batch}"), "").0, 410);
        story.set_paused(false);
    }
    (story.answer(task), story.sim.machines.world.now() - began)
}

#[test]
fn a_what_if_names_a_vertex_that_was_deleted_over_a_minute_before_it_ends() {
    let (usual, time) = answer_with_pause(None);
    assert!(usual.1["losses"].to_string().contains(&"bridge".repeat(21)), "{usual:?}");
    assert!(usual.1["gains"].to_string().contains("ferry"), "{usual:?}");
    assert_eq!(answer_with_pause(Some(time - SECOND / 20)).0, usual);
}
