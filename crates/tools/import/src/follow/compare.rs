//! Compares the copy with its source, as far as [earlier comparisons](super::proofs) have not.
//!
//! The source may be written meanwhile. Its snapshot has all the batches that the copy had before it was taken.
//! The copy's is taken once that has all of the source's. So the two match but for the keys of the *late* batches
//! between, whose rows are left for the next comparison. At a cutover there are none.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use tokio::process::Child;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::Sides;
use super::proofs::{self, Proof, Sealed};
use super::tables;
use crate::rows::{self, Digest, Key};
use crate::server::{Server, as_json, ask, close, literal};
use crate::snapshot::{BEGIN, Snapshot, Table, decide_as};

/// In one query.
const KEYS_AT_ONCE: u64 = 20_000;
/// With more, the table waits for a quieter moment.
const LATE_KEYS_MAX: u64 = 200_000;
/// Looking a key up costs as much as reading this many rows.
const ROWS_FOR_A_KEY: i64 = 8;
/// And the two queries that do it, as much as this many.
const ROWS_FOR_A_LOOKUP: i64 = 5_000;

const BY_KEY: &str = "SET enable_seqscan = off; SET enable_memoize = off";

/// What is yet to be compared of a table.
#[derive(Deserialize)]
pub struct Pending {
    pub name: String,
    seal: Option<String>,
    /// By its proof, if the copy's seal is still the same.
    rows: Option<i64>,
    sources_seal: Option<String>,
    settled: Changes,
    late: Changes,
}

#[derive(Deserialize)]
struct Changes {
    keys: u64,
    growth: i64,
    are_known: bool,
    /// Each is an array of places in `changed`.
    slices: Vec<String>,
}

/// A query for each [`Pending`]. Batches from `late` on are late.
pub fn pending(late: u64) -> String {
    let changes = |is_late| {
        format!(
            "coalesce((SELECT it FROM changes WHERE (relation, is_late) = (name, {is_late})),
                      '{{\"keys\": 0, \"growth\": 0, \"are_known\": true, \"slices\": []}}')"
        )
    };
    format!(
        "WITH changes (relation, is_late, it) AS (
             SELECT relation, is_late, jsonb_build_object('keys', sum(count), 'growth', sum(growth), 'are_known', bool_and(are_known), 'slices', jsonb_agg(places))
             FROM (SELECT relation, is_late, sum(count) AS count, sum(growth) AS growth, bool_and(is_known) AS are_known, array_agg(place)::text AS places
                   FROM (SELECT relation, batch >= {late} AS is_late, count, growth, keys IS NOT NULL AS is_known, ctid AS place,
                                div(sum(count) OVER (PARTITION BY relation, batch >= {late} ORDER BY batch, ctid) - count, {KEYS_AT_ONCE}) AS slice
                         FROM tidemark_import.changed) parts
                   GROUP BY relation, is_late, slice) slices
             GROUP BY relation, is_late)
         SELECT name, now.seal, CASE WHEN proof.seal = now.seal THEN rows END AS rows, sources_seal, {} AS settled, {} AS late
         FROM ({}) now LEFT JOIN tidemark_import.proofs proof ON proof.relation = name",
        changes(false),
        changes(true),
        proofs::copys_seals()
    )
}

impl Pending {
    /// The rows that it had at its last comparison, if that still counts, and keys tell what has changed since.
    pub fn proven_rows(&self, sources_seal: Option<&String>) -> Option<i64> {
        let is_sealed = sources_seal.is_some() && self.sources_seal.as_ref() == sources_seal;
        self.rows.filter(|_| is_sealed && self.settled.are_known)
    }

    pub fn has_changes(&self) -> bool {
        !self.settled.slices.is_empty()
    }

    pub fn is_unproven(&self, sources_seal: Option<&String>) -> bool {
        self.proven_rows(sources_seal).is_none()
    }
}

pub enum Verdict {
    /// With its rows before the late batches. A table with no seal has no proof.
    Equal(i64, Option<Proof>),
    Differs(String),
    /// Its late changes have no keys, or too many.
    Unsettled,
}

#[derive(Deserialize)]
struct Exported {
    id: String,
    seal: String,
}

pub struct Comparison<'a> {
    source: &'a Snapshot,
    copy: Server,
    /// A statement that enters the copy's snapshot.
    enter: String,
    /// See [`proofs::seal_of_all`].
    pub seal: String,
    pending: BTreeMap<String, Pending>,
    sources_seals: BTreeMap<String, String>,
    keys: BTreeMap<u32, tables::Table>,
    key: Key,
    jobs: usize,
    turns: Semaphore,
    holder: Child,
}

/// The places of some rows at the source, and in the copy.
type Places = [BTreeSet<String>; 2];

impl<'a> Comparison<'a> {
    /// For when the copy has all that the `source` shows. It had the batches before `late` when that was taken.
    pub async fn begin(
        sides: &Sides,
        source: &'a Snapshot,
        late: u64,
        jobs: usize,
    ) -> Result<Comparison<'a>> {
        let of_copy = async {
            let export =
                format!("SELECT pg_export_snapshot() AS id, ({}) AS seal", proofs::seal_of_all());
            let export = format!("{BEGIN}; {}", as_json(&export));
            let (holder, mut exported) = ask::<Exported>(sides.copy.psql(&[])?, &export).await?;
            let (holder, pending) = ask::<Pending>(holder, &as_json(&pending(late))).await?;
            anyhow::Ok((holder, exported.pop().context("the copy gave no snapshot")?, pending))
        };
        let of_source = async {
            let seals = as_json(&proofs::sources_seals());
            let (session, seals) = ask::<Sealed>(source.session().await?, &seals).await?;
            let describe = as_json(&tables::descriptions(&sides.slot.name));
            let (session, tables) = ask::<tables::Table>(session, &describe).await?;
            close(session).await;
            anyhow::Ok((seals, tables))
        };
        let ((holder, Exported { id, seal }, pending), (seals, tables)) =
            tokio::try_join!(of_copy, of_source)?;
        Ok(Comparison {
            source,
            copy: sides.copy.clone(),
            enter: format!("SET TRANSACTION SNAPSHOT {}", literal(&id)),
            seal,
            pending: pending.into_iter().map(|it| (it.name.clone(), it)).collect(),
            sources_seals: proofs::by_name(seals),
            keys: tables.into_iter().map(|it| (it.oid, it)).collect(),
            key: Key::random(),
            jobs,
            turns: Semaphore::new(jobs),
            holder,
        })
    }

    pub async fn close(self) {
        close(self.holder).await;
    }

    /// The tables for which no earlier comparison holds.
    pub fn unproven(&self) -> impl Iterator<Item = &Table> {
        self.tables().filter(|table| {
            let seal = self.sources_seals.get(&table.name);
            self.pending.get(&table.name).is_none_or(|it| it.is_unproven(seal))
        })
    }

    fn tables(&self) -> impl Iterator<Item = &'a Table> {
        self.source.tables.iter().filter(|it| !it.is_view)
    }

    /// Gives each table of the source's snapshot, its verdict, and how long that took.
    pub async fn run(&self) -> Result<Vec<(&'a Table, Verdict, Duration)>> {
        let compare = async |table: &'a Table| {
            let began = Instant::now();
            let verdict = self.compare(table).await;
            let verdict = verdict.with_context(|| format!("cannot compare {}", table.name))?;
            Ok((table, verdict, began.elapsed()))
        };
        stream::iter(self.tables()).map(compare).buffer_unordered(self.jobs).try_collect().await
    }

    async fn compare(&self, table: &Table) -> Result<Verdict> {
        let name = &table.name;
        let pending = self.pending.get(name).context("the copy has no such table")?;
        let Pending { settled, late, .. } = pending;
        let sources_seal = self.sources_seals.get(name);
        let equal = |rows| {
            let seals = sources_seal.cloned().zip(pending.seal.clone());
            let proof = seals.map(|(sources_seal, seal)| Proof { rows, sources_seal, seal });
            Ok(Verdict::Equal(rows, proof))
        };
        let proven = pending.proven_rows(sources_seal);
        if let Some(rows) = proven.filter(|_| !pending.has_changes()) {
            return equal(rows);
        }
        let has_late = !late.slices.is_empty();
        if has_late && !(table.is_safe_to_plan && late.are_known && late.keys <= LATE_KEYS_MAX) {
            return Ok(Verdict::Unsettled);
        }
        let mut left_out = Places::default();
        for slice in &late.slices {
            let found = self.find(table, slice).await?;
            left_out.iter_mut().zip(found).for_each(|(all, found)| all.extend(found));
        }

        let cost = ROWS_FOR_A_LOOKUP + ROWS_FOR_A_KEY * settled.keys.cast_signed();
        if let Some(rows) = proven.filter(|rows| table.is_safe_to_plan && *rows > cost) {
            let compare = async |slice: &String| {
                let found = self.find(table, slice).await?;
                let among = |side: usize| {
                    format!("ctid = ANY ({})", tids(found[side].difference(&left_out[side])))
                };
                let [theirs, ours] = self.digests(table, [among(0), among(1)]).await?;
                anyhow::Ok(theirs == ours)
            };
            let slices = stream::iter(&settled.slices).map(compare).buffer_unordered(self.jobs);
            return match slices.try_all(async |is_equal| is_equal).await? {
                true => equal(rows + settled.growth),
                false => Ok(Verdict::Differs(format!(
                    "the copy of {name} differs from the source in a row that the source has changed"
                ))),
            };
        }

        let piece = async |condition: String| {
            let without = |places: &BTreeSet<String>| match places.is_empty() {
                true => condition.clone(),
                false => format!("{condition} AND ctid <> ALL ({})", tids(places.iter())),
            };
            self.digests(table, left_out.each_ref().map(without)).await
        };
        let pieces = rows::conditions(table, table.is_safe_to_plan);
        let mut pieces = stream::iter(pieces).map(piece).buffer_unordered(self.jobs);
        let [mut theirs, mut ours] = [Digest::default(); 2];
        while let Some(piece) = pieces.try_next().await? {
            theirs.add(piece[0]);
            ours.add(piece[1]);
        }
        match ours.require(theirs, name) {
            Ok(()) => equal((ours.rows + left_out[1].len() as u64).cast_signed() - late.growth),
            Err(error) => Ok(Verdict::Differs(error.to_string())),
        }
    }

    /// Of the rows that meet each side's condition.
    async fn digests(&self, table: &Table, conditions: [String; 2]) -> Result<[Digest; 2]> {
        let _turn = self.turns.acquire().await?;
        let (source, [theirs, ours]) = (self.source, &conditions);
        let digests = tokio::try_join!(
            rows::digest_of_source(source, table, theirs, self.key),
            rows::digest_of_copy(&self.copy, &self.enter, table, ours, &source.encoding, self.key)
        );
        Ok(digests?.into())
    }

    /// The rows with the keys of a slice.
    async fn find(&self, table: &Table, slice: &str) -> Result<Places> {
        let _turn = self.turns.acquire().await?;
        let read = format!(
            "{BEGIN}; {}; SELECT keys FROM tidemark_import.changed WHERE ctid = ANY ({}::tid[])",
            self.enter,
            literal(slice)
        );
        let keys = String::from_utf8(self.copy.execute(&read).await?)?;
        let keys = Vec::from_iter(BTreeSet::from_iter(keys.lines()));
        ensure!(!keys.is_empty(), "its changes are gone");
        let query = lookup(self.keys.get(&table.oid).context("it is not published")?, &keys);
        let found = tokio::try_join!(
            self.source.decide(table, BY_KEY, &query),
            decide_as(None, &self.copy, &self.enter, BY_KEY, &query)
        )?;
        Ok([found.0, found.1].map(|it| it.split_whitespace().map(str::to_owned).collect()))
    }
}

/// A query for the places of the rows with those keys. The first row gives each literal its type, so no user's cast is called.
fn lookup(table: &tables::Table, keys: &[&str]) -> String {
    let columns = Vec::from_iter(table.columns.iter().filter(|it| it.key.is_some()));
    let types = Vec::from_iter(columns.iter().map(|it| format!("NULL::{}", it.r#type)));
    let equals = |(place, column): (usize, &&tables::Column)| {
        column.equals(&format!("tidemark_keys.column{}", place + 1))
    };
    format!(
        "SELECT concat(string_agg(place::text, ' ')) FROM (VALUES ({}), {}) tidemark_keys,
         LATERAL (SELECT ctid AS place FROM ONLY {} tidemark_rows WHERE true{} OFFSET 0) found",
        types.join(", "),
        keys.join(","),
        table.name,
        String::from_iter(columns.iter().enumerate().filter_map(equals))
    )
}

/// The table's owner may have had a hand in them.
fn tids<'a>(places: impl Iterator<Item = &'a String>) -> String {
    let places = Vec::from_iter(places.map(|it| format!("\"{it}\"")));
    format!("{}::tid[]", literal(&format!("{{{}}}", places.join(","))))
}
