//! Gives literals and parameters their types, and finds the type that several values share.

use types::named::Kind;
use types::{Error, PgType, Result, SqlState, Value};

use super::domain::{common_domain, has_domains_modifier, is_array_of_domain};
use super::{Binder, Bound, pb};
use crate::functions::{cast, decimal};
use crate::plan::{Collated, Op, Scalar};

/// PostgreSQL's `typcategory`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Category {
    Boolean,
    Number,
    String,
    Moment,
    Timespan,
    Array,
    Network,
    Range,
    Other,
    Pseudo,
}

pub fn category(ty: &PgType) -> Category {
    use PgType::*;
    match ty {
        Bool => Category::Boolean,
        Int2 | Int4 | Int8 | Oid | Float4 | Float8 | Numeric(_) => Category::Number,
        Text | Varchar(_) | Bpchar(_) | Name => Category::String,
        Date | Time(_) | TimeTz(_) | Timestamp(_) | Timestamptz(_) => Category::Moment,
        Interval(_) => Category::Timespan,
        Array(_) => Category::Array,
        _ => match ty.kind() {
            Kind::Inet | Kind::Cidr => Category::Network,
            Kind::Money => Category::Number,
            Kind::CaseInsensitive => Category::String,
            Kind::Range(_) => Category::Range,
            _ => Category::Other,
        },
    }
}

pub fn is_preferred(ty: &PgType) -> bool {
    use PgType::*;
    matches!(ty, Bool | Float8 | Oid | Text | Timestamptz(_) | Interval(_))
        || *ty.kind() == Kind::Inet
}

/// The type that values keep together, with its modifier, if none of them has to be converted.
pub fn shared_type(values: &[Scalar]) -> Option<&PgType> {
    let ty = &values.first()?.ty;
    let keeps_modifier = common_domain(values.iter().map(|value| value.domain)).is_some()
        || !values.iter().any(has_domains_modifier);
    let is_shared = *ty != PgType::Unknown && values.iter().all(|value| value.ty == *ty);
    (is_shared && keeps_modifier).then_some(ty)
}

/// The type that `CASE`, `UNION` and their like give these types, without a modifier.
pub fn common_type<'a>(
    types: impl IntoIterator<Item = &'a PgType>,
    construct: &str,
) -> Result<PgType> {
    let known: Vec<&PgType> = types.into_iter().filter(|ty| **ty != PgType::Unknown).collect();
    let Some(mut common) = known.first().copied() else { return Ok(PgType::Text) };
    for ty in &known {
        if category(ty) != category(common) {
            return Err(SqlState::DATATYPE_MISMATCH
                .error(format!("{construct} types {common} and {ty} cannot be matched")));
        }
        if !is_preferred(common) && cast::is_implicit(common, ty) && !cast::is_implicit(ty, common)
        {
            common = ty;
        }
    }
    match known.iter().find(|ty| !cast::is_implicit(ty, common)) {
        Some(ty) => Err(SqlState::CANNOT_COERCE
            .error(format!("{construct} could not convert type {ty} to {common}"))),
        None => Ok(common.plain()),
    }
}

/// A constant in the fastest form that holds it.
pub fn literal(value: Value, ty: &PgType) -> Scalar {
    let ty = match (&value, ty) {
        (Value::Numeric(number), PgType::Numeric(None)) => decimal::type_of(number),
        _ => ty.clone(),
    };
    Scalar::constant(value, ty)
}

impl Binder<'_> {
    /// A cast that is written out, or already known to be allowed.
    pub(super) fn cast(&mut self, value: Scalar, to: &PgType) -> Result<Scalar> {
        let enters_domain = is_array_of_domain(to) && !cast::same_type(&value.ty, to);
        let value = self.convert(value, to)?.of_domain(None);
        if enters_domain { self.enter_array_of_domain(value) } else { Ok(value) }
    }

    fn convert(&mut self, mut value: Scalar, to: &PgType) -> Result<Scalar> {
        if value.ty != PgType::Unknown {
            self.check_cast(&value.ty, to)?;
            return cast::convert(value, to);
        }
        match value.op {
            Op::Parameter(index) => {
                value.ty = self.infer(index, to)?;
                cast::convert(value, to)
            }
            Op::Collate { collated, explicit } => {
                let value = self.convert(value.args.remove(0), to)?;
                Ok(if value.is_collatable() { value.collate(collated, explicit) } else { value })
            }
            _ if to.oid() == types::EnumType::REGCLASS => {
                Err(Error::unsupported("a literal of type regclass"))
            }
            Op::Constant(_) => {
                let is_label = to.has_part(&|it| matches!(it, PgType::Enum(_)));
                let label = is_label.then(|| (to.oid(), format!("{:?}", value.value())));
                let text = match value.value() {
                    Some(Value::Text(text)) => text.clone(),
                    _ => String::new(),
                };
                value = cast::convert(value, to)?;
                if let PgType::Interval(Some(_)) = to {
                    value = cast::convert(value.relabel(PgType::INTERVAL), to)?;
                }
                value = self.read_literal(&text, value)?;
                self.labels.extend(label.map(|it| (it, format!("{:?}", value.value()))));
                Ok(value.value().map_or(value.clone(), |constant| literal(constant.clone(), to)))
            }
            _ => cast::convert(value, to),
        }
    }

    /// An implicit cast.
    pub(super) fn coerce(&mut self, value: Scalar, to: &PgType, construct: &str) -> Result<Scalar> {
        if !cast::is_implicit(&value.ty, to) {
            self.check_cast(&value.ty, to)?;
            let message =
                format!("argument of {construct} must be type {to}, not type {}", value.ty);
            return Err(SqlState::DATATYPE_MISMATCH.error(message));
        }
        self.cast(value, to)
    }

    /// The commonest of the casts that PostgreSQL makes in an assignment.
    pub(super) fn assigned(&mut self, value: Scalar, to: &PgType) -> Result<Scalar> {
        use PgType::*;
        let is_number =
            |ty: &PgType| matches!(ty, Int2 | Int4 | Int8 | Float4 | Float8 | Numeric(_));
        let is_allowed = match (&value.ty, to) {
            (_, Text | Varchar(_) | Bpchar(_) | Name) | (Json, Jsonb) | (Jsonb, Json) => true,
            (Timestamp(_) | Timestamptz(_), Date | Time(_) | Timestamp(_)) => true,
            (from, _) => cast::is_implicit(from, to) || is_number(from) && is_number(to),
        };
        match is_allowed {
            true => self.cast(value, to),
            false => {
                Err(Error::unsupported(format!("passing {} as {to} without a cast", value.ty)))
            }
        }
    }

    /// One row.
    pub fn arguments_of_execute(
        &mut self,
        row: &pb::SelectStmt,
        types: &[PgType],
    ) -> Result<Bound> {
        let mut bound = self.query(row)?;
        for (field, wanted) in bound.fields.iter_mut().zip(types) {
            // Only the row store knows such a type, and takes it as text.
            let wanted = if let PgType::Opaque(_) = wanted { &PgType::Text } else { wanted };
            field.value = self.assigned(field.value.clone(), &self.definitions.renewed(wanted))?;
        }
        for field in &mut bound.fields {
            field.value = self.settle(field.value.clone())?;
        }
        Ok(bound)
    }

    /// For a value in a place that takes any type, and so gives a parameter none.
    pub(super) fn leave_untyped(&mut self, value: &Scalar) {
        match value.op {
            _ if value.ty != PgType::Unknown => {}
            Op::Parameter(index) => _ = self.untyped_parameters.insert(index),
            Op::Collate { .. } => self.leave_untyped(&value.args[0]),
            _ => {}
        }
    }

    /// Makes it text if nothing has given it a type.
    pub(super) fn settle(&mut self, value: Scalar) -> Result<Scalar> {
        if value.ty == PgType::Unknown { self.cast(value, &PgType::Text) } else { Ok(value) }
    }

    /// Gives all values one type, in one form. It keeps a modifier or a domain that they all have.
    pub(super) fn unify(&mut self, values: Vec<Scalar>, construct: &str) -> Result<Vec<Scalar>> {
        let domain = common_domain(values.iter().map(|value| value.domain));
        let values = self.unify_base_types(values, construct)?;
        Ok(values.into_iter().map(|value| value.of_domain(domain)).collect())
    }

    fn unify_base_types(&mut self, values: Vec<Scalar>, construct: &str) -> Result<Vec<Scalar>> {
        Collated::checked(&values)?;
        self.check_one_row_type(&values)?;
        if shared_type(&values).is_some() {
            return Ok(values);
        }
        let values = self.mix_rows(values);
        let mut ty = common_type(values.iter().map(|value| &value.ty), construct)?;
        let values =
            values.into_iter().map(|value| self.cast(value, &ty)).collect::<Result<Vec<_>>>()?;
        let is_null = |value: &Scalar| value.value() == Some(&Value::Null);
        let mut shapes = values.iter().filter(|value| !is_null(value)).map(|value| &value.ty);
        if let (PgType::Numeric(_), Some(first)) = (&ty, shapes.next()) {
            let scale = |ty: &PgType| ty.decimal().map(|(_, scale)| scale);
            // In `Decimal128` they would all print with one scale.
            ty = shapes.fold(decimal::covering(first, first, 0), |all, next| {
                if scale(&all) == scale(next) {
                    decimal::covering(&all, next, 0)
                } else {
                    PgType::NUMERIC
                }
            });
        }
        Ok(values
            .into_iter()
            .map(
                |value| {
                    if is_null(&value) {
                        Scalar::null(ty.clone())
                    } else {
                        cast::reform(value, &ty)
                    }
                },
            )
            .collect())
    }
}
