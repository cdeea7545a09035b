//! The serializable transactions that committed could have run one at a time.
//!
//! That is so if their dependencies have no cycle (Adya, 1999). A list's final order gives them all:
//! whoever saw n elements comes after the writer of the nth, and before the writer of the next.

use std::collections::HashMap;

use super::{Findings, Truth, Violation};
use crate::history::{History, Outcome, Transaction, TransactionId};

/// For each transaction, those that must come before it.
type Dependencies = HashMap<TransactionId, Vec<TransactionId>>;

pub(super) fn check(history: &History, truth: &Truth, findings: &mut Findings) {
    let has_committed = |each: &Transaction| {
        each.outcome == Outcome::Acknowledged || truth.receipts.contains(&each.id)
    };
    let mut dependencies = Dependencies::new();
    let mut order = |earlier: Option<&TransactionId>, later: Option<&TransactionId>| {
        if let (Some(earlier), Some(later)) = (earlier, later)
            && earlier != later
        {
            dependencies.entry(*later).or_default().push(*earlier);
        }
    };
    for each in history.transactions().filter(|each| each.is_serializable && has_committed(each)) {
        for step in &each.steps {
            let list = truth.list(step.key);
            let seen = step.saw.as_ref().map(Vec::len);
            let overwritten = truth.length_with(step.key, each.id).map(|length| length - 1);
            for length in seen.into_iter().chain(overwritten) {
                order(list.get(..length).and_then(<[_]>::last), Some(&each.id));
                order(Some(&each.id), list.get(length));
            }
        }
    }
    if let Some(cycle) = find_cycle(&dependencies) {
        let example = format_args!("each must come after the next, and so on round: {cycle:?}");
        findings.add(Violation::NotSerializable, example);
    }
}

/// A depth-first search, with its own stack because paths are as long as the history.
fn find_cycle(dependencies: &Dependencies) -> Option<Vec<TransactionId>> {
    enum Visit {
        OnPath { depth: usize },
        Done,
    }
    let edges_of = |id| dependencies.get(&id).map(Vec::as_slice).unwrap_or_default().iter();
    let mut visits = HashMap::new();
    for &root in dependencies.keys() {
        if visits.contains_key(&root) {
            continue;
        }
        visits.insert(root, Visit::OnPath { depth: 0 });
        let mut path = vec![(root, edges_of(root))];
        while let Some((id, edges)) = path.last_mut() {
            let Some(&next) = edges.next() else {
                visits.insert(*id, Visit::Done);
                path.pop();
                continue;
            };
            match visits.get(&next) {
                Some(Visit::OnPath { depth }) => {
                    return Some(path[*depth..].iter().map(|(id, _)| *id).collect());
                }
                Some(Visit::Done) => {}
                None => {
                    visits.insert(next, Visit::OnPath { depth: path.len() });
                    path.push((next, edges_of(next)));
                }
            }
        }
    }
    None
}
