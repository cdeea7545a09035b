# L702: `restore` passed over a spare pageserver

**Found by** independent testing of the admitted limits.

**How it showed.** A spare had replaced a pageserver. Then the safekeepers' disks and the other pageserver were lost. The spare ran, with 20 commits that the bucket lacked. `restore` never named it, exited 0, and kept none.

**Cause.** It asked the file's members, and spares are not among those.

**Fix.** Every question of a restore goes to [`Nodes`](../800-one-numbered-layout.md), and a spare is asked for its shard. First the restore adds every node that the bucket's list or any node that answers knows of, since its file may be older than the spare. Each silent one is named.

**What the report's fix would have missed.** Writing a replica's memory to disk uses a client that knows only that replica. With the spares left in, another could have answered in its place.

**Cost.** Up to 2 s for each round of asking while a node is silent. The bucket's list has the layout too, which earlier releases pass over.

**Tests.** `tests/regress/restore/restore_passes_over_a_spare_pageserver.sh` and `old_file_does_not_know_the_spare.sh`.
