//! The *deed*: a small object that says whose the bucket is, written before anything else.
//!
//! A store on the wrong volume, or a wrong address, gives a bucket that is empty or another
//! cluster's. It would take uploads that a manifest names once the right one is back, and say "not
//! found" of what exists. So an answer counts only from a bucket that has the cluster's deed. The
//! local store looks for it itself, in its [`Directory`]. For any other, each client does.
//!
//! A bucket without a deed is known by its genesis, until an uploader has written one.

use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Mutex;

use anyhow::{Context, Result, bail, ensure};
use base::{ClusterId, Mark, OtherOwner, Owner};
use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::try_join_all;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode};
use pgformat::genesis::Genesis;
use serde::{Deserialize, Serialize};

use crate::bucket::{
    DIRECTORIES, GENESIS, Versions, open_unguarded, stored_prefix, try_conditions,
};
use crate::config::{ClusterConfig, StoreConfig};

pub const KEY: &str = "owner";

const FORMAT: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Deed {
    format: u32,
    cluster: ClusterId,
    mark: Mark,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum NotOurs {
    #[error("{0}")]
    Anothers(#[from] OtherOwner),
    #[error(
        "the bucket holds no database (no {KEY} and no {GENESIS}); check the store's mount, address \
         and prefix"
    )]
    Empty,
    #[error(
        "cannot use {KEY} in the bucket: {0}; if the bucket is this cluster's, delete that object, \
         and it is written again"
    )]
    Deed(String),
    #[error("the bucket has no {KEY}, and its {GENESIS} cannot be used: {0}; put either back")]
    Genesis(String),
    #[error("cannot read whose the bucket is: {0}")]
    Unreadable(String),
}

fn encode(Owner { cluster, mark }: Owner) -> Bytes {
    toml::to_string(&Deed { format: FORMAT, cluster, mark }).expect("it is plain data").into()
}

pub(crate) fn check_deed(bytes: &[u8], ours: Owner) -> Result<(), NotOurs> {
    let Deed { format, cluster, mark } = toml::from_str(&String::from_utf8_lossy(bytes))
        .map_err(|_| NotOurs::Deed("it is damaged".to_owned()))?;
    if format != FORMAT {
        let why = format!("its format is {format}, and this version reads {FORMAT}");
        return Err(NotOurs::Deed(why));
    }
    Ok(ours.require("the bucket", Owner { cluster, mark })?)
}

/// One that is damaged is nobody's.
pub fn is_anothers(deed: &[u8], ours: Owner) -> bool {
    matches!(check_deed(deed, ours), Err(NotOurs::Anothers(_)))
}

pub(crate) fn check_genesis(bytes: &[u8], ours: Owner) -> Result<(), NotOurs> {
    let genesis = Genesis::decode(bytes).map_err(|error| NotOurs::Genesis(error.to_string()))?;
    Ok(ours.require("the bucket", Owner { cluster: genesis.cluster_id(), ..ours })?)
}

pub(crate) async fn get(store: &dyn ObjectStore, key: &str) -> Result<Option<Bytes>, Error> {
    crate::bucket::get(store, &key.into()).await
}

/// Gives the bucket its deed, unless it has one. True if that is now the owner's.
pub async fn write(store: &dyn ObjectStore, owner: Owner) -> Result<bool, Error> {
    match store.put_opts(&KEY.into(), encode(owner).into(), PutMode::Create.into()).await {
        Ok(_) => Ok(true),
        Err(Error::AlreadyExists { .. }) => {
            Ok(get(store, KEY).await?.is_some_and(|found| check_deed(&found, owner).is_ok()))
        }
        Err(error) => Err(error),
    }
}

/// Takes a bucket for a new cluster.
pub async fn claim(cluster: &ClusterConfig) -> Result<()> {
    let (config, store) = (&cluster.store, open_unguarded(&cluster.store)?);
    let claim = async { write(&*store, cluster.owner()).await.map_err(anyhow::Error::from) };
    // The local store takes a deed only in a directory that is unused.
    let is_ours = if config.local.is_some() {
        claim.await
    } else {
        check_claim(config, Some(cluster.owner())).await?;
        tokio::try_join!(claim, try_conditions(&*store)).map(|(is_ours, ())| is_ours)
    };
    ensure!(is_ours.with_context(|| unusable(config))?, taken(config));
    Ok(())
}

/// Only reads. A bucket outside the cluster must keep versions, and be unused unless an earlier
/// attempt of `owner`'s has taken it.
pub async fn check_claim(config: &StoreConfig, owner: Option<Owner>) -> Result<()> {
    ensure!(
        stored_prefix(config).as_ref() == config.prefix,
        "other engines would find no file under the prefix {}; give --store one of ASCII letters, \
         digits and - _ . with single slashes between its parts",
        config.prefix
    );
    let (store, versions) = (open_unguarded(config)?, Versions::of(config)?);
    let looks = async { tokio::try_join!(get(&*store, KEY), is_unused(&*store)) };
    let (looks, protection) = tokio::join!(looks, versions.protection());
    match looks.with_context(|| unusable(config))? {
        (Some(deed), _) => {
            ensure!(owner.is_some_and(|it| check_deed(&deed, it).is_ok()), taken(config))
        }
        (None, is_unused) => {
            ensure!(is_unused, taken(config));
            check_surroundings(config).await?;
        }
    }
    protection.with_context(|| unusable(config))??;
    Ok(())
}

fn unusable(config: &StoreConfig) -> String {
    format!("cannot write to the bucket {}", config.bucket)
}

fn taken(config: &StoreConfig) -> String {
    format!("the bucket {} already holds a cluster; give --store another prefix", config.bucket)
}

async fn is_unused(store: &dyn ObjectStore) -> Result<bool, Error> {
    let first = async |directory: &str| store.list(Some(&directory.into())).try_next().await;
    let (firsts, genesis) =
        tokio::try_join!(try_join_all(DIRECTORIES.map(first)), get(store, GENESIS))?;
    Ok(firsts.iter().all(Option::is_none) && genesis.is_none())
}

/// Refuses a prefix among another cluster's objects. The credentials may not reach up to those.
async fn check_surroundings(config: &StoreConfig) -> Result<()> {
    let parts: Vec<_> = config.prefix.split('/').filter(|part| !part.is_empty()).collect();
    for depth in (0..parts.len()).filter(|depth| DIRECTORIES.contains(&parts[*depth])) {
        let prefix = parts[..depth].join("/");
        let around = open_unguarded(&StoreConfig { prefix: prefix.clone(), ..config.clone() })?;
        for key in [KEY, GENESIS] {
            if around.head(&key.into()).await.is_ok() {
                bail!(
                    "s3://{}/{prefix} already holds a cluster, and all below its {}/ is its own; \
                     give --store another prefix",
                    config.bucket,
                    parts[depth]
                );
            }
        }
    }
    Ok(())
}

/// The local store's directory, which may be another from one moment to the next.
pub struct Directory {
    path: PathBuf,
    owner: Owner,
    /// The file that last showed it to be the owner's. That one need not be read again.
    ours: Mutex<Option<FileVersion>>,
}

type FileVersion = (u64, u64, i64, i64);

impl Directory {
    /// `None` if the store is not the local one.
    pub fn of(config: &StoreConfig) -> Option<Directory> {
        let path = config.local.as_ref()?.dir.join(&config.prefix);
        Some(Directory { path, owner: config.owner?, ours: Mutex::default() })
    }

    pub fn path(&self) -> &std::path::Path {
        &self.path
    }

    pub fn check(&self) -> Result<(), NotOurs> {
        let unreadable = |error: std::io::Error| NotOurs::Unreadable(error.to_string());
        for (key, check) in [(KEY, check_deed as fn(&[u8], _) -> _), (GENESIS, check_genesis)] {
            let path = self.path.join(key);
            let file = match path.metadata() {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                file => file.map_err(unreadable)?,
            };
            let version = Some((file.dev(), file.ino(), file.ctime(), file.ctime_nsec()));
            let mut ours = self.ours.lock().expect("nothing panics with it");
            if *ours != version {
                check(&std::fs::read(path).map_err(unreadable)?, self.owner)?;
                *ours = version;
            }
            return Ok(());
        }
        Err(NotOurs::Empty)
    }

    /// Whether writing `key` would be a new cluster's first step.
    pub fn is_claimed_by(&self, key: &str) -> bool {
        key == KEY && is_vacant(&self.path)
    }
}

/// Whether a local store's directory has nothing of any cluster's.
pub fn is_vacant(directory: &std::path::Path) -> bool {
    DIRECTORIES.into_iter().chain([GENESIS, KEY]).all(|name| !directory.join(name).exists())
}

/// That of the deed in a local store's directory.
pub fn owner_in(directory: &std::path::Path) -> Option<Owner> {
    let deed: Deed = toml::from_str(&std::fs::read_to_string(directory.join(KEY)).ok()?).ok()?;
    Some(Owner { cluster: deed.cluster, mark: deed.mark })
}
