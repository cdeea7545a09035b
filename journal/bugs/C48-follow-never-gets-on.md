# C48: `--follow` never got on

Found by independent testing of the import, in seven ways. They shared one cause: every failure was retried as if it would pass.
Now an error that comes from a change itself (SQLSTATE classes 22, 23, 42, 54 and P0) stops the command with PostgreSQL's words, unless another command has moved the copy meanwhile.

| How it showed | Cause | Fix |
|---|---|---|
| With `CHECK (made <= now())`, nothing was applied while the source was written | A batch took in rows that were made after its `BEGIN` | A batch ends at a position of the source from before its `BEGIN`, which also waits for the source's clock |
| A slow transaction started over for good | The reader was blocked on its pipe for longer than `wal_sender_timeout` | It has none ([L56](L56-follow-stands-in-for-a-standby.md)) |
| A row was written under a schema that was then put back | The copy's schema refuses it | It stops, and says to start anew |
| An idle reader blocked all changes and all other readers | `TRUNCATE` waited for it | It is a `DELETE` ([L50](L50-a-followed-truncate-cascades.md)). Other locks time out after 10 s, and their holders are named |
| A `bytea` of 270 MB | Hexadecimal twice over passes a statement's limit | A long row travels in pieces. One of a gigabyte as text stops it, with the table's name |
| A key that is a domain over an enum | `anyenum` takes no domain | It is cast to the enum |
| An owner without `USAGE` on a type's schema | The owner's function names the type | It is named before the move begins |

**A failed attempt.** The pieces first were `INSERT`s of 16 MB. The row of 270 MB was not applied within the script's 90 s, on a machine under a load of 190.

**Cost.** A change waits up to a batch's length, 0.1 to 1 s, before its batch begins.

**Tests.** Those in `following/changes.rs`, and the finders' seven scripts. A source whose clock is ahead was not tried.
