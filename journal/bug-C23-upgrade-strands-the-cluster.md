# C23: an upgrade stranded a cluster whose lake it could not read

**How it showed.** `restart` replaced every node of a cluster of 47bbd8f, and then could read neither its lake nor its skeletons.

**Cause.** It did not look at the bucket first.

**Fix.** `restart` and `up` read the lake's head before they touch any node, and refuse an intact one of a format that they do not
read, naming the way out. Such a cluster is not converted. A deployment's nodes are started by their services, and have no such
check.

**Test.** `operating/formats`: `an_upgrade_that_could_not_read_the_lake_replaces_no_node`, with a forged format. The bug's script
needs a build of 47bbd8f, and was not run.

**Cost.** With an outside store that does not answer, `up` and `restart` begin 10 s later.
