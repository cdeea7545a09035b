# U9: positions within retention that could not be read

## A dropped database

**How it showed.** `admitted/dropped_database_has_no_past`: a position was read, the database was dropped, and the login was refused.

**Cause.** A login and each statement wanted the database in the newest catalog, for its grants.

**Fix.** A login whose own `tidemark.read_at` names a position or a time finds a dropped database by the name that it had then. So does a statement, also when a new database
has taken the name. Its grants went with it, as a dropped table's do: it is there for its owner and for superusers, and a table for whoever of those owned it.

**Test.** `analytic/positions`: `a_dropped_database_is_read_in_its_past_by_its_owner_and_superusers`.

**Checked independently.** Seven kinds of role asked for a database that was renamed and dropped, before and after another role took its name, and on an emptied node. Only the owner, a member who
inherits and the superuser got in, and the member no longer once it was revoked. Others' tables, views on them and forced row security were refused. A prepared statement followed its position from one
database to the other. Nothing was found.

## A cut with a lost file

**How it showed.** A later cut replaces a lost Parquet file or deletion vector, but old positions are read from old cuts. They failed for good, though the pages were there.

**Fix.** At an old position, a table whose cut has a file that the node has found lost is read from its pages. Other tables stay on the cut.

**Test.** `images/losses`: `a_position_whose_cut_has_a_lost_file_is_read_from_the_pages`.

**Cost.** The table must fit the room for tails. The statement that first meets the loss on a node fails with the file's name, since it may have sent rows.
If the file was an image, no replica has its pages and the layers beneath it have expired, then the bytes exist nowhere, and no fix is possible.

**Checked independently.** One partition lost every deletion vector and another had a damaged file, on two shards. Nine positions, among deletes, a new column and `VACUUM FULL`,
gave the primary's answers, four of them after the one error.

## A false alarm

"table … cannot be read: a value lacks some of its chunks" was logged for rows that were only being foreseen: a subtransaction's row can point to chunks of its parent.
Those are read again at the commit, so it is neither logged nor counted now. Test: `analytic/large_transactions`: `rows_that_cannot_be_foreseen_raise_no_alarm`.
Checked independently: it is as strict. Every node is still paused before the same assertions, and no limit has changed. Only a primary's listed processes can change as others fall silent, and a takeover was never what it tested.
