//! Orders joins, greedily: the one with the smallest result goes first.
//!
//! A left, semi, anti or mark join treats each row of its left side by itself. So it can come before
//! or after any inner join of that side, once the columns that it reads are there.

use super::estimate::{Side, join_rows, key_values};
use super::{Column, Comparison, JoinKind, Named, Node, Op, Rel, Scalar, estimate_rows, filters};
use crate::Session;

/// Of an expression that is copied into the conditions above it.
const COPIED_PARTS_MAX: usize = 30;

struct Part {
    rel: Rel,
    columns: Vec<Column>,
    rows: f64,
}

/// The right side of a join that is not inner.
struct Attachment<Right> {
    kind: JoinKind,
    right: Right,
    on: Vec<Scalar>,
}

/// A tree of joins, taken apart.
#[derive(Default)]
struct Flat {
    leaves: Vec<Rel>,
    attachments: Vec<Attachment<Rel>>,
    conditions: Vec<Scalar>,
    /// Columns that were computed on the way, and now are at the end.
    computed: Vec<Named>,
}

#[derive(Clone, Copy)]
enum Step {
    Join(usize, usize),
    Attach(usize, usize),
}

impl Part {
    fn new(rel: Rel) -> Part {
        Part { columns: rel.columns(), rows: estimate_rows(&rel), rel }
    }

    fn side(&self) -> Side<'_> {
        Side { rel: &self.rel, columns: &self.columns, rows: self.rows }
    }
}

/// Whether [`order`] can take this join apart. A condition that may fail must see no new rows.
pub fn is_movable(kind: &JoinKind, on: &[Scalar]) -> bool {
    match kind {
        JoinKind::Inner => true,
        JoinKind::Full => false,
        _ => !on.iter().any(|it| it.may_fail() || it.is_volatile()),
    }
}

/// A tree of joins, filtered by `above`, in a good order.
pub fn order(rel: Rel, above: Vec<Scalar>, session: &Session) -> Rel {
    let mut flat = Flat::default();
    flat.add(rel, &mut above.clone());
    let above = flat.in_own_terms(above);
    let Flat { leaves, attachments, mut conditions, computed } = flat;
    conditions.extend(above);
    conditions.extend(spread_constants(&conditions, &conditions));

    let mut waiting = vec![];
    for Attachment { kind, right, mut on } in attachments {
        let mut own = filters::take_for(&right, &mut on);
        // A condition that reads the right side may hold of a row that has lost its match.
        let columns = right.columns();
        let of_left =
            Vec::from_iter(conditions.iter().filter(|it| !it.reads_any(&columns)).cloned());
        own.extend(filters::take_for(&right, &mut spread_constants(&of_left, &on)));
        waiting.push(Attachment { kind, right: Part::new(filters::push(right, own, session)), on });
    }
    let mut parts = vec![];
    for leaf in leaves {
        let (mut own, columns) = (filters::take_for(&leaf, &mut conditions), leaf.columns());
        own.extend(conditions.iter().filter_map(|it| filters::implied_for(&columns, it)));
        parts.push(Part::new(filters::push(leaf, own, session)));
    }
    while let Some((step, rows)) = best_step(&parts, &waiting, &conditions) {
        let (place, Attachment { kind, right, on }) = match step {
            Step::Attach(part, attachment) => (part, waiting.remove(attachment)),
            Step::Join(first, second) => (
                first,
                Attachment { kind: JoinKind::Inner, right: parts.remove(second), on: vec![] },
            ),
        };
        let mut rel = parts.remove(place).rel.join(kind, right.rel, on);
        let columns = rel.columns();
        let ready = conditions.extract_if(.., |c| c.reads_only(&columns) && !c.is_volatile());
        match &mut rel.node {
            Node::Join { kind: JoinKind::Inner, conditions } => conditions.extend(ready),
            _ => rel = rel.filter(ready.collect()),
        }
        parts.insert(place, Part { rel, columns, rows });
    }
    assert!(waiting.is_empty(), "a join reads a column that none of its inputs has");
    let rel = parts.remove(0).rel.filter(conditions);
    if computed.is_empty() { rel } else { rel.extend(computed) }
}

impl Flat {
    /// Only rows for which all of `holding` are true will be kept.
    fn add(&mut self, mut rel: Rel, holding: &mut Vec<Scalar>) {
        filters::narrow_join(&mut rel, holding);
        let (is_volatile, outside) =
            (rel.node.scalars().into_iter().any(Scalar::is_volatile), holding.len());
        match rel.node {
            Node::Join { kind: JoinKind::Inner, conditions: own } | Node::Filter(own)
                if !is_volatile =>
            {
                holding.extend(own);
                rel.inputs.into_iter().for_each(|input| self.add(input, holding));
                let own = self.in_own_terms(holding.split_off(outside));
                self.conditions.extend(own);
            }
            Node::Join { kind: JoinKind::Inner, conditions: own } => {
                self.leaves.extend(rel.inputs);
                self.conditions.extend(own);
            }
            Node::Join { kind, conditions } if is_movable(&kind, &conditions) => {
                let right = rel.inputs.remove(1);
                self.add(rel.inputs.remove(0), holding);
                self.attachments.push(Attachment {
                    kind,
                    right,
                    on: self.in_own_terms(conditions),
                });
            }
            Node::Project(mut outputs) if only_adds(&outputs, &rel.inputs[0]) => {
                self.add(rel.inputs.remove(0), holding);
                outputs.retain(|it| it.value.op != Op::Column(it.column.id));
                self.computed.extend(outputs);
            }
            _ => self.leaves.push(rel),
        }
    }

    fn in_own_terms(&self, mut conditions: Vec<Scalar>) -> Vec<Scalar> {
        let substitution = Named::substitution(&self.computed);
        conditions.iter_mut().for_each(|condition| condition.substitute(&substitution));
        conditions.into_iter().flat_map(filters::split).collect()
    }
}

/// Whether a projection keeps all of a join's columns, and adds only small expressions of its right
/// side's, as that of a subquery does. Any other may be hiding ids that another copy of its input has too.
fn only_adds(outputs: &[Named], input: &Rel) -> bool {
    let (Node::Join { .. }, [_, right]) = (&input.node, &input.inputs[..]) else { return false };
    let is_renamed = |it: &Named| it.value.op != Op::Column(it.column.id);
    let stays_whole = matches!(right.node, Node::Aggregate { .. })
        || matches!(&right.node, Node::Project(own) if own.iter().all(is_renamed) && !right.inputs[0].columns().is_empty());
    if !stays_whole {
        return false;
    }
    let (added, kept): (Vec<_>, Vec<_>) = outputs.iter().partition(|it| is_renamed(it));
    let own = right.columns();
    let is_small = |it: &Scalar| it.size() <= COPIED_PARTS_MAX && !it.is_volatile();
    kept.len() == input.columns().len()
        && added.iter().all(|it| is_small(&it.value) && it.value.reads_only(&own))
}

/// The one with the smallest result, among those with a key if there are any.
fn best_step(
    parts: &[Part],
    waiting: &[Attachment<Part>],
    conditions: &[Scalar],
) -> Option<(Step, f64)> {
    let pairs = (0..parts.len()).flat_map(|second| (0..second).map(move |first| (first, second)));
    let joins = pairs.map(|(first, second)| {
        let (a, b) = (parts[first].side(), parts[second].side());
        let values = key_values(&a, &b, conditions);
        // A single row, such as a subquery's, is best joined as soon as it can filter.
        let filters = |c: &Scalar| c.reads_any(a.columns) && c.reads_any(b.columns);
        let is_linked =
            values.is_some() || a.rows.min(b.rows) <= 1.0 && conditions.iter().any(filters);
        let (rows, width) =
            (join_rows(&JoinKind::Inner, &a, &b, values), a.columns.len() + b.columns.len());
        (!is_linked, rows, width, Step::Join(first, second))
    });
    let attachments =
        waiting.iter().enumerate().filter_map(|(number, Attachment { kind, right, on })| {
            let mut needed = Vec::from_iter(on.iter().flat_map(Scalar::columns).map(|it| it.id));
            needed.retain(|id| !right.columns.iter().any(|it| it.id == *id));
            let has_all =
                |part: &Part| needed.iter().all(|id| part.columns.iter().any(|it| it.id == *id));
            let place = parts.iter().position(has_all)?;
            let (a, b) = (parts[place].side(), right.side());
            let values = key_values(&a, &b, on);
            let rows = join_rows(kind, &a, &b, values);
            Some((values.is_none(), rows, usize::MAX, Step::Attach(place, number)))
        });
    // Of equals the narrowest, which keeps the tree shallow: DataFusion plans a deep one very slowly.
    let best = joins
        .chain(attachments)
        .min_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)).then(a.2.cmp(&b.2)));
    best.map(|(_, rows, _, step)| (step, rows))
}

fn is_equality(condition: &Scalar) -> bool {
    matches!(condition.op, Op::Compare(Comparison::Equal | Comparison::NotDistinct))
}

/// From `a = b` and `a = 5` follows `b = 5`, by which the scan of `b` can skip files.
fn spread_constants(holding: &[Scalar], joining: &[Scalar]) -> Vec<Scalar> {
    fn pairs(conditions: &[Scalar]) -> impl Iterator<Item = (&Scalar, &Scalar)> {
        let equalities = conditions.iter().filter(|c| {
            c.op == Op::Compare(Comparison::Equal) && !c.may_fail() && !c.is_volatile()
        });
        equalities.flat_map(|c| [(&c.args[0], &c.args[1]), (&c.args[1], &c.args[0])])
    }
    let mut implied = vec![];
    for (fixed, constant) in pairs(holding).filter(|(_, other)| other.value().is_some()) {
        let equated = pairs(joining)
            .filter(|(one, other)| *one == fixed && matches!(other.op, Op::Column(_)));
        implied.extend(
            equated.map(|(_, other)| other.clone().compare(Comparison::Equal, constant.clone())),
        );
    }
    implied
}

impl Scalar {
    /// The left and right operand, if it equates something of one side with something of the other.
    pub fn join_key(&self, left: &[Column], right: &[Column]) -> Option<(&Scalar, &Scalar)> {
        let ([a, b], true) = (&self.args[..], is_equality(self)) else { return None };
        let of =
            |key: &Scalar, side| key.reads_only(side) && key.reads_any(side) && !key.is_volatile();
        [(a, b), (b, a)].into_iter().find(|(a, b)| of(a, left) && of(b, right))
    }
}
