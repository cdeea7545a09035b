//! The table of functions as others see it: tests, which try every entry, and the documents.

use super::{Body, Declared, Table};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Signature {
    pub name: &'static str,
    /// Names of types, or of pseudo-types such as `anyarray`.
    pub parameters: Vec<String>,
    pub is_variadic: bool,
    pub is_aggregate: bool,
}

impl Signature {
    pub fn is_operator(&self) -> bool {
        !self.name.starts_with(char::is_alphabetic)
    }
}

/// Every function, operator and aggregate that a query may use.
pub fn signatures(version: types::Version) -> Vec<Signature> {
    let type_name = |declared: &Declared| match declared {
        Declared::Exact(ty) => ty.to_string(),
        Declared::Named(oid) => {
            types::PgType::builtin(*oid, -1).map(|ty| ty.to_string()).unwrap_or_default()
        }
        Declared::ArrayOf(ty) => format!("{ty}[]"),
        Declared::Element => "anyelement".to_owned(),
        Declared::AnyArray | Declared::Constructed => "anyarray".to_owned(),
        Declared::Enum => "anyenum".to_owned(),
        Declared::Record => "record".to_owned(),
        Declared::Any => "any".to_owned(),
        Declared::NonArray => "anynonarray".to_owned(),
    };
    let mut all = vec![];
    for (name, functions) in &Table::of(version).by_name {
        all.extend(functions.iter().map(|function| Signature {
            name,
            parameters: function.parameters.iter().map(type_name).collect(),
            is_variadic: function.variadic,
            is_aggregate: matches!(function.body, Body::Aggregate(_)),
        }));
    }
    all.sort();
    all
}
