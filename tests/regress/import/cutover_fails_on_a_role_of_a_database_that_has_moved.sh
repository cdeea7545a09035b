#!/usr/bin/env bash
# Bug: C62
# State: mended
# CI: no
# Promised: `cutover` moves a database that equals its source.
# While a second database follows, the first, which has moved, is dropped at the source with its owner. Every cutover of the
# second then compares all rows, tries to drop that owner in the cluster, and fails.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
q "$SOURCE/postgres" -c "CREATE ROLE shop" -c "CREATE DATABASE shop OWNER shop" -c "CREATE DATABASE wiki" &&
    follow shop && tm cutover "$SOURCE/shop" && echo "control: the first database moves" && follow wiki &&
    q "$SOURCE/postgres" -c "DROP DATABASE shop WITH (FORCE)" -c "DROP ROLE shop" || exit 2
tm cutover "$SOURCE/wiki" || tm cutover "$SOURCE/wiki" || bad "wiki cannot be cut over"
exit $FAILED
