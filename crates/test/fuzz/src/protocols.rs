//! The bytes that come over sockets: from other nodes, and from clients on both endpoints.

use bytes::{Bytes, BytesMut};
use serde::de::DeserializeOwned;
use types::{PgType, Zone, binary, text};

use crate::parts;

/// As in the protocol that has the largest frames.
const FRAME_BYTES_MAX: usize = u32::MAX as usize;

/// The input as it is, and as the payload of a sound frame of each protocol.
pub fn frames(input: &[u8]) -> Option<()> {
    let _ = wire::take_frame::<()>(&mut BytesMut::from(input), FRAME_BYTES_MAX);
    let _ = message::<logclient::protocol::Call>(input);
    let _ = message::<logclient::protocol::Committed>(input);
    let _ = message::<quorum::Reply>(input);
    let _ = message::<pageclient::protocol::Request>(input);
    let _ = message::<pageclient::protocol::Reply>(input);
    let _ = message::<feed::protocol::Question>(input);
    message::<feed::protocol::Reply>(input).map(drop)
}

fn message<T: DeserializeOwned>(payload: &[u8]) -> Option<T> {
    let header = [payload.len() as u32, crc32c::crc32c(payload)].map(u32::to_le_bytes);
    let mut frame = BytesMut::from(&[header.as_flattened(), payload].concat()[..]);
    wire::take_frame(&mut frame, FRAME_BYTES_MAX).ok()?
}

/// A column, and the new rows of a piece of the feed whose table has only that column.
pub fn arrow(input: &[u8]) -> Option<()> {
    let ([column, stream], _) = parts(input);
    let column: rows::Column = postcard::from_bytes(column).ok()?;
    feed::born::decode(&Bytes::copy_from_slice(stream), &[column].into()).ok().map(drop)
}

pub fn gateway(input: &[u8]) -> Option<()> {
    let ([opening, greeting], pieces) = parts(input);
    gateway::fuzz::session(opening, greeting, &pieces)
}

pub fn analytic(input: &[u8]) -> Option<()> {
    let ([first, second], _) = parts(input);
    query::fuzz::messages(first, second)
}

/// A client's parameter of a built-in type, in binary and as text, and then as a result.
pub fn parameter(input: &[u8]) -> Option<()> {
    let (&[high, low, modifier], bytes) = input.split_first_chunk()?;
    let ty = PgType::builtin(u16::from_be_bytes([high, low]).into(), i32::from(modifier) - 1)?;
    let (zone, encoding) = (Zone::utc(), text::Encoding::default());
    let from_text = str::from_utf8(bytes).ok().and_then(|it| text::parse(it, &ty, &zone).ok());
    let values = Vec::from_iter(binary::decode(bytes, &ty, encoding).into_iter().chain(from_text));
    for value in &values {
        let _ = text::to_string(value, &ty, &zone);
        let _ = binary::encode(value, &ty, encoding, &mut Vec::new());
    }
    values.first().map(drop)
}
