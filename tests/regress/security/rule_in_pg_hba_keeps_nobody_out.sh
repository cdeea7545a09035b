#!/bin/bash
# Bug: K19
# State: mended
# Cases: POSTGRES=15, POSTGRES=18
# Promised: a pg_hba.conf holds at every port, by the client's own address, without a restart, and never against the cluster itself.
# The control: before there are rules, all are let in.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/doors.sh"
up --postgres "${POSTGRES:-15}" --read-replicas 1 --set wal_level=logical --pageserver-memory 2GB --query-memory 1GB
q "$OLTP" -c "CREATE ROLE staff; CREATE ROLE team NOINHERIT IN ROLE staff; CREATE ROLE ann LOGIN REPLICATION PASSWORD 'p' IN ROLE team;
    CREATE ROLE bob LOGIN SUPERUSER PASSWORD 'p'" -c "CREATE DATABASE shop" || exit 2
find_doors; relay 2; relay 3
# expect ANSWER USER DATABASE N SSLMODE [MORE]: from 127.0.0.N, at each of $AT or else all doors.
# shellcheck disable=SC2053
expect() { local door said
    for door in ${AT:-${DOORS[*]}}; do
        said=$(q "postgresql://$2:p@127.0.0.1:$(($4 * 5000 + door))/$3?sslmode=$5${6:-}" -c "SELECT 'in'" 2>&1)
        [[ $said == $1 ]] || bad "${*:2} at $door: $said"; done; }
give() { { tm up --detach --hba-file "$DIR/rules" >/dev/null; } 2>&1; }
expect in bob shop 3 disable; [ $FAILED = 0 ] || exit 2
before=$(st "[x['pids'] for x in s['nodes']]")

printf '\xef\xbb\xbf'"%s\r\n" "# Who may connect" >"$DIR/rules"
printf '%s\r\n' "local all all peer" $'host\tall\tbob\t127.0.0.3/32\treject' "hostssl shop +staff 127.0.0.2/32 scram-sha-256" \
    "host postgres bob 127.0.0.0 255.0.0.0 trust" >>"$DIR/rules"
said=$(give) || { bad "$said"; exit 1; }
[[ $said == *"Line 5"*trust* ]] || bad "nothing is said of trust: $said"
holds() {
    expect in ann shop 2 require
    expect '*no pg_hba.conf entry for host "127.0.0.2", user "ann", database "shop", no encryption' ann shop 2 disable
    expect '*no pg_hba.conf entry for host "127.0.0.3"*SSL encryption' ann shop 3 require
    expect '*no pg_hba.conf entry*' ann postgres 2 require
    expect '*no pg_hba.conf entry*' bob shop 2 require
    expect in bob postgres 2 disable
    expect '*password authentication failed*' bob postgres 2 disable "&password=wrong"
    expect '*pg_hba.conf rejects connection for host "127.0.0.3"*' bob postgres 3 require
    expect '*password authentication failed*' bob postgres 3 require "&application_name=tidemark%20operator"
    AT="${DOORS[0]} ${DOORS[3]}" expect in ann shop 2 require "&replication=database"
    AT="${DOORS[0]} ${DOORS[3]}" expect '*no pg_hba.conf entry*' ann shop 3 require "&replication=database"; }
holds
[ "$(st "[x['pids'] for x in s['nodes']]")" = "$before" ] || bad "a node was restarted"

# A client that names itself to the query node does not pass for its gateway, whose address the last line admits.
said=$(python3 - $((15000 + DOORS[1])) <<'PY'
import socket, struct, sys
body = b"\0\3\0\0user\0bob\0database\0postgres\0tidemark_gateway.client\0" b"127.0.0.1 0\0\0"
with socket.create_connection(("127.0.0.1", int(sys.argv[1]))) as it:
    it.sendall(struct.pack(">I", len(body) + 4) + body)
    print(it.recv(1))
PY
); [ "$said" = "b'E'" ] || bad "a spoiled voucher gets $said"

echo "host all all all ldap" >>"$DIR/rules"
said=$(give) && bad "a line that is not supported is taken"
[[ $said == *'line 6'*'"ldap" is not supported'* ]] || bad "$said"
tm handover >/dev/null 2>&1 || bad "no handover"
also_stop; wait "${RELAYS[@]}"; RELAYS=(); find_doors; relay 2; relay 3; holds

echo "host all all all reject" >"$DIR/rules"; said=$(give) || bad "$said"
expect '*rejects*' ann shop 2 require
for command in checkpoint verify reset-password handover usage; do said=$(tm $command 2>&1) || bad "$command: $said"; done
tm down >/dev/null 2>&1 && tm up --detach >/dev/null 2>&1 || bad "the cluster does not start again"
AT=${DOORS[*]:0:3} expect '*rejects*' ann shop 2 require
exit $FAILED
