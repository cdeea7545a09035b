//! Which domain an expression is of. A value is held and computed on as its base type, so this shows
//! only in `pg_typeof`, in a result's modifier, and in the type of an array that is made of it.

use std::sync::Arc;

use types::definitions::UserType;
use types::named::Kind;
use types::{Array, ArrayType, NamedType};

use super::*;
use crate::functions::aggregate::field_of;
use crate::functions::cast;
use crate::functions::named_cast::to_record;

/// Stands for the domain of what may have one, which then has no modifier.
pub const UNKNOWN_DOMAIN: u32 = 0;

/// Stands for the domain of a literal in a record, which PostgreSQL leaves of the type `unknown`.
pub const LITERAL: u32 = 705;

pub(super) const FIRST_USER_OID: u32 = 16384;

/// Values have a domain together only if each has that one.
pub fn common_domain(domains: impl IntoIterator<Item = Option<u32>>) -> Option<u32> {
    let both = |a: Option<u32>, b: Option<u32>| match (a?, b?) {
        (UNKNOWN_DOMAIN, _) | (_, UNKNOWN_DOMAIN) => Some(UNKNOWN_DOMAIN),
        (a, b) => (a == b).then_some(a),
    };
    domains.into_iter().reduce(both)?
}

/// A domain's value that is converted to the base type does not take the modifier along.
pub fn has_domains_modifier(value: &Scalar) -> bool {
    value.ty.modifier() != -1 && value.domain.is_some_and(|domain| domain != UNKNOWN_DOMAIN)
}

pub fn is_array_of_domain(ty: &PgType) -> bool {
    let PgType::Array(array) = ty else { return false };
    array.oid != 0 && array.element.array().is_none_or(|plain| plain.oid() != array.oid)
}

/// Whether one is a copy of the other, and does not merely have equal fields.
pub fn is_same_record(one: &PgType, other: &PgType) -> bool {
    matches!((one, other), (PgType::Record(one), PgType::Record(other)) if Arc::ptr_eq(one, other))
}

impl<'a> Binder<'a> {
    /// A table's column names the domain of its elements if it has none itself.
    pub(super) fn domain_of_column(&self, ty: &PgType, named: Option<u32>) -> Option<u32> {
        let is_itself = |it: &Arc<UserType>| cast::same_type(&it.ty, ty);
        let is_of_elements = |oid| {
            ty.element().is_some()
                && oid != &UNKNOWN_DOMAIN
                && !self.definitions.types.get(oid).is_some_and(is_itself)
        };
        named.filter(|_| !named.as_ref().is_some_and(is_of_elements))
    }

    pub(super) fn domain_of_elements(&self, array: &PgType) -> Option<u32> {
        let has_it = |it: &&Arc<UserType>| {
            it.domain.as_ref().is_some_and(|domain| domain.array_oid == Some(array.oid()))
        };
        let find = || self.definitions.types.values().find(has_it);
        is_array_of_domain(array).then(|| find().map_or(UNKNOWN_DOMAIN, |it| it.oid))
    }

    /// The type of arrays of `element`, or of a domain over it.
    pub(super) fn array_type(&self, element: &PgType, domain: Option<u32>) -> Result<PgType> {
        let Some(domain) = domain.filter(|_| element.is_listed_by_commas()) else {
            return cast::array_of(element);
        };
        if element.element().is_some() {
            return Err(Error::unsupported("an array of a domain that is itself an array"));
        }
        let oid = self.definitions.types.get(&domain).and_then(|it| it.domain.as_ref()?.array_oid);
        let oid = oid.ok_or_else(|| Error::unsupported("an array of what may be of a domain"))?;
        Ok(PgType::Array(Arc::new(ArrayType { oid, element: element.plain(), domain: None })))
    }

    /// Gives an array that was made of a domain's values its type.
    pub(super) fn array_of_domain(&self, array: Scalar, domain: Option<u32>) -> Result<Scalar> {
        match array.ty.element().filter(|_| domain.is_some()) {
            Some(element) => {
                let ty = self.array_type(element, domain)?;
                Ok(array.relabel(ty))
            }
            None => Ok(array),
        }
    }

    /// The type of a record does not keep its fields' domains. They are found again by its list of
    /// fields, which all copies of that type share.
    pub(super) fn note_row(&mut self, record: &PgType, domains: Vec<Option<u32>>) {
        self.row_domains.push((record.clone(), domains));
    }

    /// A field of a record or of a composite value.
    pub(super) fn field(&self, row: &Scalar, place: usize) -> Result<Scalar> {
        if self.is_untraced(&row.ty) {
            return Err(Error::unsupported("taking apart this row, which has no named type,"));
        }
        let mut field = field_of(to_record(row.clone()), place);
        // Other records of its column may have another scale.
        if matches!(field.ty, PgType::Numeric(Some(shape)) if !shape.declared) {
            field.ty = PgType::NUMERIC;
        }
        let is_over_it = |it: &&Arc<UserType>| {
            it.oid >= FIRST_USER_OID && it.domain.is_some() && cast::same_type(&it.ty, &field.ty)
        };
        let noted = self.row_domains.iter().find(|(ty, _)| is_same_record(ty, &row.ty));
        let domain = match row.ty.kind() {
            Kind::Composite { has_domains: false, .. } => None,
            Kind::Composite { domains, .. } if let Some(named) = domains.get(place) => {
                self.domain_of_column(&field.ty, *named)
            }
            _ if let Some((_, domains)) = noted => match domains[place] {
                Some(LITERAL) => return Err(Error::unsupported("a field that is a bare literal")),
                domain => domain,
            },
            _ => {
                let possible = Vec::from_iter(self.definitions.types.values().filter(is_over_it));
                if possible.iter().any(|it| it.ty.modifier() != -1) {
                    return Err(Error::unsupported("this field, which may be of a domain,"));
                }
                possible.first().map(|_| UNKNOWN_DOMAIN)
            }
        };
        Ok(field.of_domain(domain))
    }

    /// What PostgreSQL converts to a domain without being asked must meet its constraints and its
    /// modifier. `value` has the base type. Unless it is a constant, there must be nothing to meet.
    pub(super) fn enter_domain(&mut self, mut value: Scalar, domain: u32) -> Result<Scalar> {
        let refusal = || Error::unsupported("this implicit conversion to a domain");
        let to = self.definitions.types.get(&domain).ok_or_else(refusal)?;
        let domain = to.domain.as_ref().ok_or_else(refusal)?;
        let is_free = domain.checks.is_empty() && !domain.is_not_null && to.ty == to.ty.plain();
        // Once a parameter has its value it has the base type, and so would what is made of it.
        if is_free && !matches!(value.op, Op::Parameter(_)) {
            return Ok(value);
        }
        fold(&mut value, self.session)?;
        let given = value.value().ok_or_else(refusal)?;
        let checked = self.constrain(cast::convert(value.clone(), &to.ty)?, to, domain)?;
        match (given, self.evaluate(checked, "a domain's check")?.ok_or_else(refusal)?) {
            // Only a cast that is written out may cut a text short.
            (Value::Text(given), Value::Text(kept)) if given.trim_end() != kept.trim_end() => {
                Err(refusal())
            }
            (_, checked) => Ok(coerce::literal(checked, &value.ty.plain())),
        }
    }

    /// The same for what has been given the type of an array of a domain.
    pub(super) fn enter_array_of_domain(&mut self, mut array: Scalar) -> Result<Scalar> {
        let domain = self.domain_of_elements(&array.ty).ok_or_else(incomplete)?;
        let element = array.ty.element().ok_or_else(incomplete)?.plain();
        fold(&mut array, self.session)?;
        match &mut array.op {
            // A parameter of this type is checked once it has its value.
            Op::Constant(Value::Null) | Op::Parameter(_) => {}
            Op::Constant(Value::Array(Array { elements, .. })) => {
                for value in elements {
                    let given = Scalar::constant(value.clone(), element.clone());
                    let checked = self.enter_domain(given, domain)?;
                    *value = checked.value().ok_or_else(incomplete)?.clone();
                }
            }
            _ => return self.enter_domain(array, domain),
        }
        Ok(array)
    }

    /// A result column of a domain is described by the base type and the domain's modifier.
    pub fn with_domains_modifier(&self, value: Scalar) -> Result<Scalar> {
        match value.domain.and_then(|domain| self.definitions.types.get(&domain)) {
            Some(own) if own.ty.modifier() != -1 && cast::same_type(&own.ty, &value.ty) => {
                let domain = value.domain;
                Ok(cast::convert(value, &own.ty)?.of_domain(domain))
            }
            _ => Ok(value),
        }
    }

    /// A result column as the client gets it. In binary, an array names the type of its elements.
    pub fn with_domain_named(&self, value: Scalar) -> Scalar {
        match (self.domain_of_elements(&value.ty), &value.ty) {
            (Some(oid), PgType::Array(array)) => {
                let domain = Some(oid).filter(|oid| *oid != UNKNOWN_DOMAIN);
                let array = ArrayType { oid: array.oid, element: array.element.plain(), domain };
                value.relabel(PgType::Array(array.into()))
            }
            _ => value,
        }
    }

    /// A type as its values are sent in binary, where arrays and rows name the types of their parts.
    /// Each row becomes a composite with its fields' own domains. If those are not known, it has no binary form.
    pub fn in_binary(&self, ty: &PgType) -> PgType {
        let (fields, domains) = match (ty, ty.kind()) {
            (PgType::Array(array), _) => {
                let element = self.in_binary(&array.element);
                let domain = self.domain_of_elements(ty).filter(|oid| *oid != UNKNOWN_DOMAIN);
                let is_of_rows = matches!(array.element, PgType::Record(_)) && domain.is_none();
                let oid = element.array().filter(|_| is_of_rows).map_or(array.oid, |it| it.oid());
                return PgType::Array(ArrayType { oid, element, domain }.into());
            }
            (PgType::Record(fields), _) => (fields, self.domains_of_record(ty)),
            (_, Kind::Composite { fields, domains, has_domains, .. }) => {
                let is_known = !has_domains || domains.len() == fields.len();
                let own = fields.iter().zip(domains);
                let own = own.map(|((_, ty), it)| self.domain_of_column(ty, *it));
                (fields, is_known.then(|| own.collect()))
            }
            _ => return ty.clone(),
        };
        let Some(domains) = domains.filter(|all| !all.contains(&Some(UNKNOWN_DOMAIN))) else {
            let name = "record, where its fields' types may vary,";
            return PgType::Opaque(NamedType::other(ty.oid(), name));
        };
        let named = self.row_type_of(ty).unwrap_or(ty);
        let fields = fields.iter().map(|(name, ty)| (name.clone(), self.in_binary(ty))).collect();
        let kind = Kind::Composite { fields, is_collated: false, has_domains: false, domains };
        let (oid, array_oid) = (named.oid(), named.array().map_or(0, |it| it.oid()));
        PgType::Printed(NamedType { oid, array_oid, name: named.to_string(), kind }.into())
    }

    /// Known only for a record that was noted where it was made. One column can hold records that were made in
    /// several places, as by `UNION`, and each names its own types. So all that it may stand for must agree.
    fn domains_of_record(&self, record: &PgType) -> Option<Vec<Option<u32>>> {
        let (_, own) = self.row_domains.iter().find(|(ty, _)| is_same_record(ty, record))?;
        let PgType::Record(fields) = record else { return None };
        let named = |(_, ty): &(_, PgType)| (ty.oid(), self.row_type_of(ty).map(PgType::oid));
        let disagrees = |(ty, domains): &(PgType, Vec<Option<u32>>)| {
            quota::checkpoint();
            let PgType::Record(other) = ty else { return false };
            (domains != own || other.iter().map(named).ne(fields.iter().map(named)))
                && cast::is_read_alike(ty, record)
        };
        (!self.row_domains.iter().any(disagrees)).then(|| own.clone())
    }
}
