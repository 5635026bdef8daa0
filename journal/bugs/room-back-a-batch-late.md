# The room of deletes came back a batch late if the batch also had inserts

> Area: moves, growth and room. Status: fixed.

**How it showed.** A batch of 5,000 deletes and 5,000 inserts left a cell's need 4% too high until its next job. A nearly full cluster then
answered 507, although a delete frees its room once its batch is published.

**Cause.** Vertices go only within the job, after the inserts have taken new slots, and a cell is charged for the gaps. Closing those visited
every edge, so a job with many inserts left up to a sixteenth of the slots vacant.

**Fix.** Every job closes the gaps once they are a 1,024th of the slots. Where that is cheaper, it moves the last vertices into them, which
visits only their own edges.

**Cost.** Under a steady stream of vertices that come and go, the edges of each new one are stored a second time. Jobs with a few deletes and no
inserts no longer visit every edge.

**Test.** `the_room_of_deletes_among_as_many_inserts_is_back_in_their_job` in the matching's `room.rs`. `vertices_that_move_into_gaps_keep_…` checks the moves against the model.
`p6_a_reloaded_copy_sends_saves_and_exports_the_same_bytes_…` in `planted.rs` fuzzes them, with hubs, fleets, claims, storms, reloads and other grids.
