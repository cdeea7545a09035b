# K6: a followed copy skips a table that comes and goes (open)

**Found by** reading the import's limits.

**How it shows.** While the copy is behind, the source moves a row to a new table, moves it back, and drops that table. In between, a reader of the copy finds the row nowhere. Each table that the copy has is exact, and the end state is right.

**Cause.** Logical replication sends no definitions, and nothing of a table outside the publication. The follower sees the source's schema only as it is now.

**Why it stays open.** Nothing was built.

| Option | Why not |
|---|---|
| Publish all tables, and stop at an unknown one | It takes a superuser, and the source could no longer update a new table without a key. A change that has been undone would end the move for good, where it is promised to go on |
| Make the table in the copy | The stream has its columns' names and types, but not its owner, grants or policies, and nothing of an empty one |
| Commit only where the schema was seen to be right | A whole backlog would be one transaction, which each kill or failover begins anew |

**Test.** `tests/bugs/import/follow_skips_a_passing_table.sh`, expected to fail.
