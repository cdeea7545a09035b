//! Chooses the fragments that are worth scattering. No answer depends on it.

use std::sync::Arc;

use super::fragment::reducing_operators;
use super::survey::{Division, Survey};
use super::{Fragment, Path, Scatter};
use crate::Session;
use crate::plan::{Node, Rel, Scalar, estimate_rows, held_side, least_groups, totals};

/// Asking costs a few milliseconds, in which each thread scans about so many.
const VALUES_FOR_EACH_THREAD_MIN: usize = 2 << 20;
/// However few threads there are.
const ROWS_MIN: usize = 4 << 20;
/// With totals kept, so many rows cost what scanning one does.
const KEPT_ROWS_FOR_ONE: usize = 64;
/// Each node reads the undivided tables whole, which gains nothing and costs all of them CPU.
const DIVIDED_FOR_EACH_UNDIVIDED_MIN: usize = 2;
/// What is sent is put together by one node.
const ROWS_READ_FOR_EACH_SENT_MIN: f64 = 8.0;

pub struct Chosen {
    pub path: Path,
    pub divided: Vec<Path>,
    pub rows_read: usize,
}

impl Scatter {
    pub(super) fn may_gain(&self, rows: usize) -> bool {
        self.own.is_by_page || rows >= ROWS_MIN
    }

    /// The largest ones. None is inside another.
    pub(super) fn choose(&self, rel: &Rel, session: &Arc<Session>) -> Vec<Chosen> {
        let mut search = Search { scatter: self, session, path: vec![], chosen: vec![] };
        search.visit(rel, &Survey::of(rel, session), Demand::All);
        search.chosen
    }
}

/// How much of a plan's work one node would do. Other nodes do all of theirs.
#[derive(Clone, Copy, PartialEq)]
enum Demand {
    All,
    FirstRows,
    /// A join above may tell its scans which keys it wants.
    SomeKeys,
}

struct Search<'a> {
    scatter: &'a Scatter,
    session: &'a Session,
    path: Path,
    chosen: Vec<Chosen>,
}

impl Search<'_> {
    fn visit(&mut self, rel: &Rel, survey: &Survey, above: Demand) {
        let demand = match &rel.node {
            // Its step is run again and again.
            Node::Recursive { .. } => return,
            Node::Aggregate { keys, .. } if above == Demand::SomeKeys && !keys.is_empty() => above,
            _ if reducing_operators(rel) > 0 => Demand::All,
            Node::Sort(_) | Node::Window(_) => Demand::All,
            Node::Limit { fetch: Some(_), .. } => Demand::FirstRows,
            _ => above,
        };
        if let Some(division) = division(rel, survey)
            && (self.scatter.own.is_by_page
                || demand == Demand::All && self.gains(rel, survey, &division))
        {
            let spared = division.read.rows - division.read.rows / self.scatter.own.present.len();
            let (path, rows_read) = (self.path.clone(), survey.read.rows - spared);
            return self.chosen.push(Chosen { path, divided: division.scans, rows_read });
        }
        let held = matches!(rel.node, Node::Join { .. }).then(|| held_side(rel));
        for (place, (input, survey)) in rel.inputs.iter().zip(&survey.inputs).enumerate() {
            let demand = match held {
                Some(held) if held != place || demand == Demand::SomeKeys => Demand::SomeKeys,
                Some(_) => Demand::All,
                None => demand,
            };
            if self.scatter.may_gain(survey.read.rows) {
                self.path.push(place);
                self.visit(input, survey, demand);
                self.path.pop();
            }
        }
    }

    fn gains(&self, rel: &Rel, survey: &Survey, Division { scans, read }: &Division) -> bool {
        let nodes = self.scatter.own.present.len() as f64;
        let sent = match &rel.node {
            Node::Aggregate { keys, aggregates } => {
                let rows = estimate_rows(&rel.inputs[0]);
                let keeps_rows = aggregates.iter().any(|it| it.value.keeps_rows());
                if keeps_rows { rows } else { rows.min(nodes * least_groups(&rel.inputs[0], keys)) }
            }
            Node::Limit { skip, .. } => nodes * (*skip as f64 + estimate_rows(rel)),
            _ => estimate_rows(rel),
        };
        let is_large = |discount: usize| {
            read.rows / discount >= ROWS_MIN
                && read.values / discount >= VALUES_FOR_EACH_THREAD_MIN * self.scatter.threads
        };
        let has_kept_totals = || {
            let (Fragment { mut rel, .. }, _) = Fragment::of(rel, scans);
            totals::push(&mut rel, self.session);
            rel.any(&|node| matches!(node, Node::Totals(_)))
        };
        is_large(1)
            && read.values >= DIVIDED_FOR_EACH_UNDIVIDED_MIN * (survey.read.values - read.values)
            && read.rows as f64 >= ROWS_READ_FOR_EACH_SENT_MIN * sent
            && (is_large(KEPT_ROWS_FOR_ONE) || !has_kept_totals())
    }
}

/// The one by which `rel` can be a fragment.
fn division(mut rel: &Rel, mut survey: &Survey) -> Option<Division> {
    let way = vec![0; reducing_operators(rel)];
    for _ in &way {
        if rel.node.scalars().into_iter().any(Scalar::is_volatile) {
            return None;
        }
        (rel, survey) = (&rel.inputs[0], &survey.inputs[0]);
    }
    Some(survey.division.as_ref()?.by_way_of(&way))
}
