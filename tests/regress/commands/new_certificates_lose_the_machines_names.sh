#!/bin/bash
# Bug: B171
# State: mended
# CI: no
# Certificates are replaced by deleting the [tls] tables from cluster.toml (docs/security.md; P195), and clients verify a deployment's
# endpoints with sslmode=verify-full (docs/deploying.md; P63). The new certificate has neither the machines' names nor the layout's
# "names", so every such client is locked out, with the new authority.pem too.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/machines.bash"
ALL=2:gateway-1,primary-1,safekeeper-1,store-1,pageserver-1,query-1
ask() { for url in "$OLTP" "$OLAP"; do q "$url?sslmode=verify-full&sslrootcert=$DIR/c/authority.pem" -c "SELECT 1" 2>&1; done | xargs -d '\n'; }
found $ALL; [ "$(ask)" = "1 1" ] || { echo "control: $(ask)"; exit 2; }
also_stop; awk '/^\[/ { skip = /^\[tls/ } !skip' "$DIR/c/cluster.toml" >"$DIR/edited"; cat "$DIR/edited" >"$DIR/c/cluster.toml"
prepare $ALL || exit 2; install; until_well || exit 2
[ "$(ask)" = "1 1" ] || bad "$(ask)"
exit $FAILED
