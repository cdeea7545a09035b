-- Their locks would make the checks wait.
SELECT format('COMMIT PREPARED %L', gid) FROM pg_prepared_xacts JOIN promised ON gid = 'reserve ' || round \gexec
SELECT format('ROLLBACK PREPARED %L', gid) FROM pg_prepared_xacts WHERE gid LIKE 'reserve %' \gexec

CREATE EXTENSION IF NOT EXISTS pg_visibility;
SELECT
    expect(NOT EXISTS (SELECT FROM pg_check_visible(oid)), relname || ' has no row that its map wrongly calls visible'),
    expect(NOT EXISTS (SELECT FROM pg_check_frozen(oid)), relname || ' has no row that its map wrongly calls frozen'),
    expect(NOT EXISTS (SELECT FROM pg_visibility(oid) WHERE all_visible AND NOT pd_all_visible),
        relname || ' has no page that disagrees with its map')
FROM pg_class WHERE relkind IN ('r', 'm', 't') AND relpersistence <> 't';
