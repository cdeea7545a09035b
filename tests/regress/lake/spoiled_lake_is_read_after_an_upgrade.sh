#!/bin/bash
# Bug: W112
# State: mended
# Needs: release 2422e60
# As moved_pageservers_spoil_the_lake.sh, but an earlier release spoils the lake, and this one is started on it.
# Right: analysts get the primary's rows at once. OLD is the program of 2422e60.
SPOILER=${OLD:?} exec "$(dirname "$0")/moved_pageservers_spoil_the_lake.sh" "$@"
