//! Takes each shared plan out of the tree, so that it is improved once, for all its readers: it
//! keeps the rows that pass any reader's filter, and the columns that any reader wants.

use std::collections::HashSet;

use super::estimate::{Source, with_sources};
use super::{Column, Id, Named, Node, Rel, Scalar, estimate_rows, filters, prune, whole_groups};
use crate::Session;

#[derive(Clone, Debug)]
pub struct Reader {
    pub id: Id,
    pub columns: Vec<(Column, Option<Source>)>,
    pub rows: f64,
}

pub struct Optimized {
    pub rel: Rel,
    /// Each reads only those before it.
    pub shared: Vec<(Id, Rel)>,
}

impl Optimized {
    pub fn plans(&mut self) -> impl Iterator<Item = &mut Rel> {
        self.shared.iter_mut().map(|(_, plan)| plan).chain([&mut self.rel])
    }
}

pub fn optimize(mut rel: Rel, session: &Session) -> Optimized {
    let mut taken = vec![];
    take_out(&mut rel, &mut taken, session);
    let wanted = rel.columns().iter().map(|column| column.id).collect();
    let rel = prune::keep(filters::push(rel, vec![], session), &wanted);
    let mut shared: Vec<(Id, Rel)> = vec![];
    for (Reader { id, .. }, mut plan) in taken.into_iter().rev() {
        let (mut tests, mut wanted) = (vec![], HashSet::new());
        for user in shared.iter().map(|(_, plan)| plan).chain([&rel]) {
            find_needs(user, id, &[], &mut tests, &mut wanted);
        }
        if tests.is_empty() {
            continue;
        }
        if tests.iter().all(|test| !test.args.is_empty()) {
            plan = filters::push(plan, vec![Scalar::or(tests)], session);
        }
        let kept = plan.columns().into_iter().filter(|column| wanted.contains(&column.id));
        plan = plan.project(kept.map(|column| Named::kept(&column)).collect());
        shared.push((id, prune::keep(plan, &wanted)));
    }
    shared.reverse();
    let mut optimized = Optimized { rel, shared };
    optimized.plans().for_each(whole_groups::rewrite);
    optimized
}

fn take_out(rel: &mut Rel, taken: &mut Vec<(Reader, Rel)>, session: &Session) {
    let Node::Shared(id) = rel.node else {
        return rel.inputs.iter_mut().for_each(|input| take_out(input, taken, session));
    };
    let place = taken.iter().position(|(reader, _)| reader.id == id).unwrap_or_else(|| {
        let mut plan = rel.inputs.remove(0);
        take_out(&mut plan, taken, session);
        // Joins may change the order of the columns, which a union above goes by.
        let outputs = plan.columns().iter().map(Named::kept).collect();
        let plan = filters::push(plan, vec![], session).project(outputs);
        taken.push((Reader { id, columns: with_sources(&plan), rows: estimate_rows(&plan) }, plan));
        taken.len() - 1
    });
    *rel = Node::Reader(taken[place].0.clone()).over([]);
}

/// Adds, for each reader, the `AND` of those conditions right above it that cannot fail.
fn find_needs(
    rel: &Rel,
    id: Id,
    above: &[Scalar],
    tests: &mut Vec<Scalar>,
    wanted: &mut HashSet<Id>,
) {
    let own = match &rel.node {
        Node::Reader(reader) if reader.id == id => {
            let safe = above.iter().filter(|it| !it.may_fail() && !it.is_volatile());
            tests.push(Scalar::and(safe.cloned().collect()));
            return wanted.extend(reader.columns.iter().map(|(column, _)| column.id));
        }
        Node::Filter(conditions) => &conditions[..],
        _ => &[],
    };
    rel.inputs.iter().for_each(|input| find_needs(input, id, own, tests, wanted));
}
