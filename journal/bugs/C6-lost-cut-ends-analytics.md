# C6: a lost cut or a damaged head ended the analytic endpoint

**How it showed.** No publisher could claim, no analyst could log in, and `up` failed.

**Cause.** A claim needed the head and the newest cut, though both follow from the pages.

**Fix.** A publisher that starts without either claims an empty head, and writes every table anew. One that is running writes its
next head over a lost, damaged or earlier one. A restore takes a damaged head for none.

**Test.** `bucket/manifests`: `the_lake_is_written_anew_if_its_head_or_its_cuts_are_lost`,
`a_lost_or_damaged_manifest_and_head_are_written_again`.

**Cost.** Every table is written again, and the earlier cuts are given up.

**Checked independently.** A running publisher never missed a lost cut that it had cached, and every later cut named it, so a new
query node could not start. It now reads its newest cut's objects in turn, two in each cut interval, and writes a lost one again
from its cache. Without a copy it ends, and the next one writes every table anew
(`a_cut_that_is_lost_under_a_running_publisher_is_written_again`).
