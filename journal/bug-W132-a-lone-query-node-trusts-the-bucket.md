# W132: a lone query node read another history's cut

**Found by** independent testing of the admitted wrong answers.

**How it showed.** With no pageserver or safekeeper up, a query node started beside a copy's bucket, and gave that copy's row.

**Cause.** A cut that nobody could compare with the log within a second was read on trust.

**Fix.** A node answers only once a pageserver or the log has spoken for its view, or its own disk names that very cut (`vouched.rs`).

**Cost.** In a total outage, a node with an empty disk, or one that has missed the last cut, answers nothing.

**What is left, by reading.** A node that is running follows later cuts on trust while no pageserver answers. Refusing those would end `available` for a node that is only cut off from the pageservers.

**Test.** `tests/bugs/answers/lone_query_node_reads_another_historys_cut.sh`, which fails at d792f16.
