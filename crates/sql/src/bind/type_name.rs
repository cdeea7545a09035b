//! The types that casts name.

use types::{Error, Interval, PgType, Result, SqlState};

use super::{Ast, Binder, ast, names, pb};
use crate::functions::cast;

impl Binder<'_> {
    pub(super) fn named_type(&self, name: &pb::TypeName) -> Result<PgType> {
        let (schema, own) = split(name);
        let mut schemas = self.schemas(schema).into_iter();
        let custom = || schemas.find_map(|schema| self.catalog.named_type(schema, own));
        finish(name, builtin(schema, own).or_else(custom))
    }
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
