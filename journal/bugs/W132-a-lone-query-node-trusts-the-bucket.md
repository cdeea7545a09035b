# W132: a lone query node read another history's cut

**Found by** independent testing of the admitted wrong answers.

**How it showed.** With no pageserver or safekeeper up, a query node started beside a copy's bucket, and gave that copy's row.

**Cause.** A cut that nobody could compare with the log within a second was read on trust.

**Fix.** A node answers only once a pageserver or the log has spoken for its view, or its own disk names that very cut (`vouched.rs`).

**Cost.** In a total outage, a node with an empty disk, or one that has missed the last cut, answers nothing.

**Test.** `tests/bugs/answers/lone_query_node_reads_another_historys_cut.sh`, which fails at d792f16.

## A running node, and other engines

**How it showed.** That fix let a running node follow later cuts on trust. With the pageservers and safekeepers stopped and the bucket exchanged, it counted the copy's 20,001 rows for 1.
Writing the script showed that the Iceberg catalog had never asked at all: it served whatever cut the head named.

**Fix.** One rule replaces the three states of trust: no cut is read until a pageserver has compared it with the log. The follower is handed only such cuts (`follower/cuts.rs`), and the catalog asks the same of each that it serves.
The log's length no longer speaks for a cut, since two histories can end at one position.

**Weighed, and not built.** Asking the safekeepers: they may have trimmed the cut's last record, and do not know its fingerprint. Trusting a cut that descends from a known one: so does that of a copy which was taken later.

**Cost.** One or two more empty differences for each cut and node. A node that is cut off from the pageservers alone no longer moves from cut to cut, so its `available` ends after a minute, as the manual says of a node that is cut off.
Its catalog answers 503 from the next cut on.

**Test.** `tests/bugs/answers/running_query_node_follows_another_historys_cut.sh`, which fails at 1669b5b for analysts and for the catalog.
