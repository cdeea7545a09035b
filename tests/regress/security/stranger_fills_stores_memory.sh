#!/bin/bash
# Bug: S5
# State: mended
. "$(dirname "$0")/../lib.sh"; up
# "Strangers are refused; noise and floods harm no other client", and "Bytes from outside cause no panic and no unbounded allocation".
# The local store keeps the whole body of an unsigned POST with a form in memory before it refuses it: up to 5 GB for each of the
# 1,024 connections in its lobby. An unsigned PUT of the same size is the control.
send() { "$PY" - "$(st "s['store']['endpoint'].rsplit(':', 1)[1]")" "$1" "${MB:-1200}" <<'PYTHON'
import socket, sys
port, kind, mb = int(sys.argv[1]), sys.argv[2], int(sys.argv[3])
form = 'Content-Type: multipart/form-data; boundary=b\n\n--b\nContent-Disposition: form-data; name="key"\n\nk\n' \
       '--b\nContent-Disposition: form-data; name="file"; filename="f"\nContent-Type: a/b\n\n'
head = f'{kind} /tidemark{"/a" * (kind == "PUT")} HTTP/1.1\nHost: x\nContent-Length: {1 << 40}\n' + (form if kind == 'POST' else '\n')
stranger, sent = socket.create_connection(('127.0.0.1', port), 20), 0
try:
    stranger.sendall(head.replace('\n', '\r\n').encode())
    while sent < mb: stranger.sendall(b'x' * (1 << 20)); sent += 1
except OSError: pass
print(f'{kind}: the store took {sent} MB', end='')
PYTHON
echo ", and its peak memory is $(peak_mb store-1) MB"; }
send PUT; [ "$(peak_mb store-1)" -lt 300 ] || exit 2
send POST; [ "$(peak_mb store-1)" -lt 300 ] || bad "a stranger decides how much memory the store has"
exit $FAILED
