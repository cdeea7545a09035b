//! One query on several nodes.
//!
//! A *fragment* is a part of a plan whose rows can be computed for each [`Share`] of one large table
//! and then put together. No plan travels. Another node is sent the statement and the estimates that
//! it was planned by, plans it again, and helps only if it arrives at the very same fragment.

mod choice;
mod fingerprint;
mod fragment;
mod share;
mod survey;

use std::fmt::Debug;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::execution::SessionState;
use futures::stream::BoxStream;
use serde::{Deserialize, Serialize};
use types::{Error, PgType, Result, Value};

use crate::plan::{Node, Optimized, Rel};
use crate::{Catalog, Estimates, Plan, Query, Resolved, Session, Storage};
use fingerprint::{Fingerprint, fingerprint};
pub use fragment::Fragment;
pub use share::Share;

/// The way to a node of a plan: which input to take at each step.
type Path = Vec<usize>;

/// What lets a statement use other nodes.
pub struct Scatter {
    /// The share of the node that has the session. If it is by page, every fragment is scattered
    /// that can be, whatever that costs.
    pub own: Share,
    /// How many a query gets on each node.
    pub threads: usize,
    pub helpers: Arc<dyn Helpers>,
}

/// The other nodes, at the statement's position and under its role.
pub trait Helpers: Debug + Send + Sync {
    /// The rows of a share, from its node. Unless they are all there, the stream ends with an error
    /// or never ends.
    fn ask(&self, errand: Arc<Errand>, share: Share) -> BoxStream<'static, Result<RecordBatch>>;

    /// This node's own, for a share that it takes back.
    fn planner(&self, threads: usize) -> &SessionState;

    /// Hears that a share was computed here after all.
    fn note_taken_back(&self);
}

/// All that another node needs to find a fragment, apart from the session and the position.
#[derive(Debug, Serialize, Deserialize)]
pub struct Errand {
    origin: Arc<Origin>,
    /// Among the statement's plans, of which the shared ones come first.
    plan: usize,
    path: Path,
    /// From there to the scans that are divided.
    divided: Vec<Path>,
    fingerprint: Fingerprint,
}

/// What a statement's plans were made from.
#[derive(Debug, Serialize, Deserialize)]
struct Origin {
    query: Vec<u8>,
    parameters: Vec<(PgType, Value)>,
    /// Of each of [`storages`]. They differ between nodes that stand on different cuts.
    estimates: Vec<Estimates>,
}

/// The rows of a fragment for all shares. Its input gives those of this node's own.
#[derive(Debug)]
pub struct Gathering {
    pub fragment: Fragment,
    pub errand: Arc<Errand>,
    pub own: Share,
    pub helpers: Arc<dyn Helpers>,
    /// About how many each node reads.
    pub rows_read: usize,
}

impl Errand {
    pub fn resolve(&self, catalog: &dyn Catalog, session: &Arc<Session>) -> Result<Resolved> {
        Query::decode(&self.origin.query)?.resolve(catalog, session, &self.origin.parameters)
    }

    /// The rows may be used only if `running` [has not been consulted](Session::was_consulted) by
    /// their end. It is a copy of `planning`, for the kernels.
    pub fn plan(
        &self,
        resolved: Resolved,
        share: &Share,
        planning: &Session,
        running: &Arc<Session>,
    ) -> Result<Plan> {
        let differs = || Error::internal("this node has made another plan of the statement");
        let rel = resolved.into_rel();
        let own = storages(&rel);
        let own = own.iter().filter_map(|storage| storage.replicated());
        own.zip(&self.origin.estimates).for_each(|(own, given)| own.estimates().adopt(given));
        let mut optimized = crate::plan::bounds::enforced(|| rel.optimize(planning))?;
        let found = optimized.plans().nth(self.plan).and_then(|plan| plan.at(&self.path));
        let same = found.filter(|it| fingerprint(it, planning) == Some(self.fingerprint));
        let (fragment, _) = Fragment::of(same.ok_or_else(differs)?, &self.divided);
        fragment.plan(share, running)
    }
}

impl Scatter {
    /// Improves a plan, and scatters those parts of it that gain by that.
    pub(crate) fn optimize(
        &self,
        rel: Rel,
        (query, parameters): (Query, Vec<(PgType, Value)>),
        session: &Arc<Session>,
    ) -> Result<Optimized> {
        let storages = storages(&rel);
        let mut optimized = rel.optimize(session)?;
        if !self.may_gain(storages.iter().map(|storage| storage.rows()).sum()) {
            return Ok(optimized);
        }
        let origin = std::cell::LazyCell::new(|| {
            let replicated = storages.iter().filter_map(|storage| storage.replicated());
            let estimates = replicated.map(|it| it.estimates().clone()).collect();
            Some(Arc::new(Origin { query: query.encode()?, parameters, estimates }))
        });
        for (plan, rel) in optimized.plans().enumerate() {
            for choice::Chosen { path, divided, rows_read } in self.choose(rel, session) {
                let Some((rel, origin)) = rel.at(&path).zip(origin.clone()) else { continue };
                let Some(fingerprint) = fingerprint(rel, session) else { continue };
                let (fragment, merge) = Fragment::of(rel, &divided);
                let errand = Errand { origin, plan, path, divided, fingerprint }.into();
                let (own, helpers) = (self.own.clone(), self.helpers.clone());
                let input = fragment.for_share(&own)?;
                let gathering = Gathering { fragment, errand, own, helpers, rows_read };
                let gathered = Node::Gather(gathering.into()).over([input]);
                *rel = merge.into_iter().fold(gathered, |input, node| node.over([input]));
            }
        }
        Ok(optimized)
    }
}

/// Those of a plan that has only been bound, which every node lists in the same order.
fn storages(rel: &Rel) -> Vec<Arc<dyn Storage>> {
    match &rel.node {
        Node::Scan(scan) => Vec::from_iter(scan.storage.clone()),
        _ => rel.inputs.iter().flat_map(storages).collect(),
    }
}

impl Rel {
    fn at(&mut self, path: &[usize]) -> Option<&mut Rel> {
        path.iter().try_fold(self, |rel, input| rel.inputs.get_mut(*input))
    }
}
