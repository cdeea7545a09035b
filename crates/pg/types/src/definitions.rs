//! What a database defines besides its tables, as far as it can change the meaning of a query.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::objects::{Delta, Object, Objects};
use crate::{ArrayType, PgType};

/// The ending of the names of the ICU collations that every database is given.
pub const ICU_SUFFIX: &str = "-x-icu";

/// What a user's default B-tree or hash class is listed under among the operators, with its type's oid
/// and no operands. No operator can have this name.
pub const DEFAULT_CLASS: &str = "default operator class";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Definitions {
    pub default_collation: Collation,
    pub collations: Objects<NamedCollation>,
    /// The locales of those named with [`ICU_SUFFIX`], by their version. There are about 800.
    pub predefined_icu: Arc<BTreeMap<String, Vec<String>>>,
    /// Users' types and domains. Tables' row types are left out, unless a table or a view has one.
    pub types: Objects<UserType>,
    pub functions: Objects<Routine>,
    pub operators: Objects<Routine>,
    pub casts: Objects<UserCast>,
}

impl Definitions {
    /// An enum, or an array of one, with the labels that it has here. Any other type is as it was.
    pub fn renewed(&self, ty: &PgType) -> PgType {
        match ty {
            PgType::Enum(old) => self.types.get(&old.oid).map_or(ty, |it| &it.ty).clone(),
            PgType::Array(old) => {
                PgType::Array(ArrayType { element: self.renewed(&old.element), ..**old }.into())
            }
            _ => ty.clone(),
        }
    }
}

/// What makes one [`Definitions`] of another.
#[derive(Serialize, Deserialize)]
pub struct DefinitionsDelta {
    default_collation: Collation,
    collations: Delta<NamedCollation>,
    predefined_icu: Option<Arc<BTreeMap<String, Vec<String>>>>,
    types: Delta<UserType>,
    functions: Delta<Routine>,
    operators: Delta<Routine>,
    casts: Delta<UserCast>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedCollation {
    pub oid: u32,
    pub schema: String,
    pub collation: Collation,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Collation {
    pub name: String,
    pub provider: Provider,
    /// Otherwise it may call different bytes equal.
    pub is_deterministic: bool,
    /// The version of its library's rules when it was made.
    pub version: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Provider {
    /// The C library, with a locale for the order and one for the cases and classes of letters.
    Libc {
        collate: String,
        ctype: String,
    },
    Icu {
        locale: String,
    },
    /// PostgreSQL's own, which orders by code points.
    BuiltIn {
        locale: String,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UserType {
    pub oid: u32,
    pub schema: String,
    pub name: String,
    /// Of a domain, its base type.
    pub ty: PgType,
    pub domain: Option<Domain>,
    /// Of a composite type. Nothing else shows that a field was dropped and added again.
    #[serde(deserialize_with = "crate::added::since::<13, _, _>")]
    pub dropped_fields: u32,
}

/// With what it takes from the domains that it is based on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Domain {
    pub is_not_null: bool,
    /// Each is a condition on `VALUE`, or else the construct in it that cannot be written as SQL.
    pub checks: Vec<Result<String, String>>,
    pub collation: Option<Collation>,
    /// The type of arrays of it. An older cut does not say.
    #[serde(deserialize_with = "crate::added::since::<4, _, _>")]
    pub array_oid: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Routine {
    pub oid: u32,
    pub schema: String,
    pub name: String,
    /// `None` for one that takes many types. A domain is its base type.
    pub parameters: Vec<Option<PgType>>,
    /// How many of the last parameters may be left out.
    pub defaults: usize,
    pub is_variadic: bool,
    /// It is part of the extension `citext`, whose meaning is known.
    pub is_of_citext: bool,
    /// The transaction that last changed a function or its grants. An older cut does not say.
    #[serde(deserialize_with = "crate::added::since::<9, _, _>")]
    pub written_by: Option<u32>,
    #[serde(deserialize_with = "crate::added::since::<9, _, _>")]
    pub is_security_definer: bool,
    #[serde(deserialize_with = "crate::added::since::<9, _, _>")]
    pub body: Option<Box<SqlBody>>,
    /// The roles that may call one that has a body. `None` is everybody.
    #[serde(deserialize_with = "crate::added::since::<9, _, _>")]
    pub callers: Vec<Option<u32>>,
}

/// What can stand in the place of a call. No parameter or result is of a domain or of many types.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SqlBody {
    pub sql: String,
    /// Its names were resolved when it was made, as a view's are. Otherwise each call does that.
    pub is_resolved: bool,
    /// Empty, or one for each parameter.
    pub parameter_names: Vec<String>,
    /// For the last parameters: resolved expressions, with commas between them.
    pub defaults: String,
    /// A record if it has several `OUT` parameters.
    pub result: PgType,
    /// That of its only `OUT` parameter.
    pub result_name: Option<String>,
    pub returns_set: bool,
    pub is_strict: bool,
    /// One of PostgreSQL's own functions has its name, though not its parameters.
    pub has_builtin_namesake: bool,
    /// Its owner, if it runs as that role.
    #[serde(deserialize_with = "crate::added::since::<10, _, _>")]
    pub definer: Option<u32>,
    /// Of its `SET` clause, which sets nothing else.
    #[serde(deserialize_with = "crate::added::since::<10, _, _>")]
    pub search_path: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UserCast {
    pub oid: u32,
    pub source: u32,
    pub target: u32,
    pub is_implicit: bool,
}

impl Definitions {
    pub fn collation(&self, schema: &str, name: &str) -> Option<Collation> {
        let predefined = || {
            let locale = name.strip_suffix(ICU_SUFFIX).filter(|_| schema == "pg_catalog")?;
            let mut versions = self.predefined_icu.iter();
            let (version, _) = versions.find(|(_, all)| all.iter().any(|one| one == locale))?;
            Some(Collation {
                name: name.to_owned(),
                provider: Provider::Icu { locale: locale.to_owned() },
                is_deterministic: true,
                version: Some(version.clone()),
            })
        };
        let listed = self.collations.named(schema, name).next();
        listed.map(|it| it.collation.clone()).or_else(predefined)
    }

    pub fn user_type(&self, schema: &str, name: &str) -> Option<&UserType> {
        self.types.named(schema, name).next().map(|it| &**it)
    }

    /// Users' functions and operators of this name, in any schema.
    pub fn routines<'a>(&'a self, name: &str) -> impl Iterator<Item = &'a Routine> {
        self.functions.named("", name).chain(self.operators.named("", name)).map(|it| &**it)
    }

    pub fn since(&self, older: &Definitions) -> DefinitionsDelta {
        let is_icu_new = self.predefined_icu != older.predefined_icu;
        DefinitionsDelta {
            default_collation: self.default_collation.clone(),
            collations: self.collations.since(&older.collations),
            predefined_icu: is_icu_new.then(|| self.predefined_icu.clone()),
            types: self.types.since(&older.types),
            functions: self.functions.since(&older.functions),
            operators: self.operators.since(&older.operators),
            casts: self.casts.since(&older.casts),
        }
    }

    pub fn apply(&mut self, delta: DefinitionsDelta) {
        self.default_collation = delta.default_collation;
        self.collations.apply(delta.collations);
        self.predefined_icu = delta.predefined_icu.unwrap_or_else(|| self.predefined_icu.clone());
        self.types.apply(delta.types);
        self.functions.apply(delta.functions);
        self.operators.apply(delta.operators);
        self.casts.apply(delta.casts);
    }
}

impl Object for NamedCollation {
    fn oid(&self) -> u32 {
        self.oid
    }

    fn name(&self) -> (&str, &str) {
        (&self.schema, &self.collation.name)
    }
}

impl Object for UserType {
    fn oid(&self) -> u32 {
        self.oid
    }

    fn name(&self) -> (&str, &str) {
        (&self.schema, &self.name)
    }
}

impl Object for Routine {
    fn oid(&self) -> u32 {
        self.oid
    }

    fn name(&self) -> (&str, &str) {
        ("", &self.name)
    }
}

impl Object for UserCast {
    fn oid(&self) -> u32 {
        self.oid
    }

    fn name(&self) -> (&str, &str) {
        ("", "")
    }
}

impl Collation {
    /// One of the C library's locales that has no version, such as `C`.
    pub fn unversioned(name: &str) -> Collation {
        let provider = Provider::Libc { collate: name.to_owned(), ctype: name.to_owned() };
        Collation { name: name.to_owned(), provider, is_deterministic: true, version: None }
    }

    pub fn sorts_by_bytes(&self) -> bool {
        match &self.provider {
            Provider::Libc { collate, .. } => {
                ["C", "POSIX", "C.UTF-8", "C.utf8"].contains(&collate.as_str())
            }
            Provider::Icu { .. } => false,
            Provider::BuiltIn { .. } => true,
        }
    }
}

/// What a new cluster's databases have.
impl Default for Collation {
    fn default() -> Collation {
        Collation::unversioned("C.UTF-8")
    }
}
