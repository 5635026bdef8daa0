# Without tokens, a producer's name passed a quota

> Area: the gateway and keys. Status: fixed.

**How it showed.** In a cluster without tokens, or with the admin's, any producer whose name began with `restore.` passed its graph's quota and took the spare room.

**Cause.** The name was the only sign of a restore. A parameter had been tried, and was taken out with its test, because older gateways refuse a parameter that they do not know.

**Fix.** A restore also sends the header `Roundhouse-Restore: true`, which older gateways ignore. The name alone counts only until the last node is upgraded.

**Cost.** An older `restore` still works against a new cluster, but as an ordinary writer. So it may get 507 for the backup of a full cluster.

**Tests.** `a_producers_name_gives_it_no_room` is back, and `only_the_admins_restore_passes_a_quota` tries the admin's token without the header.
