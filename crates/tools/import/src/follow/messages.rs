//! The messages of `pgoutput`, in its first protocol and with values as text, as `pg_recvlogical` prints them.

use anyhow::{Result, bail, ensure};
use base::Lsn;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt};

pub enum Message {
    Begin {
        commit: Lsn,
    },
    Commit {
        end: Lsn,
    },
    Change(Change),
    Truncate(Vec<u32>),
    /// The descriptions of tables are among these. Nothing is committed once a table differs from its first.
    Other,
}

pub struct Change {
    pub table: u32,
    pub verb: Verb,
    /// An update lacks it if it keeps the key.
    pub old: Option<Vec<Value>>,
    pub new: Vec<Value>,
}

#[derive(Clone, Copy)]
pub enum Verb {
    Insert,
    Update,
    Delete,
}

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
                message = Message::Begin { commit: Lsn(self.0.read_u64().await?) };
                let _time_and_xid = self.bytes(12).await?;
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
                    tables.push(self.0.read_u32().await?);
                }
                message = Message::Truncate(tables);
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
        Ok(Message::Change(Change { table, verb, old, new }))
    }

    async fn row(&mut self) -> Result<Vec<Value>> {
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
