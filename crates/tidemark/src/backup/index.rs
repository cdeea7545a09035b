//! `backup.json`, which alone says what a backup holds. Replacing it is what completes the next.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use base::Lsn;
use node::config::PostgresConfig;
use node::{ClusterConfig, Secret};
use object_store::path::Path;
use object_store::{ObjectStore, PutMode};
use pageserver::restore::{Survey, get_versioned};
use serde::{Deserialize, Serialize};

pub const KEY: &str = "backup.json";

const FORMAT: u32 = 1;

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
}

#[derive(Deserialize)]
struct Format {
    format: u32,
}

impl Index {
    pub fn empty(cluster: &ClusterConfig) -> Index {
        let cluster = ClusterConfig {
            mark: Some(cluster.owner().mark),
            secret: Secret::new(""),
            postgres: PostgresConfig { password: Secret::new(""), ..cluster.postgres.clone() },
            store: Default::default(),
            tls: Default::default(),
            founders: Vec::new(),
            members: Vec::new(),
            ..cluster.clone()
        };
        let (position, records, sizes) = Default::default();
        Index { format: FORMAT, cluster, position, records, sizes }
    }

    /// Also gives the condition on which it may be replaced.
    pub async fn read(store: &dyn ObjectStore) -> Result<Option<(Index, PutMode)>> {
        let Some((bytes, version)) = get_versioned(store, KEY).await? else { return Ok(None) };
        let damaged = || format!("{KEY} is damaged");
        let Format { format } = serde_json::from_slice(&bytes).with_context(damaged)?;
        ensure!(format == FORMAT, "{KEY} is of format {format}, and this version reads {FORMAT}");
        let index = serde_json::from_slice(&bytes).with_context(damaged)?;
        Ok(Some((index, PutMode::Update(version))))
    }

    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec_pretty(self).expect("it is plain data")
    }

    pub async fn survey(&self, store: Arc<dyn ObjectStore>) -> Result<Survey> {
        let record = |(key, digits)| anyhow::Ok((Path::parse(key)?, hex::decode(digits)?.into()));
        let records = self.records.iter().map(record).collect::<Result<_>>();
        let sizes = self.sizes.iter().map(|(key, size)| (Path::from(&**key), *size)).collect();
        let records = records.with_context(|| format!("{KEY} is damaged"))?;
        let survey = Survey::of_image(&self.cluster, store, records, sizes).await?;
        ensure!(self.position.is_none_or(|it| it == survey.reach), "{KEY} is damaged");
        Ok(survey)
    }
}
