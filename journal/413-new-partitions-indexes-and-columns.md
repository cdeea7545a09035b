# New partitions, indexes and columns are applied

**The problem.** Next half-year's partition ended a move, and a pilot takes weeks. The stream has no definitions.

| Finding them | Verdict |
|---|---|
| An event trigger at the source that logs each statement | It needs a superuser there, and a statement means something else under another path |
| Writing the statements from the catalogs | A second `pg_dump`, which would miss what it does not know |
| Splitting a dump's text at its headers | A user's literal can look like a header, and the rest of it would run as the superuser |
| **An archive, whose entries are chosen by its table of contents. Without them, and without the new columns' lines, it must be the dump that it was** | Chosen. Whatever else has changed shows by itself, and stops the command |

| A new partition's rows | Verdict |
|---|---|
| Publishing the parent | A partition with no identity would make the source's own updates fail, and a table that is attached with its rows sends none |
| **Publish it, wait for its writers, copy it in a snapshot, and pass over the changes that this shows** | Chosen |

Nothing says when in the stream a definition was made. Making it early would show a column that is null in rows which the same transaction filled. So one batch takes the copy from where it stands to past the snapshot.
The cost: if the copy is hours behind, that is one transaction of hours, and a new index holds following up for as long as it is built.

A column that was added with a default, which was then dropped, looks like any other. Its missing value or the table's new file gives it away, and stops the command.

## What failed

- The first version attached a partition and then made its indexes, as a dump does. But here the parent has its indexes already, and attaching had made a primary key.
- A reader missed the rows that had moved to a new partition, since attaching does not lock the parent against it. The batch now does.
- Two tests used a new index and a nullable column as their example of a change that stops it. They now use a statistics object and a column that is `NOT NULL`.
