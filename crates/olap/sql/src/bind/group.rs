//! `GROUP BY`, grouping sets and `DISTINCT`.

use types::EnumType;
use types::named::{INET, Kind};

use super::scope::{Field, Source};
use super::*;
use crate::functions::aggregate::Input;
use crate::functions::{cast, compare};
use crate::plan::{Column, Named, Rel, SortKey};

/// Each set is a branch of the plan.
const SETS_MAX: usize = 256;

type Sets = Vec<Vec<Scalar>>;

pub struct Grouping {
    pub sets: Sets,
    pub sources: Vec<Source>,
    pub merged: Vec<Named>,
}

impl Binder<'_> {
    /// Wherever PostgreSQL tells groups of values apart, it calls their type's `=` as the reader.
    pub(super) fn check_equality<'s>(
        &self,
        keys: impl IntoIterator<Item = &'s Scalar>,
    ) -> Result<()> {
        const RECORD: u32 = 2249;
        const ANY_ARRAY: u32 = 2277;
        const ANY_ENUM: u32 = 3500;
        const ANY_RANGE: u32 = 3831;
        for key in keys {
            self.check_comparable([key])?;
            let operand = match (&key.ty, key.ty.kind()) {
                (PgType::Varchar(_) | PgType::Unknown, _) => PgType::Text.oid(),
                (PgType::Array(_), _) => ANY_ARRAY,
                (ty, _) if ty.oid() == EnumType::REGCLASS => PgType::Oid.oid(),
                (PgType::Enum(_), _) => ANY_ENUM,
                (_, Kind::Composite { .. }) => RECORD,
                (_, Kind::Range(_)) => ANY_RANGE,
                (_, Kind::Cidr) => INET,
                (ty, _) => ty.oid(),
            };
            let name = if *key.ty.kind() == Kind::CaseInsensitive { "citext =" } else { "=" };
            self.catalog.check_call(name, &[operand, operand])?;
        }
        Ok(())
    }

    pub(super) fn grouping_sets(
        &mut self,
        select: &pb::SelectStmt,
        fields: &mut [Field],
    ) -> Result<Sets> {
        let mut sets = vec![vec![]];
        for node in &select.group_clause {
            sets = product(&sets, &self.grouping_element(node, fields)?)?;
        }
        // PostgreSQL makes each copy null on its own if they are named by position or alias.
        let is_repeated =
            |key: &Scalar| fields.iter().filter(|field| field.value == *key).count() > 1;
        if sets.len() > 1
            && sets.iter().flatten().any(is_repeated)
            && !select.group_clause.iter().all(|node| self.grouping_element(node, &mut []).is_ok())
        {
            return Err(Error::unsupported("selecting a key of grouping sets twice"));
        }
        // An argument's value has taken its place, and may make two expressions look alike.
        let is_computed =
            |key: &Scalar| key.has(|op| !matches!(op, Op::Column(_) | Op::Collate { .. }));
        if sets.len() > 1 && !self.callers.is_empty() && sets.iter().flatten().any(is_computed) {
            return Err(Error::unsupported("a computed key of grouping sets in a function"));
        }
        if select.group_distinct {
            let within = |a: &[Scalar], b: &[Scalar]| a.iter().all(|key| b.contains(key));
            for set in std::mem::take(&mut sets) {
                if !sets
                    .iter()
                    .any(|known: &Vec<Scalar>| within(known, &set) && within(&set, known))
                {
                    sets.push(set);
                }
            }
        }
        Ok(sets)
    }

    fn grouping_element(&mut self, node: &AstNode, fields: &mut [Field]) -> Result<Sets> {
        let set = match ast(node)? {
            Ast::GroupingSet(set) => set,
            Ast::RowExpr(row) if row.row_format() == pb::CoercionForm::CoerceImplicitCast => {
                return row.args.iter().try_fold(vec![vec![]], |sets, node| {
                    product(&sets, &self.grouping_element(node, fields)?)
                });
            }
            _ => {
                return Ok(vec![vec![only_plain(
                    self.output_or_expr(node, fields, "GROUP BY")?,
                    "GROUP BY",
                )?]]);
            }
        };
        let parts = set
            .content
            .iter()
            .map(|node| self.deeper(|binder| binder.grouping_element(node, fields)));
        let parts = parts.collect::<Result<Vec<Sets>>>()?.concat();
        match set.kind() {
            pb::GroupingSetKind::GroupingSetRollup => {
                Ok((0..=parts.len()).rev().map(|count| parts[..count].concat()).collect())
            }
            pb::GroupingSetKind::GroupingSetCube => parts
                .into_iter()
                .try_fold(vec![vec![]], |sets, part| product(&sets, &vec![part, vec![]])),
            pb::GroupingSetKind::GroupingSetSets => Ok(parts),
            _ => Ok(vec![vec![]]),
        }
    }
}

/// PostgreSQL may inline a function before it looks for the keys, and so find one that was not written.
fn check_calls_are_distinct(keys: &[Named], scalars: &[&mut Scalar]) -> Result<()> {
    let all = || keys.iter().map(|key| &key.value).chain(scalars.iter().map(|it| &**it));
    if !all().any(|it| it.has(|op| matches!(op, Op::Inlined(_)))) {
        return Ok(());
    }
    let marked = |mut value: Scalar, form: fn(Scalar) -> Scalar| {
        let keys = Vec::from_iter(keys.iter().map(|key| (form(key.value.clone()), &key.column)));
        value.replace(&mut |part| match part.op {
            Op::Aggregate(_) => Some(Scalar::null(part.ty.clone())),
            _ => keys.iter().find(|(key, _)| key == part).map(|(_, column)| column.scalar()),
        });
        value
    };
    let agrees = |value: &Scalar| {
        let expand = crate::plan::Inlined::all_expanded;
        expand(marked(value.clone(), |it| it)) == marked(expand(value.clone()), expand)
    };
    match all().all(agrees) {
        true => Ok(()),
        false => {
            Err(Error::unsupported("a key of grouping sets that a function's body spells out"))
        }
    }
}

fn product(left: &Sets, right: &Sets) -> Result<Sets> {
    if left.len() * right.len() > SETS_MAX {
        return Err(Error::unsupported(format!("more than {SETS_MAX} grouping sets")));
    }
    Ok(left.iter().flat_map(|a| right.iter().map(|b| [a.clone(), b.clone()].concat())).collect())
}

impl Grouping {
    /// The keys, less the columns that PostgreSQL drops because their table's primary key is among them.
    pub fn compared_keys(&self) -> impl Iterator<Item = &Scalar> {
        self.sets.iter().flatten().filter(|key| {
            let decides = |Source { primary_key, fields, .. }: &Source| {
                matches!(&self.sets[..], [only] if primary_key.iter().all(|it| only.contains(it)))
                    && !primary_key.is_empty()
                    && !primary_key.contains(key)
                    && fields.iter().any(|field| field.value == **key)
            };
            !self.sources.iter().any(decides)
        })
    }

    /// Aggregates `input`, and rewrites `scalars` to read the result.
    pub fn apply(mut self, input: Rel, scalars: Vec<&mut Scalar>) -> Result<Rel> {
        let mut keys = vec![];
        for key in self.sets.iter().flatten() {
            if !keys.iter().any(|known: &Named| known.value == *key) {
                keys.push(Named::fresh(key.clone()));
            }
        }
        let is_optional = |key: &Named| !self.sets.iter().all(|set| set.contains(&key.value));
        let own = input.columns();
        if keys.iter().any(|key| !key.value.reads_any(&own) && is_optional(key)) {
            return Err(Error::unsupported(
                "a constant or an outer column in only some grouping sets",
            ));
        }
        if self.sets.len() > 1 {
            check_keys_are_distinct(&keys, &scalars)?;
            check_calls_are_distinct(&keys, &scalars)?;
        }
        let (mut aggregates, mut groupings) = (vec![], vec![]);
        for scalar in scalars {
            drop_inherited_order(scalar);
            let mut failure = None;
            scalar.replace(&mut |part| {
                let outcome = match &part.op {
                    _ if let Some(key) = keys.iter().find(|key| key.value == *part) => {
                        Ok(key.reference())
                    }
                    Op::Aggregate(_) if !part.reads_any(&own) && !part.columns().is_empty() => {
                        Err(Error::unsupported("an aggregate of only an outer query's columns"))
                    }
                    Op::Aggregate(_) => Ok(Named::intern(&mut aggregates, part)),
                    Op::Grouping
                        if part.args.iter().all(|arg| keys.iter().any(|key| key.value == *arg)) =>
                    {
                        Ok(Named::intern(&mut groupings, part))
                    }
                    Op::Grouping => Err(SqlState::GROUPING_ERROR
                        .error("arguments to GROUPING must be grouping expressions")),
                    Op::Column(_) if part.reads_any(&own) => {
                        self.depend_on_key(part).map(|()| Named::intern(&mut keys, part))
                    }
                    _ => return None,
                };
                Some(outcome.unwrap_or_else(|error| {
                    failure.get_or_insert(error);
                    part.clone()
                }))
            });
            failure.map_or(Ok(()), Err)?;
        }

        let originals: Vec<Scalar> = keys.iter().map(|key| key.value.clone()).collect();
        let mut input = input
            .subqueries(keys.iter_mut().chain(&mut aggregates).map(|named| &mut named.value))?;
        input =
            input.draw_once(keys.iter_mut().chain(&mut aggregates).map(|named| &mut named.value));
        if self.sets.len() > 1 {
            input = input.repeatable();
        }
        let used = |set: &Vec<Scalar>| {
            let present = keys.iter().zip(&originals).filter(|(_, key)| set.contains(key));
            Vec::from_iter(present.map(|(key, _)| key.clone()))
        };
        let grouped = super::rollup::group_by_each(input, self.sets.iter().map(used), &aggregates)?;
        let branch = |(set, groups): (&Vec<Scalar>, Rel)| {
            let present = |index: &usize| set.contains(&originals[*index]);
            let key = |index: usize| match present(&index) {
                true => Named::kept(&keys[index].column),
                false => Named::fresh(Scalar::null(keys[index].column.ty.clone())),
            };
            let bits = |call: &Named| {
                let bits = call
                    .value
                    .args
                    .iter()
                    .fold(0, |bits, arg| bits << 1 | i32::from(!set.contains(arg)));
                Named::fresh(Scalar::constant(Value::Int4(bits), PgType::Int4))
            };
            let results = aggregates.iter().map(|aggregate| Named::kept(&aggregate.column));
            let outputs =
                (0..keys.len()).map(key).chain(results).chain(groupings.iter().map(bits)).collect();
            groups.project(outputs)
        };
        let columns: Vec<Column> = [&keys, &aggregates, &groupings]
            .into_iter()
            .flat_map(|list| Named::columns(list))
            .collect();
        Ok(Rel::union(columns, self.sets.iter().zip(grouped).map(branch).collect()))
    }

    /// A column that is not grouped by may be used if its table's primary key is, or all that `USING`
    /// has made it from.
    fn depend_on_key(&mut self, column: &Scalar) -> Result<()> {
        let holds = |field: &&Field| field.value.columns() == column.columns();
        let owner = self
            .sources
            .iter()
            .find_map(|source| Some((source, source.fields.iter().find(holds)?)));
        let made_from = self
            .merged
            .iter()
            .find(|it| it.column.scalar() == *column)
            .map(|it| it.value.columns());
        let key = match made_from {
            Some(columns) => columns.iter().map(Column::scalar).collect(),
            None => owner.map(|(source, _)| source.primary_key.clone()).unwrap_or_default(),
        };
        match () {
_ if !key.is_empty() && self.sets.iter().all(|set| key.iter().all(|key| set.contains(key))) => {
                self.sets.iter_mut().for_each(|set| set.push(column.clone()));
                Ok(())
            }
            _ => Err(SqlState::GROUPING_ERROR.error(format!(
                "column \"{}\" must appear in the GROUP BY clause or be used in an aggregate function",
                owner.map_or("?", |(_, field)| &field.name)
            ))),
        }
    }
}

/// PostgreSQL matches keys with expressions as they were written, and we with what they have
/// become. Among grouping sets it matters which key is matched, so this refuses where that is in doubt.
fn check_keys_are_distinct(keys: &[Named], scalars: &[&mut Scalar]) -> Result<()> {
    fn has_inside(scalar: &Scalar, key: &Scalar) -> bool {
        !matches!(scalar.op, Op::Aggregate(_) | Op::Grouping)
            && scalar.args.iter().any(|arg| arg == key || has_inside(arg, key))
    }
    fn has_outside_aggregates(scalar: &Scalar, test: &impl Fn(&Scalar) -> bool) -> bool {
        test(scalar)
            || !matches!(scalar.op, Op::Aggregate(_))
                && scalar.args.iter().any(|arg| has_outside_aggregates(arg, test))
    }
    let has_parameter = |it: &Scalar| it.has(|op| matches!(op, Op::Parameter(_)));
    // A parameter is a constant by the time that the query runs, and may then equal another.
    let shape = |key: &Scalar| {
        let mut shape = key.clone();
        shape.replace(&mut |part| {
            matches!(part.op, Op::Parameter(_) | Op::Constant(_))
                .then(|| Scalar::null(part.ty.plain()))
        });
        shape
    };
    for key in keys.iter().map(|key| &key.value) {
        let others = keys.iter().map(|other| &other.value).filter(|other| *other != key);
        let is_cast =
            |from: &Scalar| cast::convert(from.clone(), &key.ty).is_ok_and(|it| it == *key);
        let may_be_implied =
            key.ty == PgType::Bool || key.op == Op::Case || key.args.first().is_some_and(is_cast);
        if may_be_implied
            && others.clone().any(|other| has_inside(key, other))
            && scalars.iter().any(|scalar| has_inside(scalar, key))
        {
            return Err(Error::unsupported(
                "an expression of a key of grouping sets that casts or tests another key",
            ));
        }
        let may_become_key = |part: &Scalar| {
            part.op == key.op
                && part != key
                && (has_parameter(key) || has_parameter(part))
                && shape(part) == shape(key)
        };
        if others
            .chain(scalars.iter().map(|it| &**it))
            .any(|it| has_outside_aggregates(it, &may_become_key))
        {
            return Err(Error::unsupported(
                "an expression that differs only in a parameter from a key of grouping sets",
            ));
        }
    }
    Ok(())
}

/// A window that took its order from the input cannot keep it once the rows are grouped.
fn drop_inherited_order(scalar: &mut Scalar) {
    scalar.args.iter_mut().for_each(drop_inherited_order);
    if let Op::Window(call) = &mut scalar.op
        && call.inherited_keys > 0
    {
        scalar.args.truncate(scalar.args.len() - call.inherited_keys);
        let call = std::sync::Arc::make_mut(call);
        call.order.truncate(call.order.len() - std::mem::take(&mut call.inherited_keys));
    }
}

/// Groups by PostgreSQL's equality. Where that is not Arrow's, a group shows its first value, in
/// `order` if there is one.
pub fn group(
    input: Rel,
    values: Vec<Named>,
    mut aggregates: Vec<Named>,
    order: &[SortKey],
) -> Result<Rel> {
    let first = Input { order: order.to_vec(), ..Input::default() };
    let mut keys = vec![];
    for Named { column, value } in values {
        let key = compare::equality_key(value.clone())?;
        if key == value {
            keys.push(Named { column, value });
        } else {
            let value = repeatable(value, "GROUP BY")?;
            keys.push(Named::fresh(key));
            aggregates.push(Named { column, value: first.first(value) });
        }
    }
    Ok(occurrences::aggregate(input, keys, aggregates))
}

/// One row for each combination of `values`, which are rewritten to read it.
pub fn distinct(input: Rel, values: Vec<&mut Scalar>, order: &[SortKey]) -> Result<Rel> {
    let mut keys = vec![];
    for value in values {
        *value = Named::intern(&mut keys, value);
    }
    group(input, keys, vec![], order)
}
