-- A cursor must not see what its own transaction writes later. That rests on command ids, which the
-- log lacks, so it fails if a page comes back without them while its writer still runs.
CREATE TABLE drafts (id int, version int, pad char(200));
CREATE TABLE ballast AS SELECT i, ''::char(500) pad FROM generate_series(1, 600) i;
ALTER TABLE ballast SET (fillfactor = 10);
VACUUM FULL ballast;

-- ROUND
BEGIN;
DELETE FROM drafts;
INSERT INTO drafts SELECT i, 1, '' FROM generate_series(1, 500) i;
DECLARE first CURSOR FOR SELECT expect(count(*) = 500 AND sum(version) = 500, 'the first is as it was') FROM drafts;
UPDATE drafts SET version = 2 WHERE id <= 250;
SAVEPOINT undone;
DELETE FROM drafts WHERE id % 2 = 0;
ROLLBACK TO undone;
DECLARE second CURSOR FOR SELECT expect(count(*) = 500 AND sum(version) = 750, 'the second is as it was') FROM drafts;
INSERT INTO drafts SELECT i, 3, '' FROM generate_series(501, 1000) i;
DELETE FROM drafts WHERE id <= 100;
-- An update goes through all of the buffers, where a scan would keep to a small ring.
UPDATE ballast SET i = -i;
UPDATE ballast SET i = -i;
FETCH first;
FETCH second;
COMMIT;
VACUUM drafts, ballast;

-- CHECK
SELECT expect((count(*), sum(version)) = (900, 2050) OR count(*) = 0 AND :round = 0, 'drafts are whole') FROM drafts;
