//! Every read is of the one history, is fresh where that is promised, and shows whole transactions.

use std::collections::HashMap;
use std::fmt;
use std::ops::Range;

use base::Lsn;

use super::{Findings, Floors, Truth, Violation};
use crate::history::{History, Key, Outcome, Query, Shelf, Source, Time, TransactionId};

/// One list as a client saw it. What a transaction saw counts even if it then aborted.
pub(super) struct Read<'a> {
    pub key: Key,
    pub list: &'a [TransactionId],
    pub source: Source,
    pub during: Range<Time>,
    pub position: Option<Lsn>,
}

impl fmt::Display for Read<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Read { key, list, source, during, position } = self;
        write!(f, "{source:?} from {} to {}", during.start, during.end)?;
        position.iter().try_for_each(|position| write!(f, " at {position}"))?;
        write!(f, " read list {key} as {list:?}")
    }
}

pub(super) fn reads(history: &History) -> impl Iterator<Item = Read<'_>> {
    let by_transactions = history.transactions().flat_map(|transaction| {
        transaction.steps.iter().filter_map(|step| {
            let (source, during) = (transaction.source, transaction.during.clone());
            Some(Read { key: step.key, list: step.saw.as_ref()?, source, during, position: None })
        })
    });
    by_transactions.chain(history.queries().flat_map(reads_of))
}

fn reads_of(query: &Query) -> impl Iterator<Item = Read<'_>> {
    let lists = lists_of(query);
    query.keys.clone().map(move |key| Read {
        key,
        list: lists.get(&key).copied().unwrap_or_default(),
        source: query.source,
        during: query.during.clone(),
        position: query.position,
    })
}

fn lists_of(query: &Query) -> HashMap<Key, &[TransactionId]> {
    query.rows.iter().map(|(key, list)| (*key, list.as_slice())).collect()
}

pub(super) fn check(history: &History, truth: &Truth, findings: &mut Findings) {
    check_one_history(history, truth, findings);
    check_freshness(history, truth, findings);
    for query in history.queries() {
        check_snapshot(query, truth, findings);
    }
}

fn check_one_history(history: &History, truth: &Truth, findings: &mut Findings) {
    for read in reads(history) {
        let last = truth.list(read.key);
        if !last.starts_with(read.list) {
            let violation = match read.list.iter().all(|id| last.contains(id)) {
                true => Violation::ForkedHistory,
                false => Violation::VanishedRead,
            };
            findings.add(violation, format_args!("{read}, which ended as {last:?}"));
        }
    }
}

/// A primary must show what was acknowledged, or read on a primary, before it was asked. `latest`
/// must also show what was read at a position. A primary need not: PostgreSQL makes a commit
/// visible a moment after it logs it.
fn check_freshness(history: &History, truth: &Truth, findings: &mut Findings) {
    let is_primary = |source| matches!(source, Source::Gateway | Source::Primary);
    let known = |counts: &dyn Fn(Source) -> bool| {
        let acknowledged =
            history.transactions().filter(|each| each.outcome == Outcome::Acknowledged);
        let appended = acknowledged.flat_map(|each| {
            let fact = |key| Some((key, each.during.end, truth.length_with(key, each.id)?));
            each.appended_keys().filter_map(fact)
        });
        let seen = reads(history).filter(|read| counts(read.source));
        Floors::new(appended.chain(seen.map(|read| (read.key, read.during.end, read.list.len()))))
    };
    let (known_on_primaries, known_anywhere) = (known(&is_primary), known(&|_| true));

    for read in reads(history) {
        let (floors, violation) = match read.source {
            source if is_primary(source) => (&known_on_primaries, Violation::StaleRead),
            Source::Latest => (&known_anywhere, Violation::StaleLatest),
            Source::Replica => (&known_anywhere, Violation::StaleReplica),
            _ => continue,
        };
        // Within one tick of the clock, either may have come first.
        let before = Time(read.during.start.0.saturating_sub(1));
        if let Some((since, floor)) = floors.contradicted_by(read.key, before, read.list.len()) {
            findings.add(violation, format_args!("{read}, known to have {floor} since {since}"));
        }
    }
}

fn check_snapshot(query: &Query, truth: &Truth, findings: &mut Findings) {
    let name = format_args!("{:?} at {} ({:?})", query.source, query.during.start, query.position);
    let lists = lists_of(query);
    if lists.len() < query.rows.len() || lists.keys().any(|key| !query.keys.contains(key)) {
        findings.add(Violation::Phantom, format_args!("{name} has a row twice, or unasked"));
    }
    let elements = query.rows.iter().flat_map(|(_, list)| list);
    for writer in elements.filter_map(|id| truth.transactions.get(id)) {
        let lacks = |key: &Key| !lists.get(key).is_some_and(|list| list.contains(&writer.id));
        if let Some(key) = writer.appended_keys().filter(|key| query.keys.contains(key)).find(lacks)
        {
            let example = format_args!("{name} has {}, but not in list {key}", writer.id);
            findings.add(Violation::PartialTransaction, example);
        }
    }
    if let Some(mut shelves) = query.shelves.clone() {
        let due = |key| Some(Shelf::whole(key, *lists.get(&key)?.last()?));
        let due: Vec<_> = query.keys.clone().filter_map(due).collect();
        shelves.sort();
        if shelves != due {
            let example = format_args!("{name} has {shelves:?}, where its lists say {due:?}");
            findings.add(Violation::PartialTransaction, example);
        }
    }
    if let Some(totals) = query.totals
        && totals.elements != totals.elements_on_receipts
    {
        findings.add(Violation::PartialTransaction, format_args!("{name} has {totals:?}"));
    }
}
