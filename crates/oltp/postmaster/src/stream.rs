//! The settings of the change stream, which only a primary has.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use pgformat::state::Slots;

/// Only the cluster's configuration may name these, and only a primary reads them.
pub const SETTINGS: [&str; 3] = node::slots::STREAM_SETTINGS;

const WAL_LEVEL: &str = SETTINGS[0];
const MAX_WAL_SENDERS: &str = SETTINGS[1];
const MAX_SLOTS: &str = SETTINGS[2];

/// PostgreSQL's, for both counts.
const DEFAULT_COUNT: usize = 10;

type Configured = BTreeMap<String, String>;

pub fn is_setting(name: &str) -> bool {
    SETTINGS.iter().any(|own| own.eq_ignore_ascii_case(name))
}

fn value_of<'a>(settings: &'a Configured, name: &str) -> Option<&'a String> {
    settings.iter().find(|(key, _)| key.eq_ignore_ascii_case(name)).map(|(_, value)| value)
}

fn is_asked_for(settings: &Configured) -> Result<bool> {
    match value_of(settings, WAL_LEVEL).map(|it| it.to_lowercase()).as_deref() {
        None | Some("replica") => Ok(false),
        Some("logical") => Ok(true),
        Some(other) => {
            bail!(
                "the PostgreSQL setting {WAL_LEVEL} cannot be changed to {other}, only to replica or logical"
            )
        }
    }
}

fn count(settings: &Configured, name: &str) -> Result<usize> {
    let count = value_of(settings, name).map_or(Ok(DEFAULT_COUNT), |it| it.parse()).unwrap_or(0);
    ensure!(count > 0, "the PostgreSQL setting {name} must be a whole number, and at least 1");
    Ok(count)
}

pub fn check(settings: &Configured) -> Result<()> {
    is_asked_for(settings).and(count(settings, MAX_WAL_SENDERS)).and(count(settings, MAX_SLOTS))?;
    Ok(())
}

/// How one incarnation runs.
///
/// The stream is off by default. It gains publications' consumers, and costs a tenth more log, so it is for
/// clusters that have one. See journal 363.
pub struct Plan {
    /// The values of [`SETTINGS`], if it is on.
    pub settings: Option<[String; 3]>,
    pub complaint: Option<&'static str>,
}

impl Plan {
    /// A slot keeps it on, so that a primary with an older file cannot write log that the slot could not read.
    pub fn of(configured: &Configured, slots: &Slots) -> Result<Plan> {
        let (is_asked_for, slot_count) = (is_asked_for(configured)?, slots.lasting_count());
        let senders = count(configured, MAX_WAL_SENDERS)?;
        let slots_max = count(configured, MAX_SLOTS)?.max(slot_count);
        let on = Some(["logical".to_owned(), senders.to_string(), slots_max.to_string()]);
        let (settings, complaint) = match (is_asked_for, slots.are_known()) {
            (true, true) => (on, None),
            (true, false) => (
                None,
                Some(
                    "wal_level stays replica until the pageservers are upgraded, and the primaries restarted",
                ),
            ),
            (false, _) if slot_count > 0 => (
                on,
                Some(
                    "wal_level stays logical until the replication slots are dropped, and the primaries restarted",
                ),
            ),
            (false, _) => (None, None),
        };
        Ok(Plan { settings, complaint })
    }
}
