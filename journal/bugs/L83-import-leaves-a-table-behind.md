# L83: `import` left a table behind

**Found by** independent testing of the import, at 1669b5b.

**How it showed.** A table that was added to an extension, or made in `information_schema`, was missing with its rows. The import exited 0.

**Cause.** `pg_dump` leaves those out, and the import compared only the tables that it had chosen to copy.

**Fix.** Both sides are asked the same questions (`omissions.rs`), and whatever the copy lacks or has otherwise fails the import or the cutover, by name. Every table counts, wherever it is.
Comparing two dumps would not do, since both lack the same things.

**Test.** `tests/bugs/runbook/import_leaves_a_users_table_behind.sh`.

## An extension's other members

That fix compared only tables, as the copy may have a later version of an extension. Independent testing then lost a sequence, a view, a function, a `SET` on an extension's function, and a collation in `pg_catalog`.

**Fix.** The copy must have every member, of whatever kind, and the columns, indexes, triggers, rules and constraints that hang on one (`members.rs`). With the same versions on both sides, definitions must be equal too.
With other versions, a missing member is excused only if a statement of the extension's scripts that drops or renames something has its name. For a function in C any statement will do, since updates also write to the catalogs. Every kind of object that has a schema is looked for in the system's schemas.

| Option | Why not |
|---|---|
| Tell an added member by the `xmin` of its dependency | A migration adds it in the transaction that makes the extension, and `pg_upgrade` writes all anew |
| Install the source's version in the copy, to compare with | Old versions have only update scripts, and at a cutover the copy has the extension already |
| Refuse another version | Most sources have never run `ALTER EXTENSION UPDATE` |

**What failed.** The first version refused `hstore` from 15 to 18, in which `json` is a keyword. The first guess was that 18 quotes it, but as a type it loses its schema. Names are now compared without either, and those of tables without quotes.

**Cost.** An extension that differs between two builds of one version is refused, until the extra members are dropped from it at the source.

**Tests.** `tests/bugs/import/function_added_to_an_extension_is_left_behind.sh`, `tests/bugs/schemas/import_leaves_what_was_added_to_an_extension.sh` and `tests/bugs/import/contrib_extensions_come_over.sh` fail on 0d2f2c1.
The last also imports every `contrib` extension that the cluster supports: the oldest version, the newest, and the oldest after its updates. It was run by hand with the versions between, and from 15 to 18 and 18 to 18.

## What was changed in place

That left three things behind: a change to one of PostgreSQL's own functions or views, a member's owner, and a new body of a function whose extension the copy has in another version.

| What | Fix | Why not otherwise |
|---|---|---|
| Built-in objects (`builtins.rs`) | Those whose row was written after `initdb`'s last type are compared with the copy's, and named if they differ | Comparing all would refuse every other major version, and a source that was made by an earlier minor one. `xmin` alone would refuse a grant. Copying the change would make the two endpoints differ |
| Owners | They were copied, before any row was. That was undone, see below | Refusing them gave [B256](B256-an-extension-of-a-former-superuser.md). Copied last, a `SECURITY DEFINER` member would be the superuser's while users' code builds indexes |
| Bodies (`members.rs`) | One that differs from the copy's must be in the extension's scripts, if those can install the source's version | The `xmin` of its dependencies misses a migration in one transaction, and cannot tell an update's script from a user |

**What failed.** A parsed body cannot be sought as text, so only a function of its name with `RETURN` is. The first version found that word in a comment of `pg_trgm`'s script, and let the test's function pass.

**Tried against sound sources.** All of `contrib` in up to five versions, from 15 to 15, 15 to 18 and 18 to 18, also as a former superuser's. The same after `pg_upgrade` to 15 and to 18, as a role that may only read, with grants on built-in functions, and after 15.7's script for `pg_stats_ext`. No managed service was at hand.

**Cost.** A host that has redefined a built-in function or view is refused, and only its superuser can undo that.

**Undone.** Copying members' owners broke `cutover` (B270), the trial of indexes (B271) and `citext` in the columnar engine (B273). All three took it that members are a superuser's. So owners are left behind again, and a `SECURITY DEFINER` member of another role is refused.

**Mended** by comparing with [a twin](../260-the-import-compares-with-a-twin.md), which replaced the search for bodies. Members that get another owner are named in the output.

**Tests.** `changed_builtin_is_left_behind.sh`, `extensions_members_lose_their_owners.sh` and `replaced_function_of_an_older_extension_is_reset.sh` in `tests/bugs/import` failed before. The second is expected to fail, as `pg_dump` does. `replaced_view_of_an_older_extension_is_reset.sh` fails on e56d42f9.

## Without a twin at the source

A reader or a standby on 15 could not show a dropped built-in object to a cluster on 18. The command's machine has 15 too, so the twin is now made in a passing server there.
Where there was none still, as for 16 or an extension's version that nobody has, a line that began `Not checked:` named the members that differ, and the import went on.

That was a warning in the place of a fix. **Both are now refused.** The reason given for going on, that sound imports had no other way, was wrong: a role with `CREATEDB` on the primary has a twin of any version, and `ALTER EXTENSION … UPDATE` gives one that can be installed.
The guess about which built-in functions a grant had renewed is gone with it. `member_of_a_version_that_nobody_has_is_reset.sh` fails on cc54789b.
