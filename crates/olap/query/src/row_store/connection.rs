//! Speaks to one backend of the row store. Drivers hide the bytes of values, which are passed on here.

use std::os::fd::AsFd;
use std::sync::Arc;

use bytes::{BufMut, Bytes, BytesMut};
use postgres_protocol::IsNull;
use postgres_protocol::message::frontend;
use sql::{Description, Field, Format, FunctionLiteral};
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};
use types::named::Kind;
use types::text::Encoding;
use types::{Definitions, Error, NamedType, PgType, Result, SqlState};

use super::turns::Stay;
use crate::protocol::frontend::{Body, Input, MESSAGE_BYTES_MAX};

/// The hint of a notice by which the shim says that the answer would not be the primary's.
const CAUGHT: &str = "tidemark.caught";
/// Those of the notices that tell what the query goes by.
const READS_SETTING: &str = "tidemark.setting";
const PLANS_LITERAL: &str = "tidemark.planned";
const KEEPS_LITERAL: &str = "tidemark.kept";
const STATEMENT: &str = "query";

pub struct Connection {
    input: Input<OwnedReadHalf>,
    socket: OwnedWriteHalf,
    unsent: BytesMut,
    encoding: Encoding,
    _backend: Backend,
}

/// Keeps a turn until its process has gone. One that is in a long call notices only afterwards that nobody waits.
struct Backend(Option<(UnixStream, Arc<Stay>)>, tokio::runtime::Handle);

impl Drop for Backend {
    fn drop(&mut self) {
        let Some((mut socket, turn)) = self.0.take() else { return };
        let see_off = async move {
            socket.shutdown().await.ok();
            tokio::io::copy(&mut socket, &mut tokio::io::sink()).await.ok();
            drop(turn)
        };
        quota::unowned(|| drop(self.1.spawn(see_off)))
    }
}

pub enum Reply {
    Row(Body),
    Notice(Bytes),
    Read(Read),
    End,
}

/// What the query has read, apart from tables. The shim tells of it before any row that goes by it.
pub enum Read {
    Setting(String),
    /// PostgreSQL would keep its value with the statement's plan.
    PlannedLiteral(FunctionLiteral),
    /// The same, but with its function, for the whole session.
    KeptLiteral(FunctionLiteral),
}

impl Connection {
    pub async fn open(
        socket: &std::path::Path,
        parameters: &[(&str, &str)],
        turn: Arc<Stay>,
    ) -> Result<Connection> {
        let socket = UnixStream::connect(socket).await.map_err(lost)?;
        let copy =
            socket.as_fd().try_clone_to_owned().and_then(|it| UnixStream::from_std(it.into()));
        let _backend =
            Backend(Some((copy.map_err(lost)?, turn)), tokio::runtime::Handle::current());
        let (input, socket) = socket.into_split();
        let (unsent, encoding) = Default::default();
        let mut connection =
            Connection { input: Input::new(input), socket, unsent, encoding, _backend };
        frontend::startup_message(parameters.iter().copied(), &mut connection.unsent)
            .map_err(lost)?;
        connection.until_ready().await?.map(|()| connection)
    }

    /// The inner error is the statement's, and leaves the connection as it was.
    pub async fn command(&mut self, sql: &str) -> Result<Result<()>> {
        frontend::query(sql, &mut self.unsent).map_err(lost)?;
        self.until_ready().await
    }

    /// `declared` has 0 for a type that is to be inferred.
    pub async fn prepare(
        &mut self,
        sql: &str,
        declared: &[u32],
        known: &Definitions,
    ) -> Result<Description> {
        frontend::parse(STATEMENT, sql, declared.iter().copied(), &mut self.unsent)
            .map_err(lost)?;
        frontend::describe(b'S', STATEMENT, &mut self.unsent).map_err(lost)?;
        frontend::flush(&mut self.unsent);
        let parameters = self.next(b't').await?.list(|it| Ok(ty(it.u32()?, -1, -1, known)))?;
        let columns = self.next(b'T').await?.list(|column| {
            let (name, _table, _number) = (column.string()?, column.u32()?, column.u16()?);
            let (oid, size, modifier) = (column.u32()?, column.u16()?, column.u32()?);
            let ty = ty(oid, size.cast_signed(), modifier.cast_signed(), known);
            column.u16().map(|_format| Field { name, ty, in_binary: None, untold: None })
        })?;
        Ok(Description { parameters, columns })
    }

    /// Starts what was prepared.
    pub async fn execute(
        &mut self,
        parameters: &[(Format, Option<Vec<u8>>)],
        formats: &[Format],
        encoding: Encoding,
    ) -> Result<()> {
        if encoding.converts() {
            self.command(&format!("SET client_encoding = '{}'", encoding.name)).await??;
            self.encoding = encoding;
        }
        let code = |format: &Format| i16::from(*format == Format::Binary);
        let write = |(_, value): &(Format, Option<Vec<u8>>), out: &mut BytesMut| {
            out.put_slice(value.as_deref().unwrap_or_default());
            Ok(if value.is_some() { IsNull::No } else { IsNull::Yes })
        };
        let (given, wanted) = (parameters.iter().map(|it| code(&it.0)), formats.iter().map(code));
        frontend::bind("", STATEMENT, given, parameters, write, wanted, &mut self.unsent)
            .map_err(|_| SqlState::PROGRAM_LIMIT_EXCEEDED.error("the parameters are too long"))?;
        frontend::execute("", 0, &mut self.unsent).map_err(lost)?;
        frontend::flush(&mut self.unsent);
        Ok(())
    }

    /// Cancelling this loses nothing.
    pub async fn reply(&mut self) -> Result<Reply> {
        loop {
            return match self.frame().await? {
                (b'D', row) => Ok(Reply::Row(row)),
                (b'C', _) => Ok(Reply::End),
                (b'E', fields) => Err(report(fields)?.0),
                (b'N', fields) => {
                    let fields = fields.rest();
                    match report(Body::new(fields.clone()).encoded(self.encoding))? {
                        (error, hint) if hint == CAUGHT => Err(error),
                        (told, hint) if hint == READS_SETTING => {
                            Ok(Reply::Read(Read::Setting(told.message)))
                        }
                        (told, hint) if hint == PLANS_LITERAL => {
                            Ok(Reply::Read(Read::PlannedLiteral(literal(&told.message))))
                        }
                        (told, hint) if hint == KEEPS_LITERAL => {
                            Ok(Reply::Read(Read::KeptLiteral(literal(&told.message))))
                        }
                        _ => Ok(Reply::Notice(fields)),
                    }
                }
                _ => continue,
            };
        }
    }

    /// Waits until the backend no longer counts against its role's limit of connections.
    pub async fn close(&mut self) {
        frontend::terminate(&mut self.unsent);
        while self.frame().await.is_ok() {}
    }

    async fn until_ready(&mut self) -> Result<Result<()>> {
        let mut outcome = Ok(());
        loop {
            match self.frame().await {
                Ok((b'Z', _)) => return Ok(outcome),
                Ok((b'E', fields)) => outcome = Err(report(fields)?.0),
                Ok(_) => {}
                Err(lost) => return outcome.and(Err(lost)),
            }
        }
    }

    async fn next(&mut self, wanted: u8) -> Result<Body> {
        loop {
            match self.frame().await? {
                (tag, body) if tag == wanted => return Ok(body),
                (b'E', fields) => return Err(report(fields)?.0),
                (b'n', _) => return Err(Error::unsupported("a query that gives no rows")),
                _ => {}
            }
        }
    }

    async fn frame(&mut self) -> Result<(u8, Body)> {
        self.socket.write_all_buf(&mut self.unsent).await.map_err(lost)?;
        match self.input.frame(MESSAGE_BYTES_MAX).await {
            Ok((tag, body)) => Ok((tag, body.encoded(self.encoding))),
            Err(error) if error.kind() == std::io::ErrorKind::InvalidData => {
                Err(SqlState::PROGRAM_LIMIT_EXCEEDED.error("a row from the row store is too long"))
            }
            Err(error) => Err(lost(error)),
        }
    }
}

fn ty(oid: u32, size: i16, modifier: i32, known: &Definitions) -> PgType {
    let builtin = PgType::builtin(oid, modifier);
    let builtin = builtin.filter(|ty| !ty.has_part(&|part| part.oid() == types::named::JSONPATH));
    let users = known.types.get(&oid).map(|it| &it.ty);
    let listed = users.filter(|ty| matches!(ty, PgType::Enum(own) if own.oid == oid));
    let of_labels = || {
        let mut all = known.types.values();
        all.find(|it| matches!(&it.ty, PgType::Enum(own) if own.array_oid == oid))?.ty.array()
    };
    builtin.or(listed.cloned()).or_else(of_labels).unwrap_or_else(|| {
        let name = known.types.get(&oid).map_or_else(|| oid.to_string(), |it| it.name.clone());
        let kind = Kind::Described { size, modifier };
        PgType::Opaque(NamedType { oid, array_oid: 0, name, kind }.into())
    })
}

fn literal(told: &str) -> FunctionLiteral {
    let (value, written) = told.split_once(' ').unwrap_or_default();
    FunctionLiteral { written: written.to_owned(), value: value.to_owned() }
}

/// An error or a notice, and its hint.
fn report(mut fields: Body) -> Result<(Error, String)> {
    let (mut error, mut hint) = (Error::internal("the row store has failed"), String::new());
    loop {
        match fields.take(1)?[0] {
            0 => return Ok((error, hint)),
            b'C' => error.code = SqlState::parse(&fields.string()?),
            b'M' => error.message = fields.string()?,
            b'H' => hint = fields.string()?,
            _ => drop(fields.string()?),
        }
    }
}

fn lost(error: std::io::Error) -> Error {
    SqlState::IO_ERROR.error(format!("cannot reach this node's row store: {error}"))
}
