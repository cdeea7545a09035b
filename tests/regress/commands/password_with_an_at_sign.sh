#!/bin/bash
# Bug: C45
# State: mended
# CI: no
# C45. With an @ in the password of cluster.toml, `up` fails and stops the cluster. CONTROL=1 has none.
. "$(dirname "$0")/../lib.sh"
PASSWORD='Kestrel@2027'; [ -z "${CONTROL:-}" ] || PASSWORD=Kestrel2027
up --replicas 1 --primaries 1
q "$OLTP" -c "CREATE TABLE t AS SELECT 1 n" -c "ALTER ROLE postgres PASSWORD '$PASSWORD'" || exit 2
sed -i "s|^password = .*|password = \"$PASSWORD\"|" "$DIR/c/cluster.toml"
for command in reset-password verify usage; do tm $command >/dev/null || bad "$command fails"; done
tm down; tm up --detach >/dev/null || bad "the cluster cannot be started"
exit "$FAILED"
