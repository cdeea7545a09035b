#!/bin/bash
# Bug: W199
# State: mended
# Analysts get PostgreSQL's answer or a clear error (P34). A cast to a domain drops its operand's COLLATE clause for the domain's collation,
# and checks the value under the value's collation. Control: casts with no such clause inside, which the engine itself answers.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/same.sh"
up
q "$OLTP" <<'SQL' || exit 2
CREATE DOMAIN english AS text COLLATE "en-x-icu";
CREATE DOMAIN capital AS text CHECK (VALUE < 'a');
CREATE TABLE word (plain text, sorted text COLLATE "en-x-icu");
INSERT INTO word VALUES ('a', 'B'), ('B', 'C');
SQL
same control "SET tidemark.fallback = off; SELECT plain::english FROM word ORDER BY 1; SELECT plain::english COLLATE \"C\" FROM word ORDER BY 1"
same "a clause" 'SELECT (plain COLLATE "C")::english FROM word ORDER BY 1'
same "a check" "SET tidemark.fallback = off; SELECT sorted::capital, sorted::capital < 'a' FROM word ORDER BY 1"
exit $FAILED
