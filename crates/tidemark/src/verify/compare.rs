//! Compares two results as bags of lines, in any order and in bounded memory.
//!
//! Each side is read once into a digest: for each of many buckets, the sum of its lines' hashes.
//! Only if the digests differ are both read again, keeping the lines of a few buckets that differ.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::TryStreamExt;
use tokio_postgres::Client;

const BUCKETS: usize = 1 << 18;
const EXAMPLES_MAX: usize = 10;
const EXAMPLE_BYTES_MAX: usize = 400;

/// Connections to the same database at the same position.
pub struct Pair {
    pub rows: Arc<Client>,
    pub columnar: Arc<Client>,
}

#[derive(Default)]
pub struct Verdict {
    pub rows: u64,
    pub columnar_rows: u64,
    pub differs: bool,
    pub examples: Vec<String>,
}

impl Verdict {
    /// Takes in that on other rows of the table.
    pub fn add(&mut self, other: Verdict) {
        self.rows += other.rows;
        self.columnar_rows += other.columnar_rows;
        self.differs |= other.differs;
        if self.examples.len() < EXAMPLES_MAX {
            self.examples.extend(other.examples);
        }
    }
}

struct Digest {
    lines: u64,
    sums: Vec<u64>,
}

/// By hash: how often a line came, and how it begins.
type Lines = BTreeMap<u64, (u64, String)>;

impl Pair {
    /// `copy` is a `COPY ... TO STDOUT` in text form.
    pub async fn compare(&self, copy: &str) -> Result<Verdict> {
        // Keyed afresh, so no difference can hide twice.
        let hasher = RandomState::new();
        let empty = || Digest { lines: 0, sums: vec![0; BUCKETS] };
        let digest = |digest: &mut Digest, hash: u64, _: &[u8]| {
            let sum = &mut digest.sums[bucket_of(hash)];
            (digest.lines, *sum) = (digest.lines + 1, sum.wrapping_add(hash));
        };
        let (rows, columnar) = self.read_both(copy, &hasher, empty, digest).await?;
        let differs = |bucket: &usize| rows.sums[*bucket] != columnar.sums[*bucket];
        let suspects: Vec<_> = (0..BUCKETS).filter(differs).take(EXAMPLES_MAX).collect();
        let differs = !suspects.is_empty() || rows.lines != columnar.lines;
        let mut verdict =
            Verdict { rows: rows.lines, columnar_rows: columnar.lines, differs, examples: vec![] };
        if !differs {
            return Ok(verdict);
        }

        let keep = move |lines: &mut Lines, hash: u64, line: &[u8]| {
            if suspects.contains(&bucket_of(hash)) {
                let start = String::from_utf8_lossy(&line[..line.len().min(EXAMPLE_BYTES_MAX)]);
                lines.entry(hash).or_insert_with(|| (0, start.replace('\t', " | "))).0 += 1;
            }
        };
        let (in_rows, in_columnar) = self.read_both(copy, &hasher, Lines::new, keep).await?;
        for (side, own, other) in
            [("row store", &in_rows, &in_columnar), ("columnar table", &in_columnar, &in_rows)]
        {
            for (hash, (count, line)) in own {
                verdict.examples.push(match other.get(hash) {
                    None => format!("only in the {side}: {line}"),
                    Some((fewer, _)) if fewer < count => {
                        format!("{count} times in the {side}, not {fewer}: {line}")
                    }
                    Some(_) => continue,
                });
            }
        }
        Ok(verdict)
    }

    /// Folds each side's lines, on a task of its own.
    async fn read_both<T: Send + 'static>(
        &self,
        copy: &str,
        hasher: &RandomState,
        empty: impl Fn() -> T,
        add: impl Fn(&mut T, u64, &[u8]) + Clone + Send + 'static,
    ) -> Result<(T, T)> {
        let read = async |client: &Arc<Client>, side: &str| {
            let (client, copy, hasher, add) =
                (client.clone(), copy.to_owned(), hasher.clone(), add.clone());
            let mut folded = empty();
            let task = tokio::spawn(async move {
                // The protocol sends one line in each message.
                let mut lines = pin!(client.copy_out(&copy).await?);
                while let Some(line) = lines.try_next().await? {
                    add(
                        &mut folded,
                        hasher.hash_one(&line),
                        line.strip_suffix(b"\n").unwrap_or(&line),
                    );
                }
                anyhow::Ok(folded)
            });
            task.await?.with_context(|| format!("the {side} failed"))
        };
        tokio::try_join!(read(&self.rows, "row store"), read(&self.columnar, "analytic endpoint"))
    }
}

fn bucket_of(hash: u64) -> usize {
    hash as usize % BUCKETS
}
