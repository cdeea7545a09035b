//! Moves each condition as near to the tables as its meaning allows.

use types::Value;

use super::{
    Column, Comparison, JoinKind, Named, Node, Op, Rel, Scalar, Substitution, fold, joins, spans,
};
use crate::Session;

/// `rel` filtered by `conditions`.
pub fn push(mut rel: Rel, conditions: Vec<Scalar>, session: &Session) -> Rel {
    let mut conditions: Vec<Scalar> = conditions.into_iter().flat_map(split).collect();
    if conditions.iter().any(is_never_true) {
        // It is never run, but its scans must still check the reader's privileges.
        return push(rel, vec![], session).filter(conditions);
    }
    narrow_join(&mut rel, &conditions);
    let Rel { mut node, mut inputs } = rel;
    let mut below = vec![vec![]; inputs.len()];
    match &mut node {
        Node::Filter(own) => {
            own.append(&mut conditions);
            return push(inputs.remove(0), std::mem::take(own), session);
        }
        Node::Join { kind, conditions: on } if joins::is_movable(kind, on) => {
            return joins::order(node.over(inputs), conditions, session);
        }
        Node::Join { kind, conditions: on } => {
            *on = on.drain(..).flat_map(split).collect();
            if *kind != JoinKind::Full {
                below = vec![take_for(&inputs[0], &mut conditions), take_for(&inputs[1], on)];
            }
        }
        Node::Scan(scan) if scan.storage.is_some() => {
            let plain = conditions.extract_if(.., |c| is_plain(c) && !c.columns().is_empty());
            let plain = Vec::from_iter(plain);
            for hint in plain.into_iter().chain(spans::hints(&conditions, session)) {
                if !scan.hints.contains(&hint) {
                    scan.hints.push(hint);
                }
            }
        }
        Node::Scan(scan) => {
            scan.hints = conditions.iter().filter(|c| is_plain(c)).cloned().collect()
        }
        Node::Project(outputs) => below[0] = take_through(outputs, &mut conditions, session),
        Node::Aggregate { keys, .. } if !keys.is_empty() => {
            below[0] = take_through(keys, &mut conditions, session)
        }
        Node::Barrier if !inputs[0].any(&computes_what_may_fail) => {
            below[0] = conditions.extract_if(.., |condition| is_plain(condition)).collect();
            below[0].extend(spans::hints(&conditions, session));
        }
        Node::Unnest(_) | Node::Sort(_) => below[0] = take_for(&inputs[0], &mut conditions),
        Node::Window(calls)
            if calls.iter().all(|it| matches!(&it.value.op, Op::Window(it) if it.only_orders)) =>
        {
            below[0] = take_for(&inputs[0], &mut conditions)
        }
        Node::Union(columns) => {
            for (input, below) in inputs.iter().zip(&mut below) {
                let pairs = columns.iter().zip(input.columns());
                let renaming = pairs.map(|(outer, inner)| (outer.id, inner.scalar())).collect();
                *below = substituted(conditions.clone(), &renaming, session);
            }
            conditions.clear();
        }
        _ => {}
    }
    let inputs = inputs.into_iter().zip(below).map(|(input, below)| push(input, below, session));
    node.over(inputs.collect::<Vec<_>>()).filter(conditions)
}

/// A condition on such a column would take its expression further down.
fn computes_what_may_fail(node: &Node) -> bool {
    let (Node::Project(outputs) | Node::Aggregate { keys: outputs, .. }) = node else {
        return false;
    };
    outputs.iter().any(|output| output.value.may_fail())
}

/// Takes the conditions that `rel` can test alone.
pub fn take_for(rel: &Rel, conditions: &mut Vec<Scalar>) -> Vec<Scalar> {
    let columns = rel.columns();
    conditions.extract_if(.., |c| c.reads_only(&columns) && !c.is_volatile()).collect()
}

/// Takes the conditions that read only these outputs, in terms of what those are made from.
fn take_through(outputs: &[Named], conditions: &mut Vec<Scalar>, session: &Session) -> Vec<Scalar> {
    // Each copy of a costly expression would be computed again, and a volatile one differently.
    let cheap = |named: &&Named| named.value.columns().len() <= 4 && !named.value.is_volatile();
    let outputs: Vec<Named> = outputs.iter().filter(cheap).cloned().collect();
    let columns = Named::columns(&outputs);
    // A condition that may fail must not overtake one that may be guarding it.
    let mut overtakes = false;
    let taken = conditions.extract_if(.., |condition| {
        let movable = condition.reads_only(&columns) && !condition.is_volatile();
        overtakes |= !movable;
        movable && !(overtakes && condition.may_fail())
    });
    let mut taken = Vec::from_iter(taken);
    taken.extend(conditions.iter().filter_map(|condition| implied_for(&columns, condition)));
    substituted(taken, &Named::substitution(&outputs), session)
}

fn substituted(
    mut conditions: Vec<Scalar>,
    substitution: &Substitution,
    session: &Session,
) -> Vec<Scalar> {
    let has_constants = substitution.values().any(|value| value.value().is_some());
    for condition in &mut conditions {
        condition.substitute(substitution);
        if has_constants && !condition.may_fail() {
            let mut folded = condition.clone();
            if fold::fold(&mut folded, session).is_ok() {
                *condition = folded;
            }
        }
    }
    conditions
}

pub fn is_never_true(condition: &Scalar) -> bool {
    matches!(condition.value(), Some(Value::Null | Value::Bool(false)))
}

/// From `(a = 1 AND b = 2) OR (a = 3 AND b = 4)` follows `a = 1 OR a = 3`, which needs no `b`.
pub fn implied_for(columns: &[Column], condition: &Scalar) -> Option<Scalar> {
    let own_part = |branch: &Scalar| {
        let mut parts = branch.clone().conjuncts();
        parts.retain(|part| part.reads_only(columns) && !part.is_volatile() && !part.may_fail());
        (!parts.is_empty()).then(|| Scalar::and(parts))
    };
    let branches = (condition.op == Op::Or).then_some(&condition.args)?;
    branches.iter().map(own_part).collect::<Option<_>>().map(Scalar::or)
}

/// An outer join need not add the rows of nulls that these conditions would drop.
pub fn narrow_join(rel: &mut Rel, holding: &[Scalar]) {
    let Node::Join { kind: kind @ (JoinKind::Left | JoinKind::Full), .. } = &mut rel.node else {
        return;
    };
    let [needs_left, needs_right] = [0, 1].map(|side| {
        let columns = rel.inputs[side].columns();
        holding.iter().any(|condition| rejects_nulls(condition, &columns))
    });
    match (needs_left || *kind == JoinKind::Left, needs_right) {
        (true, true) => *kind = JoinKind::Inner,
        (true, false) => *kind = JoinKind::Left,
        (false, true) => {
            *kind = JoinKind::Left;
            rel.inputs.swap(0, 1);
        }
        (false, false) => {}
    }
}

/// Whether it cannot be true where all these columns are null.
fn rejects_nulls(condition: &Scalar, columns: &[Column]) -> bool {
    let args = &condition.args;
    match condition.op {
        Op::And => args.iter().any(|it| rejects_nulls(it, columns)),
        Op::Or => args.iter().all(|it| rejects_nulls(it, columns)),
        Op::Not if args[0].op == Op::IsNull => is_null_with(&args[0].args[0], columns),
        _ => is_null_with(condition, columns),
    }
}

pub fn is_null_with(value: &Scalar, columns: &[Column]) -> bool {
    let any_argument = || value.args.iter().any(|it| is_null_with(it, columns));
    match &value.op {
        Op::Column(_) => value.reads_any(columns),
        Op::Compare(Comparison::NotDistinct) => false,
        Op::Compare(_) | Op::Not | Op::Relabel => any_argument(),
        Op::Call(callee) => callee.traits.strict && any_argument(),
        Op::In => is_null_with(&value.args[0], columns),
        _ => false,
    }
}

/// Its conjuncts, with those that all branches of an `OR` share taken out of it.
pub fn split(condition: Scalar) -> Vec<Scalar> {
    if condition.op == Op::And {
        return condition.args.into_iter().flat_map(split).collect();
    }
    if condition.op != Op::Or || condition.is_volatile() {
        return condition.conjuncts();
    }
    let branches: Vec<Vec<Scalar>> =
        condition.args.iter().cloned().map(Scalar::conjuncts).collect();
    let mut common = branches[0].clone();
    common.retain(|part| !part.may_fail() && branches.iter().all(|branch| branch.contains(part)));
    if common.is_empty() {
        return vec![condition];
    }
    let rest = |mut branch: Vec<Scalar>| {
        branch.retain(|part| !common.contains(part));
        Scalar::and(branch)
    };
    let remainder = Scalar::or(branches.into_iter().map(rest).collect());
    common.push(remainder);
    common
}

/// Whether a table can judge it from statistics, knowing nothing of PostgreSQL.
fn is_plain(condition: &Scalar) -> bool {
    use Op::*;
    !condition.has(|op| {
        !matches!(op, Column(_) | Constant(_) | Relabel | Compare(_) | In | And | Or | Not | IsNull)
    })
}
