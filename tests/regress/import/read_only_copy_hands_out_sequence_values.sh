#!/usr/bin/env bash
# Bug: W124
# State: mended
# Promised: until the cutover the copy is read-only (P122), and a sequence gives no value twice.
# Only tables and DDL are guarded. An ordinary role's nextval() succeeds on the copy, as when an application server that is
# started early reserves a block of ids. `cutover` then sets the sequence back, and the same ids are handed out again.
# Large objects can be written too, and the copy is still said to equal its source.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up; APP="postgresql://app:p@${OLTP#*@}"; APP=${APP%/*}/shop
q $SOURCE/postgres -c "CREATE ROLE app LOGIN PASSWORD 'p'" -c "CREATE DATABASE shop OWNER app" && q $SOURCE/shop -c "SET ROLE app;
    CREATE SEQUENCE ids INCREMENT 50; CREATE TABLE booking (id int PRIMARY KEY); INSERT INTO booking VALUES (nextval('ids'))" && follow shop || exit 2
q "$APP" -c "INSERT INTO booking VALUES (2)" 2>&1 | grep -q read-only || exit 2; echo "control: an INSERT is refused"
before=$(q "$APP" -c "SELECT nextval('ids')"); object=$(q "$APP" -c "SELECT lo_from_bytea(0, 'x')")
tm cutover $SOURCE/shop || exit 2
after=$(q "$APP" -c "SELECT nextval('ids')") || exit 2
[ "$before" != "$after" ] || bad "the cluster gave the value $after twice, before the cutover and after it"
[ -z "$object" ] || bad "the read-only copy took the large object $object, which its source lacks"
exit $FAILED
