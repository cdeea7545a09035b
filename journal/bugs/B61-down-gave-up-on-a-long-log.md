# B61: `down` gave up on a bucket with a long log

**How it showed.** In checking [L22](L22-commands-added-to-another-log.md), whose fix caused it. With 15,000 runs in the bucket and a store of 2 s, `down` gave up, and left no note of a clean stop.
A cluster that is never idle has 8,640 runs a day.

**Cause.** The comparison lists all the log, a thousand runs to a request, and that counted towards the 30 s.

**Fix.** The listing comes before that time begins. Each of its requests has 30 s to itself.

**Test.** `bucket/restore`: `a_clean_stop_waits_for_a_long_log_to_be_listed`, which fails on ceb3d6a.

**Cost.** `down` takes one request longer for each thousand runs. A store that goes silent in the middle can hold it for a minute. No format changes.

**Checked independently**, on 9498a74, with 20,000 runs. With a store of 2 to 5 s, `down` took 88 s, and with one of 1 s that failed 30% of its requests, 36 s. Both left the note, and the bucket alone had the last commit.
A store that froze 15 s into it ended it after 44 s, with no note and the advice to keep the safekeepers' disks. No process was left.
