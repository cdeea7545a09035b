# L22: `down` and `restore` added to another history's log

**How it showed.** Beside another history with fewer revisions, the status says that the manifest is older. `down` then put the last of the log in that bucket, with no race.
And `restore` saved a surviving safekeeper's log in another history's bucket.

**Cause.** `down` relied on a pageserver's having found the fork, and `restore` on nothing. Runs count without a manifest.

**Fix.** Both first compare the bucket's last runs, up to eight or 16 MB, with the safekeepers' log, byte for byte. `down` fills an older copy's gap before it writes beyond it, so it writes nothing where the log is trimmed too far to compare.

**Tests.** `bucket/exchanges`: `a_clean_stop_adds_nothing_to_another_historys_log` and `a_restore_adds_nothing_to_another_historys_log`. Both fail on 25df760.

**Cost.** A listing and a round of reads. So `down` waits 30 s for the store, not 20. No format changes.

**Limits**, by reading. Histories whose compared runs are the same bytes are not told apart, and a run that cannot be read is passed over. The bucket must not be exchanged while the command runs.
