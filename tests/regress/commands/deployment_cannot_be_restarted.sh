#!/bin/bash
# Bug: B392 B393
# State: mended
# Promised: "deploy restart" gives every node a new process and loses no acknowledged row; a query node that is stopped on purpose
# holds up no REVOKE; and the status gives advice that works in a deployment. The machines' addresses are not loopback's, where a
# primary can see for itself that a node has gone.
. "$(dirname "$0")/../lib.sh"
# It adds addresses, so it runs only in a network namespace of its own, as `run` gives it.
[ "$(ip -o link show up | wc -l)" = 1 ] || exit 2
ip link add machines type dummy 2>/dev/null || ip link add machines type bridge || exit 2
for n in 1 2 3; do ip address add 10.7.0.$n/32 dev machines || exit 2; done; ip link set machines up
layout() { cat >"$DIR/layout.toml" <<TOML
data = "$DIR/data"
options = ["--pageserver-memory", "2GB", "--query-memory", "1GB", "--set", "work_mem=$1"]
[machines]
"10.7.0.1" = ["gateway-1", "primary-1", "safekeeper-1", "pageserver-1", "store-1"]
"10.7.0.2" = ["gateway-2", "primary-2", "safekeeper-2", "query-1"]
"10.7.0.3" = ["safekeeper-3", "pageserver-2", "query-2"]
[spares]
"10.7.0.2" = ["safekeeper-4", "pageserver-101"]
TOML
    tm deploy prepare "$DIR/layout.toml" >/dev/null 2>&1 || exit 2
    for file in "$DIR"/c/machines/*/*.toml; do cp "$file" "$DIR/new"; mv "$DIR/new" "$DIR/etc/${file##*/}"; done; }
# As systemd's Restart=always, until NAME.stopped exists.
serve() { while [ ! -e "$DIR/etc/$1.stopped" ]; do
    "$BIN" "${1%-*}" --config "$DIR/etc/$1.toml" >>"$DIR/$1.log" 2>&1 & echo $! >"$DIR/etc/$1.pid"; wait $!; sleep 0.2; done 2>/dev/null; }
also_stop() { for name in "${NAMES[@]}"; do touch "$DIR/etc/$name.stopped"; kill -KILL "$(<"$DIR/etc/$name.pid")"; done; touch "$DIR/enough"; wait; }
mkdir "$DIR/etc"; layout 5MB; mapfile -t NAMES < <(basename -s .toml "$DIR"/etc/*.toml)
for name in "${NAMES[@]}"; do mkdir -p "$DIR/data/$name"; serve "$name" & done
for _ in {1..100}; do OLTP=$(tm deploy found 2>/dev/null) && break; sleep 0.5; done
BOTH=${OLTP/10.7.0.1:7400/10.7.0.1:7400,10.7.0.2:7400}
q "$OLTP" -c "CREATE TABLE t (n int); CREATE ROLE u; GRANT SELECT ON t TO u" || exit 2
for _ in {1..300}; do [[ $(tm status) == *"All is well." ]] && break; sleep 0.2; done

(n=0; while [ ! -e "$DIR/enough" ]; do q "$BOTH" -c "INSERT INTO t VALUES ($((++n)))" 2>/dev/null && echo $n; done >"$DIR/acknowledged") & WRITER=$!
before=$(cat "$DIR"/etc/*.pid); layout 7MB
said=$(tm deploy restart 2>&1) || { bad "$said"; exit 1; }
touch "$DIR/enough"; wait $WRITER
! grep -xF "$before" "$DIR"/etc/*.pid || bad "those have kept their process"
[ "$(q "$OLTP" -c "SHOW work_mem")" = 7MB ] || bad "the new option is not in force"
[ -s "$DIR/acknowledged" ] || exit 2
! grep -vxF -f <(q "$OLTP" -c "TABLE t") "$DIR/acknowledged" || bad "those rows are lost"

for path in process/1 statements; do
    code=$(curl -so /dev/null -w '%{http_code}' --noproxy '*' --cacert "$DIR/c/authority.pem" -H "Authorization: Bearer $(st "s['admin_token']")" "https://10.7.0.2:7403/$path")
    [ "$code" = 403 ] || bad "Prometheus's token gets $code for $path"; done

# After its first withdrawal, the leader has heard from both nodes.
q "$OLTP" -c "REVOKE SELECT ON t FROM u" -c "GRANT SELECT ON t TO u" || exit 2
touch "$DIR/etc/query-2.stopped"; kill -TERM "$(<"$DIR/etc/query-2.pid")"
while [ -e "/proc/$(<"$DIR/etc/query-2.pid")" ]; do sleep 0.1; done
q "$OLTP" -c "REVOKE SELECT ON t FROM u" || exit 2
! grep -h "waits for query-2, or for its lease to end in [1-6][0-9]s" <(tail -n 3 "$DIR"/primary-*.log) || bad "REVOKE has waited for a node that was stopped"
advises() { for _ in {1..100}; do [[ $(tm status) == *"$1"* ]] && return; sleep 0.2; done; false; }
advises '"systemctl start tidemark-query-2" on 10.7.0.3' || bad "$(tm status | tail -n 2)"
said=$(tm deploy restart 2>&1); [[ $said == *"query-2 is down"* ]] || bad "with a node down: $said"
exit $FAILED
