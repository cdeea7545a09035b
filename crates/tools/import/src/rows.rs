//! Moving the rows, and reading them back.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, RandomState};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncWrite, AsyncWriteExt, BufReader, BufWriter};
use tokio::process::Child;
use tokio_util::task::AbortOnDropHandle;

use crate::server::{AS_STORED, Server, finish, literal};
use crate::snapshot::{BEGIN, Snapshot, Table};

/// Each piece is a transaction. A large one would pin the primary's cache, and hold up `latest`.
const PIECE_BYTES: u64 = 128 << 20;
/// Smaller tables are left to autovacuum.
const FROZEN_BYTES_MIN: u64 = 1 << 20;
const BUFFER_BYTES: usize = 256 << 10;
const ALL_ROWS: &str = "true";
const BAR: &str = "{wide_bar} {percent:>3}%  {bytes} of {total_bytes}, {eta} left";

/// What was read from the source.
pub struct Copy {
    key: Key,
    encoding: String,
    tables: Vec<Table>,
    digests: Vec<Digest>,
}

/// Of the digests. Each comparison has a new one, so no difference can hide twice.
#[derive(Clone, Copy, Deserialize, Serialize)]
pub struct Key(u64);

impl Key {
    pub fn random() -> Key {
        Key(RandomState::new().hash_one(0))
    }

    pub fn hash(self, bytes: &[u8]) -> u64 {
        BuildHasherDefault::<DefaultHasher>::new().hash_one((self.0, bytes))
    }
}

/// Of a bag of rows, in any order.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Digest {
    pub rows: u64,
    sum: u64,
}

impl Digest {
    pub fn add(&mut self, other: Digest) {
        *self = Digest { rows: self.rows + other.rows, sum: self.sum.wrapping_add(other.sum) };
    }

    /// For that of the copy's `table`.
    pub fn require(self, sources: Digest, table: &str) -> Result<()> {
        ensure!(
            self == sources,
            "the copy of {table} differs from the source: it has {} rows, and the source {}",
            self.rows,
            sources.rows
        );
        Ok(())
    }
}

/// With `replacing`, each table loses its rows first, in one transaction that begins with those statements.
pub async fn copy(
    source: &Snapshot,
    tables: Vec<Table>,
    target: &Server,
    replacing: Option<&str>,
    jobs: usize,
) -> Result<Copy> {
    let (key, bar, encoding) = (Key::random(), bar(&tables), source.encoding.clone());
    let pieces = pieces(&tables, |table| {
        replacing.is_none() && source.scans_page_ranges && table.is_safe_to_plan
    });
    let copy_piece = async |(index, table, condition, bytes): Piece<'_>| {
        let reader = open(source, table, &table.values, &condition)?;
        // As after a refresh, older snapshots must see the new rows, since the old ones are gone.
        let freeze = table.is_view && replacing.is_some();
        let write = copy_in(table, &encoding, &format!(", FREEZE {freeze}"));
        let mut statements = around(write, table, replacing);
        statements.extend(freezing(table, "SKIP_LOCKED").filter(|_| replacing.is_none()));
        let mut writer = target.psql(&Vec::from_iter(statements.iter().map(String::as_str)))?;
        let input = writer.stdin.take().expect("it is a pipe");
        let passed = tokio::spawn(pass(reader, input, key, bar.clone(), bytes)).await?;
        // When the writer refuses a row, all that the reader knows is that a pipe broke.
        let digest = finish(writer).await.and(passed);
        let mut digest = digest.with_context(|| format!("cannot copy {}", table.name))?;
        if checked_columns(table) != table.values {
            let read = digest_of_source(source, table, &condition, key).await;
            digest = read.with_context(|| format!("cannot read {}", table.name))?;
        }
        anyhow::Ok((index, digest))
    };
    let digests = totals(pieces.map(copy_piece), tables.len(), jobs).await?;
    if replacing.is_none() {
        // No row can be frozen while a piece that began before it is still being copied.
        let rest = stream::iter(tables.iter().filter_map(|it| freezing(it, "SKIP_LOCKED off")));
        let freeze = async |statement: String| target.execute(&statement).await.map(drop);
        rest.map(Ok).try_for_each_concurrent(jobs, freeze).await?;
    }
    Ok(Copy { key, encoding, tables, digests })
}

pub fn copy_in(table: &Table, encoding: &str, more_options: &str) -> String {
    format!("COPY {} FROM STDIN (ENCODING '{encoding}'{more_options})", table.with_columns())
}

/// For rows that are still cached, and not imaged yet. Otherwise one process would soon have to fetch and
/// log the whole table, which at terabytes takes longer than the transaction ids last.
fn freezing(table: &Table, option: &str) -> Option<String> {
    let options = format!("FREEZE, INDEX_CLEANUP off, TRUNCATE off, {option}");
    (table.bytes >= FROZEN_BYTES_MIN).then(|| format!("VACUUM ({options}) {}", table.name))
}

/// The transaction in which `write` fills the table. Checks and indexes go by the database's own settings.
fn around(write: String, table: &Table, replacing: Option<&str>) -> Vec<String> {
    let name = &table.name;
    // Nothing fills a view but its query, so it is a table for the length of this transaction.
    let make = |kind| {
        let view = literal(name);
        table.is_view.then(|| {
            format!("UPDATE pg_class SET relkind = '{kind}', relispopulated = true WHERE oid = {view}::regclass")
        })
    };
    let empty = replacing.map(|_| match table.is_view {
        true => format!("TRUNCATE {name}"),
        false => {
            format!("DELETE FROM ONLY {name} WHERE ctid IN ({})", select(table, "ctid", ALL_ROWS))
        }
    });
    let begin = [AS_STORED, "BEGIN"].into_iter().chain(replacing).map(str::to_owned);
    let rest = [make('r'), empty, Some(write), make('m'), Some("COMMIT".to_owned())];
    begin.chain(rest.into_iter().flatten()).collect()
}

/// As [`copy`], for tables that the cluster should have already.
pub async fn read(source: &Snapshot, tables: Vec<Table>, key: Key, jobs: usize) -> Result<Copy> {
    let (bar, encoding) = (bar(&tables), source.encoding.clone());
    let pieces = pieces(&tables, |table| source.scans_page_ranges && table.is_safe_to_plan);
    let read = async |(index, table, condition, bytes): Piece<'_>| {
        let digest = digest_of_source(source, table, &condition, key).await;
        bar.inc(bytes);
        Ok((index, digest.with_context(|| format!("cannot read {}", table.name))?))
    };
    let digests = totals(pieces.map(read), tables.len(), jobs).await?;
    Ok(Copy { key, encoding, tables, digests })
}

pub async fn digest_of_source(
    source: &Snapshot,
    table: &Table,
    condition: &str,
    key: Key,
) -> Result<Digest> {
    digest(open(source, table, checked_columns(table), condition)?, key).await
}

/// The transaction's first statement is `enter`.
pub async fn digest_of_copy(
    copy: &Server,
    enter: &str,
    table: &Table,
    condition: &str,
    encoding: &str,
    key: Key,
) -> Result<Digest> {
    let query = select(table, checked_columns(table), condition);
    let read = format!("COPY ({query}) TO STDOUT ENCODING '{encoding}'");
    digest(copy.psql(&[&format!("{BEGIN}; {enter}"), &read])?, key).await
}

/// The reader ends if this is given up.
async fn digest(reader: Child, key: Key) -> Result<Digest> {
    let read = pass(reader, tokio::io::sink(), key, ProgressBar::hidden(), 0);
    AbortOnDropHandle::new(tokio::spawn(read)).await?
}

/// Each table's, from those of its pieces.
async fn totals(
    pieces: impl Iterator<Item = impl Future<Output = Result<(usize, Digest)>>>,
    tables: usize,
    jobs: usize,
) -> Result<Vec<Digest>> {
    let mut digests = vec![Digest::default(); tables];
    let mut pieces = stream::iter(pieces).buffer_unordered(jobs);
    while let Some((index, digest)) = pieces.try_next().await? {
        digests[index].add(digest);
    }
    Ok(digests)
}

impl Copy {
    /// Each table's name and digest.
    pub fn digests(&self) -> impl Iterator<Item = (String, u64)> {
        self.tables.iter().zip(&self.digests).map(|(table, it)| (table.name.clone(), it.sum))
    }

    pub fn only(self, is_kept: impl Fn(&Table) -> bool) -> Copy {
        let kept = self.tables.into_iter().zip(self.digests).filter(|(it, _)| is_kept(it));
        let (tables, digests) = kept.unzip();
        Copy { tables, digests, ..self }
    }

    /// Gives each table's number of rows, if it has just those that were read from the source.
    pub async fn check(&self, target: &Server, jobs: usize) -> Result<BTreeMap<String, u64>> {
        let check = |(name, (sent, found)): (&str, (Digest, Digest))| {
            found.require(sent, name).map(|()| (name.to_owned(), found.rows))
        };
        self.read_back(target, jobs).await?.into_iter().map(check).collect()
    }

    /// The tables that would pass [`Copy::check`].
    pub async fn equal(&self, target: &Server, jobs: usize) -> Result<Vec<&str>> {
        let totals = self.read_back(target, jobs).await?.into_iter();
        Ok(totals.filter(|(_, (sent, found))| sent == found).map(|(name, _)| name).collect())
    }

    /// What was sent to each table, and what it has.
    async fn read_back(
        &self,
        target: &Server,
        jobs: usize,
    ) -> Result<BTreeMap<&str, (Digest, Digest)>> {
        let bar = bar(&self.tables);
        let check = async |(index, table, condition, bytes): Piece<'_>| {
            let found =
                digest_of_copy(target, "", table, &condition, &self.encoding, self.key).await;
            bar.inc(bytes);
            let found = found.with_context(|| format!("cannot read {} back", table.name))?;
            anyhow::Ok((index, found))
        };
        let pieces = pieces(&self.tables, |_| true).map(check);
        let digests = totals(pieces, self.tables.len(), jobs).await?;
        let names = self.tables.iter().map(|it| &*it.name);
        Ok(names.zip(self.digests.iter().copied().zip(digests)).collect())
    }
}

/// The table's place in its list, the table, a condition on its rows, and their bytes.
type Piece<'a> = (usize, &'a Table, String, u64);

fn pieces(
    tables: &[Table],
    scans_page_ranges: impl Fn(&Table) -> bool,
) -> impl Iterator<Item = Piece<'_>> {
    tables.iter().enumerate().flat_map(move |(index, table)| {
        let conditions = conditions(table, scans_page_ranges(table));
        let bytes = table.bytes / conditions.len() as u64;
        conditions.into_iter().map(move |condition| (index, table, condition, bytes))
    })
}

/// One for each piece of the table. Together they select every row once.
pub fn conditions(table: &Table, scans_page_ranges: bool) -> Vec<String> {
    // A view cannot be locked from one piece to the next, and a refresh shows in every snapshot.
    let has_pieces = scans_page_ranges && !table.is_view && table.extensions_filter.is_none();
    let count = table.bytes.div_ceil(PIECE_BYTES);
    if !has_pieces || count <= 1 {
        return vec![ALL_ROWS.to_owned()];
    }
    // A bare literal would be read as the type, and by the checks, of whatever has taken the table's name.
    let start = |piece: u64| format!("'({},0)'::tid", table.pages * piece / count);
    let condition = |piece| match piece + 1 {
        next if next < count => format!("ctid >= {} AND ctid < {}", start(piece), start(next)),
        _ => format!("ctid >= {}", start(piece)),
    };
    (0..count).map(condition).collect()
}

/// Generated columns are computed anew, and so may differ. Only a query can read them.
fn checked_columns(table: &Table) -> &str {
    if table.is_safe_to_plan { &table.all_values } else { &table.values }
}

/// Takes a query only where a plain `COPY` would not do.
fn open(source: &Snapshot, table: &Table, values: &str, condition: &str) -> Result<Child> {
    let is_whole =
        condition == ALL_ROWS && table.extensions_filter.as_deref().is_none_or(str::is_empty);
    if !table.needs_query && values == table.columns && is_whole {
        return source.read(table);
    }
    source.select(table, &select(table, values, condition))
}

fn select(table: &Table, columns: &str, condition: &str) -> String {
    let filter = table.extensions_filter.clone().unwrap_or_else(|| format!("WHERE {condition}"));
    format!("SELECT {columns} FROM ONLY {} {filter}", table.name)
}

/// Passes the reader's lines on, and moves the bar by `bytes` in all.
async fn pass(
    mut reader: Child,
    output: impl AsyncWrite + Unpin,
    key: Key,
    bar: ProgressBar,
    mut bytes: u64,
) -> Result<Digest> {
    let input = reader.stdout.take().expect("it is a pipe");
    let mut input = BufReader::with_capacity(BUFFER_BYTES, input);
    let mut output = BufWriter::with_capacity(BUFFER_BYTES, output);
    let (mut digest, mut line) = (Digest::default(), Vec::new());
    while input.read_until(b'\n', &mut line).await? > 0 {
        digest.add(Digest { rows: 1, sum: key.hash(&line) });
        output.write_all(&line).await?;
        let step = bytes.min(line.len() as u64);
        bytes -= step;
        bar.inc(step);
        line.clear();
    }
    output.flush().await?;
    finish(reader).await?;
    bar.inc(bytes);
    Ok(digest)
}

/// It is drawn only on a terminal.
fn bar(tables: &[Table]) -> ProgressBar {
    let style = ProgressStyle::with_template(BAR).expect("the template is well formed");
    ProgressBar::new(tables.iter().map(|table| table.bytes).sum()).with_style(style)
}
