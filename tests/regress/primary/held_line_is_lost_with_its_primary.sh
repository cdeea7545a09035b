#!/bin/bash
# Bug: B247
# State: open
# B247 rest. As the script below, but the transaction logs a line of its own, which could show the first session's commit.
# Race: see that script.
AUDIT=1 exec "$(dirname "$0")/statement_that_commits_is_missing_from_the_log.sh" "$@"
