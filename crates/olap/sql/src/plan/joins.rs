//! Orders inner joins, greedily, from nothing more than the tables' row counts.

use std::collections::HashMap;

use super::{Column, Comparison, Id, JoinKind, Node, Op, Rel, Scalar, filters};

const UNKNOWN_ROWS: f64 = 1000.0;
const ENDLESS_ROWS: f64 = 1e18;
/// A table of so many rows is cheap to hold, if the recursion beside it turns out to be short.
const PERHAPS_ENDLESS_ROWS: f64 = 1e5;

struct Part {
    rel: Rel,
    columns: Vec<Column>,
    rows: f64,
}

/// A tree of inner joins, filtered by `above`, in a good order.
pub fn order(rel: Rel, above: Vec<Scalar>) -> Rel {
    let (mut leaves, mut conditions) = (vec![], vec![]);
    flatten(rel, &mut leaves, &mut conditions);
    conditions.extend(above);
    spread_constants(&mut conditions);
    let distinct = distinct_values(&leaves, &conditions);

    let mut parts = vec![];
    for leaf in leaves {
        let mut own = filters::take_for(&leaf, &mut conditions);
        own.extend(conditions.iter().filter_map(|condition| implied_for(&leaf, condition)));
        let rel = filters::push(leaf, own);
        parts.push(Part { columns: rel.columns(), rows: estimate_rows(&rel), rel });
    }
    while let Some((first, second, rows)) = best_pair(&parts, &conditions, &distinct) {
        let (right, left) = (parts.remove(second), parts.remove(first));
        let columns = [left.columns, right.columns].concat();
        let ready = conditions.extract_if(.., |c| c.reads_only(&columns) && !c.is_volatile());
        let rel = left.rel.join(JoinKind::Inner, right.rel, ready.collect());
        parts.insert(first, Part { rel, columns, rows });
    }
    parts.remove(0).rel.filter(conditions)
}

fn flatten(rel: Rel, leaves: &mut Vec<Rel>, conditions: &mut Vec<Scalar>) {
    match rel.node {
        Node::Join { kind: JoinKind::Inner, conditions: own } | Node::Filter(own)
            if !own.iter().any(Scalar::is_volatile) =>
        {
            rel.inputs.into_iter().for_each(|input| flatten(input, leaves, conditions));
            conditions.extend(own.into_iter().flat_map(filters::split));
        }
        Node::Join { kind: JoinKind::Inner, conditions: own } => {
            leaves.extend(rel.inputs);
            conditions.extend(own);
        }
        _ => leaves.push(rel),
    }
}

fn is_equality(condition: &Scalar) -> bool {
    matches!(condition.op, Op::Compare(Comparison::Equal | Comparison::NotDistinct))
}

/// From `a = b` and `a = 5` follows `b = 5`, by which the scan of `b` can skip files.
fn spread_constants(conditions: &mut Vec<Scalar>) {
    let equalities = conditions
        .iter()
        .filter(|c| c.op == Op::Compare(Comparison::Equal) && !c.may_fail() && !c.is_volatile());
    let pairs: Vec<_> =
        equalities.flat_map(|c| [(&c.args[0], &c.args[1]), (&c.args[1], &c.args[0])]).collect();
    let mut implied = vec![];
    for (fixed, constant) in pairs.iter().filter(|(_, other)| other.value().is_some()) {
        let equated =
            pairs.iter().filter(|(one, other)| one == fixed && matches!(other.op, Op::Column(_)));
        implied
            .extend(equated.map(|(_, other)| {
                (*other).clone().compare(Comparison::Equal, (*constant).clone())
            }));
    }
    conditions.extend(implied);
}

/// From `(a = 1 AND b = 2) OR (a = 3 AND b = 4)` follows `a = 1 OR a = 3`, which needs no join.
fn implied_for(leaf: &Rel, condition: &Scalar) -> Option<Scalar> {
    let own_part = |branch: &Scalar| {
        let mut parts = filters::take_for(leaf, &mut branch.clone().conjuncts());
        parts.retain(|part| !part.may_fail());
        (!parts.is_empty()).then(|| Scalar::and(parts))
    };
    let branches = (condition.op == Op::Or).then_some(&condition.args)?;
    branches.iter().map(own_part).collect::<Option<_>>().map(Scalar::or)
}

/// Guesses that columns which are equated hold keys of the smallest table among them.
fn distinct_values(leaves: &[Rel], conditions: &[Scalar]) -> HashMap<Id, f64> {
    let mut distinct = HashMap::new();
    for leaf in leaves {
        let rows = estimate_rows(leaf);
        distinct.extend(leaf.columns().iter().map(|column| (column.id, rows)));
    }
    let equated: Vec<_> =
        conditions.iter().filter(|c| is_equality(c)).map(Scalar::columns).collect();
    for columns in leaves.iter().flat_map(|_| &equated) {
        let least =
            columns.iter().filter_map(|c| distinct.get(&c.id)).fold(f64::MAX, |a, b| a.min(*b));
        distinct.extend(columns.iter().map(|column| (column.id, least)));
    }
    distinct
}

/// The two parts whose join is smallest, among those with a key in common if there are any.
fn best_pair(
    parts: &[Part],
    conditions: &[Scalar],
    distinct: &HashMap<Id, f64>,
) -> Option<(usize, usize, f64)> {
    let pairs = (0..parts.len()).flat_map(|second| (0..second).map(move |first| (first, second)));
    let candidates = pairs.map(|(first, second)| {
        let (a, b) = (&parts[first], &parts[second]);
        let keys = conditions.iter().filter_map(|c| c.join_key(&a.columns, &b.columns));
        let values = keys.flat_map(|(key, _)| key.columns()).filter_map(|c| distinct.get(&c.id));
        let most = values.copied().reduce(f64::max);
        // A single row, such as a subquery's, is best joined as soon as it can filter.
        let filters = |c: &Scalar| c.reads_any(&a.columns) && c.reads_any(&b.columns);
        let is_linked =
            most.is_some() || a.rows.min(b.rows) <= 1.0 && conditions.iter().any(filters);
        (!is_linked, a.rows * b.rows / most.unwrap_or(1.0), first, second)
    });
    // Of equals the narrowest, which keeps the tree shallow: DataFusion plans a deep one very slowly.
    let width =
        |it: &(bool, f64, usize, usize)| parts[it.2].columns.len() + parts[it.3].columns.len();
    let best = candidates
        .min_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)).then(width(a).cmp(&width(b))));
    best.map(|(_, rows, first, second)| (first, second, rows.max(1.0)))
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

fn drops_rows(node: &Node) -> bool {
    !matches!(node, Node::Project(_) | Node::WorkTable { .. })
}

/// Whether it has a recursion that neither ends by itself nor is under a limit.
pub fn is_endless(rel: &Rel) -> bool {
    match rel.node {
        Node::Limit { fetch: Some(_), .. } => false,
        Node::Recursive { distinct: false, .. } if !rel.inputs[1].any(&drops_rows) => true,
        _ => rel.inputs.iter().any(is_endless),
    }
}

pub fn estimate_rows(rel: &Rel) -> f64 {
    let inputs: Vec<f64> = rel.inputs.iter().map(estimate_rows).collect();
    let selectivity = |condition: &Scalar| if is_equality(condition) { 0.05 } else { 0.35 };
    let rows = match &rel.node {
        Node::Scan(scan) => {
            let rows = scan.source.statistics().and_then(|s| s.num_rows.get_value().copied());
            let applied = scan.hints.iter().filter(|_| scan.storage.is_some());
            rows.map_or(UNKNOWN_ROWS, |rows| rows as f64)
                * applied.map(selectivity).product::<f64>()
        }
        Node::Values { rows, .. } => rows.len() as f64,
        Node::Filter(conditions) => inputs[0] * conditions.iter().map(selectivity).product::<f64>(),
        Node::Join { kind: JoinKind::Inner | JoinKind::Left | JoinKind::Full, .. } => {
            inputs[0].max(inputs[1])
        }
        Node::Aggregate { keys, .. } if keys.is_empty() => 1.0,
        Node::Aggregate { .. } | Node::Totals(_) => inputs[0] / 10.0,
        Node::Limit { fetch: Some(fetch), .. } => inputs[0].min(*fetch as f64),
        Node::Unnest(_) => inputs[0] * 100.0,
        // It must be the side of a join that is read bit by bit, so that a limit can end it.
        Node::Recursive { .. } if !rel.inputs[1].any(&drops_rows) => ENDLESS_ROWS,
        Node::Recursive { .. } if !rel.inputs[1].any(&|it| matches!(it, Node::Scan(_))) => {
            inputs[0].max(PERHAPS_ENDLESS_ROWS)
        }
        Node::Union(_) => inputs.iter().sum(),
        _ => inputs.first().copied().unwrap_or(UNKNOWN_ROWS),
    };
    rows.max(1.0)
}
