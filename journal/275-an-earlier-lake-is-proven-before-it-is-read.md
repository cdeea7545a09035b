# An earlier release's lake is proven before it is read

**Problem.** 2422e60 and earlier could publish another shard's rows ([W112](bugs/W112-one-shard-was-taken-for-another.md)) or a dropped table's
([W137](bugs/W137-a-new-table-inherits-dropped-rows.md)). The causes were mended, and the rows stayed. Two scripts showed analysts reading them after an upgrade.
Only a comparison with the pages tells such a table from a sound one.

| Option | |
|---|---|
| Tell the operator to run `checkpoint --compact` and `verify` | What we had. Analysts get the wrong rows until then, and for ever in the past of a table that was dropped or truncated first |
| Have the upgrade run those, and set `query.earliest_position` if they find something | Not built. A deployment has no command that is "the upgrade", and nothing stops analysts meanwhile. A table that is sound today says nothing of yesterday. And one spoiled table would take the past of all |
| Write every table anew | [Built before](bugs/W112-one-shard-was-taken-for-another.md#the-attempt). It doubled the lake, and a large table's past failed for want of memory |
| Mark the table by its format, and compare digests before anyone relies on it | **Built** |

**The rule.** A table that is read from a format before 11 is unproven, and format 14 stores that mark. The publisher compares its files with its pages, and clears the mark or writes it anew.
A query node does the same for any marked table that a statement reads, in the present or the past, and reads the pages where the files are wrong. The catalog refuses it.
The mark is in the data, so every way to upgrade gets the step, and an interruption loses only the tables that were under way. A digest keeps no rows, which is what the earlier attempt lacked.

**Cost.** One table of 4 million rows, two shards, `--query-memory 400MB`, a development build, and a machine with a load of over 100 on 32 cores. One run each:

| | 2422e60 itself | Writing all anew (measured earlier) | Proving |
|---|---|---|---|
| First `count(*)` after the upgrade | | 21 s | 6.7 s, or 19 s beside 500 small tables |
| A position from before it | 0.2 s | Fails | 3.3 s once, then 0.2 s |
| The lake's size | 75 MB | Doubles | 75 MB |

A cluster that e56d42f9 made has no mark, and pays one test of a flag for each table of a statement.
In one run a past position failed for want of memory. 2422e60 failed there too, and read the next cut, as this release did.

**Wrong guesses.**

- That a verdict could be kept for a table's files. In W137 the files do not change: they are right for the dropped table at one cut, and wrong for its heir at the next. It is kept for files and position.
- That the test could see a sound table keep its files. The one with an enum and an interval is written anew in any case, for other engines' sake, so the stored cluster has a plain one too.

**Left.** A release between 2422e60 and this one has published such tables again under formats 11 to 13, where they look like any other. Marking those formats too would charge every cluster
that cannot have the fault. The step of those releases, `checkpoint --compact` and `verify`, stays for a cluster that went through one.

## SERIALIZABLE

2422e60 could note the log of 7f11d97 as safe ([W131](bugs/W131-what-an-earlier-release-wrote.md)), in the bytes of a note that is right.
The ledger cannot tell: 2422e60 and e56d42f9 write one format of it, and 7f11d97 already marks its commits, which we had hoped it did not.
The cuts can. A named position that is read from a cut before format 11 gets 40001, `available` moves on to `latest`, and `latest` is as it was.
That also refuses the sound positions of 2422e60, and those between the upgrade and its first cut. `REPEATABLE READ` reads them all. It ends with the retention.
The wrong snapshot itself has still not been produced, so the test shows only the refusal.

**Test.** `tests/regress/lake/earlier_releases_tables_are_proven.sh` opens a stored cluster of 2422e60, of 3 MB. On e56d42f9 it counts 501 rows where there is 1.
