//! Small files that carry a version and a checksum.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;

const FORMAT: u32 = 2;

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
pub fn replace(path: &Path, value: &impl Serialize) -> Result<()> {
    let temporary = path.with_extension("new");
    let write = || {
        let mut file = File::create(&temporary)?;
        file.write_all(&seal(value).repeat(2))?;
        file.sync_all()?;
        fs::rename(&temporary, path)
    };
    write().with_context(|| format!("cannot write {}", path.display()))?;
    sync_directory(path.parent().context("a file is in a directory")?)
}

/// Reads what [`replace`] wrote. None if there is no such file.
pub fn load<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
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

pub fn sync_directory(path: &Path) -> Result<()> {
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
    pub fn open(path: &Path) -> Result<NamedFile> {
        let name = path.display().to_string();
        let file = File::options().write(true).create(true).truncate(false).open(path);
        Ok(NamedFile { file: file.with_context(|| format!("cannot open {name}"))?, name })
    }

    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.file.write_all_at(bytes, offset).with_context(|| format!("cannot write {}", self.name))
    }

    pub fn set_length(&self, bytes: u64) -> Result<()> {
        self.file.set_len(bytes).with_context(|| format!("cannot extend {}", self.name))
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
        let path = dir.path().join("control");
        replace(&path, &(7u64, "seven")).unwrap();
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
