#!/bin/bash
# Bug: W715
# State: mended
# Promised: the analytic endpoint gives PostgreSQL's answer or 0A000, and under tidemark.offload the primary runs a query whose answer could differ.
# What happens: an xml value is held as it prints, which is without its <?xml ...?> line. PostgreSQL's cast to text gives the stored text, with that line.
# So analysts get other texts, lengths and counts, and an offloaded INSERT ... SELECT stores documents that have lost the line.
# The control: documents without a declaration, and the same INSERT without the setting.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/compare.sh"
up
q "$OLTP" <<'SQL' || exit 2
CREATE TABLE plain AS SELECT 1 id, '<invoice/>'::xml doc;
CREATE TABLE declared AS SELECT 1 id, E'<?xml version="1.0" encoding="UTF-8"?>\n<invoice/>'::xml doc;
SQL
control 'SELECT doc, md5(concat(doc)) FROM plain'
control 'SELECT doc FROM declared'
# The engine or the row store must answer.
same() { local rows columns; rows=$(q "$OLTP" -c "$1") || exit 2; columns=$(q "$OLAP" -c "$1")
    [ "$rows" = "$columns" ] || bad "$1 gives [$(shown "$columns")] for [$(shown "$rows")]"; }
same 'SELECT doc::text, md5(doc::text) FROM plain'
same 'SELECT doc::text FROM declared'
same 'SELECT length(doc::varchar), md5(doc::text) FROM declared'
same "SELECT count(*) FROM declared WHERE doc::text LIKE '%encoding=\"UTF-8\"%'"

stored() { q "$OLTP" -c 'CREATE TABLE archive (LIKE declared)' -c "SET tidemark.offload = $1" -c 'INSERT INTO archive SELECT * FROM declared' -c 'SELECT doc::text FROM archive' -c 'DROP TABLE archive'; }
wanted=$(q "$OLTP" -c 'SELECT doc::text FROM declared')
[ "$(stored off)" = "$wanted" ] || exit 2
got=$(stored on)
[ "$got" = "$wanted" ] || bad "the offloaded INSERT has stored [$(shown "$got")] for [$(shown "$wanted")]"
exit $FAILED
