//! Stops the transcoder, and nothing else, while the node's directory has a file `hold-transcoder`.
//!
//! If the file is empty, no new cut is begun. Tests name a later step in it, and kill the node there.
//!
//! It shows what a stopped transcoder costs, and gains no speed. There is no such file by default, since the
//! lake would fall behind. Make it only to test or to measure. See journal/16 for the steps of a cut.

use std::path::{Path, PathBuf};

use prometheus::IntGauge;

use crate::TICK;

#[derive(Clone, Copy)]
pub enum Step {
    Start,
    /// The table with this oid is about to be written. Only it waits, and the file may list several.
    Table(u32),
    /// Some of the cut's objects may be in the bucket.
    Drafted,
    /// All of them are, and the head does not name the cut.
    Uploaded,
    /// The head does, and the transcoder has told nobody.
    Published,
    /// A published cut is about to be exported beside later ones. Only that waits.
    Export,
    /// A stripe's image is in the bucket, and nothing refers to it.
    ImageUploaded,
    /// Images are in a manifest, and are about to enter a cut.
    ImageEntering,
    /// Objects have expired and been found, and are about to be deleted.
    GarbageFound,
    /// They have been, and others may not have.
    GarbageDeleted,
    /// The uploader has made sure of the bucket, and is about to write log or a note.
    WriteAllowed,
    /// It has, and is about to delete.
    DeletionAllowed,
}

#[derive(Clone)]
pub struct Hold {
    file: PathBuf,
    held: IntGauge,
}

/// Counts for as long as it lives.
struct Held<'a>(&'a IntGauge);

impl Drop for Held<'_> {
    fn drop(&mut self) {
        self.0.dec();
    }
}

impl Hold {
    /// `held` counts the steps that are being held.
    pub fn new(node_dir: &Path, held: &IntGauge) -> Hold {
        Hold { file: node_dir.join("hold-transcoder"), held: held.clone() }
    }

    pub async fn at(&self, step: Step) {
        let name = match step {
            Step::Start => "",
            Step::Table(oid) => &oid.to_string(),
            Step::Drafted => "drafted",
            Step::Uploaded => "uploaded",
            Step::Published => "published",
            Step::Export => "export",
            Step::ImageUploaded => "image-uploaded",
            Step::ImageEntering => "image-entering",
            Step::GarbageFound => "garbage-found",
            Step::GarbageDeleted => "garbage-deleted",
            Step::WriteAllowed => "write-allowed",
            Step::DeletionAllowed => "deletion-allowed",
        };
        let mut held = None;
        let is_named = |text: String| text.trim().split(',').any(|it| it == name);
        while std::fs::read_to_string(&self.file).is_ok_and(is_named) {
            held.get_or_insert_with(|| {
                self.held.inc();
                Held(&self.held)
            });
            tokio::time::sleep(TICK).await;
        }
    }
}
