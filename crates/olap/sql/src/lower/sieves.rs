//! Carries a join's sieve down its streamed side, to the scans that its key comes from.
//!
//! Whatever rows are dropped there, only rows are changed or lost above that the join would drop.

use std::sync::Arc;

use crate::Sieve;
use crate::functions::cast::unwidened;
use crate::plan::{Column, Comparison, Id, JoinKind, Named, Node, Op, Rel, Scalar};

#[derive(Clone)]
pub struct Sifting {
    pub column: Id,
    pub sieve: Arc<Sieve>,
    /// Something on the way up may fail. A sieve may drop only some of a key's rows, so it must not
    /// then make a row that never was, such as a group with half of its sum.
    is_fragile: bool,
}

impl Sifting {
    /// `None` unless the key is a column, or an integer column made wider.
    pub fn new(key: &Scalar, sieve: Arc<Sieve>, is_fragile: bool) -> Option<Sifting> {
        let Op::Column(column) = unwidened(key).op else { return None };
        Some(Sifting { column, sieve, is_fragile })
    }
}

/// A sieve for each integer, date or timestamp among `streamed` that a join's conditions read.
pub fn for_bounds(
    conditions: &[Scalar],
    streamed: &[Column],
    siftings: &mut Vec<Sifting>,
) -> Vec<(Column, Arc<Sieve>)> {
    if conditions.iter().any(Scalar::is_volatile) {
        return vec![];
    }
    let is_fragile = conditions.iter().any(Scalar::may_fail);
    let is_bounded = |column: &&Column| {
        column.ty.arrow().is_signed_integer()
            && conditions.iter().any(|it| it.reads_any(std::slice::from_ref(column)))
    };
    let with_sieve = |column: &Column| {
        let sieve = Arc::<Sieve>::default();
        siftings.push(Sifting { column: column.id, sieve: sieve.clone(), is_fragile });
        (column.clone(), sieve)
    };
    streamed.iter().filter(is_bounded).map(with_sieve).collect()
}

/// What the siftings of `rel`'s rows become for one of its inputs.
pub fn below(rel: &Rel, input: usize, siftings: &[Sifting]) -> Vec<Sifting> {
    if siftings.is_empty() || rel.node.scalars().into_iter().any(Scalar::is_volatile) {
        return vec![];
    }
    let may_fail = rel.node.scalars().into_iter().any(Scalar::may_fail);
    let own = rel.inputs[input].columns();
    let lower = |Sifting { column, sieve, is_fragile }: &Sifting| {
        let same = || own.iter().find(|it| it.id == *column).map(|it| it.scalar());
        let defined =
            |list: &[Named]| Some(list.iter().find(|it| it.column.id == *column)?.value.clone());
        let key = match &rel.node {
            Node::Filter(_) | Node::Barrier | Node::Unnest(_) => same(),
            Node::Project(outputs) => defined(outputs),
            Node::Aggregate { keys, .. } if !is_fragile => defined(keys),
            Node::Union(all) => Some(own[all.iter().position(|it| it.id == *column)?].scalar()),
            Node::Join { kind, conditions } => {
                let equated = || {
                    let equal =
                        conditions.iter().filter(|it| it.op == Op::Compare(Comparison::Equal));
                    let mut pairs =
                        equal.flat_map(|it| [[0, 1], [1, 0]].map(|at| at.map(|at| &it.args[at])));
                    let is_it =
                        |[a, b]: &[&Scalar; 2]| a.op == Op::Column(*column) && b.reads_only(&own);
                    pairs.find(is_it).map(|[_, other]| other.clone())
                };
                match kind {
                    JoinKind::Inner => same().or_else(equated),
                    JoinKind::Full => None,
                    _ if input == 0 => same(),
                    _ => equated().filter(|_| !is_fragile && same().is_none()),
                }
            }
            _ => None,
        };
        Sifting::new(&key?, sieve.clone(), *is_fragile || may_fail)
    };
    siftings.iter().filter_map(lower).collect()
}
