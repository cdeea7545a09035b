# C6: a lost cut or a damaged head ended the analytic endpoint

**How it showed.** No publisher could claim, no analyst could log in, and `up` failed.

**Cause.** A claim needed the head and the newest cut, though both follow from the pages.

**Fix.** A publisher that starts without either claims an empty head, and writes every table anew. One that is running writes its
next head over a lost, damaged or earlier one. A restore takes a damaged head for none.

**Test.** `bucket/manifests`: `the_lake_is_written_anew_if_its_head_or_its_cuts_are_lost`,
`a_lost_or_damaged_manifest_and_head_are_written_again`.

**Cost.** Every table is written again, and the earlier cuts are given up. A running publisher that has a lost cut in its cache
does not notice the loss; the runbook has the cure.
