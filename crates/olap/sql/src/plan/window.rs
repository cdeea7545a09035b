//! Calls of window functions.

use std::sync::Arc;

use datafusion::logical_expr::WindowFrame;
use types::PgType;

use super::{Direction, Op, Scalar, SortKey};
use crate::functions::aggregate::Aggregator;

#[derive(Clone, Debug, PartialEq)]
pub struct WindowCall {
    pub function: WindowFunction,
    pub partition_keys: usize,
    pub order: Vec<Direction>,
    /// So many of its last keys are not its own, but keep the order of a sorted subquery.
    pub inherited_keys: usize,
    pub frame: Frame,
}

impl WindowCall {
    /// How many of its last arguments are the keys of its partition and its order.
    pub fn keys(&self) -> usize {
        self.partition_keys + self.order.len()
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum WindowFunction {
    Aggregate(Aggregator),
    RowNumber,
    Rank,
    DenseRank,
    PercentRank,
    CumeDist,
    Ntile,
    Lag,
    Lead,
    NthValue,
    LastValue,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Frame {
    Native(WindowFrame),
    Own(OwnFrame),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct OwnFrame {
    /// Otherwise its steps are groups of peers.
    pub counts_rows: bool,
    pub edges: [Edge; 2],
    pub exclusion: Exclusion,
    /// How many keys it has. Each is bytes that sort in the window's order, the first the row's own.
    pub keys: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Edge {
    Unbounded,
    /// From the current row. Those before it are negative.
    Steps(i64),
    /// Where the frame's key of this number comes.
    Key(usize),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Exclusion {
    Nothing,
    CurrentRow,
    Group,
    Ties,
}

/// What a window function's rows are.
#[derive(Clone, Debug)]
pub struct Over {
    pub partition: Vec<Scalar>,
    pub order: Vec<SortKey>,
    /// Breaks the ties of `order`, but leaves them peers.
    pub inherited: Vec<SortKey>,
    pub frame: Frame,
    pub frame_keys: Vec<Scalar>,
}

impl Over {
    pub fn apply(&self, function: WindowFunction, mut args: Vec<Scalar>, ty: PgType) -> Scalar {
        use WindowFunction::*;
        let frame = if matches!(function, Aggregate(_) | NthValue | LastValue) {
            args.extend(self.frame_keys.iter().cloned());
            self.frame.clone()
        } else {
            Frame::Native(WindowFrame::new(None))
        };
        let counts_peers = matches!(function, Rank | DenseRank | PercentRank | CumeDist);
        let inherited = if counts_peers { &[] } else { &self.inherited[..] };
        let order = [&self.order, inherited].concat();
        args.extend(self.partition.iter().chain(order.iter().map(|sort| &sort.key)).cloned());
        let call = WindowCall {
            function,
            partition_keys: self.partition.len(),
            order: order.iter().map(|sort| sort.direction).collect(),
            inherited_keys: inherited.len(),
            frame,
        };
        Scalar::new(Op::Window(Arc::new(call)), args, ty)
    }

    pub fn whole(partition: Vec<Scalar>, order: Vec<SortKey>) -> Over {
        let frame = Frame::Native(WindowFrame::new(None));
        Over { partition, order, inherited: vec![], frame, frame_keys: vec![] }
    }

    pub fn row_number(partition: Vec<Scalar>, order: Vec<SortKey>) -> Scalar {
        Over::whole(partition, order).apply(WindowFunction::RowNumber, vec![], PgType::Int8)
    }
}
