//! Takes a plan apart into what each node does with its share, and what puts their rows together.

use std::sync::Arc;

use types::{Error, PgType, Result};

use super::{Path, Share};
use crate::functions::aggregate::Aggregator;
use crate::functions::folds::{AnyFold, Phase};
use crate::plan::{Named, Node, Op, Optimized, Rel, bounds};
use crate::{Plan, Session};

#[derive(Debug)]
pub struct Fragment {
    /// Of whole tables.
    pub(super) rel: Rel,
    divided: Vec<Path>,
}

/// How many operators at the top of `rel` can be applied to each share, and then again to the results.
pub(super) fn reducing_operators(rel: &Rel) -> usize {
    match (&rel.node, rel.inputs.first().map(|input| &input.node)) {
        (Node::Aggregate { .. }, _) => 1,
        (Node::Limit { fetch: Some(_), .. }, Some(Node::Sort(_))) => 2,
        _ => 0,
    }
}

impl Fragment {
    /// Also gives the operators, lowest first, that make `rel`'s rows of those of all shares.
    pub(super) fn of(rel: &Rel, divided: &[Path]) -> (Fragment, Vec<Node>) {
        let (mut rel, mut last) = (rel.clone(), rel.node.clone());
        let merge = match (&mut rel.node, &mut last) {
            (
                Node::Aggregate { keys: own_keys, aggregates: parts },
                Node::Aggregate { keys, aggregates },
            ) => {
                for (own, key) in own_keys.iter_mut().zip(keys) {
                    *own = Named::fresh(own.value.clone());
                    key.value = own.column.scalar();
                }
                parts.iter_mut().zip(aggregates).for_each(|(part, whole)| in_two(part, whole));
                vec![last]
            }
            (Node::Limit { skip, fetch: Some(fetch) }, _) => {
                *fetch = fetch.saturating_add(std::mem::take(skip)).min(i64::MAX as usize);
                vec![rel.inputs[0].node.clone(), last]
            }
            _ => vec![],
        };
        (Fragment { rel, divided: divided.to_vec() }, merge)
    }

    pub(super) fn for_share(&self, share: &Share) -> Result<Rel> {
        let mut rel = self.rel.clone();
        let narrow = |path: &Path| {
            let Node::Scan(scan) = &mut rel.at(path)?.node else { return None };
            let part = scan.storage.as_ref()?.replicated()?.share(share);
            (scan.source, scan.storage) = (part.rows, part.storage);
            Some(())
        };
        let is_divided = self.divided.iter().try_for_each(narrow).is_some();
        is_divided.then_some(rel).ok_or_else(|| Error::internal("a scan cannot be divided"))
    }

    pub fn plan(&self, share: &Share, session: &Arc<Session>) -> Result<Plan> {
        bounds::enforced(|| {
            let rel = self.for_share(share)?;
            // A join gives its columns in an order of its own.
            let outputs = rel.columns().iter().map(Named::kept).collect();
            Plan::of(Optimized { rel: rel.project(outputs), shared: vec![] }, vec![], session)
        })
    }
}

/// Makes two copies of an aggregate into one of a share's rows, and one of the results of that.
fn in_two(part: &mut Named, whole: &mut Named) {
    let Op::Aggregate(own) = part.value.op else { unreachable!("it is not an aggregate") };
    let (first, ty, last) = match (own.of_parts(), own) {
        (Some(last), _) => (own, whole.value.ty.clone(), last),
        (None, Aggregator::Fold(fold)) => {
            let [first, last] = [Phase::ToStates, Phase::FromStates]
                .map(|phase| Aggregator::Fold(AnyFold { phase, ..fold }));
            (first, PgType::Bytea, last)
        }
        _ => unreachable!("{own:?} was left in a plan"),
    };
    *part = Named::fresh(first.of(std::mem::take(&mut part.value.args), ty));
    whole.value = last.of(vec![part.column.scalar()], whole.value.ty.clone());
}
