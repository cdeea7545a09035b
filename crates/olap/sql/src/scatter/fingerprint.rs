//! A digest that two nodes' fragments share only if they give the same rows for the same tables.

use std::collections::HashMap;

use serde::Serialize;
use sha2::{Digest, Sha256};

use crate::Session;
use crate::functions::aggregate::Aggregator;
use crate::plan::{Column, Id, JoinKind, Node, Op, Rel, Scalar};

pub type Fingerprint = [u8; 32];

/// `None` if it has anything that is not known here.
pub fn fingerprint(rel: &Rel, Session { zone, collation, .. }: &Session) -> Option<Fingerprint> {
    let mut writer = Writer::default();
    writer.add((zone.name(), format!("{:?}", zone.style), collation))?;
    writer.rel(rel)?;
    Some(writer.digest.finalize().into())
}

#[derive(Default)]
struct Writer {
    digest: Sha256,
    /// In the order that they were met, since ids themselves are each process's own.
    numbers: HashMap<Id, usize>,
}

impl Writer {
    fn add(&mut self, value: impl Serialize) -> Option<()> {
        postcard::to_io(&value, &mut self.digest).ok().map(drop)
    }

    fn id(&mut self, id: Id) -> Option<()> {
        let next = self.numbers.len();
        let number = *self.numbers.entry(id).or_insert(next);
        self.add(("column", number))
    }

    fn columns(&mut self, columns: &[Column]) -> Option<()> {
        self.add(columns.len())?;
        columns.iter().try_for_each(|column| self.id(column.id).and(self.add(&column.ty)))
    }

    fn rel(&mut self, rel: &Rel) -> Option<()> {
        self.add(rel.inputs.len())?;
        rel.inputs.iter().try_for_each(|input| self.rel(input))?;
        self.columns(&rel.columns())?;
        match &rel.node {
            Node::Scan(scan) => {
                let (places, all): (Vec<_>, Vec<_>) =
                    scan.columns.iter().chain(&scan.unread).cloned().unzip();
                self.add(("scan", scan.storage.as_ref()?.replicated()?.identity(), places))?;
                self.columns(&all)?;
                self.scalars(scan.hints.iter())
            }
            Node::Values { rows, .. } => self.add(("values", rows)),
            Node::Project(_) => self.add("project"),
            Node::Filter(_) => self.add("filter"),
            Node::Barrier => self.add("barrier"),
            Node::Join { kind: JoinKind::Mark(_), .. } => self.add("mark"),
            Node::Join { kind, .. } => self.add(format!("{kind:?}")),
            Node::Aggregate { keys, .. } => self.add(("aggregate", keys.len())),
            Node::Unnest(_) => self.add("unnest"),
            Node::Sort(keys) => {
                self.add(format!("sort {:?}", Vec::from_iter(keys.iter().map(|it| it.direction))))
            }
            Node::Limit { skip, fetch } => self.add(("limit", skip, fetch)),
            Node::Union(_) => self.add("union"),
            Node::Attempt(_) => self.add("attempt"),
            _ => None,
        }?;
        self.scalars(rel.node.scalars().into_iter())
    }

    fn scalars<'a>(&mut self, mut all: impl ExactSizeIterator<Item = &'a Scalar>) -> Option<()> {
        quota::checkpoint();
        self.add(all.len())?;
        all.try_for_each(|Scalar { op, args, ty, .. }| {
            use Op::*;
            match op {
                Column(id) => self.id(*id),
                Constant(value) => self.add(("constant", value)),
                Call(callee) => self.add(("call", callee.name, format!("{:?}", callee.traits))),
                Aggregate(Aggregator::Fold(fold)) => self.add(("fold", fold.name)),
                Aggregate(_) | Relabel | Compare(_) | In | And | Or | Not | IsNull | Case => {
                    self.add(format!("{op:?}"))
                }
                _ => None,
            }?;
            self.add(ty)?;
            self.scalars(args.iter())
        })
    }
}
