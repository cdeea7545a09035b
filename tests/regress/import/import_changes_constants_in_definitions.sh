#!/bin/bash
# Bug: W127
# State: mended
# W100 rest. Promised: `import` copies the schema, and fails if a value would differ (P204, P206).
# A tsquery, seg or xml constant in a view or a default is changed, so the copy's views have other rows. The control's constants print exactly.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up; stock
ASK=("SELECT count(*) FROM by_query" "SELECT count(*) FROM by_seg" "INSERT INTO item DEFAULT VALUES RETURNING length(body::text)")
is_wrong() { q $SOURCE/postgres -c "CREATE DATABASE $1" && q $SOURCE/$1 -c "CREATE EXTENSION seg;
        CREATE TABLE item (query tsquery, size seg, body xml DEFAULT '$4'); INSERT INTO item VALUES ('a & b & c', '1.23457', NULL);
        CREATE VIEW by_query AS SELECT 1 FROM item WHERE query = '$2'; CREATE VIEW by_seg AS SELECT 1 FROM item WHERE size >> '$3'" || exit 2
    tm import $SOURCE/$1 || return 1
    right=$(ask $SOURCE/$1 "${ASK[@]}"); got=$(ask $COPY/$1 "${ASK[@]}"); [ "$got" != "$right" ]; }
is_wrong control 'a & b & c' 1.2 '<a/>' || [ "${got:-}" != "1 1 4" ] && exit 2
is_wrong shop 'a & (b & c)' 1.2345678 '<?xml version="1.0"?><a/>' && bad "two views' counts and a default's length: the source has $right, and the copy $got"
exit $FAILED
