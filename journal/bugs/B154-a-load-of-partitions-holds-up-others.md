# B154: a load of many partitions held up other tables

**Found by** independent testing of the way from pages to columns.

| How it showed | Cause | Fix |
|---|---|---|
| Beside a load into 200 partitions, a small table's `latest` failed with 57P03 | A step that ran out of time left it behind, and its leap queued behind the partitions' for one of 32 turns | A step begins with its eight cheapest tables. Tables with the same columns share one spare turn, of 64 |
| Beside a load into 12, one row was not in the lake after 70 s | Its job queued likewise for the publisher's streams | Each family may also take one of the two streams that are for crowds of tables |
| A million subtransactions over 1,000 partitions failed every query with 53200 | The cursor's entries were bounded for each table alone | Entries that wait for the same few blocks are merged, and all tables together have a bound |

**Two attempts that were not enough.** Beginning with the cheapest tables did not pass the first script without the spare turns. The bound on all tables did not pass the third by itself.
By reading, it is applied only as a difference begins, and a table that is behind has a cursor of its own.

**The third had another cause too.** On a busy machine other tables' queries still got 57P03, with the node 30 to 90 s behind. Holding the whole cluster to one core showed it in two runs of two.
A profile had a third of the time in decoding heap records. Each partition that is behind asks for a difference of its own, and for each the pageserver decoded every record in memory, of all tables, to see whether it only tidies.
It now picks the table's pages first, and goes by the pages where those are fewer than the records. On one core the script then passed, with a longest wait of 4.9 s.

**Two loads** into different parents took both spare streams, and a bystander queued behind all their partitions. Now only one member of a family queues at a time, so families take turns. `streams::tests` has that.

**The primary that stopped** in two early runs left no log. It did not recur in nine runs that kept theirs, at loads up to 320, on one core, and with the pageservers alone starved: no term ended.
The script had taken any lost connection for this bug, and no longer does. By reading, a starved machine can end a term in two intended ways: a lapse of the lease, or pageservers that answer the leader later than the other primary.

**Not covered.** A bystander can wait for one partition of each load. A table whose columns hash to the partitions' spare turn, one in 64, still queues.

**Cost.** Up to 64 more leaps on a query node, and 8 more tasks for each step. A commit in a merged entry has up to 4 blocks read again. Not measured.

**Tests.** `load_of_many_partitions_fails_other_tables_latest.sh` and `load_of_partitions_keeps_other_tables_from_the_lake.sh` in `tests/bugs/lake`, which fail without the fixes.
`savepoints_over_many_partitions_fail_every_query.sh` fails at 1669b5b under `taskset -c 0`.

**No expected failure.** That script was run again at 0d2f2c1, held to one core of a machine with a load of 125 to 170. It passed: all 41 queries were answered, the slowest in 0.93 s.
So the real programs did not show what the README still lists. A bound on a wait can always be passed by starving the machine further, but a script that does so would fail or pass by chance, and this one already takes 140 s.
