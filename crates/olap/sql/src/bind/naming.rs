//! The name that a result column gets when the query gives it none.

use std::collections::HashMap;

use super::{Ast, AstNode, Binder, names, pb};

/// The names of the columns of scalar subqueries, by where each begins in the statement.
pub type SubqueryNames = HashMap<i32, String>;

impl Binder<'_> {
    /// Of an expression that has been bound.
    pub(super) fn column_name(&self, node: &AstNode) -> String {
        name_of(Some(node), &self.subquery_names).map_or("?column?".to_owned(), |(name, _)| name)
    }
}

/// The name, and whether it is good enough to outlive an enclosing cast or `CASE`.
fn name_of(node: Option<&AstNode>, subqueries: &SubqueryNames) -> Option<(String, bool)> {
    let name_of = |inner| name_of(inner, subqueries);
    let strong = |name: &str| Some((name.to_owned(), true));
    let last = |parts: &[AstNode]| names(parts).pop().and_then(strong);
    let inner_or = |inner, fallback: &str| {
        name_of(Option::as_deref(inner))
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
        Ast::SubLink(link) => match link.sub_link_type() {
            pb::SubLinkType::ExistsSublink => strong("exists"),
            pb::SubLinkType::ArraySublink => strong("array"),
            pb::SubLinkType::ExprSublink => strong(subqueries.get(&link.location)?),
            _ => None,
        },
        _ => None,
    }
}

/// Such as `current_date`.
pub fn keyword(function: pb::SqlValueFunctionOp) -> String {
    function.as_str_name().trim_start_matches("SVFOP_").trim_end_matches("_N").to_lowercase()
}
