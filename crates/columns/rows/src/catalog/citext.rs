//! Tells the objects of `citext` that query nodes know from those that users have added for its type.
//!
//! A schema has one routine of each name and signature, and a database one cast between two types.
//! So what has a place of the extension's is the extension's.

use pgformat::catalog::{self, PgCast, PgOperator, PgProc};
use pgformat::relation::Oid;

use super::builder::Builder;

pub const CITEXT: &str = "citext";
/// An extension's objects get their oids one after another, and `citext` has about a hundred.
pub const CITEXT_OIDS_MAX: Oid = 200;

pub const BTREE: Oid = 403;
pub const HASH: Oid = 405;

const BOOL: Oid = 16;
const TEXT: Oid = 25;
const INET: Oid = 869;
const BPCHAR: Oid = 1042;
const VARCHAR: Oid = 1043;

impl Builder<'_, '_> {
    /// The type, if it is the extension's and `object` was made at the same time. Any role can
    /// give a type that name, but only a superuser can make a base type.
    fn citext(&self, ty: Oid, object: Oid) -> Option<&catalog::PgType> {
        let oids = ty..ty.saturating_add(CITEXT_OIDS_MAX);
        self.type_row(ty)
            .filter(|ty| ty.name == CITEXT && ty.kind == b'b' && oids.contains(&object))
    }

    /// The extension's objects are a superuser's, whoever installs it.
    pub fn is_citext_function(&self, row: &PgProc) -> bool {
        let Some((&ty, others)) = row.argument_types.split_first() else { return false };
        let is_beside =
            |ty: &catalog::PgType| (ty.owner, ty.namespace) == (row.owner, row.namespace);
        if !row.is_compiled || !self.citext(ty, row.oid).is_some_and(is_beside) {
            return false;
        }
        match row.name.as_str() {
            "min" => others.is_empty() && self.is_extreme(row, "citext_smaller", "<"),
            "max" => others.is_empty() && self.is_extreme(row, "citext_larger", ">"),
            _ if !row.runs_its_namesake => false,
            // Query nodes take this one to stand for all that sorting and grouping use.
            "citext_cmp" => {
                others == [ty]
                    && self.class_function(ty, BTREE).is_some_and(|it| it.oid == row.oid)
                    && self
                        .class_function(ty, HASH)
                        .is_some_and(|it| it.name == "citext_hash" && self.is_citext_function(it))
                    && (ty..row.oid).any(|oid| self.is_citexts(oid, "citext_eq"))
            }
            "citext_hash" => others.is_empty(),
            "citext_smaller" | "citext_larger" => others == [ty],
            "citext_eq" | "citext_ne" | "citext_lt" | "citext_le" | "citext_gt" | "citext_ge" => {
                others == [ty]
            }
            "texticlike" | "texticnlike" | "texticregexeq" | "texticregexne" => {
                others == [ty] || others == [TEXT]
            }
            _ => false,
        }
    }

    fn is_citexts(&self, function: Oid, name: &str) -> bool {
        self.under(|rows| &rows.functions, function)
            .any(|it| it.name == name && self.is_citext_function(it))
    }

    fn is_extreme(&self, aggregate: &PgProc, step: &str, operator: &str) -> bool {
        self.under(|rows| &rows.aggregates, aggregate.oid).any(|it| {
            let mut sorts = self.under(|rows| &rows.operators, it.sort_operator);
            it.only_step.is_some_and(|own| self.is_citexts(own, step))
                && sorts.all(|own| own.name == operator)
        })
    }

    /// The one by which a type's default class compares or hashes.
    fn class_function(&self, ty: Oid, method: Oid) -> Option<&PgProc> {
        let class = self.under(|rows| &rows.default_classes, ty).find(|it| it.method == method)?;
        let mut all = self.under(|rows| &rows.class_functions, ty);
        let first =
            all.find(|it| (it.family, it.operand_types, it.number) == (class.family, [ty, ty], 1))?;
        self.under(|rows| &rows.functions, first.function).next()
    }

    pub fn is_citext_operator(&self, row: &PgOperator) -> bool {
        let name = match row.name.as_str() {
            "=" => "citext_eq",
            "<>" => "citext_ne",
            "<" => "citext_lt",
            "<=" => "citext_le",
            ">" => "citext_gt",
            ">=" => "citext_ge",
            "~~" | "~~*" => "texticlike",
            "!~~" | "!~~*" => "texticnlike",
            "~" | "~*" => "texticregexeq",
            "!~" | "!~*" => "texticregexne",
            _ => return false,
        };
        self.under(|rows| &rows.functions, row.function).any(|it| {
            it.name == name && it.namespace == row.namespace && self.is_citext_function(it)
        })
    }

    pub fn is_citext_cast(&self, row: &PgCast) -> bool {
        let calls_own = || {
            let mut all = self.under(|rows| &rows.functions, row.function);
            all.any(|it| it.name == CITEXT && it.is_compiled)
        };
        let (ty, is_as_made) = match (row.source, row.target) {
            (ty, to @ (TEXT | VARCHAR | BPCHAR)) => {
                (ty, row.function == 0 && row.is_implicit == (to != BPCHAR))
            }
            (TEXT | VARCHAR, ty) => (ty, row.function == 0 && !row.is_implicit),
            (BPCHAR | BOOL | INET, ty) => (ty, !row.is_implicit && calls_own()),
            _ => return false,
        };
        is_as_made && self.citext(ty, row.oid).is_some()
    }
}
