# L43: a backup deleted others' files

**Found** by independent testing of the operator's commands, with S18, C44 and C45. Each has a script that failed before its fix.

**Cause.** A destination had to be empty only for the first backup. Later ones deleted whatever they did not need below `epochs/`, `lake/`, `log/` and `pages/`.
So a `log/cron.txt`, or another cluster's backup in `lake/`, was erased.

| Option | Why not, or why |
|---|---|
| Refuse a destination with strange files | What an interrupted backup leaves cannot be told from them, and a stray file would stop the nightly backup |
| Delete only names of our own patterns | Each new kind of object would need one, and a miss either way is silent |
| **Delete only what an index has named** | A backup writes its intended objects into the index before it copies them. That costs one more write. The index has format 2, and reads 1 |

What an interrupted backup of format 1 left is never deleted.

## Found with it

- **S18.** The index leaves out the cluster's keys, and with them went `on_loopback` and `plain_clients`. It now has both. A backup of format 1 lacks them until its next run.
- **C44.** `backup` and `restore --to` start the store of a stopped cluster, and ended it even if `up` had come meanwhile. Holding the lock would keep `up` waiting for a whole backup. They now leave the store if another node runs.
- **C45.** The superuser's URL was not escaped.
