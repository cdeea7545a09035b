//! The parts of imaging that decode values, as workers do them.

use std::sync::Arc;

use base::Lsn;
use bytes::Bytes;
use lake::{Digest, Extent, Forms, StoredRows};
use node::worker::{Job, Kind, Never, Node};
use pgformat::relation::BlockNumber;
use rows::{Column, Error, HeapAddress, Table, Tuples};
use serde::{Deserialize, Serialize};
use skeleton::{Image, Keys, Limits, Skeleton, Stripe};

pub fn all() -> [Kind; 3] {
    [Kind::of::<TakeApart>(), Kind::of::<TakeToastApart>(), Kind::of::<DigestRows>()]
}

#[derive(Serialize, Deserialize)]
pub struct TakeApart {
    pub table: Arc<Table>,
    pub at: Lsn,
    pub first_block: BlockNumber,
    pub pages: Bytes,
    pub forms: Forms,
    pub keys: Keys,
    pub limits: Limits,
}

impl TakeApart {
    pub fn stripe(&self) -> Stripe<'_> {
        let TakeApart { table, at, first_block, pages, .. } = self;
        Stripe { table, at: *at, first_block: *first_block, pages: pages.as_chunks().0 }
    }
}

impl Job for TakeApart {
    const NAME: &str = "image a table";
    type Output = Result<Image, Halt>;
    /// The visible rows from here on, which takes commit status and the TOAST relation.
    type Question = HeapAddress;
    type Answer = Result<Tuples, Halt>;

    fn run(self, node: &mut Node<Self>) -> Self::Output {
        let rows = &mut |first| Ok(node.ask(first)?);
        Ok(skeleton::take_apart(self.stripe(), rows, &self.forms, self.keys.clone(), self.limits)?)
    }
}

#[derive(Serialize, Deserialize)]
pub struct TakeToastApart {
    pub first_block: BlockNumber,
    pub pages: Bytes,
    /// Of the skeletons of the table's images.
    pub indexes: Vec<Extent>,
    pub key: String,
}

impl Job for TakeToastApart {
    const NAME: &str = "image a TOAST relation";
    type Output = Result<Image, Halt>;
    /// For bytes of the bucket.
    type Question = Vec<Extent>;
    type Answer = Result<Vec<Bytes>, String>;

    fn run(self, node: &mut Node<Self>) -> Self::Output {
        let fetch =
            &mut |extents: &[Extent]| node.ask(extents.to_vec()).map_err(anyhow::Error::msg);
        let parse = |(index, bytes): (&Extent, Bytes)| Ok(Skeleton::parse(index, &bytes)?);
        let heaps =
            fetch(&self.indexes).and_then(|it| self.indexes.iter().zip(it).map(parse).collect());
        let heaps: Vec<_> = heaps.map_err(Error::Source)?;
        let (pages, heaps) = (self.pages.as_chunks().0, Vec::from_iter(&heaps));
        Ok(skeleton::take_apart_toast(self.first_block, pages, &heaps, fetch, self.key)?)
    }
}

#[derive(Serialize, Deserialize)]
pub struct DigestRows {
    pub rows: StoredRows,
    pub columns: Arc<[Column]>,
}

impl Job for DigestRows {
    const NAME: &str = "digest";
    type Output = Result<Digest, String>;
    type Question = Never;
    type Answer = ();

    fn run(self, _: &mut Node<Self>) -> Self::Output {
        self.rows.digest(&self.columns).map_err(|error| format!("{error:#}"))
    }
}

/// A [`rows::Error`] on its way between processes.
#[derive(Serialize, Deserialize)]
pub enum Halt {
    Unavailable(String),
    Unreadable(String),
}

impl From<Error> for Halt {
    fn from(error: Error) -> Halt {
        match error {
            Error::Source(error) => Halt::Unavailable(format!("{error:#}")),
            Error::Unreadable(why) => Halt::Unreadable(why),
        }
    }
}

impl From<Halt> for Error {
    fn from(halt: Halt) -> Error {
        match halt {
            Halt::Unavailable(why) => Error::Source(anyhow::Error::msg(why)),
            Halt::Unreadable(why) => Error::Unreadable(why),
        }
    }
}
