//! Rows with no named type. In PostgreSQL each carries its own fields' types, and an expression
//! of them has none. Here the expression has them, and the rows do not.

use datafusion::arrow::array::ArrayRef;
use types::named::Kind;

use super::domain::{LITERAL, UNKNOWN_DOMAIN, is_same_record};
use super::*;
use crate::functions::aggregate::record;
use crate::functions::{Call, cast};
use crate::plan::Collated;

/// The operators and functions that compare rows, or arrays of them.
pub const COMPARING: &str =
    "= <> < <= > >= @> <@ && min max array_position array_positions array_remove array_replace";

impl Binder<'_> {
    /// PostgreSQL has no way to compare a row's bare literal, and fails once two rows tie before it.
    pub(super) fn check_comparable<'v>(
        &self,
        values: impl IntoIterator<Item = &'v Scalar>,
    ) -> Result<()> {
        values.into_iter().try_for_each(|value| match self.may_have_literal(&value.ty) {
            true => Err(Error::unsupported("comparing rows that have a literal with no cast")),
            false => self.check_no_class(&value.ty),
        })
    }

    pub(super) fn may_have_literal(&self, ty: &PgType) -> bool {
        let row @ PgType::Record(fields) = ty.element().unwrap_or(ty) else { return false };
        let has_one =
            |own: &[Option<u32>]| own.contains(&Some(LITERAL)) || self.mixes_literal_rows.get();
        self.domains_of_unnamed(row).is_some_and(has_one)
            || fields.iter().any(|(_, ty)| self.may_have_literal(ty))
    }

    /// An expression that is about to be cast to `to`, which gives a row's parameters their types.
    pub(super) fn expr_for(&mut self, node: &AstNode, to: &PgType) -> Result<Scalar> {
        let Kind::Composite { fields, .. } = to.element().unwrap_or(to).kind() else {
            return self.expr(node);
        };
        if let Ast::RowExpr(row) = ast(node)? {
            return self.deeper(|binder| binder.row(row, fields));
        }
        let value = self.expr(node)?;
        let is_cast = match (value.ty.element().unwrap_or(&value.ty), self.row_type_of(&value.ty)) {
            (_, Some(own)) => own.oid() == to.element().unwrap_or(to).oid(),
            (PgType::Record(_), _) => is_made_here(&value) && !self.is_untraced(&value.ty),
            _ => true,
        };
        is_cast
            .then_some(value)
            .ok_or_else(|| Error::unsupported(format!("a cast of this row to {to}")))
    }

    /// `ROW(...)`. `wanted` has the fields of the type that it is cast to, if it is.
    pub(super) fn row(&mut self, row: &pb::RowExpr, wanted: &[(String, PgType)]) -> Result<Scalar> {
        let mut values = vec![];
        for node in &row.args {
            match (ast(node)?, wanted.get(values.len())) {
                (Ast::RowExpr(_), Some((_, to))) => values.push(self.expr_for(node, to)?),
                _ => values.extend(self.row_fields(std::slice::from_ref(node))?),
            }
        }
        check_width(values.len(), "ROW expressions")?;
        let (mut fields, mut domains) = (vec![], vec![]);
        for (place, value) in values.into_iter().enumerate() {
            let is_literal = value.ty == PgType::Unknown;
            domains.push(if is_literal { Some(LITERAL) } else { value.domain });
            let is_parameter = is_literal && value.has(|op| matches!(op, Op::Parameter(_)));
            let value = match wanted.get(place) {
                Some((_, to)) if is_literal && value.value().is_some() => self.cast(value, to)?,
                _ if !is_parameter => self.settle(value)?,
                Some((_, to)) => self.cast(value, to)?,
                None => {
                    let message = "could not determine data type of a parameter in a row";
                    return Err(SqlState::INDETERMINATE_DATATYPE.error(message));
                }
            };
            fields.push((format!("f{}", place + 1), value));
        }
        let row = record(fields);
        self.note_row(&row.ty, domains);
        Ok(row)
    }

    /// Whether PostgreSQL can take fields from `other` as if it were `first`.
    pub(super) fn has_fields_of(&self, first: &PgType, other: &PgType) -> bool {
        match (first, other) {
            (PgType::Record(a), PgType::Record(b)) => {
                a.iter().map(|it| it.1.oid()).eq(b.iter().map(|it| it.1.oid()))
                    && self.domains_of_unnamed(first) == self.domains_of_unnamed(other)
            }
            _ => *first != PgType::Unknown,
        }
    }

    fn domains_of_unnamed(&self, ty: &PgType) -> Option<&[Option<u32>]> {
        let PgType::Record(_) = ty else { return None };
        let (_, domains) = self.row_domains.iter().find(|(noted, _)| is_same_record(noted, ty))?;
        self.row_type_of(ty).is_none().then_some(domains)
    }

    /// PostgreSQL finds an unnamed row's fields only by following columns back to where it was made.
    /// This is for a value that comes any other way. It gets a copy of its type that says so.
    pub(super) fn untraced(&mut self, mut value: Scalar) -> Scalar {
        if let (PgType::Record(fields), Some(domains)) =
            (&value.ty, self.domains_of_unnamed(&value.ty))
            && !self.is_untraced(&value.ty)
        {
            let domains = domains.to_vec();
            value.ty = PgType::Record(fields.iter().cloned().collect());
            self.note_row(&value.ty, domains);
            self.untraced_rows.push(value.ty.clone());
        }
        value
    }

    pub(super) fn is_untraced(&self, ty: &PgType) -> bool {
        self.untraced_rows.iter().any(|untraced| is_same_record(untraced, ty))
    }

    /// Gives the unnamed rows of one column or array one type, if each prints as before: a field may be a
    /// bare `NULL` in some, or a narrower number. Such rows have no binary form and cannot be compared.
    pub(super) fn mix_rows(&mut self, values: Vec<Scalar>) -> Vec<Scalar> {
        let Some(fields) = self.mixed_fields(&values) else { return values };
        let domain =
            |(_, ty): &(_, Option<_>)| Some(ty.as_ref().map_or(LITERAL, |_| UNKNOWN_DOMAIN));
        let domains = fields.iter().map(domain).collect();
        let fields = fields.into_iter().map(|(name, ty)| (name, ty.unwrap_or(PgType::Text)));
        let ty = PgType::Record(fields.collect());
        self.note_row(&ty, domains);
        self.untraced_rows.push(ty.clone());
        let mix = |value: Scalar| match value.ty {
            PgType::Unknown => value,
            _ => Scalar::call("mixed", widen_fields, vec![value], ty.clone())
                .collate(Collated::Lost { is_deterministic: false }, false),
        };
        values.into_iter().map(mix).collect()
    }

    /// A field has no type if it is a literal in all.
    fn mixed_fields(&self, values: &[Scalar]) -> Option<Vec<(String, Option<PgType>)>> {
        let rows = || values.iter().map(|value| &value.ty).filter(|ty| **ty != PgType::Unknown);
        let first @ PgType::Record(names) = rows().next()? else { return None };
        if rows().all(|ty| cast::is_read_alike(ty, first)) {
            return None;
        }
        let mut known: Vec<Option<PgType>> = vec![None; names.len()];
        for ty in rows() {
            quota::checkpoint();
            let (PgType::Record(fields), domains) = (ty, self.domains_of_unnamed(ty)?) else {
                return None;
            };
            if fields.iter().map(|it| &it.0).ne(names.iter().map(|it| &it.0)) {
                return None;
            }
            for (((_, own), domain), known) in fields.iter().zip(domains).zip(&mut known) {
                *known = match known.take() {
                    so_far if *domain == Some(LITERAL) => so_far,
                    Some(so_far) => Some(wider(&so_far, own)?),
                    None => Some(own.plain()),
                };
            }
        }
        Some(names.iter().map(|(name, _)| name.clone()).zip(known).collect())
    }
}

/// PostgreSQL converts no other record, and makes a row of nulls of one that an outer join lacks.
pub(super) fn is_made_here(row: &Scalar) -> bool {
    matches!(&row.op, Op::Call(callee) if callee.name == "row")
}

/// A type that holds the values of both, and prints them the same.
fn wider(a: &PgType, b: &PgType) -> Option<PgType> {
    use PgType::*;
    let is_exact = |ty: &PgType| matches!(ty, Int2 | Int4 | Int8 | Numeric(_));
    match cast::is_read_alike(a, b) {
        true => Some(a.plain()),
        false if is_exact(a) && is_exact(b) => {
            Some(if cast::is_implicit(a, b) { b } else { a }.plain())
        }
        false => None,
    }
}

/// Whether a literal is `NULL` shows only here, since one column may have rows from several places.
fn widen_fields(call: &Call) -> Result<ArrayRef> {
    let (PgType::Record(from), PgType::Record(to)) = (&call.types[0], call.result) else {
        return Err(incomplete());
    };
    let widen = |(place, value): (usize, Value)| {
        let (from, to) = (&from[place].1, &to[place].1);
        let number = match value {
            _ if value.is_null() || cast::is_read_alike(from, to) => return Ok(value),
            Value::Int2(number) => number.into(),
            Value::Int4(number) => number.into(),
            Value::Int8(number) => number,
            _ => return Err(Error::unsupported("mixing rows whose fields differ in type")),
        };
        Ok(match to {
            PgType::Int4 => Value::Int4(number as i32),
            PgType::Int8 => Value::Int8(number),
            _ => Value::Numeric(number.into()),
        })
    };
    call.each_row(|mut row| match row.remove(0) {
        Value::Record(fields) => {
            let fields = fields.into_iter().enumerate().map(widen);
            fields.collect::<Result<_>>().map(Value::Record)
        }
        null => Ok(null),
    })
}
