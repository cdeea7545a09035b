# The version is in the cluster's id

**The problem.** Safekeepers, pageservers, query nodes and the tools all decode PostgreSQL's bytes, and each must know the version.
One that guessed wrongly would misread a commit record and not notice. Existing clusters have the version stored nowhere.

| Option | For | Against |
|---|---|---|
| A field in the configuration, passed down | Plain | About 40 call sites. The bucket, the safekeepers' disks and the protocols each need the field too, or a restore loses it |
| The magic number of each page of the WAL | Nothing is stored | Records are kept in layers and passed on without their pages. Catalogs have no such mark |
| **Bits of the cluster's id** | Everything that stores or passes on WAL has the id, and checks it already | A trick, which needs a comment |

initdb makes the id of seconds, microseconds and its process id. The microseconds stay below a million, so five of their bits are never all set.
For 18 we set them, put the major version below them, and let the microseconds take the place of the process id. An id without the mark is of 15.

So no stored format and no protocol changed, and clusters of 15 are byte for byte what they were. Restore and deploy carry the version because they carry the id.
An older `tidemark` does not read the mark. It stops at the first control file or page of the WAL, whose magic numbers it checks.

**Tests.** `an_id_tells_its_version`, and `postgres_18`: `writes_outlive_evictions_failovers_and_a_restore`, which deletes every node's disk.
