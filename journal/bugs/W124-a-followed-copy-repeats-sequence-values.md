# W124: a followed copy handed out a sequence's value twice

Found by independent testing of the import, in two ways.

| How it showed | Cause | Fix |
|---|---|---|
| `nextval` gave 51 on the read-only copy, and 51 again after the cutover. A large object could be made too | Triggers guard the copy, and neither has any | The shim refuses those functions while the copy's event trigger exists |
| A paused `cutover` woke after another had let writers in, and set the sequences back | `setval` ran in a session of its own | It runs in the transaction that lets writers in, after the statements that fail if that is done |

Never setting a sequence back would not do: the source may have given out the same value.

**Cost.** One lookup in a catalog cache for each statement that calls `nextval`, in any database. Not measured.

**Tests.** `a_copy_takes_no_write_until_the_source_has_no_writer`, and the finder's two scripts.
