#!/bin/bash
. "$(dirname "$0")/../lib.sh"
# U10. docs/promises.md: "Memory and disk stay bounded". Each term stayed in every safekeeper's control file, and in the messages of each
# election. Now the last 100,000 do. So many elections would take a day, so the first term is made to look like 100,000, of a byte each.
up --query-nodes 0
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 10000) AS n" && tm down >/dev/null 2>&1 || exit 2
python3 - "$DIR"/c/nodes/safekeeper-*/control <<'END' || exit 2
import io, struct, sys
def read(file):
    byte = file.read(1)[0]
    return byte if byte < 128 else byte - 128 + (read(file) << 7)
def number(n): return bytes([n]) if n < 128 else bytes([n % 128 + 128]) + number(n >> 7)
def shifted(crc):
    for _ in range(8): crc = crc >> 1 ^ (crc & 1) * 0x82F63B78
    return crc
TABLE, TERMS = [shifted(byte) for byte in range(256)], range(20_000, 120_000)
for path in sys.argv[1:]:
    sealed = open(path, 'rb').read()
    version, length = struct.unpack_from('<II', sealed)
    old = io.BytesIO(sealed[8:8 + length])
    cluster, epoch, name, incarnation, rejoining = read(old), read(old), old.read(read(old)), read(old), read(old)
    head = old.getvalue()[:old.tell()]
    promised, history = read(old), [[read(old) for _ in range(3)] for _ in range(read(old))]
    _, end, last_record = history[0]
    history = b''.join(number(term) + number(end + i) + number(last_record) for i, term in enumerate(TERMS))
    new = head + number(TERMS[-1]) + number(len(TERMS)) + history + old.read()
    sealed, crc = struct.pack('<II', version, len(new)) + new, 0xFFFFFFFF
    for byte in sealed: crc = TABLE[crc & 255 ^ byte] ^ crc >> 8
    open(path, 'wb').write((sealed + struct.pack('<I', crc ^ 0xFFFFFFFF)) * 2)
END
up
size() { tm checkpoint >/dev/null 2>&1 && find "$DIR" -path '*safekeeper-1*' -name control -printf '%s\n' | grep .; }
terms() { for _ in $(seq "$1"); do tm handover >/dev/null 2>&1 || exit 2; done; }
terms 2; before=$(size) && [ "$(st "s['term']")" -gt 120000 ] || exit 2
terms 12; after=$(size) || exit 2
[ $((after - before)) -lt 60 ] || bad "12 terms have grown a safekeeper's control file from $before to $after bytes"
[ "$(q "$OLTP" -c "SELECT count(*) FROM t")" = 10000 ] || bad "rows are missing"
echo "The control file had $before bytes, and has $after."
exit $FAILED
