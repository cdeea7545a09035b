#!/bin/bash
# Bug: S22
# State: mended
# K6. Promised: a change of the source's grants stops `--follow`, and at `Writers may now use` the copy has all of the source's commits (P123, P124).
# While it follows, the source changes a leaked password, revokes a membership and CONNECT, and stores a time zone. `cutover` names none of that,
# and the copy has the old password, rights and zone. The control makes the same changes before the first copy.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up; stock
make() { q $SOURCE/postgres -c "CREATE DATABASE $1" && q $SOURCE/$1 -c "CREATE ROLE $1_staff; CREATE ROLE $1_leaver LOGIN PASSWORD 'p' IN ROLE $1_staff;
    CREATE ROLE $1_leaked LOGIN PASSWORD 'p' IN ROLE $1_staff; CREATE ROLE $1_guest LOGIN PASSWORD 'p'; CREATE ROLE $1_admin LOGIN SUPERUSER PASSWORD 'p';
    CREATE TABLE salary (amount int PRIMARY KEY); INSERT INTO salary VALUES (100); GRANT SELECT ON salary TO $1_staff, $1_guest;
    GRANT CONNECT ON DATABASE $1 TO $1_leaver, $1_leaked, $1_admin" || exit 2; }
change() { q $SOURCE/$1 -c "REVOKE $1_staff FROM $1_leaver; ALTER ROLE $1_leaked PASSWORD 'new'; ALTER ROLE $1_admin NOSUPERUSER;
    REVOKE CONNECT ON DATABASE $1 FROM PUBLIC; ALTER DATABASE $1 SET timezone = 'Asia/Tokyo'" || exit 2; }
stale() { for who in leaver leaked guest admin; do [ "$(ask "postgresql://$1_$who:p@${COPY#*@}/$1" "TABLE salary")" != 100 ] || echo "the $who reads salaries;"; done
    [ "$(ask $COPY/$1 "SHOW timezone")" = Asia/Tokyo ] || echo "the time zone is the old one"; }
make control; change control; follow control && tm cutover $SOURCE/control >/dev/null 2>&1 && [ -z "$(stale control)" ] || exit 2
make shop; follow shop || exit 2; change shop
is_refused_with "these differ between the source and the cluster.* shop_" tm cutover $SOURCE/shop && exit 0
got=$(stale shop); [ -z "$got" ] || bad $got
exit $FAILED
