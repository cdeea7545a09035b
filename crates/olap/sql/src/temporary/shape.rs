//! A temporary table's definition, and the queries that give the rows to write to it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};

use types::{PgType, SqlState, Zone, text};

use super::*;
use crate::bind::{Assignment, child, is_bare_values, select_statement};
use crate::statement::{node, target};
use crate::{Revision, TableColumn};

#[derive(Clone, Debug, Default)]
pub struct Shape {
    pub columns: Vec<TableColumn>,
    pub not_null: BTreeSet<String>,
    /// The unique ones, the primary key too.
    pub keys: Vec<Vec<String>>,
    pub primary_key: Vec<String>,
    /// Those of its indexes and sequences.
    pub taken_names: BTreeSet<String>,
    pub on_commit: OnCommit,
    /// See [`Revision`].
    pub(super) version: u64,
    /// The start of the transaction that gave it its file.
    pub(super) filed_at: i64,
    pub(super) defaults: BTreeMap<String, AstNode>,
    /// By column, the users' functions that its default's call might have meant at first, and might now.
    pub(super) callees: BTreeMap<String, [Vec<u32>; 2]>,
    /// Of `serial` and identity columns.
    pub(super) counters: BTreeMap<String, Arc<Counter>>,
}

/// As with a sequence, no rollback takes it back.
#[derive(Debug)]
pub(super) struct Counter {
    last: AtomicI64,
    /// `GENERATED ALWAYS`.
    is_sole: bool,
}

#[derive(Clone, Debug)]
pub struct Insertion {
    /// Empty for the first so many.
    pub columns: Vec<String>,
    pub source: Query,
}

/// `UPDATE` or `DELETE`.
#[derive(Clone, Debug)]
pub struct Edit {
    /// `None` deletes.
    assignments: Option<Vec<(String, AstNode)>>,
    alias: String,
    others: Vec<AstNode>,
    condition: Option<Box<AstNode>>,
    /// It is empty, and keeps a refusal and the reading of literals for the queries that are made from it.
    origin: Query,
}

impl Shape {
    pub fn revision(&self) -> Revision {
        Revision(self.version)
    }

    /// After what surely has PostgreSQL analyse its prepared statements anew.
    pub fn revise(&mut self) {
        static NEXT: AtomicU64 = AtomicU64::new(1);
        self.version = NEXT.fetch_add(1, Ordering::Relaxed);
    }

    /// After it is made or truncated. PostgreSQL may empty a file of the same transaction in place, and tell nobody.
    pub fn give_file(&mut self, transaction_start: i64) {
        let before = std::mem::replace(&mut self.filed_at, transaction_start);
        if before != transaction_start {
            self.revise();
        }
    }

    pub fn places(&self, names: &[String]) -> Result<Vec<usize>> {
        let mut places = vec![];
        for name in names {
            let (code, problem) = match self.columns.iter().position(|it| it.name == *name) {
                Some(place) if !places.contains(&place) => {
                    places.push(place);
                    continue;
                }
                Some(_) => (SqlState::DUPLICATE_COLUMN, "specified more than once"),
                None => (SqlState::UNDEFINED_COLUMN, "does not exist"),
            };
            return Err(code.error(format!("column \"{name}\" {problem}")));
        }
        Ok(places)
    }

    /// A query that gives a row if some key is there twice.
    pub fn duplicates(table: &str, key: &[String]) -> Result<Query> {
        let key = Vec::from_iter(key.iter().map(|name| quoted(name)));
        Query::parse(&format!(
            "SELECT FROM {TEMPORARY_SCHEMA}.{} WHERE {} IS DISTINCT FROM NULL GROUP BY {}
            HAVING pg_catalog.count(*) > 1 LIMIT 1",
            quoted(table),
            key.join(" IS DISTINCT FROM NULL AND "),
            key.join(", ")
        ))
    }

    /// A query on [`EDITED`] that gives a row if versions of two rows have one key.
    pub fn passed_key(&self, key: &[String]) -> Result<Query> {
        let (key, number) = self.hidden_names(key)?;
        Query::parse(&format!(
            "SELECT FROM {TEMPORARY_SCHEMA}.\"{EDITED}\" WHERE {} IS DISTINCT FROM NULL GROUP BY {}
            HAVING pg_catalog.min({number}) OPERATOR(pg_catalog.<) pg_catalog.max({number}) LIMIT 1",
            key.join(" IS DISTINCT FROM NULL AND "),
            key.join(", ")
        ))
    }

    /// What [`EDITED`] calls a key's columns, and a row's number.
    fn hidden_names(&self, key: &[String]) -> Result<(Vec<String>, String)> {
        let name = |place| quoted(&hidden_name(place));
        Ok((self.places(key)?.into_iter().map(name).collect(), name(self.columns.len())))
    }

    /// A query on [`EDITED`] for the number of the first row that repeats a key, or null.
    pub fn first_duplicate(&self, key: &[String]) -> Result<Query> {
        let (key, number) = self.hidden_names(key)?;
        Query::parse(&format!(
            "SELECT pg_catalog.min({number}) FROM (
                SELECT {number}, pg_catalog.lag({number}) OVER (PARTITION BY {} ORDER BY {number}) AS earlier
                FROM {TEMPORARY_SCHEMA}.\"{EDITED}\" WHERE {} IS DISTINCT FROM NULL
            ) keyed WHERE earlier IS NOT NULL",
            key.join(", "),
            key.join(" IS DISTINCT FROM NULL AND ")
        ))
    }

    pub(super) fn count(&mut self, column: &str, is_sole: bool) {
        self.not_null.insert(column.to_owned());
        self.counters.insert(column.to_owned(), Counter { last: 0.into(), is_sole }.into());
    }

    /// The next values of a column that [is counted](Insertion::counted).
    pub fn draw(&self, place: usize, rows: usize) -> impl Iterator<Item = i64> {
        let counter = &self.counters[&self.columns[place].name];
        (counter.last.fetch_add(rows as i64, Ordering::Relaxed) + 1..).take(rows)
    }

    /// Keeps the value of a column's literal default, under the labels that its type has `now`.
    /// Using one that has no such spelling is refused.
    pub fn respell_default(&mut self, column: &TableColumn, now: &PgType) {
        let Some(default) = self.defaults.get_mut(&column.name) else { return };
        if let Some(Ast::AConst(pb::AConst {
            val: Some(pb::a_const::Val::Sval(literal)), ..
        })) = &mut default.node
        {
            let zone = Zone::utc();
            let value = text::parse(&literal.sval, &column.ty, &zone);
            match value.and_then(|it| text::to_string(&it, now, &zone)) {
                Ok(spelling) => literal.sval = spelling,
                Err(_) => *default = node(Ast::SetToDefault(Default::default())),
            }
        }
    }

    /// PostgreSQL keeps the function that a default found at first, and we look for it at each use.
    pub fn look_up_callees(&mut self, known: &types::Definitions, search_path: &[String]) {
        for (column, default) in &self.defaults {
            let Some(Ast::FuncCall(call)) = &default.node else { continue };
            let (schemas, name) = match names(&call.funcname)[..] {
                [.., schema, name] => (vec![schema], name),
                [name] => (search_path.iter().map(String::as_str).collect(), name),
                [] => continue,
            };
            let within =
                |schema| known.functions.named("", name).filter(move |it| it.schema == schema);
            let now = Vec::from_iter(schemas.into_iter().flat_map(within).map(|it| it.oid));
            self.callees.entry(column.clone()).or_insert_with(|| [now.clone(), vec![]])[1]
                .clone_from(&now);
        }
    }

    /// How far its counters are.
    pub fn drawn(&self) -> Vec<i64> {
        self.counters.values().map(|it| it.last.load(Ordering::Relaxed)).collect()
    }

    /// Puts them where they were.
    pub fn give_back(&self, drawn: &[i64]) {
        self.counters
            .values()
            .zip(drawn)
            .for_each(|(it, last)| it.last.store(*last, Ordering::Relaxed));
    }

    /// Gives its columns the names that they have in [`EDITED`].
    pub fn hide_names(&mut self) {
        self.primary_key.clear();
        self.columns.iter_mut().zip(0..).for_each(|(it, place)| it.name = hidden_name(place));
    }

    fn check_not_generated(&self, places: &[usize]) -> Result<()> {
        let mut counters =
            places.iter().filter_map(|it| self.counters.get(&self.columns[*it].name));
        refuse_if(counters.any(|it| it.is_sole), "naming a column that is GENERATED ALWAYS")
    }

    pub fn restart_counters(&mut self) {
        for counter in self.counters.values_mut() {
            *counter = Counter { last: 0.into(), is_sole: counter.is_sole }.into();
        }
    }

    /// A counter's `DEFAULT` stays, and is refused. So does a domain's, which the catalog does not have.
    fn or_default(&self, value: Option<&AstNode>, place: usize) -> AstNode {
        let TableColumn { name, domain, .. } = &self.columns[place];
        let given = value.filter(|it| self.counters.contains_key(name) || !is_default(it));
        let unknown = domain.map(|_| node(Ast::SetToDefault(Default::default())));
        let stale = self.callees.get(name).filter(|[first, now]| first != now);
        let stale = stale.map(|_| node(Ast::SetToDefault(Default::default())));
        given
            .cloned()
            .or(stale)
            .or(self.defaults.get(name).cloned())
            .or(unknown)
            .unwrap_or_else(null)
    }
}

impl Insertion {
    pub(super) fn of(insert: &pb::InsertStmt) -> Result<Insertion> {
        refuse_if(insert.on_conflict_clause.is_some(), "ON CONFLICT")?;
        refuse_if(
            insert.r#override() == pb::OverridingKind::OverridingUserValue,
            "OVERRIDING USER VALUE",
        )?;
        refuse_if(insert.returning_clause.is_some(), "RETURNING")?;
        let columns =
            insert.cols.iter().map(|it| Ok(assigned(it)?.name.clone())).collect::<Result<_>>()?;
        let Some(source) = &insert.select_stmt else {
            return Ok(Insertion { columns, source: query_of(Default::default()) });
        };
        let mut select = select_statement(source)?.clone();
        refuse_if(select.with_clause.is_some() && insert.with_clause.is_some(), "a second WITH")?;
        // Moved there, it would have the rows converted to one type first.
        refuse_if(
            insert.with_clause.is_some() && select.values_lists.len() > 1,
            "WITH before INSERT of several rows",
        )?;
        select.with_clause = select.with_clause.or(insert.with_clause.clone());
        Ok(Insertion { columns, source: Query::new(select).prepared() })
    }

    pub fn of_staged(columns: Vec<String>) -> Insertion {
        let target_list = vec![target(column([node(Ast::AStar(pb::AStar {}))]))];
        let from_clause = vec![staged_as(STAGED)];
        Insertion {
            columns,
            source: query_of(pb::SelectStmt { target_list, from_clause, ..Default::default() }),
        }
    }

    /// Those of the columns that it may fill.
    pub fn places(&self, shape: &Shape) -> Result<Vec<usize>> {
        if self.columns.is_empty() {
            Ok((0..shape.columns.len()).collect())
        } else {
            shape.places(&self.columns)
        }
    }

    /// The places that its query leaves null, and that are to be [drawn](Shape::draw).
    pub fn counted(&self, shape: &Shape) -> Result<Vec<usize>> {
        let (given, mut counted) =
            (self.places(shape)?, shape.places(&Vec::from_iter(shape.counters.keys().cloned()))?);
        counted.retain(|place| !given.contains(place));
        Ok(counted)
    }

    /// Whether its source means the same as a query of its own, whose rows must first agree on types.
    pub fn can_be_staged(&self) -> bool {
        match &self.source.tree().values_lists[..] {
            [] => true,
            [AstNode { node: Some(Ast::List(only)) }] => !only.items.iter().any(is_default),
            _ => false,
        }
    }

    pub fn is_of_one_row(&self) -> bool {
        self.source.tree().values_lists.len() == 1
    }

    /// It gives the new rows.
    pub fn query(&self, shape: &Shape) -> Result<Query> {
        let (places, mut select) = (self.places(shape)?, self.source.tree().clone());
        shape.check_not_generated(&places)?;
        let is_bare = is_bare_values(&select);
        for row in select.values_lists.iter_mut().filter(|_| is_bare) {
            let Some(Ast::List(row)) = &mut row.node else { return Err(incomplete()) };
            let cells = row.items.iter_mut().zip(&places);
            cells.for_each(|(cell, place)| *cell = shape.or_default(Some(cell), *place));
        }
        let default = node(Ast::SetToDefault(Default::default()));
        let defaults = (0..shape.columns.len())
            .map(|place| shape.or_default(places.contains(&place).then_some(&default), place))
            .collect();
        let are_all_given = !self.columns.is_empty();
        Ok(self.source.rewritten(select).stored_as(Assignment {
            columns: shape.columns.clone(),
            places,
            are_all_given,
            defaults,
            target: shape.revision(),
            is_numbered: !self.counted(shape)?.is_empty(),
        }))
    }
}

impl Query {
    /// One that reads its rows from [`STAGED`], which has that shape. A literal stays, to take its column's type.
    pub fn once_staged(&self, staged: &Shape) -> Query {
        let pb::SelectStmt { target_list, values_lists, distinct_clause, group_clause, .. } =
            self.tree();
        let targets = match &values_lists[..] {
            [AstNode { node: Some(Ast::List(only)) }] => {
                Vec::from_iter(only.items.iter().map(Some))
            }
            _ => target_list.iter().map(|it| assigned(it).ok()?.val.as_deref()).collect(),
        };
        // A literal that is a key of grouping sets is null in some rows.
        let has_sets = group_clause.iter().any(|it| matches!(it.node, Some(Ast::GroupingSet(_))));
        let are_aligned =
            targets.len() == staged.columns.len() && distinct_clause.is_empty() && !has_sets;
        let value = |(place, own): (usize, &TableColumn)| {
            let written = targets.get(place).copied().flatten();
            let literal =
                written.filter(|it| are_aligned && matches!(it.node, Some(Ast::AConst(_))));
            target(literal.cloned().unwrap_or_else(|| column([word(&own.name)])))
        };
        let target_list = staged.columns.iter().enumerate().map(value).collect();
        self.lending_literals(&query_of(pb::SelectStmt {
            target_list,
            from_clause: vec![staged_as(STAGED)],
            ..Default::default()
        }))
    }
}

impl Edit {
    pub(super) fn of_update(it: &pb::UpdateStmt) -> Result<Action> {
        refuse_if(
            it.returning_clause.is_some() || it.with_clause.is_some(),
            "UPDATE with RETURNING or WITH",
        )?;
        let pair =
            |node| assigned(node).and_then(|it| Ok((it.name.clone(), child(&it.val)?.clone())));
        let assignments = Some(it.target_list.iter().map(pair).collect::<Result<_>>()?);
        let (others, condition) = (it.from_clause.clone(), it.where_clause.clone());
        Ok(Action::Edit(
            Edit {
                assignments,
                alias: alias(&it.relation)?,
                others,
                condition,
                origin: query_of(Default::default()).prepared(),
            }
            .into(),
        ))
    }

    pub(super) fn of_delete(it: &pb::DeleteStmt) -> Result<Action> {
        refuse_if(
            it.returning_clause.is_some() || it.with_clause.is_some(),
            "DELETE with RETURNING or WITH",
        )?;
        let (others, condition) = (it.using_clause.clone(), it.where_clause.clone());
        Ok(Action::Edit(
            Edit {
                assignments: None,
                alias: alias(&it.relation)?,
                others,
                condition,
                origin: query_of(Default::default()).prepared(),
            }
            .into(),
        ))
    }

    /// It reads the table [`STAGED`] with its [`ROW_NUMBER`]. It gives the number of each row that ends, as
    /// often as that has partners, and for an update the row that takes its place.
    pub fn query(&self, shape: &Shape) -> Result<Query> {
        let values = self.values(ROW_NUMBER, shape)?;
        let query = self.select(values, vec![staged_as(&self.alias)], self.condition.clone());
        Ok(self.stored(query, shape))
    }

    /// The same for the row store, from the table [`EDITED`], and with values that are yet to be [stored](Edit::stored).
    pub fn source(&self, shape: &Shape) -> Result<Query> {
        let shown = |(place, it): (usize, &TableColumn)| {
            format!("\"{}\" AS {}", hidden_name(place), quoted(&it.name))
        };
        let shown = Vec::from_iter(shape.columns.iter().enumerate().map(shown)).join(", ");
        let own = format!(
            "SELECT FROM \"{EDITED}\", LATERAL (SELECT {shown}) {} WHERE true",
            quoted(&self.alias)
        );
        let pb::SelectStmt { from_clause, where_clause, .. } = Query::parse(&own)?.tree().clone();
        let values = self.values(&hidden_name(shape.columns.len()), shape)?;
        // A select list may have windows and sets, which `SET` may not. Nor may a condition, even one that is never tested.
        let computed = values.iter().filter(|it| !matches!(it.node, Some(Ast::ParamRef(_))));
        let tests = computed.map(|it| {
            let (arg, nulltesttype) = (Some(it.clone().into()), pb::NullTestType::IsNull.into());
            node(Ast::NullTest(pb::NullTest { arg, nulltesttype, ..Default::default() }.into()))
        });
        let junction = |kind: pb::BoolExprType, args| {
            node(Ast::BoolExpr(
                pb::BoolExpr { boolop: kind.into(), args, ..Default::default() }.into(),
            ))
        };
        let always = junction(
            pb::BoolExprType::OrExpr,
            where_clause.map(|it| *it).into_iter().chain(tests).collect(),
        );
        let condition = match self.condition.clone() {
            Some(own) => junction(pb::BoolExprType::AndExpr, vec![always, *own]),
            None => always,
        };
        Ok(self.select(values, from_clause, Some(condition.into())))
    }

    /// See [`Query::keep_refusal`].
    pub fn keep_refusal(&self, refusal: Error) {
        self.origin.keep_refusal(refusal)
    }

    /// Makes its values fit the table.
    pub fn stored(&self, query: Query, shape: &Shape) -> Query {
        let mut columns = vec![TableColumn::plain(ROW_NUMBER, PgType::Int8)];
        columns.extend(shape.columns.iter().filter(|_| self.assignments.is_some()).cloned());
        let places = (0..columns.len()).collect();
        query.stored_as(Assignment {
            columns,
            places,
            are_all_given: true,
            defaults: vec![],
            target: shape.revision(),
            is_numbered: false,
        })
    }

    fn values(&self, number: &str, shape: &Shape) -> Result<Vec<AstNode>> {
        let mut values = vec![column([word(number)])];
        if let Some(assignments) = &self.assignments {
            let places =
                shape.places(&Vec::from_iter(assignments.iter().map(|it| it.0.clone())))?;
            shape.check_not_generated(&places)?;
            for (place, own) in shape.columns.iter().enumerate() {
                values.push(match places.iter().position(|it| *it == place) {
                    Some(given) => shape.or_default(Some(&assignments[given].1), place),
                    None => column([word(&self.alias), word(&own.name)]),
                });
            }
        }
        Ok(values)
    }

    fn select(
        &self,
        values: Vec<AstNode>,
        own: Vec<AstNode>,
        condition: Option<Box<AstNode>>,
    ) -> Query {
        let query = query_of(pb::SelectStmt {
            target_list: values.into_iter().map(target).collect(),
            from_clause: [own, self.others.clone()].concat(),
            where_clause: condition,
            ..Default::default()
        });
        self.origin.rewritten(query.tree().clone())
    }
}

fn hidden_name(place: usize) -> String {
    format!("{EDITED} {place}")
}

fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

fn is_default(value: &AstNode) -> bool {
    matches!(value.node, Some(Ast::SetToDefault(_)))
}

fn assigned(node: &AstNode) -> Result<&pb::ResTarget> {
    let Ast::ResTarget(target) = ast(node)? else { return Err(incomplete()) };
    let is_shared = matches!(child(&target.val).and_then(ast), Ok(Ast::MultiAssignRef(_)));
    refuse_if(is_shared, "assigning a row to several columns")?;
    refuse_if(!target.indirection.is_empty(), "assigning to a part of a column").map(|()| &**target)
}

fn alias(table: &Option<pb::RangeVar>) -> Result<String> {
    let table = table.as_ref().ok_or_else(incomplete)?;
    Ok(table.alias.as_ref().map_or(&table.relname, |it| &it.aliasname).clone())
}

fn column<const PARTS: usize>(path: [AstNode; PARTS]) -> AstNode {
    node(Ast::ColumnRef(pb::ColumnRef { fields: path.into(), location: 0 }))
}

fn staged_as(alias: &str) -> AstNode {
    node(Ast::RangeVar(pb::RangeVar {
        schemaname: TEMPORARY_SCHEMA.to_owned(),
        relname: STAGED.to_owned(),
        inh: true,
        alias: Some(pb::Alias { aliasname: alias.to_owned(), colnames: vec![] }),
        ..Default::default()
    }))
}
