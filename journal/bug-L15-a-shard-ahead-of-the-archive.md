# L15: a shard that is ahead of the archive adopts a history that looks the same

Open. `tests/bugs/log/shard_ahead_of_the_archive_looks_alike.sh` shows it. It is what is left of L2's fingerprint.

**How it shows.** All of these must hold. The machines come back with their memory. In the time that was undone nothing was committed, a shard other than the first
published a manifest, and the first archived no log so far. The new log then has records of the same lengths. That shard adopts the other history's pages, and a
transaction that commits afterwards has the other's rows.

**Cause.** A fingerprint has no hash of the log, and says little of what follows the last commit.

**What was tried.** That part is now compared with the archived log, which mends it for one shard, and wherever the archive reaches. Here it has nothing to compare with.

Two ways were considered and not built. A running hash in the ledger would be exact, at four bytes for each record and a new format of layers, manifests and cuts. Comparing the layer's
entries with the safekeepers' records needs no format, but misses those that were folded into a page.
