//! The warehouse `DATABASE@now`: all tables at one position, which has every commit before the client connected.
//!
//! A client asks for its configuration once, and is given a prefix for all its later requests. That prefix names
//! a [`Pin`], so no clock chooses the position, and any query node can answer, after a restart too.
//!
//! [`Pin::now`] and [`Pin::open`] are all that knows a pin to be a cut.

use std::fmt;
use std::time::Duration;

use anyhow::{Result, anyhow};
use base::Lsn;

use super::served::Served;
use super::{Catalog, Refusal, bad_request, unavailable};
use crate::cut::{Cut, Stamp};

/// What follows a database's name in such a warehouse.
pub(super) const SUFFIX: &str = "@now";

/// Comes between the database's part of a prefix and the pin's.
const SEPARATOR: &str = "-at-";

/// A cut takes a few requests to the store in a row, and so does an export.
const WAIT_MAX: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A cut that holds a table back is taken only after so many tries. That table is then refused.
const TRIES_MAX: usize = 3;

#[derive(Clone, Copy)]
pub(super) struct Pin(Stamp);

impl fmt::Display for Pin {
    /// As the end of a prefix.
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{SEPARATOR}{}", self.0.0)
    }
}

impl Pin {
    /// The database's part of a prefix, and the pin if it has one.
    pub fn split(prefix: &str) -> Result<(&str, Option<Pin>), Refusal> {
        let Some((database, pin)) = prefix.split_once(SEPARATOR) else { return Ok((prefix, None)) };
        let unknown =
            |_| bad_request(format!("this catalog has not given out the prefix {prefix}"));
        Ok((database, Some(Pin(Stamp(pin.parse().map_err(unknown)?)))))
    }

    /// It has every commit that was acknowledged before the call.
    pub async fn now(catalog: &Catalog, database: &str) -> Result<Pin> {
        let choose = async {
            let mut tries = 0;
            loop {
                let served = served_through(catalog, catalog.host.committed().await?).await?;
                tries += 1;
                if tries == TRIES_MAX || is_level(&served.cut, database) {
                    catalog.host.hold(served.newest.position);
                    return Ok(Pin(served.newest.stamp));
                }
            }
        };
        tokio::time::timeout(WAIT_MAX, choose).await.map_err(|_| {
            anyhow!(
                "the last commits were not published within {WAIT_MAX:?}; try again, and see \
                 `tidemark status` for the cause"
            )
        })?
    }

    /// What it stands for, or an error. Never anything else.
    pub async fn open(
        self,
        Catalog { lake, host, retention, .. }: &Catalog,
    ) -> Result<Served, Refusal> {
        let expired = || {
            bad_request(format!(
                "the position that this client got for its {SUFFIX} warehouse has expired; connect \
                 to the catalog again"
            ))
        };
        let listed = async || {
            let entry = lake.find(|entry| entry.stamp <= self.0).await.map_err(unavailable)?;
            Ok(entry.filter(|entry| entry.stamp == self.0))
        };
        let mut entry = listed().await?;
        if entry.is_none() {
            // Another node may have given it out.
            lake.refresh().await.map_err(unavailable)?;
            entry = listed().await?;
        }
        let entry = entry.ok_or_else(expired)?;
        host.hold(entry.position);
        // The head lists a cut until the next one after it has expired.
        if self.0 < Stamp::ago(*retention / 2) && host.has_expired(entry.position).await {
            return Err(expired());
        }
        let newest = lake.cut(&entry.extent).await.map_err(unavailable)?;
        host.vouch(&newest).await.map_err(unavailable)?;
        let mut served = Served::new(lake, newest, self.0).await.map_err(unavailable)?;
        served.since = served.cut.stamp;
        Ok(served)
    }
}

/// Asks for a cut if the newest does not give other engines all up to `position`.
async fn served_through(Catalog { lake, host, .. }: &Catalog, position: Lsn) -> Result<Served> {
    let newest = async || {
        let cut = lake.cut_at_or_before(Lsn::MAX).await?;
        anyhow::Ok(Some(cut).filter(|cut| cut.exported_through() >= position))
    };
    let asked = async {
        let outcome = host.publish(position).await;
        lake.refresh().await?;
        // A table that cannot be published fails a checkpoint, and need not keep a client from the others.
        newest().await?.ok_or_else(|| {
            outcome.err().unwrap_or_else(|| anyhow!("the bucket lacks the cut at {position}"))
        })
    };
    // The node hears of each cut, mostly before the pageservers have uploaded all else.
    let heard = async {
        loop {
            if let Some(cut) = newest().await? {
                return anyhow::Ok(cut);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    let cut = tokio::select! {
        biased;
        cut = heard => cut?,
        cut = asked => cut?,
    };
    let stamp = cut.stamp;
    Served::new(lake, cut, stamp).await
}

/// Whether all the database's tables that can be published are at the cut's position.
fn is_level(cut: &Cut, database: &str) -> bool {
    let oid = cut.catalog.database(database).map(|it| it.oid);
    cut.cursor.behind().iter().all(|(id, lag)| Some(id.database) != oid || lag.failure.is_some())
}
