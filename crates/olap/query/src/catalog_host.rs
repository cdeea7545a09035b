//! What the Iceberg catalog needs of the query node that serves it: positions, their rows, and roles' rights.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use base::Lsn;
use futures::FutureExt;
use futures::future::BoxFuture;
use lake::rest::{self, Moment};
use lake::{Born, Cut, OwnRows};
use node::ClusterConfig;
use node::hba::Login;
use node::http::Peer;
use rows::catalog::{Role, Schema};
use rows::{Catalog, Database, Table};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};
use types::{Error, Result, SqlState};

use crate::choice::Choice;
use crate::positions::Positions;
use crate::protocol::scram::Verifier;
use crate::reading::Reading;
use crate::rights::{Rights, denied};
use crate::tables::Identity;
use crate::vouched::CATALOG_WAIT;

/// Enough for a failover, and less than DuckDB waits for an answer.
const POSITION_WAIT: Duration = Duration::from_secs(20);

/// Here it is the node that hashes a password, and a role chooses its own number of iterations.
const ITERATIONS_MAX: u32 = 1_000_000;
const PASSWORDS_AT_ONCE: usize = 2;

pub struct CatalogHost {
    positions: Arc<Positions>,
    cluster: ClusterConfig,
    hashing: Arc<Semaphore>,
}

struct Opened {
    positions: Arc<Positions>,
    choice: Choice,
    reading: Reading,
}

impl CatalogHost {
    pub fn new(cluster: &ClusterConfig, positions: Arc<Positions>) -> CatalogHost {
        let hashing = Semaphore::new(PASSWORDS_AT_ONCE).into();
        CatalogHost { positions, cluster: cluster.clone(), hashing }
    }

    fn check_rules(&self, catalog: &Catalog, from: Peer, user: &str, database: &str) -> Result<()> {
        let Peer { address, is_encrypted } = from;
        crate::server::check_rules(
            &self.cluster,
            catalog,
            Login { address, is_encrypted, database, user },
        )
    }

    async fn authenticate(&self, from: Peer, name: &str, password: &str) -> Result<Role> {
        let account = node::guesses::Account::of(from.address, name.as_bytes());
        account.wait_out_debt().await;
        let view = self.positions.latest(Instant::now() + POSITION_WAIT).await?;
        // A login names no database. Each request is checked for its own.
        let databases = view.catalog.databases.values();
        let verdicts = databases.map(|it| self.check_rules(&view.catalog, from, name, &it.name));
        verdicts.reduce(Result::or).transpose()?;
        let (role, now) = (view.catalog.roles.named(name), crate::session::now());
        let valid = role.filter(|role| role.valid_until.is_none_or(|end| now <= end));
        let verifier = valid.and_then(|role| Verifier::parse(role.verifier.as_ref()?));
        let decoy = || Verifier::decoy(name, self.cluster.secret.reveal().as_bytes());
        let verifier =
            verifier.filter(|it| it.iterations() <= ITERATIONS_MAX).unwrap_or_else(decoy);
        let (turn, password) = (self.hashing.clone().acquire_owned().await, password.to_owned());
        let hash = move || (verifier.accept(password.as_bytes()), turn).0;
        let proof = tokio::task::spawn_blocking(hash).await.ok().flatten();
        let role = proof.and(role).ok_or_else(|| {
            account.note_wrong_password();
            let message = format!("password authentication failed for user \"{name}\"");
            SqlState::INVALID_PASSWORD.error(message)
        })?;
        let refusal = format!("role \"{name}\" is not permitted to log in");
        role.can_log_in.then(|| role.clone()).ok_or(SqlState::INVALID_AUTHORIZATION.error(refusal))
    }
}

impl rest::Host for CatalogHost {
    fn hold(&self, position: Lsn) {
        self.positions.holder.grace(position, self.cluster.query.lake_grace);
    }

    fn has_expired(&self, position: Lsn) -> BoxFuture<'_, bool> {
        let oldest = timeout(CATALOG_WAIT, self.positions.holder.confirm());
        oldest.map(move |oldest| oldest.is_ok_and(|oldest| position < oldest)).boxed()
    }

    fn vouch<'a>(&'a self, cut: &'a Cut) -> BoxFuture<'a, anyhow::Result<()>> {
        self.positions.vouched.check_until(cut, Instant::now() + CATALOG_WAIT).boxed()
    }

    fn open(&self, position: Option<Lsn>) -> BoxFuture<'_, Result<Arc<dyn Moment>>> {
        let (positions, choice) =
            (self.positions.clone(), position.map_or(Choice::Latest, Choice::Exactly));
        Box::pin(async move {
            let reading = positions.read(choice, Instant::now() + POSITION_WAIT).await?;
            self.hold(reading.view.needed());
            Ok(Arc::new(Opened { positions, choice, reading }) as _)
        })
    }

    fn present(&self) -> BoxFuture<'_, Result<Arc<Catalog>>> {
        Box::pin(async {
            self.positions.check_rights(Instant::now() + POSITION_WAIT).await?;
            Ok(self.positions.available()?.catalog.clone())
        })
    }

    fn log_in<'a>(
        &'a self,
        from: Peer,
        name: &'a str,
        password: &'a str,
    ) -> BoxFuture<'a, Result<Role>> {
        self.authenticate(from, name, password).boxed()
    }

    fn rights(
        &self,
        role: u32,
        from: Peer,
        present: Arc<Catalog>,
        then: &Catalog,
        database_then: &Database,
    ) -> Result<Box<dyn rest::Rights>> {
        let refusal = || denied("database", &database_then.name);
        let (own, database) = present
            .roles
            .get(role)
            .zip(present.same_database(database_then))
            .ok_or_else(refusal)?;
        self.check_rules(&present, from, &own.name, &database.name)?;
        Identity::new(&present, None, own, &database.name)?;
        let is_in_the_past = !std::ptr::eq(then, &*present);
        let rights = Rights { role, database: database.clone(), catalog: present, is_in_the_past };
        if is_in_the_past {
            rights.check_oids(then, database_then)?;
        }
        Ok(Box::new(rights))
    }
}

impl Moment for Opened {
    fn position(&self) -> Lsn {
        self.reading.position()
    }

    fn catalog(&self) -> &Arc<Catalog> {
        self.reading.catalog()
    }

    fn keep(&self) {
        self.positions.keep(self.reading.view.clone());
    }

    fn rows<'a>(&'a self, tables: &'a [Arc<Table>]) -> BoxFuture<'a, Result<Vec<OwnRows>>> {
        let rows_of = |table: &Arc<Table>| {
            let missing = || Error::internal(format!("{} has not been loaded", table.name));
            let (files, tail) =
                self.reading.snapshot_for(table.id).ok_or_else(missing)?.own_rows(table)?;
            let born = tail.parts().into_iter().map(|part| Arc::new(part) as Arc<dyn Born>);
            Ok(OwnRows { files, ended: tail.ended(), born: born.collect() })
        };
        Box::pin(async move {
            let (ids, began) = (BTreeSet::from_iter(tables.iter().map(|it| it.id)), Instant::now());
            self.positions
                .load(self.choice, &self.reading, &ids, began, began + POSITION_WAIT)
                .await?;
            tables.iter().map(rows_of).collect()
        })
    }
}

impl rest::Rights for Rights {
    fn may_use(&self, then: &Schema) -> bool {
        self.database.schemas.get(&then.oid).is_some_and(|now| Rights::may_use(self, now))
    }

    fn check(&self, table: &Table, members: &[&Arc<Table>]) -> Result<()> {
        let numbers = Vec::from_iter(table.all_columns().map(|column| column.number));
        let now = self.present(table).ok_or_else(|| denied("table", &table.name))?;
        if !self.may_read_all(table) || !self.may_read_all(now) {
            let why =
                "other engines get a table only with all its columns, and with no row security";
            return Err(denied("table", &format!("{}: {why}", table.name)));
        }
        members.iter().try_for_each(|member| self.check_member(table, member, &numbers))
    }

    fn owns(&self, then: &Table) -> bool {
        self.present(then).is_some_and(|now| {
            self.catalog.roles.has_privileges_of(self.role, now.access.owner, &self.database)
                && self.may_read_all(now)
        })
    }
}
