//! Keeps the order of an heir's columns, by which `SELECT *`, `INSERT`, aliases and a row's text all go.
//!
//! A dump gives an heir its parents' columns first, whenever they were added. So an heir with another order is made
//! with one more parent ahead of the others: a mould that has all its columns in their order, and is dropped at once.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use pgformat::Version;
use serde::Deserialize;

use crate::server::Server;

const INHERITS: &str = "\nINHERITS (";

pub const LISTING: &str = "
    SELECT c.oid::regclass::text AS name, array(
        SELECT concat(attnotnull, attname) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum) AS columns
    FROM pg_class c WHERE relkind IN ('r', 'p', 'f') AND c.oid IN (SELECT inhrelid FROM pg_inherits)";

#[derive(Deserialize, PartialEq, Eq, PartialOrd, Ord)]
pub struct Heir {
    name: String,
    columns: Vec<String>,
}

#[derive(Deserialize)]
pub struct Mould {
    name: String,
    heir: String,
    /// How the dump's statement for the heir begins.
    beginning: String,
    definition: String,
}

/// A query for each [`Mould`]. Parents must agree on how a column is stored, and on whether it is generated.
/// From 16 on, the heir must agree on the latter too.
pub fn moulds(version: u32, cluster: Version) -> String {
    let generated = match (version >= 120000, cluster as u32 >= 16) {
        (false, _) => "''",
        (true, false) => "coalesce(given.attgenerated, '')",
        (true, true) => "coalesce(given.attgenerated, own.attgenerated)",
    };
    format!(
        "SELECT mould AS name, heir,
                format('CREATE %sTABLE %s (', CASE WHEN relkind = 'f' THEN 'FOREIGN ' WHEN relpersistence = 'u' THEN 'UNLOGGED ' END, heir) AS beginning,
                format('CREATE TABLE %s (%s); %s', mould, columns, traits) AS definition
         FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace,
              format('%I.%I', nspname, relname) heir, format('%I.tidemark_mould_%s', nspname, c.oid) mould, LATERAL (
             SELECT array_agg(own.attnum ORDER BY own.attnum) <> array_agg(own.attnum ORDER BY inhseqno, given.attnum, own.attnum) AS is_reordered,
                    string_agg(format('%I %s%s', own.attname, format_type(own.atttypid, own.atttypmod), (
                        SELECT format(' COLLATE %s.%I', collnamespace::regnamespace, collname)
                        FROM pg_collation WHERE oid = own.attcollation)), ', ' ORDER BY own.attnum) AS columns,
                    string_agg(format('UPDATE pg_catalog.pg_attribute own SET attstorage = coalesce((
                            SELECT attstorage FROM pg_catalog.pg_attribute WHERE attrelid = %L::regclass AND attname = own.attname), attstorage),
                        attgenerated = %L WHERE attrelid = %L::regclass AND attname = %L;',
                        given.attrelid::regclass, {generated}, mould, own.attname), ' ') AS traits
             FROM pg_attribute own LEFT JOIN LATERAL (
                 SELECT inhseqno, a.* FROM pg_inherits JOIN pg_attribute a ON a.attrelid = inhparent
                 WHERE inhrelid = c.oid AND a.attname = own.attname ORDER BY inhseqno LIMIT 1) given ON true
             WHERE own.attrelid = c.oid AND own.attnum > 0 AND NOT own.attisdropped) its
         WHERE c.oid IN (SELECT inhrelid FROM pg_inherits JOIN pg_class p ON p.oid = inhparent WHERE p.relkind IN ('r', 'f'))
           AND is_reordered AND relpersistence <> 't'
           AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = c.tableoid AND objid = c.oid AND deptype = 'e')"
    )
}

/// Changes the heirs' statements in a dump of the directory format.
pub fn add_moulds(moulds: &[Mould], dump: &Path) -> Result<()> {
    let path = dump.join("toc.dat");
    let mut contents = std::fs::read(&path)?;
    for mould in moulds {
        let added = mould.add_to(&mut contents);
        added.with_context(|| format!("cannot keep the order of the columns of {}", mould.heir))?;
    }
    Ok(std::fs::write(path, contents)?)
}

impl Mould {
    /// A statement follows its length, in four bytes of which the last is zero. No user's text has such a byte.
    fn add_to(&self, contents: &mut Vec<u8>) -> Option<()> {
        let Mould { name, heir, beginning, definition } = self;
        let start = memchr::memmem::find(contents, format!("\0{beginning}").as_bytes())? + 1;
        let length = u32::from_le_bytes(*contents[..start].last_chunk()?) as usize;
        let statement = contents.get(start..start + length)?;
        let [at] = Vec::from_iter(memchr::memmem::find_iter(statement, INHERITS))[..] else {
            return None;
        };
        let (head, tail) = statement.split_at(at + INHERITS.len());
        let end = format!("ALTER TABLE {heir} NO INHERIT {name}; DROP TABLE {name};\n");
        let moulded =
            [definition.as_bytes(), head, name.as_bytes(), b", ", tail, end.as_bytes()].concat();
        let counted = u32::try_from(moulded.len()).ok()?.to_le_bytes().into_iter().chain(moulded);
        contents.splice(start - 4..start + length, counted);
        Some(())
    }
}

pub async fn require_same_columns(source: &[Heir], copy: &Server) -> Result<()> {
    let source = BTreeSet::from_iter(source);
    let heirs = copy.query::<Heir>(LISTING).await?.into_iter();
    let reordered = Vec::from_iter(heirs.filter(|it| !source.contains(it)).map(|it| it.name));
    ensure!(
        reordered.is_empty(),
        "in the copy, a column of these heirs would change its place or regain a NOT NULL that its parent has: {}",
        reordered.join(", ")
    );
    Ok(())
}
