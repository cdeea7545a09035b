//! Signed paths. Each says what it stands for, whom it was given to, and until when, so the node keeps no list of them.

use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use node::{ClusterConfig, Secret};
use pgformat::relation::Oid;
use rows::TableId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

use super::draft::Share;
use super::fingerprint;
use crate::cut::Stamp;
use crate::extent::{Blob, Extent};
use crate::iceberg::Warehouse;

const SIGNATURE_DIGITS: usize = 32;

/// The same on every node of a cluster, until it is restored.
#[derive(Clone)]
pub struct Signer(Secret);

impl Signer {
    /// What is signed for one purpose is no good for another. A purpose names the version of its form.
    pub fn new(cluster: &ClusterConfig, purpose: &str) -> Signer {
        Signer(cluster.secret.derive(&format!("{purpose} in epoch {}", cluster.epoch.0)))
    }

    /// It needs no escaping in a URL.
    pub fn sign(&self, value: &impl Serialize) -> String {
        let text = BASE64.encode(postcard::to_stdvec(value).expect("writing into memory"));
        format!("{text}.{}", self.mark(&text))
    }

    pub fn open<T: DeserializeOwned>(&self, signed: &str) -> Option<T> {
        let (text, signature) = signed.split_once('.')?;
        bool::from(signature.as_bytes().ct_eq(self.mark(text).as_bytes())).then_some(())?;
        postcard::from_bytes(&BASE64.decode(text).ok()?).ok()
    }

    /// Stands for a text, and is no clue to it.
    pub fn mark(&self, text: &str) -> String {
        self.0.derive(text).reveal()[..SIGNATURE_DIGITS].to_owned()
    }
}

/// A role, for as long as it keeps the password that it has logged in with.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Login {
    pub role: Oid,
    pub password: u64,
}

/// The right to read one table's files.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Grant {
    /// `None` for the bearer of the catalog's own token.
    pub login: Option<Login>,
    pub table: TableId,
    /// See [`rows::catalog::Access::created_by`].
    pub created_by: Option<u32>,
    /// The table, or the partition or heir that the file is of.
    pub member: Oid,
    /// Whether the file may have columns that the table does not show, as its owner's may.
    pub may_show_more: bool,
    /// The number of the table's last column, and what stands for the numbers of them all.
    columns: (i16, u64),
    pub until: Stamp,
}

impl Grant {
    /// It lasts for up to a quarter longer. So a file keeps its path for a while, and caches can serve it.
    pub fn new(login: Option<Login>, table: &rows::Table, lifetime: Duration) -> Grant {
        let lifetime_ms = u64::try_from(lifetime.as_millis()).unwrap_or(u64::MAX).min(1 << 60);
        let until =
            (Stamp::ago(Duration::ZERO).0 + lifetime_ms).next_multiple_of(lifetime_ms / 4 + 1);
        Grant {
            login,
            table: table.id,
            created_by: table.access.created_by,
            member: table.id.oid,
            may_show_more: false,
            columns: columns_of(table),
            until: Stamp(until),
        }
    }

    /// For files that have the columns of the same table at another position.
    pub fn for_columns_of(self, table: &rows::Table) -> Grant {
        Grant { columns: columns_of(table), ..self }
    }

    /// Whether the file may have a column that the table does not have `now`.
    pub fn shows_more_than(&self, now: &rows::Table) -> bool {
        self.may_show_more || self.columns.1 != columns_up_to(self.columns.0, now)
    }
}

fn columns_of(table: &rows::Table) -> (i16, u64) {
    let last = table.columns.last().map_or(0, |column| column.number);
    (last, columns_up_to(last, table))
}

fn columns_up_to(last: i16, table: &rows::Table) -> u64 {
    let numbers = table.columns.iter().map(|column| column.number);
    fingerprint(&Vec::from_iter(numbers.filter(|number| *number <= last))) as u64
}

#[derive(Serialize, Deserialize)]
pub enum Object {
    /// A data file in the bucket.
    Stored(Extent),
    /// A file on the shelf.
    Made(Extent),
    /// A deletion vector, by where its recipe is on the shelf.
    Vector(Blob),
    /// The snapshot of whichever span of time the path's last part names. It agrees with what the
    /// reader was `told` of the table, which is on the shelf, or fails.
    Timed { session: u64, told: Extent },
}

/// Those of one reader's snapshot of one table.
#[derive(Clone)]
pub struct Paths {
    pub signer: Signer,
    pub grant: Grant,
    pub warehouse: Warehouse,
}

impl Paths {
    /// Below the warehouse. Only the `name` is not signed.
    pub fn key(&self, object: Object, name: &str) -> String {
        format!("{}/{name}", self.signer.sign(&(self.grant, object)))
    }

    pub fn of_share(&self, share: &Share) -> Paths {
        let (member, may_show_more) = (share.member.oid, share.may_show_more);
        Paths { grant: Grant { member, may_show_more, ..self.grant }, ..self.clone() }
    }
}
