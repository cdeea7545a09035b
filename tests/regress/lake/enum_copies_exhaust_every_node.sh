#!/bin/bash
# Bug: C14
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# docs/promises.md: "A pageserver and a query node each keep to one limit on memory", and one role's trouble stays its own.
# Every object that names an enum gets its own copy of the labels, and objects of under 64 kB have no common limit. So
# 5,000 tiny functions (1 MB of pg_proc), from a role that may only create in its own schema, are a gigabyte in every catalog.
# Then another role's table is neither fresh nor published, also after a restart. FUNCTIONS=5 is the control.
up --pageserver-memory 2GB --query-memory 2GB; role
q "$OLTP" -c "CREATE SCHEMA mine AUTHORIZATION u" -c "CREATE TABLE bystander (id int)" || exit 2
q "$U_OLTP" -c "DO \$\$ BEGIN EXECUTE (SELECT format('CREATE TYPE mine.code AS ENUM (%s)', string_agg(quote_literal(to_hex(g)), ','))
                                       FROM generate_series(1, 2900) g); END \$\$" || exit 2
q "$U_OLTP" -c "DO \$\$ BEGIN FOR i IN 1..${FUNCTIONS:-5000} LOOP
    EXECUTE format('CREATE FUNCTION mine.f%s(mine.code) RETURNS int LANGUAGE sql AS ''SELECT 1''', i); END LOOP; END \$\$"
watch 15 3500
q "$OLTP" -c "INSERT INTO bystander SELECT generate_series(1, 1000)" || bad "another role cannot write"
check() {
    timeout 60 "$BIN" checkpoint --dir "$DIR/c" >"$DIR/checkpoint" 2>&1 & local checkpoint=$!
    answer=$(timeout 70 psql -XqAt "$OLAP" -c "SET tidemark.max_wait = '60s'" -c "SELECT count(*) FROM bystander" 2>&1)
    [ "$answer" = 1000 ] || bad "$1, another role's table cannot be read: ${answer:0:250}"
    wait $checkpoint && ! grep -q "bystander" "$DIR/checkpoint" || bad "$1, it is not published: $(tail -n 2 "$DIR/checkpoint" | cut -c1-250)"
    for node in pageserver-1 pageserver-2 query-1; do
        mb=$(st "sum(int(line.split()[1]) for pid in n['$node']['pids'][:1] for child in [str(pid)] + [c for t in __import__('glob').glob('/proc/%d/task/*/children' % pid)
                 for c in open(t).read().split()] for line in open('/proc/%s/status' % child) if line.startswith('VmRSS')) // 1000")
        [ "$mb" -le 2000 ] && echo "$node has $mb MB" || bad "$node and its children have $mb MB of their 2000"
    done; }
check "at first"
[ $FAILED = 0 ] || { tm down >/dev/null 2>&1; timeout 60 "$BIN" up --detach --dir "$DIR/c" >/dev/null 2>&1; check "after a restart"; }
exit $FAILED
