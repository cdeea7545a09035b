//! Whether the leader has rows in unlogged tables, or has used unlogged sequences, which end with its incarnation.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use axum::Router;
use axum::extract::Path as Asked;
use axum::routing::get;

/// Followed by the postmaster's process id. The answer is `true` or `false`.
pub const UNLOGGED_ROWS_PATH: &str = "/unlogged-rows";

pub fn routes(node_dir: PathBuf) -> Router {
    let answer = move |Asked(postmaster_pid): Asked<u32>| async move {
        let look = move || has_unlogged_rows(&node_dir, postmaster_pid);
        tokio::task::spawn_blocking(look).await.unwrap_or(true).to_string()
    };
    Router::new().route(&format!("{UNLOGGED_ROWS_PATH}/{{postmaster_pid}}"), get(answer))
}

/// Judged by the placeholders' sizes, so it needs no login and waits for no lock. A table's init fork
/// is empty, unlike an index's. Rows that were deleted count until a vacuum.
pub fn has_unlogged_rows(node_dir: &Path, postmaster_pid: u32) -> bool {
    let is_current = |directory: &PathBuf| {
        node::postgres::lock_file(directory).first() == Some(&postmaster_pid.to_string())
    };
    let bytes = |path: &str| fs::symlink_metadata(path).map(|file| file.len()).ok();
    let is_used = |path: &str| {
        fs::symlink_metadata(path).is_ok_and(|file| file.mode() & 0o777 == shim::USED_SEQUENCE_MODE)
    };
    let is_init_fork_of_rows = |file: PathBuf| {
        let file = file.to_string_lossy();
        let main = file.strip_suffix("_init");
        main.is_some_and(|main| bytes(&file) == Some(0) && bytes(main) > Some(0) || is_used(&file))
    };
    let databases =
        entries(node_dir.to_owned()).filter(is_current).flat_map(|it| entries(it.join("base")));
    databases.flat_map(entries).any(is_init_fork_of_rows)
}

fn entries(directory: PathBuf) -> impl Iterator<Item = PathBuf> {
    directory.read_dir().into_iter().flatten().flatten().map(|entry| entry.path())
}
