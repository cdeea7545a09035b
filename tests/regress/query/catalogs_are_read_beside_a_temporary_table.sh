#!/bin/bash
# Bug: W128
# State: mended
# Promised: PostgreSQL's answer or a clear error (P34). A query on the catalogs that would find a temporary table is refused, and
# what clients ask of lasting tables is answered.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
up --postgres "${TIDEMARK_POSTGRES:-15}"
q "$OLTP" -c "CREATE TYPE mood AS ENUM ('calm'); CREATE DOMAIN code AS text CHECK (VALUE <> ''); CREATE TABLE ship (id serial PRIMARY KEY, name code UNIQUE);
    CREATE TABLE voyage (id int GENERATED ALWAYS AS IDENTITY, ship int REFERENCES ship, sea mood DEFAULT 'calm') PARTITION BY LIST (sea);
    CREATE TABLE calm PARTITION OF voyage DEFAULT; CREATE VIEW fleet AS TABLE ship; CREATE FUNCTION one() RETURNS int RETURN 1;
    CREATE FUNCTION tables() RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN count(*) FROM pg_tables; END'" || exit 2
control "SELECT count(*) FROM pg_tables;"
beside() { each <<<"$(sed "s/^/CREATE TEMP TABLE work (id serial PRIMARY KEY, rare mood, note text); /")"; }
beside <<'SQL'
\dt
\di
\d wor*
SELECT tables();
SELECT count(*) FROM pg_class WHERE relpersistence = 't';
SELECT count(*) FROM pg_class WHERE relname = 'work_pkey';
SELECT count(*) FROM pg_class WHERE relname = 'wo' || 'rk';
SELECT count(*) FROM pg_class WHERE relname = 'ship' OR relkind = 'S';
SELECT count(*) FROM pg_class WHERE NOT relname = 'ship';
SELECT count(*) FROM pg_class WHERE relnamespace = (SELECT pg_my_temp_schema());
SELECT count(*) FROM pg_class WHERE relnamespace <> 'public'::regnamespace;
SELECT count(*) FROM pg_class a JOIN pg_class b ON a.oid = b.oid;
SELECT count(*) FROM pg_class c, unnest(ARRAY[c.oid]) own WHERE c.oid = own;
SELECT count(*) FROM pg_class c LEFT JOIN pg_namespace n ON n.oid = relnamespace AND nspname = 'public';
SELECT count(*) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname LIKE 'pg\_toast%';
SELECT count(*) FROM pg_tables WHERE schemaname = ANY (current_schemas(true));
SET search_path = public, pg_temp; SELECT count(*) FROM pg_tables WHERE schemaname = ANY (current_schemas(false));
SELECT n FROM unnest('{work,ship}'::name[]) n LEFT JOIN pg_class ON relname = n WHERE relname IS NULL;
SELECT n, EXISTS (SELECT FROM pg_class WHERE relname = n) FROM unnest('{work,ship}'::name[]) n;
SELECT count(*) FROM pg_class c, pg_namespace n WHERE n.oid = relnamespace AND (relkind = 'v' AND nspname = 'public' OR relkind = 'S' AND nspname <> 'public');
SELECT n FROM unnest('{work,ship}'::name[]) n WHERE NOT EXISTS (SELECT FROM pg_class WHERE relname = n);
SELECT sum((SELECT count(*) FROM pg_class WHERE relnamespace = n.oid)) FROM pg_namespace n;
SELECT count(*) FROM (SELECT relname FROM pg_class UNION ALL SELECT amname FROM pg_am) names;
SELECT max(oid) = (SELECT max(oid) FROM pg_class WHERE relpersistence = 'p') FROM pg_class;
SELECT count(*) FROM pg_attribute WHERE attname = 'rare';
SELECT count(*) FROM pg_depend WHERE refobjid = 'mood'::regtype;
SELECT count(*) FROM pg_index WHERE indisprimary;
SELECT count(*) FROM pg_constraint WHERE contype = 'p';
SELECT count(*) FROM pg_type;
SELECT count(*) FROM pg_class WHERE relkind = 'S';
SELECT count(*) FROM pg_class c JOIN pg_type t ON reltype = t.oid;
SELECT count(*) FROM pg_class c JOIN pg_type t ON reltype = t.typelem WHERE typname = 'mood';
SELECT (SELECT count(*) FROM pg_class WHERE reltype = t.typrelid) FROM pg_type t WHERE typname = 'mood';
SELECT (SELECT count(*) FROM pg_class WHERE reltype = oid_of) FROM unnest('{0}'::oid[]) oid_of;
SELECT count(*) FROM information_schema.tables WHERE table_type = 'LOCAL TEMPORARY';
SELECT count(*) FROM information_schema.columns WHERE column_name = 'rare';
SQL
MUST_ANSWER=1 beside <<'SQL'
\d ship
\d+ voyage
\d+ calm
\d+ fleet
\d ship_id_seq
\d ship_pkey
\dt public.*
\dv
\dn
\df
\dp ship
\l
SELECT tablename FROM pg_tables WHERE schemaname ILIKE 'public' UNION ALL SELECT viewname FROM pg_views WHERE schemaname ILIKE 'public' ORDER BY 1;
SELECT tablename FROM pg_tables WHERE schemaname = ANY (current_schemas(false)) ORDER BY 1;
SELECT tablename FROM pg_tables WHERE schemaname = 'public' AND tablename = 'work';
SELECT tablename FROM pg_tables WHERE has_schema_privilege(schemaname, 'usage') AND schemaname !~ '^(pg_|info)' ORDER BY 1;
SELECT relname FROM pg_class WHERE relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = current_schema()) ORDER BY 1;
SELECT indexname FROM pg_indexes WHERE tablename = 'ship' ORDER BY 1;
SELECT table_name FROM information_schema.tables WHERE table_schema = 'public' ORDER BY 1;
SELECT count(*) FROM information_schema.tables WHERE table_type = 'BASE TABLE';
SELECT column_name, data_type, numeric_scale FROM information_schema.columns WHERE table_name = 'voyage' ORDER BY ordinal_position;
SELECT column_name, is_identity, identity_start FROM information_schema.columns WHERE table_schema = 'public' ORDER BY 1, 2, 3;
SELECT constraint_name FROM information_schema.table_constraints WHERE table_name = 'ship' ORDER BY 1;
SELECT column_name FROM information_schema.key_column_usage WHERE table_name = 'ship' ORDER BY 1;
SELECT obj_description('ship'::regclass, 'pg_class'), col_description('ship'::regclass, 1);
SELECT relname FROM pg_class c JOIN pg_type t ON reltype = t.oid WHERE typname = 'ship';
SELECT (SELECT relname FROM pg_class WHERE reltype = t.oid) FROM pg_type t WHERE typname = 'ship';
SQL
SEQUENCES="SELECT relname FROM pg_class WHERE relkind = 'S' ORDER BY 1;"
MUST_ANSWER=1 same "CREATE TEMP TABLE work (id int PRIMARY KEY); $SEQUENCES"
each <<SQL
CREATE TEMP TABLE work (id int GENERATED ALWAYS AS IDENTITY (SEQUENCE NAME own)); $SEQUENCES
CREATE TEMP TABLE work_id_seq (n int); CREATE TEMP TABLE work (id serial); DROP TABLE work_id_seq; $SEQUENCES
CREATE TEMP TABLE $(printf 'w%.0s' {1..63}) (id serial); $SEQUENCES
SQL
exit $FAILED
