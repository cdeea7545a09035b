#!/bin/bash
# Bug: W134
# State: mended
# W59 rest. Promised: a prepared literal whose meaning has changed gets 0A000, or PostgreSQL's answer (P180).
# An enum's label and 'now' are read anew at each run, and other rows come. In the control each session prepares after the change.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up; open rows "$OLTP"; open columns "$OLAP"
q "$OLTP" -c "CREATE TYPE tier AS ENUM ('gold', 'silver'); CREATE TABLE client (id int, tier tier, since timestamptz) WITH (autovacuum_enabled = off);
    INSERT INTO client VALUES (1, 'gold', now())" || exit 2
prepare() { for it in rows columns; do tell $it "PREPARE $1_label AS SELECT id FROM client WHERE tier = 'gold';
    PREPARE $1_now AS SELECT max(id) FROM client WHERE since <= 'now'; EXECUTE $1_label; EXECUTE $1_now" | grep -qx "$2" || exit 2; done; }
prepare before "1 1"
q "$OLTP" -c "INSERT INTO client VALUES (2, 'silver', now()); ALTER TYPE tier RENAME VALUE 'gold' TO 'platinum'; ALTER TYPE tier RENAME VALUE 'silver' TO 'gold'" || exit 2
prepare control "2 2"
[ "$(tell rows "EXECUTE before_label; EXECUTE before_now")" = "1 1" ] || exit 2
got=$(tell columns "EXECUTE before_label"); [ "$got" = 1 ] || is_refusal "$got" || bad "the label: expected client 1, got $got"
# PostgreSQL itself reads 'now' anew after each invalidation, such as autovacuum's ANALYZE.
got=$(tell columns "EXECUTE before_now"); q "$OLTP" -c "ANALYZE client" || exit 2
[ "$got" = 1 ] || [ "$got" = "$(tell rows "EXECUTE before_now")" ] || is_refusal "$got" || bad "'now' gives $got, which PostgreSQL does neither before nor after ANALYZE"
[ "$(tell columns "EXECUTE before_label")" = "$(tell rows "EXECUTE before_label")" ] || bad "after ANALYZE, the label's statement does not go on as in PostgreSQL"
check t "SET timezone = 'UTC'" "PREPARE p AS SELECT timestamptz '2024-01-02' = '2024-01-02 00:00Z' FROM client LIMIT 1" "SET timezone = 'Asia/Tokyo'" "EXECUTE p"
exit $FAILED
