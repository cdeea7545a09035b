//! Nodes that starve for CPU lose their leases, so only so many clusters run at once.

use std::fs::{self, File};
use std::time::Duration;

use tokio::sync::Mutex;

use crate::Cluster;

const CORES_PER_CLUSTER: usize = 4;
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// Waits for one of the places that all the test programs of a build share. Dropping the file frees it.
pub async fn take_place() -> File {
    static QUEUE: Mutex<()> = Mutex::const_new(());
    let _first_in_line = QUEUE.lock().await;
    let dir = Cluster::binary().with_file_name("room");
    fs::create_dir_all(&dir).expect("the build's directory can be written");
    let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get());
    loop {
        for place in 0..cores.div_ceil(CORES_PER_CLUSTER) {
            let file = File::create(dir.join(place.to_string())).expect("its directory exists");
            if file.try_lock().is_ok() {
                return file;
            }
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}
