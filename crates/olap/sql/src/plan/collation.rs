//! Which collation an expression has, by the rules of section 24.2 of PostgreSQL's manual.

use std::sync::Arc;

use types::named::Kind;
use types::{Collation, PgType, Result, SqlState};

use super::{Op, Scalar};

#[derive(Clone, Debug, PartialEq)]
pub enum Collated {
    /// The database's.
    Default,
    By(Arc<Collation>),
    /// Two that disagree.
    Conflict,
    /// That of some field of a row. Rows' types do not keep their fields' collations.
    Lost {
        is_deterministic: bool,
    },
}

impl Collated {
    pub fn is_deterministic(&self) -> bool {
        match self {
            Collated::Default | Collated::Conflict => true,
            Collated::By(collation) => collation.is_deterministic,
            Collated::Lost { is_deterministic } => *is_deterministic,
        }
    }

    /// Of these operands together.
    pub fn of(operands: &[Scalar]) -> Collated {
        derive(operands).0
    }

    /// The same, but two `COLLATE` clauses that disagree are an error even if neither is needed.
    pub fn checked(operands: &[Scalar]) -> Result<Collated> {
        match derive(operands) {
            (Collated::Conflict, true) => Err(SqlState::COLLATION_MISMATCH
                .error("collation mismatch between explicit collations")),
            (collated, _) => Ok(collated),
        }
    }

    fn merge(self, other: Collated) -> Collated {
        let is_deterministic = self.is_deterministic() && other.is_deterministic();
        match (self, other) {
            (Collated::Default, only) | (only, Collated::Default) => only,
            (Collated::Lost { .. }, _) | (_, Collated::Lost { .. }) => {
                Collated::Lost { is_deterministic }
            }
            (a, b) if a == b => a,
            _ => Collated::Conflict,
        }
    }
}

impl From<Collation> for Collated {
    fn from(collation: Collation) -> Collated {
        Collated::By(collation.into())
    }
}

/// The collation, and whether it is explicit.
fn derive(operands: &[Scalar]) -> (Collated, bool) {
    let each = operands.iter().filter(|operand| operand.is_collatable()).map(derive_one);
    each.fold((Collated::Default, false), |all, next| match (all.1, next.1) {
        (true, false) => all,
        (false, true) => next,
        (true, true) if all.0 != next.0 => (Collated::Conflict, true),
        _ => (all.0.merge(next.0), next.1),
    })
}

fn derive_one(operand: &Scalar) -> (Collated, bool) {
    let found = match &operand.op {
        Op::Collate { collated, explicit } => return (collated.clone(), *explicit),
        Op::Subquery(subquery) => (Collated::of(std::slice::from_ref(&subquery.result)), false),
        Op::Window(call) => derive(&operand.args[..operand.args.len() - call.keys()]),
        _ => derive(&operand.args),
    };
    match (found, innermost(&operand.ty)) {
        ((Collated::Default, false), PgType::Name)
            if !operand.args.iter().any(Scalar::is_collatable) =>
        {
            (Collation::unversioned("C").into(), false)
        }
        ((Collated::Default, _), PgType::Record(_)) => (Collated::Default, false),
        // One field's collation may hide another's.
        ((found, is_explicit), PgType::Record(_)) => {
            let is_deterministic =
                found.is_deterministic() && found != Collated::Conflict && !is_explicit;
            (Collated::Lost { is_deterministic }, false)
        }
        (found, _) => found,
    }
}

/// An array may hold arrays: those of a domain, the rows of a set, or what an aggregate has gathered.
fn innermost(ty: &PgType) -> &PgType {
    ty.element().map_or(ty, innermost)
}

impl Scalar {
    pub fn is_collatable(&self) -> bool {
        use PgType::*;
        let ty = innermost(&self.ty);
        matches!(ty, Text | Varchar(_) | Bpchar(_) | Name | Unknown | Record(_))
            || *ty.kind() == Kind::CaseInsensitive
    }

    pub fn collate(self, collated: Collated, explicit: bool) -> Scalar {
        let (ty, domain) = (self.ty.clone(), self.domain);
        Scalar::new(Op::Collate { collated, explicit }, vec![self], ty).of_domain(domain)
    }

    /// Gives it the collation that a function of these operands would have, explicit if one of theirs is.
    pub fn collated_as_call_of(self, operands: &[Scalar]) -> Scalar {
        let is_row = matches!(innermost(&self.ty), PgType::Record(_));
        match derive(operands) {
            wanted if !self.is_collatable() || is_row || wanted == derive_one(&self) => self,
            (collated, explicit) => self.collate(collated, explicit),
        }
    }

    /// Gives it the collation of the expression that it stands for.
    pub fn collated_as(self, original: &[Scalar]) -> Scalar {
        match Collated::of(original) {
            collated if collated == Collated::of(std::slice::from_ref(&self)) => self,
            collated => self.collate(collated, false),
        }
    }
}
