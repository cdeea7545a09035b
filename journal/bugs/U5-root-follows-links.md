# U5: root followed links in the directories of `postgres`

**How it showed.** While root made a cluster, a process of `postgres` put a link in initdb's directory, and a file of root's went into the bucket.

**Cause.** Root went on using paths in a directory that it had given away. It also wrote there, when it moved the counters, read
`postmaster.pid`, and connected to a socket.

**Fix.** Root gives away only directories whose parent it keeps. After that:

- It reads only through `open_within` (`node/src/postgres.rs`), which follows no link at any step, and takes only a plain file of the directory's owner. So a hard link or a pipe is refused too.
- What must be written there is written by a process of `postgres`.
- It gives a socket a second name in a directory of its own, checks what that is, and connects to it.
- It makes no cluster, and runs no initdb, below a directory that belongs to `postgres`.

Root still asks for the size and mode of relations' files by path. That opens nothing, and follows no link at the last step. A cluster that
already is below a directory of `postgres` is still started.

**Test.** `command`: `creation_follows_no_link_that_postgresqls_user_has_made`, which failed before, and
`only_the_owners_plain_files_are_opened`. No test swaps the socket.

**Cost.** One more directory for each private row store.

**Checked independently.** The script passes. By reading, `up`, `deploy` and a restore to a new cluster all look at the directory's real path.

**A parent that anyone may write to** was still accepted. Now no user makes a cluster in or below one, unless it is sticky and the entry in it is that user's or root's.
A container's volume often has mode 0777, so `TIDEMARK_ALLOW_SHARED_DIR=1` lifts the rule. A variable serves `up`, `deploy` and `restore` alike. A cluster that is there already is still started.
The test is `no_cluster_is_made_below_a_directory_that_anyone_may_write_to`.
