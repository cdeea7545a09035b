#!/bin/bash
# Bug: K20
# State: open
# K20. A safekeeper's file has the superuser's password, and the generated certificates do not expire within a century.
. "$(dirname "$0")/../lib.sh"
up --query-nodes 0
password=${OLTP#*://*:}; file=$(find "$DIR/c" -path '*safekeeper-1*' -name '*.toml' | head -n 1); [ -n "$file" ] || exit 2
grep -qF -e "${password%@*}" "$file" && bad "a safekeeper's file has the superuser's password"
openssl x509 -noout -checkend 3155760000 -in "$DIR/c/authority.pem" && bad "the authority does not expire"
exit $FAILED
