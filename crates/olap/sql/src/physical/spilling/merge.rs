//! Merges sorted streams a batch at a time. Of rows that tie, those of an earlier stream come first.
//!
//! No row that is still to come goes before the least of the last rows at hand. So all rows up to that
//! one are sorted together, which for so few is faster than comparing them one by one.

use std::cmp::Ordering;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::compute::SortColumn;
use datafusion::common::Result;
use datafusion::physical_plan::ExecutionPlanProperties;
use datafusion::physical_plan::common::spawn_buffered;
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;
use futures::{StreamExt, TryStreamExt, stream};

use super::sort::Sort;
use super::{Batches, Room, order};

pub fn run(planned: &SortPreservingMergeExec, room: Room) -> Result<Batches> {
    let (input, mut streams) = (planned.input(), vec![]);
    for partition in 0..input.output_partitioning().partition_count() {
        streams.push(spawn_buffered(input.execute(partition, room.context.clone())?, 1).boxed());
    }
    let sort = Sort { schema: input.schema(), keys: planned.expr().clone(), room };
    Ok(merged(sort, streams, planned.fetch().unwrap_or(usize::MAX)))
}

pub fn merged(sort: Sort, streams: Vec<Batches>, wanted: usize) -> Batches {
    let none = RecordBatch::new_empty(sort.schema.clone());
    let input = |stream| Input { stream, batch: none.clone(), keys: vec![], next: 0 };
    let merge = Merge { inputs: streams.into_iter().map(input).collect(), sort, wanted };
    let next = |mut merge: Merge| async move {
        let batches = merge.next().await?;
        Result::<_>::Ok(batches.map(|batches| (batches, merge)))
    };
    stream::try_unfold(merge, next).try_flatten().boxed()
}

struct Merge {
    sort: Sort,
    inputs: Vec<Input>,
    wanted: usize,
}

struct Input {
    stream: Batches,
    batch: RecordBatch,
    keys: Vec<SortColumn>,
    next: usize,
}

impl Merge {
    async fn next(&mut self) -> Result<Option<Batches>> {
        for input in &mut self.inputs {
            while input.next == input.batch.num_rows() {
                let Some(batch) = input.stream.try_next().await? else { break };
                (input.keys, input.batch, input.next) = (self.sort.keys_of(&batch)?, batch, 0);
            }
        }
        self.inputs.retain(|input| input.next < input.batch.num_rows());
        if self.inputs.is_empty() || self.wanted == 0 {
            return Ok(None);
        }
        let pieces = self.take_due()?;
        let rows = pieces.iter().map(RecordBatch::num_rows).sum::<usize>().min(self.wanted);
        self.wanted -= rows;
        Ok(Some(match &pieces[..] {
            [only] => stream::iter([Ok(only.slice(0, rows))]).boxed(),
            _ => stream::iter(self.sort.sorted(pieces, rows)?).boxed(),
        }))
    }

    fn take_due(&mut self) -> Result<Vec<RecordBatch>> {
        let mut least = 0;
        for (number, input) in self.inputs.iter().enumerate() {
            if input.against_last_of(&self.inputs[least])?(input.batch.num_rows() - 1).is_lt() {
                least = number;
            }
        }
        let mut pieces = vec![];
        for number in 0..self.inputs.len() {
            let compare = self.inputs[number].against_last_of(&self.inputs[least])?;
            let input = &mut self.inputs[number];
            let (mut end, mut later) = (input.next, input.batch.num_rows());
            while end < later {
                let middle = end.midpoint(later);
                match compare(middle).then(number.cmp(&least)) {
                    Ordering::Greater => later = middle,
                    _ => end = middle + 1,
                }
            }
            pieces.extend(
                (end > input.next).then(|| input.batch.slice(input.next, end - input.next)),
            );
            input.next = end;
        }
        Ok(pieces)
    }
}

impl Input {
    fn against_last_of(&self, other: &Input) -> Result<impl Fn(usize) -> Ordering + use<>> {
        let (compare, last) =
            (order::comparator(&self.keys, &other.keys)?, other.batch.num_rows() - 1);
        Ok(move |row| compare(row, last))
    }
}
