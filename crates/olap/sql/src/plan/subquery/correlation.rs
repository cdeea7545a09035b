//! Takes a subquery's parameters out of it.
//!
//! A correlated subquery is run once for all outer rows, as in Neumann and Kemper's "Unnesting
//! Arbitrary Queries". The *domain* is the distinct values of its parameters. It is joined to the
//! subquery's tables, carried through every operator as extra keys, and joined back to the outer rows.

use super::*;

/// `inner` without its parameters, and the conditions on which to join it to `outer`.
pub(super) fn correlate(
    outer: &Rel,
    inner: Rel,
    parameters: &[Column],
    arguments: Vec<Scalar>,
    kind: &JoinKind,
) -> Result<(Rel, Vec<Scalar>)> {
    if tests_existence(kind)
        && (parameters.is_empty() || !draws_anew(&inner))
        && let Some((rel, mut on)) = lift_conditions(inner.clone(), parameters)
    {
        let values = parameters.iter().map(|p| p.id).zip(arguments).collect();
        let renamed: Vec<Named> = rel.columns().iter().map(|c| Named::fresh(c.scalar())).collect();
        let names = renaming(&rel.columns(), &Named::columns(&renamed));
        for condition in &mut on {
            condition.substitute(&names);
            condition.substitute(&values);
        }
        return Ok((rel.project(renamed), on));
    }
    if parameters.is_empty() {
        return Ok((inner, vec![]));
    }
    through_domain(outer, inner, parameters, arguments, kind)
}

/// Whether it calls a volatile function each time that it is run.
fn draws_anew(rel: &Rel) -> bool {
    !matches!(rel.node, Node::Shared(_))
        && (rel.node.scalars().into_iter().any(Scalar::is_volatile)
            || rel.inputs.iter().any(draws_anew))
}

fn tests_existence(kind: &JoinKind) -> bool {
    matches!(kind, JoinKind::Semi | JoinKind::Anti | JoinKind::Mark(_))
}

/// The general way to [`correlate`], in which `inner` sees only the values that `outer` has.
pub(super) fn through_domain(
    outer: &Rel,
    mut inner: Rel,
    parameters: &[Column],
    arguments: Vec<Scalar>,
    kind: &JoinKind,
) -> Result<(Rel, Vec<Scalar>)> {
    if inner.any_scalar(&Scalar::is_volatile) {
        return Err(Error::unsupported("a volatile function in a correlated subquery"));
    }
    if is_endless(outer) {
        return Err(Error::unsupported(
            "a correlated subquery for each row of an endless recursion",
        ));
    }
    if outer.size() * inner.size() > 10 * Rel::SIZE_MAX {
        return Err(Error::unsupported(
            "a correlated subquery over so many tables, partitions or other subqueries",
        ));
    }
    let keys = arguments.iter().cloned().map(Named::fresh).collect();
    let domain = Domain {
        rel: outer.clone().aggregate(keys, vec![]),
        parameters,
        shared: RefCell::default(),
    };
    let mut carried;
    (inner, carried) = domain.carry(inner)?;
    if tests_existence(kind) {
        let renamed: Vec<Named> = carried.iter().map(|c| Named::fresh(c.scalar())).collect();
        carried = Named::columns(&renamed);
        inner = inner.project(renamed);
    }
    let same = |(argument, column): (Scalar, &Column)| {
        argument.compare(Comparison::NotDistinct, column.scalar())
    };
    Ok((inner, arguments.into_iter().zip(&carried).map(same).collect()))
}

/// Splits a plan that reads its parameters only in its last filters, which then need no domain.
pub(super) fn lift_conditions(rel: Rel, parameters: &[Column]) -> Option<(Rel, Vec<Scalar>)> {
    if !reads(&rel, parameters) {
        return Some((rel, vec![]));
    }
    let Rel { node, mut inputs } = rel;
    let (input, mut lifted) =
        lift_conditions(inputs.pop().filter(|_| inputs.is_empty())?, parameters)?;
    match node {
        Node::Filter(mut conditions) => {
            lifted.extend(conditions.extract_if(.., |c| c.reads_any(parameters)));
            Some((input.filter(conditions), lifted))
        }
        Node::Project(mut outputs) if !outputs.iter().any(|o| o.value.reads_any(parameters)) => {
            let own = input.columns();
            outputs.retain(|output| !own.contains(&output.column));
            Some((input.extend(outputs), lifted))
        }
        _ => None,
    }
}

fn reads(rel: &Rel, parameters: &[Column]) -> bool {
    rel.any_scalar(&|scalar| scalar.reads_any(parameters))
}

struct Domain<'a> {
    rel: Rel,
    parameters: &'a [Column],
    /// What has become of each shared plan.
    shared: RefCell<HashMap<Id, (Rel, Vec<Column>)>>,
}

impl Domain<'_> {
    fn copy(&self) -> (Rel, Vec<Column>) {
        let renamed: Vec<Named> =
            self.rel.columns().iter().map(|c| Named::fresh(c.scalar())).collect();
        let columns = Named::columns(&renamed);
        (self.rel.clone().project(renamed), columns)
    }

    /// The rows of `rel` for every row of the domain, and the columns that say for which.
    fn carry(&self, rel: Rel) -> Result<(Rel, Vec<Column>)> {
        if !reads(&rel, self.parameters) {
            let (domain, carried) = self.copy();
            return Ok((rel.join(JoinKind::Inner, domain, vec![]), carried));
        }
        let Rel { mut node, mut inputs } = rel;
        match node {
            Node::Join { kind, conditions } => return self.carry_join(kind, conditions, inputs),
            Node::Union(columns) => return self.carry_union(columns, inputs),
            Node::Recursive { .. } => {
                return Err(Error::unsupported("a correlated recursive query"));
            }
            Node::Shared(id) => return self.carry_shared(id, inputs.remove(0)),
            Node::Limit { skip, fetch } => return self.carry_limit(inputs.remove(0), skip, fetch),
            _ => {}
        }
        let (input, carried) = self.carry(inputs.remove(0))?;
        let values = renaming(self.parameters, &carried);
        node.scalars_mut().into_iter().for_each(|scalar| scalar.substitute(&values));
        match &mut node {
            Node::Sort(_) => return Ok((input, carried)),
            Node::Project(outputs) => outputs.extend(carried.iter().map(Named::kept)),
            Node::Window(calls) => {
                calls.iter_mut().for_each(|call| partition_by(&mut call.value, &carried))
            }
            Node::Aggregate { keys, aggregates } if keys.is_empty() => {
                return Ok(self.aggregate_each(input, &carried, std::mem::take(aggregates)));
            }
            Node::Aggregate { keys, .. } => keys.extend(carried.iter().map(Named::kept)),
            _ => {}
        }
        Ok((node.over([input]), carried))
    }

    /// Its copies must still agree, so it is carried once, and shared anew.
    fn carry_shared(&self, id: Id, input: Rel) -> Result<(Rel, Vec<Column>)> {
        let own = input.columns();
        if !self.shared.borrow().contains_key(&id) {
            let (input, carried) = self.carry(input)?;
            self.shared.borrow_mut().insert(id, (Node::Shared(Id::fresh()).over([input]), carried));
        }
        let (shared, carried) = self.shared.borrow()[&id].clone();
        let renamed: Vec<Named> = carried.iter().map(|c| Named::fresh(c.scalar())).collect();
        let carried = Named::columns(&renamed);
        Ok((shared.project(own.iter().map(Named::kept).chain(renamed).collect()), carried))
    }

    /// An aggregate without keys gives a row even for values of the domain that have no input.
    fn aggregate_each(
        &self,
        input: Rel,
        carried: &[Column],
        all: Vec<Named>,
    ) -> (Rel, Vec<Column>) {
        let (domain, columns) = self.copy();
        let mut outputs: Vec<Named> = columns.iter().map(Named::kept).collect();
        let mut aggregates = vec![];
        for Named { column, value } in all {
            outputs.push(Named { column, value: even_of_no_rows(&value, &mut aggregates) });
        }
        let groups = input.aggregate(carried.iter().map(Named::kept).collect(), aggregates);
        (
            domain.join(JoinKind::Left, groups, same_values(&columns, carried)).project(outputs),
            columns,
        )
    }

    fn carry_join(
        &self,
        kind: JoinKind,
        mut on: Vec<Scalar>,
        mut inputs: Vec<Rel>,
    ) -> Result<(Rel, Vec<Column>)> {
        if kind == JoinKind::Inner && !reads(&inputs[0], self.parameters) {
            inputs.swap(0, 1);
        }
        let mut right = inputs.remove(1);
        let (left, mut carried) = self.carry(inputs.remove(0))?;
        let values = renaming(self.parameters, &carried);
        on.iter_mut().for_each(|condition| condition.substitute(&values));
        if kind != JoinKind::Full && !reads(&right, self.parameters) {
            return Ok((left.join(kind, right, on), carried));
        }
        let right_carried;
        (right, right_carried) = self.carry(right)?;
        on.splice(0..0, same_values(&carried, &right_carried));
        let mut joined = left.join(kind.clone(), right, on);
        if kind == JoinKind::Full {
            let either = |(a, b): (&Column, &Column)| Named::fresh(a.scalar().or_else(b.scalar()));
            let merged: Vec<Named> = carried.iter().zip(&right_carried).map(either).collect();
            carried = Named::columns(&merged);
            joined = joined.extend(merged);
        }
        Ok((joined, carried))
    }

    fn carry_union(&self, columns: Vec<Column>, inputs: Vec<Rel>) -> Result<(Rel, Vec<Column>)> {
        let branch = |input: Rel| {
            let own = input.columns();
            let (input, carried) = self.carry(input)?;
            Ok(input.project(own.iter().chain(&carried).map(Named::kept).collect()))
        };
        let branches = inputs.into_iter().map(branch).collect::<Result<Vec<_>>>()?;
        let carried: Vec<Column> =
            self.parameters.iter().map(|p| Column::fresh(p.ty.clone())).collect();
        Ok((Node::Union([columns, carried.clone()].concat()).over(branches), carried))
    }

    fn carry_limit(
        &self,
        mut input: Rel,
        skip: usize,
        fetch: Option<usize>,
    ) -> Result<(Rel, Vec<Column>)> {
        let mut order = vec![];
        if let Node::Sort(keys) = input.node {
            (order, input) = (keys, input.inputs.remove(0));
        }
        let (input, carried) = self.carry(input)?;
        let mut number = Over::row_number(carried.iter().map(Column::scalar).collect(), order);
        number.substitute(&renaming(self.parameters, &carried));
        let bound = |rows: usize| Scalar::int8(rows.try_into().unwrap_or(i64::MAX));
        let last = skip.saturating_add(fetch.unwrap_or(usize::MAX));
        let within = Scalar::and(vec![
            number.clone().compare(Comparison::Greater, bound(skip)),
            number.compare(Comparison::LessOrEqual, bound(last)),
        ]);
        Ok((input.qualify(within), carried))
    }
}

fn partition_by(window: &mut Scalar, keys: &[Column]) {
    let Op::Window(call) = &mut window.op else { return };
    let end = window.args.len() - call.order.len();
    window.args.splice(end..end, keys.iter().map(Column::scalar));
    Arc::make_mut(call).partition_keys += keys.len();
}
