#!/bin/bash
# Bug: W266
# State: mended
# PostgreSQL compares VALUE in a domain's CHECK by the base type's collation. The engine uses the domain's own, so it gives a value that PostgreSQL refuses, and the reverse.
# The control is the same domain without a collation.
. "$(dirname "$0")/../lib.sh"
up --pageserver-memory 2GB --query-memory 2GB
q "$OLTP" -c "CREATE DOMAIN plain AS text CHECK (VALUE > 'b'); CREATE DOMAIN english AS text COLLATE \"en-x-icu\" CHECK (VALUE > 'b'); CREATE TABLE t AS SELECT 'C' AS name" || exit 2
ask() { q "$1" -v VERBOSITY=sqlstate -c "SELECT name::$2 FROM t" 2>&1; }
[ "$(ask "$OLTP" plain)" = "$(ask "$OLAP" plain)" ] || exit 2
[ "$(ask "$OLTP" english)" = "$(ask "$OLAP" english)" ] || bad "PostgreSQL gives '$(ask "$OLTP" english)', and the analytic endpoint '$(ask "$OLAP" english)'"
# The type under a domain may be a collated domain, an array of one, or `name`. Each check goes by the type under its own domain.
q "$OLTP" -c "CREATE DOMAIN bare AS text COLLATE \"en-x-icu\"; CREATE DOMAIN heir AS bare CHECK (VALUE > 'b');
    CREATE DOMAIN undone AS bare COLLATE \"default\" CHECK (VALUE > 'b'); CREATE DOMAIN bytes AS bare COLLATE \"C\" CHECK (VALUE > 'b');
    CREATE DOMAIN third AS bytes COLLATE \"en-x-icu\" CHECK (VALUE < 'a'); CREATE DOMAIN short AS varchar(3) COLLATE \"de-x-icu\" CHECK (VALUE > 'b');
    CREATE DOMAIN label AS name COLLATE \"en-x-icu\" CHECK (VALUE > 'b'); CREATE DOMAIN upper AS text COLLATE \"C\" CHECK (upper(VALUE) <> 'É');
    CREATE DOMAIN written AS bare CHECK (VALUE > 'b' COLLATE \"C\"); CREATE DOMAIN many AS bare[] CHECK (VALUE[1] > 'b');
    CREATE DOMAIN words AS text[] COLLATE \"en-x-icu\" CHECK (VALUE[1] > 'b')" || exit 2
both() { local it; for it in "$OLTP" "$OLAP"; do q "$it" -v VERBOSITY=sqlstate -c "SET client_min_messages = error" -c "$1" 2>&1; done; }
for value in name "'C'" "'c'" "'é'" "'A'"; do
    for cast in "$value"::{english,heir,undone,bytes,third,short,label,upper,written} "ARRAY[$value]"::{many,words,english[],heir[]}; do
        [ "$(both "SELECT $cast FROM t" | uniq | wc -l)" = 1 ] || bad "$cast: $(both "SELECT $cast FROM t" | paste -sd ' ')"
    done
done
exit $FAILED
