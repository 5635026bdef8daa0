# A writer passed its quota by its producer's name, and four lesser holes in the guards

> Area: the gateway and keys. Status: fixed.

**Found by** a tester of the gateway.

**How it showed.** A token for one graph, with `producer=restore.x`, took a graph with a quota of 16 MiB to 83, and other graphs got 507. Such a token also moved all graphs to batch 10¹⁵.
A line of `limited.tokens` that was written back to front put a token into the diagnostics, a token that was commented out worked as `#TOKEN`, and another site could frame the console.

**Cause.** The log knew a restore by its producer's name alone. All of `/v1/batches/` was open to limited tokens. An error quoted a field of the file, which had no comments. The console's policy had no `frame-ancestors`.

**Fix.** The name only asks for a restore's room. The gateway marks each request whose token is less than the admin's, and the log gives those none. A placing in a definition takes the admin's token too.
A limited token skips batches only if it covers every graph. Errors in token files name the line's number, `#` begins a comment, and no page may frame the console.

A parameter `restore=true` was tried first. It made no request safer, and the restores of one release would not have worked with the gateways of the other.

**Cost.** Restoring a full cluster, or a graph that is over its quota, takes the admin's token. So does any restore while a node of 0.2.0 is left, as format 15 cannot carry the mark.

**Test.** `only_the_admins_restore_passes_a_quota`, `a_token_for_some_graphs_does_not_skip_the_batches_of_others` and `every_route_takes_just_the_tokens_that_it_should` in `tools/roundhouse/tests/secure.rs`.
`a_token_in_a_comment_grants_nothing_and_one_in_the_wrong_place_is_not_quoted` in `gateway/src/guard.rs`.
