//! Reads and changes a bucket's register of branches. The crate `loans` has the rules.
//!
//! ```text
//! loans/register       the branches; replaced on condition, and never deleted
//! loans/MARK-RANDOM    the names that one of them has borrowed; it never changes
//! ```

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use base::{Mark, Owner};
use futures::future::try_join_all;
use loans::{Lent, Names, Refusal, Register, Unusable};
use object_store::{Error, ObjectStore, PutMode};

use crate::bucket::{self, retry};
use crate::config::StoreConfig;
use crate::deed;

pub const DIRECTORY: &str = "loans";
pub const REGISTER: &str = "loans/register";

/// Bytes may be damaged on the way, and a list may be deleted just after the register was read.
const READ_ATTEMPTS: usize = 3;

/// Each that fails has lost to another command's, or to the store.
const WRITE_ATTEMPTS: usize = 20;

pub struct Lender {
    store: Arc<dyn ObjectStore>,
    owner: Owner,
}

fn unusable(key: &str, why: Unusable) -> anyhow::Error {
    anyhow!("cannot use {key} in the bucket: {why}; put its last version back")
}

impl Lender {
    pub fn new(store: Arc<dyn ObjectStore>, owner: Owner) -> Lender {
        Lender { store, owner }
    }

    pub fn open(config: &StoreConfig) -> Result<Lender> {
        Ok(Lender::new(bucket::open(config)?, config.owner.context("the bucket has no owner")?))
    }

    pub async fn register(&self) -> Result<Register> {
        Ok(again(|| self.read()).await?.0)
    }

    /// With the condition on which it may be replaced.
    async fn read(&self) -> Result<(Register, PutMode)> {
        let store = &*self.store;
        let (found, lends) =
            tokio::try_join!(bucket::get_versioned(store, REGISTER), deed::lends(store))?;
        let Some((bytes, version)) = found else {
            ensure!(!lends, unusable(REGISTER, Unusable::Missing));
            return Ok((Register::new(self.owner), PutMode::Create));
        };
        let register: Register = loans::decode(&bytes).map_err(|why| unusable(REGISTER, why))?;
        // Another's was left by the cluster that had the prefix before.
        let register = Some(register).filter(|it| it.owner == self.owner);
        Ok((register.unwrap_or_else(|| Register::new(self.owner)), PutMode::Update(version)))
    }

    /// Gives the register as it was found at first.
    pub async fn change(
        &self,
        change: impl Fn(&mut Register) -> Result<(), Refusal>,
    ) -> Result<Register> {
        let (mut first, mut failure) = (None, anyhow!("it keeps changing"));
        for _ in 0..WRITE_ATTEMPTS {
            let (found, mode) = again(|| self.read()).await?;
            let (mut next, first) = (found.clone(), first.get_or_insert_with(|| found.clone()));
            change(&mut next)?;
            // So each write is read back, whatever the store has answered.
            if next == found {
                return Ok(first.clone());
            }
            next.revision += 1;
            let bytes = loans::encode(&next).into();
            if let Err(error) = self.store.put_opts(&REGISTER.into(), bytes, mode.into()).await {
                failure = error.into();
                retry::pause().await;
            }
        }
        Err(failure.context(format!("cannot write {REGISTER} in the bucket")))
    }

    /// Fails with the store's own error, or because the loans are lost or damaged.
    pub async fn lent(&self) -> Result<Lent> {
        let attempt = || async {
            let (register, _) = self.read().await?;
            let reads = Vec::from_iter(register.lists().map(|key| async move {
                bucket::get(&*self.store, &key.into()).await.map(|bytes| (key, bytes))
            }));
            let lists = HashMap::<_, _>::from_iter(try_join_all(reads).await?);
            let list = |key: &str| loans::decode(lists[key].as_ref().ok_or(Unusable::Missing)?);
            Lent::of(&register, list).map_err(|(key, why)| unusable(&key, why))
        };
        again(attempt).await
    }

    /// See [`Register::lend`]. The branch has been reserved, so the register is there before the deed says so.
    pub async fn lend(&self, to: Mark, names: &Names, through: Option<Mark>) -> Result<()> {
        let key = format!("{DIRECTORY}/{}-{:016x}", to.0, rand::random::<u64>());
        let (path, list) = (key.as_str().into(), loans::encode(names).into());
        tokio::try_join!(
            bucket::put_and_check(&*self.store, &path, list),
            deed::declare_lender(&*self.store, self.owner)
        )?;
        let before = self.change(|register| register.lend(to, &key, through)).await?;
        self.delete_list(&before, to).await;
        Ok(())
    }

    pub async fn give_back(&self, branch: Mark) -> Result<()> {
        let give_back = |register: &mut Register| {
            register.check_return(branch).map(|()| register.give_back(branch))
        };
        self.delete_list(&self.change(give_back).await?, branch).await;
        Ok(())
    }

    /// No register names it any more, so it is only garbage if it stays.
    async fn delete_list(&self, earlier: &Register, branch: Mark) {
        let loan = earlier.loans().iter().find(|it| it.mark == branch);
        if let Some(key) = loan.and_then(|it| it.list.as_deref())
            && let Err(error) = bucket::delete_all(&*self.store, [key.into()].into()).await
        {
            tracing::error!("{key} is no longer needed, and stays in the bucket: {error}");
        }
    }

    /// For a deed that has been written again, or has come from a backup.
    pub async fn mend_deed(&self) -> Result<()> {
        if self.register().await?.lists().next().is_some() {
            deed::declare_lender(&*self.store, self.owner).await?;
        }
        Ok(())
    }
}

/// The client has already repeated a request that the store has failed.
async fn again<T, F: Future<Output = Result<T>>>(attempt: impl Fn() -> F) -> Result<T> {
    for _ in 1..READ_ATTEMPTS {
        match attempt().await {
            Err(error) if !error.is::<Error>() => {}
            outcome => return outcome,
        }
    }
    attempt().await
}
