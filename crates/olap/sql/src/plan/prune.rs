//! Drops the columns that nothing reads.

use std::collections::HashSet;

use super::{Id, Named, Node, Op, Rel, Scalar};

/// `rel` with at least the `wanted` columns, in their order.
pub fn keep(rel: Rel, wanted: &HashSet<Id>) -> Rel {
    let Rel { mut node, mut inputs } = rel;
    let drop_unwanted = |list: &mut Vec<Named>| list.retain(|n| wanted.contains(&n.column.id));
    let mut needed = wanted.clone();
    match &mut node {
        Node::Scan(scan) => scan
            .unread
            .extend(scan.columns.extract_if(.., |(_, column)| !wanted.contains(&column.id))),
        Node::Reader(reader) => reader.columns.retain(|(column, _)| wanted.contains(&column.id)),
        Node::Project(outputs) => {
            drop_unwanted(outputs);
            needed.clear();
        }
        Node::Aggregate { keys, aggregates } => {
            drop_unwanted(aggregates);
            if keys.is_empty() && aggregates.is_empty() {
                return Rel::unit();
            }
            needed.clear();
        }
        Node::Window(calls) => {
            drop_unwanted(calls);
            if calls.is_empty() {
                return keep(inputs.remove(0), wanted);
            }
        }
        Node::Union(columns) => {
            let mut kept: Vec<bool> = columns.iter().map(|c| wanted.contains(&c.id)).collect();
            if let (false, Some(first)) = (kept.contains(&true), kept.first_mut()) {
                *first = true;
            }
            *columns = select(columns, &kept).cloned().collect();
            let narrow = |input: Rel| {
                let outputs = select(&input.columns(), &kept).map(Named::kept).collect();
                keep_all(input.project(outputs))
            };
            return node.over(inputs.into_iter().map(narrow).collect::<Vec<_>>());
        }
        Node::Recursive { .. } => {
            return node.over(inputs.into_iter().map(keep_all).collect::<Vec<_>>());
        }
        Node::Attempt(_) => return node.over([keep(inputs.remove(0), wanted)]),
        _ => {}
    }
    needed.extend(node.scalars().into_iter().flat_map(Scalar::columns).map(|column| column.id));
    let copies_rows = matches!(node, Node::Join { .. } | Node::Sort(_) | Node::Unnest(_));
    let narrow = |input: Rel| {
        let input = keep(input, &needed);
        let (used, unused): (Vec<_>, Vec<_>) =
            input.columns().into_iter().partition(|column| needed.contains(&column.id));
        if copies_rows && !used.is_empty() && !unused.is_empty() {
            merged(input.project(used.iter().map(Named::kept).collect()))
        } else {
            input
        }
    };
    merged(node.over(inputs.into_iter().map(narrow).collect::<Vec<_>>()))
}

/// A projection does not need one beneath it that only renames. Each operator takes time to plan.
fn merged(mut rel: Rel) -> Rel {
    if let (Node::Project(outputs), [Rel { node: Node::Project(below), inputs }]) =
        (&mut rel.node, &mut rel.inputs[..])
        && below.iter().all(|it| matches!(it.value.op, Op::Column(_)))
    {
        let renaming = Named::substitution(below);
        outputs.iter_mut().for_each(|output| output.value.substitute(&renaming));
        rel.inputs = std::mem::take(inputs);
    }
    rel
}

fn select<'a, T>(items: &'a [T], kept: &'a [bool]) -> impl Iterator<Item = &'a T> {
    items.iter().zip(kept).filter_map(|(item, kept)| kept.then_some(item))
}

fn keep_all(rel: Rel) -> Rel {
    let wanted = rel.columns().iter().map(|column| column.id).collect();
    keep(rel, &wanted)
}
