#!/usr/bin/env bash
# Bug: C62
# State: mended
# CI: no
# Promised: roles that the cluster has already stay as they are, or stop the cutover.
# Two databases of one server move in turn. While the second follows, the first one's login is dropped at the source, where
# it is of no more use. The second cutover drops it in the cluster too, unsaid, though the first database's application lives on it.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up; APP="postgresql://till:p@${OLTP#*@}"; APP=${APP%/*}/shop
q "$SOURCE/postgres" -c "CREATE ROLE sellers; CREATE ROLE till LOGIN PASSWORD 'p' IN ROLE sellers" -c "CREATE DATABASE shop" -c "CREATE DATABASE wiki" &&
    q "$SOURCE/shop" -c "CREATE TABLE t (id int PRIMARY KEY); GRANT ALL ON t TO sellers" && q "$SOURCE/wiki" -c "CREATE TABLE page (id int PRIMARY KEY)" &&
    follow shop && tm cutover "$SOURCE/shop" && follow wiki || exit 2
q "$SOURCE/postgres" -c "DROP ROLE till" && q "$APP" -c "INSERT INTO t VALUES (1)" || exit 2; echo "control: shop's application writes"
tm cutover "$SOURCE/wiki"
q "$APP" -c "INSERT INTO t VALUES (2)" || bad "the cutover of wiki has shut shop's application out"
exit $FAILED
