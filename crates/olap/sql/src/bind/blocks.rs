//! The one use of `ctid` that is understood: a `WHERE` that only chooses whole blocks of a table.

use std::ops::Range;

use super::*;

/// For `ctid >= '(8,0)' AND ctid < '(16,0)'`, or either half, the blocks whose rows meet it.
pub fn chosen_by(condition: &AstNode) -> Option<Range<u32>> {
    match ast(condition).ok()? {
        Ast::BoolExpr(all) if all.boolop() == pb::BoolExprType::AndExpr => {
            all.args.iter().try_fold(0..u32::MAX, |blocks, one| {
                bound(one).map(|it| blocks.start.max(it.start)..blocks.end.min(it.end))
            })
        }
        _ => bound(condition),
    }
}

fn bound(condition: &AstNode) -> Option<Range<u32>> {
    let Ast::AExpr(test) = ast(condition).ok()? else { return None };
    let (Some(Ast::ColumnRef(column)), Some(Ast::AConst(constant)), pb::AExprKind::AexprOp) =
        (&test.lexpr.as_ref()?.node, &test.rexpr.as_ref()?.node, test.kind())
    else {
        return None;
    };
    let (1, ["ctid"], Some(pb::a_const::Val::Sval(text))) =
        (column.fields.len(), &names(&column.fields)[..], &constant.val)
    else {
        return None;
    };
    let block = text.sval.strip_prefix('(')?.strip_suffix(",0)")?.parse().ok()?;
    match names(&test.name)[..] {
        [">="] => Some(block..u32::MAX),
        ["<"] => Some(0..block),
        _ => None,
    }
}
