//! Moves each condition as near to the tables as its meaning allows.

use super::{JoinKind, Named, Node, Op, Rel, Scalar, Substitution, joins};

/// `rel` filtered by `conditions`.
pub fn push(rel: Rel, conditions: Vec<Scalar>) -> Rel {
    let mut conditions: Vec<Scalar> = conditions.into_iter().flat_map(split).collect();
    let Rel { mut node, mut inputs } = rel;
    let mut below = vec![vec![]; inputs.len()];
    match &mut node {
        Node::Filter(own) => {
            own.append(&mut conditions);
            return push(inputs.remove(0), std::mem::take(own));
        }
        Node::Join { kind: JoinKind::Inner, .. } => {
            return joins::order(node.over(inputs), conditions);
        }
        Node::Join { kind, conditions: on } => {
            *on = on.drain(..).flat_map(split).collect();
            if *kind != JoinKind::Full {
                below = vec![take_for(&inputs[0], &mut conditions), take_for(&inputs[1], on)];
            }
        }
        Node::Scan(scan) if scan.storage.is_some() => {
            scan.hints.extend(conditions.extract_if(.., |c| is_plain(c) && !c.columns().is_empty()))
        }
        Node::Scan(scan) => {
            scan.hints = conditions.iter().filter(|c| is_plain(c)).cloned().collect()
        }
        Node::Project(outputs) => below[0] = take_through(outputs, &mut conditions),
        Node::Aggregate { keys, .. } if !keys.is_empty() => {
            below[0] = take_through(keys, &mut conditions)
        }
        Node::Unnest(_) | Node::Sort(_) => below[0] = take_for(&inputs[0], &mut conditions),
        Node::Union(columns) => {
            for (input, below) in inputs.iter().zip(&mut below) {
                let pairs = columns.iter().zip(input.columns());
                let renaming = pairs.map(|(outer, inner)| (outer.id, inner.scalar())).collect();
                *below = substituted(conditions.clone(), &renaming);
            }
            conditions.clear();
        }
        _ => {}
    }
    let inputs = inputs.into_iter().zip(below).map(|(input, below)| push(input, below));
    node.over(inputs.collect::<Vec<_>>()).filter(conditions)
}

/// Takes the conditions that `rel` can test alone.
pub fn take_for(rel: &Rel, conditions: &mut Vec<Scalar>) -> Vec<Scalar> {
    let columns = rel.columns();
    conditions.extract_if(.., |c| c.reads_only(&columns) && !c.is_volatile()).collect()
}

/// Takes the conditions that read only these outputs, in terms of what those are made from.
fn take_through(outputs: &[Named], conditions: &mut Vec<Scalar>) -> Vec<Scalar> {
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
    substituted(taken.collect(), &Named::substitution(&outputs))
}

fn substituted(mut conditions: Vec<Scalar>, substitution: &Substitution) -> Vec<Scalar> {
    conditions.iter_mut().for_each(|condition| condition.substitute(substitution));
    conditions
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
