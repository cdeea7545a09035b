//! The endpoints' certificate and the rules of who may connect, which a node takes from its file whenever that changes,
//! as it does the layout.

use std::path::PathBuf;
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use prometheus::{IntGauge, register_int_gauge};
use serde::{Deserialize, Serialize};

use crate::{ClusterConfig, NodeConfig};

const LOOK_INTERVAL: Duration = Duration::from_millis(250);

static REFUSAL: Mutex<Option<String>> = Mutex::new(None);

/// What a node goes by at this moment.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Access {
    /// Of the user's own certificate. It is the same on nodes that have the same one.
    pub certificate_digest: Option<String>,
    #[serde(with = "humantime_serde")]
    pub certificate_expires: Option<SystemTime>,
    pub rules_digest: Option<String>,
    /// Why it has not taken what its file has now.
    pub refusal: Option<String>,
}

impl Access {
    pub fn of(cluster: &ClusterConfig) -> Access {
        let own = cluster.tls.own();
        Access {
            certificate_digest: own.as_ref().map(|it| digest(&it.identity.certificate)),
            certificate_expires: own.and_then(|it| it.expires),
            rules_digest: cluster.hba.digest(),
            refusal: REFUSAL.lock().clone(),
        }
    }

    pub(crate) fn export(&self) {
        static GAUGES: LazyLock<[IntGauge; 2]> = LazyLock::new(|| {
            [
                (
                    "tidemark_certificate_expiry_seconds",
                    "The Unix time at which the user's certificate expires, or 0",
                ),
                (
                    "tidemark_configuration_refused",
                    "1 while the node's file has changed, and cannot be used",
                ),
            ]
            .map(|(name, help)| register_int_gauge!(name, help).expect("the names are unique"))
        });
        let expires =
            self.certificate_expires.and_then(|it| it.duration_since(SystemTime::UNIX_EPOCH).ok());
        GAUGES[0].set(expires.unwrap_or_default().as_secs().cast_signed());
        GAUGES[1].set(self.refusal.is_some().into());
    }
}

pub(crate) fn digest(text: &str) -> String {
    crate::Secret::new(text).derive("a digest").reveal()[..16].to_owned()
}

/// Keeps `cluster` and all its clones up with the file that it was read from. A file that is missing changes nothing.
pub fn follow(file: PathBuf, cluster: ClusterConfig) -> Result<()> {
    let mut last_read = Vec::new();
    let follow = move || {
        loop {
            // A certificate may only be early.
            let last_refusal = REFUSAL.lock().clone();
            if let Some(changed) =
                std::fs::read(&file).ok().filter(|now| *now != last_read || last_refusal.is_some())
            {
                last_read = changed;
                let refusal = take(&last_read, &cluster).err().map(|why| format!("{why:#}"));
                if let Some(why) = refusal.as_ref().filter(|_| refusal != last_refusal) {
                    tracing::warn!("{} has changed, and is not used: {why}", file.display());
                }
                *REFUSAL.lock() = refusal;
            }
            std::thread::sleep(LOOK_INTERVAL);
        }
    };
    std::thread::Builder::new().name("access".into()).spawn(follow)?;
    Ok(())
}

fn take(text: &[u8], cluster: &ClusterConfig) -> Result<()> {
    let now = NodeConfig::parse(str::from_utf8(text)?)?.cluster;
    ensure!(now.owner() == cluster.owner(), "it is another cluster's");
    if now.epoch == cluster.epoch {
        cluster.hear_of_layout(now.layout_in_file());
    }
    let (before, after) = (Access::of(cluster), Access::of(&now));
    if before.certificate_digest != after.certificate_digest {
        now.tls.check_may_follow(&cluster.tls)?;
        cluster.tls.replace_own(&now.tls);
        tracing::info!("new connections are shown the new certificate");
    }
    if before.rules_digest != after.rules_digest {
        cluster.hba.replace(&now.hba);
        tracing::info!("new logins go by the new pg_hba.conf");
    }
    Ok(())
}
