-- With wal_log_hints, merely reading a page after a checkpoint can log its image.
CREATE TABLE t AS SELECT generate_series(1, 1000) id;
CHECKPOINT;
SELECT count(*) FROM t;
UPDATE t SET id = -id WHERE id % 10 = 0;
