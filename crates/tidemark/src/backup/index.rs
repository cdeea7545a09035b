//! `backup.json`, which alone says what a backup holds. Replacing it is what completes the next.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use base::Lsn;
use node::config::PostgresConfig;
use node::tls::TlsConfig;
use node::{ClusterConfig, Secret, Tls};
use object_store::path::Path;
use object_store::{ObjectStore, PutMode};
pub use pageserver::restore::BACKUP_INDEX as KEY;
use pageserver::restore::{Survey, get_versioned};
use postgres_protocol::password::scram_sha_256;
use serde::{Deserialize, Serialize};

/// The first lacks the fields that have defaults.
const FORMAT: u32 = 2;

#[derive(Serialize, Deserialize)]
pub struct Index {
    format: u32,
    /// Its settings, with no secret and no address.
    pub cluster: ClusterConfig,
    /// None until the first backup is complete.
    pub position: Option<Lsn>,
    /// The objects that a cluster replaces, in hexadecimal. They must all change at once.
    pub records: BTreeMap<String, String>,
    /// Of the objects that lie beside this one.
    pub sizes: BTreeMap<String, u64>,
    /// What else backups have written here, or are about to. They delete nothing that no index has named.
    #[serde(default)]
    pub loose: BTreeSet<String>,
    /// The cluster's rules for TLS, which its settings cannot hold without its keys.
    #[serde(default)]
    tls_on_loopback: bool,
    #[serde(default)]
    plain_clients: bool,
    /// Of the password in the configuration, to tell whether that has been replaced since.
    #[serde(default)]
    pub verifier: Option<String>,
}

#[derive(Deserialize)]
struct Format {
    format: u32,
}

impl Index {
    pub fn empty(cluster: &ClusterConfig) -> Index {
        let rules = cluster.tls.config().map(|tls| (tls.on_loopback, tls.plain_clients));
        let (tls_on_loopback, plain_clients) = rules.unwrap_or_default();
        let verifier = Some(scram_sha_256(cluster.postgres.password.reveal().as_bytes()));
        let cluster = ClusterConfig {
            mark: Some(cluster.owner().mark),
            secret: Secret::new(""),
            postgres: PostgresConfig { password: Secret::new(""), ..cluster.postgres.clone() },
            store: Default::default(),
            tls: Default::default(),
            founders: Vec::new(),
            layout: Default::default(),
            members: Vec::new(),
            spares: Default::default(),
            ..cluster.clone()
        };
        let (position, records, sizes, loose) = Default::default();
        Index {
            format: FORMAT,
            cluster,
            position,
            records,
            sizes,
            loose,
            tls_on_loopback,
            plain_clients,
            verifier,
        }
    }

    /// Also gives the condition on which it may be replaced.
    pub async fn read(store: &dyn ObjectStore) -> Result<Option<(Index, PutMode)>> {
        let Some((bytes, version)) = get_versioned(store, KEY).await? else { return Ok(None) };
        let damaged = || format!("{KEY} is damaged");
        let Format { format } = serde_json::from_slice(&bytes).with_context(damaged)?;
        ensure!(format <= FORMAT, "{KEY} is of format {format}, and this version reads {FORMAT}");
        let index = serde_json::from_slice(&bytes).with_context(damaged)?;
        Ok(Some((Index { format: FORMAT, ..index }, PutMode::Update(version))))
    }

    /// Whether a backup wrote that object.
    pub fn owns(&self, path: &Path) -> bool {
        let key: &str = path.as_ref();
        self.sizes.contains_key(key) || self.records.contains_key(key) || self.loose.contains(key)
    }

    /// Its rules for TLS, with new keys.
    pub fn tls(&self) -> Result<Tls> {
        let (on_loopback, plain_clients) = (self.tls_on_loopback, self.plain_clients);
        Ok(Some(TlsConfig { on_loopback, plain_clients, ..TlsConfig::generate(&[])? })
            .try_into()?)
    }

    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec_pretty(self).expect("it is plain data")
    }

    pub async fn survey(&self, store: Arc<dyn ObjectStore>) -> Result<Survey> {
        let record = |(key, digits)| anyhow::Ok((Path::parse(key)?, hex::decode(digits)?.into()));
        let records = self.records.iter().map(record).collect::<Result<_>>();
        let sizes = self.sizes.iter().map(|(key, size)| (Path::from(&**key), *size)).collect();
        let records = records.with_context(|| format!("{KEY} is damaged"))?;
        let survey = Survey::of_image(&self.cluster, store, records, sizes).await;
        let survey =
            survey.context("the backup is damaged; make another, in an empty destination")?;
        ensure!(self.position.is_none_or(|it| it == survey.reach), "{KEY} is damaged");
        Ok(survey)
    }
}
