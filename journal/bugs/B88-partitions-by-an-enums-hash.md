# B88: `import` failed on some partitions by an enum's hash

**Found by** the work on [the first fix](C43-a-removed-members-name.md) for such partitions, which left it.

**How it showed.** The import failed, cleanly, if the partitions had different owners or one was foreign.

**Cause.** An enum's hash goes by its labels' OIDs, which differed in the copy, so rows belonged in other partitions. The first fix copied them through the parent.
That was not safe here: one owner's checks could run with another's rights, and a row could be written to another server.

**Fix.** The copy's labels get the source's OIDs as they are made (`import/src/labels.rs`). The way through the parent is gone, and `--follow` takes such tables too.

**Test.** `partitions_by_an_enums_hash_come_in` in `operating`. It has a partition of another owner, and compares each row's partition.
