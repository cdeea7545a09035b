#!/bin/bash
# Bug: B776
# State: open
# Promised: in a renewal "no login fails, and a pair that cannot be used leaves the old one in use" (docs/security.md).
# What happens: a chain that also has an old intermediate, signed with SHA-1, is taken. Clients that need no such link verify it at the gateway and the
# query node. PostgreSQL's OpenSSL refuses to load it, so every TLS handshake at a primary's or a read replica's own port fails, and `status` says nothing.
# The control: the same certificate with an intermediate that is signed with SHA-256.
. "$(dirname "$0")/../lib.sh"
cd "$DIR" || exit 2
issue() { openssl req -new -newkey rsa:2048 -nodes -keyout "$1.key" -subj "/CN=$1" | openssl x509 -req -CA ca.pem -CAkey ca.key "-$2" -days 30 -extfile <(echo "$3") -out "$1.pem"; }
{ openssl req -x509 -newkey rsa:2048 -nodes -keyout ca.key -subj /CN=ca -days 90 -out ca.pem && issue server sha256 subjectAltName=IP:127.0.0.1 &&
  issue modern sha256 basicConstraints=CA:TRUE && issue legacy sha1 basicConstraints=CA:TRUE; } 2>/dev/null || exit 2
up --tls-on-loopback --read-replicas 1
login=${OLTP%@*}
renew() { cat server.pem "$1.pem" >chain.pem; tm up --detach --tls-certificate chain.pem --tls-key server.key >/dev/null 2>"$DIR/up.err"; }
refusals() { local node
    for node in $(st "' '.join(k + '=' + x['address'] for k, x in n.items() if x['role'] in ('gateway', 'query', 'read_replica') or x['state'] == 'leading')"); do
        q "$login@${node#*=}/postgres?sslmode=verify-full&sslrootcert=ca.pem" -c "SELECT" 2>&1 >/dev/null | sed "s/.*failed: /${node%=*}: /"; done; }

renew modern && [ -z "$(refusals)" ] || { echo "the control fails: $(cat up.err; refusals)"; exit 2; }
echo "control: logins at all four ports succeed"
renew legacy && echo "the renewal succeeds" || echo "the renewal is refused"
refused=$(refusals); [ -z "$refused" ] || bad "$refused; status says: [$(problems)]"
exit $FAILED
