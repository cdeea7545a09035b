-- What `--wide` adds. `churn` is a subject whose files, large and small, all lose rows.
CREATE TABLE churn AS SELECT i AS id, (i * 37 % 101)::bigint AS v, nullif(i % 11, 3) AS g FROM generate_series(1, 20000) i;
CREATE TABLE few AS SELECT i AS id, i * 7 % 13 AS v, nullif(i % 4, 2) AS g FROM generate_series(1, 40) i;

-- A migration changes the version, the column's scale and `release()` together. `rounded()` is never replaced.
CREATE TABLE account AS SELECT 0 AS version, 0::numeric(12, 0) AS balance;
CREATE FUNCTION rounded() RETURNS int LANGUAGE plpgsql AS $$ DECLARE b account.balance%TYPE := 1.111111; BEGIN RETURN scale(b); END $$;
CREATE FUNCTION release() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 0; END $$;
