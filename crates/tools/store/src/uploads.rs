//! Multipart uploads in progress. They are not objects yet, so they do not outlive the process.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use prometheus::{IntGauge, register_int_gauge};
use s3s::{S3Result, s3_error};
use tempfile::TempPath;

const UPLOADS_MAX: usize = 10_000;
/// S3's own limit.
const PARTS_MAX: i32 = 10_000;
/// An upload that has been silent for this long was left by a client that died.
const ABANDONED_AFTER: Duration = Duration::from_secs(3600);

static UPLOADS: LazyLock<IntGauge> = LazyLock::new(|| {
    register_int_gauge!("tidemark_store_uploads", "Multipart uploads in progress").unwrap()
});

#[derive(Default)]
pub struct Uploads(Mutex<HashMap<String, Upload>>);

struct Upload {
    key: String,
    touched: Instant,
    parts: BTreeMap<i32, (String, Arc<TempPath>)>,
}

impl Uploads {
    /// Returns the new upload's id.
    pub fn begin(&self, key: String) -> S3Result<String> {
        let mut uploads = self.lock();
        uploads.retain(|_, upload| upload.touched.elapsed() < ABANDONED_AFTER);
        if uploads.len() >= UPLOADS_MAX {
            return Err(s3_error!(SlowDown, "too many multipart uploads are in progress"));
        }
        let id = random_name();
        uploads.insert(id.clone(), Upload { key, touched: Instant::now(), parts: BTreeMap::new() });
        UPLOADS.set(uploads.len() as i64);
        Ok(id)
    }

    /// Returns the part's tag.
    pub fn add_part(&self, id: &str, key: &str, number: i32, file: TempPath) -> S3Result<String> {
        if !(1..=PARTS_MAX).contains(&number) {
            return Err(s3_error!(InvalidArgument, "part numbers run from 1 to {PARTS_MAX}"));
        }
        let tag = random_name();
        self.with(id, key, |upload| upload.parts.insert(number, (tag.clone(), Arc::new(file))))?;
        Ok(tag)
    }

    /// The files of the parts that a client names by number and tag.
    pub fn parts(
        &self,
        id: &str,
        key: &str,
        wanted: &[(i32, String)],
    ) -> S3Result<Vec<Arc<TempPath>>> {
        if !wanted.is_sorted_by(|(earlier, _), (later, _)| earlier < later) {
            return Err(s3_error!(InvalidPartOrder));
        }
        self.with(id, key, |upload| {
            let find = |(number, tag): &(i32, String)| match upload.parts.get(number) {
                Some((stored_tag, file)) if stored_tag == tag => Ok(file.clone()),
                _ => Err(s3_error!(InvalidPart)),
            };
            wanted.iter().map(find).collect()
        })?
    }

    pub fn end(&self, id: &str) {
        let mut uploads = self.lock();
        uploads.remove(id);
        UPLOADS.set(uploads.len() as i64);
    }

    fn with<T>(&self, id: &str, key: &str, action: impl FnOnce(&mut Upload) -> T) -> S3Result<T> {
        let mut uploads = self.lock();
        let upload = uploads
            .get_mut(id)
            .filter(|upload| upload.key == key)
            .ok_or_else(|| s3_error!(NoSuchUpload))?;
        upload.touched = Instant::now();
        Ok(action(upload))
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<String, Upload>> {
        self.0.lock().expect("no holder panics")
    }
}

fn random_name() -> String {
    format!("{:032x}", rand::random::<u128>())
}
