# W404: an imported snapshot hid later commits

**How it showed.** After `pg_dump --jobs` on a replica of 18, beside a transaction with over 64 subtransactions, no session there saw that transaction's rows.

**Cause.** In recovery all running ids are listed as subtransactions, and PostgreSQL exports no such list once it has overflowed. The importer took them for aborted, and set hints.

**Fix.** A replica refuses to import such a snapshot, with 40001.

**Test.** `replicas/parallel_dump_hides_later_commits`.
