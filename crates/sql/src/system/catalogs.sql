-- The system catalogs of the analytic endpoint, with the columns that tools read. A column with a
-- default always has that value; `rows.rs` fills the others, in order, or leaves the table empty.

CREATE TABLE pg_catalog.pg_namespace (oid oid, nspname name, nspowner oid);
CREATE TABLE pg_catalog.pg_roles (oid oid, rolname name);
CREATE TABLE pg_catalog.pg_database (oid oid, datname name, datdba oid, datallowconn bool, datistemplate bool);
CREATE TABLE pg_catalog.pg_class (
    oid oid, relname name, relnamespace oid, relowner oid, relkind "char", relpersistence "char", relam oid,
    relnatts int2, relhasindex bool, relhassubclass bool, relispartition bool,
    reloftype oid DEFAULT 0, reltablespace oid DEFAULT 0, reltoastrelid oid DEFAULT 0, relchecks int2 DEFAULT 0,
    relhasrules bool DEFAULT false, relhastriggers bool DEFAULT false, relrowsecurity bool DEFAULT false,
    relforcerowsecurity bool DEFAULT false, relreplident "char" DEFAULT 'd', reloptions text[] DEFAULT NULL,
    relpartbound text DEFAULT NULL);
CREATE TABLE pg_catalog.pg_attribute (
    attrelid oid, attname name, atttypid oid, attlen int2, attnum int2, atttypmod int4, attnotnull bool,
    attcollation oid, atthasdef bool DEFAULT false, attidentity "char" DEFAULT '', attgenerated "char" DEFAULT '',
    attisdropped bool DEFAULT false);
CREATE TABLE pg_catalog.pg_type (
    oid oid, typname name, typnamespace oid, typlen int2, typtype "char", typelem oid, typarray oid, typcollation oid,
    typdelim "char" DEFAULT ',', typrelid oid DEFAULT 0, typnotnull bool DEFAULT false, typbasetype oid DEFAULT 0,
    typtypmod int4 DEFAULT -1, typdefault text DEFAULT NULL);
CREATE TABLE pg_catalog.pg_enum (enumtypid oid, oid oid, enumsortorder real, enumlabel name);
CREATE TABLE pg_catalog.pg_inherits (inhrelid oid, inhparent oid, inhseqno int4 DEFAULT 1, inhdetachpending bool DEFAULT false);
CREATE TABLE pg_catalog.pg_index (
    indexrelid oid, indrelid oid, indnatts int2, indnkeyatts int2, indkey int2[],
    indisunique bool DEFAULT true, indisprimary bool DEFAULT true, indisvalid bool DEFAULT true,
    indnullsnotdistinct bool DEFAULT false, indisclustered bool DEFAULT false, indisreplident bool DEFAULT false,
    indclass oid[] DEFAULT NULL, indcollation oid[] DEFAULT NULL, indoption int2[] DEFAULT NULL,
    indexprs text DEFAULT NULL, indpred text DEFAULT NULL);
CREATE TABLE pg_catalog.pg_constraint (
    oid oid, conname name, connamespace oid, conrelid oid, conindid oid, conkey int2[],
    contype "char" DEFAULT 'p', condeferrable bool DEFAULT false, condeferred bool DEFAULT false,
    convalidated bool DEFAULT true, contypid oid DEFAULT 0, conparentid oid DEFAULT 0, confrelid oid DEFAULT 0,
    confkey int2[] DEFAULT NULL);
CREATE VIEW pg_catalog.pg_am (oid, amname) AS VALUES (2::oid, 'heap'::name), (403::oid, 'btree');
CREATE VIEW pg_catalog.pg_collation (oid, collname, collnamespace) AS
    VALUES (100::oid, 'default'::name, 11::oid), (950::oid, 'C', 11::oid);

-- What has no meaning for reading a table is not kept here.
CREATE TABLE pg_catalog.pg_attrdef (oid oid, adrelid oid, adnum int2, adbin text);
CREATE TABLE pg_catalog.pg_description (objoid oid, classoid oid, objsubid int4, description text);
CREATE TABLE pg_catalog.pg_opclass (oid oid, opcname name, opcdefault bool);
CREATE TABLE pg_catalog.pg_policy (
    oid oid, polname name, polrelid oid, polcmd "char", polpermissive bool, polroles oid[], polqual text, polwithcheck text);
CREATE TABLE pg_catalog.pg_publication (oid oid, pubname name, puballtables bool);
CREATE TABLE pg_catalog.pg_publication_namespace (oid oid, pnpubid oid, pnnspid oid);
CREATE TABLE pg_catalog.pg_publication_rel (oid oid, prpubid oid, prrelid oid, prqual text, prattrs int2[]);
CREATE TABLE pg_catalog.pg_range (rngtypid oid, rngsubtype oid);
CREATE TABLE pg_catalog.pg_sequence (
    seqrelid oid, seqtypid oid, seqstart int8, seqincrement int8, seqmax int8, seqmin int8, seqcache int8, seqcycle bool);
CREATE TABLE pg_catalog.pg_statistic_ext (
    oid oid, stxrelid oid, stxname name, stxnamespace oid, stxstattarget int4, stxkind "char"[]);
CREATE TABLE pg_catalog.pg_tablespace (oid oid, spcname name);

CREATE VIEW pg_catalog.pg_tables AS
    SELECT nspname AS schemaname, relname AS tablename, pg_get_userbyid(relowner) AS tableowner
    FROM pg_catalog.pg_class JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE relkind IN ('r', 'p');
CREATE VIEW information_schema.schemata AS
    SELECT current_database() AS catalog_name, nspname AS schema_name, pg_get_userbyid(nspowner) AS schema_owner
    FROM pg_catalog.pg_namespace;
CREATE VIEW information_schema.tables AS
    SELECT current_database() AS table_catalog, nspname AS table_schema, relname AS table_name,
           CASE relkind WHEN 'v' THEN 'VIEW' ELSE 'BASE TABLE' END::varchar AS table_type
    FROM pg_catalog.pg_class JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE relkind IN ('r', 'p', 'v');
CREATE VIEW information_schema.columns AS
    SELECT current_database() AS table_catalog, nspname AS table_schema, relname AS table_name, attname AS column_name,
           attnum::int AS ordinal_position, NULL::varchar AS column_default,
           CASE WHEN attnotnull THEN 'NO' ELSE 'YES' END::varchar AS is_nullable,
           CASE WHEN typelem <> 0 THEN 'ARRAY' WHEN typnamespace = 11 THEN format_type(atttypid, NULL)
                ELSE 'USER-DEFINED' END::varchar AS data_type,
           CASE WHEN typname IN ('varchar', 'bpchar') AND atttypmod >= 0 THEN atttypmod - 4 END AS character_maximum_length,
           CASE typname WHEN 'int2' THEN 16 WHEN 'int4' THEN 32 WHEN 'int8' THEN 64 WHEN 'float4' THEN 24 WHEN 'float8' THEN 53
                WHEN 'numeric' THEN (nullif(atttypmod, -1) - 4) >> 16 END AS numeric_precision,
           CASE WHEN typname IN ('int2', 'int4', 'int8') THEN 0
                WHEN typname = 'numeric' THEN (nullif(atttypmod, -1) - 4) & 65535 END AS numeric_scale,
           typname AS udt_name
    FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_class c ON c.oid = attrelid
        JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace JOIN pg_catalog.pg_type t ON t.oid = atttypid
    WHERE relkind IN ('r', 'p', 'v');
