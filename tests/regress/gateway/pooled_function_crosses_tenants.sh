#!/bin/bash
# State: mended
# A schema for each tenant, and one PL/pgSQL function for all. Its variable keeps the first tenant's type.
. "$(dirname "$0")/../lib/base.sh"; up --own-backends "${OWN:-0}"
q "$OLTP" <<'SQL'
CREATE SCHEMA whole; CREATE TABLE whole.account AS SELECT 100::numeric(12, 0) AS balance;
CREATE SCHEMA cents; CREATE TABLE cents.account AS SELECT 0::numeric(12, 2) AS balance;
SET search_path = whole;
CREATE FUNCTION public.deposit(x numeric) RETURNS numeric LANGUAGE plpgsql AS $$
DECLARE old account.balance%TYPE;
BEGIN SELECT balance INTO old FROM account; UPDATE account SET balance = old + x; RETURN old + x; END $$;
SQL
session() { echo "SET search_path = $1, public;"; for _ in $(seq 10); do echo "$2"; echo '\! sleep 0.1'; done; }
for _ in $(seq 12); do session whole "SELECT deposit(1);" | q "$OLTP" >/dev/null & done; sleep 0.3
for _ in $(seq 12); do
    session cents "BEGIN; UPDATE account SET balance = 19.49; SELECT deposit(1); COMMIT;" | q "$OLTP" | grep -vx 20.49 >>"$DIR/wrong" &
done; wait
[ -s "$DIR/wrong" ] && bad "19.49 + 1 was stored as $(head -n 1 "$DIR/wrong"), $(wc -l <"$DIR/wrong") times of 120"
exit $FAILED
