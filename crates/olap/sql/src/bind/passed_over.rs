//! Users' routines that a call could reach in PostgreSQL, by a conversion that the engine does not make.

use types::PgType;
use types::definitions::Routine;
use types::named::Kind;

use super::Binder;
use super::domain::FIRST_USER_OID;
use super::resolve::{accepts, exact, parameters, takes_range, takes_so_many};
use crate::functions::aggregate::is_row;
use crate::functions::{Function, cast};

impl Binder<'_> {
    /// Whether PostgreSQL may prefer one of the rivals that `choose` has left out, or find it as good.
    pub(super) fn may_pass_over(
        &self,
        rivals: &[(Function, &Routine)],
        chosen: &[&Function],
        types: &[&PgType],
    ) -> bool {
        // Each argument, with its parameter's type unless that takes many.
        let pairs = |function: &Function| {
            Vec::from_iter(types.iter().copied().zip(parameters(function).map(exact)))
        };
        let matches = |function: &Function| {
            let is_exact = |(ty, to): &(&PgType, Option<PgType>)| {
                to.as_ref().is_some_and(|to| cast::same_type(ty, to))
            };
            pairs(function).into_iter().filter(is_exact).count()
        };
        // PostgreSQL's functions of ranges are polymorphic, though ours are listed by type. So any rival that fits may win.
        let fits = |(rival, _): &(Function, &Routine)| {
            let takes = |(ty, to): (&PgType, Option<PgType>)| {
                to.is_none_or(|to| {
                    cast::is_implicit(ty, &to)
                        || !self.is_in_view && self.may_cast_implicitly(ty, &to)
                })
            };
            takes_so_many(rival, types.len()) && pairs(rival).into_iter().all(takes)
        };
        let is_builtin = |it: &&Function| !rivals.iter().any(|(rival, _)| std::ptr::eq(*it, rival));
        let has_range =
            types.iter().any(|it| matches!(it.kind(), Kind::Range(_) | Kind::Multirange(_)));
        if has_range && chosen.iter().any(is_builtin) && rivals.iter().any(fits) {
            return true;
        }
        if chosen.iter().any(|it| matches(it) == types.len()) {
            return false;
        }
        // Of the functions that fit, PostgreSQL first keeps those with the most exact matches.
        let to_beat = chosen.iter().map(|it| if takes_range(it) { 0 } else { matches(it) }).min();
        let may_be_chosen = |rival: &Function| {
            let (mut may_match, mut takes_users_cast) = (0, false);
            for (ty, to) in pairs(rival) {
                let to = to.as_ref().unwrap_or(ty);
                let is_cast = !self.is_in_view && self.may_cast_implicitly(ty, to);
                if !is_cast && !may_fit(ty, to) {
                    return false;
                }
                takes_users_cast |= is_cast && !cast::is_implicit(ty, to);
                may_match += usize::from(cast::same_type(ty, to) || ty.has_part(&is_row));
            }
            !accepts(rival, types) && (!takes_users_cast || Some(may_match) >= to_beat)
        };
        rivals.iter().any(|(rival, _)| takes_so_many(rival, types.len()) && may_be_chosen(rival))
    }
}

/// We know all implicit casts only among the types that are computed on. A record may be a table's row,
/// which fits its parents' types too, and a `ROW()` fits any composite.
fn may_fit(ty: &PgType, wanted: &PgType) -> bool {
    let is_builtin = |ty: &PgType| ty.oid() < FIRST_USER_OID && !is_row(ty);
    let is_foreign =
        |ty: &PgType| matches!(ty, PgType::Printed(_) | PgType::Opaque(_) | PgType::Enum(_));
    match (ty.element(), wanted.element()) {
        _ if cast::is_implicit(ty, wanted) => true,
        (Some(ty), Some(wanted)) => may_fit(ty, wanted),
        // A composite is opaque only for a field that is, which takes such a value or a literal in a `ROW()`.
        _ if ty.has_part(&is_row) && matches!(wanted, PgType::Opaque(_)) => {
            ty.has_part(&|it| match it {
                PgType::Record(fields) => fields.first().is_some_and(|(name, _)| name == "f1"),
                _ => matches!(it, PgType::Opaque(_)),
            })
        }
        _ if ty.has_part(&is_row) => is_row(wanted),
        _ => is_builtin(ty) && is_builtin(wanted) && (is_foreign(ty) || is_foreign(wanted)),
    }
}
