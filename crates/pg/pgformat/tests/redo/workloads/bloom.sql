-- An extension's index type, which logs generic records.
CREATE EXTENSION bloom;
CREATE TABLE t (a int, b int);
INSERT INTO t SELECT i, i % 7 FROM generate_series(1, 300) i;
CREATE INDEX ON t USING bloom (a, b);
INSERT INTO t SELECT i, i % 7 FROM generate_series(301, 1200) i;
DELETE FROM t WHERE a < 600 OR b = 3;
VACUUM t;
INSERT INTO t SELECT i, i % 7 FROM generate_series(1, 200) i;
CREATE INDEX ON t (a);
