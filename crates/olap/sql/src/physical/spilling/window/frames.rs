//! The rows that are in each row's frame.

use std::ops::Range;

use datafusion::arrow::array::AsArray;
use datafusion::common::Result;

use super::places::{Place, Runs};
use crate::physical::spilling::tape::{Cursor, Page, Tape};
use crate::physical::spilling::{Expr, evaluate};
use crate::plan::{Edge, Exclusion, Frame};

pub struct Frames {
    frame: Frame,
    keys: Vec<Expr>,
    /// The number of the current row's group of peers, in its partition.
    group: i64,
    bounds: [Bound; 2],
}

/// Where one edge of the last frame was.
struct Bound {
    row: usize,
    group: i64,
    /// Of the frame's first key.
    cursor: Cursor,
}

impl Frames {
    pub fn new(frame: Frame, keys: &[Expr]) -> Frames {
        let bound = |_| Bound { row: 0, group: 0, cursor: Cursor::new(&keys[..keys.len().min(1)]) };
        Frames { frame, keys: keys.to_vec(), group: 0, bounds: std::array::from_fn(bound) }
    }

    pub fn last(&self) -> Range<usize> {
        self.bounds[0].row..self.bounds[1].row
    }

    /// For the rows of the next page, before anything is excluded. A frame may end before it starts.
    pub async fn of(
        &mut self,
        places: &[Place],
        page: &Page,
        runs: &Runs,
        tape: &Tape,
    ) -> Result<Vec<Range<usize>>> {
        let (keys, mut frames) =
            (evaluate(&self.keys, &page.batch)?, Vec::with_capacity(places.len()));
        for Place { row, partition, peers } in places {
            self.group += i64::from(*row == peers.start);
            if *row == partition.start {
                self.group = 0;
                self.bounds.iter_mut().for_each(|bound| (bound.row, bound.group) = (*row, 0));
            }
            for side in 0..2 {
                let bound = &mut self.bounds[side];
                match self.frame.edges[side] {
                    Edge::Unbounded => bound.row = [partition.start, partition.end][side],
                    Edge::Steps(steps) if self.frame.counts_rows => {
                        let stepped = (row + side).saturating_add_signed(steps as isize);
                        bound.row = stepped.clamp(partition.start, partition.end);
                    }
                    Edge::Steps(0) => bound.row = [peers.start, peers.end][side],
                    Edge::Steps(steps) => {
                        let group = self.group + side as i64 + steps;
                        while bound.group < group && bound.row < partition.end {
                            bound.row = runs.next_start(bound.row + 1);
                            bound.group += 1;
                        }
                    }
                    // As in PostgreSQL a bound only advances, though adding months does not keep order.
                    Edge::Key(key) => {
                        let limit = keys[key].as_binary_view().value(row - page.rows.start);
                        bound.pass(limit, side == 1, partition.end, tape).await?;
                    }
                }
            }
            frames.push(self.last());
        }
        Ok(frames)
    }
}

impl Bound {
    async fn pass(&mut self, limit: &[u8], or_equal: bool, end: usize, tape: &Tape) -> Result<()> {
        while self.row < end {
            self.cursor.seek(tape, self.row).await?;
            let keys = self.cursor.columns[0].as_binary_view();
            let order = keys.value(self.row - self.cursor.rows.start).cmp(limit);
            if order.is_gt() || order.is_eq() && !or_equal {
                break;
            }
            self.row += 1;
        }
        Ok(())
    }
}

/// The rows before what is excluded, the current row if only its ties are, and the rows after.
/// None is empty.
pub fn pieces(
    exclusion: Exclusion,
    Place { row, peers, .. }: &Place,
    frame: &Range<usize>,
) -> impl DoubleEndedIterator<Item = Range<usize>> + use<> {
    let (excluded, kept) = match exclusion {
        Exclusion::Nothing => (frame.end..frame.end, 0..0),
        Exclusion::CurrentRow => (*row..row + 1, 0..0),
        Exclusion::Group => (peers.clone(), 0..0),
        Exclusion::Ties => (peers.clone(), *row..row + 1),
    };
    let within = |piece: Range<usize>| piece.start.max(frame.start)..piece.end.min(frame.end);
    let all = [within(0..excluded.start), within(kept), within(excluded.end..frame.end)];
    all.into_iter().filter(|piece| !piece.is_empty())
}
