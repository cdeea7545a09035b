#!/bin/bash
# Bug: W172
# State: mended
# Promised: `import` gives the cluster the order of day and month of the source's server (the import's LIMITS.md).
# It takes the order in its own URL's options for the server's, and exits 0. Clients then store another day. A refusal would pass.
#   imposed: the server has MDY, and the URL DMY.  hidden: the server has DMY, and the URL MDY.
# Cases: HOW=control, HOW=imposed, HOW=hidden
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0
case ${HOW:-imposed} in
    control) server=DMY; options= ;;
    imposed) server=MDY; options="?options=-c%20DateStyle%3DISO,DMY" ;;
    hidden) server=DMY; options="?options=-c%20DateStyle%3DISO,MDY" ;;
esac
q "$SOURCE/postgres" -c "CREATE DATABASE shop" -c "ALTER SYSTEM SET datestyle = 'ISO, $server'" && ctl pg restart &&
    q "$SOURCE/shop" -c "CREATE TABLE orders (due date)" || exit 2
tm import "$SOURCE/shop$options" >"$DIR/said" 2>&1 || { grep -i '^error.*datestyle' "$DIR/said" && exit 0; cat "$DIR/said"; exit 2; }
grep -i date "$DIR/said"
# As pgJDBC logs in.
write() { PGDATESTYLE=ISO q "$1/shop" -c "INSERT INTO orders VALUES ('01/02/2020') RETURNING due"; }
there=$(write "$SOURCE") && here=$(write "${OLTP%/*}") || exit 2
[ "$there" = "$here" ] || bad "01/02/2020 is $there at the source, and $here in the copy"
exit "$FAILED"
