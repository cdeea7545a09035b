//! Which term wrote which part of a log.

use std::sync::Arc;

use base::{LogEnd, Lsn, Term};
use serde::{Deserialize, Serialize};

use crate::rules::Rule;

/// A position with the term of the record that ends there. It identifies all of the log before it.
///
/// The order of the fields is the order in which elections rank logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tip {
    pub term: Term,
    pub end: Lsn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Reign {
    term: Term,
    /// The end of the log that this term's leader inherited.
    from: LogEnd,
}

/// The terms of one leader's log, oldest first. The log before the first of them is committed, and counts
/// as term 0's: it is the founders', or of terms that have been forgotten.
///
/// A follower holds its leader's history, which may reach further than its own log does so far.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TermHistory(Arc<[Reign]>);

impl TermHistory {
    /// The term of the leader whose history this is.
    pub fn leader_term(&self) -> Term {
        self.0.last().map_or(Term(0), |reign| reign.term)
    }

    #[cfg(test)]
    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }

    pub fn tip(&self, end: Lsn) -> Tip {
        let reign = self.0.iter().rfind(|reign| reign.from.end < end);
        Tip { term: reign.map_or(Term(0), |reign| reign.term), end }
    }

    /// Whether the log that ends at `tip` is known to be no part of this one.
    pub fn excludes(&self, tip: Tip) -> bool {
        let own = self.tip(tip.end).term;
        tip.term <= self.leader_term() && own != tip.term && own.min(tip.term) > Term(0)
    }

    /// The terms that begin at or after `position`, each with the end of the log that it inherited.
    pub fn terms_from(&self, position: Lsn) -> impl Iterator<Item = (Term, LogEnd)> {
        let earlier = self.0.partition_point(|reign| reign.from.end < position);
        self.0[earlier..].iter().map(|reign| (reign.term, reign.from))
    }

    /// The history of a leader that inherits this log up to `end`.
    pub(crate) fn continued(&self, term: Term, end: LogEnd) -> TermHistory {
        let inherited = self.0.iter().copied().filter(|reign| reign.from.end < end.end);
        TermHistory(inherited.chain([Reign { term, from: end }]).collect())
    }

    /// Without all but its last `count` terms, as far as the first that is left has a committed record.
    pub(crate) fn shortened(self, count: usize, commit: Lsn) -> TermHistory {
        let mut surplus = self.0.len().saturating_sub(count);
        if Rule::OnlyCommittedTermsAreForgotten.holds() {
            let committed = self.0.partition_point(|reign| reign.from.end < commit);
            surplus = surplus.min(committed.saturating_sub(1));
        }
        TermHistory(self.0[surplus..].into())
    }

    /// How much of a log with this history, which ends at `end`, is also part of `other`'s.
    /// None if one has forgotten the terms by which that could be told.
    pub(crate) fn shared_with(&self, other: &TermHistory, end: LogEnd) -> Option<LogEnd> {
        let start = [self, other].map(|it| it.0.first().map(|reign| reign.from.end));
        let start = start[0].max(start[1]);
        let [(our_older, ours), (their_older, theirs)] = [self, other]
            .map(|it| it.0.split_at(it.0.partition_point(|reign| Some(reign.from.end) < start)));
        let common = ours.iter().zip(theirs).take_while(|(ours, theirs)| ours == theirs).count();
        let begin_alike = our_older.is_empty() && their_older.is_empty();
        if common == 0 && !begin_alike && Rule::ForgottenTermsAreNotGuessed.holds() {
            return None;
        }
        let partings = [ours, theirs].into_iter().filter_map(|reigns| reigns.get(common));
        let earlier = |a: LogEnd, b: LogEnd| if b.end < a.end { b } else { a };
        Some(partings.map(|reign| reign.from).fold(end, earlier))
    }

    /// How much of its log a member with this history may give to a peer with the history `other`.
    pub fn fetchable_by(&self, other: &TermHistory, flushed: LogEnd) -> Lsn {
        if !Rule::OnlyAgreedLogIsFetched.holds() {
            return flushed.end;
        }
        self.shared_with(other, flushed).unwrap_or_default().end
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(end: u64) -> LogEnd {
        LogEnd { end: Lsn(end), last_record: Lsn(end - 1) }
    }

    fn history(reigns: &[(u64, u64)]) -> TermHistory {
        let continued =
            |history: TermHistory, &(term, from)| history.continued(Term(term), at(from));
        reigns.iter().fold(TermHistory::default(), continued)
    }

    #[test]
    fn a_term_counts_only_once_it_has_a_record() {
        let history = history(&[(1, 10), (3, 20)]);
        let terms = [10, 11, 20, 21].map(|end| history.tip(Lsn(end)).term.0);
        assert_eq!(terms, [0, 1, 1, 3]);
    }

    #[test]
    fn a_term_that_wrote_nothing_is_forgotten() {
        assert_eq!(history(&[(1, 10), (2, 20), (3, 20)]), history(&[(1, 10), (3, 20)]));
    }

    #[test]
    fn logs_part_where_the_first_of_them_changes_term() {
        let (ours, theirs) = (history(&[(1, 10), (2, 30)]), history(&[(1, 10), (3, 20)]));
        assert_eq!(ours.shared_with(&theirs, at(40)), Some(at(20)));
        assert_eq!(theirs.shared_with(&ours, at(40)), Some(at(20)));
        assert_eq!(ours.shared_with(&theirs, at(15)), Some(at(15)));
        assert_eq!(ours.shared_with(&ours, at(40)), Some(at(40)));
    }

    #[test]
    fn a_short_history_is_compared_from_its_first_term() {
        let whole = history(&[(1, 10), (2, 20), (4, 30), (6, 40)]);
        let short = whole.clone().shortened(1, Lsn(35));
        assert_eq!(short, history(&[(4, 30), (6, 40)]));
        for (other, shared) in [
            (whole, Some(at(50))),
            (history(&[(1, 10), (2, 20), (4, 30), (5, 35)]), Some(at(35))),
            (history(&[(1, 10), (3, 30)]), None),
            (history(&[(1, 10)]), None),
        ] {
            assert_eq!(short.shared_with(&other, at(50)), shared);
            assert_eq!(other.shared_with(&short, at(50)), shared);
        }
    }
}
