#!/bin/bash
# Bug: B19
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# Cases: HOW=stall, HOW=full
# runbook.md: "`tidemark status` says what is wrong". The bucket is outside the cluster (`--store s3://`), as in production. HOW=stall: it answers
# nothing. HOW=full: it reads, and fails every write. Commits go on and none reaches it, and `status` says "All is well".
# Right: from 60 s on, every look at the status shows a problem. CONTROL=1 leaves the bucket alone, and expects none.
P=${PORT:-7400}
other() { "$BIN" "$@" --dir "$DIR/s"; }
trap 'tm down --now >/dev/null 2>&1; other down --now >/dev/null 2>&1; rm -rf "$DIR"' EXIT
other up --detach --port $((P + 50)) >/dev/null 2>&1 || exit 2
eval "$(other status --json | python3 -c "import json,sys; s=json.load(sys.stdin)['store']
print('export AWS_ENDPOINT={endpoint} AWS_ALLOW_HTTP=true AWS_REGION={region} AWS_ACCESS_KEY_ID={access_key} AWS_SECRET_ACCESS_KEY={secret_key}; BUCKET={bucket}'.format(**s))")"
other down --now >/dev/null 2>&1
( trap '' XFSZ; "$BIN" store --config "$DIR/s/config/store-1.toml" >/dev/null 2>&1 & echo $! >"$DIR/pid" ); sleep 1
up --store "s3://$BUCKET/ours"
q "$OLTP" -c "CREATE TABLE t (id int)" && tm checkpoint >/dev/null 2>&1 || exit 2
case ${CONTROL:+none}${HOW:-stall} in
    stall) other store-faults --stall >/dev/null 2>&1 || exit 2 ;;
    full) prlimit --pid "$(cat "$DIR/pid")" --fsize=0: || exit 2 ;;
esac
began=$SECONDS; looks=0; well=0; line=
while [ $((SECONDS - began)) -lt "${LASTS:-85}" ]; do
    q "$OLTP" -c "INSERT INTO t SELECT generate_series(1, 1000)" || exit 2
    count=$(st "len(s['problems'])"); line+=$([ "$count" = 0 ] && echo . || echo P)
    if [ $((SECONDS - began)) -ge 60 ]; then looks=$((looks + 1)); [ "$count" = 0 ] && well=$((well + 1)); fi; sleep 1
done
echo "each look (. all is well, P a problem): $line"
tm status | grep -E '^(Committed|In the store|Columnar)'; tm status | sed -n '/^query-1/,$p' | tail -n +3 | cut -c1-220
if [ -n "${CONTROL:-}" ]; then [ $well = $looks ] || bad "a problem with a healthy bucket"
else [ $well = 0 ] || bad "the bucket has taken nothing for over a minute, and $well of $looks looks say that all is well"; fi
exit $FAILED
