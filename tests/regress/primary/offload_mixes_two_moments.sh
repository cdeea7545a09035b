#!/bin/bash
# Bug: W470
# State: mended
# Cases: PG=15, PG=18
# Promised: where the answer could differ, the primary runs an offloaded query.
# What happened: an INSERT's rows came from a later moment than its stable functions read. The control: the same without the setting.
. "$(dirname "$0")/../lib.sh"
up --postgres "${PG:-15}" --pageserver-memory 2GB --query-memory 1GB
q "$OLTP" <<'SQL' || exit 2
CREATE TABLE counter AS SELECT 0 AS n;
CREATE FUNCTION counted() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT n FROM counter); END';
CREATE TABLE seen (key int PRIMARY KEY, n int, again int DEFAULT counted());
SQL
yes 'UPDATE counter SET n = n + 1;' | q "$OLTP" & WRITER=$!
also_stop() { kill $WRITER; }
while read -r statement; do
    for offload in off on; do
        torn=$({ echo "SET tidemark.offload = $offload; SET client_min_messages = warning;"
                 for _ in {1..20}; do echo "TRUNCATE seen; INSERT INTO seen VALUES (0, 0, 0); $statement;"; done; } | q "$OLTP") || exit 2
        [[ $torn != *t* ]] || { [ $offload = on ] || exit 2; bad "$statement"; }
    done
done <<'SQL'
INSERT INTO seen SELECT 1, n FROM counter RETURNING n <> again
INSERT INTO seen SELECT 1, n, 0 FROM counter RETURNING n <> counted()
INSERT INTO seen SELECT 0, n, 0 FROM counter ON CONFLICT (key) DO UPDATE SET n = excluded.n, again = counted() RETURNING n <> again
SQL
exit $FAILED
