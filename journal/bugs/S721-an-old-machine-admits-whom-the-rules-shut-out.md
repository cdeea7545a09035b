# S721: an old machine admitted whom the rules had shut out

**Found by** independent testing of a deployment over time.

**How it showed.** A lost machine's query node was moved and its replica removed. Later `--hba-file` rejected a role. The machine booted, and both nodes gave that role new rows. `status` said that all was well.

**Cause.** A node went by its own file alone, and the safekeepers told `latest` to anybody with the secret.

**Fix.** The safekeepers keep [the latest layout](../800-one-numbered-layout.md), and refuse a reader that it has no place for. That node ends, says why, and opens no port. `status` names it.

**Not the report's fix.** Asking the leader fails when the old file's primaries have moved too, and `latest` needs no leader.

**Cost.** See the decision.

**Test.** `tests/regress/security/old_reader_admits_whom_the_rules_shut_out.sh`. It first passed if the nodes were refused *or* named, and now wants both.
