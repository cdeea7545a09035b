//! Keeps account of the transactions that tie a table to others, for as long as it may lack one.
//!
//! Tied tables are written in the same [round](crate::rounds). If one is left behind all the same, the
//! cut says what it lacks, and other engines are refused it. Wherever this is inexact, it ties too much.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use base::Lsn;
use lake::Shown;
use pgformat::relation::RelFile;
use rows::{Catalog, Cursor, TableId};
use tokio::sync::watch;

use crate::commits::{CommitNews, Commits, Groups};

/// Of each list of commits. Beyond that, its oldest are taken together.
const SPANS_MAX: usize = 128;

/// In those oldest. Beyond that they are forgotten, since a table can stay behind for ever.
const FILES_MAX: usize = 100_000;

/// A cut's position may come from another replica than the one that tells of commits.
const NEWS_WAIT_MAX: Duration = Duration::from_secs(2);

/// What the pageserver has told, and no cut has reached.
#[derive(Default)]
pub struct Inbox {
    through: Lsn,
    /// `None` until the first news.
    unknown_through: Option<Lsn>,
    spans: VecDeque<Commits>,
}

impl Inbox {
    pub fn add(&mut self, news: CommitNews) {
        let missed = self.unknown_through.unwrap_or(news.told_through);
        let forgotten = push(&mut self.spans, news.commits);
        (self.through, self.unknown_through) =
            (news.through, Some(missed.max(news.unknown_through).max(forgotten)));
    }
}

/// Gives the last commit that it has forgotten to make room, or zero.
#[must_use]
fn push(spans: &mut VecDeque<Commits>, newest: Option<Commits>) -> Lsn {
    spans.extend(newest);
    if spans.len() > SPANS_MAX
        && let Some(second) = spans.remove(1)
    {
        spans[0].append(second);
        if let Some(oldest) = spans.pop_front_if(|it| it.file_count() > FILES_MAX) {
            return oldest.last;
        }
    }
    Lsn::ZERO
}

pub struct Ties {
    inbox: watch::Sender<Inbox>,
    /// About one for each cut that some table has not reached. Oldest first.
    spans: VecDeque<Commits>,
    /// A parent can be older than all its members, and so than the spans.
    shown: Shown,
    forgotten_through: Lsn,
    /// Every cut from here on has defined the same things.
    redefined_at: Lsn,
}

/// Tables that transactions between two positions wrote together.
pub struct Tie {
    first: Lsn,
    last: Lsn,
    tables: BTreeSet<TableId>,
    /// They also changed the catalogs, or a file that is no table's any more, and a cut may show that.
    is_in_every_cut: bool,
}

impl Tie {
    /// Whether any of its tables that can be written is yet to get these transactions.
    fn is_pending(&self, cursor: &Cursor) -> bool {
        let mut healthy = self.tables.iter().filter(|table| cursor.failure(**table).is_none());
        self.tables.len() > 1 && healthy.any(|table| cursor.position_of(*table) < Some(self.last))
    }
}

impl Ties {
    /// `position` is the newest cut's.
    pub fn new(inbox: watch::Sender<Inbox>, position: Lsn) -> Ties {
        let (spans, shown, forgotten_through) = Default::default();
        Ties { inbox, spans, shown, forgotten_through, redefined_at: position }
    }

    /// The cut there defines something otherwise than the one before it. A temporary table never does that.
    pub fn note_redefinition(&mut self, position: Lsn) {
        self.redefined_at = self.redefined_at.max(position);
    }

    /// By that position each has begun anew. No catalog shows that if an equal table took a dropped one's oid.
    pub fn note_replaced<'a>(&mut self, tables: impl Iterator<Item = &'a TableId>, position: Lsn) {
        self.shown.last.extend(tables.map(|table| (*table, position)));
    }

    /// Takes in the commits up to a cut's position. `published` is the cursor of the cut before it.
    pub async fn advance(&mut self, published: &Cursor, position: Lsn) {
        let positions = published.behind().values().map(|lag| lag.position);
        let oldest = positions.fold(published.position(), Option::min);
        self.spans.retain(|span| Some(span.last) > oldest);

        let mut inbox = self.inbox.subscribe();
        let has_all = inbox.wait_for(|inbox| inbox.through >= position);
        let has_all = tokio::time::timeout(NEWS_WAIT_MAX, has_all).await.is_ok();
        self.inbox.send_modify(|inbox| {
            let reached = inbox.spans.partition_point(|span| span.last <= position);
            let append = |mut all: Commits, later| {
                all.append(later);
                all
            };
            let whole = inbox.spans.drain(..reached).reduce(append);
            for span in [whole, inbox.spans.pop_front_if(|span| span.first <= position)] {
                self.forgotten_through = self.forgotten_through.max(push(&mut self.spans, span));
            }
            let untold = inbox.unknown_through.filter(|_| has_all).unwrap_or(position);
            self.shown.unknown_through = untold.max(self.forgotten_through).min(position);
        });
    }

    pub fn among(&self, catalog: &Catalog) -> Vec<Tie> {
        // A value is written out of line only together with its row.
        let toast = BTreeSet::from_iter(catalog.all_tables().filter_map(|it| it.toast_file()));
        let mut ties = Vec::new();
        for span in &self.spans {
            let groups = span.together.sets().map(|files| (files, false));
            let alone = span.with_catalogs.iter().map(|file| (vec![*file], true));
            for (mut files, with_catalogs) in groups.chain(alone) {
                files.retain(|file| !toast.contains(file));
                let table_in = |file: &RelFile| Some(catalog.table_in(*file)?.id);
                let tables = BTreeSet::from_iter(files.iter().filter_map(table_in));
                let is_in_every_cut = (with_catalogs || tables.len() < files.len())
                    && self.redefined_at >= span.first;
                if is_in_every_cut || tables.len() > 1 {
                    ties.push(Tie { first: span.first, last: span.last, tables, is_in_every_cut });
                }
            }
        }
        ties
    }

    /// The sets of tables that are to wait for each other, from where `start` has them. That is to keep
    /// all of them readable, so none waits in a chain where one would be refused for being held back.
    pub fn waiting<'a>(
        &self,
        ties: &'a [Tie],
        start: &Cursor,
        altered: &BTreeSet<TableId>,
    ) -> Vec<&'a BTreeSet<TableId>> {
        let pending = ties.iter().filter(|tie| tie.is_pending(start));
        let (mut waiting, mut chains) =
            (Vec::from_iter(pending.map(|tie| &tie.tables)), Groups::default());
        waiting.iter().for_each(|tables| chains.join_all(tables));
        let mut loose = BTreeSet::new();
        for tie in ties {
            let shown = if tie.is_in_every_cut { tie.last } else { Lsn::ZERO };
            let needed = Some(shown.max(self.shown.unknown_through));
            let is_refused = |table: &&TableId| {
                start.failure(**table).is_none()
                    && (start.position_of(**table) < needed || altered.contains(table))
            };
            loose.extend(tie.tables.iter().filter(is_refused).map(|table| chains.least(*table)));
        }
        waiting
            .retain(|tables| tables.first().is_some_and(|it| !loose.contains(&chains.least(*it))));
        waiting
    }

    /// For a cut that has each table where `cursor` says.
    pub fn shown(&mut self, ties: &[Tie], cursor: &Cursor, catalog: &Catalog) -> Shown {
        note_shown(&mut self.shown.last, ties, cursor);
        self.shown.last.retain(|table, _| catalog.table(*table).is_some());
        self.shown.clone()
    }
}

fn note_shown(shown: &mut BTreeMap<TableId, Lsn>, ties: &[Tie], cursor: &Cursor) {
    for tie in ties {
        let tables = tie.tables.iter().map(|table| cursor.position_of(*table));
        let newest = if tie.is_in_every_cut { cursor.position() } else { tables.max().flatten() };
        let Some(newest) = newest.filter(|newest| *newest >= tie.first) else { continue };
        for table in &tie.tables {
            let last = shown.entry(*table).or_default();
            *last = newest.min(tie.last).max(*last);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn commit(position: u64, numbers: [u32; 2]) -> CommitNews {
        let mut commits = Commits::at(Lsn(position));
        let [one, other] = numbers.map(|number| RelFile { database: 5, number });
        commits.together.join(one, other);
        let (through, told_through) = (Lsn(position), Lsn(position - 1));
        CommitNews { through, told_through, commits: Some(commits), ..CommitNews::default() }
    }

    #[tokio::test]
    async fn no_commit_is_forgotten_and_what_was_not_told_counts_as_unknown() {
        let mut ties = Ties::new(watch::Sender::default(), Lsn::ZERO);
        for n in 1..=1000 {
            ties.inbox.send_modify(|inbox| inbox.add(commit(100 + n, [n as u32, n as u32 + 1])));
            if n > 500 {
                ties.advance(&Cursor::default(), Lsn(100 + n)).await;
            }
        }
        assert!(ties.spans.len() <= SPANS_MAX && ties.shown.unknown_through == Lsn(100));
        let mut all = Commits::at(Lsn::ZERO);
        ties.spans.iter().for_each(|span| all.append(span.clone()));
        assert_eq!(Vec::from_iter(all.together.sets().map(|set| set.len())), [1001]);

        ties.advance(&Cursor::default(), Lsn(2000)).await;
        assert_eq!(ties.shown.unknown_through, Lsn(2000));
    }

    #[tokio::test]
    async fn a_table_that_never_catches_up_or_a_cut_that_never_comes_takes_bounded_memory() {
        const FILES_EACH: u32 = 100;
        for has_cuts in [true, false] {
            let mut ties = Ties::new(watch::Sender::default(), Lsn::ZERO);
            for n in 1..=2000 {
                let mut news = commit(u64::from(n), [0, 1]);
                let files = (n * FILES_EACH..).map(|number| RelFile { database: 5, number });
                news.commits
                    .as_mut()
                    .unwrap()
                    .with_catalogs
                    .extend(files.take(FILES_EACH as usize));
                ties.inbox.send_modify(|inbox| inbox.add(news));
                if has_cuts || n == 2000 {
                    ties.advance(&Cursor::default(), Lsn(n.into())).await;
                }
            }
            let files: usize = ties.spans.iter().map(Commits::file_count).sum();
            assert!(files <= FILES_MAX + SPANS_MAX * (FILES_EACH as usize + 1), "{files}");
            assert_eq!(ties.shown.unknown_through.0 + 1, ties.spans[0].first.0);
        }
    }

    /// With large and small commits, and cuts that come seldom or lag behind the news.
    #[tokio::test]
    async fn every_commit_up_to_a_cut_is_in_a_span_or_counts_as_unknown() {
        let mut has_forgotten = false;
        for (cut_every, lag) in [(1, 0), (1, 200), (3, 130), (129, 1), (300, 0), (300, 150)] {
            let mut ties = Ties::new(watch::Sender::default(), Lsn::ZERO);
            for n in 1..=700_u32 {
                let mut news = commit(n.into(), [2 * n, 2 * n + 1]);
                let many = (n << 16..).map(|number| RelFile { database: 6, number });
                let commits = news.commits.as_mut().unwrap();
                commits.with_catalogs.extend(many.take(if n % 100 == 7 { 60_000 } else { 0 }));
                ties.inbox.send_modify(|inbox| inbox.add(news));
                if n % cut_every != 0 || n <= lag {
                    continue;
                }
                ties.advance(&Cursor::default(), Lsn((n - lag).into())).await;
                for known in ties.shown.unknown_through.0 as u32 + 1..=n - lag {
                    let span = ties.spans.iter().find(|it| it.last >= Lsn(known.into())).unwrap();
                    let least = span.together.least(RelFile { database: 5, number: 2 * known + 1 });
                    assert_eq!(least.number, 2 * known, "{cut_every}, {lag}, {n}");
                }
            }
            has_forgotten |= ties.shown.unknown_through > Lsn::ZERO;
        }
        assert!(has_forgotten);
    }
}
