#!/usr/bin/env bash
# Bug: W125
# State: mended
# Promised: `import --follow` applies transactions unchanged. A change of the source's schema stops it, and it goes on once that is
# undone. When `cutover` lets writers in, the copy has the source's commits (P121, P123, P124).
# A migration renames an enum's labels, so that one takes another's old name. A row is written, and the migration is undone.
# The stream has the label of that moment, so the copy stores another value than the source, and writers are let in on it.
# Stopping before they are let in would pass.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
move() { rm -f "$DIR/follow.log"; local db=$1
    q $SOURCE/postgres -c "CREATE DATABASE $db" && q $SOURCE/$db -c "CREATE TYPE tier AS ENUM ('basic', 'plus');
        CREATE TABLE account (id int PRIMARY KEY, tier tier)" && follow $db || exit 2
    sleep 2; q $SOURCE/$db -c "$2" -c "INSERT INTO account VALUES (1, enum_first(NULL::tier))" || exit 2
    sleep 1; q $SOURCE/$db -c "$3" || exit 2
    timeout 60 "$BIN" cutover $SOURCE/$db --dir "$DIR/c" >"$DIR/told" 2>&1; echo "$db: cutover exits $?"; sed 's/^/    /' "$DIR/told"
    [ "$(q $SOURCE/$db -c "SELECT tier FROM account")" = basic ] && OURS=$(q "${OLTP%/*}/$db" -c "SELECT tier FROM account") || exit 2; }
move control ";" ";"; [ "$OURS" = basic ] || exit 2
move shop "ALTER TYPE tier RENAME VALUE 'plus' TO 'pro'; ALTER TYPE tier RENAME VALUE 'basic' TO 'plus'" \
          "ALTER TYPE tier RENAME VALUE 'plus' TO 'basic'; ALTER TYPE tier RENAME VALUE 'pro' TO 'plus'"
[ "$OURS" = basic ] || ! grep -q 'Writers may now' "$DIR/told" || bad "writers are let in, and the account is '$OURS' in the copy and 'basic' at the source"
exit $FAILED
