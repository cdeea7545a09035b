//! The final state has every acknowledged transaction, no aborted one, and others whole or not at all.

use std::collections::{HashMap, HashSet};

use super::{Findings, Truth, Violation};
use crate::history::{FinalState, History, Outcome};

pub(super) fn check(history: &History, state: &FinalState, truth: &Truth, findings: &mut Findings) {
    check_outcomes(history, truth, findings);
    check_origins(state, truth, findings);
    check_tickets(history, findings);
}

fn check_outcomes(history: &History, truth: &Truth, findings: &mut Findings) {
    for transaction in history.transactions() {
        let (id, appends) = (transaction.id, transaction.appended_keys().count());
        if appends == 0 {
            continue;
        }
        let elements = transaction.appended_keys().filter_map(|key| truth.length_with(key, id));
        let parts = elements.count() + usize::from(truth.receipts.contains(&id));
        let violation = match transaction.outcome {
            _ if 0 < parts && parts <= appends => Violation::PartialTransaction,
            Outcome::Acknowledged | Outcome::Prepared if parts == 0 => Violation::LostCommit,
            Outcome::Aborted if parts > 0 => Violation::Phantom,
            _ => continue,
        };
        findings.add(violation, format_args!("{parts} parts remain of {transaction:?}"));
    }
}

/// Everything in the final state was written by a client, once.
fn check_origins(state: &FinalState, truth: &Truth, findings: &mut Findings) {
    if truth.lists.len() < state.lists.len() || truth.receipts.len() < state.receipts.len() {
        findings.add(Violation::Phantom, "the final state has two rows with one primary key");
    }
    for id in state.receipts.iter().filter(|id| !truth.transactions.contains_key(id)) {
        findings.add(Violation::Phantom, format_args!("nobody wrote receipt {id}"));
    }
    for (key, list) in &state.lists {
        let mut seen = HashSet::new();
        for id in list {
            let writer = truth.transactions.get(id);
            let was_sent = writer.is_some_and(|writer| writer.appended_keys().any(|to| to == *key));
            if !was_sent || !seen.insert(id) {
                findings.add(Violation::Phantom, format_args!("{id} in list {key}: {list:?}"));
            }
        }
    }
}

fn check_tickets(history: &History, findings: &mut Findings) {
    let mut holders = HashMap::new();
    for transaction in history.transactions() {
        if let Some(ticket) = transaction.ticket
            && let Some(other) = holders.insert(ticket, transaction.id)
        {
            let example = format_args!("{ticket} went to {other} and to {}", transaction.id);
            findings.add(Violation::RepeatedSequenceValue, example);
        }
    }
}
