-- A database with a little of all that an import must carry.

CREATE ROLE clerks;
CREATE ROLE ann LOGIN PASSWORD 'of ann' IN ROLE clerks;
CREATE DATABASE "my shop" OWNER ann;
ALTER DATABASE "my shop" SET DateStyle = 'SQL, DMY';
ALTER DATABASE "my shop" SET extra_float_digits = -3;
\connect "my shop"

CREATE EXTENSION citext;
CREATE SCHEMA "Odd.schema";
CREATE TYPE mood AS ENUM ('sad', 'glad');
CREATE TABLE customer (id serial PRIMARY KEY, gone int, name citext UNIQUE, mood mood, since date, score float8);
ALTER TABLE customer DROP gone;
INSERT INTO customer (name, mood, since, score)
SELECT E'tab\t\\.\nline é ' || n, 'glad', date '2020-01-02' + n, 1.0 / n FROM generate_series(1, 1000) n;
GRANT SELECT (id, name) ON customer TO clerks;

CREATE TABLE sale (
    id bigint GENERATED ALWAYS AS IDENTITY,
    customer int REFERENCES customer,
    amount numeric,
    doubled numeric GENERATED ALWAYS AS (amount * 2) STORED
) PARTITION BY HASH (id);
CREATE TABLE sale_0 PARTITION OF sale FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE sale_1 PARTITION OF sale FOR VALUES WITH (MODULUS 2, REMAINDER 1);
INSERT INTO sale (customer, amount) SELECT 1 + n % 1000, n / 7.0 FROM generate_series(1, 20000) n;
CREATE MATERIALIZED VIEW takings AS SELECT customer, sum(amount) FROM sale GROUP BY 1;

-- Mostly empty pages, so that it is cheap and yet takes several pieces.
CREATE TABLE "Odd.schema"."wide ""one"" *" (n int, filler char(500)) WITH (fillfactor = 10);
INSERT INTO "Odd.schema"."wide ""one"" *" SELECT n, n FROM generate_series(1, 17000) n;

CREATE TABLE parent (body bytea);
CREATE TABLE heir (note xml) INHERITS (parent);
INSERT INTO parent VALUES (decode(repeat(md5('x'), 100000), 'hex'));
INSERT INTO heir VALUES ('', 'not <b>a</b> document');
CREATE TABLE bare ();
INSERT INTO bare DEFAULT VALUES;
SELECT lo_from_bytea(77777, 'a large object');

-- A writer keeps these two equal. Its trigger must not fire on the copy.
CREATE TABLE debit (n int);
CREATE TABLE credit (n int);
CREATE FUNCTION balance() RETURNS trigger LANGUAGE plpgsql
    AS $$ BEGIN INSERT INTO public.credit VALUES (NEW.n); RETURN NEW; END $$;
CREATE TRIGGER balance BEFORE INSERT ON debit FOR EACH ROW EXECUTE FUNCTION balance();
INSERT INTO debit VALUES (0);
