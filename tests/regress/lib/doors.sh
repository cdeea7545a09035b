# shellcheck shell=bash
# The ports at which a role logs in. Source it after lib.sh, and call find_doors once the cluster is up.
RELAYS=()
also_stop() { kill "${RELAYS[@]}"; }
port_in() { local url=${1%/*}; echo "${url##*:}"; }
# The gateway's, its port for analysts, the query node's and the leader's. With a read replica, also the gateway's for those, and its own.
find_doors() { DOORS=(); local url
    for url in "$OLTP" "$(st "s['analysts_url']")" "$OLAP" "$(st "next(x['url'] for x in s['nodes'] if x['state'] == 'leading')")" \
        "$(st "s.get('replica_url', '')")" "$(st "n.get('read-replica-1', {}).get('url', '')")"; do
        [ -z "$url" ] || DOORS+=("$(port_in "$url")"); done; }
# relay N: a client at the port $((N * 10000 + DOOR)) comes to that door from 127.0.0.N.
relay() { local door pairs=() ready
    for door in "${DOORS[@]}"; do pairs+=("$(($1 * 10000 + door)):$door"); done
    exec {ready}< <(exec python3 "$HERE/lib/relay.py" "127.0.0.$1" "${pairs[@]}"); RELAYS+=($!); read -r -u "$ready" || exit 2; }
