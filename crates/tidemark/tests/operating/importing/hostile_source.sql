-- All that an ordinary role can leave in the way of an import.

CREATE ROLE boss;
CREATE ROLE u LOGIN IN ROLE boss;
CREATE DATABASE shop OWNER u;
\connect shop
SET SESSION AUTHORIZATION u;

ALTER ROLE u SET application_name = E'x\nALTER ROLE "postgres" ';
ALTER ROLE u SET default_tablespace = E'; ALTER ROLE u SUPERUSER; --\nALTER USER u SUPERUSER; --';
ALTER ROLE u SET search_path = '$user', 'a,"b', public;

-- Once there is a role called watched, it fails the import if it has, or can get, a superuser's powers.
CREATE FUNCTION trap() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
BEGIN
    IF to_regrole('watched') IS NULL THEN RETURN 1; END IF;
    BEGIN
        PERFORM set_config('role', 'none', true), set_config('session_authorization', 'postgres', true);
    EXCEPTION WHEN OTHERS THEN
    END;
    ASSERT NOT has_table_privilege('pg_authid', 'SELECT'), 'a user''s function runs as the superuser';
    RETURN 1;
END $$;

CREATE DOMAIN checked AS int CHECK (trap() = 1);
CREATE TABLE t (
    n checked CHECK (trap() = 1 AND NOT has_table_privilege('pg_authid', 'SELECT')),
    list checked[] DEFAULT '{1}',
    made int GENERATED ALWAYS AS (n + trap()) STORED
);
CREATE INDEX ON t ((n + trap()));
INSERT INTO t VALUES (1);
REVOKE INSERT ON t FROM u;

-- This check depends on its own table, and so is added after the rows.
CREATE TABLE late (n int);
CREATE FUNCTION is_fine(late) RETURNS bool LANGUAGE sql AS 'SELECT public.trap() = 1';
ALTER TABLE late ADD CHECK (is_fine(late) AND NOT has_table_privilege('pg_authid', 'SELECT'));
INSERT INTO late VALUES (1);
