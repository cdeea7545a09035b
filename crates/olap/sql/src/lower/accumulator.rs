//! Runs a [`Fold`] as a DataFusion aggregate: over groups, in two phases, or over a window.

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};
use std::marker::PhantomData;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, BooleanArray, LargeBinaryBuilder};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature, Volatility,
};
use types::{Error, PgType};

use crate::Session;
use crate::error::external;
use crate::functions::Call;
use crate::functions::folds::{Fold, Phase};

pub fn fold_function<F: Fold>(
    types: Vec<PgType>,
    result: PgType,
    phase: Phase,
    session: Arc<Session>,
) -> AggregateUDF {
    let signature = Signature::exact(types.iter().map(PgType::arrow).collect(), Volatility::Stable);
    let context = Arc::new(Context { types, result, phase, session });
    AggregateUDF::new_from_impl(FoldFunction::<F> { signature, context, fold: PhantomData })
}

#[derive(Debug)]
struct Context {
    types: Vec<PgType>,
    result: PgType,
    phase: Phase,
    session: Arc<Session>,
}

#[derive(Debug)]
struct FoldFunction<F> {
    signature: Signature,
    context: Arc<Context>,
    fold: PhantomData<F>,
}

impl<F> PartialEq for FoldFunction<F> {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.context, &other.context)
    }
}

impl<F> Eq for FoldFunction<F> {}

impl<F> Hash for FoldFunction<F> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.signature.hash(state)
    }
}

impl<F: Fold> AggregateUDFImpl for FoldFunction<F> {
    fn name(&self) -> &str {
        F::NAME
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.context.result.arrow())
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let ty = if F::FOLDS_RESULTS { self.context.result.arrow() } else { DataType::LargeBinary };
        Ok(vec![Field::new(format!("{}[state]", args.name), ty, true).into()])
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Single { groups: Groups::<F>::new(&self.context, 1), frame: None }))
    }

    fn create_sliding_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Single {
            groups: Groups::<F>::new(&self.context, 1),
            frame: Some(VecDeque::new()),
        }))
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(Groups::<F>::new(&self.context, 0)))
    }
}

#[derive(Debug)]
struct Groups<F> {
    context: Arc<Context>,
    states: Vec<F>,
    /// An estimate of what the states hold on the heap.
    held_bytes: usize,
}

impl<F: Fold> Groups<F> {
    fn new(context: &Arc<Context>, groups: usize) -> Self {
        Groups { context: context.clone(), states: vec![F::default(); groups], held_bytes: 0 }
    }

    fn results(&self, states: &[F]) -> Result<ArrayRef> {
        match self.context.phase {
            Phase::ToStates => Ok(cast(&encode(states)?, &self.context.result.arrow())?),
            _ => F::finish_all(states, &self.context.result).map_err(external),
        }
    }

    /// As they go from the first phase to the second.
    fn in_transit(&self, states: &[F]) -> Result<ArrayRef> {
        if F::FOLDS_RESULTS { self.results(states) } else { encode(states) }
    }

    fn merge<'a>(
        &mut self,
        encoded: impl Iterator<Item = Option<&'a [u8]>>,
        groups: &[usize],
    ) -> Result<()> {
        for (bytes, group) in encoded.zip(groups) {
            let Some(bytes) = bytes else { continue };
            self.held_bytes += if F::KEEPS_ROWS { 4 * bytes.len() } else { 0 };
            let other = postcard::from_bytes(bytes).map_err(Error::internal);
            other.and_then(|other| self.states[*group].merge(other)).map_err(external)?;
        }
        Ok(())
    }

    fn take(&mut self, emit_to: EmitTo) -> Vec<F> {
        let taken = emit_to.take_needed(&mut self.states);
        let left = self.states.len();
        self.held_bytes = self.held_bytes / (left + taken.len()).max(1) * left;
        taken
    }
}

fn encode<F: Fold>(states: &[F]) -> Result<ArrayRef> {
    let mut column = LargeBinaryBuilder::with_capacity(states.len(), 0);
    let mut bytes = vec![];
    for state in states {
        bytes.clear();
        bytes =
            postcard::to_extend(state, bytes).map_err(|error| external(Error::internal(error)))?;
        column.append_value(&bytes);
    }
    Ok(Arc::new(column.finish()))
}

impl<F: Fold> GroupsAccumulator for Groups<F> {
    fn update_batch(
        &mut self,
        arguments: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        total: usize,
    ) -> Result<()> {
        quota::checkpoint();
        if filter.is_some() {
            return internal_err!("an aggregate's filter belongs in its arguments");
        }
        self.states.resize_with(total, F::default);
        if self.context.phase == Phase::FromStates {
            return self.merge(arguments[0].as_binary_view().iter(), groups);
        }
        if F::KEEPS_ROWS {
            let sizes = arguments.iter().map(|a| a.to_data().get_slice_memory_size().unwrap_or(0));
            self.held_bytes += sizes.sum::<usize>() + groups.len() * 2 * size_of::<types::Value>();
        }
        let Context { types, result, session, .. } = &*self.context;
        let call =
            Call { arguments, types, result, rows: groups.len(), session: (&**session).into() };
        F::update(&mut self.states, groups, &call).map_err(external)
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], total: usize) -> Result<()> {
        if F::FOLDS_RESULTS {
            return self.update_batch(states, groups, None, total);
        }
        self.states.resize_with(total, F::default);
        self.merge(states[0].as_binary::<i64>().iter(), groups)
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        let states = self.take(emit_to);
        self.results(&states)
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        let states = self.take(emit_to);
        Ok(vec![self.in_transit(&states)?])
    }

    fn convert_to_state(
        &self,
        arguments: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        let rows: Vec<usize> = (0..arguments[0].len()).collect();
        let mut each = Groups::<F>::new(&self.context, 0);
        each.update_batch(arguments, &rows, filter, rows.len())?;
        each.state(EmitTo::All)
    }

    fn size(&self) -> usize {
        self.states.capacity() * size_of::<F>() + self.held_bytes
    }
}

#[derive(Debug)]
struct Single<F> {
    groups: Groups<F>,
    /// The rows of a moving frame. It is folded again whenever it loses rows, unless taking them
    /// back out gives the same digits.
    frame: Option<VecDeque<Vec<ArrayRef>>>,
}

impl<F: Fold> Accumulator for Single<F> {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        if let Some(frame) = &mut self.frame {
            frame.push_back(arguments.to_vec());
        }
        self.groups.update_batch(arguments, &vec![0; arguments[0].len()], None, 1)
    }

    fn retract_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        let Some(frame) = &mut self.frame else {
            return internal_err!("rows were taken out of a frame that does not move");
        };
        let mut leaving = arguments[0].len();
        while let Some(batch) = frame.pop_front_if(|batch| batch[0].len() <= leaving) {
            leaving -= batch[0].len();
        }
        for column in frame.front_mut().into_iter().flatten() {
            *column = column.slice(leaving, column.len() - leaving);
        }
        let has_value = frame.iter().any(|batch| batch[0].null_count() < batch[0].len());
        if has_value && self.groups.states[0].take_back(arguments) {
            return Ok(());
        }
        let mut kept: Vec<Vec<ArrayRef>> =
            arguments.iter().map(|it| vec![it.slice(0, 0)]).collect();
        for batch in frame.drain(..) {
            kept.iter_mut().zip(batch).for_each(|(kept, column)| kept.push(column));
        }
        let places =
            |(part, values): (usize, &ArrayRef)| (0..values.len()).map(move |row| (part, row));
        let rows = Vec::from_iter(kept[0].iter().enumerate().flat_map(places));
        // `concat` would keep the buffers of all the long values that have ever been in the frame.
        let join = |parts: &Vec<ArrayRef>| {
            datafusion::arrow::compute::interleave(
                &Vec::from_iter(parts.iter().map(AsRef::as_ref)),
                &rows,
            )
        };
        self.groups = Groups::new(&self.groups.context, 1);
        self.update_batch(&kept.iter().map(join).collect::<Result<Vec<_>, _>>()?)
    }

    fn supports_retract_batch(&self) -> bool {
        self.frame.is_some()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.groups.merge_batch(states, &vec![0; states[0].len()], 1)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        ScalarValue::try_from_array(&self.groups.results(&self.groups.states)?, 0)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![ScalarValue::try_from_array(&self.groups.in_transit(&self.groups.states)?, 0)?])
    }

    fn size(&self) -> usize {
        self.groups.size()
    }
}
