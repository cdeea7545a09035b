//! Notes whose rows each transaction changes, so that the publisher knows which tables belong together.

use std::collections::BTreeSet;

use base::Lsn;
use pgformat::relation::RelFile;
use pgformat::state::{Effect, Outcome, Xid};
use publisher::{CommitNews, Commits};

/// Of open transactions, and as many of commits that nobody has asked for. Beyond that all are
/// forgotten, and count as unknown.
const ENTRIES_MAX: usize = 100_000;

/// A lesser number is a catalog's.
const FIRST_USER_FILE: u32 = 16384;

#[derive(Default)]
pub struct Writers {
    /// A subtransaction is here under its own id.
    open: BTreeSet<(Xid, RelFile)>,
    /// An earlier transaction may have written more than `open` says.
    known_from: u64,
    news: CommitNews,
}

impl Writers {
    /// The log is followed from there.
    pub fn new(position: Lsn, next_xid: Xid) -> Writers {
        let news = CommitNews { unknown_through: position, ..CommitNews::default() };
        Writers { open: BTreeSet::new(), known_from: next_xid.0, news }
    }

    pub fn note_write(&mut self, xid: Xid, file: RelFile, next_xid: Xid) {
        if file.number >= FIRST_USER_FILE
            && self.open.insert((xid, file))
            && self.open.len() > ENTRIES_MAX
        {
            (self.open, self.known_from) = (BTreeSet::new(), next_xid.0);
        }
    }

    pub fn note_effect(&mut self, effect: &Effect, position: Lsn) {
        let Effect::End { xid, subxids, outcome, changed_catalogs_of } = effect else { return };
        let [least, greatest] = [0, u32::MAX].map(|it| RelFile { database: it, number: it });
        let mut files = BTreeSet::new();
        for &xid in subxids.iter().chain([xid]) {
            let written = self.open.extract_if((xid, least)..=(xid, greatest), |_| true);
            files.extend(written.map(|(_, file)| file));
        }
        if *outcome != Outcome::Committed {
            return;
        }
        if xid.0 < self.known_from {
            self.news.unknown_through = position;
        }
        let with_catalogs = changed_catalogs_of.is_some();
        let Some(&one) = files.first().filter(|_| with_catalogs || files.len() > 1) else { return };
        let commits = self.news.commits.get_or_insert_with(|| Commits::at(position));
        commits.last = position;
        files.iter().for_each(|other| commits.together.join(one, *other));
        commits.with_catalogs.extend(files.iter().filter(|_| with_catalogs));
        if commits.file_count() > ENTRIES_MAX {
            (self.news.commits, self.news.unknown_through) = (None, position);
        }
    }

    /// `applied` must have been read before this was locked.
    pub fn take_news(&mut self, applied: Lsn) -> CommitNews {
        let news = CommitNews { through: applied, commits: self.news.commits.take(), ..self.news };
        self.news.told_through = news.commits.as_ref().map_or(news.told_through, |it| it.last);
        news
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn file(number: u32) -> RelFile {
        RelFile { database: 5, number: FIRST_USER_FILE + number }
    }

    fn end(writers: &mut Writers, xids: &[u64], outcome: Outcome, position: u64) {
        let (xid, subxids) = (Xid(xids[0]), xids[1..].iter().copied().map(Xid).collect());
        let effect = Effect::End { xid, subxids, outcome, changed_catalogs_of: None };
        writers.note_effect(&effect, Lsn(position));
    }

    #[test]
    fn a_commit_ties_what_it_and_its_subtransactions_wrote() {
        let mut writers = Writers::new(Lsn(1), Xid(10));
        for (xid, number) in [(10, 1), (11, 2), (12, 3), (13, 4), (14, 5), (14, 6)] {
            writers.note_write(Xid(xid), file(number), Xid(15));
        }
        end(&mut writers, &[12], Outcome::Aborted, 2);
        end(&mut writers, &[10, 11], Outcome::Committed, 3);
        end(&mut writers, &[13], Outcome::Committed, 4);
        end(&mut writers, &[14], Outcome::Aborted, 5);
        let news = writers.take_news(Lsn(5));
        assert_eq!(Vec::from_iter(news.commits.unwrap().together.sets()), [[file(1), file(2)]]);
        assert!(news.unknown_through == Lsn(1) && writers.open.is_empty());
        assert_eq!(writers.take_news(Lsn(5)).told_through, Lsn(3));
    }

    #[test]
    fn a_transaction_that_was_not_seen_whole_is_unknown() {
        let mut writers = Writers::new(Lsn(1), Xid(10));
        end(&mut writers, &[9], Outcome::Committed, 2);
        assert_eq!(writers.take_news(Lsn(2)).unknown_through, Lsn(2));
        for xid in 10..=10 + ENTRIES_MAX as u64 {
            writers.note_write(Xid(xid), file(1), Xid(xid + 1));
        }
        end(&mut writers, &[10], Outcome::Committed, 3);
        assert!(writers.take_news(Lsn(3)).unknown_through == Lsn(3) && writers.open.is_empty());
    }
}
