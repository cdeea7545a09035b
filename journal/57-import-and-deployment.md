# Getting a database in, and onto real machines

Neither choice below was measured. They rest on what each option cannot do.

## Import

| Option | Against it |
|---|---|
| `pg_dump` piped into `pg_restore` | One stream, with no progress. A table is one transaction, and a load of 20 million rows held up `latest` for 8 s and pinned the primary's cache |
| A dump as a directory, then `pg_restore --jobs` | It needs disk for the whole database, and has the same large transactions |
| Our own driver on both sides | We would have to redo libpq's TLS modes, service files and `.pgpass` |
| **`pg_dump` for all but the rows; the rows through `psql`, in ranges of pages** | Two processes for each 128 MB |

Since the rows pass through us, their digest costs no second reading of the source. All sessions share one exported
snapshot. The tables are locked *before* it is taken, because a table that is truncated afterwards looks empty to it, and the
digest would then agree with the wrong rows.

It is a copy of one moment. Changes after it are not followed, so writers must stop for a cut-over.

## The first voters

`up` formats the safekeepers' directories itself. On other machines something else must, and an empty directory has to go on
meaning "wiped".

| Option | Against it |
|---|---|
| Ship a formatted directory with each machine's files | Installing them again a year later makes a voter that has forgotten everything |
| A flag for the first start | It stays in the unit |
| **A ticket in the bucket that is given out once** | A founder's first start needs the bucket |

A restore already founded its safekeepers that way ([journal 33](33-a-restore-begins-an-epoch.md)). `operating/deploying` wipes
all three and installs them afresh, and they wait.

We had not expected that the command's own connections would fail first: off loopback the endpoints insist on TLS, and `up`,
`verify` and `bench` had only ever used loopback.
