//! The start of a connection: whether it is encrypted, and what the client has come for.

use std::collections::BTreeMap;
use std::io;

use node::{Caller, Stream, Tls};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use types::{Result, SqlState};

use super::backend::Output;
use super::frontend::{CancelKey, Errand, Input, Opening, violation};

pub enum Arrival {
    Client(Box<Client>),
    /// It claims to be another node.
    Node(Errand, TcpStream),
}

pub struct Client {
    pub input: Input,
    pub output: Output,
    pub caller: Caller,
    /// An error is for the client to be told.
    pub opening: Result<Request>,
}

pub enum Request {
    Cancel(CancelKey),
    Startup(BTreeMap<String, String>),
}

impl Arrival {
    pub async fn at(socket: TcpStream, tls: &Tls) -> io::Result<Arrival> {
        let must_encrypt = tls.is_required_of_client(&socket);
        // Whoever sends a cancel may have gone by the time that it is read.
        let peer = socket.peer_addr()?;
        let mut stream = Stream::Plain(socket);
        let mut opening = Opening::read(&mut stream).await?;
        // It may ask for each of two kinds of encryption first.
        for _ in 0..2 {
            stream = match (&opening, stream) {
                (Ok(Opening::Tls), Stream::Plain(mut socket)) if !tls.is_absent() => {
                    socket.write_all(b"S").await?;
                    tls.accept_client(socket).await?
                }
                (Ok(Opening::Tls | Opening::Gss), Stream::Plain(mut socket)) => {
                    socket.write_all(b"N").await?;
                    Stream::Plain(socket)
                }
                (Ok(Opening::Node(errand)), Stream::Plain(socket)) => {
                    return Ok(Arrival::Node(*errand, socket));
                }
                (_, settled) => {
                    stream = settled;
                    break;
                }
            };
            opening = Opening::read(&mut stream).await?;
        }

        let caller = Caller::on(&stream, peer);
        let is_exposed = must_encrypt && !caller.is_encrypted;
        let (reading, writing) = stream.into_split()?;
        let mut output = Output::new(writing);
        let opening = opening.and_then(|opening| match opening {
            Opening::Tls | Opening::Gss => Err(violation("encryption was asked for again")),
            Opening::Node(_) => Err(violation("a node must say so first")),
            // Clients send these in the clear.
            Opening::Cancel(key) => Ok(Request::Cancel(key)),
            Opening::Startup { .. } if is_exposed => Err(SqlState::INVALID_AUTHORIZATION
                .error("this endpoint takes only connections that use TLS; set sslmode=require")),
            Opening::Startup { minor_version, mut parameters } => {
                let is_option = |name: &String| name.starts_with("_pq_.");
                let options: Vec<_> = parameters.keys().filter(|it| is_option(it)).collect();
                if minor_version > 0 || !options.is_empty() {
                    output.negotiate_version(&options);
                }
                parameters.retain(|name, _| !is_option(name));
                Ok(Request::Startup(parameters))
            }
        });
        Ok(Arrival::Client(Client { input: Input::new(reading), output, caller, opening }.into()))
    }
}
