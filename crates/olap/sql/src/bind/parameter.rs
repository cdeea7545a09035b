//! Finds the types of the parameters that the client has not declared.
//!
//! A parameter gets its type from the first use that converts it, and has it in every use that is read
//! afterwards. One that was read earlier must be converted to the same type. So the binder reads and
//! converts in PostgreSQL's order, which the test of `parameters.txt` compares place by place.

use super::*;

/// All that has been found so far.
pub struct Inferred(Vec<PgType>, BTreeSet<usize>);

impl Binder<'_> {
    /// For a use that was read with no type, and is converted to `to`.
    pub(super) fn infer(&mut self, index: usize, to: &PgType) -> Result<PgType> {
        let ty = &mut self.parameter_types[index];
        if *ty == PgType::Unknown {
            *ty = to.plain();
        } else if ty.oid() != to.oid() {
            let number = index + 1;
            return Err(SqlState(*b"42P08")
                .error(format!("inconsistent types deduced for parameter ${number}")));
        }
        Ok(ty.clone())
    }

    /// A value as it would be if it were read now.
    pub(super) fn read_again(&mut self, value: &Scalar) -> Result<Scalar> {
        match (&value.op, &value.ty) {
            (Op::Parameter(index), PgType::Unknown) => self.parameter(*index as i32 + 1),
            _ => Ok(value.clone()),
        }
    }

    pub(super) fn inferred(&self) -> Inferred {
        Inferred(self.parameter_types.clone(), self.untyped_parameters.clone())
    }

    /// Forgets what was found since, in reading something that PostgreSQL reads later.
    pub(super) fn go_back_to(&mut self, earlier: Inferred) {
        Inferred(self.parameter_types, self.untyped_parameters) = earlier;
    }

    /// Once the whole statement has been read, each use of each parameter must have a type.
    pub fn check_parameters(&self) -> Result<()> {
        let types = &self.parameter_types;
        let late = self.untyped_parameters.iter().find(|index| types[**index] != PgType::Unknown);
        let (code, index) = match (late, types.iter().position(|ty| *ty == PgType::Unknown)) {
            (Some(index), _) => (SqlState(*b"42P08"), *index),
            (_, Some(index)) => (SqlState::INDETERMINATE_DATATYPE, index),
            _ => return Ok(()),
        };
        Err(code.error(format!("could not determine data type of parameter ${}", index + 1)))
    }
}
