#!/usr/bin/env bash
# Bug: C48
# State: mended
# Promised: `import --follow` applies the source's transactions, and names what is in the way before it begins (P121, P123).
# A bytea comes as hex, and is put into hex again for the statement. So one of 270 MB makes a statement of over 1 GB, which can never be
# sent, and nothing after it is applied. The control is one of 20 MB. Stopping with an error that names the table would pass.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
q $SOURCE/postgres -c "CREATE DATABASE shop" && q $SOURCE/shop -c "CREATE TABLE attachment (mb int PRIMARY KEY, body bytea)" && follow shop || exit 2
store() { q $SOURCE/shop -c "INSERT INTO attachment VALUES ($1, convert_to(repeat('x', $1 * 1000000), 'UTF8'))" || exit 2
    for _ in {1..90}; do [ "$(q "${OLTP%/*}/shop" -c "SELECT count(*) FROM attachment WHERE mb = $1")" = 1 ] && return; kill -0 $FOLLOWER || break; sleep 1; done; return 1; }
store 20 || exit 2
store 270 || grep -q '^error.*attachment' "$DIR/follow.log" || bad "the row of 270 MB is not applied: $(grep -v '^Following' "$DIR/follow.log" | tail -n 3 | cut -c 1-300)"
exit $FAILED
