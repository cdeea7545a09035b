-- Every place where a backend might keep something that it has worked out under a session's settings.
SET client_min_messages = error;
DROP SCHEMA IF EXISTS public, other, cents, whole CASCADE;
CREATE SCHEMA public;
ALTER ROLE visitor RESET ALL; ALTER ROLE postgres RESET ALL; ALTER DATABASE postgres RESET ALL;
CREATE EXTENSION pg_trgm;

-- The settings in play. The mark IMMUTABLE lets any cache keep the answer.
CREATE FUNCTION settings() RETURNS text IMMUTABLE LANGUAGE sql AS $$
    SELECT pg_catalog.concat_ws(' ', current_user, :settings) $$;

CREATE SCHEMA whole; CREATE TABLE whole.account AS SELECT 7::numeric(12, 0) AS balance;
CREATE SCHEMA cents; CREATE TABLE cents.account AS SELECT 8::numeric(12, 2) AS balance;
CREATE SCHEMA other; CREATE TABLE other.account AS SELECT 9::numeric(12, 1) AS balance;
CREATE TABLE account AS SELECT 6::numeric(12, 3) AS balance;
CREATE TYPE whole.mood AS ENUM ('sad', 'glad');
CREATE TYPE cents.mood AS ENUM ('glad', 'sad');
CREATE TYPE mood AS ENUM ('sad', 'fine', 'glad');

CREATE FUNCTION in_sql() RETURNS text STABLE LANGUAGE sql AS 'SELECT public.settings()';
CREATE FUNCTION in_expression() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN public.settings(); END';
CREATE FUNCTION in_query() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT public.settings() FROM account); END';
CREATE FUNCTION in_declaration() RETURNS text LANGUAGE plpgsql AS $$
    DECLARE :declaration
    BEGIN RETURN concat(amount, feeling < 'sad'); END $$;
CREATE FUNCTION in_names() RETURNS text LANGUAGE plpgsql AS $$
    DECLARE balance int := 1; BEGIN RETURN (SELECT balance FROM public.account); END $$;
-- The sixth plan is generic. It has printed its constants, and keeps no session since it has a parameter.
CREATE FUNCTION in_constants(it text = NULL) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
    FOR n IN 1..6 LOOP it = (SELECT ROW((1 / 3.0)::float8::text, 'ab'::bytea::text, quote_ident('a'), n)); END LOOP;
    RETURN it || (SELECT ROW(:constants))::text; END $$;
CREATE FUNCTION as_owner(probe text) RETURNS text SECURITY DEFINER LANGUAGE plpgsql AS $$
    DECLARE answer text; BEGIN EXECUTE probe INTO answer; RETURN answer; END $$;
ALTER FUNCTION as_owner OWNER TO other;

CREATE TYPE wrapped AS (said text);
CREATE FUNCTION wrap(n int) RETURNS wrapped LANGUAGE sql AS 'SELECT ROW(public.settings())::public.wrapped';
CREATE CAST (int AS wrapped) WITH FUNCTION wrap AS ASSIGNMENT;
CREATE FUNCTION in_cast(it wrapped[] = NULL) RETURNS text LANGUAGE plpgsql AS $$
    BEGIN SELECT ARRAY[1] INTO it; RETURN it; END $$;

CREATE FUNCTION say(what text) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RAISE WARNING ''%'', what; RETURN true; END';
CREATE DOMAIN checked AS int CHECK (say(settings() || (1 / 3.0)::float8::text || VALUE));
CREATE TABLE guarded AS SELECT 1 AS n;
ALTER TABLE guarded ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON guarded USING (say(settings()));
CREATE VIEW seen AS SELECT settings();
CREATE TABLE indexed (n text);
CREATE UNIQUE INDEX ON indexed ((n || settings() || (1 / 3.0)::float8::text));
CREATE TABLE parted (n text) PARTITION BY LIST ((n || settings()));
CREATE TABLE parent (n int PRIMARY KEY); INSERT INTO parent VALUES (1);
CREATE TABLE child (n int REFERENCES parent CHECK (say(settings())), said text DEFAULT settings(), triggered text);
CREATE FUNCTION in_trigger() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.triggered = public.settings(); RETURN NEW; END';
CREATE TRIGGER stamp BEFORE INSERT ON child FOR EACH ROW EXECUTE FUNCTION in_trigger();

GRANT ALL ON SCHEMA public, whole, cents, other TO PUBLIC;
GRANT ALL ON ALL TABLES IN SCHEMA public, whole, cents, other TO PUBLIC;
