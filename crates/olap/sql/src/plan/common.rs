//! Computes once what several expressions of a projection or an aggregate have in common.
//!
//! Only what some expression computes for every row is taken out, so no row meets an error that it was spared.

use super::{Named, Node, Op, Rel, Scalar};

/// Each part is compared with the others.
const PARTS_MAX: usize = 600;
/// What has been taken out may have parts in common too.
const ROUNDS_MAX: usize = 3;

pub fn compute_once(mut rel: &mut Rel) {
    for _ in 0..ROUNDS_MAX {
        if !take_out(rel) {
            return;
        }
        rel = &mut rel.inputs[0];
    }
}

fn take_out(rel: &mut Rel) -> bool {
    if !matches!(rel.node, Node::Project(_) | Node::Aggregate { .. }) {
        return false;
    }
    let (scalars, mut parts) = (rel.node.scalars(), vec![]);
    if scalars.iter().map(|it| it.size()).sum::<usize>() > PARTS_MAX
        || scalars.iter().any(|it| it.is_volatile())
    {
        return false;
    }
    scalars.iter().for_each(|scalar| list(scalar, true, &mut parts));
    let is_repeated = |part: &Scalar| parts.iter().filter(|(it, _)| *it == part).nth(1).is_some();
    let repeated = parts.iter().filter(|(part, is_certain)| *is_certain && is_repeated(part));
    let repeated = Vec::from_iter(repeated.map(|(part, _)| (*part).clone()));
    if repeated.is_empty() {
        return false;
    }
    let mut computed: Vec<Named> = vec![];
    for scalar in rel.node.scalars_mut() {
        scalar.replace(&mut |part| {
            repeated
                .contains(part)
                .then(|| Named::intern(&mut computed, part).columns()[0].scalar())
        });
    }
    let input = rel.inputs.remove(0);
    let is_read =
        |column| rel.node.scalars().iter().any(|it| it.reads_any(std::slice::from_ref(column)));
    let columns = input.columns();
    computed.extend(columns.iter().filter(|column| is_read(column)).map(Named::kept));
    rel.inputs.push(input.project(computed));
    true
}

/// The parts that take any work, each with whether it is computed for every row.
fn list<'a>(scalar: &'a Scalar, is_certain: bool, parts: &mut Vec<(&'a Scalar, bool)>) {
    let is_work = matches!(scalar.op, Op::Call(_) | Op::Compare(_) | Op::In | Op::Case);
    if is_work && scalar.has(|op| matches!(op, Op::Column(_))) {
        parts.push((scalar, is_certain || !scalar.may_fail() && is_quick(scalar)));
    }
    let spares = matches!(scalar.op, Op::Case | Op::And | Op::Or);
    for (place, argument) in scalar.args.iter().enumerate() {
        list(argument, is_certain && !(spares && place > 0), parts);
    }
}

/// Whether to compute it for a row costs less than to leave that row out.
pub fn is_quick(scalar: &Scalar) -> bool {
    !scalar.has(|op| match op {
        Op::Call(callee) => !(callee.traits.total && QUICK_CALLS.contains(&callee.name)),
        _ => false,
    })
}

const QUICK_CALLS: [&str; 5] = [crate::functions::cast::WIDEN, "reform", "+", "-", "*"];
