#!/bin/bash
# Bug: W34 B222
# State: mended
# W34 and B222. A session that changes backends must answer as one that stays: an error's context has a function's name as it was first run,
# and is_superuser goes by the login. While it is in no backend, it keeps its database from being a template.
. "$(dirname "$0")/../lib.sh"
up --query-nodes 0; role
q "$OLTP" -c "CREATE DATABASE model" -c "CREATE ROLE boss SUPERUSER LOGIN PASSWORD 'p'; CREATE SCHEMA app AUTHORIZATION u; CREATE DOMAIN app.d AS int;
    CREATE FUNCTION app.f(app.d) RETURNS text LANGUAGE plpgsql AS 'DECLARE c text; BEGIN GET DIAGNOSTICS c = PG_CONTEXT; RETURN c; END';
    CREATE VIEW v AS SELECT app.f(1); GRANT SELECT ON v TO u" || exit 2
OLTP=$OLTP U_OLTP=$U_OLTP BIN=$BIN C=$DIR/c timeout 90 python3 - <<'P'
import os, subprocess, sys, time
from wire import Client, query
E = os.environ
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
sessions = [Client(url, timeout=60) for url in (E["U_OLTP"], E["U_OLTP"].replace("//u:", "//boss:"))]
admin, idle = Client(E["OLTP"], timeout=60), Client(E["OLTP"], timeout=60, database="model")
answers = lambda: [it.ask(query(sql)) for it in sessions for sql in ("TABLE v", "SHOW is_superuser", "RESET ROLE; SHOW is_superuser")]
first = answers()
admin.ask(query("ALTER SCHEMA app RENAME TO other; ALTER DOMAIN other.d RENAME TO e; ALTER ROLE u SUPERUSER; ALTER ROLE boss NOSUPERUSER; GRANT u TO boss"))
assert answers() == first
subprocess.run([E["BIN"], "handover", "--dir", E["C"]], capture_output=True, check=True)
wrong = [f"{a} has become {b}" for a, b in zip(first, answers()) if a != b]
if "E:55006" not in admin.ask(query("CREATE DATABASE copy TEMPLATE model")): wrong.append("a template that is in use was copied")
if "C:CREATE DATABASE" not in idle.ask(query("CREATE DATABASE own TEMPLATE model")): wrong.append("a session cannot copy its own database")
for it in wrong: print("BAD:", it)
sys.exit(bool(wrong))
P
