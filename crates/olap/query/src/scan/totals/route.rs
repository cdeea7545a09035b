//! Lists the rows to add to a total and to take back from it, so that it is that of other rows.
//!
//! A total goes to the other position within the span of time that it has, and then to the other span.
//! A scan is the route from no rows. Nothing here waits for the store.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::logical_expr::Expr;
use itertools::{EitherOrBoth, Itertools};
use lake::{Condition, DataFile};
use roaring::RoaringBitmap;
use sql::Recipe;

use super::history::Delta;
use super::kept::Total;
use crate::scan::exec::rows_to_read;
use crate::scan::filter::{RowFilter, failing};
use crate::scan::{Conditions, Selection, TableScan};
use crate::tail::Part;

/// Finding which of so many rows have ended costs about what totalling one does.
const ROWS_COMPARED_FOR_ONE: usize = 16;
/// So does testing the times of so many.
const ROWS_TESTED_FOR_ONE: usize = 8;

/// All that a statement asks of a table's rows, but for its span of time.
pub struct Question {
    pub recipe: Arc<Recipe>,
    pub projection: Vec<usize>,
    /// They are part of the aggregate's signature.
    pub filters: Vec<Expr>,
}

/// A table's rows at one position, within one span of time.
pub struct Side {
    pub span: Arc<[Expr]>,
    /// With all columns, and with those of the question.
    pub whole: TableScan,
    pub table: TableScan,
    pub sliding: Vec<RowFilter>,
    pub fixed: Vec<RowFilter>,
    pub wanted: Conditions,
}

#[derive(Clone)]
pub enum Stored {
    File(Arc<DataFile>),
    Tail(Part),
}

pub type Among = (Arc<Side>, Stored);

#[derive(Clone)]
pub enum Task {
    /// Take back the rows that live only on the left, and add those that live only on the right.
    /// Both are one file or part, within one span.
    Compare(EitherOrBoth<Among>),
    /// Its rows that are in just one of two spans.
    Edge(Arc<Edges>, Stored),
    Follow(Arc<Side>, Arc<Delta>),
}

/// One position, within two spans.
pub struct Edges {
    pub then: Arc<Side>,
    pub now: Arc<Side>,
    /// What rows meet that are in just one of them.
    pub crossing: Conditions,
}

/// Each task comes with as many rows as would take as long to scan.
#[derive(Clone, Default)]
pub struct Route(pub Vec<(Task, usize)>);

impl Side {
    pub fn new(whole: TableScan, question: &Question, span: Arc<[Expr]>) -> Result<Arc<Side>> {
        let compile =
            |all: &[Expr]| all.iter().map(|it| RowFilter::new(it, &whole)).collect::<Result<_>>();
        let (sliding, fixed) = (compile(&span)?, compile(&question.filters)?);
        let wanted = whole.conditions(&[&*span, &question.filters].concat());
        let columns = question.projection.iter().map(|at| whole.columns[*at].clone()).collect();
        let table = TableScan { columns, ..whole.clone() };
        Ok(Side { span, whole, table, sliding, fixed, wanted }.into())
    }

    /// The numbers of all that it reads.
    pub fn columns(&self) -> BTreeSet<i16> {
        let tested = self.sliding.iter().chain(&self.fixed).flat_map(|it| it.columns.iter());
        self.table.columns.iter().chain(tested).map(|column| column.number).collect()
    }

    /// The files and parts that statistics do not rule out, each with the rows that must be read of it.
    fn stored<'a>(&'a self, conditions: &'a Conditions) -> impl Iterator<Item = (Stored, usize)> {
        let is_own = |file: &&DataFile| self.table.only.iter().all(|own| own.may_be_in(file));
        let files = self.table.files_for(&conditions.files).filter(is_own).filter_map(|file| {
            let rows =
                rows_to_read(file, &conditions.files, &self.table).iter().map(|it| it.1).sum();
            (rows > 0).then(|| (Stored::File(file.clone().into()), rows))
        });
        let parts =
            self.table.tail.iter().filter(|part| part.statistics().may_meet(&conditions.tail));
        files.chain(parts.map(|part| (Stored::Tail(part.clone()), part.live_rows())))
    }

    /// What those of its rows meet that are not in the `other` span.
    fn beyond(&self, other: &Side) -> Conditions {
        let not_null = Vec::from_iter(self.span.iter().flat_map(Expr::column_refs));
        let further = other.span.iter().filter(|filter| !self.span.contains(filter));
        let fails =
            Vec::from_iter(further.map(|it| self.whole.conditions(&[failing(it, &not_null)])));
        let of = |part: fn(&Conditions) -> &Condition| {
            let fails = Condition::Any(fails.iter().map(part).cloned().collect());
            Condition::All(vec![part(&self.wanted).clone(), fails])
        };
        Conditions { files: of(|it| &it.files), tail: of(|it| &it.tail) }
    }
}

impl Stored {
    fn identity(&self) -> (Option<Arc<str>>, usize) {
        match self {
            Stored::File(file) => (Some(file.contents.key.clone()), 0),
            Stored::Tail(part) => (None, part.identity()),
        }
    }
}

impl Route {
    pub fn rows(&self) -> usize {
        self.0.iter().map(|(_, rows)| rows).sum()
    }

    pub fn scan(side: &Arc<Side>) -> Route {
        let task =
            |(stored, rows)| (Task::Compare(EitherOrBoth::Right((side.clone(), stored))), rows);
        Route(side.stored(&side.wanted).map(task).collect())
    }

    /// About those of [`Route::scan`], without a pass over very many files.
    pub fn rows_of_scan(side: &Arc<Side>) -> usize {
        side.table
            .rough_tally(&side.wanted)
            .map_or_else(|| Route::scan(side).rows(), |it| it.rows())
    }

    /// It takes all the rows back.
    pub fn to_nothing(side: &Arc<Side>) -> Route {
        let task =
            |(stored, rows)| (Task::Compare(EitherOrBoth::Left((side.clone(), stored))), rows);
        Route(side.stored(&side.wanted).map(task).collect())
    }

    /// `None` if the table has other columns there.
    pub fn from(total: &Total, question: &Question, goal: &Arc<Side>) -> Result<Option<Route>> {
        let is_alike = total.rows.columns == goal.whole.columns;
        let at =
            goal.whole.standing.as_ref().filter(|at| is_alike && at.columns == total.at.columns);
        let Some(at) = at else { return Ok(None) };
        let halfway = match total.span == goal.span {
            true => goal.clone(),
            false => Side::new(goal.whole.clone(), question, total.span.clone())?,
        };
        // Files that were found to be wrong are not what the log has led to.
        let files = goal.whole.files.as_ref().zip(total.rows.files.as_ref());
        let is_disowned = files.is_some_and(|(now, then)| now.disowns(then));
        let history = &goal.whole.files_from.kept.history;
        let delta = history.between(&total.at, at, &halfway.columns()).filter(|_| !is_disowned);

        let mut route = Route::default();
        if delta.as_ref().is_none_or(|delta| !delta.blocks.is_empty()) {
            let only = delta.as_ref().map(|it| listed(&it.blocks, &goal.whole));
            let side = |rows: &TableScan| {
                let rows = TableScan { only: only.clone().or(rows.only.clone()), ..rows.clone() };
                Side::new(rows, question, total.span.clone())
            };
            route.compare(&side(&total.rows)?, &side(&goal.whole)?);
        }
        if let Some(delta) = delta.filter(|delta| !delta.rows.is_empty()) {
            let rows = delta.rows.iter().map(|(_, rows)| rows.len()).sum();
            route.0.push((Task::Follow(halfway.clone(), delta.into()), rows));
        }
        if total.span != goal.span {
            route.cross(total, halfway, goal.clone());
        }
        Ok(Some(route))
    }

    fn compare(&mut self, then: &Arc<Side>, now: &Arc<Side>) {
        let all = |side: &Arc<Side>| {
            let named =
                |(stored, rows): (Stored, _)| (stored.identity(), ((side.clone(), stored), rows));
            BTreeMap::from_iter(side.stored(&side.wanted).map(named))
        };
        for pair in all(then).into_iter().merge_join_by(all(now), |a, b| a.0.cmp(&b.0)) {
            let pair = pair.map_any(|it| it.1, |it| it.1);
            let rows = pair
                .as_ref()
                .map_any(|it| it.1, |it| it.1)
                .reduce(|_, it| it / ROWS_COMPARED_FOR_ONE);
            self.0.push((Task::Compare(pair.map_any(|it| it.0, |it| it.0)), rows));
        }
    }

    fn cross(&mut self, total: &Total, then: Arc<Side>, now: Arc<Side>) {
        let (gone, come) = (then.beyond(&now), now.beyond(&then));
        let crossing = Conditions {
            files: Condition::Any(vec![gone.files, come.files]),
            tail: Condition::Any(vec![gone.tail, come.tail]),
        };
        // An edge's rows are tested twice. A scan's are tested once, and those that pass are totalled.
        let passing = total.sums.rows as f64 / total.scan_rows.max(1) as f64;
        let share = match total.aggregate.jumpy.holds() {
            true => 2.0,
            false => 2.0 / (1.0 + passing.min(1.0) * ROWS_TESTED_FOR_ONE as f64),
        };
        let edges = Arc::new(Edges { then, now, crossing });
        let task =
            |(stored, rows)| (Task::Edge(edges.clone(), stored), (rows as f64 * share) as usize);
        self.0.extend(edges.now.stored(&edges.crossing).map(task));
    }
}

/// Those of the blocks that are in the share of these rows.
fn listed(blocks: &RoaringBitmap, rows: &TableScan) -> Selection {
    Selection::Listed(Arc::new(match &rows.only {
        Some(Selection::Stripes(own)) => blocks.iter().filter(|it| own.has_block(*it)).collect(),
        _ => blocks.clone(),
    }))
}
