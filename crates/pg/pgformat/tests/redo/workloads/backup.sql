-- During a base backup, the first change to a page after a checkpoint is logged as an image alone.
:fewer_images;
CREATE TABLE t (id serial PRIMARY KEY, note text, place point);
CREATE INDEX ON t USING gist (place);
INSERT INTO t (note, place) SELECT md5(i::text), point(i, i) FROM generate_series(1, 1000) i;
CREATE INDEX ON t (note);
VACUUM t;

SELECT pg_backup_start('test', fast => true);
UPDATE t SET note = note || note WHERE id % 10 = 0;
CHECKPOINT;
DELETE FROM t WHERE id BETWEEN 200 AND 700;
CHECKPOINT;
VACUUM (FREEZE) t;
CHECKPOINT;
SELECT FROM t WHERE id = 1 FOR UPDATE;
COPY t (note) FROM PROGRAM 'seq 1 1000';
CHECKPOINT;
DELETE FROM t WHERE id = 900;
SELECT FROM pg_backup_stop(wait_for_archive => false);
