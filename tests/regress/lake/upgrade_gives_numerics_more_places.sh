#!/bin/bash
# Bug: W145
# State: mended
# Needs: release e56d42f9
# A table that an earlier release published with few places gets more by itself.
LOADED_BY=${OLD:?} exec "$(dirname "$0")/everyday_sums_are_exact_in_duckdb.sh" "$@"
