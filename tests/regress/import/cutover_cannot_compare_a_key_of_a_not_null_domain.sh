#!/bin/bash
# Bug: B772
# State: open
# Promised: `import --follow` names whatever is in the way before it begins, and `cutover` then lets writers in (P123, P124).
# What happens: rows are looked up by their keys with a list that begins with NULL::the_keys_type. If that type is a domain that is
# NOT NULL, the query fails. So once one row of such a table has changed, no comparison and no `cutover` succeeds, however often it is run.
# The control: the same table, whose domain allows null.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
move() { q $SOURCE/postgres -c "CREATE DATABASE $1" &&
    q $SOURCE/$1 -c "CREATE DOMAIN sku AS text $2 CHECK (VALUE ~ '^[A-Z]-[0-9]+$'); CREATE TABLE product (sku sku PRIMARY KEY, stock int);
                     INSERT INTO product SELECT 'A-' || g, 0 FROM generate_series(1, 10000) g" && follow $1 || exit 2
    q $SOURCE/$1 -c "UPDATE product SET stock = 5 WHERE sku = 'A-7'" || exit 2
    for _ in 1 2; do tm cutover $SOURCE/$1 >"$DIR/cutover.log" 2>&1 && break; done
    kill $FOLLOWER 2>/dev/null; grep -q '^Writers may now use' "$DIR/cutover.log" && [ "$(q "${OLTP%/*}/$1" -c 'SELECT sum(stock) FROM product')" = 5 ]; }
move control '' || { cat "$DIR/cutover.log"; exit 2; }
move shop 'NOT NULL' || bad "two cutovers have failed: $(tail -n 3 "$DIR/cutover.log" | cut -c 1-400)"
exit $FAILED
