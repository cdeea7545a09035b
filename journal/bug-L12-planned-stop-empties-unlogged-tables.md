# L12: a planned handover, restart or stop emptied unlogged tables

**How it showed.** Each left 0 of 3 rows, without a word. A stock server keeps them over a clean restart.

**Cause.** Their pages are only in the leader's cache, and every end of an incarnation is a crash.

**Fix.** `handover`, `restart`, `down` and `node stop` of the leader refuse while an unlogged table has pages, until they are given `--discard-unlogged`.
`down --now` is a crash by request, and implies it. A foreground `up` asks for a second interrupt. The leader judges by its placeholders' sizes
(`primary/src/unlogged.rs`), so no login, lock or database that takes no connections is in the way. Keeping the rows would mean logging them, and was not tried.

Not covered: the first rows of an empty table that come between the check and the stop, an unlogged sequence that no table with rows uses, and a signal
sent to the node itself, as by a service manager.

**Test.** `failover/succession::a_planned_stop_discards_no_unlogged_rows_unasked`.

**Cost.** Those commands can refuse. A primary has a new route, `/unlogged-rows`.

**Checked independently.** `SET LOGGED`, `SET UNLOGGED`, a dropped table, and a database that takes no connections were each judged rightly. An unlogged sequence
of its own does start again after a handover, with no refusal. `bucket/restore` stops a cluster that has unlogged rows, and now says so.
