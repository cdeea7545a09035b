-- What 7f11d97 was given to write the lake beside this, of which only the files of client are kept.
CREATE EXTENSION citext;
CREATE TABLE client (n int, id uuid, segment char(10), total numeric, fee money, email citext, note text);
ALTER TABLE client ALTER note SET STORAGE EXTERNAL;
INSERT INTO client
SELECT n, md5(n::text)::uuid, (ARRAY['RETAIL', 'TRADE'])[n % 2 + 1], round(n * 12.125, n % 4), n * 12.5, 'A' || n,
    CASE n % 100 WHEN 0 THEN repeat(md5(n::text), 200) END
FROM generate_series(1, 1000) n;
CREATE TABLE account AS SELECT generate_series(1, 1000) AS n;
CREATE TABLE plain AS TABLE account;
CREATE TABLE parted (k int, total numeric) PARTITION BY LIST (k);
CREATE TABLE one PARTITION OF parted FOR VALUES IN (1);
CREATE TABLE two PARTITION OF parted FOR VALUES IN (2);
INSERT INTO parted VALUES (1, 900), (2, 12000.125);
-- tidemark checkpoint --compact
ALTER TABLE account ADD plan text NOT NULL DEFAULT 'free';
DELETE FROM client WHERE n = 7;
-- tidemark checkpoint
