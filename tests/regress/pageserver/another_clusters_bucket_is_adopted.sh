#!/usr/bin/env bash
# Bug: W9
# State: mended
. "$(dirname "$0")/../lib.sh"
# Promised: the analytic endpoint gives PostgreSQL's answer or an error; `up` refuses a bucket that holds another cluster.
# Only the making of a cluster checks whose bucket it is. Neither a manifest nor the lake's head names its cluster.
# Resumed on another's bucket (the wrong mount, or the wrong AWS_ variables), `up` succeeds, `latest` shows the other's rows, and
# once the log has passed the other's position the pageserver takes that bucket over and replaces its manifest. Any refusal passes.
OPTIONS=(--retention 2s --cut-interval 1s --lake-grace 1s)
make() { up "${OPTIONS[@]}"
    q "$OLTP" -c "CREATE ROLE analyst LOGIN SUPERUSER PASSWORD 'p'" -c "CREATE TABLE t AS SELECT '$1' AS owner, n FROM generate_series(1, $2) n" || exit 2
    for _ in $(seq $3); do q "$OLTP" -c "UPDATE t SET n = n WHERE n = 1" && tm checkpoint --compact >/dev/null 2>&1 || exit 2; done
    tm down 2>/dev/null; }
HOLDS="SELECT owner, count(*) FROM t GROUP BY 1"
make theirs 50000 3; mv "$DIR/c" "$DIR/theirs"
make ours 10 1
mv "$DIR/c/bucket" "$DIR/own"; cp -a "$DIR/theirs/bucket" "$DIR/c/bucket"
if tm up --detach >/dev/null 2>"$DIR/err"; then
    echo "status: $(tm status | tail -n 1)"
    answer=$(q "postgresql://analyst:p@${OLAP#*@}" -c "$HOLDS" 2>/dev/null); echo "rows: $(q "$OLTP" -c "$HOLDS"), latest: $answer"
    [ -z "$answer" ] || [ "$answer" = "ours|10" ] || bad "the analytic endpoint answers with the other cluster's rows"
    q "$OLTP" -c "CREATE TABLE more AS SELECT n FROM generate_series(1, 300000) n"; sleep 25; echo "status: $(tm status | tail -n 1)"
else tail -n 1 "$DIR/err"; fi
tm down --now 2>/dev/null
changes=$(diff -rq "$DIR/theirs/bucket" "$DIR/c/bucket" | sed "s,$DIR/,,g") || true
[ -z "$changes" ] && exit $FAILED
bad "the other's bucket has changed: $(grep -c '^Only in theirs' <<<"$changes") objects deleted, $(grep -c differ <<<"$changes") replaced, $(grep -c '^Only in c' <<<"$changes") added"
exit $FAILED
