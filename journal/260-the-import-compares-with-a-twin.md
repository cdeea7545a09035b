# The import compares the source with a twin

**The problem.** No dump has a change to one of PostgreSQL's own objects or to an extension's. The import sought such changes by kind, and each round of
independent testing found another kind: a view of an older extension ([L83](bugs/L83-import-leaves-a-table-behind.md)), a body in `RETURN` form
([L90](bugs/L90-a-replaced-function-with-a-parsed-body-is-reset.md)), an aggregate and a cast ([L91](bugs/L91-a-changed-built-in-aggregate-or-cast-is-left-behind.md)).
The cause was that nothing showed what the source had been like at first. The copy has other versions, and the text of a script cannot vouch for a tree.

**The rule.** An object is unchanged if it equals that of a twin: a new database from `template0`, with the same extensions in the same versions, on the same major version.
One listing of every catalog that defines behaviour (`catalogs.rs`) serves built-in objects and members alike.

| Option | Result |
|---|---|
| Always a twin at the source, rows by OID, members by `pg_dump --binary-upgrade` | A prototype on stock 15 and 18 named 17 of 17 changes, and passed 5 of 5 sound sources. But `pg_dump` needs the extensions committed, whose scripts may make roles or start workers. Every import would make the source checkpoint. Standbys and readers need another way anyhow |
| Refuse without a twin, unless an option says to trust | Breaks imports from a standby or by a reader that work today |
| **The copy first, then a twin in the cluster, and one at the source only for what is left. Rows by name** | Chosen. With the same major version a sound source is not written at all. The extensions are never committed |

`changes_that_only_a_twin_shows.sh` makes 12 changes, in old versions of extensions too. All are named from 15 into 15 and into 18, for a superuser and for a role with only `CREATEDB`.
A reader gets 12 into 15, and 11 into 18: nothing shows it a built-in cast that was deleted. The two listings take 0.44 s and 0.26 s on a busy machine, with PostGIS's 1,100 objects.

**What went.** The search of scripts for a function's body. The search for what an update retires stays, for a version that no server can install. So does the filter by `xmin`,
now for all catalogs, since a minor update leaves the built-in objects as they were.

## Never leaving the twin behind

| Option | Why not alone |
|---|---|
| Drop it at the end, and at the next import | A kill leaves it for ever |
| A `psql` that outlives the command, with `DROP DATABASE` as its last word | It dies with the container or the machine |
| `DROP DATABASE` is sent at once, and waits in the server for a lock that the reader holds | There is a moment before it is sent |

All three are used. `twin_outlives_a_killed_import.sh` tries each.

## What failed

- The first listing took over 70 s. One branch of its `UNION ALL` gave a `regclass` for an `oid`, so PostgreSQL computed the whole union for each member.
- The twin's session logged in under the twin's name, by which others know that it lives. The cluster knows the operator by that same parameter, and refused it. It is now set after the login.
- A grant on `sum(interval)` was refused for a reader from 15 into 18, which defines it otherwise. An aggregate now counts as changed only if its row in `pg_aggregate` is new.

## What is left

Without a twin, the weaker comparison of [the limits](../crates/tools/import/LIMITS.md#built-in-objects-and-extensions). No managed service was at hand: a role with `CREATEDB` that can make only trusted extensions stood in.
Members' owners are named and not copied, as with `pg_dump`. Copying them broke three other things (L83).

## What an independent check found

| Find | Cause | Now |
|---|---|---|
| An extension's function that the source had dropped came back (L291) | Only what hangs on a member counted as dropped | Every member does |
| An entry of a built-in operator family was left behind (L291) | Its oid is a user's, and it was not among the added parts | It is, unless an operator class or an extension brings it |
| A user's operator with a built-in negator was refused (B290) | PostgreSQL writes it into the built-in one's row | Only built-in partners and extensions' are compared |
| `REFRESH VERSION` of a collation was refused from 15 into 18 (B294) | Its values were ordered by their columns' names, and 18 renamed one | The locale comes last |
