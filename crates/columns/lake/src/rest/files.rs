//! Serves the files of the snapshots that this node has made, to whoever has a signed path, as S3 would.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::Extension;
use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::StreamExt;
use node::lobby::Visitor;

use super::client::Reader;
use super::{Catalog, Refusal, Shared, forbidden, made, not_found, ticks, unavailable};
use crate::bucket::Lost;
use crate::cut::Stamp;
use crate::extent::Extent;
use crate::fresh::{Gone, Grant, Object, fingerprint};

/// A reader has about so much of a file in the node's memory, however slow it is.
const PIECE_BYTES: u64 = 256 << 10;

/// No file ever changes.
const LAST_MODIFIED: &str = "Thu, 01 Jan 2026 00:00:00 GMT";

#[derive(Clone)]
enum Contents {
    Stored(Extent),
    Made(Extent),
    InMemory(Bytes),
}

pub async fn file(
    State(catalog): Shared,
    Path((signed, name)): Path<(String, String)>,
    Extension(visitor): Extension<Visitor>,
    reader: Reader,
    method: Method,
    headers: HeaderMap,
) -> Response {
    let answer = async {
        let unknown = || not_found("NoSuchKey", format!("there is no file {name}"));
        let (grant, object): (Grant, _) = catalog.paths.open(&signed).ok_or_else(unknown)?;
        if grant.until < Stamp::ago(Duration::ZERO) {
            return Err(forbidden("this path has expired; load the table again".into()));
        }
        catalog.check_grant(&grant, reader.peer).await?;
        visitor.admit();
        let contents = match object {
            Object::Stored(extent) => Contents::Stored(extent),
            Object::Made(extent) => Contents::Made(extent),
            Object::Vector(recipe) => {
                Contents::InMemory(catalog.maker.vector(&recipe).await.map_err(unreadable)?.into())
            }
            Object::Timed { session, told } => {
                let span = ticks::span_named(&name).ok_or_else(unknown)?;
                Contents::Made(made::timed(&catalog, grant, (session, span), told, reader).await?)
            }
        };
        send(catalog.clone(), contents, &method, &headers).await
    };
    answer.await.unwrap_or_else(|Refusal(status, kind, message)| {
        if status != StatusCode::NOT_FOUND {
            tracing::info!("refused a file to {}: {}", visitor.address(), message.escape_debug());
        }
        let message = message.replace('&', "&amp;").replace('<', "&lt;");
        let error = format!("<Error><Code>{kind}</Code><Message>{message}</Message></Error>");
        (status, [(header::CONTENT_TYPE, "application/xml")], error).into_response()
    })
}

fn unreadable(error: anyhow::Error) -> Refusal {
    match error.is::<Gone>() || error.is::<Lost>() {
        true => Refusal(StatusCode::GONE, "Gone", format!("{error:#}")),
        false => unavailable(error),
    }
}

async fn send(
    catalog: Arc<Catalog>,
    contents: Contents,
    method: &Method,
    headers: &HeaderMap,
) -> Result<Response, Refusal> {
    let (length, tag) = match &contents {
        Contents::Stored(extent) | Contents::Made(extent) => (extent.bytes, fingerprint(extent)),
        Contents::InMemory(bytes) => (bytes.len() as u64, fingerprint(bytes)),
    };
    let mut response = Response::builder()
        .header(header::CONTENT_TYPE, "application/octet-stream")
        .header(header::ACCEPT_RANGES, "bytes")
        .header(header::LAST_MODIFIED, LAST_MODIFIED)
        .header(header::ETAG, format!("\"{tag:032x}\""));
    let asked = headers.get(header::RANGE).and_then(|it| range_in(it.to_str().ok()?, length));
    if let Some(Range { start, end }) = asked {
        if start >= end {
            let why = format!("the file has {length} bytes");
            return Err(Refusal(StatusCode::RANGE_NOT_SATISFIABLE, "InvalidRange", why));
        }
        let range = format!("bytes {start}-{}/{length}", end - 1);
        response =
            response.status(StatusCode::PARTIAL_CONTENT).header(header::CONTENT_RANGE, range);
    }
    let Range { start, end } = asked.unwrap_or(0..length);

    let mut body = Body::empty();
    if method != Method::HEAD {
        // A file that the cache cannot keep would be fetched for each piece.
        let is_kept =
            !matches!(contents, Contents::Stored(_)) || length <= catalog.lake.cache.bytes_max();
        let step = if is_kept { PIECE_BYTES } else { length };
        let pieces = (start..end).step_by(step as usize).map(move |at| at..end.min(at + step));
        let read = move |piece| read(catalog.clone(), contents.clone(), piece);
        let mut pieces = futures::stream::iter(pieces).then(read).boxed();
        // After the first, a failure can only cut the answer short of its length.
        let first = pieces.next().await.transpose().map_err(unreadable)?;
        body = Body::from_stream(futures::stream::iter(first.map(Ok)).chain(pieces));
    }
    let response = response.header(header::CONTENT_LENGTH, end - start).body(body);
    response.map_err(|error| unavailable(error.into()))
}

async fn read(catalog: Arc<Catalog>, contents: Contents, range: Range<u64>) -> Result<Bytes> {
    Ok(match contents {
        Contents::Stored(extent) => catalog.lake.cache.read(&extent, range).await?,
        Contents::Made(extent) => catalog.maker.shelf.read(&extent, range).await?,
        Contents::InMemory(bytes) => bytes.slice(range.start as usize..range.end as usize),
    })
}

/// `None` unless the header names one range. It is then passed over, as HTTP allows.
fn range_in(header: &str, length: u64) -> Option<Range<u64>> {
    Some(match header.strip_prefix("bytes=")?.split_once('-')? {
        ("", last) => length.saturating_sub(last.parse().ok()?)..length,
        (first, "") => first.parse().ok()?..length,
        (first, last) => {
            first.parse().ok()?..last.parse::<u64>().ok()?.saturating_add(1).min(length)
        }
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_range_is_cut_to_the_file() {
        let asked = ["0-3", "8-", "-3", "-30", "5-99", "0-18446744073709551615", "1-2,4-5", "x-"];
        let ranges = asked.map(|it| super::range_in(&format!("bytes={it}"), 10));
        assert_eq!(ranges[..6], [0..4, 8..10, 7..10, 0..10, 5..10, 0..10].map(Some));
        assert_eq!(ranges[6..], [None, None]);
    }
}
