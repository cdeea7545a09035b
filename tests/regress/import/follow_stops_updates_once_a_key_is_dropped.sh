#!/bin/bash
# Bug: B153
# State: open
# B153. While it is followed, the source cannot update a table whose key it has dropped.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0
q "$SOURCE/postgres" -c "CREATE DATABASE shop" && q "$SOURCE/shop" -c "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)" &&
    follow shop && q "$SOURCE/shop" -c "UPDATE t SET id = 2" -c "ALTER TABLE t DROP CONSTRAINT t_pkey" || exit 2
q "$SOURCE/shop" -c "UPDATE t SET id = 3" || bad "the source's update fails"
exit $FAILED
