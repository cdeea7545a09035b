#!/bin/bash
# Bug: L58
# State: mended
# K6. Promised: at `Writers may now use` the copy has all of the source's commits, and every row is compared (P124).
# Rows that are committed to an extension's table meanwhile (as PostGIS, pg_cron and pg_partman have) are lost, and a refreshed materialized view is old.
# `--follow` warns of both as it begins, but `cutover` does not look, and says "equals its source".
# In the control they come before the first copy. It takes 18 only so that the extension need not be installed.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
mkdir -p "$DIR/own/extension"; echo "default_version = '1'" >"$DIR/own/extension/jobs.control"
echo "CREATE TABLE job (id int PRIMARY KEY); SELECT pg_extension_config_dump('job', '');" >"$DIR/own/extension/jobs--1.sql"; chmod -R a+rX "$DIR/own"
PGBIN=/usr/lib/postgresql/18/bin; [ -d $PGBIN ] || PGBIN=/opt/tidemark/postgresql-18/bin
up --postgres 18 --set "extension_control_path=\$system:$DIR/own"; stock "extension_control_path = '\$system:$DIR/own'"
make() { q $SOURCE/postgres -c "CREATE DATABASE $1" &&
    q $SOURCE/$1 -c "CREATE EXTENSION jobs; CREATE TABLE sale (id int PRIMARY KEY); CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM sale" || exit 2; }
change() { q $SOURCE/$1 -c "INSERT INTO job VALUES (1); INSERT INTO sale VALUES (1); REFRESH MATERIALIZED VIEW total" || exit 2; }
make control; change control
follow control || { grep -qw job "$DIR/follow.log" && exit 0; exit 2; }
tm cutover $SOURCE/control >/dev/null 2>&1 && [ "$(ask $COPY/control "TABLE job" "TABLE total")" = "1 1" ] || exit 2
make shop; follow shop || exit 2; change shop
tm cutover $SOURCE/shop >"$DIR/told" 2>&1; cat "$DIR/told"; grep -q '^Writers may now' "$DIR/told" || { grep -qwE 'job|total' "$DIR/told" && exit 0; exit 2; }
[ "$(ask $COPY/shop "TABLE job")" = 1 ] || grep -qw job "$DIR/told" || bad "the committed row of job is not in the copy, and cutover did not name it"
[ "$(ask $COPY/shop "TABLE total")" = 1 ] || grep -qw total "$DIR/told" || bad "the materialized view is old, and cutover did not name it"
exit $FAILED
