//! Says which tables were being worked on when a publisher died, so that the next can leave them out.
//!
//! Each thread has a file, in which it notes a table before it works on it and from which it takes the
//! note afterwards. Nothing is synced: the files need to outlive only the process.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::OnceLock;

use rows::TableId;

static DIRECTORY: OnceLock<PathBuf> = OnceLock::new();

thread_local! {
    /// Without it, on a full disk, nobody is blamed.
    static NOTE: Option<File> = DIRECTORY.get().and_then(|it| Some(tempfile::NamedTempFile::new_in(it).ok()?.keep().ok()?.0));
}

fn directory(node_dir: &Path) -> PathBuf {
    node_dir.join("publisher/at-work")
}

pub fn start(node_dir: &Path) {
    let _ = fs::create_dir_all(DIRECTORY.get_or_init(|| directory(node_dir)));
}

/// The note stands while the work runs, and not while it waits.
pub async fn on<T>(table: TableId, work: impl Future<Output = T>) -> T {
    let mut work = pin!(work);
    std::future::poll_fn(|context| {
        let _noted = Noted::new(table);
        work.as_mut().poll(context)
    })
    .await
}

struct Noted;

impl Noted {
    fn new(table: TableId) -> Noted {
        write(table);
        Noted
    }
}

impl Drop for Noted {
    fn drop(&mut self) {
        write(TableId::default());
    }
}

fn write(table: TableId) {
    let bytes = [table.database.to_le_bytes(), table.oid.to_le_bytes()];
    NOTE.with(|note| note.iter().for_each(|file| _ = file.write_at(bytes.as_flattened(), 0)));
}

/// What the last publisher left. It is then forgotten.
pub fn take(node_dir: &Path) -> Vec<TableId> {
    let read = |entry: fs::DirEntry| {
        let bytes = fs::read(entry.path()).ok()?;
        let ([database, oid], []) = bytes.as_chunks() else { return None };
        let (database, oid) = (u32::from_le_bytes(*database), u32::from_le_bytes(*oid));
        Some(TableId { database, oid }).filter(|table| *table != TableId::default())
    };
    let entries = fs::read_dir(directory(node_dir)).into_iter().flatten().flatten();
    let tables = entries.filter_map(read).collect();
    let _ = fs::remove_dir_all(directory(node_dir));
    tables
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_work_that_is_running_is_blamed() {
        let (dir, table) = (tempfile::tempdir().unwrap(), TableId { database: 5, oid: 16400 });
        start(dir.path());
        on(TableId { oid: 1, ..table }, async {}).await;
        assert_eq!(on(table, async { take(dir.path()) }).await, [table]);
    }
}
