//! Who sends a request, and what each engine must be told so that it does not misread a table.

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::uri::Authority;
use axum::http::{HeaderMap, header};
use node::http::Peer;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::cuts::MISREAD;
use super::duckdb::{DuckDb, Hook};
use super::{Catalog, Refusal, bad_request, decimals, unavailable};
use crate::cut::Group;
use crate::data_file::Form;
use crate::fresh::Login;
use crate::iceberg::{Currency, Field, Schema, StandIn, given_up, with_stand_ins};
use crate::scales::Digits;

const NO_STAND_IN: &str = "is not served under its name, and this engine could take another table's \
    column for it; add a text column to the table and VACUUM FULL it, or read it on the analytic endpoint";

#[derive(Clone)]
pub struct Reader {
    pub client: Client,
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
            login: parts.extensions.get().copied(),
            peer,
            origin,
        })
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Client {
    DuckDb(DuckDb),
    PyIceberg,
    /// Iceberg's own library, which Spark uses.
    Java,
    Other,
}

impl Client {
    fn of(headers: &HeaderMap) -> Client {
        let value = |name: &str| headers.get(name).map_or(&[][..], |it| it.as_bytes());
        match value(header::USER_AGENT.as_str()) {
            agent if let Some(rest) = agent.strip_prefix(b"duckdb/") => {
                Client::DuckDb(DuckDb::of(&String::from_utf8_lossy(rest)))
            }
            agent if agent.starts_with(b"PyIceberg/") => Client::PyIceberg,
            _ if value("x-client-version").starts_with(b"Apache Iceberg ") => Client::Java,
            _ => Client::Other,
        }
    }

    pub fn is_duckdb(self) -> bool {
        matches!(self, Client::DuckDb(_))
    }

    pub fn hook(self) -> Option<Hook> {
        match self {
            Client::DuckDb(duckdb) => duckdb.hook,
            _ => None,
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
        let stand_in = match self {
            Client::DuckDb(duckdb) => duckdb.stand_in,
            Client::Java => Some(StandIn::HiddenField),
            Client::PyIceberg | Client::Other => return Ok(schema.to_json()),
        };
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
        let (absent, name) = (
            given_up(&schema, table, names, self.is_duckdb()),
            format!("{}.{}", table.schema, table.name),
        );
        let is_counted = |field: &Field| {
            let mut files = groups.iter().flat_map(|group| group.files.iter());
            let number = i16::try_from(field.id).ok().filter(|_| field.kind.is_primitive());
            files.all(|file| number.is_some_and(|it| file.statistics.column(it).is_some()))
        };
        if matches!(self, Client::DuckDb(it) if it.needs_null_counts)
            && !schema.fields.iter().all(is_counted)
        {
            return Err(DuckDb::would_miss_nulls(&name));
        }
        let Some(first) = absent.first() else { return Ok(schema.to_json()) };
        let stand_in = stand_in.ok_or_else(|| DuckDb::cannot_stand_in(&name, &first.name))?;
        if stand_in == StandIn::Address && groups.iter().any(|it| it.has_outdated_manifest()) {
            return Err(unavailable(anyhow::anyhow!("{name}: {MISREAD}")));
        }
        with_stand_ins(&schema, table, groups, &absent, stand_in)
            .map_err(|column| bad_request(format!("{name}: column {column} {NO_STAND_IN}")))
    }
}
