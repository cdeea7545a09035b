#!/bin/bash
# Bug: S721
# State: mended
# Promised (docs/security.md): the rules of --hba-file apply "to new logins at every SQL port and the Iceberg catalog", and
# (docs/deploying.md) "status names the nodes that lack them".
# What happens: a machine with a query node and a read replica is lost. One is moved and the other removed. Later a role is shut out by
# --hba-file. The machine boots, and both nodes admit that role and give it rows from after the change. "status" says that all is well.
# The control: every node of the layout refuses the role.
. "$(dirname "$0")/../lib.sh"
BIN=$BIN DIR=$DIR PYTHONPATH=$HERE/lib "$PY" - <<'PYTHON'
from deployment import *
REST = {2: "gateway-1 primary-1 store-1", 3: "safekeeper-1 pageserver-1", 4: "safekeeper-2", 5: "safekeeper-3"}
found(REST | {8: "query-1 read-replica-1"})
oltp = status()["oltp_url"]
sql(oltp, "CREATE ROLE u LOGIN PASSWORD 'p'; CREATE TABLE t AS SELECT 'before' a; GRANT SELECT ON t TO u")
read = lambda at: ask(f"postgresql://u:p@127.0.0.{at}/postgres", "SELECT string_agg(a, ', ' ORDER BY a DESC) FROM t")
OLD = {"query node": "8:7402", "read replica": "8:7490"}
expect("the role reads on both", 30, lambda: all(read(at) == [("before",)] for at in OLD.values()))

lose(8)
install(REST | {9: "query-1"})
expect("all is well", 60, is_well)
(DIR / "pg_hba.conf").write_text("host all u all reject\nhost all all all scram-sha-256\n")
install(REST | {9: "query-1"}, options=["--hba-file", DIR / "pg_hba.conf"])
expect("every node of the layout refuses it", 30, lambda: is_well() and all("pg_hba.conf" in read(at) for at in ("2:7400", "2:7494", "9:7402")))
sql(oltp, "INSERT INTO t VALUES ('after it was shut out')")

boot(8)
admits = lambda: {node: got for node, at in OLD.items() if isinstance(got := read(at), list)}
if admitted := wait(25, admits): end(1, f"BAD: the old machine gave the role {admitted}")
is_named = lambda: all(f"127.0.0.{at}" in str(status()["problems"]) for at in OLD.values())
wait(60, is_named) or end(1, "BAD: status does not name both")
show()
lose(8)
expect("all is well again", 60, is_well)
end(0)
PYTHON
