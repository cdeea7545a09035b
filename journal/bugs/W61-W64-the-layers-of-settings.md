# W61 to W64: settings were not layered as on the primary

Found by independent testing. Three programs work out a session's settings: the primary, the query node and `rows-at`. Each did it differently.

| | How it showed | Cause | Fix |
|---|---|---|---|
| W61 | With a stored `ISO, DMY`, JDBC's `DateStyle=ISO` read `01/02/2024` as January on the primary and as February here | We applied every level in turn. PostgreSQL has two layers, the server's and the session's, and applies only the winner of each | `session/stored.rs`. A partial `SET` is also completed once, before it is applied to the present and to what a commit leaves |
| W62 | With `tidemark.ignore_stored_settings`, the query node still applied `ALTER SYSTEM` | Only the primary knew the switch | Both ask the same function |
| W63 | A time in `tidemark.read_at` at login was read in UTC | It was applied before the login's own zone | It is applied last, and a dropped database is looked for with the stored zone too |
| W64 | `rows-at` left out all of `ALTER SYSTEM`, so one position had two answers | Those settings may size or load a server, so it took none | It takes those that bear on answers, and extensions' |

The catalog had `ALTER SYSTEM` and `ALTER ROLE ALL` in one list. An empty entry now parts them. A key of their own was the first idea, but an older query node would then have lost them all during an upgrade. It skips the empty entry.

**Left.** A stored setting that bears on answers and that PostgreSQL cannot start with, such as a locale that the machine lacks, now keeps `rows-at` from starting, with PostgreSQL's reason. The switch above gets past it.
When the primary *reloads* a partial `DateStyle`, it takes the rest from the value that it had, until its next start. We give what it has after a start.

**Tests.** `analytic/settings`: `stored_settings_are_layered_as_on_the_primary`, `a_time_to_read_at_is_in_the_zone_of_its_own_login`.
