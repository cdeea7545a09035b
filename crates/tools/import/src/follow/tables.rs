//! The source's tables, as following needs to know them.

use std::collections::HashSet;

use anyhow::{Result, ensure};
use serde::Deserialize;

use super::VERSION_MIN;
use super::messages::Value;
use crate::Name;
use crate::server::{Server, literal};
use crate::values::{IS_LOSSY, parts};

pub const USERS_TABLES: &str = "
    pg_class c WHERE relkind = 'r' AND relpersistence <> 't' AND c.oid >= 16384
    AND relnamespace <> 'information_schema'::regnamespace AND NOT EXISTS (
        SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e')";

/// As [`USERS_TABLES`], with the partitioned ones.
pub fn with_parents() -> String {
    USERS_TABLES.replace("relkind = 'r'", "relkind IN ('r', 'p')")
}

/// For `FROM`: how each `key.column` of the table `c` is compared, which is as its index does. The path would not find that.
///
/// A key `WITHOUT OVERLAPS` has no B-tree, and only its constraint's operators single a row out.
/// An enum's operators take no domain, so that is cast away.
const KEYS: &str = "(
    SELECT indkey[place] AS column, oprnamespace, oprname, oprcode, nullif(indcollation[place], 0) AS collation,
           CASE WHEN input.typtype <> 'p' THEN opcintype WHEN opcintype = 'anyenum'::regtype THEN (
               WITH RECURSIVE bases (oid) AS (
                   SELECT atttypid FROM pg_attribute WHERE (attrelid, attnum) = (c.oid, indkey[place])
                   UNION ALL SELECT typbasetype FROM bases JOIN pg_type USING (oid))
               SELECT oid FROM bases JOIN pg_type base USING (oid) WHERE base.typtype = 'e') END AS type
    FROM pg_index CROSS JOIN generate_subscripts(indclass, 1) place JOIN pg_opclass class ON class.oid = indclass[place]
    JOIN pg_type input ON input.oid = opcintype
    JOIN pg_operator o ON o.oid = CASE WHEN indisexclusion
        THEN (SELECT conexclop[place + 1] FROM pg_constraint WHERE (conrelid, conindid) = (c.oid, indexrelid) AND contype <> 'f')
        ELSE (SELECT amopopr FROM pg_amop
              WHERE (amopfamily, amoplefttype, amoprighttype, amopstrategy) = (opcfamily, opcintype, opcintype, 3)) END
    WHERE indrelid = c.oid AND indisvalid AND CASE relreplident WHEN 'i' THEN indisreplident ELSE indisprimary AND indimmediate END
      AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attnum = ANY (indkey) AND attgenerated <> '')) key";

/// Why the table `c` cannot be followed. Publishing one that lacks an identity would make the source's own updates fail.
pub fn obstacle() -> String {
    format!(
        "CASE
        WHEN relpersistence = 'u' THEN 'is unlogged'
        WHEN NOT pg_has_role(relowner, 'USAGE') THEN 'belongs to a role whose rights this one lacks'
        WHEN relreplident <> 'f' AND pg_get_replica_identity_index(c.oid) IS NULL
            THEN 'needs a primary key that is not deferrable, or REPLICA IDENTITY FULL'
        WHEN EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated <> '' AND (
                relreplident = 'f' AND current_setting('server_version_num')::int >= 180000 OR attnum IN (
                    SELECT unnest(indkey) FROM pg_index WHERE indexrelid = pg_get_replica_identity_index(c.oid))))
            THEN 'has a generated column in its replica identity'
        WHEN relrowsecurity AND relforcerowsecurity AND relowner NOT IN (SELECT oid FROM pg_roles WHERE rolsuper OR rolbypassrls)
            THEN 'forces row security on its owner'
        WHEN NOT has_schema_privilege(relowner, relnamespace, 'USAGE') OR EXISTS (
                SELECT FROM unnest('{{SELECT,INSERT,UPDATE,DELETE}}'::text[]) it WHERE NOT has_table_privilege(relowner, c.oid, it))
            THEN 'may not be read and changed by its owner'
        WHEN EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgenabled IN ('A', 'R'))
          OR EXISTS (SELECT FROM pg_rewrite WHERE ev_class = c.oid AND ev_enabled IN ('A', 'R'))
            THEN 'has a trigger or a rule that is enabled for replicas'
        ELSE (SELECT 'has an owner that needs USAGE on the schema ' || string_agg(DISTINCT schema::regnamespace::text, ' and ') FROM (
                SELECT typnamespace FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE attrelid = c.oid AND attgenerated = ''
                UNION ALL SELECT unnest(ARRAY[oprnamespace, (SELECT typnamespace FROM pg_type WHERE oid = key.type),
                                              (SELECT collnamespace FROM pg_collation WHERE oid = key.collation)])
                          FROM {KEYS}) named (schema)
              WHERE NOT has_schema_privilege(relowner, schema, 'USAGE')) END"
    )
}

/// Names all that is in the way at once.
pub async fn require_followable(source: &Server) -> Result<()> {
    let listed = String::from_iter(obstacles(source).await?.iter().map(|it| format!("\n  {it}")));
    ensure!(listed.is_empty(), "the source cannot be followed:{listed}");
    Ok(())
}

pub async fn obstacles(source: &Server) -> Result<Vec<String>> {
    let obstacles = format!(
        "SELECT * FROM (SELECT c.oid::regclass::text || ' ' || {} AS name FROM {USERS_TABLES} OFFSET 0) it WHERE name <> ''
         UNION ALL SELECT format('the event trigger %I is enabled for replicas', evtname)
                   FROM pg_event_trigger WHERE evtenabled IN ('A', 'R')
         UNION ALL SELECT format('the domain %s has a check that is not validated', contypid::regtype)
                   FROM pg_constraint WHERE contypid > 0 AND NOT convalidated
         UNION ALL SELECT DISTINCT format('%s.%I holds the type %s, which replication sends with a loss', relation::regclass, name, typname)
                   FROM {} WHERE {IS_LOSSY} AND relation IN (SELECT c.oid FROM {USERS_TABLES})
         UNION ALL SELECT 'it has large objects' WHERE EXISTS (SELECT FROM pg_largeobject_metadata)
         UNION ALL SELECT 'it is a standby' WHERE pg_is_in_recovery()
         UNION ALL SELECT 'its wal_level must be logical' WHERE current_setting('wal_level') <> 'logical'",
        obstacle(),
        parts(VERSION_MIN)
    );
    Ok(source.query::<Name>(&obstacles).await?.into_iter().map(|it| it.name).collect())
}

/// A query for the end of `CREATE PUBLICATION`.
pub fn to_publish() -> String {
    format!(
        "SELECT coalesce('FOR TABLE ' || string_agg('ONLY ' || c.oid::regclass::text, ', ') FILTER (WHERE ({}) IS NULL), '') AS name
         FROM {USERS_TABLES}",
        obstacle()
    )
}

/// All that decides which changes are sent, and what they mean.
#[derive(Clone, Default, Deserialize)]
pub struct Shape {
    /// A digest.
    #[serde(rename = "shape")]
    pub tables: String,
    /// A word for each label of an enum: `type:label:xmin`. A copy that an earlier release made has none.
    #[serde(default)]
    pub labels: String,
    /// A digest of which indexes and partitioned tables there are. Such a copy has none of this either.
    #[serde(default)]
    pub indexes: String,
    /// JSON of each table's number of columns and its file, by its oid.
    #[serde(default)]
    pub layout: String,
}

impl Shape {
    /// A change is sent with the label of its moment. The copy refuses one that it does not know, but two labels of a type
    /// that have both been renamed may have had each other's names.
    pub fn holds_in(&self, now: &Shape) -> bool {
        let (kept, mut renamed) = (HashSet::<_>::from_iter(now.labels.split(' ')), HashSet::new());
        let mut gone = self.labels.split(' ').filter(|it| !kept.contains(it));
        self.tables == now.tables && gone.all(|it| renamed.insert(it.split(':').next()))
    }

    /// Whether nothing is to be added to a copy that has this one.
    pub fn is_still(&self, now: &Shape) -> bool {
        self.holds_in(now) && self.indexes == now.indexes
    }

    /// As an expression, which is null if it is not known.
    pub fn layout(&self) -> String {
        format!("nullif({}, '')::jsonb", literal(&self.layout))
    }

    /// A query for the shape of the tables and columns that this one has, or for the default, of all.
    /// It is cheap enough to run before each commit.
    ///
    /// A rewrite by `USING` sends no change, and shows only in a column's `xmin`, or in a default that is made anew.
    /// The default is the better sign, since `VACUUM FULL` changes the `xmin` of a column that was added with one.
    pub fn query(&self, publication: &str) -> String {
        let (known, with_parents) = (self.layout(), with_parents());
        format!(
            "SELECT md5(concat(string_agg(concat_ws(' ', c.oid, c.oid::regclass, relreplident,
                        (SELECT (p.xmin, member.oid) FROM pg_publication p JOIN pg_publication_rel member ON prpubid = p.oid
                         WHERE pubname = '{publication}' AND prrelid = c.oid),
                        array(SELECT inhparent FROM pg_inherits WHERE inhrelid = c.oid ORDER BY inhseqno),
                        (SELECT indkey FROM pg_index WHERE indrelid = c.oid AND indisvalid
                         AND CASE relreplident WHEN 'd' THEN indisprimary ELSE indisreplident END LIMIT 1),
                        array(SELECT coalesce((SELECT oid::text FROM pg_attrdef WHERE (adrelid, adnum) = (attrelid, attnum)), xmin::text)
                              FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0
                              AND attnum <= coalesce(({known} -> c.oid::text ->> 0)::int, relnatts) ORDER BY attnum)),
                    ' ' ORDER BY c.oid) FILTER (WHERE relkind = 'r'))) AS shape,
                    array_to_string(array(SELECT concat_ws(':', enumtypid, e.oid, e.xmin) FROM pg_enum e JOIN pg_type t ON t.oid = enumtypid
                                          WHERE NOT pg_is_other_temp_schema(typnamespace)), ' ') AS labels,
                    md5(concat(string_agg(concat(CASE relkind WHEN 'p' THEN ROW(c.oid, relnatts) END, array(
                        SELECT (indexrelid, (SELECT inhparent FROM pg_inherits WHERE inhrelid = indexrelid)) FROM pg_index
                        WHERE indrelid = c.oid AND (indisvalid OR relkind = 'p') ORDER BY indexrelid)), ' ' ORDER BY c.oid))) AS indexes,
                    coalesce(jsonb_object_agg(c.oid, ARRAY[relnatts, relfilenode::bigint]), '{{}}')::text AS layout
             FROM {with_parents} AND coalesce({known} ? c.oid::text, true)"
        )
    }
}

/// A query for each [`Table`].
pub fn descriptions(publication: &str) -> String {
    format!(
        "SELECT c.oid::bigint, format('%I.%I', n.nspname, relname) AS name, quote_ident(pg_get_userbyid(relowner)) AS owner,
            (SELECT coalesce(jsonb_agg(it ORDER BY attnum), '[]') FROM (
                SELECT attnum, quote_ident(attname) AS name, format_type(atttypid, atttypmod) AS type,
                       attidentity = 'a' OR attname IN (
                           SELECT above.attname FROM pg_partition_ancestors(c.oid) JOIN pg_attribute above ON above.attrelid = relid
                           WHERE above.attidentity = 'a') AS is_always_identity,
                       EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND (indisunique OR indisexclusion)
                               AND NOT CASE relreplident WHEN 'i' THEN indisreplident ELSE indisprimary AND indimmediate END
                               AND (attnum = ANY (indkey) OR indexprs IS NOT NULL OR indpred IS NOT NULL OR EXISTS (
                                   SELECT FROM pg_attribute made WHERE made.attrelid = c.oid AND made.attnum = ANY (indkey)
                                   AND made.attgenerated <> ''))) AS is_unique, (
                    SELECT jsonb_build_object('equals', format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname),
                               'cast', concat('::' || format_type(key.type, -1), ' COLLATE ' || key.collation::regcollation::text))
                    FROM {KEYS} WHERE key.column = attnum LIMIT 1) AS key
                FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = '') it) AS columns,
            (SELECT coalesce(jsonb_agg(places), '[]') FROM pg_index, LATERAL (
                SELECT array_agg((SELECT count(*) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND attnum < indkey[place]
                                  AND NOT attisdropped AND attgenerated = '') ORDER BY place) AS places
                FROM generate_subscripts(indclass, 1) place JOIN pg_opclass class ON class.oid = indclass[place]
                JOIN pg_am method ON method.oid = opcmethod AND amname = 'btree' AND opcdefault AND class.oid < 16384
                JOIN pg_attribute a ON (a.attrelid, a.attnum, a.attcollation) = (c.oid, indkey[place], indcollation[place])
                WHERE indoption[place] = 0 AND a.attgenerated = '' AND a.atttypid < 16384 HAVING count(*) = indnkeyatts) its
             WHERE indrelid = c.oid AND indisvalid AND indpred IS NULL) AS indexes
         FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid AND pubname = '{publication}'
         JOIN pg_class c ON c.oid = prrelid JOIN pg_namespace n ON n.oid = relnamespace"
    )
}

#[derive(Clone, Deserialize)]
pub struct Table {
    pub oid: u32,
    pub name: String,
    pub owner: String,
    /// Those that the source sends, in its order.
    pub columns: Vec<Column>,
    /// The places among those of the keys of each B-tree that is in their plain order.
    pub indexes: Vec<Vec<usize>>,
}

impl Table {
    pub fn has_second_unique_index(&self) -> bool {
        self.columns.iter().any(|it| it.is_unique)
    }

    /// Whether one `UPDATE` can give a row these values, if it keeps its key.
    pub fn can_update(&self, row: &[Value]) -> bool {
        let (key, rest): (Vec<_>, Vec<_>) =
            self.columns.iter().zip(row).partition(|(column, _)| column.key.is_some());
        key.iter().all(|(_, value)| **value != Value::Unchanged)
            && rest.iter().any(|(_, value)| **value != Value::Unchanged)
            && rest.iter().all(|(column, _)| !column.is_always_identity)
    }
}

#[derive(Clone, Deserialize)]
pub struct Column {
    pub name: String,
    pub r#type: String,
    /// No `UPDATE` may set it. From 17 on, which the copy may be, a partition has its parent's.
    pub is_always_identity: bool,
    /// A unique or exclusion index other than the key's may go by it.
    pub is_unique: bool,
    pub key: Option<Key>,
}

impl Column {
    /// For a part of the key: a condition that begins with `AND`.
    pub fn equals(&self, value: &str) -> Option<String> {
        let Key { equals, cast } = self.key.as_ref()?;
        Some(format!(" AND {}{cast} {equals} {value}{cast}", self.name))
    }
}

#[derive(Clone, Deserialize)]
pub struct Key {
    equals: String,
    cast: String,
}
