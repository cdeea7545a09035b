#!/usr/bin/env bash
# Bug: L50
# State: mended
# Promised: `import --follow` applies the source's transactions unchanged, and when `cutover` prints "Writers may now use",
# the copy has all of the source's commits. A change of the schema stops it, and it goes on once that is undone (P121, P123, P124).
# A TRUNCATE is applied with CASCADE. The usual reload of a lookup table drops the foreign key to it, truncates and fills it,
# and adds the key again. That leaves the schema as it was, so nothing stops, and the copy's key makes the TRUNCATE empty
# every table that refers to it. Writers are let in on the empty tables. Stopping before they are let in would pass.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
move() { local db=$1 rows="SELECT (SELECT count(*) FROM booking), (SELECT count(*) FROM payment)"
    q $SOURCE/postgres -c "CREATE DATABASE $db" && q $SOURCE/$db <<<"
        CREATE TABLE port (code text PRIMARY KEY); INSERT INTO port VALUES ('ANR'), ('PUS');
        CREATE TABLE booking (id int PRIMARY KEY, port text CONSTRAINT known_port REFERENCES port);
        CREATE TABLE payment (booking int PRIMARY KEY REFERENCES booking);
        INSERT INTO booking SELECT g, 'ANR' FROM generate_series(1, 1000) g; INSERT INTO payment SELECT id FROM booking" || exit 2
    follow $db || exit 2
    q $SOURCE/$db -c "BEGIN; ALTER TABLE booking DROP CONSTRAINT known_port;
                      $2 port; INSERT INTO port VALUES ('ANR'), ('PUS'), ('IZM');
                      ALTER TABLE booking ADD CONSTRAINT known_port FOREIGN KEY (port) REFERENCES port; COMMIT" || exit 2
    tm cutover $SOURCE/$db >"$DIR/told" 2>&1; echo "$db: cutover exits $?"; sed 's/^/    /' "$DIR/told"
    [ "$(q $SOURCE/$db -c "$rows")" = "1000|1000" ] && OURS=$(q "${OLTP%/*}/$db" -c "$rows") || exit 2
    echo "$db: the source has 1000|1000 bookings and payments, and the copy $OURS"; }
move control "DELETE FROM"; [ "$OURS" = "1000|1000" ] || exit 2
move shop TRUNCATE
[ "$OURS" = "1000|1000" ] || { bad "the copy has lost rows that nobody deleted"; tm cutover $SOURCE/shop; echo "run again, as it asks, cutover exits $?"; }
exit $FAILED
