//! The messages of `pgoutput`, in its first protocol and with values as text, as `pg_recvlogical` prints them.

use anyhow::{Result, bail, ensure};
use base::Lsn;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt};

/// PostgreSQL counts from the year 2000.
const EPOCH_S: f64 = 946_684_800.0;

pub enum Message {
    Begin {
        xid: u32,
        /// Since 1970, by the source's clock.
        commit_s: f64,
    },
    Commit {
        end: Lsn,
    },
    /// One `TRUNCATE` can empty many tables.
    Writes(Vec<Write>),
    /// The descriptions of tables are among these. Nothing is committed once a table differs from its first.
    Other,
}

pub enum Write {
    Change(Change),
    Truncate(u32),
}

impl Write {
    pub fn table(&self) -> u32 {
        let (Write::Change(Change { table, .. }) | Write::Truncate(table)) = self;
        *table
    }
}

pub struct Change {
    pub table: u32,
    pub verb: Verb,
    /// An update lacks it if it keeps the key.
    pub old: Option<Row>,
    pub new: Row,
}

impl Change {
    /// About what it takes in memory.
    pub fn bytes(&self) -> usize {
        let length = |it: &Value| if let Value::Text(text) = it { text.len() } else { 0 };
        let values = self.old.iter().flatten().chain(&self.new);
        size_of::<Change>() + values.map(|it| size_of::<Value>() + length(it)).sum::<usize>()
    }
}

pub type Row = Vec<Value>;

#[derive(Clone, Copy, PartialEq)]
pub enum Verb {
    Insert,
    Update,
    Delete,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Value {
    Null,
    /// A long value that an update has left alone.
    Unchanged,
    /// In the database's encoding.
    Text(Vec<u8>),
}

pub struct Messages<Input>(pub Input);

impl<Input: AsyncBufRead + Unpin> Messages<Input> {
    pub async fn next(&mut self) -> Result<Message> {
        let mut message = Message::Other;
        match self.0.read_u8().await? {
            b'B' => {
                let _commit = self.0.read_u64().await?;
                let commit_s = EPOCH_S + self.0.read_i64().await? as f64 / 1e6;
                message = Message::Begin { commit_s, xid: self.0.read_u32().await? };
            }
            b'C' => {
                let _flags_and_start = self.bytes(9).await?;
                message = Message::Commit { end: Lsn(self.0.read_u64().await?) };
                let _time = self.bytes(8).await?;
            }
            b'I' => message = self.change(Verb::Insert).await?,
            b'U' => message = self.change(Verb::Update).await?,
            b'D' => message = self.change(Verb::Delete).await?,
            b'T' => {
                let (count, _options) = (self.0.read_u32().await?, self.0.read_u8().await?);
                let mut tables = Vec::new();
                for _ in 0..count {
                    tables.push(Write::Truncate(self.0.read_u32().await?));
                }
                message = Message::Writes(tables);
            }
            b'R' => {
                let _table = (self.bytes(4).await?, self.name().await?, self.name().await?);
                let _identity = self.0.read_u8().await?;
                for _ in 0..self.0.read_u16().await? {
                    let _column = (self.bytes(1).await?, self.name().await?, self.bytes(8).await?);
                }
            }
            b'Y' => {
                let _type = (self.bytes(4).await?, self.name().await?, self.name().await?);
            }
            b'O' => {
                let _origin = (self.bytes(8).await?, self.name().await?);
            }
            b'M' => {
                let _note = (self.bytes(9).await?, self.name().await?, self.counted().await?);
            }
            kind => bail!("the source sent a change of the unknown kind {kind}"),
        }
        ensure!(self.0.read_u8().await? == b'\n', "the source sent a change of an unknown form");
        Ok(message)
    }

    async fn change(&mut self, verb: Verb) -> Result<Message> {
        let table = self.0.read_u32().await?;
        let (old, new) = match (self.0.read_u8().await?, self.row().await?, verb) {
            (b'N', new, _) => (None, new),
            (_, old, Verb::Delete) => (Some(old), Vec::new()),
            (_, old, _) => {
                let _new = self.0.read_u8().await?;
                (Some(old), self.row().await?)
            }
        };
        Ok(Message::Writes(vec![Write::Change(Change { table, verb, old, new })]))
    }

    async fn row(&mut self) -> Result<Row> {
        let mut row = Vec::new();
        for _ in 0..self.0.read_u16().await? {
            row.push(match self.0.read_u8().await? {
                b'n' => Value::Null,
                b'u' => Value::Unchanged,
                b't' => Value::Text(self.counted().await?),
                kind => bail!("the source sent a value of the unknown kind {kind}"),
            });
        }
        Ok(row)
    }

    async fn counted(&mut self) -> Result<Vec<u8>> {
        let length = self.0.read_u32().await?;
        self.bytes(length as usize).await
    }

    async fn bytes(&mut self, length: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.0.read_exact(&mut bytes).await?;
        Ok(bytes)
    }

    async fn name(&mut self) -> Result<usize> {
        Ok(self.0.read_until(0, &mut Vec::new()).await?)
    }
}
