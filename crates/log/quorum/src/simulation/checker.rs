//! What must hold at every moment, whatever has failed. A violation is a panic.

use std::collections::BTreeMap;

use base::{Lsn, Term};

use super::{FIRST_RECORD, Record, offset};
use crate::{Leader, Time};

struct Reign {
    log: Vec<u8>,
    committed: usize,
    /// In true time, not the leader's.
    lease_until: Time,
}

pub struct Checker {
    reigns: BTreeMap<Term, Reign>,
    /// All that any leader has ever called committed.
    pub committed: Vec<u8>,
    /// Leases are not judged once a clock has jumped. All else is.
    pub trusts_clocks: bool,
    pub reads_answered: u64,
}

impl Checker {
    pub fn new() -> Checker {
        let log = FIRST_RECORD.to_vec();
        let genesis = Reign { log: log.clone(), committed: log.len(), lease_until: Time(0) };
        Checker {
            reigns: BTreeMap::from([(Term(0), genesis)]),
            committed: log,
            trusts_clocks: true,
            reads_answered: 0,
        }
    }

    pub fn terms_won(&self) -> usize {
        self.reigns.len() - 1
    }

    pub fn is_committed(&self, record: Record) -> bool {
        self.committed.as_chunks().0.contains(&record)
    }

    pub fn elected(&mut self, now: Time, leader: &Leader) {
        let (term, inherited) = (leader.term(), leader.history().tip(leader.inherited().end));
        assert!(!self.reigns.contains_key(&term), "term {term} has two leaders");
        let log = self.reigns[&inherited.term].log[..offset(inherited.end)].to_vec();
        let must_have = self.committed_before(term);
        assert!(log.starts_with(must_have), "the leader of term {term} lacks committed log");
        for (earlier, reign) in self.reigns.range(..term).filter(|_| self.trusts_clocks) {
            assert!(reign.lease_until <= now, "term {term} began in the lease of term {earlier}");
        }
        self.reigns.insert(term, Reign { log, committed: 0, lease_until: Time(0) });
    }

    pub fn appended(&mut self, term: Term, record: Record) {
        self.reign(term).log.extend(record);
    }

    /// Gives the committed log if `commit` is news.
    pub fn commits(&mut self, term: Term, commit: Lsn) -> Option<&[u8]> {
        let reign = self.reign(term);
        if std::mem::replace(&mut reign.committed, offset(commit)) == offset(commit) {
            return None;
        }
        let log = &self.reigns[&term].log[..offset(commit)];
        for (later, reign) in self.reigns.range(term.next()..) {
            assert!(reign.log.starts_with(log), "the leader of term {later} lacks committed log");
        }
        if !self.committed.starts_with(log) {
            assert!(log.starts_with(&self.committed), "term {term} commits a second history");
            self.committed = log.to_vec();
        }
        Some(log)
    }

    pub fn relies_on_lease(&mut self, now: Time, term: Term, until: Time) {
        self.reign(term).lease_until = until;
        if let Some((later, _)) = self.reigns.range(term.next()..).find(|_| self.trusts_clocks) {
            assert!(until <= now, "term {later} began in the lease of term {term}");
        }
    }

    pub fn newest_term(&self) -> Term {
        *self.reigns.keys().next_back().unwrap()
    }

    pub fn last_terms(&self, count: usize) -> Vec<Term> {
        self.reigns.range(Term(1)..).rev().take(count).map(|(term, _)| *term).collect()
    }

    pub fn answers_read(&mut self, term: Term, newest_when_asked: Term) {
        assert!(term == newest_when_asked, "term {term} answers a stale read");
        self.reads_answered += 1;
    }

    /// A member's log, which is kept from `start` on, must be the beginning of its leader's.
    pub fn holds(&self, followed: Term, log: &[u8], start: Lsn, commit: Lsn) {
        let (start, commit) = (offset(start), offset(commit));
        let leaders = self.reigns[&followed].log.get(start..log.len());
        assert!(leaders == Some(&log[start..]), "a follower of term {followed} has another log");
        let committed = self.committed.get(start..commit);
        assert!(committed == Some(&log[start..commit]), "a member would serve uncommitted log");
    }

    /// A member that has promised `term` cuts its log at `end`.
    pub fn cuts(&self, term: Term, log: &[u8], end: Lsn) {
        let first_cut = |log: &[u8]| log.get(offset(end)..)?.first_chunk().copied();
        let committed: Option<Record> = first_cut(self.committed_before(term));
        assert!(committed.is_none() || committed != first_cut(log), "committed log is cut");
    }

    fn committed_before(&self, term: Term) -> &[u8] {
        let bytes = self.reigns.range(..term).map(|(_, reign)| reign.committed).max();
        &self.committed[..bytes.unwrap_or(0)]
    }

    fn reign(&mut self, term: Term) -> &mut Reign {
        self.reigns.get_mut(&term).unwrap()
    }
}
