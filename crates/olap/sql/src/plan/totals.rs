//! Takes counts and exact sums down to one table's scan, where its storage can keep them.
//!
//! Such an aggregate of some rows is the sum of the aggregates of any parts of them. So the table's
//! rows are first totalled by all that the plan needs of them, and what is above sees one row for
//! each total. A join or a filter treats every row of a total alike, and the last step adds them up.

use std::collections::HashMap;
use std::fmt::Write;
use std::sync::Arc;

use types::PgType;

use super::{Column, Comparison, Id, JoinKind, Named, Node, Op, Rel, Scalar, estimate_rows};
use crate::functions::aggregate::Aggregator;
use crate::totals::Measure;
use crate::{KeptTotals, Session};

/// Of an aggregate's expressions. Taking them through a projection may multiply them.
const PARTS_MAX: usize = 300;
const SIGNATURE_BYTES_MAX: usize = 64 << 10;

/// Like an aggregate, but a group may come in several rows, and one without rows never comes.
/// Its input is a scan under filters and projections.
#[derive(Clone, Debug)]
pub struct Totalling {
    pub keys: Vec<Named>,
    pub measures: Vec<Named>,
    pub kept: Arc<dyn KeptTotals>,
}

pub fn push(rel: &mut Rel, session: &Session) {
    if matches!(rel.node, Node::Recursive { .. }) {
        return;
    }
    rel.inputs.iter_mut().for_each(|input| push(input, session));
    if let Node::Aggregate { keys, aggregates } = &rel.node
        && aggregates.iter().all(|it| Measure::of(&it.value).is_some())
        && let Some(rewritten) = in_two_steps(&rel.inputs[0], keys, aggregates, session)
    {
        *rel = rewritten;
    }
}

fn in_two_steps(
    input: &Rel,
    keys: &[Named],
    aggregates: &[Named],
    session: &Session,
) -> Option<Rel> {
    let fresh =
        |list: &[Named]| Vec::from_iter(list.iter().map(|it| Named::fresh(it.value.clone())));
    let (own_keys, measures) = (fresh(keys), fresh(aggregates));
    let totals = totalled(input, own_keys.clone(), measures.clone(), session)?;
    if !totals.any(&|node| matches!(node, Node::Totals(it) if it.kept.is_worthwhile())) {
        return None;
    }
    let (mut sums, mut outputs) =
        (vec![], Vec::from_iter(keys.iter().map(|it| Named::kept(&it.column))));
    for (aggregate, part) in aggregates.iter().zip(&measures) {
        let is_count = Measure::of(&part.value) == Some(Measure::Count);
        let op = if is_count { Op::Aggregate(Aggregator::Sum) } else { part.value.op.clone() };
        let sum = Named::fresh(Scalar::new(op, vec![part.column.scalar()], part.column.ty.clone()));
        let value = sum.column.scalar();
        let value = if is_count { value.or_else(Scalar::int8(0)) } else { value };
        outputs.push(Named { column: aggregate.column.clone(), value });
        sums.push(sum);
    }
    Some(totals.aggregate(renamed(keys, &Named::columns(&own_keys)), sums).project(outputs))
}

/// The columns of `keys` and `measures`, in rows that add up to that aggregate of `rel`.
fn totalled(rel: &Rel, keys: Vec<Named>, measures: Vec<Named>, session: &Session) -> Option<Rel> {
    let scalars = || keys.iter().chain(&measures).map(|it| &it.value).chain(rel.node.scalars());
    if scalars().map(Scalar::size).sum::<usize>() > PARTS_MAX || scalars().any(Scalar::is_volatile)
    {
        return None;
    }
    if is_of_one_scan(rel) {
        return at_scan(rel, keys, measures, session);
    }
    let side = match &rel.node {
        Node::Project(outputs) => {
            let [keys, measures] = [keys, measures].map(|it| substituted(it, outputs));
            return totalled(&rel.inputs[0], keys, measures, session);
        }
        Node::Union(columns) => {
            let branch = |input: &Rel| {
                let outputs = Vec::from_iter(columns.iter().map(Named::kept));
                let outputs = renamed(&outputs, &input.columns());
                let own = |list: &[Named]| {
                    let list = substituted(list.to_vec(), &outputs).into_iter();
                    Vec::from_iter(list.map(|it| Named::fresh(it.value)))
                };
                totalled(input, own(&keys), own(&measures), session)
            };
            // Every table must hear of the aggregate, even if an earlier one declines.
            let branches = Vec::from_iter(rel.inputs.iter().map(branch));
            let columns = [Named::columns(&keys), Named::columns(&measures)].concat();
            return Some(Rel::union(columns, branches.into_iter().collect::<Option<_>>()?));
        }
        Node::Filter(_) | Node::Barrier => 0,
        Node::Join { kind: JoinKind::Inner, .. } => {
            let has_measures = |side: &usize| {
                let columns = rel.inputs[*side].columns();
                measures.iter().all(|it| it.value.reads_only(&columns))
            };
            let rows = |side: &usize| estimate_rows(&rel.inputs[*side]);
            (0..2).filter(has_measures).max_by(|a, b| rows(a).total_cmp(&rows(b)))?
        }
        Node::Join { kind, .. } if *kind != JoinKind::Full => 0,
        _ => return None,
    };
    // They would be computed for rows that this node drops.
    let columns = rel.inputs[side].columns();
    if measures.iter().any(|it| it.value.may_fail() || !it.value.reads_only(&columns)) {
        return None;
    }
    let readers = || keys.iter().map(|it| &it.value).chain(rel.node.scalars());
    let is_read = |column: &&Column| readers().any(|it| it.reads_any(std::slice::from_ref(column)));
    let read = Vec::from_iter(columns.iter().filter(is_read).map(Named::kept));
    let results = measures.iter().map(|it| Named::kept(&it.column));
    let outputs = keys.iter().cloned().chain(results).collect();
    let totals = totalled(&rel.inputs[side], read, measures, session)?;
    let mut rel = rel.clone();
    rel.inputs[side] = totals;
    Some(rel.project(outputs))
}

fn is_of_one_scan(rel: &Rel) -> bool {
    match rel.node {
        Node::Project(_) | Node::Filter(_) => is_of_one_scan(&rel.inputs[0]),
        _ => matches!(rel.node, Node::Scan(_)),
    }
}

fn at_scan(rel: &Rel, keys: Vec<Named>, measures: Vec<Named>, session: &Session) -> Option<Rel> {
    // Grouping may take 0 and -0 for one value, and what is above may tell them apart.
    let is_float = |key: &Named| matches!(key.column.ty, PgType::Float4 | PgType::Float8);
    if keys.iter().any(is_float) || rel.any_scalar(&Scalar::is_volatile) {
        return None;
    }
    let Session { zone, collation, .. } = session;
    let mut signature = Signature::default();
    write!(signature.text, "{:?} {:?} {collation:?}", zone.name(), zone.style).ok()?;
    let storage = signature.add_rel(rel)?;
    signature.add("keys", keys.iter().map(|it| &it.value))?;
    signature.add("measures", measures.iter().map(|it| &it.value))?;
    let kept = storage.kept_totals(signature.text)?;
    Some(Node::Totals(Totalling { keys, measures, kept }).over([rel.clone()]))
}

/// Whether a hint is one end of a span of time. Those move with the clock, so totals are kept
/// without regard to them, and the rows that have come in or gone out count as changes.
pub fn slides(hint: &Scalar) -> bool {
    use Comparison::*;
    let is_time =
        |it: &Scalar| matches!(it.ty, PgType::Date | PgType::Timestamp(_) | PgType::Timestamptz(_));
    matches!(hint.op, Op::Compare(Less | LessOrEqual | Greater | GreaterOrEqual))
        && hint.args.iter().any(is_time)
        && hint.args.iter().any(|it| it.value().is_some())
}

/// A text that two statements share only if they make the same totals of the same rows.
#[derive(Default)]
struct Signature {
    text: String,
    /// Ids that do not depend on the statement.
    ids: HashMap<Id, Id>,
}

impl Signature {
    fn add_rel<'a>(&mut self, rel: &'a Rel) -> Option<&'a Arc<dyn crate::Storage>> {
        if let Node::Scan(scan) = &rel.node {
            let all = scan.columns.iter().chain(&scan.unread);
            self.ids = all.map(|(place, column)| (column.id, Id(*place as u64))).collect();
            self.add("scan", scan.hints.iter().filter(|hint| !slides(hint)))?;
            return scan.storage.as_ref();
        }
        let storage = self.add_rel(&rel.inputs[0])?;
        match &rel.node {
            Node::Project(outputs) => {
                self.add("project", rel.node.scalars())?;
                self.ids = outputs.iter().map(|it| it.column.id).zip((0..).map(Id)).collect();
            }
            _ => self.add("filter", rel.node.scalars())?,
        }
        Some(storage)
    }

    fn add<'a>(&mut self, step: &str, scalars: impl IntoIterator<Item = &'a Scalar>) -> Option<()> {
        write!(self.text, "\n{step}").ok()?;
        for scalar in scalars {
            let neutral =
                |it: Column| Some((it.id, Column { id: *self.ids.get(&it.id)?, ..it }.scalar()));
            let mut scalar = scalar.clone();
            scalar.substitute(&scalar.columns().into_iter().map(neutral).collect::<Option<_>>()?);
            write!(self.text, " {scalar:?}").ok()?;
            (self.text.len() <= SIGNATURE_BYTES_MAX).then_some(())?;
        }
        Some(())
    }
}

fn substituted(mut list: Vec<Named>, outputs: &[Named]) -> Vec<Named> {
    let substitution = Named::substitution(outputs);
    list.iter_mut().for_each(|named| named.value.substitute(&substitution));
    list
}

/// The columns of `list`, each as a copy of one of `from`.
fn renamed(list: &[Named], from: &[Column]) -> Vec<Named> {
    let copy =
        |(to, from): (&Named, &Column)| Named { column: to.column.clone(), value: from.scalar() };
    list.iter().zip(from).map(copy).collect()
}
