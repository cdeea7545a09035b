# L88: a compaction succeeded before a lost image's successor was published

**Found by** one failure of `splits::a_split_keeps_the_last_copy_of_a_table_and_compaction_fails_once_there_is_none`, at a load of 200. It then passed eight times in a row.

**How it showed.** A table's image was damaged in the bucket. `checkpoint --compact` exited 0, the pageservers lost their disks at once, and the table could not be read.

**Cause.** The command's last step waits up to 6 s for a vital loss to be mended, and judged by the uploader's own layers. The imager made a new image during that wait, so the old one
was no longer vital there. But the manifest named only the old one until the next round, a cut interval later. It is a rest of [L54](L54-a-split-let-go-of-the-last-copy.md).

**Wrong guesses.** The newest changes, to lists' spares and to a directory's epoch: the build before them has it too. That the look for losses had skipped the object: the log shows it noted 9 s earlier.

**Fix.** That step ends with a round, so the manifest has whatever it judged by.

**Cost.** One more round for each shard, which writes nothing if nothing is new.

**Test.** `tests/bugs/storage/compaction_ends_before_a_new_image_is_published.sh`. It is a race: with cuts every 3 to 6 s it failed in six runs of eight at 0d2f2c1, and its control passed.
With a cut every second it never failed in seven runs, with stores of 50 ms to 1.2 s, since the next round came before the wait's next look.
A first form also failed when the damage came after the command had read the object, which is no bug. It now requires that the pageserver has met the damage.
