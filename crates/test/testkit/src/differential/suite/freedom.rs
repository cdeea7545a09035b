//! Rewrites of a query that SQL allows the same answers. If PostgreSQL's answer changes under one,
//! the query does not fix that part of it.

use pg_query::NodeEnum as Ast;
use pg_query::protobuf::{self as pb, Node, SortByDir, Token};
use serde_json::Value as Json;

fn tree(sql: &str) -> Option<pb::SelectStmt> {
    let mut parsed = pg_query::parse(sql, pg_query::ParserOptions::DEFAULT).ok()?;
    let Ast::SelectStmt(select) = parsed.protobuf.stmts.pop()?.stmt?.node? else { return None };
    Some(*select)
}

pub fn is_sorted(sql: &str) -> bool {
    tree(sql).is_some_and(|select| !select.sort_clause.is_empty())
}

/// The query with the ties of its `ORDER BY` broken by some of its columns, one way or the other.
pub fn ties_broken(sql: &str, columns: &[usize], is_descending: bool) -> Option<String> {
    let mut select = tree(sql)?;
    for place in columns {
        let val = Some(pb::a_const::Val::Ival(pb::Integer { ival: *place as i32 + 1 }));
        let node = Node { node: Some(Ast::AConst(pb::AConst { val, ..Default::default() })) };
        let mut key = pb::SortBy { node: Some(node.into()), ..Default::default() };
        key.set_sortby_dir(if is_descending {
            SortByDir::SortbyDesc
        } else {
            SortByDir::SortbyAsc
        });
        key.set_sortby_nulls(pb::SortByNulls::SortbyNullsDefault);
        select.sort_clause.push(Node { node: Some(Ast::SortBy(key.into())) });
    }
    Ast::SelectStmt(select.into()).deparse(Default::default()).ok()
}

/// The query with each table that it names, and each subquery in its own `FROM` that has no order,
/// giving its rows in a random order.
pub fn shuffled(sql: &str) -> Option<String> {
    let (mut tables, mut common) = (vec![], vec![]);
    find_tables(&serde_json::to_value(tree(sql)?).ok()?, &mut tables, &mut common);
    tables.retain(|table| !common.contains(&table["relname"]) && table["inh"] == true);
    let tokens = pg_query::scan(sql).ok()?.tokens;
    let mut shuffled = sql.to_owned();
    for (index, token) in tokens.iter().enumerate().rev() {
        let Some(table) = tables.iter().find(|it| it["location"] == token.start) else { continue };
        let is_qualified = tokens.get(index + 1).is_some_and(|it| it.token() == Token::Ascii46);
        let last = &tokens[index + if is_qualified { 2 } else { 0 }];
        let (whole, end) = (token.start as usize, last.end as usize);
        let alias = if table["alias"].is_null() { &sql[last.start as usize..end] } else { "" };
        let subquery = format!("(SELECT * FROM {} ORDER BY random()) {alias}", &sql[whole..end]);
        shuffled.replace_range(whole..end, &subquery);
    }
    let (mut select, around) =
        (tree(&shuffled)?, tree("SELECT * FROM (SELECT) s ORDER BY random()")?);
    for query in select.from_clause.iter_mut().filter_map(subquery_of) {
        if query.sort_clause.is_empty() {
            let inner = std::mem::replace(query, around.clone());
            *subquery_of(&mut query.from_clause[0])? = inner;
        }
    }
    Ast::SelectStmt(select.into()).deparse(Default::default()).ok()
}

fn subquery_of(item: &mut Node) -> Option<&mut pb::SelectStmt> {
    let Some(Ast::RangeSubselect(item)) = &mut item.node else { return None };
    let Some(Ast::SelectStmt(query)) = &mut item.subquery.as_mut()?.node else { return None };
    Some(query)
}

fn find_tables(node: &Json, tables: &mut Vec<Json>, common: &mut Vec<Json>) {
    tables.extend(node.get("RangeVar").cloned());
    common.extend(node.get("ctename").cloned());
    let fields = node.as_object().into_iter().flat_map(|fields| fields.values());
    fields
        .chain(node.as_array().into_iter().flatten())
        .for_each(|it| find_tables(it, tables, common));
}
