#!/bin/bash
# Bug: K20
# State: mended
# CI: no
# K20. Promised: secrets are in no log, argument or environment (P62). `status` must print none unasked, and a URL's must not stay in any process's arguments.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
password=${OLTP#*://*:}; token=$(st "s['dashboard_url'][-16:]")
tm status | grep -F -e "${password%@*}" -e "$token" >/dev/null && bad "status prints a secret"
q "$SOURCE/postgres" -c "CREATE DATABASE shop" && SOURCE=${SOURCE/@/:hunter$$@} follow "shop?sslpassword=hunter$$" || exit 2
until pgrep -P $FOLLOWER pg_recvlogical >/dev/null; do [ $SECONDS -lt 90 ] || exit 2; sleep 0.1; done
[[ $(ps -ww -o args -p $FOLLOWER --ppid $FOLLOWER) != *hunter$$* ]] || bad "the arguments of import or its children have the password"
exit $FAILED
