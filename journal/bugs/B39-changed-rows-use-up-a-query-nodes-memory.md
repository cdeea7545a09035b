# B39: large updates in a row used up a query node's memory for changed rows

**How it showed.** In the run that showed [B38](B38-a-bystander-beside-updates-in-a-row.md), two reads of the updated table at a past position waited 27 and 30 s, and failed with 53200. No answer was wrong.

**Cause.** A tail kept 16 bytes for every row that had ended since its table's cut, also for the rows that were born since. On the slow store the table stayed on one cut for a dozen updates.
With the seed on a326dd2, a million live rows took 160 MB where 24 would do, and the node logged that the room was used up. Reads of the past need some of the same room.

**Fix.** Once a quarter of the room is used, a tail that has much of it is condensed in the background, if that frees half. It keeps each address once, and only if a file of the cut may have a row there.
The table then counts as having leapt from its cut, so no bridge ends where the other addresses would be needed.
When the room runs out all the same, the snapshots that are kept only for later statements are dropped, and a read tries once more.

**Tests.** `analytic/load`: `updates_in_a_row_do_not_use_up_the_room_for_changed_rows`, seen to fail on a326dd2. The model of `tail/tests.rs` now condenses too. The test's reads of twenty past positions were added with the second fix, and not run without it. The seed held, as B38's journal says.

**Cost.** A table that was condensed moves to a cut from before that by a longer bridge. It is a laggard while it is condensed, and the node then forgets its landmarks. Unmeasured.
The room is overdrawn meanwhile, by at most half of what the tail had.

**Limits.** One change that is too large for the room still waits for a cut. Open blocks keep the tails that they read, and many reads of different past positions at once can still get 53200.

## After a vacuum

`columnar/updates_over_a_vacuumed_table_fill_a_tail` updates a table several times a second on a node with room for nine such updates, with vacuums and a publisher that is held for seconds.
With condensing alone, 55 of 266 reads at `latest` and 23 of 147 in the past found the room used up. With both fixes 42 of 259 and 4 of 150 did. No answer was wrong, and `verify` passed.
Without the vacuums, all 376 reads were answered. By reading, a vacuum spreads the live rows, so a file's range covers most of a bloated heap, and condensing then drops little. The files' indexes have the exact addresses.

**Fix.** Condensing now asks those indexes and the deletion vectors, and keeps an address only if the cut has a live row there. So a condensed tail has at most as many as the cut has rows.
It waits half a second at most for the store, and then goes by a file's range as before. The script, unchanged, ran beside its older self: all 353 reads were right, against 279 of 306.

## Checked independently

On b83a3fc, two tables were changed on a node of 200 MB while the publisher was held and let go: updates, deletes, `VACUUM`, `VACUUM FULL`, `TRUNCATE`, and slow transactions with savepoints and rollbacks.
Reads at `latest`, at `available`, in the past and in open blocks were compared with the row endpoint. In two runs, one with two shards and large steps, all 2,233 answers were right, and `verify` passed.
In the first, 50 of 468 reads at `latest` were refused, against 206 of 425 on 3870ad8. In the second, with smaller tables and fewer vacuums, none was. Nothing counts condensings, so how many there were is not known.
