# Reproductions that lean on a design that has gone

> Area: testing and measuring. Status: current. Summary: three scripts that can no longer set their case up, and the tests in their place

About 120 throw-away scripts each showed one bug on real processes. Three of them can no longer set their case up. Their promises stand, and these tests hold them.

| script | why it stops | what holds its promise |
|---|---|---|
| `uuid_booked_twice` | It puts a UUID into `compat`. A graph of numbers now refuses that, since hashing names was the bug | `test_two_clients_cannot_book_one_uuid_twice`, which has two clients where the script has one |
| `slots_run_out` | Three nodes of 264 MiB would have to hold 16.8M vertices, and [spare room](spare-room.md) leaves them 11.8M | It holds with `--spare-room off`. So do [the bug's two tests](bugs/more-memory-kills-the-cluster.md) |
| `lost_during_move` | Three nodes of 64 MiB would have to hold 700,000 lone edges beside two empty graphs, and hold 640,000 | It holds with `--spare-room off`. So does `a_move_goes_on_when_a_worker_is_lost_in_the_middle` |

To pass the last two with the defaults, a cluster would have to take edges that it cannot serve with a node away.
`restore_hubs` stopped in the same way, and holds again since [an empty graph makes way](bugs/empty-graph-takes-the-spare-room.md).

`long_pause` preloads a library, so it needs a program that is not static.
