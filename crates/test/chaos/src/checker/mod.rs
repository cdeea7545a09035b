//! Judges a history by the promises in `docs/promises.md`. It knows nothing of how they are kept.
//!
//! Lists only grow, so the final state gives the one order of each list's appends. Every read must
//! be a beginning of that order, and is then fully described by its length.

mod commits;
mod containment;
mod positions;
mod reads;
mod serializability;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt;

use crate::history::{FinalState, History, Key, Refusal, Source, Transaction, TransactionId};

const EXAMPLES_MAX: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Violation {
    /// An acknowledged commit or prepare is not in the final state.
    LostCommit,
    /// Part of a transaction is there, in the final state or in one snapshot.
    PartialTransaction,
    /// Data that was aborted, that nobody wrote, or that is there twice.
    Phantom,
    /// A client read something that is not in the final state.
    VanishedRead,
    /// A client read a list in another order than the final one.
    ForkedHistory,
    /// A primary's answer lacked something that a client knew before it was asked.
    StaleRead,
    /// The same for `latest`.
    StaleLatest,
    /// And for a read replica.
    StaleReplica,
    NotSerializable,
    /// An answer at a position lacks an earlier commit or has a later one.
    WrongAtPosition,
    /// Two answers at one position differ, or a later position has less.
    PositionsDisagree,
    RepeatedSequenceValue,
    /// A server reported an internal error or corrupt data.
    InternalError,
    /// A sound statement got an error that no fault explains.
    SpuriousError,
    /// A statement was cancelled that its own client had not asked to cancel.
    StrayCancel,
    /// With no node down, one table's or one role's trouble kept another from being served.
    TroubleSpread,
    FailedInspection,
    /// The history lacks what a judgement needs.
    Inconclusive,
}

/// The violations in a history: how many of each kind, and the first few.
#[derive(Debug, Default)]
pub struct Findings(BTreeMap<Violation, (usize, Vec<String>)>);

impl Findings {
    fn add(&mut self, violation: Violation, example: impl fmt::Display) {
        let (count, examples) = self.0.entry(violation).or_default();
        *count += 1;
        if examples.len() < EXAMPLES_MAX {
            examples.push(example.to_string());
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_empty() {
            return writeln!(f, "No violation.");
        }
        for (violation, (count, examples)) in &self.0 {
            writeln!(f, "VIOLATION {violation:?}, {count} in all:")?;
            examples.iter().try_for_each(|example| writeln!(f, "  {example}"))?;
        }
        Ok(())
    }
}

/// The final state and the transactions, indexed.
struct Truth<'a> {
    transactions: HashMap<TransactionId, &'a Transaction>,
    lists: HashMap<Key, &'a [TransactionId]>,
    receipts: HashSet<TransactionId>,
}

impl<'a> Truth<'a> {
    fn new(history: &'a History, state: &'a FinalState) -> Truth<'a> {
        Truth {
            transactions: history.transactions().map(|each| (each.id, each)).collect(),
            lists: state.lists.iter().map(|(key, list)| (*key, list.as_slice())).collect(),
            receipts: state.receipts.iter().copied().collect(),
        }
    }

    fn list(&self, key: Key) -> &'a [TransactionId] {
        self.lists.get(&key).copied().unwrap_or_default()
    }

    /// The length of the list from the moment that it has this transaction's element.
    fn length_with(&self, key: Key, id: TransactionId) -> Option<usize> {
        Some(self.list(key).iter().position(|element| *element == id)? + 1)
    }
}

/// Facts of the form "from this point on, the list is at least so long", where a point is a time
/// or a position.
struct Floors<Point>(HashMap<Key, Vec<(Point, usize)>>);

impl<Point: Ord + Copy> Floors<Point> {
    fn new(facts: impl Iterator<Item = (Key, Point, usize)>) -> Floors<Point> {
        let mut floors: HashMap<Key, Vec<(Point, usize)>> = HashMap::new();
        for (key, point, length) in facts {
            floors.entry(key).or_default().push((point, length));
        }
        for steps in floors.values_mut() {
            steps.sort_unstable();
            steps.dedup_by(|later, kept| later.1 <= kept.1);
        }
        Floors(floors)
    }

    /// A fact that a list of this length at this point contradicts.
    fn contradicted_by(&self, key: Key, point: Point, length: usize) -> Option<(Point, usize)> {
        let steps = self.0.get(&key)?;
        let in_force = &steps[..steps.partition_point(|(from, _)| *from <= point)];
        in_force.last().copied().filter(|(_, floor)| length < *floor)
    }
}

pub fn check(history: &History) -> Findings {
    let mut findings = Findings::default();
    check_inspections(history, &mut findings);
    containment::check(history, &mut findings);
    let Some(state) = history.final_states().last() else {
        findings.add(Violation::Inconclusive, "the final state could not be read");
        return findings;
    };
    if state.receipts.is_empty() {
        findings.add(Violation::Inconclusive, "nothing was committed");
    }
    let truth = Truth::new(history, state);
    commits::check(history, state, &truth, &mut findings);
    reads::check(history, &truth, &mut findings);
    serializability::check(history, &truth, &mut findings);
    positions::check(history, &truth, &mut findings);
    findings
}

fn check_inspections(history: &History, findings: &mut Findings) {
    for inspection in history.inspections() {
        if let Some(failure) = &inspection.failure {
            let (at, claim) = (inspection.at, &inspection.claim);
            findings.add(Violation::FailedInspection, format_args!("at {at}, {claim}: {failure}"));
        }
    }
    for refusal in history.refusals() {
        if let Some(violation) = violation_in(refusal) {
            findings.add(violation, format_args!("{refusal:?}"));
        }
    }
}

/// A fault may cost a client its connection, or the server something that it needs. It explains no other error.
fn violation_in(refusal: &Refusal) -> Option<Violation> {
    let code = refusal.sqlstate.as_deref()?;
    let is_past = matches!(refusal.source, Source::AtPosition | Source::RowsAt);
    match code {
        "08006" | "08007" | "57P01" | "57P02" | "57P03" => None,
        _ if code.starts_with("53") || code.starts_with("58") => None,
        // The position may be from before the tables were made.
        "42P01"
            if is_past
                || matches!(refusal.source, Source::Available | Source::ReplicaAvailable) =>
        {
            None
        }
        // The probe of the past judges its age.
        "72000" if is_past => None,
        // A writer and the one who clears up after writers race to commit it.
        "42704" | "55000" if refusal.message.contains("prepared transaction with") => None,
        "57014" => Some(Violation::StrayCancel),
        // The clients never write one id twice, so a broken constraint is the server's doing.
        _ if code.starts_with("XX") || code.starts_with("23") => Some(Violation::InternalError),
        _ => Some(Violation::SpuriousError),
    }
}
