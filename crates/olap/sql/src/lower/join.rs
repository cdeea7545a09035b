//! A join as our own operator, which holds the side that seems smaller.

use std::sync::Arc;

use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};

use super::Lowering;
use super::own::own;
use super::sieves::{self, Sifting};
use crate::Sieve;
use crate::physical::join::{Bounds, Join, JoinExec, Lone, Origin, PairFilter};
use crate::plan::{Column, Comparison, JoinKind, Op, Rel, Scalar, estimate_rows, held_side};

impl Lowering {
    /// It gives only the `wanted` columns.
    pub(super) fn join(
        &mut self,
        rel: &Rel,
        (kind, conditions): (&JoinKind, &[Scalar]),
        wanted: Vec<Column>,
        from_above: &[Sifting],
    ) -> Result<LogicalPlan> {
        let held = held_side(rel);
        let streamed = 1 - held;
        let (gives_pairs, lone) = match kind {
            JoinKind::Inner => (true, [Lone::Never; 2]),
            JoinKind::Left => (true, [Lone::Unmatched, Lone::Never]),
            JoinKind::Full => (true, [Lone::Unmatched; 2]),
            JoinKind::Semi => (false, [Lone::Matched, Lone::Never]),
            JoinKind::Anti => (false, [Lone::Unmatched, Lone::Never]),
            JoinKind::Mark(_) => (false, [Lone::Always, Lone::Never]),
        };
        let columns = [held, streamed].map(|side| rel.inputs[side].columns());
        let (mut keys, mut matches_nulls, mut rest) = (vec![], vec![], vec![]);
        for condition in conditions {
            match condition.join_key(&columns[0], &columns[1]) {
                Some((held, streamed)) => {
                    keys.push([held, streamed]);
                    matches_nulls.push(condition.op == Op::Compare(Comparison::NotDistinct));
                }
                None => rest.push(condition.clone()),
            }
        }

        let (mut below, mut own_sieves) = (sieves::below(rel, streamed, from_above), vec![]);
        let mut bounded = vec![];
        if matches!(lone[streamed], Lone::Never | Lone::Matched) && self.recursions == 0 {
            let is_fragile = keys.iter().any(|key| key[1].may_fail());
            for (number, key) in keys.iter().enumerate() {
                let sieve = Arc::default();
                below.extend(Sifting::new(key[1], Arc::clone(&sieve), is_fragile));
                own_sieves.push((number, sieve));
            }
            if estimate_rows(&rel.inputs[held]) <= 1.0 {
                bounded = sieves::for_bounds(conditions, &columns[1], &mut below);
            }
        }
        let inputs = vec![
            self.sifted(&rel.inputs[held], &sieves::below(rel, held, from_above))?,
            self.sifted(&rel.inputs[streamed], &below)?,
        ];
        drop(below);
        own_sieves.retain(|(_, sieve)| Arc::strong_count(sieve) > 1);
        bounded.retain(|(_, sieve)| Arc::strong_count(sieve) > 1);

        let [held_keys, streamed_keys] = [0, 1].map(|side| {
            let compiled =
                |key: &[&Scalar; 2]| compile(&self.scalar(key[side])?, inputs[side].schema());
            keys.iter().map(compiled).collect::<Result<Vec<_>>>()
        });
        let filter = (!rest.is_empty()).then(|| self.pair_filter(&rest, &inputs));
        let wanted = each_once(wanted);
        let join = Arc::new(Join {
            held_keys: held_keys?,
            streamed_keys: streamed_keys?,
            matches_nulls,
            sieves: own_sieves,
            bounds: self.bounds(conditions, bounded, &inputs),
            filter: filter.transpose()?,
            gives_pairs,
            lone_held: lone[held],
            lone_streamed: lone[streamed],
            schema: self.schema(&wanted),
            columns: self.origins(&wanted, &inputs),
        });
        own(inputs, join.schema.clone(), move |inputs, _| JoinExec::over(join.clone(), inputs))
    }

    fn bounds(
        &mut self,
        conditions: &[Scalar],
        sieves: Vec<(Column, Arc<Sieve>)>,
        inputs: &[LogicalPlan],
    ) -> Option<Bounds> {
        if sieves.is_empty() {
            return None;
        }
        let read = each_once(conditions.iter().flat_map(Scalar::columns).collect());
        let held = self.origins(&read, inputs).into_iter().zip(read).filter_map(|it| match it {
            (Origin::Held(place), column) => Some((place, column)),
            _ => None,
        });
        let (conditions, session) = (conditions.to_vec(), self.session.clone());
        Some(Bounds { conditions, held: held.collect(), sieves, session })
    }

    fn pair_filter(&mut self, conditions: &[Scalar], inputs: &[LogicalPlan]) -> Result<PairFilter> {
        let read = each_once(conditions.iter().flat_map(Scalar::columns).collect());
        let schema = self.schema(&read);
        let condition = compile(&self.predicate(conditions)?, &schema.clone().try_into()?)?;
        Ok(PairFilter { schema, columns: self.origins(&read, inputs), condition })
    }

    fn origins(&mut self, columns: &[Column], inputs: &[LogicalPlan]) -> Vec<Origin> {
        let origin = |column: &Column| {
            let name = self.name(column.id);
            let place = |side: usize| inputs[side].schema().index_of_column_by_name(None, &name);
            place(0).map(Origin::Held).or(place(1).map(Origin::Streamed)).unwrap_or(Origin::Mark)
        };
        columns.iter().map(origin).collect()
    }
}

fn each_once(mut columns: Vec<Column>) -> Vec<Column> {
    columns.sort_by_key(|column| column.id);
    columns.dedup_by_key(|column| column.id);
    columns
}

/// It finds its columns by their places.
pub(super) fn compile(expr: &Expr, schema: &DFSchema) -> Result<Arc<dyn PhysicalExpr>> {
    create_physical_expr(expr, schema, &ExecutionProps::new(), &Default::default())
}
