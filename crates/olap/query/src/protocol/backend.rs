//! What the node sends. Messages gather in a buffer, which only ever holds whole ones, so that a
//! statement can be cancelled at any instant and an error sent next.

use bytes::BufMut;
use sql::{Field, Format};
use tokio::io::AsyncWriteExt;
use types::text::Encoding;
use types::{Error, PgType, Result, SqlState};
use wire::WriteHalf;

use super::frontend::CancelKey;
use crate::statistics::Cost;

const FLUSH_BYTES: usize = 64 << 10;

/// The messages that are nothing but their tag.
#[derive(Clone, Copy)]
#[repr(u8)]
pub enum Signal {
    ParseComplete = b'1',
    BindComplete = b'2',
    CloseComplete = b'3',
    CopyDone = b'c',
    EmptyQuery = b'I',
    NoData = b'n',
    PortalSuspended = b's',
}

#[derive(Clone, Copy)]
#[repr(u32)]
pub enum Authentication {
    Ok = 0,
    Sasl = 10,
    SaslContinue = 11,
    SaslFinal = 12,
}

#[derive(Clone, Copy)]
pub enum Severity {
    Notice,
    Warning,
    Error,
    Fatal,
}

#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub enum TransactionStatus {
    Idle = b'I',
    InBlock = b'T',
    Failed = b'E',
}

pub struct Output {
    socket: WriteHalf,
    buffer: Vec<u8>,
    sent: usize,
    pub encoding: Encoding,
    /// Of the statement that is being answered.
    pub cost: Cost,
}

impl Output {
    pub fn new(socket: WriteHalf) -> Output {
        Output {
            socket,
            buffer: Vec::new(),
            sent: 0,
            encoding: Encoding::default(),
            cost: Cost::default(),
        }
    }

    pub fn is_full(&self) -> bool {
        self.buffer.len() >= FLUSH_BYTES
    }

    /// Cancelling this loses nothing.
    pub async fn flush(&mut self) -> Result<()> {
        let gone = || SqlState::CONNECTION_FAILURE.error("the client has gone");
        while self.sent < self.buffer.len() {
            let written = self.socket.write(&self.buffer[self.sent..]).await.unwrap_or(0);
            if written == 0 {
                return Err(gone());
            }
            self.sent += written;
        }
        self.sent = 0;
        self.buffer.clear();
        self.buffer.shrink_to(2 * FLUSH_BYTES);
        self.socket.flush().await.map_err(|_| gone())
    }

    /// Tells a newer client that this is version 3.0, with none of its options.
    pub fn negotiate_version(&mut self, unknown_options: &[&String]) {
        self.message(b'v', |body| {
            body.put_u32(3 << 16);
            body.put_u32(unknown_options.len() as u32);
            unknown_options.iter().for_each(|name| put_string(body, name));
        });
    }

    pub fn authentication(&mut self, step: Authentication, data: &[u8]) {
        self.message(b'R', |body| {
            body.put_u32(step as u32);
            body.put_slice(data);
        });
    }

    pub fn cancel_key(&mut self, key: CancelKey) {
        self.message(b'K', |body| {
            body.put_u32(key.process);
            body.put_u32(key.secret);
        });
    }

    pub fn parameter_status(&mut self, name: &str, value: &str) {
        let encoding = self.encoding;
        self.message(b'S', |body| {
            [name, value].iter().for_each(|text| put_text(body, text, encoding))
        });
    }

    pub fn ready(&mut self, status: TransactionStatus) {
        self.message(b'Z', |body| body.put_u8(status as u8));
    }

    pub fn signal(&mut self, signal: Signal) {
        self.message(signal as u8, |_| {});
    }

    pub fn complete(&mut self, tag: &str) {
        let count = tag.rsplit(' ').next().and_then(|it| it.parse::<u64>().ok());
        self.cost.rows += count.unwrap_or(0);
        self.message(b'C', |body| put_string(body, tag));
    }

    pub fn report(&mut self, severity: Severity, error: &Error) {
        let (tag, severity) = match severity {
            Severity::Notice => (b'N', "NOTICE"),
            Severity::Warning => (b'N', "WARNING"),
            Severity::Error => (b'E', "ERROR"),
            Severity::Fatal => (b'E', "FATAL"),
        };
        let fields = [
            (b'S', severity),
            (b'V', severity),
            (b'C', error.code.as_str()),
            (b'M', &error.message),
        ];
        // Drivers know by this field that they must prepare the statement again.
        let is_stale = *error == Field::changed() || sql::is_changed_meaning(error);
        let routine = is_stale.then_some((b'R', "RevalidateCachedQuery"));
        let encoding = self.encoding;
        self.message(tag, |body| {
            for (field, text) in fields.into_iter().chain(routine) {
                body.put_u8(field);
                put_text(body, text, encoding);
            }
            body.put_u8(0);
        });
    }

    /// `least` is the session's `client_min_messages`.
    pub fn notice(&mut self, least: &str, message: String) {
        if !["warning", "error"].contains(&&*least.to_lowercase()) {
            self.report(Severity::Notice, &SqlState::SUCCESS.error(message));
        }
    }

    /// One that the row store has sent.
    pub fn pass_on_notice(&mut self, fields: &[u8]) {
        self.message(b'N', |body| body.put_slice(fields));
    }

    pub fn parameter_description(&mut self, types: &[PgType]) {
        self.message(b't', |body| {
            body.put_u16(types.len() as u16);
            types.iter().for_each(|ty| body.put_u32(ty.oid()));
        });
    }

    pub fn row_description(&mut self, columns: &[Field], formats: &[Format]) -> Result<()> {
        let encoding = self.encoding;
        self.try_message(b'T', |body| {
            body.put_u16(columns.len() as u16);
            for (column, format) in columns.iter().zip(formats) {
                encoding.write(&column.name, body)?;
                body.put_u8(0);
                // The table and column that it comes from, which a client may do without.
                body.put_u32(0);
                body.put_u16(0);
                body.put_u32(column.ty.oid());
                body.put_i16(column.ty.size());
                body.put_i32(column.ty.modifier());
                body.put_u16(code_of(*format));
            }
            Ok(())
        })
    }

    /// `value` writes one column's value, and says whether there is one or it is null.
    pub fn data_row(
        &mut self,
        columns: usize,
        mut value: impl FnMut(usize, &mut Vec<u8>) -> Result<bool>,
    ) -> Result<()> {
        self.try_message(b'D', |body| {
            body.put_u16(columns as u16);
            for column in 0..columns {
                let start = body.len();
                body.put_i32(-1);
                if value(column, body)? {
                    let length = (body.len() - start - 4) as u32;
                    body[start..][..4].copy_from_slice(&length.to_be_bytes());
                }
            }
            Ok(())
        })
    }

    pub fn copy_out(&mut self, columns: usize, format: Format) {
        self.copy_response(b'H', columns, format)
    }

    pub fn copy_in(&mut self, columns: usize, format: Format) {
        self.copy_response(b'G', columns, format)
    }

    fn copy_response(&mut self, tag: u8, columns: usize, format: Format) {
        self.message(tag, |body| {
            body.put_u8(code_of(format) as u8);
            body.put_u16(columns as u16);
            (0..columns).for_each(|_| body.put_u16(code_of(format)));
        });
    }

    pub fn copy_data(&mut self, data: &[u8]) -> Result<()> {
        self.try_message(b'd', |body| {
            body.put_slice(data);
            Ok(())
        })
    }

    fn message(&mut self, tag: u8, write: impl FnOnce(&mut Vec<u8>)) {
        // Only rows can be too long: all else is at most a few times what a client can send.
        let _ = self.try_message(tag, |body| {
            write(body);
            Ok(())
        });
    }

    fn try_message(
        &mut self,
        tag: u8,
        write: impl FnOnce(&mut Vec<u8>) -> Result<()>,
    ) -> Result<()> {
        /// Takes back what has been written of a message, also if the writer unwinds.
        struct Draft<'a> {
            buffer: &'a mut Vec<u8>,
            kept: usize,
        }
        impl Drop for Draft<'_> {
            fn drop(&mut self) {
                self.buffer.truncate(self.kept);
            }
        }
        let start = self.buffer.len();
        let mut draft = Draft { buffer: &mut self.buffer, kept: start };
        draft.buffer.extend([tag, 0, 0, 0, 0]);
        write(draft.buffer)?;
        let too_long = |_| SqlState::PROGRAM_LIMIT_EXCEEDED.error("a row is too long to send");
        let length = i32::try_from(draft.buffer.len() - start - 1).map_err(too_long)?;
        draft.buffer[start + 1..][..4].copy_from_slice(&length.to_be_bytes());
        draft.kept = draft.buffer.len();
        self.cost.bytes += (draft.kept - start) as u64;
        Ok(())
    }
}

fn code_of(format: Format) -> u16 {
    u16::from(matches!(format, Format::Binary))
}

/// A zero inside it, which a message may quote from a parameter, would end it early.
fn put_string(body: &mut Vec<u8>, text: &str) {
    body.extend(text.bytes().filter(|byte| *byte != 0));
    body.put_u8(0);
}

/// For people to read, so a character that the client lacks is not worth an error.
fn put_text(body: &mut Vec<u8>, text: &str, encoding: Encoding) {
    for character in text.chars().filter(|character| *character != '\0') {
        if encoding.write(character.encode_utf8(&mut [0; 4]), body).is_err() {
            body.put_u8(b'?');
        }
    }
    body.put_u8(0);
}
