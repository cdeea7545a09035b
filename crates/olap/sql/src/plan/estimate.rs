//! Guesses how many rows a plan gives, from its tables' row counts and the ranges of their columns.

use std::collections::BTreeMap;

use types::{PgType, Value};

use super::{Column, Comparison, Id, JoinKind, Named, Node, Op, Rel, Scalar, Scan, spans};
use crate::functions::cast::unwidened;

const UNKNOWN_ROWS: f64 = 1000.0;
const ENDLESS_ROWS: f64 = 1e18;
const ROWS_MAX: f64 = 1e100;
/// A table of so many rows is cheap to hold, if the recursion beside it turns out to be short.
const PERHAPS_ENDLESS_ROWS: f64 = 1e5;
/// The shares of rows that pass a condition of which nothing else is known.
const EQUAL_SHARE: f64 = 0.1;
const PATTERN_SHARE: f64 = 0.05;
const OTHER_SHARE: f64 = 0.35;

/// What is known of a column where it comes from, before any filter.
#[derive(Clone, Copy, Debug)]
pub struct Source {
    rows: f64,
    /// At most.
    distinct: f64,
    range: Option<(f64, f64)>,
}

/// One input of a join.
pub struct Side<'a> {
    pub rel: &'a Rel,
    pub columns: &'a [Column],
    pub rows: f64,
}

fn stored_rows(scan: &Scan) -> f64 {
    let counted = || scan.source.statistics()?.num_rows.get_value().copied();
    scan.storage.as_ref().map(|it| it.rows()).or_else(counted).map_or(UNKNOWN_ROWS, |it| it as f64)
}

fn source(rel: &Rel, value: &Scalar) -> Option<Source> {
    let Op::Column(id) = unwidened(value).op else { return None };
    source_of(rel, id)
}

fn source_of(rel: &Rel, id: Id) -> Option<Source> {
    quota::checkpoint();
    let defined =
        |list: &[Named]| source(&rel.inputs[0], &list.iter().find(|it| it.column.id == id)?.value);
    match &rel.node {
        Node::Scan(scan) => {
            let (place, column) =
                scan.columns.iter().chain(&scan.unread).find(|it| it.1.id == id)?;
            let range = scan.storage.as_ref().and_then(|storage| storage.range(*place));
            let (rows, range) =
                (stored_rows(scan).max(1.0), range.map(|it| (it.0 as f64, it.1 as f64)));
            let values = if column.ty == PgType::Bool { 2.0 } else { f64::MAX };
            let distinct = range.map_or(values, |(low, high)| high - low + 1.0).min(rows);
            Some(Source { rows, distinct, range })
        }
        Node::Project(outputs) => defined(outputs),
        Node::Aggregate { keys, .. } if keys.len() == 1 => {
            defined(keys).map(|key| Source { rows: key.distinct, ..key })
        }
        Node::Aggregate { keys, .. } => defined(keys),
        Node::Totals(totalling) => defined(&totalling.keys),
        Node::Union(columns) => {
            let place = columns.iter().position(|column| column.id == id)?;
            let all =
                rel.inputs.iter().filter_map(|input| source_of(input, input.columns()[place].id));
            all.reduce(|a, b| {
                let range = a.range.zip(b.range).map(|(a, b)| (a.0.min(b.0), a.1.max(b.1)));
                let values = range.map_or(f64::MAX, |(low, high)| high - low + 1.0);
                Source {
                    rows: a.rows + b.rows,
                    distinct: values.min(a.distinct + b.distinct),
                    range,
                }
            })
        }
        Node::Reader(reader) => reader.columns.iter().find(|it| it.0.id == id)?.1,
        _ => rel.inputs.iter().find_map(|input| source_of(input, id)),
    }
}

pub fn with_sources(rel: &Rel) -> Vec<(Column, Option<Source>)> {
    rel.columns().into_iter().map(|it| (it.clone(), source_of(rel, it.id))).collect()
}

/// In the units of its column's range.
fn number(constant: &Scalar) -> Option<f64> {
    Some(match constant.value()? {
        Value::Int2(it) => (*it).into(),
        Value::Int4(it) => (*it).into(),
        Value::Int8(it) => *it as f64,
        Value::Numeric(it) => it.to_decimal(constant.ty.decimal()?.1)? as f64,
        _ => return None,
    })
}

/// Of a comparison of a column with a constant: the share of the column's range that it cuts off.
fn cut_off(rel: &Rel, condition: &Scalar) -> Option<(Id, f64)> {
    use Comparison::*;
    let (Op::Compare(comparison), [a, b]) = (&condition.op, &condition.args[..]) else {
        return None;
    };
    let is_turned = a.value().is_some();
    let (column, bound) = if is_turned { (b, number(a)?) } else { (a, number(b)?) };
    let (Op::Column(id), (low, high)) = (&column.op, source(rel, column)?.range?) else {
        return None;
    };
    let beyond = match (comparison, is_turned) {
        (Less | LessOrEqual, false) | (Greater | GreaterOrEqual, true) => high - bound,
        (Less | LessOrEqual, true) | (Greater | GreaterOrEqual, false) => bound - low,
        _ => return None,
    };
    let itself = f64::from(matches!(comparison, Less | Greater));
    Some((*id, ((beyond + itself) / (high - low + 1.0)).clamp(0.0, 1.0)))
}

/// The share of `rel`'s rows that pass.
fn passing(rel: &Rel, conditions: &[Scalar]) -> f64 {
    /// Values are seldom spread evenly over their range.
    const RANGE_SHARE_MIN: f64 = 0.0001;
    let equal = |value: &Scalar| {
        source(rel, value)
            .filter(|it| it.range.is_some())
            .map_or(EQUAL_SHARE, |it| 1.0 / it.distinct)
    };
    let (mut share, mut cuts) = (1.0, BTreeMap::new());
    for condition in conditions {
        if let Some((column, cut)) = cut_off(rel, condition) {
            *cuts.entry(column).or_insert(0.0) += cut;
            continue;
        }
        let args = &condition.args;
        let failing = |it: &Scalar| 1.0 - passing(rel, std::slice::from_ref(it));
        share *= match condition.op {
            Op::Constant(Value::Bool(true)) => 1.0,
            Op::Constant(_) => 0.0,
            // A code of one letter has few others beside it.
            Op::Compare(Comparison::Equal) if matches!(args[1].value(), Some(Value::Text(code)) if code.len() == 1) => {
                OTHER_SHARE
            }
            Op::Call(callee) if callee.name.ends_with("like") => PATTERN_SHARE,
            Op::Compare(Comparison::Equal) if args[1].value().is_some() => equal(&args[0]),
            Op::Compare(Comparison::Equal | Comparison::NotDistinct) | Op::IsNull => EQUAL_SHARE,
            Op::Compare(Comparison::NotEqual) => 1.0 - EQUAL_SHARE,
            Op::In => 1.0 - (1.0 - equal(&args[0])).powi(args.len() as i32 - 1),
            Op::And => passing(rel, args),
            Op::Or => 1.0 - args.iter().map(failing).product::<f64>(),
            Op::Not => failing(&args[0]).max(EQUAL_SHARE),
            _ => OTHER_SHARE,
        };
    }
    share * cuts.values().map(|cut: &f64| (1.0 - cut).max(RANGE_SHARE_MIN)).product::<f64>()
}

/// Among how many values the keys of a join are spread. `None` if it has none.
pub fn key_values(a: &Side, b: &Side, conditions: &[Scalar]) -> Option<f64> {
    let of_key = |(a_key, b_key): (&Scalar, &Scalar)| {
        let [a, b] = [(a, a_key), (b, b_key)].map(|(Side { rel, rows, .. }, key)| {
            (
                source(rel, key).unwrap_or(Source { rows: *rows, distinct: *rows, range: None }),
                *rows,
            )
        });
        // The side that looks more like a primary key, such as a calendar, may have values that the other lacks.
        let uniqueness = |source: Source| (source.distinct / source.rows, -source.rows);
        let (unique, left) = if uniqueness(a.0) >= uniqueness(b.0) { a } else { b };
        let values = a.0.distinct.min(b.0.distinct).max(unique.distinct.min(left));
        (values, a.0.rows.min(b.0.rows).max(values))
    };
    let keys = conditions.iter().filter_map(|it| it.join_key(a.columns, b.columns)).map(of_key);
    keys.reduce(|a, b| (a.0 * b.0, a.1.max(b.1))).map(|(values, most)| values.min(most).max(1.0))
}

pub fn join_rows(kind: &JoinKind, a: &Side, b: &Side, key_values: Option<f64>) -> f64 {
    let matches = b.rows / key_values.unwrap_or(1.0);
    let rows = match kind {
        JoinKind::Inner => a.rows * matches,
        JoinKind::Left => a.rows * matches.max(1.0),
        JoinKind::Full => (a.rows * matches).max(a.rows + b.rows),
        JoinKind::Semi => a.rows * matches.min(1.0),
        JoinKind::Anti | JoinKind::Mark(_) => a.rows,
    };
    rows.clamp(1.0, ROWS_MAX)
}

/// The input of a join that goes into its table.
pub fn held_side(join: &Rel) -> usize {
    usize::from(cost_of_holding(&join.inputs[0]) > cost_of_holding(&join.inputs[1]))
}

/// In rows. Groups that are held must all be made, where a sieve would have spared most of their input.
fn cost_of_holding(rel: &Rel) -> f64 {
    match &rel.node {
        Node::Project(_) => cost_of_holding(&rel.inputs[0]),
        Node::Aggregate { keys, .. } if !keys.is_empty() => {
            (estimate_rows(rel) * estimate_rows(&rel.inputs[0])).sqrt()
        }
        _ => estimate_rows(rel),
    }
}

/// How many groups there is reason to expect. A key of which nothing is known is taken to have few values.
pub fn least_groups(input: &Rel, keys: &[Named]) -> f64 {
    let values = |key: &Named| {
        let is_telling = |it: &Source| it.range.is_some() || key.value.ty == PgType::Uuid;
        Some(source(input, &key.value).filter(is_telling)?.distinct)
    };
    keys.iter().filter_map(values).fold(1.0, f64::max)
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
    let rows = match &rel.node {
        Node::Scan(scan) if scan.storage.is_some() => stored_rows(scan) * passing(rel, &scan.hints),
        Node::Scan(scan) => stored_rows(scan),
        Node::Values { rows, .. } => rows.len() as f64,
        Node::Reader(reader) => reader.rows,
        Node::Filter(conditions)
            if let Node::Scan(scan @ Scan { storage: Some(_), .. }) = &rel.inputs[0].node =>
        {
            let rest = conditions.iter().filter(|it| !spans::is_hinted(it, &scan.hints));
            inputs[0] * passing(&rel.inputs[0], &Vec::from_iter(rest.cloned()))
        }
        Node::Filter(conditions) => inputs[0] * passing(&rel.inputs[0], conditions),
        Node::Join { kind, conditions } => {
            let columns = [0, 1].map(|at| rel.inputs[at].columns());
            let [a, b] = [0, 1].map(|at| Side {
                rel: &rel.inputs[at],
                columns: &columns[at],
                rows: inputs[at],
            });
            join_rows(kind, &a, &b, key_values(&a, &b, conditions))
        }
        Node::Aggregate { keys, .. } => {
            let values = |key: &Named| match source(&rel.inputs[0], &key.value) {
                _ if key.value.value().is_some() => 1.0,
                Some(source) => source.distinct,
                None => inputs[0].sqrt(),
            };
            keys.iter().map(values).product::<f64>().min(inputs[0] / 4.0)
        }
        Node::Totals(_) => inputs[0] / 10.0,
        Node::Gather(gathering) => inputs[0] * gathering.own.present.len() as f64,
        Node::Limit { fetch: Some(fetch), .. } => inputs[0].min(*fetch as f64),
        Node::Unnest(_) => inputs[0] * 100.0,
        // It must be the side of a join that is read bit by bit, so that a limit can end it.
        Node::Recursive { .. } if !rel.inputs[1].any(&drops_rows) => ENDLESS_ROWS,
        Node::Recursive { .. }
            if !rel.inputs[1].any(&|it| matches!(it, Node::Scan(_) | Node::Reader(_))) =>
        {
            inputs[0].max(PERHAPS_ENDLESS_ROWS)
        }
        Node::Union(_) => inputs.iter().sum(),
        _ => inputs.first().copied().unwrap_or(UNKNOWN_ROWS),
    };
    rows.clamp(1.0, ROWS_MAX)
}
