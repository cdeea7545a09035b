//! What a leader says of its replication slots.

use base::Lsn;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlotStatus {
    pub name: String,
    pub state: SlotState,
    /// None while it is being made, and once it is invalid.
    pub confirmed_lsn: Option<Lsn>,
    /// Of the log, which the bucket keeps for it.
    pub held_bytes: u64,
    /// The catalogs keep the rows of so many transactions for it.
    pub xid_age: u64,
    /// It is so far behind that somebody should be told.
    pub is_at_risk: bool,
    /// Until it is invalidated, if it is not read and writes keep their pace. None if there are none.
    pub seconds_left: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SlotState {
    Active,
    Idle,
    Invalid,
}

/// PostgreSQL's settings of the change stream.
pub const STREAM_SETTINGS: [&str; 3] = ["wal_level", "max_wal_senders", "max_replication_slots"];

impl crate::ClusterConfig {
    /// Those of the [`STREAM_SETTINGS`] that it names, in lower case.
    pub fn stream_settings(&self) -> std::collections::BTreeMap<String, String> {
        let all = self
            .postgres
            .settings
            .iter()
            .map(|(name, it)| (name.to_lowercase(), it.to_lowercase()));
        all.filter(|(name, _)| STREAM_SETTINGS.contains(&&**name)).collect()
    }
}
