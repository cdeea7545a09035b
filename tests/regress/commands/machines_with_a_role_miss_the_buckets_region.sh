#!/bin/bash
# shellcheck disable=SC2046,SC2034
# Bug: B769
# State: open
# Promised: AWS_REGION goes into /etc/tidemark/environment only "if the machines have no role that grants the bucket" (docs/deploying.md).
# What happens: with a role, and so with no such file, the nodes ask in us-east-1. `deploy prepare` had the region, and has not passed it on. A bucket anywhere else
# answers 301 with its region, which they do not heed. So `deploy found` fails. The control: a bucket in us-east-1.
. "$(dirname "$0")/../lib.sh"
. "$HERE/lib/deployed.inc"
. "$HERE/lib/amazon.inc"
amazon
# With what the unit and the bundle give, and nothing of the operator's region.
start_unit() { local unit; unit=$(find "$DIR/c" -name "tidemark-$1.service")
    env -u AWS_REGION $(sed -n 's/^Environment=//p' "$unit") $(grep -hs '^AWS_' "${unit%/*}/environment") \
        "$BIN" "${1%-*}" --config "${unit%/*}/$1.toml" >>"$DIR/$1.log" 2>&1 & PID[$1]=$!; }
for region in us-east-1 eu-west-1; do
    export AWS_REGION=$region; echo "lake $region" >"$S3/regions"
    printf 'data = "%s"\noptions = ["--store", "s3://lake/%s"]\n[machines]\n"127.0.0.2" = ["gateway-1", "primary-1", "query-1", "pageserver-1", "safekeeper-1"]\n' "$DIR/data" $region >"$DIR/layout.toml"
    tm deploy prepare "$DIR/layout.toml" >/dev/null 2>"$DIR/err" || { cat "$DIR/err"; exit 2; }
    for it in gateway-1 primary-1 query-1 pageserver-1 safekeeper-1; do mkdir -p "$DIR/data/$it"; start_unit $it; done; sleep 2
    if url=$(timeout 40 "$BIN" deploy found --dir "$DIR/c" 2>"$DIR/err") && q "$url" -c "CREATE TABLE t (n int)"; then echo "ok: $region"
    elif [ $region = us-east-1 ]; then cat "$DIR/err"; exit 2
    else bad "no database in $region: $(tail -n 1 "$DIR/err" | cut -c1-200)"; grep -m1 -i redirect "$DIR/safekeeper-1.log" | cut -c1-400; fi
    also_stop; rm -rf "$DIR/c" "$DIR/data"
done
exit $FAILED
