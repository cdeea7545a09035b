//! Calls of window functions.

use std::sync::Arc;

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
    /// Its values are only sorted by, so it may just as well number fewer rows.
    pub only_orders: bool,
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

impl WindowFunction {
    pub fn counts_peers(self) -> bool {
        matches!(self, Self::Rank | Self::DenseRank | Self::PercentRank | Self::CumeDist)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Frame {
    /// Otherwise its steps are groups of peers.
    pub counts_rows: bool,
    pub edges: [Edge; 2],
    pub exclusion: Exclusion,
    /// How many keys its `RANGE` offsets need. Each is bytes that sort in the window's order, the first the row's own.
    pub keys: usize,
}

impl Frame {
    pub const WHOLE: Frame = Frame {
        counts_rows: true,
        edges: [Edge::Unbounded; 2],
        exclusion: Exclusion::Nothing,
        keys: 0,
    };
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
            self.frame
        } else {
            Frame::WHOLE
        };
        let inherited = if function.counts_peers() { &[] } else { &self.inherited[..] };
        let order = [&self.order, inherited].concat();
        args.extend(self.partition.iter().chain(order.iter().map(|sort| &sort.key)).cloned());
        let call = WindowCall {
            function,
            partition_keys: self.partition.len(),
            order: order.iter().map(|sort| sort.direction).collect(),
            inherited_keys: inherited.len(),
            frame,
            only_orders: false,
        };
        Scalar::new(Op::Window(Arc::new(call)), args, ty)
    }

    pub fn whole(partition: Vec<Scalar>, order: Vec<SortKey>) -> Over {
        Over { partition, order, inherited: vec![], frame: Frame::WHOLE, frame_keys: vec![] }
    }

    /// A key that keeps rows in the order in which they come.
    pub fn arrival() -> Scalar {
        let mut number = Over::row_number(vec![], vec![]);
        if let Op::Window(call) = &mut number.op {
            Arc::make_mut(call).only_orders = true;
        }
        number
    }

    pub fn row_number(partition: Vec<Scalar>, order: Vec<SortKey>) -> Scalar {
        Over::whole(partition, order).apply(WindowFunction::RowNumber, vec![], PgType::Int8)
    }
}
