//! Works out from `pg_type` how a column's values are stored and what they are.

use std::sync::Arc;

use pgformat::catalog::{self, FIRST_USER_OID, PgAttribute};
use pgformat::heap::Layout;
use pgformat::relation::Oid;
use types::disk::{Field, Form, Printer, Stored};
use types::named::Kind;
use types::{ArrayType, EnumType, NamedType, PgType, share};

use super::builder::Builder;
use super::citext::CITEXT;
use super::definitions::has_own_collation;

/// A type with more parts than this, or that nests deeper, is kept as bytes. Composites of
/// composites grow exponentially.
const PARTS_MAX: u32 = 4096;
const DEPTH_MAX: u32 = 16;

/// Of a part, a field or a label, besides its name.
const OVERHEAD_BYTES: usize = 8;

impl Builder<'_, '_> {
    pub fn resolve(&self, column: &PgAttribute) -> (Stored, PgType) {
        let known = self.describe(column.type_oid, column.modifier);
        known.unwrap_or_else(|| self.opaque(column.type_oid, column.layout))
    }

    pub fn interpret(&self, oid: Oid, modifier: i32) -> Option<Stored> {
        Some(self.describe(oid, modifier)?.0)
    }

    /// `None` if the type, or any part of it, is one that we cannot read, or if it is too large.
    ///
    /// The second is the type for queries, which also has the lengths of bit strings and the domains of fields.
    /// The first must not have those, or it would differ from the one in older cuts, whose rows must still fit.
    pub fn describe(&self, oid: Oid, modifier: i32) -> Option<(Stored, PgType)> {
        Walk { builder: self, parts: 0 }.interpret(oid, modifier, 0)
    }

    /// The type if it is a domain, or its elements' if they are of one.
    pub fn domain(&self, oid: Oid) -> Option<Oid> {
        let oid = self.element(oid).unwrap_or(oid);
        self.type_row(oid).filter(|row| row.kind == b'd').map(|row| row.oid)
    }

    fn opaque(&self, oid: Oid, layout: Layout) -> (Stored, PgType) {
        let ty = self.uninterpreted(oid);
        (Stored { layout, ty: ty.clone(), form: Form::Plain }, ty)
    }

    pub fn uninterpreted(&self, oid: Oid) -> PgType {
        PgType::Opaque(NamedType::other(oid, self.type_row(oid).map_or("", |row| &row.name)))
    }

    /// Written out, a column's type has each name twice, and once more for every type around it.
    fn pay_for(&self, name: &str, depth: u32) -> Option<()> {
        self.spend((name.len() + OVERHEAD_BYTES) * (depth as usize + 2)).ok()
    }

    fn enum_type(&self, row: &catalog::PgType, depth: u32) -> Option<EnumType> {
        let labels = self.under(|rows| &rows.labels, row.oid);
        let paid = labels.map(|it| self.pay_for(&it.label, depth).map(|()| it));
        let mut labels: Vec<_> = paid.collect::<Option<_>>()?;
        labels.sort_by(|a, b| a.sort_order.total_cmp(&b.sort_order));
        let labels = labels.iter().map(|it| (it.oid, it.label.clone())).collect();
        Some(EnumType { oid: row.oid, array_oid: row.array, name: row.name.clone(), labels })
    }
}

struct Walk<'b, 'a, 's> {
    builder: &'b Builder<'a, 's>,
    parts: u32,
}

impl Walk<'_, '_, '_> {
    fn interpret(&mut self, oid: Oid, modifier: i32, depth: u32) -> Option<(Stored, PgType)> {
        let builder = self.builder;
        self.parts += 1;
        if self.parts > PARTS_MAX || depth > DEPTH_MAX {
            return None;
        }
        let mut inner = |oid, modifier| self.interpret(oid, modifier, depth + 1);
        let row = builder.type_row(oid)?;
        builder.pay_for(&row.name, depth)?;
        let printed = |form: Form, kind: Kind| {
            let (array_oid, name) = (row.array, row.name.clone());
            let own = || PgType::Printed(share(NamedType { oid, array_oid, name, kind }));
            (PgType::builtin(oid, -1).unwrap_or_else(own), form)
        };
        let bound_type = || Some(builder.under(|rows| &rows.ranges, oid).next()?.bound_type);
        let mut described = None;
        let (ty, form) = match (row.kind, builder.element(oid)) {
            (b'd', _) => return inner(row.base.0, row.base.1),
            (b'e', _) => (PgType::Enum(share(builder.enum_type(row, depth)?)), Form::Plain),
            (b'r', _) => {
                let (bound, _) = inner(bound_type()?, -1)?;
                let kind = Kind::Range(bound.ty.clone());
                printed(Form::Range(bound.into()), kind)
            }
            (b'm', _) => {
                let (bound, _) = inner(bound_type()?, -1)?;
                let kind = Kind::Multirange(bound.ty.clone());
                printed(Form::Multirange(bound.into()), kind)
            }
            (b'c', _) => {
                let field = |field: &&PgAttribute| {
                    builder.pay_for(&field.name, depth)?;
                    let (stored, ty) = match field.is_dropped {
                        true => builder.opaque(field.type_oid, field.layout),
                        false => inner(field.type_oid, field.modifier)?,
                    };
                    let missing = builder.missing_value(field).ok()?;
                    Some((Field { stored, is_dropped: field.is_dropped, missing }, ty))
                };
                let declared = builder.attributes(row.relation);
                let all: Vec<_> = declared.iter().map(field).collect::<Option<_>>()?;
                let live = || declared.iter().zip(&all).filter(|(field, _)| !field.is_dropped);
                let domains = Vec::from_iter(live().map(|(it, _)| builder.domain(it.type_oid)));
                let has_domains = domains.iter().any(Option::is_some);
                let kind = |ty: fn(&(Field, PgType)) -> &PgType, domains| Kind::Composite {
                    is_collated: live().any(|(field, _)| has_own_collation(field.collation)),
                    fields: live().map(|(it, own)| (it.name.clone(), ty(own).clone())).collect(),
                    has_domains,
                    domains,
                };
                let whole = kind(|own| &own.1, if has_domains { domains } else { vec![] });
                described = Some(printed(Form::Plain, whole).0);
                let kind = kind(|own| &own.0.stored.ty, vec![]);
                printed(Form::Composite(share(all.into_iter().map(|it| it.0).collect())), kind)
            }
            (b'b', Some(element)) if row.delimiter == b',' => {
                let array =
                    |element| PgType::Array(Arc::new(ArrayType { oid, element, domain: None }));
                let (element, ty) = inner(element, modifier)?;
                described = Some(array(ty));
                (array(element.ty.clone()), Form::Array(element.into()))
            }
            (b'b', None) => match PgType::builtin(oid, modifier) {
                Some(ty @ PgType::Interval(_)) if builder.has_infinite_intervals() => {
                    (ty, Form::IntervalOrInfinity)
                }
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
        let described = described.unwrap_or_else(|| ty.with_modifier(modifier));
        Some((Stored { layout: row.layout, ty, form }, described))
    }
}
