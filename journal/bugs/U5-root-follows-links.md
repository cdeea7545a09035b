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

**Checked independently.** The script passes. By reading, `up`, `deploy` and a restore to a new cluster all look at the directory's real path. A parent
that anyone may write to, without the sticky bit, is still accepted, as docs/security.md warns.
Refusing it was not tried: a container's volume often has mode 0777, and the program there often runs as root.
