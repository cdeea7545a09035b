//! Casts that are written out, and the types that they name.

use std::collections::HashSet;

use types::definitions::UserType;
use types::{EnumType, Interval};

use super::*;
use crate::functions::aggregate::is_row;
use crate::functions::{Declared, TABLE, cast, kernel};

impl<'a> Binder<'a> {
    pub(super) fn type_cast(&mut self, cast: &pb::TypeCast) -> Result<Scalar> {
        let (name, argument) = (cast.type_name.as_ref().ok_or_else(incomplete)?, child(&cast.arg)?);
        let (schema, own) = split(name);
        if matches!((schema, own), ("" | "pg_catalog", "regclass")) && name.array_bounds.is_empty()
        {
            let oid = self.expr(argument)?;
            return self.relation_name(oid);
        }
        self.check_type_name(name)?;
        let builtin = builtin(schema, own);
        let user_type = self.user_type(schema, own).filter(|_| builtin.is_none());
        let domain = user_type.and_then(|it| Some((it, it.domain.as_ref()?)));
        let ty = match domain {
            Some(_) if !name.array_bounds.is_empty() || !name.typmods.is_empty() => {
                return Err(Error::unsupported("a cast to an array of a domain"));
            }
            Some((user_type, _)) => user_type.ty.clone(),
            None => finish(name, builtin.or(user_type.map(|it| it.ty.clone())))?,
        };
        let value = match (ast(argument)?, ty.element()) {
            (Ast::TypeCast(inner), _) if let Some(bits) = bit_count(inner, &ty) => {
                let text = self.expr(child(&inner.arg)?)?;
                let text = self.settle(text)?;
                if text.ty != PgType::Text {
                    return Err(Error::unsupported(format!("a cast from {} to bit", text.ty)));
                }
                let kernel = kernel!(|call| (text: Text, bits: Int8) {
                    let number = leading_bits(text, bits as usize)?;
                    if *call.result == PgType::Int8 { Value::Int8(number as i64) } else { Value::Int4(number as i32) }
                });
                Scalar::call("bits", kernel, vec![text, Scalar::int8(bits.into())], ty.clone())
            }
            (Ast::AArrayExpr(array), Some(element)) => {
                self.array(&array.elements, Some(element))?
            }
            _ => self.expr_for(argument, &ty)?,
        };
        // Whether the clause or the domain's collation holds depends on just where the clause stands.
        if domain.is_some_and(|(_, it)| it.collation.is_some())
            && value.has(|op| matches!(op, Op::Collate { explicit: true, .. }))
        {
            return Err(Error::unsupported(
                "COLLATE inside a cast to a domain that has a collation",
            ));
        }
        // A parameter would take the domain's type, and be rejected where a cast cuts it short.
        if domain.is_some()
            && value.ty == PgType::Unknown
            && matches!(value.op, Op::Parameter(_))
            && ty != ty.plain()
        {
            return Err(Error::unsupported(
                "a parameter of a domain that has a length or precision",
            ));
        }
        if let (Some(_), Ast::ParamRef(parameter)) = (domain, ast(argument)?) {
            self.parameters_cast_to_domains.push(parameter.number);
        }
        let value = self.cast(value, &ty)?;
        match domain {
            Some((user_type, domain)) => self.constrain(value, user_type, domain),
            None => Ok(value),
        }
    }

    /// Refuses a name that is both PostgreSQL's and a user's, unless it leads to the one that we take.
    pub(super) fn check_type_name(&self, name: &pb::TypeName) -> Result<()> {
        let (schema, own) = split(name);
        if schema.is_empty()
            && !self.is_in_view
            && self.catalog.relation(crate::TEMPORARY_SCHEMA, own)?.is_some()
        {
            return Err(Error::unsupported("the type of a temporary table's rows"));
        }
        let is_users = |schema: &str| {
            self.definitions.user_type(schema, own).is_some()
                || self.catalog.row_type(schema, own).is_some()
        };
        let mut schemas = self.schemas(schema).into_iter();
        let is_hidden = match schemas
            .find(|schema| system_names::is_type(schema, own) || is_users(schema))
        {
            _ if self.is_in_view => false,
            Some(first) if is_users(first) => {
                builtin(schema, own).is_some() || self.definitions.user_type(first, own).is_none()
            }
            Some(_) => builtin(schema, own).is_none(),
            None => false,
        };
        match &names(&name.names)[..] {
            path @ [database, _, _, ..] if path.len() > 3 || *database != self.session.database => {
                Err(Error::unsupported("a reference to another database"))
            }
            path if is_hidden => Err(Error::unsupported(format!("type \"{}\"", path.join(".")))),
            _ => Ok(()),
        }
    }

    /// PostgreSQL may take a call for a cast to the type of that name, unless a function fits it exactly.
    pub(super) fn check_is_no_users_cast(&self, name: &str, arguments: &[Scalar]) -> Result<()> {
        let ([given], false) = (arguments, self.is_in_view) else { return Ok(()) };
        let schemas = self.schemas("").into_iter();
        let mut seen = schemas.take_while(|schema| !system_names::is_type(schema, name));
        let found = seen.find_map(|schema| self.definitions.user_type(schema, name));
        if found.is_none_or(|it| it.domain.is_none() && is_row(&it.ty)) {
            return Ok(());
        }
        let fits = TABLE.named(name).unwrap_or_default().1.iter().any(|it| {
            matches!(&it.parameters[..], [Declared::Exact(ty)] if cast::same_type(ty, &given.ty))
        });
        match fits && given.domain.is_none() {
            true => Ok(()),
            false => {
                Err(Error::unsupported(format!("{name}(), which may be a cast to a user's type,")))
            }
        }
    }

    fn user_type(&self, schema: &str, name: &str) -> Option<&'a UserType> {
        self.schemas(schema).into_iter().find_map(|schema| self.definitions.user_type(schema, name))
    }

    /// `tableoid::regclass`.
    fn relation_name(&self, oid: Scalar) -> Result<Scalar> {
        let all = self.catalog.relation_names();
        if oid.ty != PgType::Oid {
            return Err(Error::unsupported(format!("a cast from {} to regclass", oid.ty)));
        }
        let taken: HashSet<_> = all.iter().map(|(_, schema, name)| (*schema, *name)).collect();
        let label = |&(oid, schema, name): &(u32, &str, &str)| {
            (oid, self.display_name(schema, name, |schema| taken.contains(&(schema, name))))
        };
        let (labels, name) = (all.iter().map(label).collect(), "regclass".to_owned());
        let ty = EnumType { oid: EnumType::REGCLASS, array_oid: 2210, name, labels };
        let kernel = kernel!(|call| (oid: Oid) match call.result {
            PgType::Enum(known) if known.label(oid).is_some() => oid,
            _ => return Err(Error::unsupported("the name of anything but a user's table")),
        });
        Ok(Scalar::call("regclass", kernel, vec![oid], PgType::Enum(ty.into())))
    }
}

/// `n` in `::bit(n)::bigint`, which is how tools make a number of a hash. No other use of bits is known.
fn bit_count(cast: &pb::TypeCast, to: &PgType) -> Option<i32> {
    let name = cast.type_name.as_ref().filter(|it| it.array_bounds.is_empty())?;
    let (("pg_catalog", "bit"), [count], PgType::Int4 | PgType::Int8) =
        (split(name), &name.typmods[..], to)
    else {
        return None;
    };
    let Ast::AConst(pb::AConst { val: Some(pb::a_const::Val::Ival(count)), .. }) =
        ast(count).ok()?
    else {
        return None;
    };
    (1..=8 * i32::from(to.size())).contains(&count.ival).then_some(count.ival)
}

fn leading_bits(text: &str, count: usize) -> Result<u64> {
    let digits =
        text.strip_prefix(['x', 'X']).filter(|it| it.bytes().all(|b| b.is_ascii_hexdigit()));
    let padded =
        digits.and_then(|digits| u64::from_str_radix(&format!("{digits:0<16.16}"), 16).ok());
    let number =
        padded.ok_or_else(|| Error::unsupported("bits that are not written in hexadecimal"))?;
    Ok(number >> (64 - count))
}

pub fn builtin_type(name: &pb::TypeName) -> Result<PgType> {
    let (schema, own) = split(name);
    finish(name, builtin(schema, own))
}

fn split(name: &pb::TypeName) -> (&str, &str) {
    let mut parts = names(&name.names);
    let own = parts.pop().unwrap_or_default();
    (parts.pop().unwrap_or_default(), own)
}

fn builtin(schema: &str, name: &str) -> Option<PgType> {
    match name.strip_prefix('_') {
        _ if !matches!(schema, "" | "pg_catalog") => None,
        Some(element) => PgType::builtin_named(element)?.array(),
        None => PgType::builtin_named(name),
    }
}

fn finish(name: &pb::TypeName, found: Option<PgType>) -> Result<PgType> {
    let ty = found
        .ok_or_else(|| Error::unsupported(format!("type \"{}\"", names(&name.names).join("."))))?;
    let invalid =
        || SqlState::INVALID_PARAMETER_VALUE.error(format!("invalid modifier for type {ty}"));
    let numbers = name.typmods.iter().map(|node| match ast(node)? {
        Ast::AConst(pb::AConst { val: Some(pb::a_const::Val::Ival(number)), .. }) => {
            Ok(number.ival)
        }
        Ast::AConst(pb::AConst { val: Some(pb::a_const::Val::Sval(text)), .. }) => {
            text.sval.trim().parse().map_err(|_| invalid())
        }
        _ => Err(invalid()),
    });
    let modifier = match (&ty, &numbers.collect::<Result<Vec<_>>>()?[..]) {
        (_, []) => -1,
        (PgType::Numeric(_), [precision @ 1..=1000]) => (precision << 16) + 4,
        (PgType::Numeric(_), [precision @ 1..=1000, scale @ -1000..=1000]) => {
            (precision << 16 | scale & 0x7ff) + 4
        }
        (PgType::Varchar(_) | PgType::Bpchar(_), [length @ 1..=10_485_760]) => length + 4,
        (
            PgType::Time(_) | PgType::TimeTz(_) | PgType::Timestamp(_) | PgType::Timestamptz(_),
            [precision @ 0..=i32::MAX],
        ) => *precision.min(&6),
        (PgType::Interval(_), [fields @ 0..=Interval::ALL_FIELDS]) => {
            fields << 16 | Interval::FULL_PRECISION
        }
        (PgType::Interval(_), [fields @ 0..=Interval::ALL_FIELDS, precision @ 0..=i32::MAX]) => {
            fields << 16 | precision.min(&6)
        }
        _ => return Err(invalid()),
    };
    let ty = if name.array_bounds.is_empty() { ty } else { cast::array_of(&ty)? };
    Ok(ty.with_modifier(modifier))
}
