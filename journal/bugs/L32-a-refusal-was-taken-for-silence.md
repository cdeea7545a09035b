# L32: safekeepers that refused a file's secret were taken for gone

**Found** by independent testing of the operator's commands.

**How it showed.** `restore --config` was given a file from before a change of `secret`, which the bucket still takes. It restored over three running
safekeepers, and named none as silent. 0 of 100 acknowledged rows were left.

**Cause.** A census keeps answers and drops errors, which is right for counting votes. A restore draws a conclusion from *absence*, and needs to know why.

**Fix.** For each member that has not answered, the restore tries the address itself (`Link::refusal`). If nobody has told of the members, the configured ones stand in, and are named.

| At the address | Verdict |
|---|---|
| Nothing takes the connection, or the handshake gets no answer | Gone. A process that hangs looks like this |
| Another cluster's node, one of an earlier epoch, or another safekeeper of this cluster | Gone: that is not the member |
| Anything else: another secret, certificate, version or a later epoch, or the connection is closed | The restore stops, and says why |

The list is of what counts as gone, so a new kind of error refuses. The cost: behind a proxy that takes connections for a dead machine, the operator must stop
the proxy or change the address. A member that is too slow to answer still counts as gone at first, but is [counted again](L31-safekeepers-come-back-during-a-restore.md).

**Test.** `bucket/roster`: `safekeepers_that_refuse_a_files_secret_are_not_taken_for_gone`, which failed before the fix.
