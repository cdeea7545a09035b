#!/bin/bash
# Bug: L705
# State: mended
# Promised (docs/branches.md): `branch detach` "makes it an independent cluster", and a branch in S3 is lost only "if the parent's bucket is lost".
# What happens: staging is detached from main, with exit 0 and no word of its own branch, which still reads main's objects. When main is then retired,
# that branch cannot start, be backed up or be detached, although its parent's bucket is whole. Its own commits go with it.
# The control: a branch that staging makes after the detach. A refusal that names the earlier one is right too, if its advice works.
. "$(dirname "$0")/../lib.sh"
on() { "$BIN" "${@:2}" --dir "$DIR/$1"; }
also_stop() { for it in staging earlier later; do on $it down --now; done; }
# A branch of staging with a commit of its own, stopped cleanly and with its caches emptied.
make() { local url; url=$(on staging branch create "$1" --into "$DIR/$1" --port $((port + 200))) || exit 2
    q "$url" -c "INSERT INTO t VALUES (1000000)" && on "$1" down && rm -r "$DIR/$1"/nodes/{pageserver,query,primary}-* || exit 2; }
is_whole() { local url; url=$(timeout 80 "$BIN" up --detach --dir "$DIR/$1") && [ "$(timeout 20 psql -XAt "$url" -c "SELECT sum(n) FROM t")" = 51005000 ] && on "$1" down --now; }
s3; up --store s3://b/main; port=${PORT:-7400}
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 10000) n" && tm checkpoint --compact || exit 2
tm branch create staging --into "$DIR/staging" --port $((port + 100)) >/dev/null || exit 2
make earlier
tm branch detach staging >/dev/null 2>"$DIR/said"; code=$?; cat "$DIR/said"
if grep -q earlier "$DIR/said"; then
    on staging branch detach earlier && tm branch detach staging >/dev/null || bad "what the refusal advises does not work"
    code=$FAILED
fi
[ $code = 0 ] || exit 2
make later
echo "main has:"; tm branch list; echo "staging has:"; on staging branch list
tm down --now && "$PY" -c "
import boto3, os
s = boto3.client('s3', endpoint_url=os.environ['AWS_ENDPOINT'])
for it in s.list_objects_v2(Bucket='b', Prefix='main/')['Contents']: s.delete_object(Bucket='b', Key=it['Key'])" || exit 2
on staging verify >/dev/null && is_whole later || exit 2
is_whole earlier || bad "the branch is lost, though its parent is independent and whole"
exit $FAILED
