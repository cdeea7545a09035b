CREATE TABLE progress (name text PRIMARY KEY, rounds int NOT NULL DEFAULT 0);

CREATE FUNCTION expect(holds bool, what text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF holds IS NOT TRUE THEN
        RAISE 'expected that %', what;
    END IF;
END $$;

CREATE FUNCTION up_to(bound int) RETURNS int LANGUAGE sql AS 'SELECT floor(random() * bound)::int';

-- Text that does not compress.
CREATE FUNCTION noise(bytes int) RETURNS text LANGUAGE sql AS $$
    SELECT string_agg(md5(random()::text), '') FROM generate_series(1, bytes / 32)
$$;

-- Runs a query through an index and without any. The caller holds one snapshot over both.
CREATE FUNCTION expect_index_agrees(plan_node text, query text) RETURNS void LANGUAGE plpgsql
    SET enable_seqscan = off SET enable_indexscan = on SET enable_bitmapscan = on SET jit = off AS $$
DECLARE
    summary text := format('SELECT count(*) || md5(concat(array_agg(q ORDER BY q))) FROM (%s) q', query);
    plan text;
    indexed text;
    scanned text;
BEGIN
    PERFORM set_config('enable_bitmapscan', (plan_node NOT LIKE 'Index Only%')::text, true);
    EXECUTE 'EXPLAIN (FORMAT yaml) ' || summary INTO plan;
    PERFORM expect(plan LIKE '%' || plan_node || '%', format('%s is in the plan %s', plan_node, plan));
    EXECUTE summary INTO indexed;
    SET LOCAL enable_seqscan = on;
    SET LOCAL enable_indexscan = off;
    SET LOCAL enable_bitmapscan = off;
    EXECUTE summary INTO scanned;
    PERFORM expect(indexed = scanned, format('%s is %s, not %s', query, scanned, indexed));
END $$;
