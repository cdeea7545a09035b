//! `CREATE TEMPORARY TABLE`, with columns or with a query, and `SELECT INTO TEMPORARY`.

use std::collections::BTreeSet;

use pb::{ConstrType, OnCommitAction, Token};
use types::{PgType, SqlState};

use super::*;
use crate::bind::{child, select_statement};
use crate::statement::node;
use crate::{TableColumn, parser};

const SERIALS: [([&str; 2], &str); 3] = [
    (["smallserial", "serial2"], "int2"),
    (["serial", "serial4"], "int4"),
    (["bigserial", "serial8"], "int8"),
];

#[derive(Clone, Debug)]
pub struct Creation {
    pub name: String,
    /// Its columns are the table's.
    pub query: Query,
    pub has_data: bool,
    pub if_not_exists: bool,
    /// In the place of the first columns' own.
    column_names: Vec<String>,
    /// But for its columns.
    shape: Shape,
    /// In the order in which PostgreSQL makes them.
    indexes: Vec<KeyIndex>,
}

/// That of a `UNIQUE` or `PRIMARY KEY` constraint.
#[derive(Clone, Debug)]
struct KeyIndex {
    /// Empty unless it was written.
    name: String,
    /// The key's, and the included ones.
    columns: [Vec<String>; 2],
    is_primary: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum OnCommit {
    #[default]
    Preserve,
    Delete,
    Drop,
}

impl Creation {
    pub(super) fn of(statement: &Ast, text: &str) -> Option<Change> {
        let (command, creation) = match statement {
            Ast::CreateStmt(it) => {
                ("CREATE TABLE", with_columns(temporary_name(&it.relation)?, it))
            }
            Ast::CreateTableAsStmt(it) if it.objtype() == pb::ObjectType::ObjectTable => {
                let into = it.into.as_ref()?;
                let name = temporary_name(&into.rel)?;
                let text = parser::after(text, Token::As).map(parser::without_data_clause);
                let select = child(&it.query).and_then(select_statement);
                let query = select.map(|select| Query::written(select.clone(), text));
                (
                    "CREATE TABLE AS",
                    query.and_then(|query| with_query(name, into, query, it.if_not_exists)),
                )
            }
            Ast::SelectStmt(it) => {
                let into = it.into_clause.as_ref()?;
                let name = temporary_name(&into.rel)?;
                let query = Query::new(pb::SelectStmt { into_clause: None, ..(**it).clone() });
                ("SELECT INTO", with_query(name, into, query, false))
            }
            _ => return None,
        };
        Some(Change { command, tables: vec![], action: creation.map(Box::new).map(Action::Create) })
    }

    /// Given its query's columns, and which names other relations have.
    pub fn shape(
        &self,
        mut columns: Vec<TableColumn>,
        is_taken: impl Fn(&str) -> bool,
    ) -> Result<Shape> {
        refuse_if(columns.is_empty(), "having no columns")?;
        if self.column_names.len() > columns.len() {
            return Err(SqlState::SYNTAX_ERROR.error("too many column names were specified"));
        }
        columns.iter_mut().zip(&self.column_names).for_each(|(it, name)| it.name.clone_from(name));
        for TableColumn { name, ty, .. } in &columns {
            if SYSTEM_COLUMNS.contains(&name.as_str()) {
                let message = format!("column name \"{name}\" conflicts with a system column name");
                return Err(SqlState::DUPLICATE_COLUMN.error(message));
            }
            let is_unknown = |ty: &PgType| match ty {
                PgType::Enum(own) => own.oid == types::EnumType::REGCLASS,
                PgType::Printed(own) => own.array_oid == 0,
                _ => matches!(ty, PgType::Opaque(_) | PgType::Record(_)),
            };
            refuse_if(ty.has_part(&is_unknown), &format!("the type {ty} of \"{name}\""))?;
            let is_integer = matches!(ty, PgType::Int2 | PgType::Int4 | PgType::Int8);
            refuse_if(self.shape.counters.contains_key(name) && !is_integer, "such an identity")?;
            // PostgreSQL reads it now, and we would in each statement.
            let is_dated =
                ty.has_part(&|it| !matches!(it, PgType::Array(_)) && is_read_by_settings(it));
            let default = self.shape.defaults.get(name).and_then(|it| it.node.as_ref());
            refuse_if(
                is_dated && matches!(default, Some(Ast::AConst(it)) if !it.isnull),
                "such a default",
            )?;
            // Its length and its scale are checked only when it is used.
            if let Some(Ast::AConst(pb::AConst {
                val: Some(pb::a_const::Val::Sval(literal)), ..
            })) = default
                && let Err(error) = types::text::parse(&literal.sval, ty, &types::Zone::utc())
                && error.code == SqlState(*b"22P02")
            {
                return Err(error);
            }
        }
        let mut shape = Shape { columns, ..self.shape.clone() };
        shape.places(&Vec::from_iter(shape.columns.iter().map(|it| it.name.clone())))?;
        shape.keys.iter().try_for_each(|key| shape.places(key).map(drop))?;
        shape.taken_names = self.names_of_parts(is_taken)?;
        Ok(shape)
    }

    /// Those of its sequences and indexes.
    fn names_of_parts(&self, is_others: impl Fn(&str) -> bool) -> Result<BTreeSet<String>> {
        let sequence =
            |column| choose_name(&self.name, std::slice::from_ref(column), "seq", &is_others);
        let mut names = BTreeSet::from_iter(self.shape.counters.keys().map(sequence));
        for KeyIndex { name, columns, is_primary } in &self.indexes {
            let is_taken = |it: &str| it == self.name || names.contains(it) || is_others(it);
            names.insert(match name.is_empty() {
                true if *is_primary => choose_name(&self.name, &[], "pkey", is_taken),
                true => choose_name(&self.name, &columns.concat(), "key", is_taken),
                false if is_taken(name) => return Err(duplicate_relation(name)),
                false => name.clone(),
            });
        }
        Ok(names)
    }
}

fn is_read_by_settings(ty: &PgType) -> bool {
    use PgType::*;
    matches!(ty, Date | Time(_) | TimeTz(_) | Timestamp(_) | Timestamptz(_) | Interval(_))
}

fn temporary_name(table: &Option<pb::RangeVar>) -> Option<String> {
    let (schema, name) = name_of(table.as_ref()?)?;
    let is_said = schema.is_empty() && table.as_ref()?.relpersistence == "t";
    (is_said || schema == TEMPORARY_SCHEMA).then_some(name)
}

fn empty_shape(action: OnCommitAction) -> Shape {
    let on_commit = match action {
        OnCommitAction::OncommitDeleteRows => OnCommit::Delete,
        OnCommitAction::OncommitDrop => OnCommit::Drop,
        _ => OnCommit::Preserve,
    };
    Shape { on_commit, ..Shape::default() }
}

fn with_query(
    name: String,
    into: &pb::IntoClause,
    query: Query,
    if_not_exists: bool,
) -> Result<Creation> {
    refuse_if(!into.access_method.is_empty() || !into.table_space_name.is_empty(), "such storage")?;
    let query = query.prepared();
    let (column_names, shape) = (owned_names(&into.col_names), empty_shape(into.on_commit()));
    let has_data = !into.skip_data;
    Ok(Creation { name, query, has_data, if_not_exists, column_names, shape, indexes: vec![] })
}

fn with_columns(name: String, table: &pb::CreateStmt) -> Result<Creation> {
    let is_related =
        !table.inh_relations.is_empty() || table.partspec.is_some() || table.of_typename.is_some();
    refuse_if(is_related, "INHERITS, OF or PARTITION")?;
    refuse_if(!table.access_method.is_empty() || !table.tablespacename.is_empty(), "such storage")?;
    let (mut shape, mut target_list) = (empty_shape(table.oncommit()), vec![]);
    let mut indexes = vec![];
    for element in &table.table_elts {
        let Ast::ColumnDef(column) = ast(element)? else {
            indexes.extend(constrain(&mut shape, element, None)?);
            continue;
        };
        let mut type_name = column.type_name.clone();
        if let Some(ty) = &mut type_name
            && let [written] = names(&ty.names)[..]
            && let Some((_, integer)) = SERIALS.iter().find(|it| it.0.contains(&written))
        {
            ty.names = vec![word("pg_catalog"), word(integer)];
            shape.count(&column.colname, false);
        }
        let cast = pb::TypeCast { arg: Some(null().into()), type_name, location: 0 };
        let mut value = node(Ast::TypeCast(cast.into()));
        if let Some(mut clause) = column.coll_clause.clone() {
            clause.arg = Some(value.into());
            value = node(Ast::CollateClause(clause));
        }
        let (name, val) = (column.colname.clone(), Some(value.into()));
        target_list
            .push(node(Ast::ResTarget(pb::ResTarget { name, val, ..Default::default() }.into())));
        for constraint in &column.constraints {
            indexes.extend(constrain(&mut shape, constraint, Some(&column.colname))?);
        }
    }
    let query = query_of(pb::SelectStmt { target_list, ..Default::default() });
    Ok(Creation {
        name,
        query,
        has_data: false,
        if_not_exists: table.if_not_exists,
        column_names: vec![],
        shape,
        indexes: merged(indexes),
    })
}

/// The primary key's comes first. Those that are alike become one, with the first name that any was given.
fn merged(mut all: Vec<KeyIndex>) -> Vec<KeyIndex> {
    all.sort_by_key(|it| !it.is_primary);
    let mut kept: Vec<KeyIndex> = vec![];
    for index in all {
        match kept.iter_mut().find(|it| it.columns == index.columns) {
            Some(first) if first.name.is_empty() => first.name = index.name,
            Some(_) => {}
            None => kept.push(index),
        }
    }
    kept
}

fn constrain(
    shape: &mut Shape,
    node: &AstNode,
    column: Option<&String>,
) -> Result<Option<KeyIndex>> {
    let Ast::Constraint(constraint) = ast(node)? else {
        return refuse_if(true, "LIKE").map(|()| None);
    };
    let columns = column.map_or_else(|| owned_names(&constraint.keys), |only| vec![only.clone()]);
    let is_primary = constraint.contype() == ConstrType::ConstrPrimary;
    let index =
        (is_primary || constraint.contype() == ConstrType::ConstrUnique).then(|| KeyIndex {
            name: constraint.conname.clone(),
            columns: [columns.clone(), owned_names(&constraint.including)],
            is_primary,
        });
    let is_plain =
        !(constraint.deferrable || constraint.nulls_not_distinct || constraint.without_overlaps);
    match (constraint.contype(), constraint.raw_expr.as_deref()) {
        (ConstrType::ConstrNull, _) => {}
        (ConstrType::ConstrIdentity, _) if constraint.options.is_empty() => {
            columns.iter().for_each(|name| shape.count(name, constraint.generated_when == "a"))
        }
        (ConstrType::ConstrNotnull, _) if column.is_some() => shape.not_null.extend(columns),
        (ConstrType::ConstrUnique, _) if is_plain => shape.keys.push(columns),
        (ConstrType::ConstrPrimary, _) if is_plain && shape.primary_key.is_empty() => {
            shape.not_null.extend(columns.clone());
            shape.keys.push(columns.clone());
            shape.primary_key = columns;
        }
        (ConstrType::ConstrDefault, Some(value)) => {
            let is_call = matches!(ast(value)?, Ast::FuncCall(it) if it.args.is_empty() && !it.agg_star && it.over.is_none());
            let is_simple =
                is_call || matches!(ast(value)?, Ast::AConst(_) | Ast::SqlvalueFunction(_));
            refuse_if(!is_simple, "such a default")?;
            shape.defaults.extend(column.map(|name| (name.clone(), value.clone())));
        }
        _ => refuse_if(true, "a constraint other than NOT NULL, UNIQUE and one PRIMARY KEY")?,
    }
    Ok(index)
}
