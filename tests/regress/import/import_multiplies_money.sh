#!/bin/bash
# Bug: W75
# State: mended
. "$(dirname "$0")/../lib.sh"
# import multiplies the schema's money constants by 100 if the source database has lc_monetary = fr_CA. CONTROL=1 uses en_CA.
L=fr_CA; [ -z "${CONTROL:-}" ] || L=en_CA
export LOCPATH=$DIR/locales; mkdir "$LOCPATH" "$DIR/src"; chown postgres "$DIR/src"; cd "$DIR" || exit 2
localedef -i $L -f UTF-8 "$LOCPATH/$L.UTF-8" && cp -r /usr/lib/locale/C.utf8 "$LOCPATH" || exit 2
pg() { runuser -u postgres -- "/usr/lib/postgresql/15/bin/$1" -D "$DIR/src" "${@:2}" >/dev/null; }
pg initdb -A trust -N --locale=C.UTF-8 && pg pg_ctl -l "$DIR/src/log" -o "-p $((${PORT:-7400} + 99)) -k ''" start || exit 2
SRC=postgresql://postgres@127.0.0.1:$((${PORT:-7400} + 99))
q "$SRC/postgres" -c "CREATE DATABASE shop" -c "ALTER DATABASE shop SET lc_monetary = '$L.UTF-8'" || exit 2
q "$SRC/shop" -c "CREATE TABLE booking (price money CHECK (price < '900'), fee money DEFAULT '5');
    CREATE VIEW dear AS SELECT * FROM booking WHERE price > '100'; INSERT INTO booking VALUES (50), (150), (250)" || exit 2
ask() { q "$1" -c "SELECT count(*) FROM dear" -c "INSERT INTO booking VALUES (1) RETURNING fee::numeric" | xargs
        q "$1" -c "INSERT INTO booking VALUES (5000)" 2>/dev/null && echo taken || echo refused; }
up --replicas 1 --primaries 1
tm import "$SRC/shop"; echo "import exits with $?"
if q "${OLTP%/*}/shop" -c SELECT; then
    source=$(ask "$SRC/shop" | xargs) copy=$(ask "${OLTP%/*}/shop" | xargs)
    [ "$source" = "$copy" ] || bad "the view's count, the default and the check: '$source' in the source, '$copy' in the copy"
fi
pg pg_ctl -m immediate stop
exit "$FAILED"
