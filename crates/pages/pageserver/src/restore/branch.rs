//! What a branch begins with: a copy of the database at a position, less the objects that it borrows.

use anyhow::Result;
use base::Lsn;
use lake::{CacheLimits, Lake, Seed};
use loans::Names;
use node::ClusterConfig;
use object_store::path::Path;

use super::copy::Original;
use super::{Content, Copier, Survey};

const CACHE: CacheLimits = CacheLimits { disk_bytes: 256 << 20, memory_bytes: 256 << 20 };

pub struct Offshoot<'a> {
    /// With only the objects that are copied.
    original: Original<'a>,
    seed: Option<Seed>,
    /// The pages cannot do without these.
    pub for_pages: Names,
    /// Those, and the cut's files.
    pub borrowed: Names,
}

impl Survey {
    /// `position` is one that [`Survey::position_of`] gave.
    pub async fn offshoot(&self, position: Lsn) -> Result<Offshoot<'_>> {
        let oldest = self.shards.iter().map(|(_, it)| it.manifest.oldest()).max();
        let within = oldest.unwrap_or_default()..=position;
        let seed = self.with_lake(async |lake| lake.seed(within).await).await?;
        let from = seed.as_ref().map_or(position, Seed::earliest_position);
        let mut original = self.between(from, position).await?;
        let lent = original.objects.extract_if(.., |_, it| !matches!(it, Content::Genesis));
        let for_pages = Names::from_iter(lent.map(|(path, _)| path.to_string()));
        let mut borrowed = for_pages.clone();
        borrowed.extend(seed.iter().flat_map(Seed::keys).map(str::to_owned));
        Ok(Offshoot { original, seed, for_pages, borrowed })
    }

    /// Whether no sweep has yet found any of the offshoot's objects unneeded. This survey is a later one.
    pub async fn needs_all_of(&self, offshoot: &Offshoot<'_>) -> Result<bool> {
        let of_shards =
            self.shards.iter().map(|(at, it)| super::contents::of_layers(at, &it.manifest));
        let mut needed = Names::from_iter(of_shards.flatten().map(|(path, _)| Path::into(path)));
        let oldest = self.shards.iter().map(|(_, it)| it.manifest.oldest()).min();
        if let Some(seed) = &offshoot.seed
            && self.with_lake(async |it| it.retains(seed, oldest.unwrap_or_default()).await).await?
        {
            needed.extend(seed.keys().map(str::to_owned));
        }
        Ok(loans::unsecured(&offshoot.borrowed, &needed).is_none())
    }

    /// The shards that a split is making may name objects that no manifest here does.
    pub fn is_being_split(&self) -> bool {
        self.shards.iter().any(|(_, it)| it.manifest.planned().is_some())
    }

    async fn with_lake<T>(&self, read: impl AsyncFnOnce(&Lake) -> Result<T>) -> Result<T> {
        let cache = tempfile::tempdir()?;
        read(&*Lake::open(self.store.clone(), self.cluster.identity(), cache.path(), CACHE)?).await
    }
}

impl Copier {
    /// Clears away an earlier attempt, and copies the genesis.
    pub async fn begin_branch(&mut self, offshoot: &Offshoot<'_>) -> Result<()> {
        self.copy_objects(&offshoot.original, |lost| Err(lost.into()), |_, _| {}).await
    }

    /// Adds the log, the manifests and the cut, once the borrowed objects are safe.
    pub async fn finish_branch(
        &mut self,
        offshoot: Offshoot<'_>,
        to: &ClusterConfig,
    ) -> Result<()> {
        let (Offshoot { original, seed, .. }, store) = (offshoot, node::bucket::open(&to.store)?);
        let plant = async {
            let Some(seed) = seed else { return Ok(()) };
            seed.plant(&*store, to.owner()).await
        };
        tokio::try_join!(self.finish(original), plant).map(drop)
    }
}
