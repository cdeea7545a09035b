# C1: the primary ended as damaged on a healthy disk

**How it showed.** With only inserts and checkpoints: "a file of its directory is damaged", and a failover.

**Cause.** `checked_write` summed a copy of a block and wrote the original. PostgreSQL changes a free-space map's hint under a share
lock, also while the page is written. Second, a block and its sum change in two steps, and `pg_prewarm` and `pg_read_binary_file`
read with none of PostgreSQL's locks. Truncation, and opening with `O_TRUNC`, had the same gap.

**Fix.** The copy is written. Writers share a `flock` on the file of sums, and a reader that finds a mismatch reads again with that lock
to itself. Only the second mismatch is damage.

**Tests.** `failover/disk`: `a_page_that_changes_while_it_is_written_is_not_taken_for_damage` and
`a_file_that_is_read_while_it_is_written_is_not_taken_for_damage`.

**Cost.** Two more system calls for each write to a checked file, temporary files included. Not measured. Reads cost the same.

**Checked independently.** By reading: the page cache, the only other place that sums a buffer, already sums and writes one copy.
Then 75 s of inserts, deletes, row locks, sorts, vacuums and checkpoints with 1 MB of buffers and an 8 MB cache, on a logged, an unlogged and a temporary table with
hash, GIN, BRIN and bloom indexes, beside unlocked reads of their free-space and visibility maps, `pg_xact` and `pg_control`. No error came, and amcheck and index
searches agreed. Three bytes changed in `pg_xact`, and in a free-space map, each still ended the primary.
