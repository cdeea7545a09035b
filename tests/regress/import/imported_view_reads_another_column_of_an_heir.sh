#!/bin/bash
# Bug: W127
# State: mended
# W102 again. Promised: `import` copies the schema, and fails if a value would differ (P204, P206).
# The parent gets a column after its heir and a view were made. In the copy the view gives that column in the place of the one that it names.
# `import` warns only of statements that do not name the heir's columns. In the control the parent has the column from the start.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up; stock
is_wrong() { q $SOURCE/postgres -c "CREATE DATABASE $1" && q $SOURCE/$1 -c "CREATE TABLE payment (id int); $2; CREATE TABLE card (amount int) INHERITS (payment);
        CREATE TABLE booking (id int); INSERT INTO booking VALUES (1); INSERT INTO card (id, amount) VALUES (1, 500);
        CREATE VIEW paid AS SELECT amount FROM card JOIN booking USING (id); $3; ALTER TABLE payment RENAME id TO booking_id" &&
    [ "$(ask $SOURCE/$1 "TABLE paid")" = 500 ] || exit 2
    tm import $SOURCE/$1 && got=$(ask $COPY/$1 "TABLE paid") && [ "$got" != 500 ]; }
ADD="ALTER TABLE payment ADD fee int DEFAULT 3"
is_wrong control "$ADD" "" || [ "${got:-}" != 500 ] && exit 2
is_wrong shop "" "$ADD" && bad "the view's amount is 500 at the source, and $got in the copy"
exit $FAILED
