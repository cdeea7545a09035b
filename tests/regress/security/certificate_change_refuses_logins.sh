#!/bin/bash
# Bug: B390 B471
# State: mended
# Cases: POSTGRES=15, POSTGRES=18
# Promised: a certificate is renewed with no restart and no failed login, in any order of the nodes, also with channel binding.
# A pair that cannot be used leaves the last in use, and the status warns of one that expires. The control: logins before any change.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/doors.sh"
cd "$DIR" || exit 2
openssl req -x509 -newkey rsa:2048 -nodes -days 99 -subj /CN=root -keyout root.key -out root.pem 2>/dev/null || exit 2
# issue NAME BY DAYS KEY [OPTION...]: NAME.pem has its chain.
issue() { local key=(-newkey "$4") use=basicConstraints=critical,CA:false
    [ "$4" != ec ] || key+=(-pkeyopt ec_paramgen_curve:P-256); [ "$1" != middle ] || use=basicConstraints=critical,CA:true
    openssl req -new "${key[@]}" -nodes -subj "/CN=$1" -addext subjectAltName=IP:127.0.0.1 -addext $use -keyout "$1.key" |
        openssl x509 -req -CA "$2.pem" -CAkey "$2.key" -copy_extensions copy -days "$3" "${@:5}" -out "$1.pem" || exit 2
    [ "$2" = root ] || cat "$2.pem" >>"$1.pem"; } 2>/dev/null
issue middle root 99 ec; issue old root 9 ec; issue new middle 90 rsa:2048 -sha384; issue third root 90 ec -sigopt rsa_padding_mode:pss -sha512; issue past root 0 ec
give() { { tm up --detach --tls-certificate "$1" --tls-key "$2" "${@:3}" >/dev/null; } 2>&1; }
openssl req -x509 -newkey ed25519 -nodes -subj /CN=edwards -keyout edwards.key -out edwards.pem 2>/dev/null || exit 2
[[ $(give edwards.pem edwards.key --postgres "${POSTGRES:-15}" --port "${PORT:-7400}") == *"error: "*"cannot be bound"* ]] || { bad "a cluster is made with edwards.pem"; exit 1; }
up --postgres "${POSTGRES:-15}" --pageserver-memory 2GB --query-memory 1GB --read-replicas 1 --tls-on-loopback --tls-certificate old.pem --tls-key old.key
find_doors
log_in() { local door; for door in "${DOORS[@]}"; do
    q "${OLTP/:${DOORS[0]}\//:$door/}?sslmode=verify-full&sslrootcert=$DIR/root.pem&channel_binding=require" -c "" 2>&1 || return; done; }
shown() { local door; for door in "${DOORS[@]:0:4}"; do
    openssl s_client -starttls postgres -connect "127.0.0.1:$door" </dev/null 2>/dev/null | sed -n 's/^subject=CN *= *//p'; done | xargs; }
# shellcheck disable=SC2053
says() { for _ in {1..300}; do [[ $(tm status) == $1 ]] && return; sleep 0.1; done; bad "the status is not $1: $(tm status | tail -n 4)"; }
shows() { for _ in {1..100}; do [ "$(shown)" = "$1" ] && return; sleep 0.1; done; bad "the doors show $(shown), not $1"; exit 1; }
log_in && [ "$(shown)" = "old old old old" ] || exit 2
(while [ ! -e enough ]; do log_in >>failures; done) & RELAYS=($!)

# put NODE FROM.pem TO.pem FROM.key TO.key: as one machine's turn in a deployment.
put() { python3 - "c/config/$1.toml" "${@:2}" <<'PY' || exit 2
import os, sys
path, *names = sys.argv[1:]
text, parts = open(path).read(), [open(it).read().strip() for it in names]
for old, new in zip(parts[::2], parts[1::2]):
    assert old in text
    text = text.replace(old, new)
open(path + ".new", "w").write(text)
os.replace(path + ".new", path)
PY
}
put gateway-1 old.pem new.pem old.key new.key; shows "new new old old"; log_in || bad "the gateway has gone first"
says "*Another certificate than*gateway-1*The certificate expires at*query-1*"
put query-1 old.pem new.pem; says "*the key is not that of the first certificate*query-1*"; shows "new new old old"
put query-1 old.key new.key; shows "new new new old"

issue sha3 root 90 ec -sha3-256
head -c -100 new.pem >half.pem; head -c 300 new.key >half.key
for pair in "half.pem new.key cut short" "new.pem half.key cut short" "new.pem old.key is not that of" "past.pem past.key has expired" \
    "edwards.pem edwards.key cannot be bound" "sha3.pem sha3.key cannot be bound"; do
    read -r certificate key why <<<"$pair"; said=$(give "$certificate" "$key"); [[ $said == *"error: "*"$why"* ]] || bad "$pair: $said"; done
{ printf '\xef\xbb\xbf'; sed 's/$/\r/' new.pem; } >saved.pem
for pair in "saved.pem new" "third.pem third"; do read -r certificate name <<<"$pair"
    said=$(give "$certificate" "$name.key") || bad "$said"
    [ "$(shown)" = "$name $name $name $name" ] || bad "after $certificate the doors show $(shown)"
    log_in || bad "with $certificate"; done
says "*All is well."
touch enough; wait "${RELAYS[@]}"; [ ! -s failures ] || bad "logins failed: $(head -n 2 failures)"

# Prometheus asks for the nodes' certificate by name.
metrics=$(st "n['gateway-1']['metrics_url']")
expires=$(curl -sS --noproxy '*' --cacert c/authority.pem --connect-to ::127.0.0.1 "${metrics/127.0.0.1/node.tidemark.internal}" | sed -n 's/^tidemark_certificate_expiry_seconds //p')
[ "$expires" = "$(date -d "$(openssl x509 -noout -enddate -in third.pem | cut -d= -f2)" +%s)" ] || bad "the metric is '$expires'"
exit $FAILED
