:fewer_images;

-- So many ranges that the range map grows into pages that hold summaries.
CREATE TABLE t (id int, note text, pad char(500)) WITH (fillfactor = 10);
INSERT INTO t SELECT i, md5(i::text), '' FROM generate_series(1, 500) i;
CREATE INDEX ranges ON t USING brin (id, note) WITH (pages_per_range = 1);
INSERT INTO t SELECT i, md5(i::text), '' FROM generate_series(501, 1500) i;
SELECT brin_summarize_new_values('ranges');

-- Summaries widen in place, or grow until they must move.
UPDATE t SET id = -id WHERE id % 20 = 0;
UPDATE t SET note = repeat('z', 200) WHERE id % 10 = 1;
SELECT brin_desummarize_range('ranges', 7);
CREATE INDEX ON t (id);
