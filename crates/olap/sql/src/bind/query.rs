//! A whole query: its `WITH`, its body, and its `ORDER BY` and `LIMIT`.

use super::scope::{Field, Scope, Source};
use super::*;
use crate::functions::{Kernel, kernel};
use crate::plan::subquery::has_subquery;
use crate::plan::{
    Comparison, Direction, JoinKind, Named, Node, Origin, Over, Rel, SortKey, WindowFunction,
};

/// A query's plan and its result columns, which are expressions over the plan.
#[derive(Clone, Debug)]
pub struct Bound {
    pub rel: Rel,
    pub fields: Vec<Field>,
    /// The sort is left to whoever needs it.
    pub order: Vec<SortKey>,
}

impl Bound {
    /// The same, over a plan that gives exactly its fields and sort keys, in new columns.
    pub fn projected(mut self) -> Bound {
        let mut outputs = vec![];
        for field in &mut self.fields {
            // An untyped literal stays one, for a set operation to give it a type.
            if field.value.ty != PgType::Unknown {
                field.value = Named::intern(&mut outputs, &field.value);
            }
        }
        for sort in &mut self.order {
            sort.key = Named::intern(&mut outputs, &sort.key);
        }
        Bound { rel: self.rel.project(outputs), ..self }
    }
}

pub fn sort_by(node: &AstNode) -> Result<(&AstNode, Direction)> {
    let Ast::SortBy(sort) = ast(node)? else { return Err(incomplete()) };
    let descending = match (sort.sortby_dir(), &names(&sort.use_op)[..]) {
        (direction, []) => direction == pb::SortByDir::SortbyDesc,
        (_, [operator @ ("<" | ">")]) => *operator == ">",
        _ => return Err(Error::unsupported("ORDER BY with this USING operator")),
    };
    let nulls_first = match sort.sortby_nulls() {
        pb::SortByNulls::SortbyNullsFirst => true,
        pb::SortByNulls::SortbyNullsLast => false,
        _ => descending,
    };
    Ok((child(&sort.node)?, Direction { descending, nulls_first }))
}

impl Binder<'_> {
    /// A query whose result columns all have types.
    pub fn subquery(&mut self, select: &pb::SelectStmt) -> Result<Bound> {
        let bound = self.query(select)?;
        self.settled(bound)
    }

    /// The same for `FROM`, `WITH` or a view. It may have opaque columns, which are refused only where they are named.
    pub(super) fn source_query(&mut self, select: &pb::SelectStmt) -> Result<Bound> {
        let bound = self.whole_query(select, true)?;
        self.settled(bound)
    }

    pub(super) fn settled(&mut self, mut bound: Bound) -> Result<Bound> {
        if bound.fields.iter().all(|field| field.value.ty != PgType::Unknown) {
            return Ok(bound);
        }
        for field in &mut bound.fields {
            field.value = self.settle(field.value.clone())?;
        }
        Ok(bound.projected())
    }

    /// For `EXISTS`, to which it is all the same which rows a `LIMIT` keeps.
    pub(super) fn unordered_subquery(&mut self, select: &pb::SelectStmt) -> Result<Bound> {
        let bound = self.whole_query(select, !select.sort_clause.is_empty())?;
        self.settled(bound)
    }

    pub(super) fn query(&mut self, select: &pb::SelectStmt) -> Result<Bound> {
        let bound = self.whole_query(select, true)?;
        bound.fields.iter().try_for_each(Field::check_usable).map(|()| bound)
    }

    fn whole_query(&mut self, select: &pb::SelectStmt, keeps_order: bool) -> Result<Bound> {
        if select.into_clause.is_some() {
            return Err(read_only("SELECT INTO"));
        }
        if !select.locking_clause.is_empty() {
            return Err(read_only("SELECT FOR UPDATE or FOR SHARE"));
        }
        let (scopes, common_tables) = (self.scopes.len(), self.common_tables.len());
        let bound = self.deeper(|binder| {
            select.with_clause.iter().try_for_each(|with| binder.with(with))?;
            binder.scopes.push(Scope::default());
            let mut bound = binder.body(select)?;
            bound.order.retain(|_| keeps_order);
            let own = std::mem::take(binder.scope());
            let bound = binder.limit(bound, select)?;
            if binder.infers_types {
                *binder.scope() = own;
                binder.read_put_off_windows()?;
            }
            Ok(bound)
        });
        self.scopes.truncate(scopes);
        self.common_tables.truncate(common_tables);
        match bound? {
            bound if bound.rel.size() > Rel::SIZE_MAX => Err(Error::unsupported("so large a plan")),
            bound => Ok(bound),
        }
    }

    fn body(&mut self, select: &pb::SelectStmt) -> Result<Bound> {
        let Bound { rel, mut fields, order: of_branches } = match (&select.larg, &select.rarg) {
            (Some(left), Some(right)) => {
                let (left, right) = (self.whole_query(left, true)?, self.whole_query(right, true)?);
                // Only `UNION ALL` of one type hands a value on as it is.
                let is_union_all = select.op() == pb::SetOperation::SetopUnion && select.all;
                for (a, b) in left.fields.iter().zip(&right.fields) {
                    if !is_union_all || a.value.ty != b.value.ty {
                        a.check_usable().and_then(|()| b.check_usable())?;
                    }
                }
                self.set_operation(select.op(), select.all, left, right)?
            }
            _ if !select.values_lists.is_empty() => self.values(&select.values_lists, &[])?,
            _ => return self.select(select),
        };
        self.scope().sources.push(Source { fields: fields.clone(), ..Source::default() });
        let mut order = vec![];
        for (key, direction) in self.order_by(&select.sort_clause, &mut fields)? {
            if select.larg.is_some()
                && !fields.iter().any(|field| field.value == key)
                && !key.columns().is_empty()
            {
                return Err(Error::unsupported("an expression in the ORDER BY of a set operation"));
            }
            self.check_comparable([&key])?;
            self.check_equality(
                (select.limit_option() == pb::LimitOption::WithTies).then_some(&key),
            )?;
            let key = crate::functions::compare::order_key(only_plain(key, "this ORDER BY")?)?;
            order.push(SortKey::new(key, direction));
        }
        let rel = rel.subqueries(order.iter_mut().map(|sort| &mut sort.key))?;
        order.extend(of_branches);
        Ok(Bound { rel, fields, order }.projected())
    }

    /// `stored_in` are the columns of an `INSERT`.
    pub(super) fn values(
        &mut self,
        lists: &[AstNode],
        stored_in: &[&crate::TableColumn],
    ) -> Result<Bound> {
        let mut columns: Vec<Vec<Scalar>> = vec![];
        for (index, row) in lists.iter().enumerate() {
            let row = self.row_fields(list(row)?)?;
            if index == 0 {
                columns.resize(row.len(), vec![]);
            } else if row.len() != columns.len() {
                return Err(
                    SqlState::SYNTAX_ERROR.error("VALUES lists must all be the same length")
                );
            }
            for (column, value) in columns.iter_mut().zip(row) {
                column.push(only_plain(value, "VALUES")?);
            }
        }
        let mut rows: Vec<Vec<Named>> = vec![vec![]; lists.len()];
        let mut fields = vec![];
        let mut outputs = vec![];
        for column in columns {
            let column = match stored_in.get(fields.len()) {
                Some(own) => {
                    column.into_iter().map(|it| self.stored(it, own)).collect::<Result<_>>()?
                }
                None => self.unify(column, "VALUES")?,
            };
            let output = crate::plan::Column::fresh(column[0].ty.clone());
            let value = output.scalar().of_domain(column[0].domain).collated_as(&column);
            fields.push(Field {
                name: format!("column{}", fields.len() + 1),
                value: self.untraced(value),
            });
            outputs.push(output);
            for (row, mut value) in rows.iter_mut().zip(column) {
                fold(&mut value, self.session)?;
                row.push(Named::fresh(value));
            }
        }
        let constants =
            rows.iter().map(|row| row.iter().map(|cell| cell.value.value().cloned()).collect());
        let mut order = vec![];
        let rel = match constants.collect() {
            Some(rows) => Node::Values { columns: outputs, rows }.over([]),
            None => {
                // Each row is a branch, unless it only lacks its parameters' values to be constant.
                if rows.len() > 1 && self.parameter_values.is_some() {
                    let number = outputs.push_mut(crate::plan::Column::fresh(PgType::Int8));
                    let origin = Origin::Branches(rows.len() as i64);
                    order.push(SortKey { origin, ..SortKey::ascending(number.scalar()) });
                    rows.iter_mut()
                        .zip(0..)
                        .for_each(|(row, at)| row.push(Named::fresh(Scalar::int8(at))));
                }
                let one = |mut row: Vec<Named>| {
                    Ok(Rel::unit()
                        .subqueries(row.iter_mut().map(|cell| &mut cell.value))?
                        .project(row))
                };
                Rel::union(outputs, rows.into_iter().map(one).collect::<Result<_>>()?)
            }
        };
        Ok(Bound { rel, fields, order })
    }

    fn limit(&mut self, mut bound: Bound, select: &pb::SelectStmt) -> Result<Bound> {
        let mut counts = [
            self.row_count(&select.limit_offset, "OFFSET", OFFSET)?,
            self.row_count(&select.limit_count, "LIMIT", LIMIT)?,
        ];
        let mut keys = bound.order.iter().take(select.sort_clause.len());
        if select.limit_count.is_some()
            && keys.all(|it| may_be_constant(it.key.clone(), &bound.rel))
        {
            bound.rel.cut_short();
        }
        let is_computed = |count: &Scalar| has_subquery(count) || !count.columns().is_empty();
        if counts.iter().any(is_computed) && select.limit_option() != pb::LimitOption::WithTies {
            if select.limit_count.is_some() && crate::plan::is_endless(&bound.rel) {
                return Err(Error::unsupported(
                    "a computed LIMIT or OFFSET of an endless recursion",
                ));
            }
            branch_order::check_known(&bound.order)?;
            // The counts are checked even if there is no row to count.
            let (once, mut checked) = (Rel::unit().subqueries(&mut counts)?, vec![]);
            let [skip, fetch] = counts.map(|count| Named::intern(&mut checked, &count));
            let presence = Named::fresh(Scalar::bool(true));
            // A filter on the bare column would make the join an inner one, which may leave a side unread.
            let is_row = presence.reference().or_else(Scalar::bool(false));
            bound.rel = once
                .project(checked)
                .join(JoinKind::Left, bound.rel.extend(vec![presence]), vec![])
                .filter(vec![is_row]);
            let number = Over::row_number(vec![], bound.order.clone());
            let within = kernel!(|call| (number: Int8, skip: Int8, fetch: Int8) {
                number > skip && number - skip <= fetch
            });
            let arguments =
                vec![number, skip.or_else(Scalar::int8(0)), fetch.or_else(Scalar::int8(i64::MAX))];
            bound.rel = bound.rel.qualify(Scalar::total("within", within, arguments, PgType::Bool));
            return Ok(bound);
        }
        let [skip, fetch] = counts.map(|count| match self.evaluate(count, "LIMIT or OFFSET")? {
            Some(Value::Int8(rows)) => Ok::<_, Error>(Some(rows.min(ROWS_MAX) as usize)),
            _ => Ok(None),
        });
        let (skip, mut fetch) = (skip?.unwrap_or(0), fetch?);
        if let (pb::LimitOption::WithTies, Some(rows @ 1..)) = (select.limit_option(), fetch) {
            // The keys after the clause's own only keep an order that the rows already had.
            let keys = bound.order.iter().take(select.sort_clause.len()).cloned();
            let over = Over::whole(vec![], keys.collect());
            let rank = over.apply(WindowFunction::Rank, vec![], PgType::Int8);
            bound.rel = bound
                .rel
                .qualify(rank.compare(Comparison::LessOrEqual, Scalar::int8((skip + rows) as i64)));
            fetch = None;
        }
        if skip > 0 || fetch.is_some() {
            if fetch != Some(0) {
                branch_order::check_known(&bound.order)?;
            }
            bound.rel = Node::Limit { skip, fetch }.over([bound.rel.sort(bound.order.clone())]);
        }
        Ok(bound)
    }

    fn row_count(
        &mut self,
        node: &Option<Box<AstNode>>,
        clause: &'static str,
        check: Kernel,
    ) -> Result<Scalar> {
        let Some(node) = node else { return Ok(Scalar::null(PgType::Int8)) };
        let count = repeatable(only_plain(self.expr(node)?, clause)?, clause)?;
        Ok(Scalar::call(
            clause,
            check,
            vec![self.assign(count, &PgType::Int8, clause)?],
            PgType::Int8,
        ))
    }
}

/// Whether it is constant, or a condition may make it so. PostgreSQL does not sort by such a key.
fn may_be_constant(mut key: Scalar, mut rel: &Rel) -> bool {
    while let (Node::Project(outputs), [_]) = (&rel.node, &key.columns()[..]) {
        key.substitute(&Named::substitution(outputs));
        rel = &rel.inputs[0];
    }
    let read = key.columns();
    let fixes = |it: &Scalar| {
        it.op == Op::Compare(Comparison::Equal)
            && it.reads_any(&read)
            && it.args.iter().any(|side| side.columns().is_empty())
    };
    read.is_empty() && !key.is_volatile() || rel.any_scalar(&fixes)
}

/// More than any result, and safe to add to.
const ROWS_MAX: i64 = 1 << 48;

const OFFSET: Kernel = kernel!(|call| (rows: Int8) match rows {
    0.. => rows,
    _ => return Err(SqlState::INVALID_OFFSET.error("OFFSET must not be negative")),
});
const LIMIT: Kernel = kernel!(|call| (rows: Int8) match rows {
    0.. => rows,
    _ => return Err(SqlState::INVALID_LIMIT.error("LIMIT must not be negative")),
});
