# B19: "All is well" while the bucket took nothing

**How it showed.** With an outside store stalled, no node reported a problem for three minutes.

**Cause.** The store's client repeats a request for that long before it gives an error, and any answered read cleared the problem.

**Fix.** A pageserver reports a problem for as long as any of its requests has been under way for more than 30 s.

**Test.** `a_write_that_waits_is_a_problem_though_reads_are_answered`, in `remote/bucket.rs`.

**Cost.** A listing that honestly takes more than 30 s is reported too.

**Checked independently.** The store of an idle cluster with three shards was paused: after 40 s all six pageservers said so, and 8 s after it went on
none did. The script passes, and the test fails without the fix. On a6a0212 and on this version alike, a query node that is restarted while
the store is down takes no sessions until the store is back, since it keeps nothing and begins from the newest cut. It then answered within a second.

A hole, with a store that reads and fails every write (`HOW=full`): for a failing upload's first 30 s, each answered read still cleared the problem, so it came and
went. A request's failure now stands until that request ends (`a_request_that_fails_is_a_problem_at_once_though_others_are_answered`). The problem then stays
from the first failed upload on.

**Checked independently, again.** In `HOW=full`, looks after 60 s still said "All is well", because no upload had been tried. The timer that flushes a quiet database skipped its turn after
any other flush, such as a checkpoint's, so the next came up to 60 s later instead of 30. It now counts from the last flush, and that case passes.
A lightly loaded cluster may write small layers sooner.

**The timer, checked independently.** One commit a second went to two shards for four minutes, with two checkpoints at odd times, and the uploader stopped and started again.
No commit waited more than 41 s for the bucket. The timer had no test, and now has `the_time_to_the_next_flush_counts_from_the_last_one`.
By reading, a flush that comes while the timer waits for earlier layers to be published begins the 30 s only once they are. An upload is under way all that time, so a failing store shows.

**Checked independently**, with a proxy that failed one kind of request at a time. The status told of refused log, deletions, listings and manifests, of a missing bucket, and of layers
that were acknowledged and dropped, and was clean again within seconds of each. A hole: while the store took no file of the lake, or gave none, all was well for the whole 80 s.
The lake repeats its own requests, also in the publisher's process, and nobody watched those. Now one that has been under way for 30 s is a problem
(`a_store_that_takes_no_files_of_the_lake_is_a_problem`, seen to fail before).

**Checked independently**, that mend, by reading and by its test. Two things were still not told: a store that refused requests only under `epochs/`, and reads of the lake's head that failed at once,
so that no one request was ever old. Following the cuts, finding expired log and mending the bucket's records now each count as one request until they succeed, and after 30 s their error is the problem.
Tests in `pageservers/uploads`, seen to fail before: `a_head_that_cannot_be_read_is_a_problem` and `a_store_that_takes_no_note_of_expiry_is_a_problem`.

**Checked independently.** Both cases of the script pass, and a busy cluster with a retention of 4 s reported no problem in two minutes. Refused writes of the records now have a test too, seen to fail without
the mend: `a_store_that_does_not_take_the_record_of_restores_is_a_problem`, in `bucket/manifests`. The deed goes the same way, and has none of its own.
