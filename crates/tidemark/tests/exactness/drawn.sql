-- Values that PostgreSQL itself makes. It runs after values.sql, whose samples are the seeds.
--
-- Each type has a pool. Functions, casts and modifiers are taken from the catalogs and tried on what
-- the pools hold, and whatever comes out joins its pool. The pools are not logged: `deal` copies them
-- into the tables that are compared.

CREATE SCHEMA draw;
SET search_path = draw, public;
SET client_min_messages = error;

CREATE UNLOGGED TABLE pools (type regtype PRIMARY KEY, name text, is_compared boolean);

CREATE PROCEDURE open_pool(ty regtype, is_compared boolean) LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO draw.pools VALUES (ty, 'pool_' || ty::oid, is_compared) ON CONFLICT DO NOTHING;
    EXECUTE format('CREATE UNLOGGED TABLE IF NOT EXISTS draw.pool_%s (n serial, v %s, hash text UNIQUE)',
        ty::oid, format_type(ty, -1));
END $$;

-- Adds what a query gives. It must be short, and PostgreSQL must print it as UTF-8.
CREATE FUNCTION keep(ty regtype, query text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    -- A "char" of 0 becomes a text with a zero byte, which the analytic endpoint refuses to read.
    IF ty = 'character'::regtype THEN
        query := format('SELECT v FROM (%s) _ (v) WHERE position(''\x00'' IN bpcharsend(v)) = 0', query);
    END IF;
    EXECUTE format('INSERT INTO draw.pool_%s (v, hash)
        SELECT v, md5(record_send(ROW(v))) FROM (%s OFFSET 0) _ (v) WHERE length(convert_to(ROW(v)::text, ''UTF8'')) BETWEEN 3 AND 3000
        ON CONFLICT DO NOTHING', ty::oid, query);
EXCEPTION WHEN OTHERS THEN NULL;
END $$;

-- Half the time it is one of the first, which are the edges.
CREATE FUNCTION any_of(ty regtype) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    size int;
BEGIN
    EXECUTE format('SELECT count(*) FROM draw.pool_%s', ty::oid) INTO size;
    RETURN format('(SELECT v FROM draw.pool_%s OFFSET %s LIMIT 1)',
        ty::oid, floor(random() * CASE WHEN random() < 0.5 THEN least(size, 14) ELSE size END));
END $$;

DO $$
DECLARE
    seed record;
BEGIN
    FOR seed IN
        SELECT attrelid::regclass AS source, attname, atttypid::regtype AS ty FROM pg_attribute
        JOIN pg_class c ON c.oid = attrelid WHERE relname LIKE 'of\_%' AND relkind = 'r' AND attname IN ('value', 'box')
        ORDER BY relname
    LOOP
        CALL open_pool(seed.ty, true);
        PERFORM keep(seed.ty, format('SELECT %I FROM %s', seed.attname, seed.source));
    END LOOP;
END $$;

-- Arguments that mean something to some function. Of other texts, few would get past its checks.
SELECT keep('text', $$SELECT unnest('{UTC+20,UTC-167,Asia/Kolkata,year,century,epoch,microseconds,hex,UTF8}'::text[])$$);
SELECT keep('integer', 'SELECT unnest(ARRAY[1, -1, 2, 7, 31, 100, 255, 294276, -4713])');
SELECT keep('double precision', 'SELECT unnest(ARRAY[1, -1, 0.5, 59.9999999, 1e9, -1e14]::float8[])');
SELECT keep('interval', $$SELECT unnest('{100 hours,-100 hours,500000 hours,1 microsecond,1 day}'::interval[])$$);
SELECT keep('time', $$SELECT '23:59:59.999999'::time$$);
CALL open_pool('int2vector', false);
SELECT keep('int2vector', $$SELECT unnest(ARRAY['', '1 2'])::int2vector$$);
SELECT keep('smallint[]', $$SELECT unnest(ARRAY['', '1 2'])::int2vector::smallint[]$$);

-- What a polymorphic parameter is, if the element is of this type.
CREATE FUNCTION instance(parameter regtype, element regtype) RETURNS regtype LANGUAGE sql AS $$
    SELECT CASE
        WHEN parameter::text ~ '^any.*nonarray$' THEN element
        WHEN parameter::text ~ '^any.*array$' THEN (SELECT typarray::regtype FROM pg_type WHERE oid = element)
        WHEN parameter::text ~ '^any.*multirange$' THEN (SELECT min(rngmultitypid)::regtype FROM pg_range WHERE rngsubtype = element)
        WHEN parameter::text ~ '^any.*range$' THEN (SELECT min(rngtypid)::regtype FROM pg_range WHERE rngsubtype = element)
        WHEN parameter::text ~ '^"?any' THEN element
        ELSE parameter
    END $$;

-- Operators and most casts are these functions too. A boolean has no value that the seeds lack.
CREATE VIEW functions AS
SELECT oid FROM pg_proc
WHERE pronamespace = 'pg_catalog'::regnamespace AND prokind = 'f' AND provolatile <> 'v' AND pronargs > 0
    AND NOT proretset AND prorettype <> 'boolean'::regtype AND proname !~ '^pg_(?!lsn)|_to_xml|hash|cmp$'
    AND NOT EXISTS (SELECT FROM unnest(proargtypes::oid[] || prorettype) ty
        WHERE ty NOT IN (SELECT type FROM pools) AND ty::regtype::text !~ '^"?any');

CREATE PROCEDURE try_function(function oid, tries int) LANGUAGE plpgsql AS $$
DECLARE
    f pg_proc := (SELECT p FROM pg_proc p WHERE oid = function);
    element regtype;
    arguments text;
BEGIN
    FOR try IN 1..tries LOOP
        element := (SELECT type FROM draw.pools WHERE type::text !~ '\[' ORDER BY random() LIMIT 1);
        IF f.proargtypes::regtype[]::text ~ 'range' THEN
            element := (SELECT rngsubtype FROM pg_range ORDER BY random() LIMIT 1);
        END IF;
        BEGIN
            arguments := (SELECT string_agg(draw.any_of(draw.instance(ty, element)), ', ' ORDER BY n)
                FROM unnest(f.proargtypes::oid[]) WITH ORDINALITY _ (ty, n));
            PERFORM draw.keep(draw.instance(f.prorettype, element), format('SELECT pg_catalog.%I(%s)', f.proname, arguments));
        EXCEPTION WHEN OTHERS THEN NULL;
        END;
    END LOOP;
-- Some arguments ask for gigabytes, or hours.
EXCEPTION WHEN query_canceled THEN NULL;
END $$;

-- Each type that takes a modifier, with each of these that it accepts.
CREATE UNLOGGED TABLE modified AS
SELECT type, name, typname || modifier AS declared FROM pools JOIN pg_type ON oid = type,
    unnest('{(0),(1),(5),"(5,2)","(38,10)","(3,-2)"," year"," day to minute"," second(1)"}'::text[]) modifier
WHERE typmodin <> 0 AND typcategory <> 'A';

CREATE PROCEDURE try_casts(tries int) LANGUAGE plpgsql AS $$
DECLARE
    it record;
BEGIN
    FOR it IN
        SELECT castsource::regtype AS source, casttarget::regtype AS target, format_type(casttarget, -1) AS declared
        FROM pg_cast WHERE ARRAY[castsource, casttarget] <@ (SELECT array_agg(type::oid) FROM draw.pools)
        UNION ALL SELECT type, type, declared FROM draw.modified
    LOOP
        PERFORM draw.keep(it.target, format('SELECT v::%s FROM draw.pool_%s WHERE n <= 14', it.declared, it.source::oid));
        PERFORM draw.keep(it.target, format('SELECT %s::%s', draw.any_of(it.source), it.declared))
        FROM generate_series(1, tries);
    END LOOP;
END $$;

-- Each compared table, and how a pool's rows enter it.
CREATE UNLOGGED TABLE deals (statement text);

-- A table for each type. It has the value alone, in arrays, in a domain, in a composite and in ranges,
-- and as the missing value of a column of a row that a trigger has stored.
CREATE PROCEDURE lay_out() LANGUAGE plpgsql AS $outer$
DECLARE
    pool record;
    columns text;
    parts text;
BEGIN
    FOR pool IN SELECT type, format_type(type, -1) AS declared, name, replace(name, 'pool', 'drawn') AS t,
        (SELECT typarray FROM pg_type WHERE oid = type) AS array_type
        FROM draw.pools WHERE is_compared AND type::text !~ '\['
    LOOP
        EXECUTE format('CREATE DOMAIN public.%1$s_one AS %2$s; CREATE TYPE public.%1$s_row AS (gone int, v %2$s)', pool.t, pool.declared);
        columns := format('v %2$s, one %1$s_one, r %1$s_row, rs %1$s_row[]', pool.t, pool.declared);
        parts := format('v, v, r, ARRAY[r, NULL]');
        IF pool.type <> 'box'::regtype THEN
            EXECUTE format('CREATE DOMAIN public.%1$s_many AS %2$s[]; CREATE TYPE public.%1$s_rows AS (vs %2$s[], r %1$s_row)', pool.t, pool.declared);
            columns := columns || format(', made %2$s[], list %2$s[], shifted %2$s[], lists %1$s_many[], deep %1$s_rows, grid %1$s_rows[]', pool.t, pool.declared);
            parts := parts || format(', made, ARRAY[v, NULL], array_fill(v, ''{1,2}'', ''{0,-7}''),
                ARRAY[ARRAY[v]::%1$s_many, made::%1$s_many], ROW(made, r)::%1$s_rows,
                array_fill(ROW(made, r)::%1$s_rows, ''{1,1}'')', pool.t);
        END IF;
        BEGIN
            EXECUTE format('CREATE TYPE public.%1$s_span AS RANGE (subtype = %2$s, multirange_type_name = public.%1$s_spans)', pool.t, pool.declared);
            EXECUTE format('SELECT %1$s_spans(%1$s_span(v, v, ''[]'')) FROM draw.%2$s', pool.t, pool.name);
            columns := columns || format(', span %1$s_span, spans %1$s_spans', pool.t);
            parts := parts || format(', %1$s_span(v, NULL), %1$s_spans(%1$s_span(v, v, ''[]''))', pool.t);
        EXCEPTION WHEN OTHERS THEN NULL; -- It has no order.
        END;
        EXECUTE format('CREATE TABLE public.%s (n int, %s)', pool.t, columns);
        INSERT INTO draw.deals VALUES (format('INSERT INTO public.%1$s SELECT n, %2$s
            FROM (SELECT row_number() OVER () n, v, ROW(1, v)::%1$s_row r FROM draw.%3$s) _ FULL JOIN (%4$s) a USING (n) WHERE n %% $2 = $1',
            pool.t, parts, pool.name, CASE WHEN pool.array_type IN (SELECT type FROM draw.pools)
                THEN 'SELECT row_number() OVER () n, v made FROM draw.pool_' || pool.array_type
                ELSE format('SELECT 1::bigint n, NULL::%s[] made', pool.declared) END));
    END LOOP;

    FOR pool IN SELECT *, row_number() OVER () AS number FROM draw.modified LOOP
        BEGIN
            EXECUTE format('CREATE TABLE public.modified_%s (n int, v %2$s, vs %2$s[])', pool.number, pool.declared);
            INSERT INTO draw.deals VALUES (format($deal$DO $do$ DECLARE it record; BEGIN
                FOR it IN SELECT n, v FROM draw.%2$s WHERE n %% $2 = $1 AND (n < 30 OR random() < 0.1) LOOP BEGIN
                    INSERT INTO public.modified_%1$s VALUES (it.n, it.v, ARRAY[it.v]);
                EXCEPTION WHEN OTHERS THEN NULL; END; END LOOP; END $do$ $deal$, pool.number, pool.name));
        EXCEPTION WHEN OTHERS THEN NULL; -- It does not take this modifier.
        END;
    END LOOP;

    CREATE TABLE public.aging (n int);
    CREATE TABLE public.audit ();
    CREATE FUNCTION public.audit() RETURNS trigger LANGUAGE plpgsql AS
        $$ BEGIN INSERT INTO public.audit VALUES (OLD, ARRAY[OLD]); RETURN NULL; END $$;
    CREATE TRIGGER audit AFTER DELETE ON public.aging FOR EACH ROW EXECUTE FUNCTION public.audit();
    FOR pool IN SELECT type, name FROM draw.pools WHERE is_compared AND type::text !~ '\[|price' LOOP
        INSERT INTO public.aging (n) VALUES (pool.type::oid::int);
        EXECUTE format('CREATE FUNCTION draw.default_%1$s() RETURNS %2$s LANGUAGE sql STABLE AS $$ SELECT %3$s $$;
            ALTER TABLE public.aging ADD %1$s %2$s DEFAULT draw.default_%1$s()', pool.name, format_type(pool.type, -1), draw.any_of(pool.type));
    END LOOP;
    -- PostgreSQL adds a column with a default only while no other table has the row type.
    ALTER TABLE public.audit ADD old public.aging, ADD olds public.aging[];
    INSERT INTO draw.deals VALUES ('DELETE FROM public.aging WHERE n % ($2 * 2) = $1');
END $outer$;

-- One part of so many.
CREATE PROCEDURE deal(part int, parts int) LANGUAGE plpgsql AS $$
DECLARE
    it text;
BEGIN
    FOR it IN SELECT statement FROM draw.deals LOOP
        EXECUTE replace(replace(it, '$1', part::text), '$2', parts::text);
    END LOOP;
END $$;

-- Changes of meaning that touch no page.
CREATE PROCEDURE alter_all() LANGUAGE plpgsql AS $$
DECLARE
    it record;
BEGIN
    FOR it IN SELECT oid::regtype AS name FROM pg_type WHERE typname ~ '^drawn_\d+_row$' LOOP
        EXECUTE format('ALTER TYPE %s DROP ATTRIBUTE gone, ADD ATTRIBUTE late text', it.name);
    END LOOP;
    FOR it IN SELECT attrelid::regclass AS name, format_type(atttypid, -1) AS plain FROM pg_attribute
        WHERE attrelid::regclass::text ~ '^modified_' AND attname = 'v'
    LOOP
        EXECUTE format('ALTER TABLE %s ALTER v TYPE %s', it.name, it.plain);
    END LOOP;
    ALTER TYPE public.mood RENAME VALUE 'sad' TO '{"sad", (so)}';
    -- This forgets the missing values, also for the rows that the trigger has stored.
    CREATE INDEX aging_n ON public.aging (n);
    CLUSTER public.aging USING aging_n;
END $$;
