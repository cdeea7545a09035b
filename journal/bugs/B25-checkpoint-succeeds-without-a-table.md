# B25: `checkpoint` succeeded with a table unpublished

**How it showed.** With a row that cannot be written, or after two deaths of the publisher, it printed a note and exited 0, while the Iceberg catalog refused the table.
U10's retry of such tables was not waited for, and was not made at all if an ordinary cut had reached the position first. So its test could fail by chance.

**Cause.** It waited for `complete_through`, which passes over the tables that fail, and any replica could answer from the lake's head.

**Fix.** The first shard's uploader answers, from its publisher's report. If a table fails, it orders one more try, in which the table counts as slow, and waits for the outcome.
If it fails again, so does the checkpoint, with the table's name. All else is done first, with `--compact` the images too.

**Tests.** `analytic/isolation`: `a_table_that_cannot_be_read_is_named_and_comes_back_by_itself` and `a_checkpoint_ends_the_rest_of_a_table_that_was_blamed_for_deaths`.
The first, and one test each in `images/losses` and `pageservers/values`, used to expect success and now expect the error.

**Cost.** While any table fails, each checkpoint takes a try of it and one more cut, and exits non-zero. `--compact` then leaves deletion to its usual pace.
A checkpoint with nothing to do now needs an uploader whose publisher runs. No format or protocol has changed.

Tables that [never reach the columnar view](../../crates/columns/rows/LIMITS.md), such as unlogged ones or those of a database that is not UTF8, are still no error.

**Checked independently.** The three changed tests are as strict: each keeps its other assertions, and now requires the table's name. Three needless failures were found and mended.

- A try that had begun before the table was mended counted as the checkpoint's, so it failed for a row that was gone. Such a try is now dropped. `a_checkpoint_does_not_fail_for_a_try_from_before_the_table_was_mended` failed without that.
- A cut that failed during the try brought the old failure back. It is now forgotten until a cut is published. From reading, and with no test.
- `bench --search` ended if anybody's table was failing. It now prints a note. A test of `analytic/bench` has that case.

**A database whose catalogs cannot be read** has no tables in a cut, so none failed, and `checkpoint` still exited 0. It is now named, there and in the status, as a failing table is.
`a_checkpoint_names_a_database_whose_catalogs_cannot_be_read` failed without that.
