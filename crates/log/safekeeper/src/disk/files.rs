//! Small files that carry a version and a checksum.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, MetadataExt};

use anyhow::{Context, Result, bail, ensure};
use nix::fcntl::{AT_FDCWD, RenameFlags, posix_fallocate, renameat2};
use node::pinned::PinnedPath;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::room::is_lacking;

const FORMAT: u32 = 2;

const SPARE_GROWTH_BYTES: usize = 1024;

/// The format, the payload's length, the payload, and a CRC-32C of those.
pub fn seal(value: &impl Serialize) -> Vec<u8> {
    let payload = postcard::to_stdvec(value).expect("it is plain data");
    let mut sealed = [FORMAT, payload.len() as u32].map(u32::to_le_bytes).concat();
    sealed.extend(payload);
    sealed.extend(crc32c::crc32c(&sealed).to_le_bytes());
    sealed
}

/// None if the checksum is wrong. Bytes after the checksum are ignored.
pub fn unseal<T: DeserializeOwned>(bytes: &[u8]) -> Result<Option<T>> {
    let word = |at: usize| Some(u32::from_le_bytes(*bytes.get(at..)?.first_chunk()?));
    let end = 8 + word(4).unwrap_or(0) as usize;
    if word(end).is_none_or(|checksum| checksum != crc32c::crc32c(&bytes[..end])) {
        return Ok(None);
    }
    let format = word(0).unwrap_or_default();
    ensure!(format == FORMAT, "its format is {format}, and this version reads {FORMAT}");
    Ok(Some(postcard::from_bytes(&bytes[8..end])?))
}

/// Replaces the file atomically and durably. It holds two copies, to outlive a flipped bit.
pub fn replace(dir: &PinnedPath, name: &str, value: &impl Serialize) -> Result<()> {
    let [path, temporary, spare] = ["", ".new", ".spare"].map(|end| dir.join([name, end].concat()));
    let bytes = seal(value).repeat(2);
    let write = || {
        let mut file = File::create(&temporary)?;
        file.write_all(&bytes)?;
        file.sync_all()?;
        fs::rename(&temporary, &path)
    };
    // It needs no block and frees none, so it works again and again while something else takes all there are.
    let exchange = || {
        let mut file = File::options().write(true).create(true).truncate(false).open(&spare)?;
        file.write_all(&bytes)?;
        file.set_len(bytes.len() as u64)?;
        file.sync_all()?;
        let (from, to) = (spare.as_ref(), path.as_ref());
        io::Result::Ok(renameat2(AT_FDCWD, from, AT_FDCWD, to, RenameFlags::RENAME_EXCHANGE)?)
    };
    let written = write().map_err(anyhow::Error::from).or_else(|error| {
        if !is_lacking(&error) || exchange().is_err() { Err(error) } else { Ok(()) }
    });
    written.with_context(|| format!("cannot write {}", path.display()))?;
    if !fs::metadata(&spare).is_ok_and(|it| it.len() >= bytes.len() as u64) {
        // Without it, the next write on a full disk costs a reserved segment.
        fs::write(&spare, vec![0; bytes.len() + SPARE_GROWTH_BYTES]).ok();
    }
    sync_directory(dir)
}

/// Reads what [`replace`] wrote. None if there is no such file.
pub fn load<T: DeserializeOwned>(path: &PinnedPath) -> Result<Option<T>> {
    let cannot_read = || format!("cannot read {}", path.display());
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        read => read.with_context(cannot_read)?,
    };
    for copy in [&bytes[..], &bytes[bytes.len() / 2..]] {
        if let Some(value) = unseal(copy).with_context(cannot_read)? {
            return Ok(Some(value));
        }
    }
    bail!(
        "{} is damaged; if the other safekeepers are well, empty this one's directory and start it again",
        path.display()
    )
}

pub fn sync_directory(path: &PinnedPath) -> Result<()> {
    let synced = File::open(path).and_then(|directory| directory.sync_all());
    synced.with_context(|| format!("cannot sync {}", path.display()))
}

/// An open file whose errors say which file it is.
pub struct NamedFile {
    file: File,
    name: String,
}

impl NamedFile {
    /// Creates the file if it is missing.
    pub fn open(path: &PinnedPath) -> Result<NamedFile> {
        let name = path.display().to_string();
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path);
        Ok(NamedFile { file: file.with_context(|| format!("cannot open {name}"))?, name })
    }

    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.file
            .read_exact_at(buffer, offset)
            .with_context(|| format!("cannot read {}", self.name))
    }

    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.file.write_all_at(bytes, offset).with_context(|| format!("cannot write {}", self.name))
    }

    /// Gives the file this length and all its blocks, so that no write within it finds the disk full.
    pub fn allot(&self, bytes: u64) -> Result<()> {
        let allot = || {
            let found = self.file.metadata()?;
            if found.len().min(found.blocks() * 512) < bytes {
                posix_fallocate(&self.file, 0, bytes as i64)?;
            }
            io::Result::Ok(())
        };
        allot().with_context(|| format!("cannot extend {}", self.name))
    }

    /// As [`NamedFile::sync`], for so much that a commit should not queue behind all of it.
    pub fn sync_in_pieces(&self) -> Result<()> {
        let synced = node::disk::out_of_turn(|| node::disk::sync_in_pieces(&self.file));
        synced.with_context(|| format!("cannot sync {}", self.name))
    }

    /// A failure must end the process: the kernel drops the pages, and a retry would succeed.
    pub fn sync(&self) -> Result<()> {
        crate::metrics::METRICS.syncs.inc();
        self.file.sync_data().with_context(|| format!("cannot sync {}", self.name))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_outlives_any_one_flipped_bit_but_never_reads_wrongly() {
        let dir = tempfile::tempdir().unwrap();
        let dir = PinnedPath::open(dir.path()).unwrap();
        let path = dir.join("control");
        replace(&dir, "control", &(7u64, "seven")).unwrap();
        let good = fs::read(&path).unwrap();
        for bit in 0..good.len() * 8 {
            let mut bytes = good.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            fs::write(&path, &bytes).unwrap();
            assert_eq!(load(&path).unwrap(), Some((7u64, "seven".to_owned())));

            bytes[(bit / 8 + good.len() / 2) % good.len()] ^= 1;
            fs::write(&path, &bytes).unwrap();
            assert!(load::<(u64, String)>(&path).unwrap_err().to_string().contains("is damaged"));
        }
    }
}
