//! Which query nodes may have a lease from the last leader. One that was removed or moved is not in this primary's file.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use node::roles_lease::{self, Holder};
use node::{NodeConfig, Role};
use parking_lot::Mutex;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::sleep;

const ASK_INTERVAL: Duration = Duration::from_millis(250);

/// It has the format's version.
const FILE_NAME: &str = "lease-holders-1.json";

/// As the last leader said, which may have been this primary.
pub struct Holders {
    known: Arc<Mutex<Vec<Holder>>>,
    _asking: JoinSet<()>,
}

impl Holders {
    pub fn follow(config: &NodeConfig) -> Holders {
        let saved = fs::read(config.dir.join(FILE_NAME)).unwrap_or_default();
        let saved: Vec<Holder> = serde_json::from_slice(&saved).unwrap_or_default();
        let (known, mut asking) = (Arc::new(Mutex::new(saved)), JoinSet::new());
        for primary in config.cluster.with_role(Role::Primary) {
            let (config, known, primary) = (config.clone(), known.clone(), primary.clone());
            asking.spawn(async move {
                loop {
                    if let Ok(holders) = roles_lease::holders(&config.cluster, &primary).await
                        && std::mem::replace(&mut *known.lock(), holders.clone()) != holders
                    {
                        let path = config.dir.join(FILE_NAME);
                        spawn_blocking(move || save(path, &holders));
                    }
                    sleep(ASK_INTERVAL).await;
                }
            });
        }
        Holders { known, _asking: asking }
    }

    pub fn list(&self) -> Vec<Holder> {
        self.known.lock().clone()
    }
}

fn save(path: PathBuf, holders: &[Holder]) {
    let (new, text) =
        (path.with_extension("new"), serde_json::to_vec(holders).expect("it is plain data"));
    if let Err(error) = fs::write(&new, text).and_then(|()| fs::rename(&new, &path)) {
        tracing::warn!("cannot write {}: {error}", path.display());
    }
}
