//! A cluster's pages at one position, and their images, made in this process and kept in memory.

use std::collections::HashMap;
use std::sync::Arc;

use base::Lsn;
use bytes::Bytes;
use lake::{Extent, Forms};
use pageclient::{PageClient, ReadAt, STRIPE_BLOCKS};
use pgformat::boot::BootState;
use pgformat::page::PageBytes;
use pgformat::relation::{BlockNumber, Fork, PageId, RelFile};
use pgformat::state::ClusterState;
use rows::catalog::CatalogCache;
use rows::{Catalog, Ledger, Pages, Portion, Table};
use skeleton::{Damaged, Image, Keys, Limits, Skeleton, Stripe};

use crate::Cluster;

pub struct Still {
    pub at: Lsn,
    pub catalog: Arc<Catalog>,
    state: ClusterState,
    /// Every main fork.
    pub files: HashMap<RelFile, Vec<PageBytes>>,
}

impl Still {
    pub async fn take(cluster: &Cluster, at: Lsn) -> Still {
        let client = PageClient::new(&cluster.config());
        let BootState { state, relations, .. } = client.boot_state(at).await.expect("a state");
        let mut files = HashMap::new();
        for (fork, blocks) in relations.into_iter().filter(|(it, _)| it.fork == Fork::Main) {
            let pages = client.pages(fork, 0, blocks, ReadAt::exactly(at)).await.expect("pages");
            let page = |bytes: Bytes| bytes[..].try_into().expect("a page");
            files.insert(fork.file, pages.into_iter().map(page).collect());
        }
        let mut still = Still { at, catalog: Arc::default(), state, files };
        let catalog = CatalogCache::default().catalog(at, &still, &mut &still);
        still.catalog = catalog.expect("a catalog");
        still
    }

    /// Takes a table and its TOAST relation apart.
    pub fn image(&self, table: &Table) -> Images {
        let mut images = self.image_heap(table);
        self.image_toast(table, &mut images);
        images
    }

    pub fn image_heap(&self, table: &Table) -> Images {
        let (mut images, mut first_block) = (Images::default(), 0u32);
        let all = &self.files[&table.file().expect("the table has rows")];
        while (first_block as usize) < all.len() {
            let end = ((first_block + 1).next_multiple_of(STRIPE_BLOCKS) as usize).min(all.len());
            let pages = &all[first_block as usize..end];
            let stripe = Stripe { table, at: self.at, first_block, pages };
            let [data_file, skeleton] =
                ["parquet", "skeleton"].map(|it| format!("{first_block}.{it}"));
            let portion = Portion { bytes: 1 << 20, ..Portion::ALL };
            let rows = &mut |first| stripe.rows(first, &self.state, &mut &*self, portion);
            let limits = Limits { file_bytes: 128 << 20, row_bytes_max: 1 << 30 };
            let forms = &Forms::new(&table.columns, |_| lake::DecimalType { scale: 4, whole: 8 });
            let image =
                skeleton::take_apart(stripe, rows, forms, Keys { data_file, skeleton }, limits);
            let image = image.unwrap_or_else(|error| panic!("{}: {error}", table.name));
            first_block = image.blocks.end;
            let skeleton = images.put(image);
            images.heap.push(skeleton);
        }
        images
    }

    /// The heap's images may be of another position.
    pub fn image_toast(&self, table: &Table, images: &mut Images) {
        let Some(file) = table.toast_file() else { return };
        let firsts = (0..).step_by(STRIPE_BLOCKS as usize);
        for (first_block, pages) in firsts.zip(self.files[&file].chunks(STRIPE_BLOCKS as usize)) {
            let (heaps, key) = (Vec::from_iter(&images.heap), format!("{first_block}.toast"));
            let fetch = &mut |extents: &[Extent]| Ok(images.get(extents));
            let image = skeleton::take_apart_toast(first_block, pages, &heaps, fetch, key);
            let skeleton =
                images.put(image.unwrap_or_else(|error| panic!("{}: {error}", table.name)));
            images.toast.push(skeleton);
        }
    }
}

impl Ledger for Still {
    fn files_reused_since(&self, _: Lsn) -> Vec<RelFile> {
        Vec::new()
    }

    fn state(&self) -> &ClusterState {
        &self.state
    }

    fn blocks(&self, file: RelFile) -> Option<BlockNumber> {
        self.files.get(&file).map(|pages| pages.len() as BlockNumber)
    }
}

impl Pages for &Still {
    fn read(&mut self, page: PageId, _: Lsn, out: &mut PageBytes) -> Result<(), rows::Error> {
        match self.files.get(&page.relation.file).and_then(|it| it.get(page.block as usize)) {
            Some(bytes) => *out = *bytes,
            None => out.fill(0),
        }
        Ok(())
    }
}

/// One table's.
#[derive(Default)]
pub struct Images {
    /// Their keys end in `parquet`, `skeleton` or `toast`.
    pub objects: HashMap<Arc<str>, Bytes>,
    pub heap: Vec<Skeleton>,
    pub toast: Vec<Skeleton>,
}

impl Images {
    fn put(&mut self, Image { data_file, skeleton, index, .. }: Image) -> Skeleton {
        self.objects.extend(data_file.map(|(file, bytes)| (file.contents.key, bytes)));
        self.objects.insert(index.key.clone(), skeleton);
        Skeleton::parse(&index, &self.get(std::slice::from_ref(&index))[0]).expect("an index")
    }

    /// An object that is missing gives no bytes.
    pub fn get(&self, extents: &[Extent]) -> Vec<Bytes> {
        let get = |extent: &Extent| {
            let range = extent.offset as usize..extent.range().end as usize;
            self.objects.get(&extent.key).map_or(Bytes::new(), |object| object.slice(range))
        };
        extents.iter().map(get).collect()
    }

    /// All the pages of `heap` or of `toast`.
    pub fn rebuild(&self, skeletons: &[Skeleton]) -> Result<Vec<PageBytes>, Damaged> {
        let mut pages = Vec::new();
        for skeleton in skeletons {
            for (number, section) in skeleton.sections().iter().enumerate() {
                pages.extend(skeleton.rebuild(number, &self.get(&section.extents))?);
            }
        }
        Ok(pages)
    }

    /// Of the objects whose keys end so.
    pub fn bytes(&self, ending: &str) -> usize {
        self.objects.iter().filter(|(key, _)| key.ends_with(ending)).map(|it| it.1.len()).sum()
    }
}
