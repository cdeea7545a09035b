//! Who sends a request, and what each engine must be told so that it does not misread a table.

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::uri::Authority;
use axum::http::{HeaderMap, header};
use node::http::Peer;
use serde_json::Value;

use super::{Catalog, Refusal, bad_request, decimals};
use crate::cut::{Group, Stamp};
use crate::data_file::Form;
use crate::fresh::Login;
use crate::iceberg::{Currency, Schema, with_stand_ins};
use crate::scales::Digits;

/// Python's dates begin here, and pyiceberg could not list a table's history if that began earlier.
const YEAR_ONE_MS: i64 = -62_135_596_800_000;

/// The end of the year 9999. DuckDB refuses `AT (…)` for a snapshot that is so dated, and finds it by the log all the same.
pub const END_OF_TIME: Stamp = Stamp(253_402_300_799_000);

/// DuckDB looks a transaction's start up in a table's log of snapshots. That may be so long ago, by its clock.
pub const TRANSACTION_MS_MAX: u64 = 600_000;

const NO_STAND_IN: &str = "is not served under its name, and this engine could take another table's \
    column for it; add a text column to the table and VACUUM FULL it, or read it on the analytic endpoint";

#[derive(Clone)]
pub struct Reader {
    pub client: Client,
    /// It reads the snapshot that a table had when its transaction began, as DuckDB does since 1.5.
    pub goes_by_clock: bool,
    /// `None` if it bears the catalog's own token.
    pub login: Option<Login>,
    pub peer: Peer,
    /// This node's scheme, host and port, as the client knows them.
    pub origin: String,
}

impl FromRequestParts<Arc<Catalog>> for Reader {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, _: &Arc<Catalog>) -> Result<Reader, Refusal> {
        let host = parts.headers.get(header::HOST).and_then(|it| it.to_str().ok());
        let host = host.and_then(|it| it.parse::<Authority>().ok());
        let unknown = || bad_request("the request names no host".into());
        let (host, &peer): (_, &Peer) = host.zip(parts.extensions.get()).ok_or_else(unknown)?;
        let origin = format!("{}://{host}", if peer.is_encrypted { "https" } else { "http" });
        Ok(Reader {
            client: Client::of(&parts.headers),
            goes_by_clock: duckdb_version(&parts.headers).is_some_and(|it| it >= (1, 5)),
            login: parts.extensions.get().copied(),
            peer,
            origin,
        })
    }
}

fn duckdb_version(headers: &HeaderMap) -> Option<(u32, u32)> {
    let agent = headers.get(header::USER_AGENT)?.to_str().ok()?;
    let mut numbers = agent.strip_prefix("duckdb/v")?.split('.').map(|it| it.parse().ok());
    Some((numbers.next()??, numbers.next()??))
}

#[derive(Clone, Copy, PartialEq)]
pub enum Client {
    DuckDb,
    PyIceberg,
    /// Iceberg's own library, which Spark uses.
    Java,
    Other,
}

impl Client {
    fn of(headers: &HeaderMap) -> Client {
        let value = |name: &str| headers.get(name).map_or(&[][..], |it| it.as_bytes());
        match value(header::USER_AGENT.as_str()) {
            agent if agent.starts_with(b"duckdb/") => Client::DuckDb,
            agent if agent.starts_with(b"PyIceberg/") => Client::PyIceberg,
            _ if value("x-client-version").starts_with(b"Apache Iceberg ") => Client::Java,
            _ => Client::Other,
        }
    }

    /// The schema that it gets for a table's files. `others` are all the tables that it can name.
    pub fn schema<'a>(
        self,
        mut schema: Schema,
        table: &rows::Table,
        groups: &[&Group],
        digits: impl Fn(i16) -> Option<Digits>,
        others: impl Iterator<Item = &'a Arc<rows::Table>>,
        currency: Currency,
    ) -> Result<Value, Refusal> {
        // Only these are known to fail on a stand-in, and never to read the metadata file in place of
        // the answer. pyiceberg needs none, since it has no subqueries.
        if !matches!(self, Client::DuckDb | Client::Java) {
            return Ok(schema.to_json());
        }
        for (column, field) in table.columns.iter().zip(&mut schema.fields) {
            if Form::of(column, Default::default).decimal().is_some() {
                field.kind = decimals::fitted(&field.kind, digits(column.number), self);
            }
        }
        let keeps_name = |column: &rows::Column| match Form::of(column, Default::default) {
            Form::Spelled | Form::Bytes => false,
            Form::Cents => currency == Currency::Dollars,
            _ => true,
        };
        // DuckDB takes a table's name for its whole row.
        let names = others.flat_map(|table| {
            let columns = table.columns.iter().filter(|it| keeps_name(it));
            columns.map(|it| it.name.as_str()).chain([table.name.as_str()])
        });
        with_stand_ins(&schema, table, groups, names, self == Client::DuckDb).map_err(|column| {
            bad_request(format!("{}.{}: column {column} {NO_STAND_IN}", table.schema, table.name))
        })
    }

    /// Has the only snapshot of what [`crate::iceberg::Snapshot::metadata`] gives count from that time on.
    pub fn date(self, metadata: &mut Value, mut since: Stamp) {
        if self == Client::DuckDb {
            since = Stamp(since.0.saturating_sub(TRANSACTION_MS_MAX));
            metadata["snapshots"][0]["timestamp-ms"] = END_OF_TIME.0.into();
        }
        metadata["last-updated-ms"] = since.0.into();
        metadata["snapshot-log"][1]["timestamp-ms"] = since.0.into();
        if self == Client::PyIceberg {
            metadata["snapshot-log"][0]["timestamp-ms"] = YEAR_ONE_MS.into();
        }
    }
}
