//! The changes of the source's schema that are applied: new partitions, indexes and nullable columns.
//!
//! The stream shows no definition, so nothing tells when they were made. They are read in a snapshot, and made in the
//! one batch that takes the copy from where it stands to past that snapshot. So the copy has the source's state
//! before that batch, and again after it.
//!
//! `pg_dump` says what they are. Without them, its dump must be what it was.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Seek;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base::Lsn;
use pgformat::Version;
use serde::Deserialize;
use tokio::process::Child;
use tokio::time::sleep;

use super::progress::{GUARD_TABLES, Origin};
use super::schema::{Archive, SIGNS_OF_CHANGE};
use super::tables::{self, Shape, Table};
use super::visibility::Visibility;
use super::{Sides, Stopped, proofs};
use crate::server::{as_json, ask, close, finish, literal, send};
use crate::snapshot::Snapshot;
use crate::{Name, rows};

/// A migration makes a table, and then attaches it or grants it, each in a transaction of its own.
const QUIET_FOR: Duration = Duration::from_secs(1);
const QUIET_ATTEMPTS: u32 = 10;
const POLL_EVERY: Duration = Duration::from_millis(100);

/// A dump's grants are for a table that got none as it was made.
const HIDE_DEFAULT_GRANTS: &str =
    "UPDATE pg_default_acl SET defaclobjtype = 'x' WHERE defaclobjtype = 'r';";
const SHOW_DEFAULT_GRANTS: &str =
    "UPDATE pg_default_acl SET defaclobjtype = 'r' WHERE defaclobjtype = 'x';";

/// Each index, and each that is attached to another, with how its line in the contents of a dump begins.
const INDEXES: &str = "
    SELECT it.* FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, LATERAL (
        SELECT ROW(nspname, relname)::text AS name, format('1259 %s INDEX ', c.oid) AS entry
        UNION ALL SELECT ROW(nspname, relname, true)::text, format('0 0 INDEX ATTACH %s %s ', nspname, relname) WHERE relispartition) it
    WHERE relkind IN ('i', 'I') AND c.oid >= 16384";

#[derive(Deserialize)]
struct Index {
    name: String,
    entry: String,
}

#[derive(Deserialize, PartialEq)]
struct Partition {
    oid: u32,
    name: String,
    /// Unless that is new too.
    parent: Option<String>,
    /// For `pg_dump`.
    pattern: String,
    has_rows: bool,
    is_followable: bool,
    is_published: bool,
}

#[derive(Deserialize)]
pub struct Column {
    /// Without its schema, and not quoted.
    pub table: String,
    pub definition: String,
    name: String,
    /// A column that is inherited has none.
    statement: Option<String>,
    /// The rows that the table had may have got a value in it, which no change would bring.
    may_be_filled: bool,
}

pub struct Additions {
    /// The source's definitions with them.
    pub origin: Origin,
    pub tables: Vec<Table>,
    /// The batch that makes them must reach this far.
    pub until: Lsn,
    /// They get their rows as the `snapshot` has them, and then the changes that it does not show.
    pub partitions: BTreeSet<u32>,
    pub snapshot: Visibility,
    /// For the start of that batch.
    pub columns: String,
    before_rows: String,
    /// Each is a `COPY` and its input.
    rows: Vec<(String, File)>,
    after_rows: String,
    /// For people. It is empty if only a sign has changed, as after `REINDEX CONCURRENTLY`.
    pub names: Vec<String>,
}

fn partitions(known: &Shape, publication: &str) -> String {
    format!(
        r#"SELECT c.oid::bigint, format('%I.%I', nspname, relname) AS name, relkind = 'r' AS has_rows, ({}) IS NULL AS is_followable,
                  format('"%s"."%s"', replace(nspname, '"', '""'), replace(relname, '"', '""')) AS pattern,
                  (SELECT inhparent::regclass FROM pg_inherits WHERE inhrelid = c.oid AND {2} ? inhparent::text) AS parent,
                  EXISTS (SELECT FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid
                          WHERE pubname = '{publication}' AND prrelid = c.oid) AS is_published
           FROM pg_namespace n, {} AND n.oid = relnamespace AND relispartition AND NOT {2} ? c.oid::text ORDER BY c.oid"#,
        tables::obstacle(),
        tables::with_parents(),
        known.layout()
    )
}

fn columns(known: &Shape) -> String {
    format!(
        "SELECT relname AS table, definition, format('%s.%I', c.oid::regclass, attname) AS name,
                CASE WHEN attinhcount = 0 THEN format('ALTER TABLE %s ADD %s;', c.oid::regclass, definition) END AS statement,
                atthasmissing OR attisdropped OR relfilenode::text <> value ->> 1 AS may_be_filled
         FROM jsonb_each({}) JOIN pg_class c ON c.oid = key::oid JOIN pg_attribute ON attrelid = c.oid AND attnum > (value ->> 0)::int,
              format('%I %s%s', attname, format_type(atttypid, atttypmod), (
                  SELECT format(' COLLATE %s.%I', collnamespace::regnamespace, collname) FROM pg_collation k JOIN pg_type t ON t.oid = atttypid
                  WHERE k.oid = attcollation AND attcollation <> typcollation)) definition
         ORDER BY attnum",
        known.layout()
    )
}

impl Additions {
    /// Fails with [`Stopped`] if anything else has changed since the `origin`.
    pub async fn find(sides: &Sides, origin: &Origin, version: Version) -> Result<Additions> {
        let Sides { slot, copy, .. } = sides;
        let mut signs = slot.source.execute(SIGNS_OF_CHANGE).await?;
        for _ in 0..QUIET_ATTEMPTS {
            sleep(QUIET_FOR).await;
            let now = slot.source.execute(SIGNS_OF_CHANGE).await?;
            if std::mem::replace(&mut signs, now) == signs {
                break;
            }
        }
        let list_partitions = partitions(&origin.shape, &slot.name);
        let mut new = slot.source.query::<Partition>(&list_partitions).await?;
        publish(sides, &mut new).await?;
        let leaves = Vec::from_iter(new.iter().filter(|it| it.has_rows).map(|it| it.oid));

        let source = Snapshot::of_tables(slot.source.clone(), version, &leaves).await?;
        let until = slot.mark().await?;
        let session = source.session().await?;
        let shapes = [&Shape::default(), &origin.shape].map(|it| as_json(&it.query(&slot.name)));
        let (session, mut shape) = ask::<Shape>(session, &shapes[0]).await?;
        let (session, former) = ask::<Shape>(session, &shapes[1]).await?;
        let (session, now) = ask::<Partition>(session, &as_json(&list_partitions)).await?;
        let (session, columns) = ask::<Column>(session, &as_json(&columns(&origin.shape))).await?;
        let (session, indexes) = ask::<Index>(session, &as_json(INDEXES)).await?;
        let (session, tables) = ask(session, &as_json(&tables::descriptions(&slot.name))).await?;
        let (session, mut snapshot) =
            ask::<Name>(session, &as_json("SELECT pg_current_snapshot()::text AS name")).await?;
        close(session).await;
        ensure!(now == new, "the source's partitions are changing");

        let dump = Archive::of(&source, &[]).await?;
        let mut entries = BTreeSet::new();
        if !new.is_empty() {
            let patterns = Vec::from_iter(new.iter().map(|it| &*it.pattern));
            entries.extend(Archive::of(&source, &patterns).await?.entries().map(str::to_owned));
        }
        let kept =
            BTreeSet::from_iter(copy.query::<Index>(INDEXES).await?.into_iter().map(|it| it.name));
        let indexes = Vec::from_iter(indexes.iter().filter(|it| !kept.contains(&it.name)));
        let is_index = |entry: &str| indexes.iter().any(|it| entry.starts_with(&it.entry));
        let is_new = |entry: &str| entries.contains(entry) || is_index(entry);
        origin.schema.require_same(&dump.schema(|it| !is_new(it), &columns).await?)?;
        ensure!(former.iter().any(|it| origin.shape.holds_in(it)), Stopped::Shape);
        if let Some(Column { name, .. }) = columns.iter().find(|it| it.may_be_filled) {
            let cause = format!(
                "{name} has had a default or is dropped again, or its table was rewritten as it was added"
            );
            anyhow::bail!(Stopped::Definitions(cause));
        }
        if !new.is_empty() {
            let obstacles = tables::obstacles(&slot.source).await?;
            ensure!(obstacles.is_empty(), Stopped::Definitions(obstacles.join("; ")));
            ensure!(
                new.iter().all(|it| it.is_published || !it.has_rows),
                "the source's partitions are changing"
            );
        }

        // A partition needs its indexes before it is attached, or it would be given others.
        let is_attachment = |it: &str| entries.contains(it) && it.starts_with("0 0 TABLE ATTACH ");
        let is_own = |it: &str| {
            entries.contains(it) && !is_attachment(it) && !it.starts_with("0 0 INDEX ATTACH ")
        };
        // Attaching lets a reader go on with the former partitions, and miss the rows that have moved out of those.
        let lock = |it: &Partition| Some(format!("LOCK ONLY {};\n", it.parent.as_ref()?));
        let locks = String::from_iter(new.iter().filter_map(lock));
        let mut rows = Vec::new();
        for table in &source.tables {
            let mut reader = source.read(table)?;
            let file = tempfile::tempfile()?;
            let mut output = tokio::fs::File::from_std(file.try_clone()?);
            tokio::io::copy(reader.stdout.as_mut().expect("it is a pipe"), &mut output).await?;
            finish(reader).await.with_context(|| format!("cannot read {}", table.name))?;
            rows.push((rows::copy_in(table, &source.encoding, "") + ";\n", file));
        }
        let own = columns.iter().filter(|it| it.statement.is_some());
        let names = new.iter().map(|it| format!("the partition {}", it.name));
        let names = names.chain(own.clone().map(|it| format!("the column {}", it.name)));
        let built = dump.entries().filter(|it| is_index(it) && !entries.contains(*it));
        let names = names.chain(built.filter_map(|it| {
            Some(format!("the index {}", it.strip_prefix("1259 ")?.split(' ').nth(3)?))
        }));
        let additions = Additions {
            origin: Origin {
                shape: shape.pop().context("the source did not describe itself")?,
                schema: dump.schema(|_| true, &[]).await?,
                rights: None,
                vouched: None,
            },
            tables,
            until,
            partitions: leaves.into_iter().collect(),
            snapshot: snapshot.pop().context("the source gave no snapshot")?.name.try_into()?,
            columns: own.filter_map(|it| it.statement.as_deref()).collect(),
            before_rows: dump.script(is_own).await? + &locks + &dump.script(is_attachment).await?,
            rows,
            after_rows: dump.script(|it| is_new(it) && !is_own(it) && !is_attachment(it)).await?,
            names: names.collect(),
        };
        source.close().await;
        Ok(additions)
    }

    /// In the applying session, once the tables that the copy had are up to date. It changes that session's settings.
    pub async fn make(&self, session: Child) -> Result<Child> {
        let before = format!("{HIDE_DEFAULT_GRANTS}\n{}{SHOW_DEFAULT_GRANTS}\n", self.before_rows);
        let mut session = send(session, &before).await?;
        for (copy, rows) in &self.rows {
            session = send(session, copy).await?;
            let mut rows = rows.try_clone()?;
            rows.rewind()?;
            let input = session.stdin.as_mut().expect("it is a pipe");
            // If the session has ended, the next statement gets its complaint.
            let copied = tokio::io::copy(&mut tokio::fs::File::from_std(rows), input).await;
            session = send(session, if copied.is_ok() { "\\.\n" } else { "\n" }).await?;
            copied?;
        }
        let after = format!(
            "{}{GUARD_TABLES}\n{}{}",
            self.after_rows,
            proofs::add_witnesses(),
            self.origin.update()?
        );
        send(session, &after).await
    }
}

/// Afterwards, each transaction that writes one of them either has ended, or is sent whole.
async fn publish(sides: &Sides, partitions: &mut [Partition]) -> Result<()> {
    let wanted = partitions.iter_mut().filter(|it| it.has_rows && it.is_followable);
    let mut oids = Vec::new();
    for partition in wanted {
        if !std::mem::replace(&mut partition.is_published, true) {
            sides.slot.publish(&partition.name).await?;
        }
        oids.push(partition.oid.to_string());
    }
    let writers = format!(
        "SELECT virtualtransaction AS name FROM pg_locks WHERE relation = ANY ({}::oid[]) AND mode !~ 'Share'
         AND database = (SELECT oid FROM pg_database WHERE datname = current_database())",
        literal(&format!("{{{}}}", oids.join(",")))
    );
    let mut earlier = sides.slot.source.query::<Name>(&writers).await?;
    while !earlier.is_empty() {
        sleep(POLL_EVERY).await;
        let now = sides.slot.source.query::<Name>(&writers).await?;
        earlier.retain(|it| now.iter().any(|still| still.name == it.name));
    }
    Ok(())
}
