//! Subqueries in expressions.

use pb::SubLinkType as Kind;
use types::Array;

use super::*;
use crate::functions::aggregate::{Input, array_agg};
use crate::functions::{Call, cast};
use crate::plan::subquery::Subquery;
use crate::plan::{Comparison, Named, Node, Rel};

#[derive(Clone)]
pub struct KnownSubquery {
    kind: Kind,
    text: String,
    location: i32,
    /// Of a call of a user's function, whose oid is then the text.
    arguments: Vec<Scalar>,
    value: Scalar,
}

impl Binder<'_> {
    /// Subqueries are equal only if they are the same one, so one that is written twice is bound once.
    pub(super) fn sublink(&mut self, link: &pb::SubLink) -> Result<Scalar> {
        let (kind, location) = (link.sub_link_type(), link.location);
        let may_match = self.scope().subqueries.is_some() && link.testexpr.is_none();
        let text = may_match
            .then(|| crate::query::text_of(select_statement(child(&link.subselect).ok()?).ok()?))
            .flatten();
        let mut known = self.scope().subqueries.iter().flatten();
        if let Some(known) =
            known.find(|it| it.kind == kind && Some(&it.text) == text.as_ref()).cloned()
        {
            let name = self.subquery_names.get(&known.location).cloned();
            self.subquery_names.extend(name.map(|name| (location, name)));
            return Ok(known.value);
        }
        let earlier = self.scope().lent.len();
        let mut value = self.new_sublink(link)?;
        let lent = self.scope().lent.split_off(earlier);
        // Even one that is not read makes this query a grouped one, or is out of place in it.
        let is_read = |it: &Named| value.reads_any(std::slice::from_ref(&it.column));
        if !self.has_put_off_windows && !lent.iter().all(is_read) {
            return Err(Error::unsupported("an outer query's aggregate that nothing reads"));
        }
        value.substitute(&Named::substitution(&lent));
        if let (Some(text), Some(all), false) =
            (text, &mut self.scope().subqueries, value.is_volatile())
        {
            all.push(KnownSubquery {
                kind,
                text,
                location,
                arguments: vec![],
                value: value.clone(),
            });
        }
        Ok(value)
    }

    /// The same for a call of a function that becomes a subquery.
    pub(super) fn known_call(
        &mut self,
        function: u32,
        arguments: Vec<Scalar>,
        bind: impl FnOnce(&mut Self, Vec<Scalar>) -> Result<Scalar>,
    ) -> Result<Scalar> {
        let text = function.to_string();
        let mut known = self.scope().subqueries.iter().flatten();
        if let Some(known) = known.find(|it| it.text == text && it.arguments == arguments) {
            return Ok(known.value.clone());
        }
        let value = bind(self, arguments.clone())?;
        let known = KnownSubquery { kind: Kind::Undefined, text, location: -1, arguments, value };
        self.scope().subqueries.iter_mut().for_each(|all| all.push(known.clone()));
        Ok(known.value)
    }

    /// An aggregate belongs to the innermost query whose columns it reads. To a subquery of that one it
    /// is a parameter like any other.
    pub(super) fn owner_of(&self, parts: &[Scalar]) -> Option<usize> {
        let read: Vec<_> = parts.iter().flat_map(Scalar::columns).collect();
        let has_some = |source: &scope::Source| {
            let mut values = source
                .fields
                .iter()
                .map(|it| &it.value)
                .chain(&source.table_oid)
                .chain(&source.presence);
            values.any(|value| value.reads_any(&read))
        };
        let owner = self.scopes.iter().rposition(|scope| scope.sources.iter().any(has_some))?;
        (owner + 1 < self.scopes.len()).then_some(owner)
    }

    fn new_sublink(&mut self, link: &pb::SubLink) -> Result<Scalar> {
        let select = select_statement(child(&link.subselect)?)?;
        let mut inner = match link.sub_link_type() {
            Kind::ExistsSublink => self.unordered_subquery(select)?,
            _ => self.subquery(select)?,
        };
        if link.sub_link_type() != Kind::ArraySublink {
            inner.rel.cut_short();
        }
        if link.sub_link_type() == Kind::ExistsSublink {
            return Ok(Subquery::exists(inner.rel));
        }
        if let Some(subject) = link.testexpr.as_deref() {
            let name = if link.oper_name.is_empty() { "=" } else { builtin_name(&link.oper_name)? };
            let subject = self.operand(subject, true)?;
            let values = inner.fields.iter().map(|field| &field.value);
            operator::check_schema(&link.oper_name, values.chain(&subject))?;
            return self.quantified_subquery(
                name,
                subject,
                inner,
                link.sub_link_type() == Kind::AnySublink,
            );
        }
        if inner.fields.len() != 1 {
            return Err(SqlState::SYNTAX_ERROR.error("subquery must return only one column"));
        }
        let scope::Field { name, value } = inner.fields.remove(0);
        self.subquery_names.insert(link.location, name);
        let domain = value.domain;
        if link.sub_link_type() == Kind::ArraySublink {
            let ty = domain.map(|_| self.array_type(&value.ty, domain)).transpose()?;
            let modifier = value.ty.modifier();
            branch_order::check_known(&inner.order)?;
            let array = array_agg(&Input { order: inner.order, ..Input::of(value) })?;
            let modified = array.ty.with_modifier(modifier);
            let array = match ty {
                Some(ty) => array.relabel(ty),
                None if modifier != -1 => cast::convert(array, &modified)?,
                None => array,
            };
            let empty = Scalar::constant(Value::Array(Array::default()), array.ty.clone());
            return Ok(aggregated(inner.rel, array.or_else(empty)));
        }
        Ok(only_value(inner.rel, value).of_domain(domain))
    }

    /// `ANY` is true if some row passes the test, and null if none does but some test is null.
    /// `ALL` is `NOT ANY` of the opposite test.
    fn quantified_subquery(
        &mut self,
        name: &str,
        subject: Vec<Scalar>,
        inner: Bound,
        any: bool,
    ) -> Result<Scalar> {
        if subject.len() != inner.fields.len() {
            return Err(SqlState::SYNTAX_ERROR.error("subquery has the wrong number of columns"));
        }
        let values: Vec<Scalar> = inner.fields.into_iter().map(|field| field.value).collect();

        // The subject belongs to the outer query, which passes it in as a parameter.
        let mut stand_ins = vec![];
        let mut inside = vec![];
        for value in subject {
            inside.push(match value.op {
                Op::Constant(_) | Op::Parameter(_) => value,
                _ => Named::intern(&mut stand_ins, &repeatable(value, "IN, ANY or ALL")?),
            });
        }
        let (test, inverted) = match (name, any) {
            ("<>", false) => (self.not_unequal(inside.clone(), values.clone())?, false),
            _ => (self.apply(name, inside.clone(), values.clone())?, !any),
        };
        if test.ty != PgType::Bool {
            let message =
                format!("row comparison operator must yield type boolean, not type {}", test.ty);
            return Err(SqlState::DATATYPE_MISMATCH.error(message));
        }
        let test = if inverted { test.negated() } else { test };
        let rel = inner.rel.repeatable();
        let found = Subquery::exists(rel.clone().filter(vec![test.clone()]));
        let doubtful = match (&inside[..], &values[..]) {
            ([subject], [value]) => {
                let (rows, known) =
                    (Input::default().count_rows(), Input::default().count(value.clone()));
                let has_rows = rows.clone().compare(Comparison::Greater, Scalar::int8(0));
                let has_null = known.compare(Comparison::Less, rows);
                let state = aggregated(
                    rel,
                    has_null
                        .choose(Scalar::int8(2), has_rows.choose(Scalar::int8(1), Scalar::int8(0))),
                );
                let needed = subject.clone().null_test().choose(Scalar::int8(1), Scalar::int8(2));
                state.compare(Comparison::GreaterOrEqual, needed)
            }
            _ => some_test_is_null(rel, test, &inside, &values),
        };
        let mut outcome =
            Scalar::or(vec![found, Scalar::and(vec![doubtful, Scalar::null(PgType::Bool)])]);
        outcome.substitute(&Named::substitution(&stand_ins));
        Ok(if any { outcome } else { outcome.negated() })
    }
}

/// Only a null makes a test null, so pairs of rows that have none are never compared.
fn some_test_is_null(rel: Rel, test: Scalar, subject: &[Scalar], values: &[Scalar]) -> Scalar {
    let has_null =
        |row: &[Scalar]| Scalar::or(row.iter().cloned().map(Scalar::null_test).collect());
    let by_values = rel.clone().filter(vec![has_null(values), test.clone().null_test()]);
    // As an equality with a column it is the join's key, which a subject without nulls does not find.
    let always = Named::fresh(Scalar::bool(true));
    let is_asked = has_null(subject).compare(Comparison::Equal, always.reference());
    let by_subject = rel.extend(vec![always]).filter(vec![is_asked, test.null_test()]);
    Scalar::or(vec![Subquery::exists(by_values), Subquery::exists(by_subject)])
}

/// An expression over aggregates of all of `rel`.
fn aggregated(rel: Rel, mut result: Scalar) -> Scalar {
    let mut aggregates = vec![];
    result.replace(&mut |part| {
        matches!(part.op, Op::Aggregate(_)).then(|| Named::intern(&mut aggregates, part))
    });
    Subquery::value(rel.aggregate(vec![], aggregates), result)
}

/// It is an error if there are several rows.
pub fn only_value(rel: Rel, value: Scalar) -> Scalar {
    if is_one_row(&rel) {
        return Subquery::value(rel, value);
    }
    let (input, ty) = (Input::default(), value.ty.clone());
    aggregated(
        rel,
        Scalar::call("only_row", only_row, vec![input.count_rows(), input.first(value)], ty),
    )
}

pub fn is_one_row(rel: &Rel) -> bool {
    match &rel.node {
        Node::Project(_) => is_one_row(&rel.inputs[0]),
        Node::Aggregate { keys, .. } => keys.is_empty(),
        Node::Values { rows, .. } => rows.len() == 1,
        _ => false,
    }
}

fn only_row(call: &Call) -> Result<datafusion::arrow::array::ArrayRef> {
    call.each_row(|mut count_and_value| match count_and_value[0] {
        Value::Int8(2..) => Err(SqlState::CARDINALITY_VIOLATION
            .error("more than one row returned by a subquery used as an expression")),
        _ => Ok(count_and_value.remove(1)),
    })
}
