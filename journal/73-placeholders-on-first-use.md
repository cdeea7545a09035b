# Placeholders on first use

**The problem.** With 20,000 tables a failover took 5.2 s. The primary's log showed all of the growth between the election and
PostgreSQL's start. There the boot made, sized and gave to PostgreSQL's user one file for each fork: 80,000 for tables with a key and a TOAST relation.

**How it got past us.** We had argued that a boot does not depend on the database's size, and counted only gigabytes.

**Options.** Only the last was built.

| | Trouble |
|---|---|
| Make them on several threads | They are all in one directory, whose lock the threads would share |
| A waiting primary makes them beforehand | It would have to follow the log, and a cold start and `rows-at` gain nothing |
| Make them in the background | A file that PostgreSQL has removed meanwhile must not come back |
| **The shim makes each when its name is first used** | It must see every call that takes a name |

The supervisor puts a sorted list in the shared memory, 64 bytes for each file. The shim now replaces `stat`, `lstat`, `access` and `opendir`
too. If a way to a file were missed, the file would be absent, never empty.

**Figures.** 20,000 tables, from killing the leader to the next commit through the gateway, five failovers each. The two ran one after the other
with some overlap, on a machine shared with four others at a load of 17 to 22. The older one was a release build, and the newer was not.

| | Failover | Election to leading |
|---|---|---|
| 47bbd8f | 3.0 to 4.1 s | 1.8 to 3.0 s |
| Now | 1.3 to 1.5 s | 0.20 to 0.26 s |
| Either, with no tables | | 0.18 to 0.19 s |

**The cost.** What lists a database's directory makes all of its files, once. The first `pg_database_size` there took 1.8 s instead of 0.25.
`CREATE DATABASE` and `DROP DATABASE` do the same.
