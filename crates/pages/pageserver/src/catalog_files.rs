//! The catalog on a replica's disk. As in the bucket, most of a large manifest is in lists that never
//! change, so that a new layer costs little more than its own entry.
//!
//! ```text
//! catalog, catalog.spare       the manifest's root, and the own layers
//! list-<name>, list-<name>.spare
//! catalog.unchecked            empty
//! epoch-<epoch>                empty; no file of layers/ has changes that were given up before that epoch
//! ```
//!
//! All is there twice: nothing else says what the own layers hold, and they may be a last copy.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, ensure};
use base::Epoch;
use parking_lot::Mutex;

use crate::disk::{self, Owner};
use crate::layer_map::Catalog;
use crate::remote::{List, ListId, Root};
use crate::repair::aside::names_in;
use crate::sealed::{seal, seal_manifest, unseal, unseal_manifest};

const FIRST: &str = "";
const SPARE: &str = ".spare";
const UNCHECKED: &str = ".unchecked";
const LIST: &str = "list-";
const EPOCH: &str = "epoch-";

/// Which layers of each list are in the manifest.
type Listed = Vec<(ListId, Vec<bool>)>;

pub struct CatalogFiles {
    owner: Owner,
    dir: PathBuf,
    layers_dir: PathBuf,
    /// Those of the catalog that was last saved. A new life relies on none, since a copy may be damaged.
    lists: Mutex<Vec<List>>,
}

impl CatalogFiles {
    pub fn new(dir: &Path, layers_dir: &Path, owner: Owner) -> CatalogFiles {
        CatalogFiles {
            owner,
            dir: dir.into(),
            layers_dir: layers_dir.into(),
            lists: Mutex::default(),
        }
    }

    /// `None` if there is no usable catalog: everything here can be rebuilt, so damage is no error.
    pub fn load(&self) -> Result<Option<Catalog>> {
        self.read(FIRST)
    }

    /// It may be older than the catalog was.
    pub fn load_spare(&self) -> Result<Option<Catalog>> {
        self.read(SPARE)
    }

    fn read(&self, copy: &str) -> Result<Option<Catalog>> {
        let file = self.root_path(copy);
        let path = file.display();
        let bytes = match fs::read(&file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            bytes => bytes.map_err(anyhow::Error::from),
        };
        match bytes.and_then(|bytes| self.decode(&bytes, copy)) {
            Ok((owner, catalog)) => {
                ensure!(
                    (owner.cluster, owner.shard) == (self.owner.cluster, self.owner.shard),
                    "{path} belongs to {owner:?}, not {:?}; check the configuration, or empty the directory",
                    self.owner
                );
                Ok(Some(catalog))
            }
            Err(error) => {
                tracing::warn!("cannot use {path}, so rebuilding from the bucket: {error:#}");
                Ok(None)
            }
        }
    }

    fn decode(&self, root: &[u8], copy: &str) -> Result<(Owner, Catalog)> {
        let (owner, (Catalog { manifest, own }, listed)): (_, (_, Listed)) = unseal_manifest(root)?;
        let read =
            |&(id, _): &_| Ok(List { id, layers: unseal(&fs::read(self.list_path(id, copy))?)? });
        let lists: Vec<_> = listed.iter().map(read).collect::<Result<_>>()?;
        let root = Root { manifest: Arc::unwrap_or_clone(manifest), lists: listed };
        Ok((owner, Catalog { manifest: root.into_manifest(&lists).into(), own }))
    }

    /// The files of the catalog's own layers are durable once this returns.
    pub fn save(&self, catalog: &Catalog) -> io::Result<()> {
        let mut saved = self.lists.lock();
        let (root, lists) = Root::new(&catalog.manifest, &saved);
        let new =
            Vec::from_iter(lists.iter().filter(|list| saved.iter().all(|it| it.id != list.id)));
        for list in &new {
            self.write_both(|copy| self.list_path(list.id, copy), &seal(&list.layers))?;
        }
        if !new.is_empty() {
            File::open(&self.dir)?.sync_all()?;
        }
        File::open(&self.layers_dir)?.sync_all()?;
        let rest = Catalog { manifest: root.manifest.into(), own: catalog.own.clone() };
        self.write_both(
            |copy| self.root_path(copy),
            &seal_manifest(&(self.owner, rest, root.lists)),
        )?;
        File::open(&self.dir)?.sync_all()?;

        *saved = lists;
        let named =
            saved.iter().flat_map(|it| [FIRST, SPARE].map(|copy| self.list_path(it.id, copy)));
        let named = Vec::from_iter(named);
        // The catalog is saved by now. What cannot be deleted is tried again with the next.
        for file in fs::read_dir(&self.dir).into_iter().flatten().flatten() {
            if file.file_name().to_string_lossy().starts_with(LIST) && !named.contains(&file.path())
            {
                drop(fs::remove_file(file.path()));
            }
        }
        Ok(())
    }

    /// As one file that needs no other.
    pub fn write_whole(&self, path: &Path, catalog: &Catalog) -> io::Result<()> {
        disk::write(&self.layers_dir, path, &seal_manifest(&(self.owner, catalog, Listed::new())))
    }

    /// The next start is as from an empty directory.
    pub fn remove(&self) -> io::Result<()> {
        self.noted_epochs()?.into_iter().try_for_each(|it| fs::remove_file(self.epoch_path(it)))?;
        // An earlier version wrote none.
        drop(fs::remove_file(self.root_path(SPARE)));
        match fs::remove_file(self.root_path(FIRST)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        }
    }

    /// Comes after the files that the catalog does not name were deleted. It outlasts damage to both copies.
    pub fn note_epoch(&self, epoch: Epoch) -> io::Result<()> {
        let noted = self.noted_epochs()?;
        let mut others = noted.iter().filter(|it| **it != epoch);
        others.try_for_each(|it| fs::remove_file(self.epoch_path(*it)))?;
        if epoch == Epoch::default() || noted.contains(&epoch) {
            return Ok(());
        }
        File::open(&self.layers_dir)?.sync_all()?;
        File::create(self.epoch_path(epoch))?;
        File::open(&self.dir)?.sync_all()
    }

    pub fn noted_epochs(&self) -> io::Result<Vec<Epoch>> {
        let parse = |name: String| name.strip_prefix(EPOCH)?.parse().ok().map(Epoch);
        Ok(names_in(&self.dir)?.into_iter().filter_map(parse).collect())
    }

    /// Whether the catalog is the bucket's, and has not been compared with the log yet.
    pub fn is_unchecked(&self) -> bool {
        self.root_path(UNCHECKED).exists()
    }

    /// Saving a catalog makes it durable.
    pub fn set_unchecked(&self, is_unchecked: bool) -> io::Result<()> {
        let path = self.root_path(UNCHECKED);
        match is_unchecked {
            true => File::create(path).map(drop),
            false => fs::remove_file(path),
        }
    }

    fn write_both(&self, path: impl Fn(&str) -> PathBuf, bytes: &[u8]) -> io::Result<()> {
        [SPARE, FIRST]
            .into_iter()
            .try_for_each(|copy| disk::write(&self.layers_dir, &path(copy), bytes))
    }

    fn root_path(&self, suffix: &str) -> PathBuf {
        self.dir.join(format!("catalog{suffix}"))
    }

    fn epoch_path(&self, epoch: Epoch) -> PathBuf {
        self.dir.join(format!("{EPOCH}{}", epoch.0))
    }

    fn list_path(&self, id: ListId, copy: &str) -> PathBuf {
        self.dir.join(format!("{LIST}{}-{:016X}{copy}", id.revision, id.random))
    }
}

#[cfg(test)]
mod tests {
    use base::ClusterId;
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;
    use crate::layer::LayerKind;
    use crate::remote::test_layer;

    #[test]
    fn a_large_catalog_has_a_small_root_and_a_spare_of_each_list() {
        let (dir, random) = (tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(1));
        let owner = Owner { cluster: ClusterId(1), shard: 0, shards: 1 };
        let (files, mut catalog) =
            (CatalogFiles::new(dir.path(), dir.path(), owner), Catalog::default());
        for round in 0..20 {
            let layers = &mut Arc::make_mut(&mut catalog.manifest).layers;
            layers.push(test_layer(LayerKind::Changes, round, 5000, random));
            let mut thinned = layers.remove(0);
            Arc::make_mut(&mut thinned.layer).stripes.pop();
            layers.push(thinned);
            files.save(&catalog).unwrap();
            assert!(files.load().unwrap().unwrap().manifest == catalog.manifest);
            assert!(fs::metadata(files.root_path(FIRST)).unwrap().len() < 300_000);
        }
        let lists = files.lists.lock().clone();
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 2 + 2 * lists.len());
        fs::write(files.list_path(lists[0].id, FIRST), "damaged").unwrap();
        assert!(files.load().unwrap().is_none());
        assert!(files.load_spare().unwrap().unwrap().manifest == catalog.manifest);
    }
}
