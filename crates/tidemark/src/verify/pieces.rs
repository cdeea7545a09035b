//! Divides a table into runs of stripes, which are compared side by side.

use std::sync::{Arc, Mutex};

use anyhow::Result;
use pageclient::STRIPE_BLOCKS;

use super::compare::Verdict;

/// Each piece reads a little of every file of scattered updates, so their number must not follow the size.
const PIECES_MAX: u32 = 1024;

pub struct Piece {
    /// The same statement for both sides.
    pub copy: String,
    pub blocks: u32,
    table: Arc<Whole>,
}

struct Whole {
    title: String,
    outcome: Mutex<Result<Verdict>>,
}

impl Piece {
    /// `select` reads the whole table.
    pub fn all(title: String, select: &str, blocks: u32) -> Vec<Piece> {
        let table = Arc::new(Whole { title, outcome: Mutex::new(Ok(Verdict::default())) });
        let piece = |(condition, blocks)| Piece {
            copy: format!("COPY ({select}{condition}) TO STDOUT"),
            blocks,
            table: table.clone(),
        };
        conditions(blocks).map(piece).collect()
    }

    /// Another piece of the table could not be compared.
    pub fn is_in_vain(&self) -> bool {
        self.table.outcome.lock().expect("nothing has panicked").is_err()
    }

    /// The last one to end gives the table's title and outcome. A difference outweighs a later failure.
    pub fn end(self, outcome: Result<Verdict>) -> Option<(String, Result<Verdict>)> {
        match (&mut *self.table.outcome.lock().expect("nothing has panicked"), outcome) {
            (Ok(all), Ok(own)) => all.add(own),
            (all @ Ok(Verdict { differs: false, .. }), failure) => *all = failure,
            _ => {}
        }
        let Whole { title, outcome } = Arc::into_inner(self.table)?;
        Some((title, outcome.into_inner().expect("nothing has panicked")))
    }
}

/// Each with its number of blocks. The last has no end, so a row from beyond the table is found too.
fn conditions(blocks: u32) -> impl Iterator<Item = (String, u32)> {
    let step = blocks.div_ceil(PIECES_MAX).max(1).next_multiple_of(STRIPE_BLOCKS);
    (0..blocks.max(1)).step_by(step as usize).map(move |start| {
        let condition = match (start, blocks - start > step) {
            (0, false) => String::new(),
            (_, false) => format!(" WHERE ctid >= '({start},0)'"),
            (_, true) => format!(" WHERE ctid >= '({start},0)' AND ctid < '({},0)'", start + step),
        };
        (condition, step.min(blocks - start))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_cover_a_table_of_any_size() {
        for (blocks, count) in
            [(0, 1), (STRIPE_BLOCKS, 1), (STRIPE_BLOCKS + 1, 2), (u32::MAX, 1024)]
        {
            let all = Vec::from_iter(conditions(blocks));
            assert_eq!((all.len(), all.iter().map(|it| it.1).sum()), (count, blocks));
            assert!(!all[count - 1].0.contains('<'));
        }
    }
}
