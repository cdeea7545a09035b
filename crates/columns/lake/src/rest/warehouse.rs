//! What a warehouse's name stands for, and the prefix that carries it in a client's later requests.
//!
//! A client asks for its configuration once. Its prefix then names the database, and a position if it has one
//! for good. So no clock chooses that, and any query node can answer, after a restart too.

use std::sync::Arc;
use std::time::Duration;

use base::Lsn;
use rows::Database;

use super::client::{Client, Reader};
use super::cuts::Served;
use super::{Catalog, Moment, Refusal, Rights, bad_request, expired, not_found, unavailable};
use crate::cut::Stamp;

/// These follow a database's name in a warehouse's.
const NOW: &str = "@now";
const CUT: &str = "@cut";

/// What follows the database's part of a prefix.
#[derive(Clone, Copy)]
enum Pin {
    None,
    /// One `ATTACH` of DuckDB's.
    Session(u64),
    Cut(Stamp),
    /// With the time at which it was the latest.
    Position(Lsn, Stamp),
}

/// A database, as far as one reader is shown it.
pub struct Opened {
    pub database: Arc<Database>,
    pub source: Source,
    /// `None` stands for everything.
    pub rights: Option<Box<dyn Rights>>,
}

pub enum Source {
    Bucket(Served),
    /// The node makes each snapshot, and serves its files.
    Node(Arc<dyn Moment>, Timing),
}

#[derive(Clone, Copy)]
pub enum Timing {
    /// The rows are those of the moment, which was the latest at that time.
    Fixed(Stamp),
    /// The moment gives only the schema. See [`super::ticks`].
    ByClock { session: u64 },
}

impl Source {
    pub fn catalog(&self) -> &Arc<rows::Catalog> {
        match self {
            Source::Bucket(served) => &served.cut.catalog,
            Source::Node(moment, _) => moment.catalog(),
        }
    }

    fn position(&self) -> Lsn {
        match self {
            Source::Bucket(served) => served.cut.position,
            Source::Node(moment, _) => moment.position(),
        }
    }

    fn no_such_database(&self, name: &str) -> Refusal {
        let why = format!("there is no database {name} at {}", self.position());
        not_found("NoSuchWarehouseException", why)
    }
}

impl Opened {
    pub fn position(&self) -> Lsn {
        self.source.position()
    }
}

impl Catalog {
    /// The prefix for a client that connects to this warehouse.
    pub async fn connect(&self, warehouse: &str, reader: &Reader) -> Result<String, Refusal> {
        // A database may have such a name itself.
        let own_name = |suffix, catalog: &rows::Catalog| {
            warehouse.strip_suffix(suffix).filter(|_| catalog.database(warehouse).is_none())
        };
        let mut pinned = None;
        if warehouse.ends_with(NOW) {
            let moment = self.host.open(None).await?;
            moment.keep();
            let pin = Pin::Position(moment.position(), Stamp::ago(Duration::ZERO));
            pinned = own_name(NOW, moment.catalog()).map(|name| (name, pin));
        } else if warehouse.ends_with(CUT) {
            let Served { newest, .. } = Served::newest(self).await?;
            pinned = own_name(CUT, &newest.catalog).map(|name| (name, Pin::Cut(newest.stamp)));
        }
        let (name, pin) = match pinned {
            Some(pinned) => pinned,
            None if reader.client.hook().is_some() => {
                (warehouse, Pin::Session(self.ticks.begin_session().await))
            }
            None => (warehouse, Pin::None),
        };
        let source = self.source(pin, reader).await?;
        let database =
            source.catalog().database(name).ok_or_else(|| source.no_such_database(name))?;
        self.rights(reader, source.catalog(), database).await?;
        Ok(prefix_of(database)
            + &match pin {
                Pin::None => String::new(),
                Pin::Session(session) => format!("-for-{session}"),
                Pin::Cut(stamp) => format!("-at-{}", stamp.0),
                Pin::Position(position, time) => {
                    format!("-now-{}", self.pins.sign(&(position, time)))
                }
            })
    }

    pub async fn open(&self, prefix: &str, reader: &Reader) -> Result<Opened, Refusal> {
        let parts = Vec::from_iter(prefix.splitn(4, '-'));
        let (own, pin) = parts.split_at(parts.len().min(2));
        let pin = match *pin {
            [] => Some(Pin::None),
            ["for", session] => session.parse().ok().map(Pin::Session),
            ["at", stamp] => stamp.parse().ok().map(Stamp).map(Pin::Cut),
            ["now", signed] => self.pins.open(signed).map(|(at, time)| Pin::Position(at, time)),
            _ => None,
        };
        let unknown = || {
            bad_request(format!(
                "this catalog has not given out the prefix {prefix}; connect again"
            ))
        };
        let (pin, oid) = pin.zip(own[0].parse().ok()).ok_or_else(unknown)?;
        self.check_connect(reader, oid).await?;
        let source = self.source(pin, reader).await?;
        let found = source.catalog().databases.get(&oid);
        let database = found.ok_or_else(|| source.no_such_database(prefix))?.clone();
        if own.len() > 1 && own.join("-") != prefix_of(&database) {
            let why =
                format!("the database has been renamed to {}; attach it again", database.name);
            return Err(bad_request(why));
        }
        let rights = self.rights(reader, source.catalog(), &database).await?;
        Ok(Opened { database, source, rights })
    }

    async fn source(&self, pin: Pin, reader: &Reader) -> Result<Source, Refusal> {
        let by_clock = async |session| {
            self.ticks.check_own(session)?;
            Ok(Source::Node(self.host.open(None).await?, Timing::ByClock { session }))
        };
        let fixed = async |position, time| {
            Ok(Source::Node(self.host.open(Some(position)).await?, Timing::Fixed(time)))
        };
        match pin {
            Pin::Session(session) => by_clock(session).await,
            Pin::None if matches!(reader.client, Client::DuckDb(it) if it.expects_last_commit) => {
                by_clock(self.ticks.common_session()).await
            }
            // Each request holds its position anew, so one that keeps asking would stop retention.
            Pin::Position(_, time) if time < Stamp::ago(self.pin_lifetime) => Err(expired()),
            Pin::Position(position, time) => fixed(position, time).await,
            Pin::None | Pin::Cut(_) => {
                let served = match pin {
                    Pin::Cut(stamp) => Served::pinned(self, stamp).await?,
                    _ => Served::newest(self).await?,
                };
                match (reader.login, served.newest.position) {
                    (None, _) => Ok(Source::Bucket(served)),
                    (_, Lsn::ZERO) => Err(unavailable(anyhow::anyhow!("there is no cut yet"))),
                    // A role has no keys to the bucket.
                    (_, position) => fixed(position, served.newest.stamp).await,
                }
            }
        }
    }
}

/// It needs no escaping, and is good only while the database keeps its name: a client would otherwise go
/// on reading it under one that another may have taken.
fn prefix_of(database: &Database) -> String {
    format!("{}-{:08x}", database.oid, crc32c::crc32c(database.name.as_bytes()))
}
