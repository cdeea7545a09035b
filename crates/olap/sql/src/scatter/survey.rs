//! Finds which scans of a plan can be divided among nodes without changing its rows.
//!
//! A plan is *divisible* if its rows for a table are its rows for each part of that table, put end to
//! end. That holds where each row of the table is treated by itself, and whatever it meets on its
//! way is *replicated*: every node computes the same rows for it.

use std::sync::Arc;

use super::Path;
use crate::Session;
use crate::lower::Lowering;
use crate::plan::{JoinKind, Node, Op, Rel, Scalar};

pub struct Survey {
    pub inputs: Vec<Survey>,
    is_replicated: bool,
    /// By all its scans.
    pub read: Amount,
    pub division: Option<Division>,
}

#[derive(Clone, Default)]
pub struct Division {
    pub scans: Vec<Path>,
    pub read: Amount,
}

#[derive(Clone, Copy, Default)]
pub struct Amount {
    pub rows: usize,
    /// A row has one for each column that is read.
    pub values: usize,
}

impl std::iter::Sum for Amount {
    fn sum<I: Iterator<Item = Amount>>(all: I) -> Amount {
        all.fold(Amount::default(), |a, b| Amount {
            rows: a.rows + b.rows,
            values: a.values + b.values,
        })
    }
}

impl Division {
    /// As it is seen from the start of `way`.
    pub fn by_way_of(&self, way: &[usize]) -> Division {
        Division { scans: self.scans.iter().map(|it| [way, it].concat()).collect(), ..*self }
    }
}

impl Survey {
    pub fn of(rel: &Rel, session: &Arc<Session>) -> Survey {
        let inputs = Vec::from_iter(rel.inputs.iter().map(|input| Survey::of(input, session)));
        if let Node::Scan(scan) = &rel.node
            && scan.storage.as_ref().is_some_and(|storage| storage.replicated().is_some())
            && let Ok(rows) = Lowering::new(session.clone()).rows_to_read(scan)
        {
            let read = Amount { rows, values: rows * (scan.columns.len() + scan.hints.len()) };
            let division = Some(Division { scans: vec![vec![]], read });
            return Survey { inputs, is_replicated: true, read, division };
        }
        let scalars = rel.node.scalars();
        let depends_on_order = |op: &Op| matches!(op, Op::Aggregate(it) if it.depends_on_order());
        let varies = |it: &&Scalar| it.is_volatile() || it.has(depends_on_order);
        let is_replicated = is_deterministic(&rel.node)
            && !scalars.iter().any(varies)
            && inputs.iter().all(|input| input.is_replicated);
        let of = |input: usize| Some(inputs[input].division.as_ref()?.by_way_of(&[input]));
        let division = match &rel.node {
            _ if !is_replicated => None,
            Node::Project(_) | Node::Filter(_) | Node::Barrier | Node::Unnest(_) => of(0),
            Node::Join { kind: JoinKind::Inner, .. } => {
                (0..2).filter_map(of).max_by_key(|side| side.read.rows)
            }
            Node::Join { kind: JoinKind::Full, .. } => None,
            Node::Join { .. } => of(0),
            Node::Union(_) => (0..inputs.len()).map(of).collect::<Option<Vec<_>>>().map(|all| {
                let read = all.iter().map(|it| it.read).sum();
                Division { scans: all.into_iter().flat_map(|it| it.scans).collect(), read }
            }),
            _ => None,
        };
        let read = inputs.iter().map(|input| input.read).sum();
        Survey { inputs, is_replicated, read, division }
    }
}

/// Whether the same rows in any order give the same rows. A limit and a window may choose among ties.
fn is_deterministic(node: &Node) -> bool {
    use Node::*;
    matches!(
        node,
        Values { .. }
            | Project(_)
            | Filter(_)
            | Barrier
            | Join { .. }
            | Aggregate { .. }
            | Unnest(_)
            | Union(_)
            | Attempt(_)
    )
}
