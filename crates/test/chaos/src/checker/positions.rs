//! A position has exactly the commits at or before it, whoever is asked and whenever.
//!
//! A client cannot learn where its commit record is, but it learns a position on either side.

use super::reads::reads;
use super::{Findings, Floors, Truth, Violation};
use crate::history::History;

pub(super) fn check(history: &History, truth: &Truth, findings: &mut Findings) {
    check_against_commits(history, truth, findings);
    check_lists_agree(history, findings);
    check_totals_agree(history, findings);
    for query in history.queries() {
        if let Some(asked) = query.asked_position
            && query.position != Some(asked)
        {
            let example = format_args!("asked for {asked}, and read at {:?}", query.position);
            findings.add(Violation::WrongAtPosition, example);
        }
    }
}

fn check_against_commits(history: &History, truth: &Truth, findings: &mut Findings) {
    let committed = Floors::new(history.transactions().flat_map(|each| {
        let fact = |key| Some((key, each.committed_by?, truth.length_with(key, each.id)?));
        each.appended_keys().filter_map(fact)
    }));
    for read in reads(history) {
        let Some(position) = read.position else { continue };
        if let Some((by, floor)) = committed.contradicted_by(read.key, position, read.list.len()) {
            let example = format_args!("{read}, but {floor} were committed by {by}");
            findings.add(Violation::WrongAtPosition, example);
        }
        for id in read.list {
            let open_at = truth.transactions.get(id).and_then(|writer| writer.open_at);
            if let Some(open_at) = open_at.filter(|open_at| position <= *open_at) {
                let example = format_args!("{read}, but {id} was still open at {open_at}");
                findings.add(Violation::WrongAtPosition, example);
            }
        }
    }
}

fn check_lists_agree(history: &History, findings: &mut Findings) {
    let seen = reads(history).filter_map(|read| Some((read.key, read.position?, read.list.len())));
    let seen = Floors::new(seen);
    for read in reads(history) {
        if let Some(position) = read.position
            && let Some((other, floor)) = seen.contradicted_by(read.key, position, read.list.len())
        {
            let example = format_args!("{read}, but another read had {floor} at {other}");
            findings.add(Violation::PositionsDisagree, example);
        }
    }
}

fn check_totals_agree(history: &History, findings: &mut Findings) {
    let answers = history.queries();
    let mut answers: Vec<_> =
        answers.filter_map(|query| Some((query.position?, query.totals?, query.source))).collect();
    answers.sort_by_key(|(position, ..)| *position);
    for (earlier, later) in answers.iter().zip(answers.iter().skip(1)) {
        let has_grown = earlier.0 < later.0 && earlier.1.receipts < later.1.receipts;
        if !has_grown && earlier.1 != later.1 {
            findings.add(Violation::PositionsDisagree, format_args!("{earlier:?}, then {later:?}"));
        }
    }
}
