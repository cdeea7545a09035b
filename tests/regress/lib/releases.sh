# shellcheck shell=bash
# Sourced after lib.sh, for the releases of other engines that ../engine-versions lists.

# `engine_of duckdb 2.0.0` sets ENGINE to a folder for PYTHONPATH that has that release.
engine_of() { ENGINE=${TIDEMARK_VENV:-/tmp/tidemark-checks-venv}-$1-$2
    grep -qx "$1 $2" "$HERE/engine-versions" && [ -d "$ENGINE" ] || { echo "$1 $2 is missing: list it in engine-versions, and run install-engines"; exit 2; }; }
versions_of() { sed -n "s/^$1 //p" "$HERE/engine-versions"; }
