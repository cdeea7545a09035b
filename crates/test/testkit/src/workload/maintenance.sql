-- Vacuums and concurrent index builds on the table that the index activity is changing. A
-- concurrent GIN build is the hard case for eviction: it has no transaction id, and logs its pages
-- only at its end.
CREATE INDEX things_words ON things USING gin (words);

-- ROUND
SELECT format('DROP INDEX %s', indexrelid::regclass) FROM pg_index
    WHERE indrelid = 'things'::regclass AND NOT indisvalid \gexec
REINDEX INDEX CONCURRENTLY things_words;
SELECT (ARRAY['pkey', 'btree', 'hash', 'gist', 'spgist', 'brin', 'bloom'])[1 + :round % 7] AS other,
    (:round % 2 = 0)::text AS freeze \gset
SELECT 'REINDEX INDEX CONCURRENTLY things_' || :'other' WHERE :round % 3 = 2 \gexec
VACUUM (FREEZE :freeze, ANALYZE) things;

-- CHECK
BEGIN ISOLATION LEVEL REPEATABLE READ;
SELECT expect_index_agrees('things_words', format('SELECT id FROM things WHERE words @> %L', ARRAY[word]))
    FROM unnest(ARRAY['all', up_to(20)::text]) word;
COMMIT;
