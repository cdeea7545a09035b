//! Hours of transaction ids in seconds.

use tempfile::TempPath;

use crate::Cluster;
use crate::sparse::server_library;

impl Cluster {
    /// Creates `skip_xids(count)`, which uses up about so many ids, with a real load's share of aborts.
    /// It must be the only statement of its transaction, and works while the answer is kept.
    pub async fn prepare_aging(&self) -> TempPath {
        let library = server_library("aged.c").await;
        let create = "CREATE FUNCTION skip_xids(bigint) RETURNS bigint LANGUAGE c AS";
        self.psql(&format!("{create} '{}'", library.display())).await;
        library
    }
}
