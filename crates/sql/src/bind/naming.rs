//! The name that a result column gets when the query gives it none.

use super::{Ast, AstNode, names, pb};

pub fn column_name(node: &AstNode) -> String {
    name_of(Some(node)).map_or("?column?".to_owned(), |(name, _)| name)
}

/// The name, and whether it is good enough to outlive an enclosing cast or `CASE`.
fn name_of(node: Option<&AstNode>) -> Option<(String, bool)> {
    let strong = |name: &str| Some((name.to_owned(), true));
    let last = |parts: &[AstNode]| names(parts).pop().and_then(strong);
    let inner_or = |inner: &Option<Box<AstNode>>, fallback: &str| {
        name_of(inner.as_deref())
            .filter(|(_, strong)| *strong)
            .or(Some((fallback.to_owned(), false)))
    };
    match node?.node.as_ref()? {
        Ast::ColumnRef(column) => last(&column.fields),
        Ast::AIndirection(access) => {
            last(&access.indirection).or_else(|| name_of(access.arg.as_deref()))
        }
        Ast::FuncCall(call) => last(&call.funcname),
        Ast::AExpr(operator) if operator.kind() == pb::AExprKind::AexprNullif => strong("nullif"),
        Ast::TypeCast(cast) => inner_or(&cast.arg, names(&cast.type_name.as_ref()?.names).pop()?),
        Ast::CollateClause(collate) => name_of(collate.arg.as_deref()),
        Ast::CaseExpr(case) => inner_or(&case.defresult, "case"),
        Ast::GroupingFunc(_) => strong("grouping"),
        Ast::AArrayExpr(_) => strong("array"),
        Ast::RowExpr(_) => strong("row"),
        Ast::CoalesceExpr(_) => strong("coalesce"),
        Ast::MinMaxExpr(pick) => {
            strong(if pick.op() == pb::MinMaxOp::IsGreatest { "greatest" } else { "least" })
        }
        Ast::SqlvalueFunction(function) => strong(&keyword(function.op())),
        Ast::SubLink(link) => match (link.sub_link_type(), link.subselect.as_ref()?.node.as_ref()?)
        {
            (pb::SubLinkType::ExistsSublink, _) => strong("exists"),
            (pb::SubLinkType::ArraySublink, _) => strong("array"),
            (pb::SubLinkType::ExprSublink, Ast::SelectStmt(select)) => {
                strong(&first_column(select)?)
            }
            _ => None,
        },
        _ => None,
    }
}

fn first_column(select: &pb::SelectStmt) -> Option<String> {
    if let Some(left) = &select.larg {
        return first_column(left);
    }
    match select.target_list.first().and_then(|target| target.node.as_ref()) {
        Some(Ast::ResTarget(target)) if target.name.is_empty() => {
            target.val.as_deref().map(column_name)
        }
        Some(Ast::ResTarget(target)) => Some(target.name.clone()),
        _ => Some("column1".to_owned()),
    }
}

/// Such as `current_date`.
pub fn keyword(function: pb::SqlValueFunctionOp) -> String {
    function.as_str_name().trim_start_matches("SVFOP_").trim_end_matches("_N").to_lowercase()
}
