#!/bin/bash
# Bug: S32
# State: mended
# S32. The source's default privileges must give nobody a right on what `import --follow` keeps in the copy.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
q "$SOURCE/postgres" -c "CREATE ROLE app LOGIN PASSWORD 'p'" -c "CREATE DATABASE shop" &&
    q "$SOURCE/shop" -c "ALTER DEFAULT PRIVILEGES GRANT ALL ON SCHEMAS TO PUBLIC; ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO app WITH GRANT OPTION;
        CREATE TABLE t (id int PRIMARY KEY)" && follow shop || exit 2
for url in "$OLTP" "$OLAP"; do at=${url#*@}; app=postgresql://app:p@${at%/*}/shop
    q "$app" -c "SELECT * FROM t" || exit 2
    for table in origin progress; do q "$app" -c "SELECT count(*) FROM tidemark_import.$table" && bad "an ordinary role reads $table at $at"; done
done
tm cutover "$SOURCE/shop" || bad "the cutover fails"
exit $FAILED
