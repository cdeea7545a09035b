//! The last rewrites, which spare work on each row. They come after totals and scattering, so neither sees them.

use types::PgType;

use super::{Node, Rel, Scalar, common, prune, shifted};

/// They make a plan deeper, and so leave alone one that may be near the bound.
const OPERATORS_MAX: usize = 300;

pub fn finish(rel: &mut Rel) {
    if rel.size() <= OPERATORS_MAX {
        rewrite(rel);
    }
}

fn rewrite(rel: &mut Rel) {
    if matches!(rel.node, Node::Totals(_) | Node::Recursive { .. }) {
        return;
    }
    let mut has_spare_columns = false;
    for input in &mut rel.inputs {
        has_spare_columns |= test_texts_in_scan(input);
        rewrite(input);
    }
    if has_spare_columns && matches!(rel.node, Node::Project(_) | Node::Aggregate { .. }) {
        let wanted = rel.columns().iter().map(|column| column.id).collect();
        *rel = prune::keep(std::mem::replace(rel, Rel::unit()), &wanted);
    }
    let outputs = shifted::split(rel);
    common::compute_once(rel);
    if let Some(outputs) = outputs {
        *rel = std::mem::replace(rel, Rel::unit()).project(outputs);
    }
}

/// A scan tests each text of a row group's dictionary once, and copies no value of a row that fails.
fn test_texts_in_scan(rel: &mut Rel) -> bool {
    let (Node::Filter(conditions), [Rel { node: Node::Scan(scan), .. }]) =
        (&mut rel.node, &mut rel.inputs[..])
    else {
        return false;
    };
    let is_of_one_text = |condition: &mut Scalar| {
        let columns = condition.columns();
        let is_text =
            |ty: &PgType| matches!(ty, PgType::Text | PgType::Varchar(_) | PgType::Bpchar(_));
        columns.first().is_some_and(|it| is_text(&it.ty) && condition.reads_only(&columns[..1]))
            && !condition.may_fail()
            && !condition.is_volatile()
    };
    if scan.storage.is_none() {
        return false;
    }
    let before = scan.hints.len();
    scan.hints.extend(conditions.extract_if(.., is_of_one_text));
    let has_more = scan.hints.len() > before;
    if conditions.is_empty() {
        *rel = rel.inputs.remove(0);
    }
    has_more
}
