#!/bin/bash
# Bug: K8
# State: open
# K8 rest. Promised: stored bytes are checked before they are used (P227). An extension writes a file in the data directory, a byte of it changes, and it maps the file.
# Control: before the damage. Needs cc, and PostgreSQL 15's headers.
. "$(dirname "$0")/../lib.sh"
cat >"$DIR/own.c" <<'C'
#include "postgres.h"
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include "utils/builtins.h"
PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(word);
Datum word(PG_FUNCTION_ARGS) {
    int fd = open("word", O_RDWR | O_CREAT, 0600);
    if (lseek(fd, 0, SEEK_END) == 0 && write(fd, "salaries", 9) != 9) elog(ERROR, "cannot write: %m");
    PG_RETURN_TEXT_P(cstring_to_text(mmap(NULL, 9, PROT_READ, MAP_SHARED, fd, 0)));
}
C
cc -shared -fPIC -I/usr/include/postgresql/15/server "$DIR/own.c" -o "$DIR/own.so" && chmod a+rx "$DIR/own.so" || exit 2
up --query-nodes 0
[ "$(q "$OLTP" -c "CREATE FUNCTION word() RETURNS text LANGUAGE c AS '$DIR/own.so'" -c "SELECT word()")" = salaries ] || exit 2
printf g | dd of="$(echo "$DIR"/c/nodes/primary-*/pgdata-*/word)" conv=notrunc status=none || exit 2
[ "$(q "$OLTP" -c "SELECT word()")" != galaries ] || bad "the damaged word is served"
exit $FAILED
