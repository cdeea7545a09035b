//! Turns subqueries into joins.

mod correlation;

use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::Arc;

use types::{Error, PgType, Result};

use self::correlation::{correlate, lift_conditions, through_domain};
use super::guard;
pub use super::guard::Guarded;
use super::*;
use crate::functions::aggregate::{Aggregator, Input};
use crate::functions::{Kernel, kernel};

/// An outer plan that is larger than this is computed once rather than copied.
const COPIED_SIZE_MAX: usize = 40;

#[derive(Debug)]
pub struct Subquery {
    pub rel: Rel,
    parameters: Vec<Column>,
    /// An expression over the one row of `rel`, or the constant true for `EXISTS`.
    pub result: Scalar,
    exists: bool,
}

impl PartialEq for Subquery {
    fn eq(&self, other: &Subquery) -> bool {
        std::ptr::eq(self, other)
    }
}

impl Subquery {
    pub fn exists(mut rel: Rel) -> Scalar {
        // A recursion may have no end but this one.
        if rel.any(&|node| matches!(node, Node::Recursive { .. })) && rel.outer_columns().is_empty()
        {
            rel = Node::Limit { skip: 0, fetch: Some(1) }.over([rel]);
        }
        Subquery::enclose(rel, Scalar::bool(true), true)
    }

    /// An expression over a plan that gives exactly one row.
    pub fn value(mut rel: Rel, mut result: Scalar) -> Scalar {
        // What is computed last is left to the result, so that it fails only if it is needed.
        while let Node::Project(outputs) = &rel.node
            && let own = rel.inputs[0].columns()
            && outputs.iter().all(|it| it.value.reads_only(&own) && !it.value.is_volatile())
            && result.columns().len() == 1
        {
            let collated = [result.clone()];
            result.substitute(&Named::substitution(outputs));
            result = result.collated_as(&collated);
            rel = rel.inputs.remove(0);
        }
        Subquery::enclose(rel, result, false)
    }

    /// An uncorrelated `EXISTS` as an expression over one row. Any other call stays as it is.
    pub(super) fn as_value(call: &Scalar) -> Scalar {
        let Op::Subquery(subquery) = &call.op else { return call.clone() };
        if !subquery.exists {
            return call.clone();
        }
        let rows = Named::fresh(Input::default().count_rows());
        let has_rows = rows.reference().compare(Comparison::Greater, Scalar::int8(0));
        let first = Node::Limit { skip: 0, fetch: Some(1) }.over([subquery.rel.clone()]);
        Subquery::enclose(first.aggregate(vec![], vec![rows]), has_rows, false)
    }

    /// An aggregate of the rows that equal its parameters needs no domain: it is an aggregate by
    /// those columns. Gives the groups, the conditions of a left join to them, and the result.
    fn as_groups(&self, arguments: &[Scalar]) -> Option<(Rel, Vec<Scalar>, Scalar)> {
        let Node::Aggregate { keys, aggregates } = &self.rel.node else { return None };
        // It will also be computed for groups that no outer row asks for.
        let fails = |part: &Scalar| part.op.may_fail() && !part.columns().is_empty();
        let is_risky = |it: &Scalar| it.is_volatile() || it.any(&mut { fails });
        if self.exists
            || arguments.is_empty()
            || !keys.is_empty()
            || self.rel.any_scalar(&is_risky)
            || aggregates.iter().any(|it| it.value.reads_any(&self.parameters))
        {
            return None;
        }
        let (input, lifted) = lift_conditions(self.rel.inputs[0].clone(), &self.parameters)?;
        let values =
            self.parameters.iter().map(|it| it.id).zip(arguments.iter().cloned()).collect();
        let (own, mut keys, mut on) = (input.columns(), vec![], vec![]);
        for condition in &lifted {
            let (inner, outer) = condition.join_key(&own, &self.parameters)?;
            let args = vec![Named::intern(&mut keys, inner), outer.clone()];
            on.push_mut(Scalar { args, ..condition.clone() }).substitute(&values);
        }
        let (mut renamed, mut results) = (vec![], Substitution::new());
        for Named { column, value } in aggregates {
            results.insert(column.id, even_of_no_rows(value, &mut renamed));
        }
        let mut result = self.result.clone();
        result.substitute(&results);
        Some((input.aggregate(keys, renamed), on, result))
    }

    fn enclose(mut rel: Rel, result: Scalar, exists: bool) -> Scalar {
        let outer = rel.outer_columns();
        let (parameters, arguments) = parameterize(&mut rel, &outer);
        let ty = result.ty.clone();
        let subquery = Arc::new(Subquery { rel, parameters, result, exists });
        Scalar::new(Op::Subquery(subquery), arguments, ty)
    }
}

/// Makes `rel` read new parameters in place of outer columns. Gives them, and their arguments.
fn parameterize(rel: &mut Rel, outer: &[Column]) -> (Vec<Column>, Vec<Scalar>) {
    let (mut parameters, mut arguments, mut substitution) = (vec![], vec![], Substitution::new());
    for column in outer {
        // DataFusion would take 0 and -0 for one value of the domain, so a float passes as its bits.
        let kernels: Option<(Kernel, Kernel)> = match column.ty {
            PgType::Float4 => Some((
                kernel!(|call| (n: Float4) i64::from(n.to_bits())),
                kernel!(|call| (bits: Int8) f32::from_bits(bits as u32)),
            )),
            PgType::Float8 => Some((
                kernel!(|call| (n: Float8) n.to_bits().cast_signed()),
                kernel!(|call| (bits: Int8) f64::from_bits(bits.cast_unsigned())),
            )),
            _ => None,
        };
        let argument = kernels.map_or(column.scalar(), |(to_bits, _)| {
            Scalar::total("to_bits", to_bits, vec![column.scalar()], PgType::Int8)
        });
        let parameter = Column::fresh(argument.ty.clone());
        let inside = kernels.map_or(parameter.scalar(), |(_, from_bits)| {
            Scalar::total("from_bits", from_bits, vec![parameter.scalar()], column.ty.clone())
        });
        substitution.insert(column.id, inside);
        parameters.push(parameter);
        arguments.push(argument);
    }
    rel.substitute_outer(&substitution);
    (parameters, arguments)
}

/// A reference to an aggregate, for after a left join that may find no group.
fn even_of_no_rows(aggregate: &Scalar, list: &mut Vec<Named>) -> Scalar {
    let result = Named::intern(list, aggregate);
    match aggregate.op {
        Op::Aggregate(Aggregator::Count | Aggregator::CountDistinct) => {
            result.or_else(Scalar::int8(0))
        }
        _ => result,
    }
}

fn renaming(from: &[Column], to: &[Column]) -> Substitution {
    from.iter().zip(to).map(|(from, to)| (from.id, to.scalar())).collect()
}

fn same_values(a: &[Column], b: &[Column]) -> Vec<Scalar> {
    a.iter().zip(b).map(|(a, b)| a.scalar().compare(Comparison::NotDistinct, b.scalar())).collect()
}

pub fn has_subquery(scalar: &Scalar) -> bool {
    scalar.has(|op| matches!(op, Op::Subquery(_)))
}

impl Rel {
    /// Joins in the subqueries of `scalars`, and leaves their columns there instead.
    pub fn subqueries<'a>(self, scalars: impl IntoIterator<Item = &'a mut Scalar>) -> Result<Rel> {
        self.some_subqueries(scalars, &|_| true)
    }

    /// The same for those that pass a test.
    pub fn some_subqueries<'a>(
        mut self,
        scalars: impl IntoIterator<Item = &'a mut Scalar>,
        is_wanted: &dyn Fn(&Guarded) -> bool,
    ) -> Result<Rel> {
        let mut scalars: Vec<&mut Scalar> = scalars.into_iter().collect();
        // One subquery may be another's argument, as in `(SELECT ...) IN (SELECT ...)`.
        for round in 0.. {
            let calls = guard::take_innermost(&mut scalars, round, is_wanted);
            if calls.is_empty() {
                break;
            }
            let in_place;
            (self, in_place) = self.join_subqueries(calls)?;
            let in_place = Named::substitution(&in_place);
            scalars
                .iter_mut()
                .filter(|_| !in_place.is_empty())
                .for_each(|it| it.substitute(&in_place));
        }
        Ok(self)
    }

    /// Also gives the results that must be computed in the place of their calls.
    fn join_subqueries(self, calls: Vec<Guarded>) -> Result<(Rel, Vec<Named>)> {
        let correlated = calls.iter().any(|it| !it.call.value.args.is_empty());
        // A recursion's rows can be read only once, and a gate must not make a subquery correlated.
        let may_gate = calls.iter().any(needs_gate)
            && self.outer_columns().is_empty()
            && !is_endless(&self)
            && !self.any(&|node| matches!(node, Node::WorkTable { .. }));
        let outer = if correlated || may_gate { self.copyable() } else { self };
        let (mut joined, mut results, mut in_place) = (outer.clone(), vec![], vec![]);
        for call in calls {
            let is_gated = may_gate
                && needs_gate(&call)
                && call.guard.iter().all(|it| it.reads_only(&outer.columns()));
            let Guarded { call: Named { column, value }, guard, is_attempted } = call;
            // Only the rows that need it ask for it. The others stay, without an answer.
            let is_narrowed = !guard.is_empty() && !value.args.is_empty();
            let asking = is_narrowed.then(|| outer.clone().filter(guard.clone()));
            let Op::Subquery(subquery) = &value.op else { continue };
            if guard.is_empty()
                && let Some((groups, on, value)) = subquery.as_groups(&value.args)
            {
                joined = joined.join(JoinKind::Left, groups, on);
                results.push(Named { column, value });
                continue;
            }
            // The same subquery may be joined in again further up, so its columns are renamed.
            let result = Named::fresh(subquery.result.clone());
            let (kind, inner) = if subquery.exists {
                (JoinKind::Mark(column), subquery.rel.clone())
            } else {
                let mut rel = subquery.rel.clone();
                if is_gated {
                    let asking = outer.clone().filter(guard.clone()).project(vec![]);
                    rel = gated(rel, &Node::Limit { skip: 0, fetch: Some(1) }.over([asking]));
                }
                let mut value = result.value;
                if is_attempted {
                    let failure = failure::column();
                    value = failure::raise(&failure, value);
                    rel = Node::Attempt(failure).over([rel]);
                }
                let raw: Vec<Named> =
                    rel.columns().iter().map(|c| Named::fresh(c.scalar())).collect();
                // It is finished after the join, so that it fails only if an outer row uses it.
                value.substitute(&renaming(&rel.columns(), &Named::columns(&raw)));
                if is_attempted {
                    in_place.push(Named { column, value });
                } else {
                    let value = guard.into_iter().rfold(value, |value, holds| holds.only(value));
                    results.push(Named { column, value });
                }
                (if is_narrowed { JoinKind::Left } else { JoinKind::Inner }, rel.project(raw))
            };
            let (inner, on) = match asking {
                Some(asking) => {
                    through_domain(&asking, inner, &subquery.parameters, value.args, &kind)?
                }
                None => correlate(&outer, inner, &subquery.parameters, value.args, &kind)?,
            };
            joined = joined.join(kind, inner, on);
        }
        Ok((joined.extend(results), in_place))
    }

    /// Filters by conditions that may hold subqueries.
    pub fn restrict(self, condition: Scalar) -> Result<Rel> {
        let (nested, plain): (Vec<_>, _) =
            condition.conjuncts().into_iter().partition(has_subquery);
        let mut rel = self.filter(plain);
        for mut condition in nested.into_iter().map(without_nulls) {
            let (kind, test) = match &condition.op {
                Op::Not => (JoinKind::Anti, &condition.args[0]),
                _ => (JoinKind::Semi, &condition),
            };
            rel = match &test.op {
                Op::Subquery(subquery)
                    if subquery.exists && !test.args.iter().any(has_subquery) =>
                {
                    let outer = if test.args.is_empty() { rel } else { rel.copyable() };
                    let (inner, arguments) = (subquery.rel.clone(), test.args.clone());
                    let (inner, on) =
                        correlate(&outer, inner, &subquery.parameters, arguments, &kind)?;
                    outer.join(kind, inner, on)
                }
                _ => rel.subqueries([&mut condition])?.filter(vec![condition]),
            };
        }
        Ok(rel)
    }

    /// An inner or left join whose right side may read the left side's columns. `number` is a window on the left.
    pub fn lateral_join(
        self,
        kind: JoinKind,
        mut right: Rel,
        mut on: Vec<Scalar>,
        number: Option<Named>,
    ) -> Result<Rel> {
        let numbered =
            |left| number.into_iter().fold(left, |left, it| Node::Window(vec![it]).over([left]));
        let own = self.columns();
        let mut arguments = right.outer_columns();
        arguments.retain(|outer| own.iter().any(|own| own.id == outer.id));
        if arguments.is_empty() {
            return Ok(numbered(self).join(kind, right, on));
        }
        if kind == JoinKind::Full {
            return Err(Error::unsupported("a full join that is lateral or has a subquery"));
        }
        let (parameters, arguments) = parameterize(&mut right, &arguments);
        let outer = self.copyable();

        let (right, same) = correlate(&outer, right, &parameters, arguments, &kind)?;
        on.splice(0..0, same);
        Ok(numbered(outer).join(kind, right, on))
    }

    /// A plan that may be copied: its copies agree, and are small.
    pub fn copyable(self) -> Rel {
        if self.size() > COPIED_SIZE_MAX
            && !matches!(self.node, Node::Shared(_))
            && self.outer_columns().is_empty()
        {
            return Node::Shared(Id::fresh()).over([self]);
        }
        self.repeatable()
    }
}

/// Whether it is one of the operators that a select list becomes.
fn is_of_select_list(node: &Node) -> bool {
    use Node::*;
    matches!(node, Project(_) | Aggregate { .. } | Window(_) | Sort(_) | Limit { .. })
}

/// Whether it is uncorrelated, and has a select list that may fail though no row needs it.
fn needs_gate(Guarded { call, guard, .. }: &Guarded) -> bool {
    let Op::Subquery(subquery) = &call.value.op else { return false };
    let mut list = std::iter::successors(Some(&subquery.rel), |rel| rel.inputs.first())
        .take_while(|rel| is_of_select_list(&rel.node));
    !guard.is_empty() && !subquery.exists && call.value.args.is_empty() && list.any(may_fail)
}

/// What may fail in its select list gets no rows unless `gate` has one.
fn gated(mut rel: Rel, gate: &Rel) -> Rel {
    if !is_of_select_list(&rel.node) {
        return rel;
    }
    let mut input = gated(rel.inputs.remove(0), gate);
    if may_fail(&rel) {
        input = input.join(JoinKind::Inner, gate.clone(), vec![]);
    }
    rel.node.over([input])
}

fn may_fail(rel: &Rel) -> bool {
    rel.node.scalars().into_iter().any(Scalar::may_fail)
}

/// Drops the alternatives of a filter that can only be null or false, as `IN` has one.
fn without_nulls(mut condition: Scalar) -> Scalar {
    if condition.op == Op::Or {
        let null = Scalar::null(PgType::Bool);
        condition
            .args
            .retain(|alternative| alternative.op != Op::And || !alternative.args.contains(&null));
        if condition.args.len() == 1 {
            return condition.args.remove(0);
        }
    }
    condition
}
