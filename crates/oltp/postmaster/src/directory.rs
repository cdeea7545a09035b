//! One incarnation's data directory. Nothing in it is synced, and nothing outlives the incarnation.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, FileTypeExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use pgformat::directory::{AUTO_CONF_PATH, DataDirectory, Placeholder};
use shim::BootFiles;

use crate::settings::Settings;

const NAME_PREFIX: &str = "pgdata-";

pub struct Directory {
    path: PathBuf,
    /// Not written here: the shim makes each when it is first used.
    pub placeholders: Vec<Placeholder>,
    pub files: BootFiles,
}

impl Directory {
    fn at(path: PathBuf) -> Directory {
        Directory { path, placeholders: Vec::new(), files: BootFiles::default() }
    }

    /// Makes a directory with a new name under `parent`, so that no boot waits for a deletion.
    pub async fn write(
        parent: &Path,
        mut contents: DataDirectory,
        settings: &Settings,
    ) -> Result<Directory> {
        let (parent, settings) = (parent.to_owned(), settings.clone());
        tokio::task::spawn_blocking(move || {
            let mut write = || {
                DirBuilder::new().recursive(true).mode(0o700).create(&parent)?;
                let mut directory = Directory::at(make_private_in(&parent)?);
                directory.placeholders = std::mem::take(&mut contents.placeholders);
                directory.fill(&contents, &settings).map(|()| directory)
            };
            write()
                .with_context(|| format!("cannot write a data directory in {}", parent.display()))
        })
        .await?
    }

    fn fill(&mut self, contents: &DataDirectory, settings: &Settings) -> io::Result<()> {
        fs::set_permissions(&self.path, PermissionsExt::from_mode(0o700))?;
        for path in &contents.directories {
            DirBuilder::new().mode(0o700).create(self.path.join(path))?;
        }
        for file in &contents.files {
            let is_ignored = settings.ignore_stored && file.path == AUTO_CONF_PATH;
            self.write_file(&file.path, if is_ignored { &[] } else { &file.contents })?;
        }
        if !settings.left_out.is_empty() {
            self.write_file(shim::LEFT_OUT_FILE, &settings.left_out.concat())?;
        }
        for (path, text) in settings.files() {
            self.write_file(path, text.as_bytes())?;
        }
        Ok(())
    }

    fn write_file(&mut self, path: &str, contents: &[u8]) -> io::Result<()> {
        let file = OpenOptions::new()
            .write(true)
            .create_new(true)
            .mode(0o600)
            .open(self.path.join(path))?;
        // The log's records have checksums of their own.
        if !path.starts_with("pg_wal/") {
            self.files.add(path, contents);
        }
        write_sparsely(&file, contents)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Removes what killed supervisors have left under `parent`.
    pub fn discard_leftovers(parent: &Path) {
        for entry in parent.read_dir().into_iter().flatten().flatten() {
            if entry.file_name().to_string_lossy().starts_with(NAME_PREFIX) {
                drop(Directory::at(entry.path()));
            }
        }
    }
}

impl Drop for Directory {
    fn drop(&mut self) {
        let path = std::mem::take(&mut self.path);
        tokio::task::spawn_blocking(move || match fs::remove_dir_all(&path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                tracing::warn!("cannot remove {}: {error}", path.display());
            }
            _ => {}
        });
    }
}

/// Holds a second name for a server's socket, where PostgreSQL's user cannot put a link to another.
pub struct SocketDir {
    opened: File,
    _directory: Directory,
}

impl SocketDir {
    pub fn of(data: &Directory) -> io::Result<SocketDir> {
        const NAME: &str = ".s.PGSQL.5432";
        let path = make_private_in(data.path.parent().ok_or(io::ErrorKind::NotFound)?)?;
        let directory = Directory::at(path);
        fs::hard_link(data.path.join(NAME), directory.path.join(NAME))?;
        let socket = directory.path.join(NAME).symlink_metadata()?;
        if !socket.file_type().is_socket() || socket.uid() != data.path.metadata()?.uid() {
            return Err(io::Error::other("something else has taken its name"));
        }
        Ok(SocketDir { opened: File::open(&directory.path)?, _directory: directory })
    }

    /// By descriptor, since a socket's path must be short.
    pub fn path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.opened.as_raw_fd()).into()
    }
}

fn make_private_in(parent: &Path) -> io::Result<PathBuf> {
    let mut builder = tempfile::Builder::new();
    builder.prefix(NAME_PREFIX).permissions(PermissionsExt::from_mode(0o700));
    Ok(builder.tempdir_in(parent)?.keep())
}

/// The log segment that a boot needs is 16 MB, and nearly all zeros.
fn write_sparsely(file: &File, contents: &[u8]) -> io::Result<()> {
    const PIECE_BYTES: usize = 64 << 10;
    static ZEROS: [u8; PIECE_BYTES] = [0; PIECE_BYTES];
    for (number, piece) in contents.chunks(PIECE_BYTES).enumerate() {
        if piece != &ZEROS[..piece.len()] {
            std::os::unix::fs::FileExt::write_all_at(file, piece, (number * PIECE_BYTES) as u64)?;
        }
    }
    file.set_len(contents.len() as u64)
}
