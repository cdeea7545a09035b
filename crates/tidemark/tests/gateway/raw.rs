//! A client that sends exactly the messages that it is told to, and shows exactly what comes back.

use futures::FutureExt;
use node::{Stream, Tls};
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use testkit::patiently;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

pub const SSL_REQUEST: &[u8] = b"\0\0\0\x08\x04\xd2\x16\x2f";

pub struct Raw {
    stream: BufReader<Stream>,
    /// As the server gave it at the login.
    pub process_id: i32,
    cancel_key: Vec<u8>,
}

pub fn message(kind: u8, body: &[u8]) -> Vec<u8> {
    [&[kind][..], &(4 + body.len() as u32).to_be_bytes(), body].concat()
}

pub fn startup(parameters: &[&str]) -> Vec<u8> {
    let body = format!("\0\x03\0\0{}\0\0", parameters.join("\0"));
    message(0, body.as_bytes())[1..].to_vec()
}

/// One message from its short form, which `conversations.txt` describes.
pub fn encode(short: &str) -> Vec<u8> {
    let (kind, rest) = short.split_once(' ').unwrap_or((short, ""));
    let (name, more) = rest.split_once(' ').unwrap_or((rest, ""));
    let name = name.trim_matches('_');
    let body = match kind {
        "-" => return Vec::new(),
        "Q" | "f" => format!("{rest}\0").into_bytes(),
        "P" => format!("{name}\0{more}\0\0\0").into_bytes(),
        "D" | "C" => format!("S{name}\0").into_bytes(),
        "d" => format!("{rest}\n").into_bytes(),
        "E" => [&[0][..], &name.parse::<u32>().unwrap_or(0).to_be_bytes()].concat(),
        "B" => {
            let values: Vec<_> = more.split_whitespace().collect();
            let mut body = format!("\0{name}\0\0\0").into_bytes();
            body.extend((values.len() as u16).to_be_bytes());
            for value in values {
                body.extend((value.len() as u32).to_be_bytes().into_iter().chain(value.bytes()));
            }
            [body, vec![0, 0]].concat()
        }
        _ => Vec::new(),
    };
    message(kind.as_bytes()[0], &body)
}

impl Raw {
    /// Also gives what the server said after the password.
    pub async fn log_in(address: &str, password: &str, parameters: &[&str]) -> (Raw, Vec<String>) {
        Raw::log_in_with(&Tls::default(), address, password, parameters).await
    }

    /// Encrypted, if `tls` requires that.
    pub async fn log_in_with(
        tls: &Tls,
        address: &str,
        password: &str,
        parameters: &[&str],
    ) -> (Raw, Vec<String>) {
        Raw::log_in_pausing(tls, address, password, parameters, async |_| {}).await
    }

    /// With a pause before each of its two answers.
    pub async fn log_in_pausing(
        tls: &Tls,
        address: &str,
        password: &str,
        parameters: &[&str],
        pause: impl AsyncFn(usize),
    ) -> (Raw, Vec<String>) {
        let mut socket = TcpStream::connect(address).await.unwrap();
        socket.set_nodelay(true).unwrap();
        if tls.is_required_on(&socket) {
            socket.write_all(SSL_REQUEST).await.unwrap();
            assert_eq!(socket.read_u8().await.unwrap(), b'S');
        }
        let stream = BufReader::new(tls.connect_node(socket).await.unwrap());
        let mut raw = Raw { stream, process_id: 0, cancel_key: Vec::new() };
        let mut scram = ScramSha256::new(password.as_bytes(), ChannelBinding::unsupported());
        raw.send(&startup(parameters)).await;
        raw.receive().await.expect("an offer of SCRAM");
        let length = (scram.message().len() as u32).to_be_bytes();
        let first = [SCRAM_SHA_256.as_bytes(), b"\0", &length, scram.message()].concat();
        pause(0).await;
        raw.send(&message(b'p', &first)).await;
        scram.update(&raw.receive().await.expect("a challenge").1[4..]).unwrap();
        pause(1).await;
        raw.send(&message(b'p', scram.message())).await;
        let mut said = raw.until(b'Z', 1).await;
        said.retain(|line| !line.starts_with(['R', 'K']));
        (raw, said)
    }

    pub fn socket(&self) -> socket2::SockRef<'_> {
        self.stream.get_ref().socket().into()
    }

    pub async fn send(&mut self, bytes: &[u8]) {
        let _ = self.stream.write_all(bytes).await;
        let _ = self.stream.flush().await;
    }

    /// Returns once the server has dealt with the cancel request.
    pub async fn cancel(&self, address: &str) {
        let request = message(0, &[b"\x04\xd2\x16\x2e", &self.cancel_key[..]].concat());
        let mut socket = TcpStream::connect(address).await.unwrap();
        socket.write_all(&request[1..]).await.unwrap();
        patiently("the cancel", socket.read_u8()).await.unwrap_err();
    }

    /// Whether neither a byte nor the end has arrived.
    pub fn has_heard_nothing(&mut self) -> bool {
        tokio::task::unconstrained(self.stream.fill_buf()).now_or_never().is_none()
    }

    pub async fn receive(&mut self) -> Option<(u8, Vec<u8>)> {
        let kind = patiently("a message", self.stream.read_u8()).await.ok()?;
        let mut body = vec![0; self.stream.read_u32().await.ok()? as usize - 4];
        self.stream.read_exact(&mut body).await.ok()?;
        if kind == b'K' {
            self.process_id = i32::from_be_bytes(*body.first_chunk()?);
            self.cancel_key.clone_from(&body);
        }
        Some((kind, body))
    }

    /// The messages up to so many of one kind, or to the end.
    pub async fn until(&mut self, last: u8, mut count: usize) -> Vec<String> {
        let mut said = Vec::new();
        while count > 0
            && let Some((kind, body)) = self.receive().await
        {
            count -= usize::from(kind == last);
            said.push(format!("{} {}", kind as char, without_accidents(kind, body).escape_ascii()));
        }
        said
    }

    pub async fn query(&mut self, sql: &str) -> Vec<String> {
        self.send(&encode(&format!("Q {sql}"))).await;
        self.until(b'Z', 1).await
    }
}

/// Leaves out what differs between any two runs: process ids, tables' oids, and where an error arose.
fn without_accidents(kind: u8, mut body: Vec<u8>) -> Vec<u8> {
    match kind {
        b'A' => body[..4].fill(0),
        b'E' => {
            let fields = body.split_inclusive(|byte| *byte == 0);
            body = fields.filter(|it| !b"FLR".contains(&it[0])).flatten().copied().collect();
        }
        b'T' => {
            let mut at = 2;
            while let Some(name_bytes) = body[at..].iter().position(|byte| *byte == 0) {
                at += name_bytes + 1;
                body[at..at + 4].fill(0);
                at += 18;
            }
        }
        _ => {}
    }
    body
}
