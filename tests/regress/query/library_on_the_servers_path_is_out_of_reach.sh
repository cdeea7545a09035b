#!/bin/bash
# Bug: B257
# State: open
# B236 rest (P34). The row store cannot load a library that ALTER SYSTEM's dynamic_library_path finds, or one whose name lacks .so.
# Control: the same library by its full path.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
mkdir -m 755 "$DIR"/{full,searched,bare}; up
q "$OLTP" -c "ALTER SYSTEM SET dynamic_library_path = '\$libdir:$DIR/searched'" -c "SELECT pg_reload_conf()" >/dev/null || exit 2
for _ in {1..50}; do [[ $(q "$OLTP" -c "SHOW dynamic_library_path") = *searched ]] && break; sleep 0.1; done
library=$(q "$OLTP" -c "SELECT setting FROM pg_config WHERE name = 'PKGLIBDIR'")/fuzzystrmatch.so
for it in full/one.so searched/two.so bare/three; do install -m 755 "$library" "$DIR/$it" || exit 2; done
define() { q "$OLTP" -c "CREATE FUNCTION $1(text) RETURNS text LANGUAGE c IMMUTABLE STRICT AS '$2', 'soundex'" || exit 2; }
define one "$DIR/full/one.so"; define two two; define three "$DIR/bare/three"
control "SELECT one('Robert');"
same "SELECT two('Robert');"; same "SELECT three('Robert');"
exit $FAILED
