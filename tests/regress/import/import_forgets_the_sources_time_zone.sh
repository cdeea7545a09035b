#!/bin/bash
# Bug: W125
# State: mended
# Near W42 rest. `import` says that the copy "equals its source", and names the settings of ALTER ROLE ALL that it leaves out.
# It neither copies nor names the time zone and DateStyle of the source's postgresql.conf, where initdb puts them. The same statements then mean other days.
# Right: the same answers, a refusal, or a line that names the setting. In the control they are stored for the database.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
TZ=UTC up; stock "timezone = 'Asia/Tokyo'" "datestyle = 'ISO, DMY'"
is_wrong() { q $SOURCE/$1 -c "CREATE TABLE sale AS SELECT timestamptz '2024-01-02 03:00' AS at; CREATE VIEW daily AS SELECT at::date FROM sale" || exit 2
    local ask=("TABLE daily" "SELECT date '01/02/2024'"); [ "$(ask $SOURCE/$1 "${ask[@]}")" = "$RIGHT" ] || exit 2
    tm import $SOURCE/$1 >"$DIR/told" 2>&1 && got=$(ask $COPY/$1 "${ask[@]}") && [ "$got" != "$RIGHT" ] && ! grep -Eqi 'time ?zone' "$DIR/told"; }
RIGHT="2024-01-02 2024-02-01"
q $SOURCE/postgres -c "CREATE DATABASE shop" -c "CREATE DATABASE control" -c "ALTER DATABASE control SET timezone FROM CURRENT; ALTER DATABASE control SET datestyle FROM CURRENT" || exit 2
is_wrong control || [ "${got:-}" != "$RIGHT" ] && exit 2
is_wrong shop && bad "the source has $RIGHT, the copy $got, and the import named no setting"
exit $FAILED
