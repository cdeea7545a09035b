# What `up` waits for when it restores

**Problem.** `up` in `restore::after_a_clean_stop_the_bucket_alone_brings_back_the_same_database` took 91 to 103 s of the 120 that a test waits.

**Measured.** Of 91 s, the restore took 70 before any node started: about twenty requests in a row, to a store of 2 to 5 s. The cores did not matter.

**Change.** The check of the manifests, the read of the ledger and the log, and the check of the lake now go side by side, as do the lake's rewinding and the receipts.
The log is not listed again for each read of it, and a manifest is read again only if a sweep's note outranks it. The order of the writes that fence is the same.

**Result.** 69 s, in one run on a busy machine. The changes were not measured apart.
