//! The inputs that are kept in the repository: for each target, one compressed list.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;

fn path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(name)
}

/// Inputs that reach much of the parser, and then all that ever made it fail.
pub fn read(target: &str) -> Result<Vec<Vec<u8>>> {
    let packed = fs::read(path(&format!("{target}.zst")))?;
    let mut inputs: Vec<_> = postcard::from_bytes(&zstd::decode_all(&packed[..])?)?;
    let mut failed = fs::read_dir(path("failed"))?.collect::<Result<Vec<_>, _>>()?;
    // The order decides which changes the replay makes, and a directory's differs between machines.
    failed.sort_by_key(|file| file.file_name());
    for file in failed {
        if file.file_name().to_string_lossy().starts_with(&format!("{target}-")) {
            inputs.push(fs::read(file.path())?);
        }
    }
    Ok(inputs)
}

pub fn write(target: &str, inputs: &[Vec<u8>]) -> Result<()> {
    let packed = zstd::encode_all(&postcard::to_stdvec(inputs)?[..], 19)?;
    Ok(fs::write(path(&format!("{target}.zst")), packed)?)
}
