//! Whether one row of a view's table may decide about another. All may, but for the forms that are listed here.

use super::*;
use crate::plan::{Node, Rel};

pub fn combines_rows(view: &pb::SelectStmt, mut rel: &Rel) -> bool {
    use Node::*;
    while matches!(rel.node, Project(_) | Barrier) {
        rel = &rel.inputs[0];
    }
    if matches!(rel.node, Aggregate { .. }) && shows_bare_totals(view) {
        rel = &rel.inputs[0];
    }
    rel.any(&|node| {
        !matches!(
            node,
            Scan(_) | Values { .. } | Union(_) | Project(_) | Filter(_) | Barrier | Unnest(_)
        )
    })
}

/// They are its own, or those of the one view that it reads, which is judged by itself.
fn shows_bare_totals(view: &pb::SelectStmt) -> bool {
    let is_bare = |target: &AstNode| {
        let Some(Ast::ResTarget(target)) = &target.node else { return false };
        match child(&target.val).and_then(ast) {
            Ok(Ast::FuncCall(call)) => {
                matches!(builtin_name(&call.funcname), Ok("avg" | "count" | "max" | "min" | "sum"))
            }
            other => matches!(other, Ok(Ast::ColumnRef(_))),
        }
    };
    view.with_clause.is_none()
        && matches!(view.from_clause[..], [AstNode { node: Some(Ast::RangeVar(_)) }])
        && view.target_list.iter().all(is_bare)
}
