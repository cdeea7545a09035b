# L34: another history replaced a backup

Found by reading. Reproduced by `bucket/backups`, in `another_history_does_not_replace_a_backup_whose_log_has_expired`.

**Symptom.** A cluster goes back, and writes other commits at the same positions. Once the log at the backup's end has expired, the nightly `backup` replaces the only copy of the commits that were given up.

**Cause.** `Survey::follows` compared the log where the backup ends, and said yes when there was none to compare.

| Option | Verdict |
|---|---|
| Refuse whenever the log has expired | A backup that is taken less often than the retention could never be brought up to date |
| A random id for each epoch | This was the first guess. It tells two restores apart. But a machine that goes back to a snapshot of all its disks runs no restore, and keeps its epoch. The test does that |
| A random id for each uploader's turn, in the manifest | It sees that case too. It changes the manifest, and a stopped cluster's log reaches beyond its manifest, so good backups would be refused |
| **A receipt for each backup, in the bucket** | Chosen |

**Fix.** `backup` adds a random id and its position to `epochs/backups`, and the backup has a copy of that record. A bucket that goes back loses the later receipts, and a restore strikes out those
beyond its position. The same log is proof, and so is the receipt. With neither, the destination is refused. A lost or damaged record therefore costs one new destination, and no data.

The receipt is written before the objects are copied. The copying checks each object against the survey, so a bucket that was exchanged in between fails the backup.
If the bucket takes no writes, the backup is made without a receipt, and says so.

**What is left.** The record grows by some 50 bytes for each backup.

**A receipt that outlived its log.** Old disks and an old bucket that kept only the newer `epochs/backups` defeated this. A pageserver that starts now strikes out the receipts beyond the bucket's log, at the cost of one to three requests.
Test: `tests/bugs/tools/kept_receipt_lets_another_history_replace_a_backup.sh`. A record that is put there after the other history has passed that position still passes.
