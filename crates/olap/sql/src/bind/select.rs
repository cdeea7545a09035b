//! A plain `SELECT`, clause by clause in the order in which they take effect.

use super::group::{Grouping, distinct};
use super::scope::{self, Field};
use super::*;
use crate::functions::compare;
use crate::functions::named_cast::to_record;
use crate::plan::subquery::has_subquery;
use crate::plan::{Comparison, Direction, Named, Node, Over, Rel, SortKey};

impl Binder<'_> {
    pub(super) fn select(&mut self, select: &pb::SelectStmt) -> Result<Bound> {
        let (from, condition) = self.rows_of(select)?;
        if !self.scope().lent.is_empty() {
            return Err(SqlState::GROUPING_ERROR.error(
                "aggregate functions are not allowed in FROM clause of their own query level",
            ));
        }
        for node in &select.window_clause {
            let Ast::WindowDef(window) = ast(node)? else { return Err(incomplete()) };
            if self.scope().windows.iter().any(|known| known.name == window.name) {
                return Err(SqlState::WINDOWING_ERROR
                    .error(format!("window \"{}\" is already defined", window.name)));
            }
            self.scope().put_off_windows.push((**window).clone());
            let window = self.inherit((**window).clone())?;
            self.scope().windows.push(window);
        }
        let is_grouped = !select.group_clause.is_empty() || select.having_clause.is_some();
        self.scope().subqueries = (is_grouped || !select.distinct_clause.is_empty()).then(Vec::new);
        let mut fields = self.targets(&select.target_list)?;
        check_width(fields.len(), "target lists")?;
        if fields.first().is_some_and(|first| first.name == crate::ROW_NUMBER) {
            fields.iter().try_for_each(|it| only_plain(it.value.clone(), "UPDATE").map(drop))?;
        }
        let known = self.scope().subqueries.take();
        let mut rel = match condition {
            None => from.plan(&mut vec![])?,
            Some(condition) => {
                let all = only_plain(self.condition(condition, "WHERE")?, "WHERE")?.conjuncts();
                let (nested, mut plain): (Vec<_>, _) = all.into_iter().partition(has_subquery);
                let rel = from.plan(&mut plain)?;
                rel.filter(plain).restrict(Scalar::and(nested))?
            }
        };
        self.scope().subqueries = known;
        let having = select
            .having_clause
            .as_deref()
            .map(|having| without_windows(self.condition(having, "HAVING")?, "HAVING"));
        let mut having = having.transpose()?;
        let is_distinct = select.distinct_clause.first().is_some_and(|first| first.node.is_none());
        let (mut sorted, directions): (Vec<_>, Vec<_>) =
            self.order_by(&select.sort_clause, &mut fields)?.into_iter().unzip();
        self.check_comparable(&sorted)?;
        let grouping = Grouping {
            sets: self.grouping_sets(select, &mut fields)?,
            sources: self.scope().sources.clone(),
            merged: self.scope().merged.clone(),
        };
        for field in fields.iter_mut().filter(|_| is_distinct) {
            field.check_usable()?;
            field.value = self.settle(field.value.clone())?;
        }
        let on = select.distinct_clause.iter().filter(|_| !is_distinct);
        let mut distinct_on = on
            .map(|node| self.output_or_expr(node, &mut fields, "DISTINCT ON"))
            .collect::<Result<Vec<_>>>()?;
        check_distinct(is_distinct, &distinct_on, &fields, &sorted)?;
        let distinct_fields = fields.iter().map(|field| &field.value).filter(|_| is_distinct);
        let tied = sorted.iter().filter(|_| select.limit_option() == pb::LimitOption::WithTies);
        let compared = grouping.compared_keys().chain(distinct_fields).chain(&distinct_on);
        self.check_equality(compared.chain(tied))?;

        // Everything that is computed from here on, each expression once.
        let mut outputs: Vec<Named> = vec![];
        let typed = fields
            .iter_mut()
            .map(|field| &mut field.value)
            .filter(|value| value.ty != PgType::Unknown);
        for value in typed {
            outputs.push(Named::fresh(value.clone()));
            *value = outputs[outputs.len() - 1].reference();
        }
        for value in sorted.iter_mut().chain(&mut distinct_on) {
            let known = outputs.iter().find(|output| output.value == *value).map(Named::reference);
            *value = known.unwrap_or_else(|| Named::intern(&mut outputs, value));
        }
        outputs.extend(self.keys_of_unused_windows()?.into_iter().map(Named::fresh));

        let aggregates =
            |value: &Scalar| value.has(|op| matches!(op, Op::Aggregate(_) | Op::Grouping));
        let is_grouped = is_grouped || outputs.iter().any(|output| aggregates(&output.value));
        let mut inherited = std::mem::take(&mut self.scope().order);
        if is_grouped {
            rel = grouping.apply(rel, values(&mut outputs).chain(&mut having).collect())?;
            rel = rel.restrict(having.unwrap_or(Scalar::bool(true)))?;
        } else {
            inherited = branch_order::after_windows(inherited, &outputs)?;
        }
        rel = rel.subqueries(values(&mut outputs))?.windows(values(&mut outputs));
        if is_grouped || is_distinct {
            inherited.clear();
        }
        for sort in &mut inherited {
            sort.key = Named::intern(&mut outputs, &sort.key);
        }

        // As in PostgreSQL, sets are made after `ORDER BY` and `DISTINCT ON`, unless those need them.
        let is_set = |output: &Named| output.value.has(|op| *op == Op::Unnest);
        let is_key = |output: &Named| {
            sorted
                .iter()
                .chain(&distinct_on)
                .any(|key| key.reads_any(std::slice::from_ref(&output.column)))
        };
        // The sets of a correlated subquery keep their order only by keys.
        let own = rel.columns();
        let has_order = !inherited.is_empty()
            || outputs.iter().any(|it| is_set(it) && !it.value.reads_only(&own));
        let makes_sets_last = !is_distinct
            && (!sorted.is_empty() || distinct_on.is_empty() && has_order)
            && !outputs.iter().any(|output| is_set(output) && is_key(output));
        // A volatile function is called for each row that they make.
        let is_last =
            |output: &Named| is_set(output) || output.value.is_volatile() && !is_key(output);
        let makes_sets_last = makes_sets_last && outputs.iter().any(is_set);
        let mut sets: Vec<Named> =
            outputs.extract_if(.., |it| makes_sets_last && is_last(it)).collect();
        (rel, _) = unnest(rel, &mut outputs, false);
        rel = if sets.is_empty() { rel.project(outputs) } else { rel.extend(outputs) };

        if is_distinct {
            rel = distinct(
                rel,
                fields.iter_mut().map(|field| &mut field.value).chain(&mut sorted).collect(),
                &[],
            )?;
        }
        let key = |(key, direction)| Ok(SortKey::new(compare::order_key(key)?, direction));
        let mut order = sorted.into_iter().zip(directions).map(key).collect::<Result<Vec<_>>>()?;
        let keys = distinct_on.into_iter().map(compare::order_key).collect::<Result<Vec<_>>>()?;
        if !keys.is_empty() {
            if order.len() <= keys.len() {
                branch_order::check_known(&inherited)?;
            }
            let number = Over::row_number(keys.clone(), [&order[..], &inherited].concat());
            rel = rel.qualify(number.compare(Comparison::Equal, Scalar::int8(1)));
        }
        order.extend(keys.into_iter().map(SortKey::ascending).chain(inherited));
        if !sets.is_empty() {
            let places;
            (rel, places) = unnest(rel, &mut sets, true);
            rel = rel.extend(sets);
            order.extend(places.into_iter().map(SortKey::ascending));
        }
        Ok(Bound { rel, fields, order }.projected())
    }

    fn targets(&mut self, targets: &[AstNode]) -> Result<Vec<Field>> {
        let mut fields = vec![];
        for target in targets {
            let Ast::ResTarget(target) = ast(target)? else { return Err(incomplete()) };
            let node = child(&target.val)?;
            if let Some(all) = self.star(node)? {
                fields.extend(all);
                continue;
            }
            let value = match self.opaque_column(node) {
                Some(field) => self.check_granted(field).map(|()| field.value.clone())?,
                None => self.expr(node)?,
            };
            let name =
                if target.name.is_empty() { self.column_name(node) } else { target.name.clone() };
            fields.push(Field { name, value });
        }
        Ok(fields)
    }

    /// If that is all that the node names.
    fn opaque_column(&self, node: &AstNode) -> Option<&Field> {
        let Some(Ast::ColumnRef(column)) = &node.node else { return None };
        let path = Some(names(&column.fields)).filter(|it| it.len() == column.fields.len())?;
        let (name, table) = path.split_last()?;
        self.field_named(table, name).ok()?.filter(|field| field.is_opaque())
    }

    /// The fields that `*` or `table.*` stands for. Some may be opaque.
    pub(super) fn star(&mut self, node: &AstNode) -> Result<Option<Vec<Field>>> {
        let column = match ast(node)? {
            Ast::ColumnRef(column) => column,
            Ast::AIndirection(access) => return self.fields_of_row(access),
            _ => return Ok(None),
        };
        let fields: Vec<Field> = match names(&column.fields) {
            path if path.len() == column.fields.len() => return Ok(None),
            path if !path.is_empty() => self.source(&path)?.fields.clone(),
            _ if self.scope().sources.is_empty() => {
                return Err(
                    SqlState::SYNTAX_ERROR.error("SELECT * with no tables specified is not valid")
                );
            }
            _ => scope::visible_fields(&self.scope().sources).cloned().collect(),
        };
        for field in &fields {
            self.check_granted(field)?;
            self.check_value(&field.value.ty)?;
        }
        Ok(Some(fields))
    }

    /// `(row).*`.
    fn fields_of_row(&mut self, access: &pb::AIndirection) -> Result<Option<Vec<Field>>> {
        let mut access = access.clone();
        if !matches!(access.indirection.pop(), Some(AstNode { node: Some(Ast::AStar(_)) })) {
            return Ok(None);
        }
        let value = self.expr(&AstNode { node: Some(Ast::AIndirection(access.into())) })?;
        let row = to_record(value.clone());
        let PgType::Record(fields) = &row.ty else {
            return Err(
                SqlState::WRONG_OBJECT_TYPE.error(format!("type {} is not composite", row.ty))
            );
        };
        let field = |(place, (name, _)): (usize, &(String, PgType))| {
            let field = self.field(&value, place)?;
            Ok(Field { name: name.clone(), value: self.untraced(field) })
        };
        fields.iter().enumerate().map(field).collect::<Result<_>>().map(Some)
    }

    pub(super) fn order_by(
        &mut self,
        nodes: &[AstNode],
        fields: &mut [Field],
    ) -> Result<Vec<(Scalar, Direction)>> {
        let key = |node| {
            let (key, direction) = query::sort_by(node)?;
            Ok((self.output_or_expr(key, fields, "ORDER BY")?, direction))
        };
        nodes.iter().map(key).collect()
    }

    /// A result column by its number or its name, or else an expression. Only a column that is a key
    /// becomes text here. The others may yet get their types from a set operation.
    pub(super) fn output_or_expr(
        &mut self,
        node: &AstNode,
        fields: &mut [Field],
        clause: &str,
    ) -> Result<Scalar> {
        let key = match self.output_named(node, fields, clause)? {
            Some(place) => fields[place].check_usable().map(|()| &mut fields[place].value)?,
            None => &mut self.expr(node)?,
        };
        *key = self.settle(key.clone())?;
        Ok(key.clone())
    }

    fn output_named(
        &mut self,
        node: &AstNode,
        fields: &[Field],
        clause: &str,
    ) -> Result<Option<usize>> {
        match ast(node)? {
            Ast::AConst(pb::AConst { val: Some(pb::a_const::Val::Ival(place)), .. }) => {
                let index = usize::try_from(i64::from(place.ival) - 1).ok();
                let missing = || {
                    SqlState::INVALID_COLUMN_REFERENCE
                        .error(format!("{clause} position {} is not in select list", place.ival))
                };
                return index.filter(|index| *index < fields.len()).map(Some).ok_or_else(missing);
            }
            Ast::AConst(_) => {
                return Err(
                    SqlState::SYNTAX_ERROR.error(format!("non-integer constant in {clause}"))
                );
            }
            Ast::ColumnRef(column) if column.fields.len() == 1 => {
                let name = names(&column.fields).pop().unwrap_or_default();
                let is_input =
                    scope::visible_fields(&self.scope().sources).any(|field| field.name == name);
                let mut outputs = fields.iter().enumerate().filter(|(_, field)| field.name == name);
                if let Some((index, first)) =
                    outputs.next().filter(|_| !(is_input && clause == "GROUP BY"))
                {
                    return match outputs.all(|(_, other)| other.value == first.value) {
                        true => Ok(Some(index)),
                        false => Err(SqlState::AMBIGUOUS_COLUMN
                            .error(format!("{clause} \"{name}\" is ambiguous"))),
                    };
                }
            }
            _ => {}
        }
        Ok(None)
    }
}

fn values(outputs: &mut [Named]) -> impl Iterator<Item = &mut Scalar> {
    outputs.iter_mut().map(|output| &mut output.value)
}

fn check_distinct(
    is_distinct: bool,
    on: &[Scalar],
    fields: &[Field],
    sorted: &[Scalar],
) -> Result<()> {
    let leading = sorted.iter().take_while(|key| on.contains(key)).count();
    let problem = if is_distinct
        && !sorted.iter().all(|key| fields.iter().any(|field| field.value == *key))
    {
        "for SELECT DISTINCT, ORDER BY expressions must appear in select list"
    } else if leading < sorted.len() && !on.iter().all(|key| sorted[..leading].contains(key)) {
        "SELECT DISTINCT ON expressions must match initial ORDER BY expressions"
    } else {
        return Ok(());
    };
    Err(SqlState::INVALID_COLUMN_REFERENCE.error(problem))
}

/// Runs the set-returning functions of a select list side by side, innermost first. If asked, it
/// also gives keys that keep the rows that one row has made together, and in their order.
fn unnest(mut rel: Rel, outputs: &mut [Named], gives_keys: bool) -> (Rel, Vec<Scalar>) {
    let is_set = |op: &Op| *op == Op::Unnest;
    let mut keys = Vec::from_iter(gives_keys.then(|| Over::row_number(vec![], vec![])));
    rel = rel.windows(&mut keys);
    loop {
        let (mut arrays, mut elements) = (vec![], vec![]);
        for value in values(outputs) {
            value.replace(&mut |part| {
                (is_set(&part.op) && !part.args[0].has(is_set)).then(|| {
                    let (array, element) =
                        (Named::fresh(part.args[0].clone()), Named::fresh(part.clone()));
                    let reference = element.reference();
                    elements.push(Named { value: array.reference(), ..element });
                    arrays.push(array);
                    reference
                })
            });
        }
        if arrays.is_empty() {
            return (rel, keys);
        }
        if gives_keys {
            keys.push(elements.push_mut(from_function::ordinality(&arrays)).column.scalar());
        }
        rel = Node::Unnest(elements).over([rel.extend(arrays)]);
    }
}
