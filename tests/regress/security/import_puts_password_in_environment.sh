#!/bin/bash
# Bug: S8
# State: mended
. "$(dirname "$0")/../lib.sh"; up
# docs/security.md: "No secret is written to a log, a process's arguments or its environment", but for the URL that `import` is given.
# `import` puts the cluster's own superuser password, which it was not given, in PGPASSWORD of each psql and pg_restore that it starts.
# (The source here is another database of the same cluster, read as another role.)
role; q "$OLTP" -c "ALTER ROLE u SUPERUSER" -c "CREATE DATABASE source" -c "CREATE DATABASE copy" || exit 2
q "${OLTP%/*}/source" -c "CREATE TABLE t AS SELECT generate_series(1, 1000000) n" || exit 2
password=${OLTP#*postgres:}; password=${password%@*}
"$BIN" import "${U_OLTP%/*}/source" --database copy --dir "$DIR/c" >"$DIR/out" 2>&1 & job=$!
while kill -0 $job 2>/dev/null && [ $FAILED = 0 ]; do
    for child in $(cat /proc/$job/task/*/children 2>/dev/null); do
        grep -qaF "$password" "/proc/$child/environ" 2>/dev/null && { bad "the password is in the environment of $(cat "/proc/$child/comm" 2>/dev/null)"; break; }
    done; sleep 0.02
done
wait $job || { cat "$DIR/out"; exit 2; }
exit $FAILED
