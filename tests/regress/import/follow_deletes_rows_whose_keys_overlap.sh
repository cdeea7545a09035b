#!/usr/bin/env bash
# Bug: L57
# State: mended
# Promised: `import --follow` applies the source's transactions unchanged (P121, P124).
# A row is found by its key's operator of strategy 3, which is = in a B-tree but && in GiST. PostgreSQL 18's
# PRIMARY KEY (... WITHOUT OVERLAPS) is GiST. If another of its columns is a range too, the DELETE of one row removes
# from the copy every row that overlaps it. A refusal before the move begins would pass.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 18; up --postgres 18
move() { local db=$1 all="SELECT string_agg(price::text, ' ' ORDER BY price) FROM tariff"
    q $SOURCE/postgres -c "CREATE DATABASE $db" && q $SOURCE/$db <<<"
        CREATE TABLE tariff (kilos int4range, valid daterange, price int, PRIMARY KEY (kilos, valid $2));
        INSERT INTO tariff VALUES ('[0,100)', '[2026-01-01,2027-01-01)', 10), ('[100,500)', '[2026-01-01,2027-01-01)', 20),
                                  ('[50,200)', '[2026-06-01,2026-07-01)', 5)" || exit 2
    follow $db || { [ $db = shop ] && grep -q 'tariff' "$DIR/follow.log" && exit 0; exit 2; }
    q $SOURCE/$db -c "DELETE FROM tariff WHERE price = 5" || exit 2
    tm cutover $SOURCE/$db >"$DIR/told" 2>&1; echo "$db: cutover exits $?"; sed 's/^/    /' "$DIR/told"
    THEIRS=$(q $SOURCE/$db -c "$all"); OURS=$(q "${OLTP%/*}/$db" -c "$all"); echo "$db: the source has \"$THEIRS\", and the copy \"$OURS\""; }
move control ""; [ "$THEIRS, $OURS" = "10 20, 10 20" ] || exit 2
move shop "WITHOUT OVERLAPS"; [ "$THEIRS" = "10 20" ] || exit 2
[ "$OURS" = "10 20" ] || bad "the copy has the tariffs \"$OURS\", and should have \"10 20\""
exit $FAILED
