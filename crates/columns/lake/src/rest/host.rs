//! What the catalog needs of the node that serves it.

use std::sync::Arc;

use base::Lsn;
use futures::future::BoxFuture;
use node::http::Peer;
use pgformat::relation::Oid;
use rows::catalog::{Role, Schema};
use rows::{Catalog, Database, Table};
use types::Result;

use crate::cut::Cut;
use crate::fresh::OwnRows;

pub trait Host: Send + Sync {
    /// Keeps the cut at a position for as long as another engine may take to read it.
    fn hold(&self, position: Lsn);

    /// Whether the cut at a position is known to be no longer kept.
    fn has_expired(&self, position: Lsn) -> BoxFuture<'_, bool>;

    /// Fails unless the cut is known to be of this cluster's history.
    fn vouch<'a>(&'a self, cut: &'a Cut) -> BoxFuture<'a, anyhow::Result<()>>;

    /// That very position, or else one that has every commit that was acknowledged before the call.
    /// It is [held](Host::hold).
    fn open(&self, position: Option<Lsn>) -> BoxFuture<'_, Result<Arc<dyn Moment>>>;

    /// A catalog that has every withdrawal of a right that was acknowledged before the call.
    fn present(&self) -> BoxFuture<'_, Result<Arc<Catalog>>>;

    fn log_in<'a>(
        &'a self,
        from: Peer,
        name: &'a str,
        password: &'a str,
    ) -> BoxFuture<'a, Result<Role>>;

    /// What the `present` grants give a role in a database as that was `then`. Fails unless it may connect from there.
    fn rights(
        &self,
        role: Oid,
        from: Peer,
        present: Arc<Catalog>,
        then: &Catalog,
        database: &Database,
    ) -> Result<Box<dyn Rights>>;
}

/// All tables at one position.
pub trait Moment: Send + Sync {
    fn position(&self) -> Lsn;

    fn catalog(&self) -> &Arc<Catalog>;

    /// The position is about to be opened again.
    fn keep(&self);

    /// For each of these tables, which have rows of their own.
    fn rows<'a>(&'a self, tables: &'a [Arc<Table>]) -> BoxFuture<'a, Result<Vec<OwnRows>>>;
}

pub trait Rights: Send + Sync {
    fn may_use(&self, schema: &Schema) -> bool;

    /// Fails unless the role may read every column of every row of the table, and by way of it these `members`.
    fn check(&self, table: &Table, members: &[&Arc<Table>]) -> Result<()>;

    /// If so, it may read dropped columns too.
    fn owns(&self, table: &Table) -> bool;
}
