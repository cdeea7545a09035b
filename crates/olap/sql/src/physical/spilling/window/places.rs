//! Where partitions and groups of peers begin and end.

use std::collections::VecDeque;
use std::ops::Range;

use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::arrow::compute::kernels::cmp::distinct;
use datafusion::common::Result;

use crate::physical::spilling::{Expr, evaluate};

const WORD_ROWS: usize = u64::BITS as usize;

/// A range that has not ended reaches as far as the rows that have arrived.
pub struct Place {
    pub row: usize,
    pub partition: Range<usize>,
    pub peers: Range<usize>,
}

impl Place {
    /// Of the rows that both have last visited, but of at most so many peers.
    pub fn all(
        rows: &Range<usize>,
        partitions: &Runs,
        peers: &Runs,
        peers_max: usize,
    ) -> Vec<Place> {
        let (mut places, mut number) = (Vec::with_capacity(rows.len().min(peers_max)), 0);
        for peers in &peers.visited {
            number += usize::from(peers.start == partitions.visited[number].end);
            let partition = &partitions.visited[number];
            let place = |row| Place { row, partition: partition.clone(), peers: peers.clone() };
            let own = peers.start.max(rows.start)..peers.end.min(rows.end);
            places.extend(own.take(peers_max).map(place));
        }
        places
    }
}

/// The runs of rows that agree in some keys.
#[derive(Default)]
pub struct Runs {
    keys: Vec<Expr>,
    last_keys: Vec<ArrayRef>,
    /// A bit for each row, which is set if its keys differ from those of the row before.
    starts: VecDeque<u64>,
    forgotten_words: usize,
    rows: usize,
    pub last_start: usize,
    /// Those that have a row on the current page.
    visited: Vec<Range<usize>>,
}

impl Runs {
    pub fn new(keys: &[Expr]) -> Runs {
        Runs { keys: keys.to_vec(), ..Runs::default() }
    }

    pub fn push(&mut self, batch: &RecordBatch) -> Result<()> {
        let (columns, pairs) = (evaluate(&self.keys, batch)?, batch.num_rows() - 1);
        for (column, last) in columns.iter().zip(std::mem::take(&mut self.last_keys)) {
            if distinct(&column.slice(0, 1), &last)?.value(0) {
                self.mark(self.rows);
            }
        }
        for column in columns {
            let differs = distinct(&column.slice(0, pairs), &column.slice(1, pairs))?;
            differs.values().set_indices().for_each(|pair| self.mark(self.rows + pair + 1));
            self.last_keys.push(column.slice(pairs, 1));
        }
        self.rows += batch.num_rows();
        Ok(())
    }

    fn mark(&mut self, row: usize) {
        let word = row / WORD_ROWS - self.forgotten_words;
        if word >= self.starts.len() {
            self.starts.resize(word + 1, 0);
        }
        self.starts[word] |= 1 << (row % WORD_ROWS);
        self.last_start = self.last_start.max(row);
    }

    /// The first start at or after `row`, or else the end of the rows.
    pub fn next_start(&self, mut row: usize) -> usize {
        while let Some(word) = self.starts.get(row / WORD_ROWS - self.forgotten_words) {
            match word >> (row % WORD_ROWS) {
                0 => row = (row + 1).next_multiple_of(WORD_ROWS),
                later => return row + later.trailing_zeros() as usize,
            }
        }
        self.rows
    }

    /// Goes on to the next page.
    pub fn visit(&mut self, rows: Range<usize>) {
        let mut run = self.visited.pop().unwrap_or_default();
        run.end = self.next_start(run.end);
        self.visited.clear();
        self.visited.extend((run.end > rows.start).then(|| run.clone()));
        while run.end < rows.end {
            run = run.end..self.next_start(run.end + 1);
            self.visited.push(run.clone());
        }
    }

    pub fn forget_before(&mut self, row: usize) {
        let words = (row / WORD_ROWS).saturating_sub(self.forgotten_words);
        self.starts.drain(..words.min(self.starts.len()));
        self.forgotten_words += words;
    }
}
