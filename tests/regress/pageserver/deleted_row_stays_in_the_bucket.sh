#!/bin/bash
# Bug: B160
# State: mended
# CI: no
# docs/security.md (P152): to erase a deleted row from the bucket, run VACUUM and `checkpoint --compact`, and let the retention pass.
# A value of an indexed column stays all the same, for good. Small indexes share one layer of images, which is kept whole
# while another table's unchanged index needs it. The control is a column of the same row that has no index.
. "$(dirname "$0")/../lib.sh"
command -v zstd >/dev/null || exit 2
holders() { python3 - "$DIR/c/bucket" "$1" <<'PY'
import os, re, subprocess, sys
for folder, _, names in os.walk(sys.argv[1]):
    for name in names:
        try: data = open(f'{folder}/{name}', 'rb').read()
        except FileNotFoundError: continue
        frames = (data[m.start():] for m in re.finditer(re.escape(b'\x28\xb5\x2f\xfd'), data))
        plain = [data] + [subprocess.run(['zstd', '-dcq'], input=it, capture_output=True).stdout for it in frames]
        if any(sys.argv[2].encode() in it for it in plain): print(os.path.relpath(f'{folder}/{name}', sys.argv[1]))
PY
}
word() { head -c 300 /dev/urandom | base64 -w0 | tr -dc A-Za-z0-9 | head -c 70; }
up --retention 5s
indexed=5$(word) plain=5$(word)
for t in people other; do q "$OLTP" -c "CREATE TABLE $t (id int PRIMARY KEY, token text UNIQUE, note text) WITH (autovacuum_enabled = off)" || exit 2; done
q "$OLTP" -c "INSERT INTO people VALUES (0, '$indexed', '$plain')" -c "INSERT INTO people SELECT g, md5(g::text), md5(g::text) FROM generate_series(1, 100) g" \
          -c "INSERT INTO other SELECT g, md5(g::text), 'x' FROM generate_series(1, 50000) g" || exit 2
tm checkpoint --compact >/dev/null 2>&1 || exit 2
[ -n "$(holders "$indexed")" ] && [ -n "$(holders "$plain")" ] || { echo "the search does not find a live row"; exit 2; }
q "$OLTP" -c "DELETE FROM people WHERE id = 0" -c "${VACUUM:-VACUUM (INDEX_CLEANUP ON)} people" || exit 2
for _ in 1 2 3; do tm checkpoint --compact >/dev/null 2>&1 || exit 2; sleep 10; done
left=$(holders "$plain"); [ -z "$left" ] || { echo "control: the column without an index is still in $left"; exit 2; }
left=$(holders "$indexed"); [ -z "$left" ] || bad "six retentions after VACUUM and three compactions, the deleted row's indexed value is still in $left"
exit $FAILED
