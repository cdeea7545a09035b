#!/usr/bin/env bash
# Bug: W125
# State: mended
# Promised: when `cutover` lets writers in, the copy has the source's new roles (P124), as the first copy has the earlier ones.
# A role that is made while the source is followed comes with its password and memberships, but without its
# ALTER ROLE ... IN DATABASE ... SET. Nothing says so. With a search path for each tenant, it reads and writes another schema's table.
# The control is a role that was made before the first copy. A cutover that names the role or the setting would pass.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
q $SOURCE/postgres -c "CREATE DATABASE shop" && q $SOURCE/shop -c "CREATE ROLE staff; CREATE SCHEMA sandbox; GRANT USAGE ON SCHEMA sandbox TO staff;
    CREATE TABLE public.booking (kind text PRIMARY KEY); CREATE TABLE sandbox.booking (kind text PRIMARY KEY);
    INSERT INTO public.booking VALUES ('real'); INSERT INTO sandbox.booking VALUES ('sandbox'); GRANT ALL ON public.booking, sandbox.booking TO staff" || exit 2
hire() { q $SOURCE/shop -c "CREATE ROLE $1 LOGIN PASSWORD 'p' IN ROLE staff; ALTER ROLE $1 IN DATABASE shop SET search_path = sandbox;
    ALTER ROLE $1 IN DATABASE shop SET default_transaction_read_only = on" || exit 2; }
sees() { q "postgresql://$1:p@${2#*@}/shop" -c "SELECT kind, current_setting('transaction_read_only') FROM booking" 2>&1; }
hire early_role; follow shop || exit 2; hire late_role
tm cutover $SOURCE/shop >"$DIR/told" 2>&1; cut=$?; echo "cutover exits $cut"; cat "$DIR/told"
grep -qE 'late_role|search_path' "$DIR/told" && exit 0
[ "$cut $(sees early_role "${OLTP%/*}") $(sees late_role $SOURCE)" = "0 sandbox|on sandbox|on" ] || exit 2
got=$(sees late_role "${OLTP%/*}"); [ "$got" = "sandbox|on" ] || bad "the new role's row and read-only setting are $got, and at the source sandbox|on"
exit $FAILED
