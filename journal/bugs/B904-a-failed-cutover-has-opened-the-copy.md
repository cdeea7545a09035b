# B904: a `cutover` that has failed may have opened the copy (open)

**Who found it.** Independent testing of the operator's tools, whose [report](../report-operator-at-6473b158.md) has more.

**How it showed.** The last commit changed a password beside a silent query node, and so did not return for a minute. An interruption then ended the command before its line, and both sides took writes.

**Cause.** The command takes a commit with no answer for one that has failed.

**Fix to try.** After an error or a signal there, ask the copy what has become of it, and say so. Change the roles in an earlier transaction, so that the last never waits. None has been tried.

**Test.** `import/failed_cutover_has_opened_the_copy.sh`, which is expected to fail.
