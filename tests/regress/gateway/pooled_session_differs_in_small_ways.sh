#!/bin/bash
# Bug: W29
# State: mended
. "$(dirname "$0")/../lib.sh"
# "A pooled session keeps its own state, sees no other's, and gets the answers that its own backend would give." Each conversation is held
# with a backend of its own, and then through the pool while other sessions use it between the steps. A role is carried by its name, settings are
# put back in the wrong order, currval locks a sequence that it was not asked about, and the gateway's copy of the unnamed statement goes astray.
up --own-backends 0 --pool-size 1 --query-nodes 0
DIRECT=$(st "[x['url'] for x in n.values() if x['state']=='leading'][0]")
q "$DIRECT" -c "CREATE ROLE app LOGIN NOINHERIT PASSWORD 'p'; CREATE ROLE blue ROLE app; CREATE ROLE green ROLE app; CREATE SCHEMA private AUTHORIZATION blue;
  CREATE TEXT SEARCH CONFIGURATION private.words (COPY = english); CREATE SEQUENCE a; CREATE SEQUENCE b; GRANT ALL ON a, b TO app;
  CREATE TABLE of_blue AS SELECT 1 AS n; GRANT SELECT ON of_blue TO blue" || exit 2
OLTP=$OLTP DIRECT=$DIRECT timeout 100 "$PY" - <<'PY'
import os, socket, struct, sys, psycopg
def message(kind, *parts): body = b''.join(p if type(p) is bytes else p.encode() + b'\0' for p in parts); return kind + struct.pack('!i', len(body) + 4) + body
Q, SYNC = lambda sql: message(b'Q', sql), message(b'S')
PARSE = lambda name, sql: message(b'P', name, sql, bytes(2))
RUN = lambda name: message(b'B', '', name, bytes(6)) + message(b'E', '', bytes(4))
SWAP = "ALTER ROLE blue RENAME TO x; ALTER ROLE green RENAME TO blue; ALTER ROLE x RENAME TO green"
CASES = {  # Bytes are sent by the session, and text is run by an administrator. The last answer is compared.
 "SET ROLE, and two roles swap names": [Q("SET ROLE blue"), SWAP, Q("SELECT has_table_privilege('of_blue', 'SELECT')"), SWAP],
 "a setting that only the role may make": [Q("SET ROLE blue; SET default_text_search_config = 'private.words'"), Q("SELECT 1")],
 "currval while another sequence is locked": [Q("SET lock_timeout = '3s'; SELECT nextval('a')"), Q("SELECT nextval('b')"),
                                              "BEGIN; ALTER SEQUENCE b RESTART", Q("SELECT currval('a') > 0"), "ROLLBACK"],
 "the unnamed statement, after a change of encoding": [PARSE('s', "SET client_encoding = latin1") + PARSE('', "SELECT length('é')") + RUN('s') + SYNC, RUN('') + SYNC],
 "the unnamed statement, after a Parse that was skipped": [PARSE('', "SELECT 1") + SYNC, PARSE('s', "nonsense") + PARSE('', "SELECT 2") + SYNC, RUN('') + SYNC],
}
admin = psycopg.connect(os.environ['DIRECT'], autocommit=True)
def run(url, steps):
    session, *others = [psycopg.connect("postgresql://app:p@" + url.split('@')[1], autocommit=True, sslmode='disable') for _ in range(7)]
    raw = socket.socket(fileno=os.dup(session.pgconn.socket)); raw.settimeout(30); stream = raw.makefile('rb')
    for step in steps:
        if type(step) is str: admin.execute(step); continue
        for sql in "BEGIN", "COMMIT":
            for c in others: c.execute(sql)
        raw.sendall(step); said = []
        while (head := stream.read(5)) and (body := stream.read(struct.unpack('!i', head[1:])[0] - 4), head[:1] != b'Z')[1]:
            if head[:1] == b'D': said.append(body[6:].decode())
            if head[:1] == b'E': said.append(' '.join(f[1:].decode() for f in body.split(b'\0') if f[:1] in (b'S', b'M')))
    stream.close(); raw.close()
    for c in session, *others: c.close()
    return said
wrong = 0
for name, steps in CASES.items():
    own, pooled = run(os.environ['DIRECT'], steps), run(os.environ['OLTP'], steps)
    print(f"{name}: own backend {own}, pooled {pooled}"); wrong += own != pooled
sys.exit(3 if wrong else 0)
PY
case $? in 0) ;; 3) bad "a pooled session got other answers";; *) exit 2;; esac
exit $FAILED
