# A full cluster that kept spare room stopped while a node was away, and then refused offers

> Area: moves, growth and room. Status: fixed.

**How it showed.** A tester of the core filled four nodes of 32 MiB, and killed one. No result came while it was away. Once it was back the spare room was gone, and offers got 507.

**Cause.** Spare room is kept for one packing: the largest cell first, each on the emptiest node. Rescues went by rank, so a small graph's relay took the only node that had room for the large cell.
Nothing moved it back. Offers were then refused for a spare room that they could no longer save.

**Fix.** A rescue takes the best node only if the rest of the lost node's work still fits in that packing. Otherwise it gives all of the work out by it. The leader
[shifts work](room-depends-on-the-placement.md) to win lost spare room back. From format 16, offers and retirements need only their nodes' own room while the spare room is gone.

**Cost.** In a full cluster, idle cells may get a stand-in after 0.7 s in place of 2.

**Test.** `a_full_cluster_of_small_nodes_publishes_without_any_node_and_keeps_its_spare_room`, and `offers_are_taken_while_the_spare_room_is_gone` in `cluster-state`.
