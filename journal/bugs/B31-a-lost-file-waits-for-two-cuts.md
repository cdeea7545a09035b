# B31: a table with a lost file could not be read until two more cuts had come

**How it showed.** In the promise check a table could not be read 80 s after its Parquet file was lost (seed 290306). With [B24](B24-a-lost-deletion-vector.md) mended, one still took 53 s (seed 300601).

**Cause.** The mend kept the pace of cuts, which with many busy tables is one a minute. One cut offers the new image. If the publisher then lacks the lost file, the table is written anew in the cut after that.

**Fix.** A cut is due 3 s after the last if an image would replace a file that a node has found lost, or if a table is to be written anew for one.

**Test.** In `images/losses`, with an hour between cuts, both seen to fail before: `an_image_replaces_a_lost_file_without_waiting_for_the_next_cut` and
`a_table_is_written_anew_for_a_lost_file_without_waiting_for_the_next_cut`.
The promise check on seed 300601 then held through eleven such losses, at a lighter load, and `latest` failed for 10 s at most. That is not this fix alone: `verify` now names the file, and the check
then compacts, as it advises. `storage/stress.py` was clean on the same build for three minutes, on seed 300631 with two shards.

**Cost.** A loss brings a few cuts beyond the pace, with their objects. Statements still fail with the file's name until the image is made and published.

**Checked independently.** A hole: a table that met the loss only after its cut had stopped waiting for it, at 10 s, kept the pace after all. Its failed job now brings a cut about too
(`a_slow_table_is_written_anew_for_a_lost_file_without_waiting_for_the_next_cut`, seen to fail before). By reading, so did one whose second try met a failing store; that mend has no test. Neither has been checked by another.
