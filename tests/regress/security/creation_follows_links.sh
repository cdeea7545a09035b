#!/bin/bash
# Bug: U5
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# As root, `up` has initdb fill a directory of the user postgres, and then reads all of it, following links. Another process of that user
# plants one meanwhile, and a file that only root may read goes into the bucket, whose keys every outside reader has. A refusal, or leaving it out, would be right.
[ "$(id -u)" = 0 ] || exit 2
secret=$(head -c 24 /dev/urandom | base64); (umask 077; echo "$secret" >"$DIR/secret"); mkdir -m 755 "$DIR/tmp"; export TMPDIR=$DIR/tmp
as_postgres() { setpriv --reuid postgres --regid postgres --clear-groups "$@"; }
as_postgres cat "$DIR/secret" 2>/dev/null && exit 2
as_postgres timeout 60 bash -c 'until [ -e "$1"/tmp/tidemark-genesis-*/data/PG_VERSION ]; do sleep 0.01; done
                                ln -s "$1/secret" "$1"/tmp/tidemark-genesis-*/data/' - "$DIR" & planting=$!
tm up --detach --port "${PORT:-7400}" --query-nodes 0 >/dev/null 2>"$DIR/err"; started=$?
wait $planting || exit 2
[ $started = 0 ] || { cat "$DIR/err"; grep -q "cannot read secret" "$DIR/err" && exit 0; exit 2; }
found=$(grep -rlaF -- "$secret" "$DIR/c") && bad "root's file was copied to ${found//$DIR\/}"
exit $FAILED
