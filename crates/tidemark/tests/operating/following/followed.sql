-- A source that is followed by a role with only what a managed service grants.
CREATE ROLE app;
CREATE ROLE mover LOGIN REPLICATION PASSWORD 'the-sources-password' IN ROLE app;
CREATE DATABASE shop OWNER app;
ALTER DATABASE shop SET DateStyle = 'SQL, DMY';
ALTER DATABASE shop SET extra_float_digits = 0;
ALTER DATABASE shop SET synchronous_commit = off;
\connect shop
CREATE EXTENSION ltree;
CREATE FUNCTION quoted(text) RETURNS json LANGUAGE sql IMMUTABLE RETURN to_json($1);
CREATE CAST (text AS json) WITH FUNCTION quoted;
SET ROLE app;
CREATE TYPE mood AS ENUM ('glad', 'sad');
CREATE TYPE pair AS (a int, b text);
CREATE TABLE item (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, gone int, n int, long text,
                   twice int GENERATED ALWAYS AS (2 * n) STORED);
ALTER TABLE item DROP gone, ADD is_paid bool DEFAULT false;
CREATE TABLE event (note json, is_new bool);
ALTER TABLE event REPLICA IDENTITY FULL;
CREATE TABLE cart (id int PRIMARY KEY, item int REFERENCES item ON DELETE CASCADE ON UPDATE CASCADE) PARTITION BY RANGE (id);
CREATE TABLE cart_below PARTITION OF cart FOR VALUES FROM (MINVALUE) TO (0);
CREATE TABLE cart_above PARTITION OF cart DEFAULT;
CREATE TABLE "it's ""odd"" $$ 100%" (found ltree NOT NULL CONSTRAINT odd_key UNIQUE, "a b" char(3), bits bit(2), mood mood,
                                     pair pair, list text[], day date, ratio float8, bytes bytea);
ALTER TABLE "it's ""odd"" $$ 100%" REPLICA IDENTITY USING INDEX odd_key;
CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
CREATE TABLE code (s text COLLATE caseless NOT NULL);
CREATE UNIQUE INDEX exact ON code (s COLLATE "C");
ALTER TABLE code REPLICA IDENTITY USING INDEX exact;
CREATE VIEW odd AS TABLE "it's ""odd"" $$ 100%";
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS
    $$ BEGIN INSERT INTO public.event VALUES (to_json(E'it''s \\ :n\n'::text), NULL), ('1', true); RETURN NULL; END $$;
CREATE TRIGGER note AFTER INSERT ON item FOR EACH ROW EXECUTE FUNCTION note();
-- It fails wherever it runs with more than its owner's rights.
ALTER TABLE event ADD CHECK (current_user = 'app');
