# B229: two commands succeeded at something else

**Found by** independent testing of the operator's tools, at 1669b5b.

**How it showed.** `up` after an interrupted `restore --from` made an empty cluster. `backup s3:/bucket/x`, with one slash, wrote a local directory.

**Cause.** A copy and a new cluster marked their directory as unfinished in the same way, and either cleared away the other's attempt. Whatever had no `://` was a path.

**Fix.** A copy leaves `creating/copy`, and `up` refuses that. Whatever begins with `s3:` is a bucket's URL. A directory of that name is `./s3:…`.

**Test.** `tests/bugs/runbook/commands_succeed_at_something_else.sh`, which fails on 1669b5b for both.
