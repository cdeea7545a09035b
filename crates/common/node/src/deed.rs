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
    DIRECTORIES, GENESIS, Versions, get_versioned, open_unguarded, retry, stored_prefix,
    try_conditions,
};
use crate::config::{ClusterConfig, StoreConfig};

pub const KEY: &str = "owner";

const FORMAT: u32 = 1;
const LENDER_FORMAT: u32 = 2;

/// No cluster's. Marks are drawn at random, from the numbers below it.
const NOBODY: u64 = 1 << 60;

#[derive(Serialize, Deserialize)]
struct Deed {
    format: u32,
    cluster: ClusterId,
    mark: Mark,
    /// There once the bucket has lent objects to a branch. The mark above is then nobody's, so that a
    /// release which knows no loans takes the bucket for another cluster's, and deletes nothing. A greater
    /// `format` above would not do: those releases then advise deleting the deed, and write their own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    lender: Option<Lender>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Lender {
    format: u32,
    mark: Mark,
}

impl Deed {
    fn parse(bytes: &[u8]) -> Result<Deed, NotOurs> {
        toml::from_str(&String::from_utf8_lossy(bytes))
            .map_err(|_| NotOurs::Deed("it is damaged".to_owned()))
    }

    fn owner(&self) -> Owner {
        Owner { cluster: self.cluster, mark: self.lender.map_or(self.mark, |it| it.mark) }
    }

    fn encode(&self) -> Bytes {
        toml::to_string(self).expect("it is plain data").into()
    }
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
    Deed { format: FORMAT, cluster, mark, lender: None }.encode()
}

pub(crate) fn check_deed(bytes: &[u8], ours: Owner) -> Result<(), NotOurs> {
    let deed = Deed::parse(bytes)?;
    let lender = deed.lender.map(|it| (it.format, LENDER_FORMAT));
    for (format, known) in [(deed.format, FORMAT)].into_iter().chain(lender) {
        if format != known {
            let why = format!("its format is {format}, and this version reads {known}");
            return Err(NotOurs::Deed(why));
        }
    }
    Ok(ours.require("the bucket", deed.owner())?)
}

/// Whether the bucket has ever lent anything, and so must have a register.
pub(crate) async fn lends(store: &dyn ObjectStore) -> Result<bool> {
    Ok(get(store, KEY)
        .await?
        .is_some_and(|it| Deed::parse(&it).is_ok_and(|it| it.lender.is_some())))
}

/// For a backup, which lends nothing.
pub fn without_loans(deed: Bytes) -> Bytes {
    let lender = Deed::parse(&deed).ok().filter(|it| it.lender.is_some());
    lender.map_or(deed, |it| encode(it.owner()))
}

/// Comes before the first loan.
pub(crate) async fn declare_lender(store: &dyn ObjectStore, owner: Owner) -> Result<()> {
    let lender = Some(Lender { format: LENDER_FORMAT, mark: owner.mark });
    let deed = Deed { format: FORMAT, cluster: owner.cluster, mark: Mark(NOBODY), lender };
    ensure!(replace(store, owner, deed.encode()).await?, "the bucket has no {KEY} of its own yet");
    Ok(())
}

/// Shuts the owner's nodes out of a bucket that is to be emptied. False if it is not the owner's, or has no deed.
pub async fn revoke(store: &dyn ObjectStore, owner: Owner) -> Result<bool> {
    replace(store, owner, encode(Owner { mark: Mark(owner.mark.0 | NOBODY), ..owner })).await
}

/// True once the bucket has that deed, and false if it has neither that nor one of the owner's.
async fn replace(store: &dyn ObjectStore, owner: Owner, next: Bytes) -> Result<bool> {
    let mut failure = None;
    for _ in 0..retry::REPEATS {
        let Some((found, version)) = get_versioned(store, KEY).await? else { return Ok(false) };
        if found == next || is_anothers(&found, owner) {
            return Ok(found == next);
        }
        check_deed(&found, owner)?;
        let condition = PutMode::Update(version).into();
        failure = store.put_opts(&KEY.into(), next.clone().into(), condition).await.err();
    }
    let why = failure.map_or("the store does not keep it".to_owned(), |it| it.to_string());
    bail!("cannot write {KEY} in the bucket: {why}")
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
    Some(Deed::parse(&std::fs::read(directory.join(KEY)).ok()?).ok()?.owner())
}
