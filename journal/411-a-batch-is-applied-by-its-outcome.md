# A batch is applied by its outcome

**The problem.** `import --follow` barely gained on 5,000 writes a second ([238](238-moving-ten-gigabytes.md), B131). One session called a function for each row, waited in turn for each page,
and updated a busy row many times in one transaction, where no version can be pruned. Every 30 s it stopped to start a new reader, which first decodes up to 25 s of WAL again.

| Option | Verdict |
|---|---|
| Several sessions, split by key or table | Their commits become visible one by one, also with two-phase commit. A reader would see states that the source never had |
| Several sessions, whole transactions each, committed in order | Kestrel's busiest rows chain most transactions together, and each pays a quorum's round trip |
| **One session that applies a batch's outcome as sets, and others that read ahead** | Chosen. One commit is one state of the source |

[153](153-following-a-source.md) had turned sets down, since they can break a second unique index on the way. Deletes, then updates in their order, then inserts cannot, if only an update that leaves those columns alone joins an earlier change.
A check that reads another table can still tell. Nothing says which checks do, since functions are declared immutable all the same. So a refused batch is tried again change by change, and only that stops the command.

A new reader now starts beside the old, on a third slot, and takes over between two transactions. Without that slot it starts after the old, as before.

## What failed

- **Reading ahead for an insert looked for the key's predecessor** in each index. That search passes over every row that the applying session has not yet committed, for each new row.
  A load of 300,000 rows stood still for 50 s. Now it looks only within the new key, once for each key, and only in a batch's first 16 MB.
- **Batches that grew with the wait for the next stage** overshot after each stall, and the worst lag stayed at 1.5 to 2.4 s. Now a batch grows only while that stage is busy.
- The first measurement drove the source by clients, which took half of the ten cores. The decoder starved, and it looked like a slow applier. `scripts/bench-move` now writes from within the source.
- The command's futures were compiled with their caller, which made each build take four minutes on a busy machine. Boxed, it takes under two.
