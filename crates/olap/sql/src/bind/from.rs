//! The `FROM` clause: tables, views, subqueries and joins.

use datafusion::common::Constraint;
use types::NamedType;
use types::named::Kind;

use super::scope::{Field, Source, find, visible_fields};
use super::*;
use crate::functions::kernel;
use crate::plan::subquery::{Guarded, has_subquery};
use crate::plan::{
    Column, Comparison, JoinKind, Named, Node, Over, Rel, Scan, SortKey, bounds, filters,
};
use crate::{Blocks, Part, Query, ROW_NUMBER, Relation, TEMPORARY_SCHEMA, TableColumn};

/// Joins are made only once the `WHERE` is known, which keeps rows from the lateral items after them.
pub struct Joined {
    first: Rel,
    /// Each with its condition, and with what numbers the rows on its left if their order is kept.
    joins: Vec<(pb::JoinType, Joined, Scalar, Option<Named>)>,
}

impl Joined {
    fn of(first: Rel) -> Joined {
        Joined { first, joins: vec![] }
    }

    /// Also gives its order, from those of its sides.
    fn join(
        mut self,
        kind: pb::JoinType,
        right: Joined,
        on: Scalar,
        orders: [Vec<SortKey>; 2],
    ) -> (Joined, Vec<SortKey>) {
        let is_loop = branch_order::is_of_branches(&orders[1])
            && (kind == pb::JoinType::JoinLeft
                || kind == pb::JoinType::JoinInner && right.is_correlated());
        let number = is_loop.then(|| Named::fresh(Over::arrival()));
        let order = match &number {
            Some(number) => branch_order::of_loop(orders, number.reference()),
            None => branch_order::of_join(orders),
        };
        self.joins.push((kind, right, on, number));
        bounds::check_joins(self.joins.len());
        (self, order)
    }

    fn is_correlated(&self) -> bool {
        !self.first.outer_columns().is_empty() || self.joins.iter().any(|it| it.1.is_correlated())
    }

    /// Takes those of `conditions` that can be tested before a lateral item is run.
    pub fn plan(self, conditions: &mut Vec<Scalar>) -> Result<Rel> {
        use pb::JoinType::{JoinInner, JoinLeft};
        // A row that a later outer join makes up must still be tested.
        let last_to_add = self.joins.iter().rposition(|it| !matches!(it.0, JoinInner | JoinLeft));
        let mut rel = self.first;
        for (place, (kind, right, mut on, number)) in self.joins.into_iter().enumerate() {
            let may_test = Some(place) > last_to_add;
            let right = match may_test && kind == JoinInner {
                true => right.plan(conditions)?,
                false => right.plan(&mut vec![])?,
            };
            if kind == JoinInner && !has_subquery(&on) && !right.outer_columns().is_empty() {
                let mut parts = on.conjuncts();
                let own = filters::take_for(&rel, &mut parts);
                (rel, on) = (rel.filter(own), Scalar::and(parts));
            }
            if may_test && !conditions.is_empty() && !right.outer_columns().is_empty() {
                let own = filters::take_for(&rel, conditions);
                rel = rel.filter(own);
            }
            rel = combine(kind, rel, right, on, number)?;
        }
        Ok(rel)
    }
}

pub struct Item {
    rel: Joined,
    sources: Vec<Source>,
    order: Vec<SortKey>,
}

impl Item {
    pub fn new(bound: Bound, mut source: Source, alias: Option<&pb::Alias>) -> Result<Item> {
        source.fields = bound.fields;
        if let Some(alias) = alias {
            rename(&mut source.fields, &alias.colnames, &alias.aliasname)?;
            (source.name, source.schema) = (Some(alias.aliasname.clone()), None);
        }
        Ok(Item { rel: Joined::of(bound.rel), sources: vec![source], order: bound.order })
    }

    /// For a side of a join that may be missing from a row.
    fn optional(mut self) -> Result<Item> {
        let presence = Named::fresh(Scalar::bool(true));
        for source in &mut self.sources {
            source.presence.get_or_insert_with(|| presence.reference());
        }
        Ok(Item { rel: Joined::of(self.rel.plan(&mut vec![])?.extend(vec![presence])), ..self })
    }
}

pub fn rename(fields: &mut [Field], aliases: &[AstNode], table: &str) -> Result<()> {
    if aliases.len() > fields.len() {
        let message = format!(
            "\"{table}\" has {} columns available but {} columns specified",
            fields.len(),
            aliases.len()
        );
        return Err(SqlState::INVALID_COLUMN_REFERENCE.error(message));
    }
    fields.iter_mut().zip(names(aliases)).for_each(|(field, name)| field.name = name.to_owned());
    Ok(())
}

impl Binder<'_> {
    /// With the `WHERE`, unless the choice of a table's blocks has met it.
    pub(super) fn rows_of<'s>(
        &mut self,
        select: &'s pb::SelectStmt,
    ) -> Result<(Joined, Option<&'s AstNode>)> {
        let (nodes, mut condition) = (&select.from_clause, select.where_clause.as_deref());
        // A schema that is searched earlier may have operators of its own.
        let is_plain = nodes.len() == 1 && self.schemas("").first() == Some(&"pg_catalog");
        let mut blocks =
            condition.filter(|_| is_plain).and_then(blocks::chosen_by).map(Blocks::Within);
        let mut all: Option<Joined> = None;
        for node in nodes {
            let Item { rel, sources, order } = match (ast(node)?, &blocks) {
                // An alias may give a column that name.
                (Ast::RangeVar(table), Some(_))
                    if table.alias.iter().all(|it| it.colnames.is_empty()) =>
                {
                    let item = self.deeper(|binder| binder.table(table, &mut blocks))?;
                    condition = condition.filter(|_| blocks.is_some());
                    item
                }
                _ => self.item(node)?,
            };
            self.enter(sources)?;
            let earlier = std::mem::take(&mut self.scope().order);
            let (rel, order) = match all {
                Some(left) => {
                    left.join(pb::JoinType::JoinInner, rel, Scalar::and(vec![]), [earlier, order])
                }
                None => (rel, order),
            };
            (all, self.scope().order) = (Some(rel), order);
        }
        Ok((all.unwrap_or_else(|| Joined::of(Rel::unit())), condition))
    }

    fn enter(&mut self, sources: Vec<Source>) -> Result<()> {
        for source in sources {
            let clashes = |known: &Source| {
                known.name == source.name
                    && (known.schema == source.schema
                        || known.schema.is_none()
                        || source.schema.is_none())
            };
            if let Some(name) =
                source.name.as_ref().filter(|_| self.scope().sources.iter().any(clashes))
            {
                return Err(SqlState::DUPLICATE_ALIAS
                    .error(format!("table name \"{name}\" specified more than once")));
            }
            self.scope().sources.push(source);
        }
        Ok(())
    }

    /// Binds with other sources in place of this query's own.
    fn seeing<T>(
        &mut self,
        sources: Vec<Source>,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let own = std::mem::replace(&mut self.scope().sources, sources);
        let result = bind(self);
        self.scope().sources = own;
        result
    }

    fn item(&mut self, node: &AstNode) -> Result<Item> {
        self.deeper(|binder| match ast(node)? {
            Ast::RangeVar(table) => binder.table(table, &mut None),
            Ast::JoinExpr(join) => binder.join(join),
            Ast::RangeFunction(function) => binder.table_function(function),
            Ast::RangeTableSample(sample) => binder.sample(sample),
            Ast::RangeSubselect(subquery) if subquery.alias.is_none() && !self.session.is_18() => {
                Err(SqlState::SYNTAX_ERROR.error("subquery in FROM must have an alias"))
            }
            Ast::RangeSubselect(subquery) => {
                let visible =
                    if subquery.lateral { binder.scope().sources.clone() } else { vec![] };
                let select = select_statement(child(&subquery.subquery)?)?;
                Item::new(
                    binder.seeing(visible, |binder| binder.source_query(select))?,
                    Source::default(),
                    subquery.alias.as_ref(),
                )
            }
            other => Err(Error::unsupported(node_name(other))),
        })
    }

    /// It takes `blocks` if it gives only their rows.
    fn table(&mut self, table: &pb::RangeVar, blocks: &mut Option<Blocks>) -> Result<Item> {
        let name = &table.relname;
        let mut source = Source { name: Some(name.clone()), ..Source::default() };
        let common = self.common_tables.iter().rev().find(|common| common.name == *name);
        if let Some(common) = common.filter(|_| table.schemaname.is_empty()) {
            let bound = common.bound.as_ref().ok_or_else(with::unready)?;
            return Item::new(bound.clone().projected(), source, table.alias.as_ref());
        }
        if !table.catalogname.is_empty() && table.catalogname != self.session.database {
            return Err(Error::unsupported("a reference to another database"));
        }
        let system_catalog = || Error::unsupported(format!("system catalog \"{name}\""));
        let mut schemas = self.schemas(&table.schemaname);
        if table.schemaname.is_empty() {
            let later = self.session.schemas_after_temporary.unwrap_or(schemas.len());
            schemas.insert(schemas.len() - later, TEMPORARY_SCHEMA);
        }
        let mut found =
            schemas.into_iter().filter_map(|schema| match self.catalog.relation(schema, name) {
                Ok(None) if system_names::is_relation(schema, name) => Some(Err(system_catalog())),
                found => found.map(|found| Some((schema.to_owned(), found?))).transpose(),
            });
        let Some((schema, relation)) = found.next().transpose()? else {
            let is_system = name.starts_with("pg_") || table.schemaname == "information_schema";
            return Err(match is_system {
                true => system_catalog(),
                false => {
                    SqlState::UNDEFINED_TABLE.error(format!("relation \"{name}\" does not exist"))
                }
            });
        };
        source.schema = Some(schema.clone());
        let bound = match relation {
            Relation::View { sql, is_barrier: false } => self.view(&schema, name, &sql)?,
            Relation::View { sql, is_barrier: true } => {
                let view = self.view(&schema, name, &sql)?;
                Bound { rel: Node::Barrier.over([view.rel]), ..view }
            }
            Relation::Table { is_partitioned: true, .. } if !table.inh => {
                return Err(Error::unsupported("ONLY, or COPY, of a partitioned table"));
            }
            Relation::Table { columns, mut parts, policy, .. } => {
                // `ctid` takes the same privilege.
                source.denies_table_oid = self.catalog.denies_table_oid(&schema, name);
                if let Some(chosen) = blocks
                    .clone()
                    .filter(|it| matches!(it, Blocks::Drawn(_)) || !source.denies_table_oid)
                    && policy.is_none()
                    && let Some(narrower) = self.catalog.parts_in_blocks(&schema, name, chosen)?
                {
                    (parts, *blocks) = (narrower, None);
                }
                if !table.inh {
                    parts.truncate(1);
                }
                let constraints = parts
                    .first()
                    .and_then(|part| part.rows.constraints())
                    .into_iter()
                    .flat_map(|all| all.iter());
                let key = constraints
                    .filter_map(|c| {
                        if let Constraint::PrimaryKey(key) = c { Some(key.clone()) } else { None }
                    })
                    .next();
                let mut bound;
                (bound, source.table_oid) = scan(name, &columns, parts);
                for (field, column) in bound.fields.iter_mut().zip(&columns) {
                    field.value.domain = self.domain_of_column(&column.ty, column.domain);
                }
                source.primary_key = key
                    .iter()
                    .flatten()
                    .filter_map(|at| Some(bound.fields.get(*at)?.value.clone()))
                    .collect();
                if let Some(policy) = &policy {
                    bound = self.under_policy(bound, policy)?;
                }
                let virtual_columns = self.catalog.virtual_columns(&schema, name);
                bound = self.with_virtual_columns(bound, &virtual_columns);
                for place in self.catalog.denied_columns(&schema, name, &columns) {
                    let denial = SqlState::INSUFFICIENT_PRIVILEGE
                        .error(format!("permission denied for table {name}"));
                    let read = bound.fields[place].value.columns();
                    self.denied_columns.extend(read.iter().map(|it| (it.id, denial.clone())));
                }
                for (column, now) in virtual_columns.iter().zip(columns.len()..) {
                    bound.fields[column.place..=now].rotate_right(1);
                }
                bound
            }
        };
        source.row_type = self.catalog.row_type(&schema, name).map(|[oid, array_oid]| {
            let fields =
                bound.fields.iter().map(|it| (it.name.clone(), it.value.ty.clone())).collect();
            // Only its binary form goes by these.
            let domains = bound.fields.iter().map(|it| it.value.domain).collect();
            let kind = Kind::Composite { fields, is_collated: false, has_domains: false, domains };
            NamedType { oid, array_oid, name: name.clone(), kind }
        });
        let mut item = Item::new(bound, source, table.alias.as_ref())?;
        if schema == TEMPORARY_SCHEMA {
            item.sources[0].table_oid = None;
            let number = item.sources[0].fields.pop_if(|last| last.name == ROW_NUMBER);
            item.sources.extend(number.map(|it| Source { fields: vec![it], ..Source::default() }));
        }
        Ok(item)
    }

    /// Both methods draw single rows, which is a sample that `SYSTEM` could give of other pages.
    fn sample(&mut self, sample: &pb::RangeTableSample) -> Result<Item> {
        let refusal = || Error::unsupported("this form of TABLESAMPLE");
        let (method @ ("bernoulli" | "system"), [percent], None, Ast::RangeVar(table)) = (
            builtin_name(&sample.method)?,
            &sample.args[..],
            &sample.repeatable,
            ast(child(&sample.relation)?)?,
        ) else {
            return Err(refusal());
        };
        let percent = self.expr(percent)?;
        let percent = self.assign(percent, &PgType::Float4, "TABLESAMPLE")?;
        let percent = match self.evaluate(percent, "the size of a sample")? {
            Some(Value::Float4(percent @ 0.0..=100.0)) => percent,
            None => 100.0,
            _ => {
                return Err(
                    SqlState(*b"2202H").error("sample percentage must be between 0 and 100")
                );
            }
        };
        // All rows of a page that is drawn pass the filter, which still tells the planner that they vary.
        let (mut pages, percent) = match method {
            "system" if percent < 100.0 => (Some(Blocks::Drawn(f64::from(percent) / 100.0)), 100.0),
            _ => (None, percent),
        };
        let item = self.deeper(|binder| binder.table(table, &mut pages))?;
        if pages.is_some() || item.sources.iter().any(|source| source.table_oid.is_none()) {
            return Err(refusal());
        }
        let percent = Scalar::constant(Value::Float4(percent), PgType::Float4);
        let kernel =
            kernel!(|call| (draw: Float8, percent: Float4) draw < f64::from(percent) / 100.0);
        let arguments = vec![self.function("random", vec![])?, percent];
        let is_drawn = Scalar::total("is_drawn", kernel, arguments, PgType::Bool);
        Ok(Item { rel: Joined::of(item.rel.plan(&mut vec![])?.filter(vec![is_drawn])), ..item })
    }

    fn view(&mut self, schema: &str, name: &str, sql: &str) -> Result<Bound> {
        let query = Query::parse(sql)?;
        let own = self.catalog.inside_view(schema, name);
        let catalog = own.as_deref().unwrap_or(self.catalog);
        let view = self.for_stored_sql(catalog).source_query(query.tree())?;
        if loan::combines_rows(query.tree(), &view.rel) {
            catalog.check_combining_rows()?;
        }
        Ok(view)
    }

    fn join(&mut self, join: &pb::JoinExpr) -> Result<Item> {
        let mut left = self.item(child(&join.larg)?)?;
        let lateral = [self.scope().sources.clone(), left.sources.clone()].concat();
        let mut right = self.seeing(lateral, |binder| binder.item(child(&join.rarg)?))?;
        match join.jointype() {
            pb::JoinType::JoinLeft => right = right.optional()?,
            pb::JoinType::JoinRight => left = left.optional()?,
            pb::JoinType::JoinFull => (left, right) = (left.optional()?, right.optional()?),
            _ => {}
        }
        let [mut left_fields, mut right_fields] =
            [&left, &right].map(|side| visible_fields(&side.sources).cloned().collect::<Vec<_>>());
        let mut sources = self.seeing(left.sources, |binder| {
            binder.enter(right.sources).map(|()| binder.scope().sources.clone())
        })?;

        let mut using: Vec<String> =
            names(&join.using_clause).into_iter().map(str::to_owned).collect();
        if join.is_natural {
            using.extend(
                left_fields
                    .iter()
                    .map(|field| field.name.clone())
                    .filter(|name| right_fields.iter().any(|field| field.name == *name)),
            );
        }
        let (mut conditions, mut merged) = (vec![], vec![]);
        for name in using {
            let pair = vec![
                self.read(&take_field(&mut left_fields, &name)?)?,
                self.read(&take_field(&mut right_fields, &name)?)?,
            ];
            conditions.push(self.operator("=", pair.clone())?);
            let value = match join.jointype() {
                pb::JoinType::JoinFull => {
                    let either = self.coalesce(pair, "JOIN/USING")?;
                    self.untraced(either)
                }
                kind => {
                    self.unify(pair, "JOIN/USING")?.remove((kind == pb::JoinType::JoinRight).into())
                }
            };
            merged.push(Field { name, value });
        }
        if let Some(on) = &join.quals {
            conditions.push(only_plain(
                self.seeing(sources.clone(), |binder| binder.condition(on, "JOIN/ON"))?,
                "JOIN conditions",
            )?);
        }
        let orders = [left.order, right.order];
        let (mut rel, order) =
            left.rel.join(join.jointype(), right.rel, Scalar::and(conditions), orders);
        // An enclosing outer join must be able to make them null.
        let mut computed = vec![];
        for field in merged.iter_mut().filter(|field| !matches!(field.value.op, Op::Column(_))) {
            field.value = Named::intern(&mut computed, &field.value);
        }
        if !computed.is_empty() {
            self.scope().merged.extend(computed.clone());
            rel = Joined::of(rel.plan(&mut vec![])?.extend(computed));
        }

        sources.iter_mut().for_each(|source| source.joined = true);
        let named = |alias: &pb::Alias| Source {
            name: Some(alias.aliasname.clone()),
            fields: merged.clone(),
            joined: true,
            ..Source::default()
        };
        sources.extend(join.join_using_alias.as_ref().map(named));
        let fields = [merged, left_fields, right_fields].concat();
        let bound = Bound { rel: Rel::unit(), fields, order };
        let mut item = Item { rel, ..Item::new(bound, Source::default(), join.alias.as_ref())? };
        if join.alias.is_none() {
            item.sources.splice(0..0, sources);
        }
        Ok(item)
    }
}

/// A table's rows, and their `tableoid`.
fn scan(name: &str, columns: &[TableColumn], mut parts: Vec<Part>) -> (Bound, Option<Scalar>) {
    let fresh =
        || columns.iter().map(|column| Column::fresh(column.ty.clone())).collect::<Vec<_>>();
    let read = |Part { oid, rows, storage }| {
        let columns = fresh().into_iter().enumerate().collect();
        let scan = Scan {
            name: name.to_owned(),
            source: rows,
            columns,
            hints: vec![],
            storage,
            unread: vec![],
        };
        (Node::Scan(scan).over([]), Scalar::constant(Value::Oid(oid), PgType::Oid))
    };
    let (rel, oid) = if parts.len() == 1 {
        read(parts.remove(0))
    } else {
        let oid = Column::fresh(PgType::Oid);
        let parts =
            parts.into_iter().map(read).map(|(rel, oid)| rel.extend(vec![Named::fresh(oid)]));
        (Rel::union([fresh(), vec![oid.clone()]].concat(), parts.collect()), oid.scalar())
    };
    let field = |(declared, column): (&TableColumn, Column)| Field {
        name: declared.name.clone(),
        value: match declared.collation.clone() {
            Some(collation) => column.scalar().collate(collation.into(), false),
            None => column.scalar(),
        },
    };
    let fields = columns.iter().zip(rel.columns()).map(field).collect();
    (Bound { fields, rel, order: vec![] }, Some(oid))
}

fn take_field(fields: &mut Vec<Field>, name: &str) -> Result<Field> {
    let missing = || {
        SqlState::UNDEFINED_COLUMN.error(format!(
            "column \"{name}\" specified in USING clause does not exist in both tables"
        ))
    };
    let taken = find(fields.iter(), name)?.ok_or_else(missing)?.clone();
    fields.retain(|field| field.name != name);
    Ok(taken)
}

fn combine(
    kind: pb::JoinType,
    left: Rel,
    right: Rel,
    mut on: Scalar,
    number: Option<Named>,
) -> Result<Rel> {
    let (kind, mut kept, mut optional) = match kind {
        pb::JoinType::JoinLeft => (JoinKind::Left, left, right),
        pb::JoinType::JoinFull => (JoinKind::Full, left, right),
        pb::JoinType::JoinRight
            if right.outer_columns().iter().any(|c| left.columns().contains(c)) =>
        {
            return Err(SqlState::INVALID_COLUMN_REFERENCE
                .error("a LATERAL reference needs an INNER or LEFT join"));
        }
        pb::JoinType::JoinRight => (JoinKind::Left, right, left),
        _ => return left.lateral_join(JoinKind::Inner, right, vec![], number)?.restrict(on),
    };
    if has_subquery(&on) {
        let is_lateral =
            |rel: &Rel, of: &Rel| rel.outer_columns().iter().any(|c| of.columns().contains(c));
        let whole = (kind == JoinKind::Full && !is_lateral(&optional, &kept))
            .then(|| (kept.clone(), optional.clone(), on.clone()));
        let (own, other) = (kept.columns(), optional.columns());
        let is_passed =
            |part: &Scalar| matches!(part.op, Op::Subquery(_)) && part.reads_any(&other);
        let passes_other = on.any(&mut |part| is_passed(part));
        // The optional side takes the rest, and is lateral if they read the kept side too.
        let is_for_kept = |it: &Guarded| {
            let guard = it.guard.iter().filter(|_| !it.is_attempted);
            !guard.chain([&it.call.value]).any(|part| part.reads_any(&other))
                && (!passes_other || it.call.value.reads_any(&own))
        };
        kept = kept.some_subqueries([&mut on], &is_for_kept)?;
        optional = optional.subqueries([&mut on])?;
        if let Some((left, right, on)) = whole.filter(|_| is_lateral(&optional, &kept)) {
            return full_join_in_two(left, right, on);
        }
    }
    kept.lateral_join(kind, optional, on.conjuncts(), number)
}

/// A left join, and the rows of the right side that are not in it. The condition is tested only once,
/// since a subquery may pick another row each time.
fn full_join_in_two(left: Rel, right: Rel, on: Scalar) -> Result<Rel> {
    let (own, other) = (left.columns(), right.columns());
    let all = [own.clone(), other.clone()].concat();
    let mut number = Over::row_number(vec![], vec![]);
    let right = right.windows([&mut number]).repeatable();
    let matched = combine(pb::JoinType::JoinLeft, left, right.clone(), on, None)?.repeatable();
    let taken = Named::fresh(number.clone());
    let is_taken = number.compare(Comparison::Equal, taken.reference());
    let unmatched =
        right.join(JoinKind::Anti, matched.clone().project(vec![taken]), vec![is_taken]);
    let nulls = own.into_iter().map(|column| Named::fresh(Scalar::null(column.ty)));
    let parts = vec![
        matched.project(all.iter().map(Named::kept).collect()),
        unmatched.project(nulls.chain(other.iter().map(Named::kept)).collect()),
    ];
    Ok(Rel::union(all, parts))
}
