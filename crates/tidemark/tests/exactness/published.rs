//! What has been published, read from the bucket with no query node in between.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use base::Lsn;
use futures::{StreamExt, stream};
use lake::{CacheLimits, Cut, Lake};
use rows::HeapAddress;
use testkit::Cluster;
use types::Value;

use crate::contents::{Contents, Rows, TableName};
use crate::mirror::text;

const CHECKS_AT_ONCE: usize = 4;

pub struct Published {
    pub lake: Arc<Lake>,
    _cache: tempfile::TempDir,
}

impl Published {
    pub fn open(cluster: &Cluster) -> Published {
        let store = node::bucket::open(&cluster.config().store).unwrap();
        let cache = tempfile::tempdir().unwrap();
        let limits = CacheLimits { disk_bytes: 1 << 30, memory_bytes: 64 << 20 };
        Published {
            lake: Lake::open(store, cluster.config().identity(), cache.path(), limits).unwrap(),
            _cache: cache,
        }
    }

    pub async fn newest(&self) -> Arc<Cut> {
        self.lake.refresh().await.unwrap();
        self.lake.cut_at_or_before(Lsn::MAX).await.unwrap()
    }

    /// Newest first.
    pub async fn cuts_after(&self, position: Lsn) -> Vec<Arc<Cut>> {
        let (mut cuts, mut cut) = (Vec::new(), self.newest().await);
        while cut.position > position {
            let earlier = self.lake.cut_at_or_before(Lsn(cut.position.0 - 1)).await.unwrap();
            cuts.push(std::mem::replace(&mut cut, earlier));
        }
        cuts
    }

    pub async fn contents(&self, cut: &Cut) -> Contents {
        let mut contents = Contents::default();
        for (id, files) in &cut.tables {
            let (database, table) =
                (&cut.catalog.databases[&id.database], cut.catalog.table(*id).unwrap());
            let columns = table.columns.iter().map(|column| column.name.clone()).collect();
            let mut rows = Vec::new();
            for file in files.files() {
                let file = self.lake.open_file(file).await.unwrap();
                for row_group in 0..file.row_groups().len() {
                    let none: &[&[HeapAddress]] = &[];
                    for values in file.read(row_group, &table.columns, none, 1000).await.unwrap() {
                        let values = values.unwrap();
                        rows.extend((0..values.rows).map(|row| {
                            let types = table.columns.iter().map(|column| &column.pg_type);
                            let print = |(ty, array)| text(&Value::at(array, row, ty).unwrap(), ty);
                            types.zip(values.arrays.iter().map(Arc::as_ref)).map(print).collect()
                        }));
                    }
                }
            }
            rows.sort();
            let (schema, name) = (table.schema.clone(), table.name.clone());
            if database.allows_connections {
                let name = TableName { database: database.name.clone(), schema, name };
                contents.0.insert(name, Rows { columns, rows });
            }
        }
        contents
    }

    /// Also fails if a publisher has had to mend a table, which would hide a defect.
    pub async fn assert_same_as_row_store(&self, cluster: &Cluster, cuts: &[Arc<Cut>]) {
        let check = async |cut: &Arc<Cut>| {
            let row_store = cluster.rows_at(cut.position).await;
            let mut expected = Contents::with_addresses(&row_store.url).await;
            for Rows { columns, rows } in expected.0.values_mut() {
                columns.remove(0);
                rows.iter_mut().for_each(|row| _ = row.remove(0));
                rows.sort();
            }
            self.contents(cut).await.assert_same_as(&expected, cut.position);
        };
        assert!(!cuts.is_empty());
        stream::iter(cuts).for_each_concurrent(CHECKS_AT_ONCE, check).await;
        cluster.assert_no_image_was_refused();
    }
}

/// The objects of all tables, with their sizes.
pub async fn table_objects(cluster: &Cluster) -> BTreeMap<PathBuf, u64> {
    fn walk(dir: &Path, found: &mut BTreeMap<PathBuf, u64>) {
        for entry in std::fs::read_dir(dir).into_iter().flatten().flatten() {
            match entry.metadata().unwrap() {
                metadata if metadata.is_dir() => walk(&entry.path(), found),
                metadata => _ = found.insert(entry.path(), metadata.len()),
            }
        }
    }
    let mut found = BTreeMap::new();
    walk(&cluster.status().await.store.dir.unwrap(), &mut found);
    found.retain(|path, _| path.to_string_lossy().contains("/lake/tables/"));
    found
}
