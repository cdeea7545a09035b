//! A join that holds one row, as that of a subquery does, knows its conditions' constants once it has the row.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use types::Value;

use crate::plan::spans::Spans;
use crate::plan::{Column, Scalar, Substitution, fold::fold};
use crate::{Session, Sieve};

#[derive(Debug)]
pub struct Bounds {
    pub conditions: Vec<Scalar>,
    /// With their places in the held row.
    pub held: Vec<(usize, Column)>,
    /// Each for a column of the streamed side.
    pub sieves: Vec<(Column, Arc<Sieve>)>,
    pub session: Arc<Session>,
}

impl Bounds {
    /// What fails here bounds nothing, and fails again when a pair of rows needs it.
    pub fn fill(&self, held: &[RecordBatch]) -> Option<()> {
        let mut batches = held.iter().filter(|batch| batch.num_rows() > 0);
        let row = batches.next().filter(|it| it.num_rows() == 1 && batches.next().is_none())?;
        let constant = |(place, Column { id, ty }): &(usize, Column)| {
            Some((*id, Scalar::constant(Value::at(row.column(*place), 0, ty).ok()?, ty.clone())))
        };
        let constants = self.held.iter().map(constant).collect::<Option<Substitution>>()?;
        let mut conditions = self.conditions.clone();
        for condition in &mut conditions {
            condition.substitute(&constants);
            fold(condition, &self.session).ok()?;
        }
        for (column, sieve) in &self.sieves {
            if let Some(spans) = Spans::of(&conditions, column, &self.session) {
                sieve.confine(spans.hull());
            }
        }
        Some(())
    }
}
