#!/bin/bash
# Bug: U10
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# U10. docs/promises.md: "Memory and disk stay bounded". Each term stayed in every safekeeper's control file, and in the messages of each
# election. Now the last 100,000 do. So many elections would take a day, so 100,000 of a byte each are made up.
# The log's records name their terms, so those go into a part that has been trimmed, and a made-up promise first leaves room for their numbers.
up --query-nodes 0
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 10000) AS n" && tm down >/dev/null 2>&1 || exit 2
forge() { python3 - "$1" "$DIR"/c/nodes/safekeeper-*/control <<'END' || exit 2
import io, struct, sys
def read(file):
    byte = file.read(1)[0]
    return byte if byte < 128 else byte - 128 + (read(file) << 7)
def number(n): return bytes([n]) if n < 128 else bytes([n % 128 + 128]) + number(n >> 7)
def shifted(crc):
    for _ in range(8): crc = crc >> 1 ^ (crc & 1) * 0x82F63B78
    return crc
TABLE, TERMS = [shifted(byte) for byte in range(256)], range(20_000, 120_000)
for path in sys.argv[2:]:
    sealed = open(path, 'rb').read()
    version, length = struct.unpack_from('<II', sealed)
    old = io.BytesIO(sealed[8:8 + length])
    cluster, epoch, name, incarnation, rejoining = read(old), read(old), old.read(read(old)), read(old), read(old)
    head = old.getvalue()[:old.tell()]
    promised, history = read(old), [[read(old) for _ in range(3)] for _ in range(read(old))]
    if sys.argv[1] == 'terms':
        _, end, last_record = history[0]
        history = [[term, end + i, last_record] for i, term in enumerate(TERMS)] + [it for it in history if it[0] > TERMS[-1]]
        history = history[-len(TERMS):]
    new = head + number(max(promised, TERMS.stop)) + number(len(history)) + b''.join(number(n) for it in history for n in it) + old.read()
    sealed, crc = struct.pack('<II', version, len(new)) + new, 0xFFFFFFFF
    for byte in sealed: crc = TABLE[crc & 255 ^ byte] ^ crc >> 8
    open(path, 'wb').write((sealed + struct.pack('<I', crc ^ 0xFFFFFFFF)) * 2)
END
}
forge promise; up
is_trimmed() { ! compgen -G "$DIR/c/nodes/safekeeper-*/wal/*00000002" >/dev/null; }
for _ in $(seq 30); do is_trimmed && break; q "$OLTP" -c "SELECT pg_logical_emit_message(true, '', ''), pg_switch_wal()" >/dev/null && tm checkpoint >/dev/null 2>&1 || exit 2; sleep 1; done
is_trimmed && tm down >/dev/null 2>&1 || exit 2
forge terms; up
size() { tm checkpoint >/dev/null 2>&1 && find "$DIR" -path '*safekeeper-1*' -name control -printf '%s\n' | grep .; }
terms() { for _ in $(seq "$1"); do tm handover >/dev/null 2>&1 || exit 2; done; }
terms 2; before=$(size) && [ "$(st "s['term']")" -gt 120000 ] && [ "$before" -gt 2000000 ] || exit 2
terms 12; after=$(size) || exit 2
[ $((after - before)) -lt 60 ] || bad "12 terms have grown a safekeeper's control file from $before to $after bytes"
[ "$(q "$OLTP" -c "SELECT count(*) FROM t")" = 10000 ] || bad "rows are missing"
echo "The control file had $before bytes, and has $after."
exit $FAILED
