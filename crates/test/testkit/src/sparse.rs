//! Tables of terabytes that take megabytes, since nearly all their pages are zeros.

use std::os::unix::fs::PermissionsExt;

use node::postgres::Postgres;
use tempfile::{NamedTempFile, TempPath};
use tokio::process::Command;

use crate::{Cluster, run};

/// Compiles a file that lies beside this one, for PostgreSQL to load.
pub(crate) async fn server_library(file: &str) -> TempPath {
    let library = NamedTempFile::with_suffix(".so").expect("a temporary file").into_temp_path();
    let mut compiler = Command::from(Postgres::find().expect("PostgreSQL is installed").compiler());
    let source = format!("{}/src/{file}", env!("CARGO_MANIFEST_DIR"));
    run(compiler.args(["-shared", "-fPIC", &source, "-o"]).arg(&library)).await;
    std::fs::set_permissions(&library, PermissionsExt::from_mode(0o755)).expect("it is ours");
    library
}

impl Cluster {
    /// Creates the empty table `t (id, v, pad)`, and `skip_to(table, block)`, which makes a table end
    /// with that block, puts the next row there, and gives 0. That works while the answer is kept.
    ///
    /// Nothing may scan the table on the primary, so it is never vacuumed.
    pub async fn prepare_sparse_table(&self) -> TempPath {
        let library = server_library("sparse.c").await;
        let script = format!(
            "CREATE FUNCTION skip_to(regclass, bigint) RETURNS int LANGUAGE c AS '{}';
             CREATE TABLE t (id bigint PRIMARY KEY, v int, pad text) WITH (autovacuum_enabled = off)",
            library.display()
        );
        self.psql(&script).await;
        // A table that is new to a cut, or to a query node, is read whole.
        self.checkpoint().await;
        if self.status().await.olap_url.is_some() {
            assert_eq!(self.olap("SELECT count(*) FROM t").await, "0");
        }
        library
    }
}
