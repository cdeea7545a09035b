//! Takes objects out of the kernel's cache once nobody reads them.
//!
//! Most are read back within seconds and then never again. On a machine that runs the whole cluster they
//! would fill the memory, and on a virtual one each page that is touched for the first time costs a fault in the host.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};

const LOOK_EVERY: Duration = Duration::from_secs(1);
const WARM_FOR: Duration = Duration::from_secs(45);

/// Smaller objects, and any beyond so many at a time, are left to the kernel.
const OBJECT_BYTES_MIN: u64 = 256 << 10;
const OBJECTS_MAX: usize = 16 << 10;

pub struct Cooling {
    objects: PathBuf,
    last_used: Mutex<HashMap<String, Instant>>,
}

impl Cooling {
    pub fn start(objects: PathBuf) -> io::Result<Arc<Cooling>> {
        let cooling = Arc::new(Cooling { objects, last_used: Mutex::default() });
        let weak = Arc::downgrade(&cooling);
        let keep_cooling = move || {
            while weak.upgrade().map(|it| it.drop_unused(WARM_FOR)).is_some() {
                std::thread::sleep(LOOK_EVERY);
            }
        };
        std::thread::Builder::new().name("cooling".into()).spawn(keep_cooling)?;
        Ok(cooling)
    }

    pub fn note_use(&self, key: &str, size_bytes: u64) {
        let mut last_used = self.last_used.lock().expect("nothing panics with it");
        if size_bytes >= OBJECT_BYTES_MIN && last_used.len() < OBJECTS_MAX {
            last_used.insert(key.to_owned(), Instant::now());
        }
    }

    /// Nothing relies on this, so its errors are ignored.
    fn drop_unused(&self, unused_for: Duration) {
        let mut last_used = self.last_used.lock().expect("nothing panics with it");
        let unused = Vec::from_iter(last_used.extract_if(|_, at| at.elapsed() >= unused_for));
        drop(last_used);
        for file in unused.iter().filter_map(|(key, _)| File::open(self.objects.join(key)).ok()) {
            posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED).ok();
        }
    }
}

/// The kernel would read megabytes ahead in one request, and commits on the same disk would wait for that.
pub fn read_only_what_is_asked(file: &File) {
    if node::cores::are_divided() {
        posix_fadvise(file, 0, 0, PosixFadviseAdvice::POSIX_FADV_RANDOM).ok();
    }
}
