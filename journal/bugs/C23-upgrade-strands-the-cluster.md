# C23: an upgrade stranded a cluster whose lake it could not read

**How it showed.** `restart` replaced every node of a cluster of 47bbd8f, and then could read neither its lake nor its skeletons.

**Cause.** It did not look at the bucket first.

**Fix.** `restart` and `up` read the lake's head before they touch any node, and refuse an intact one of a format that they do not
read, naming the way out. Such a cluster is not converted.

Each node but the store looks too, before it does anything else, since a deployment's are started by their services. So an upgrade ends at the first
node, which the old version can start again. A node with an empty directory does not wait for the answer, nor does one whose file `lake-formats` says that
it has looked before. If the store is silent for 10 s the node starts, and ends if the answer is bad when it comes.

**Test.** `operating/formats`: `an_upgrade_that_could_not_read_the_lake_replaces_no_node`, with a forged format, and
`a_node_that_its_service_starts_refuses_a_lake_that_it_cannot_read`, which failed before. The bug's script passes with a build of 47bbd8f. On such a
cluster a safekeeper, a pageserver, a query node and a gateway were each refused, and then started by the old version.
`a_later_format_is_refused_by_name` now stops its node where it killed it, since the node may have ended by itself.

**Cost.** With an outside store that does not answer, `up` and `restart` begin 10 s later.
A node that is not beside the store waits for one read, or 10 s, until it has once been answered with something in its directory.

**Checked independently.** The script passes with a build of 47bbd8f, and reading found no hole. `a_later_format_is_refused_by_name` asserts all that it did, but for the node's
staying up. Its refusal of the head now comes from the look at the start, by the same decoder, so no test changes the head's format under a running node.

**A backup of such a cluster (B152).** Independent testing found that `backup` and `restore` both succeeded on it, since a backup has no head, and that its tables then could not be read. `backup` now refuses it too.
Format 1 has since been given [a migration](B152-the-first-format-did-not-open.md).
