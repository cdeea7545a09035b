//! Runs a window function over a frame that DataFusion lacks or gets wrong: one with `EXCLUDE`, with
//! a `RANGE` offset, or that ends before it starts.

use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, UInt64Array, new_empty_array};
use datafusion::arrow::compute::take;
use datafusion::arrow::datatypes::{DataType, Field, FieldRef, Int64Type, Schema};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::{PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion::logical_expr::{
    AggregateUDF, PartitionEvaluator, Signature, Volatility, WindowUDF, WindowUDFImpl,
};
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion::physical_expr::expressions::Column;

use crate::plan::{Edge, Exclusion, OwnFrame};

/// What is made of the rows of a frame.
#[derive(Clone, Debug)]
pub enum Reading {
    Aggregate(Arc<AggregateFunctionExpr>),
    /// The first argument, in the row whose number is the second.
    Nth,
    Last,
}

impl Reading {
    pub fn aggregate(function: Arc<AggregateUDF>, arguments: &[DataType]) -> Result<Reading> {
        let fields = arguments.iter().map(|ty| Field::new("", ty.clone(), true));
        let columns = (0..arguments.len()).map(|at| Arc::new(Column::new("", at)) as _);
        let call = AggregateExprBuilder::new(function, columns.collect())
            .schema(Arc::new(Schema::new(fields.collect::<Vec<_>>())))
            .alias("framed");
        Ok(Reading::Aggregate(call.build()?.into()))
    }
}

/// Its arguments are the reading's, and then the frame's keys.
pub fn framed(reading: Reading, frame: OwnFrame, result: DataType) -> WindowUDF {
    let signature = Signature::variadic_any(Volatility::Stable);
    WindowUDF::new_from_impl(Function(Arc::new(Framed { reading, frame, result, signature })))
}

#[derive(Debug)]
struct Framed {
    reading: Reading,
    frame: OwnFrame,
    result: DataType,
    signature: Signature,
}

#[derive(Clone, Debug)]
struct Function(Arc<Framed>);

impl PartialEq for Function {
    fn eq(&self, other: &Function) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for Function {}

impl Hash for Function {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.result.hash(state)
    }
}

impl WindowUDFImpl for Function {
    fn name(&self) -> &str {
        "framed"
    }

    fn signature(&self) -> &Signature {
        &self.0.signature
    }

    fn partition_evaluator(
        &self,
        _: PartitionEvaluatorArgs,
    ) -> Result<Box<dyn PartitionEvaluator>> {
        Ok(Box::new(self.clone()))
    }

    fn field(&self, given: WindowUDFFieldArgs) -> Result<FieldRef> {
        Ok(Field::new(given.name(), self.0.result.clone(), true).into())
    }
}

impl PartitionEvaluator for Function {
    fn evaluate_all(&mut self, columns: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        let Framed { reading, frame, result, .. } = &*self.0;
        if rows == 0 {
            return Ok(new_empty_array(result));
        }
        let (arguments, keys) = columns.split_at(columns.len() - frame.keys);
        let frames = frames(frame, keys);
        let places: UInt64Array = match reading {
            Reading::Aggregate(call) => return aggregate(call, arguments, frames),
            Reading::Nth => {
                let skipped = arguments[1].as_primitive::<Int64Type>().value(0) as usize - 1;
                frames
                    .map(|pieces| Some(pieces.into_iter().flatten().nth(skipped)? as u64))
                    .collect()
            }
            Reading::Last => frames
                .map(|pieces| Some(pieces.into_iter().flatten().next_back()? as u64))
                .collect(),
        };
        Ok(take(&arguments[0], &places, None)?)
    }
}

/// The rows before what is excluded, the current row if only its ties are, and the rows after.
type Pieces = [Range<usize>; 3];

/// The frame of each row of a partition.
fn frames(frame: &OwnFrame, keys: &[ArrayRef]) -> impl Iterator<Item = Pieces> {
    let places = keys[0].as_binary_view();
    let rows = places.len();
    let is_first = |row: &usize| *row == 0 || places.value(*row) != places.value(row - 1);
    let group_starts: Vec<usize> = (0..rows).filter(is_first).chain([rows]).collect();
    let (mut group, mut bounds) = (0, [0, 0]);
    (0..rows).map(move |row| {
        quota::checkpoint();
        group += usize::from(row == group_starts[group + 1]);
        for (side, (edge, bound)) in frame.edges.iter().zip(&mut bounds).enumerate() {
            let stepped =
                |from: usize, steps: i64| (from + side).saturating_add_signed(steps as isize);
            *bound = match *edge {
                Edge::Unbounded => side * rows,
                Edge::Steps(steps) if frame.counts_rows => stepped(row, steps).min(rows),
                Edge::Steps(steps) => *group_starts.get(stepped(group, steps)).unwrap_or(&rows),
                // As in PostgreSQL a bound only advances, though adding months does not keep order.
                Edge::Key(key) => {
                    let limit = keys[key].as_binary_view().value(row);
                    let is_passed = |at: &usize| {
                        if side == 0 {
                            places.value(*at) < limit
                        } else {
                            places.value(*at) <= limit
                        }
                    };
                    *bound + (*bound..rows).take_while(is_passed).count()
                }
            };
        }
        let peers = group_starts[group]..group_starts[group + 1];
        let (excluded, kept) = match frame.exclusion {
            Exclusion::Nothing => (rows..rows, 0..0),
            Exclusion::CurrentRow => (row..row + 1, 0..0),
            Exclusion::Group => (peers, 0..0),
            Exclusion::Ties => (peers, row..row + 1),
        };
        let within = |piece: Range<usize>| piece.start.max(bounds[0])..piece.end.min(bounds[1]);
        [0..excluded.start, kept, excluded.end..rows].map(within)
    })
}

/// A frame of one piece that overlaps the last row's is reached by moving that one.
fn aggregate(
    call: &AggregateFunctionExpr,
    arguments: &[ArrayRef],
    frames: impl Iterator<Item = Pieces>,
) -> Result<ArrayRef> {
    let slice = |rows: &Range<usize>| -> Vec<ArrayRef> {
        arguments.iter().map(|column| column.slice(rows.start, rows.len())).collect()
    };
    let (mut moving, mut held, mut results) = (call.create_sliding_accumulator()?, 0..0, vec![]);
    for pieces in frames {
        let pieces: Vec<_> = pieces.into_iter().filter(|piece| !piece.is_empty()).collect();
        let [only] = &pieces[..] else {
            let mut fresh = call.create_accumulator()?;
            pieces.iter().try_for_each(|piece| fresh.update_batch(&slice(piece)))?;
            results.push(fresh.evaluate()?);
            continue;
        };
        if !held.contains(&only.start) || only.end < held.end {
            (moving, held) = (call.create_sliding_accumulator()?, only.start..only.start);
        }
        if held.end < only.end {
            moving.update_batch(&slice(&(held.end..only.end)))?;
        }
        if held.start < only.start {
            moving.retract_batch(&slice(&(held.start..only.start)))?;
        }
        held = only.clone();
        results.push(moving.evaluate()?);
    }
    ScalarValue::iter_to_array(results)
}
