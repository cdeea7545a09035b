//! Works out from `pg_type` how a column's values are stored and what they are.

use std::collections::BTreeMap;
use std::sync::Arc;

use pgformat::catalog::{self, FIRST_USER_OID, PgAttribute, PgEnum, PgRange};
use pgformat::heap::Layout;
use pgformat::relation::Oid;
use types::disk::{Field, Form, Printer, Stored};
use types::named::Kind;
use types::{ArrayType, EnumType, NamedType, PgType};

use super::database::{group, grouped, keyed};
use super::definitions::{CITEXT, has_own_collation};

/// A type with more parts than this, or that nests deeper, is kept as bytes. Composites of
/// composites grow exponentially.
const PARTS_MAX: u32 = 4096;
const DEPTH_MAX: u32 = 16;
/// Each use of a row type has a copy of its missing values, so they count as parts.
const MISSING_BYTES_PER_PART: usize = 256;

type AttributesByRelation = BTreeMap<Oid, Vec<PgAttribute>>;

pub struct TypeResolver {
    types: BTreeMap<Oid, catalog::PgType>,
    /// The element type of each array type.
    elements: BTreeMap<Oid, Oid>,
    enums: BTreeMap<Oid, Arc<EnumType>>,
    /// The bounds' type of each range type and multirange type.
    bounds: BTreeMap<Oid, Oid>,
}

impl TypeResolver {
    pub fn new(
        types: Vec<catalog::PgType>,
        mut labels: Vec<PgEnum>,
        ranges: Vec<PgRange>,
    ) -> TypeResolver {
        labels.sort_by(|a, b| a.sort_order.total_cmp(&b.sort_order));
        let labels = grouped(labels, |label| label.enum_type);
        let enum_type = |row: &catalog::PgType| {
            let labels = group(&labels, row.oid).iter().map(|it| (it.oid, it.label.clone()));
            let name = row.name.clone();
            Arc::new(EnumType {
                oid: row.oid,
                array_oid: row.array,
                name,
                labels: labels.collect(),
            })
        };
        let enums = types.iter().filter(|row| row.kind == b'e');
        let bounds =
            |it: &PgRange| [it.range_type, it.multirange_type].map(|ty| (ty, it.bound_type));
        TypeResolver {
            elements: types.iter().map(|row| (row.array, row.oid)).collect(),
            enums: enums.map(|row| (row.oid, enum_type(row))).collect(),
            bounds: ranges.iter().flat_map(bounds).collect(),
            types: keyed(types, |row| row.oid),
        }
    }

    pub fn resolve(&self, column: &PgAttribute, attributes: &AttributesByRelation) -> Stored {
        let known = self.interpret(column.type_oid, column.modifier, attributes);
        known.unwrap_or_else(|| self.opaque(column.type_oid, column.layout))
    }

    /// `None` if the type, or any part of it, is one that we cannot read.
    pub fn interpret(
        &self,
        oid: Oid,
        modifier: i32,
        attributes: &AttributesByRelation,
    ) -> Option<Stored> {
        Walk { resolver: self, attributes, parts: 0 }.interpret(oid, modifier, 0)
    }

    pub fn user_types(&self) -> impl Iterator<Item = &catalog::PgType> {
        self.types.range(FIRST_USER_OID..).map(|(_, row)| row)
    }

    /// The type if it is a domain, or its elements' if they are of one.
    pub fn domain(&self, oid: Oid) -> Option<Oid> {
        let oid = self.element(oid).unwrap_or(oid);
        self.row(oid).filter(|row| row.kind == b'd').map(|row| row.oid)
    }

    pub fn row(&self, oid: Oid) -> Option<&catalog::PgType> {
        self.types.get(&oid)
    }

    /// `None` unless it is an array type.
    pub fn element(&self, oid: Oid) -> Option<Oid> {
        self.elements.get(&oid).copied()
    }

    fn opaque(&self, oid: Oid, layout: Layout) -> Stored {
        Stored { layout, ty: self.uninterpreted(oid), form: Form::Plain }
    }

    pub fn uninterpreted(&self, oid: Oid) -> PgType {
        PgType::Opaque(NamedType::other(oid, self.row(oid).map_or("", |row| &row.name)))
    }
}

struct Walk<'a> {
    resolver: &'a TypeResolver,
    attributes: &'a AttributesByRelation,
    parts: u32,
}

impl Walk<'_> {
    fn interpret(&mut self, oid: Oid, modifier: i32, depth: u32) -> Option<Stored> {
        let (resolver, attributes) = (self.resolver, self.attributes);
        let row = resolver.types.get(&oid)?;
        let missing = group(attributes, row.relation).iter().filter_map(|it| it.missing.as_ref());
        self.parts += 1 + (missing.map(Vec::len).sum::<usize>() / MISSING_BYTES_PER_PART) as u32;
        if self.parts > PARTS_MAX || depth > DEPTH_MAX {
            return None;
        }
        let mut inner = |oid, modifier| self.interpret(oid, modifier, depth + 1);
        let printed = |form: Form, kind: Kind| {
            let (array_oid, name) = (row.array, row.name.clone());
            let own = || PgType::Printed(Arc::new(NamedType { oid, array_oid, name, kind }));
            (PgType::builtin(oid, -1).unwrap_or_else(own), form)
        };
        let (ty, form) = match (row.kind, resolver.elements.get(&oid)) {
            (b'd', _) => return inner(row.base.0, row.base.1),
            (b'e', _) => (PgType::Enum(resolver.enums.get(&oid)?.clone()), Form::Plain),
            (b'r', _) => {
                let bound = inner(*resolver.bounds.get(&oid)?, -1)?;
                let kind = Kind::Range(bound.ty.clone());
                printed(Form::Range(bound.into()), kind)
            }
            (b'm', _) => {
                let bound = inner(*resolver.bounds.get(&oid)?, -1)?;
                let kind = Kind::Multirange(bound.ty.clone());
                printed(Form::Multirange(bound.into()), kind)
            }
            (b'c', _) => {
                let field = |field: &PgAttribute| {
                    let stored = match field.is_dropped {
                        true => resolver.opaque(field.type_oid, field.layout),
                        false => inner(field.type_oid, field.modifier)?,
                    };
                    let missing = field.missing.clone();
                    Some(Field { stored, is_dropped: field.is_dropped, missing })
                };
                let declared = group(attributes, row.relation);
                let stored: Vec<_> = declared.iter().map(field).collect::<Option<_>>()?;
                let live = declared.iter().zip(&stored).filter(|(field, _)| !field.is_dropped);
                let kind = Kind::Composite {
                    is_collated: live.clone().any(|(field, _)| has_own_collation(field.collation)),
                    has_domains: live.clone().any(|(it, _)| resolver.domain(it.type_oid).is_some()),
                    fields: live
                        .map(|(it, own)| (it.name.clone(), own.stored.ty.clone()))
                        .collect(),
                };
                printed(Form::Composite(stored), kind)
            }
            (b'b', Some(&element)) if row.delimiter == b',' => {
                let element = inner(element, modifier)?;
                let ty = Arc::new(ArrayType { oid, element: element.ty.clone() });
                (PgType::Array(ty), Form::Array(element.into()))
            }
            (b'b', None) => match PgType::builtin(oid, modifier) {
                Some(ty) if !matches!(ty, PgType::Printed(_)) => (ty, Form::Plain),
                _ if oid < FIRST_USER_OID => {
                    let printer = Printer::of_builtin(&row.name)?;
                    printed(Form::Printed(printer), Kind::Simple(printer))
                }
                // The one type of an extension that is common and is stored as it prints.
                _ if row.name == CITEXT => {
                    printed(Form::Printed(Printer::Text), Kind::CaseInsensitive)
                }
                _ => return None,
            },
            _ => return None,
        };
        Some(Stored { layout: row.layout, ty, form })
    }
}
