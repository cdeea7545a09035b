# What the promise check did not meet

The check passed, but much had been built since it was written. So its load was held against each new mechanism, independently, and its list against the one of d510c628.

## Six promises had been reworded to fit the product

3e9e43c7 did that. They have their words again, and say where they are not kept. `--bounds` checks what no run had checked.

| | Had lost | At cc54789b |
|---|---|---|
| P30 | `available` answers without a majority, with no limit | **Not kept.** It got 57P03 after 60 s. That is the lease which keeps a revoked right from being honoured (P188), so the two promises conflict, and the product prefers the second |
| P31 | The error names the range | Kept, for a position that is too old and one that is too new |
| P34 | The other outcome is 0A000, and not any "clear error" | **Not kept** in the known issues B45, B165, B166, B197 and B245, and by 13 queries on 18. Kept by three refusals |
| P36 | Any write fails with 25006 | Kept by twelve kinds of write. The exception for an analyst's own temporary tables is a feature, and stays |
| P88 | 3 s, with no exception | **Not kept** with very many multixacts (11 s) or with vacuum far behind, as the manual says. Those were not run again. It had never been timed here |
| P91 | `status` answers within 2 s | The check allowed 10 s. At a load of 90 to 140, 3 calls of 80 took 2.0 to 3.2 s. At 100 to 160, none of 51 took 2 s |

A limit of a second or two cannot be in the minute that CI runs, since a starved machine breaks it. That minute has the same clients, plan and limits as before.

## Mechanisms

| | Before | Now |
|---|---|---|
| Early replies | The plain readers scan, and a scan's reply is never early. Only the crowd's look-ups were | Look-ups by index of the lanes, and of an entry that must be there and one that must not |
| Kept totals | The readers ask for `max`, which is not kept, but for `bulk` and the crowd's trips | Counts and sums of `entry`, in one statement with `lane`, now and in the past |
| Batches | Unknown | **A run without a crowd sent none**: 0 beside 45,392 commits. With 600 more connections, 10,893 |
| One sync | Unknown | 95,517 groups took 98,732 syncs. `power_loss` and `damaged_safekeeper` put it to the test. Nothing here damages a seal itself |
| Fresh snapshots | Not read. Other engines read one table at a time, so half a transaction could not show | DuckDB and pyiceberg read several tables, in four ways |
| Streams, replicas, vanished clients | `--stream`, `--replicas`, `--lasting` | The same. A replica's recovery is probed by the scan that the others get |
| Branches | They did not exist | `--branches`. Its first trial drew no fault beside any of three branches, so each now has at least one |
| Replaced nodes | By command, and on empty disks | The same. A spare needs a layout of several machines, so only `regress/log/lost_zone_is_never_mended` has one |

A client that is meant to meet a path may miss it, so the nodes' counters are now recorded, and a run that shows no batch, early reply, moved total or single sync is incomplete.
The check also always set its own pool, memory and retention. `--defaults` leaves them alone.

## Trials, on cc54789b

| Seed | | Outcome |
|---|---|---|
| 480001 | 15, a replica, 3.3 min, load 90 to 140 | 45,392 commits. No loss or wrong answer. P30 and P91 as above |
| 480002 | 18, a replica, 600 more connections, 2 min, load 100 to 160 | 343,889 commits. No loss or wrong answer. P88 failed twice, as below |

Both read by `COPY` on the replica, and by the restored probe. That was cancelled twice with 40001, after the bulk load, and then answered.

**A wrong first probe.** P88 was first timed by a new session's commit, which took 5.4 and 5.1 s after the leader's death. But the writers' first commit came after 2.0 and 2.4 s:
the probe had logged in while hundreds of others did. The promise is that writes resume, so the judge now times the first commit that was sent after the death. The new session is held to the manual's 8 s.

**A wrong guess.** One recovery took 47 s, which looked like an election's wait. Writes had resumed at once. The time went into the check's own search of `/proc`, once for each node, on a machine with thousands of processes.
Later runs had a namespace of processes to themselves.
