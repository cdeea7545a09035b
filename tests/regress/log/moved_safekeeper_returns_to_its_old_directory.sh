#!/bin/bash
# Bug: K3
# State: mended
# CI: no
# Promised: with a minority of the disks rolled back, no commit is lost. A safekeeper ran on another machine for a while, and is started on its old directory.
CASE=moved exec "$(dirname "$0")/machine_that_goes_back_with_its_memory_loses_a_commit.sh" "$@"
