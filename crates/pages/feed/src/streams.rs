//! All shards' pieces of one difference, in one order, also when the shards are split on the way.
//!
//! Each stream stands for the stripes of one shard among so many, from some place on. A split puts the
//! streams of that shard's parts in its place, from the same place on. So each row is in just one.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use pageclient::{Error, Routes};

use crate::out_of_turn;
use crate::protocol::{EncodedPiece, Question, Reply};
use crate::replicas::{Link, Replicas};

/// Longer than an opening's, because the other replica must first find again what has changed.
const PIECE_HEAD_START: Duration = Duration::from_millis(500);

pub struct Streams {
    routes: Arc<Routes<Replicas>>,
    /// When the difference began.
    first_count: u32,
    all: Vec<Stream>,
}

struct Stream {
    shard: u32,
    /// Asks for all that has not yet been received.
    question: Question,
    link: Option<Link>,
    head: Option<EncodedPiece>,
    is_done: bool,
}

impl Streams {
    /// `link` has been asked the question for the first shard.
    pub fn new(routes: Arc<Routes<Replicas>>, question: &Question, link: Link) -> Streams {
        let mut all = Vec::from_iter((0..question.shards).map(|it| Stream::new(it, question)));
        all[0].link = Some(link);
        Streams { routes, first_count: question.shards, all }
    }

    /// Cancelling this loses nothing.
    pub async fn next(&mut self) -> Result<Option<EncodedPiece>, Error> {
        let Streams { routes, first_count, all } = self;
        loop {
            let count = routes.cluster.shard_count();
            if !count.is_multiple_of(*first_count) {
                let problem =
                    format!("there are {count} shards, and the configuration says {first_count}");
                return Err(Error::Failed(problem));
            }
            split(all, count);
            tokio::select! {
                biased;
                _ = routes.cluster.until_heard_beyond(count) => {}
                filled = try_join_all(all.iter_mut().map(|it| it.fill(routes))) => break filled,
            }
        }?;
        Ok(take_first(all))
    }

    /// Leaves none here. Each goes on from where it is.
    pub fn take_apart(&mut self) -> Vec<Streams> {
        let (routes, first_count) = (&self.routes, self.first_count);
        let alone = |stream| Streams { routes: routes.clone(), first_count, all: vec![stream] };
        self.all.drain(..).filter(|stream| !stream.is_done).map(alone).collect()
    }

    pub fn unfinished(&self) -> usize {
        self.all.iter().filter(|stream| !stream.is_done).count()
    }

    pub fn are_done(&self) -> bool {
        self.unfinished() == 0
    }
}

fn split(all: &mut Vec<Stream>, count: u32) {
    let parts = Vec::from_iter(all.iter_mut().flat_map(|stream| stream.split(count)));
    all.extend(parts);
}

/// One stream after another within a table, since a writer begins a file whenever the addresses go back.
fn take_first(all: &mut [Stream]) -> Option<EncodedPiece> {
    let heads = all.iter_mut().map(|stream| &mut stream.head).filter(|head| head.is_some());
    heads.min_by_key(|head| head.as_ref().map(|piece| piece.progress.next.table))?.take()
}

impl Stream {
    fn new(shard: u32, question: &Question) -> Stream {
        Stream { shard, question: question.clone(), link: None, head: None, is_done: false }
    }

    /// Keeps what is its own among `count` shards, and gives the streams of the rest.
    fn split(&mut self, count: u32) -> Vec<Stream> {
        let before = self.question.shards;
        if self.is_done || before == count {
            return Vec::new();
        }
        // What is on its way was asked for under the old count.
        (self.question.shards, self.link) = (count, None);
        let others = (self.shard..count).step_by(before as usize).skip(1);
        others.map(|shard| Stream::new(shard, &self.question)).collect()
    }

    async fn fill(&mut self, routes: &Routes<Replicas>) -> Result<(), Error> {
        if self.head.is_some() || self.is_done {
            return Ok(());
        }
        let replicas = routes.to(self.shard);
        let head_start =
            if self.question.can_wait { crate::YIELDING_HEAD_START } else { PIECE_HEAD_START };
        match replicas.ask(self.link.take(), &self.question, head_start).await? {
            (link, Reply::Piece(piece)) => {
                self.question.first = piece.progress.next;
                (self.link, self.head) = (Some(link), Some(piece));
            }
            (link, Reply::End) => {
                replicas.keep(link);
                self.is_done = true;
            }
            _ => return Err(out_of_turn()),
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use proptest::prelude::*;
    use rows::diff::{Place, Progress};
    use rows::{HeapAddress, TableId};

    use super::*;
    use crate::ReadAt;
    use crate::protocol::Opening;

    /// Three tables of twelve stripes, each of which is one block with three rows.
    fn rows() -> impl Iterator<Item = Place> {
        (0..3 * 12 * 3).map(|number| Place {
            table: TableId { database: 1, oid: number / 36 },
            foreseen: None,
            address: HeapAddress { block: number / 3 % 12, slot: (number % 3) as u16 },
        })
    }

    fn shard_of(row: &Place, shards: u32) -> u32 {
        (row.table.oid + row.address.block) % shards
    }

    /// As a pageserver would. Gives the rows of the new piece, by where it ends.
    fn answer(
        stream: &mut Stream,
        rows_max: usize,
    ) -> Option<((TableId, HeapAddress), Vec<Place>)> {
        let Question { first, shards, .. } = stream.question;
        let own = rows().filter(|row| *row >= first && shard_of(row, shards) == stream.shard);
        let mut sent = Vec::from_iter(own.take(rows_max));
        sent.truncate(sent.partition_point(|row| row.table == sent[0].table));
        stream.is_done = sent.is_empty();
        let mut progress = Progress::late(first.table);
        progress.next = *sent.last()?;
        progress.next.address.slot += 1;
        let Place { table, address, .. } = progress.next;
        stream.question.first = progress.next;
        stream.head = Some(EncodedPiece::without_rows(progress));
        Some(((table, address), sent))
    }

    proptest! {
        #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

        /// Each turn multiplies the shards, and says how large pieces are and which streams get one.
        #[test]
        fn each_row_comes_once_and_in_few_runs_however_the_shards_are_split(
            first_count in 1..4u32,
            turns in prop::collection::vec((prop_oneof![12 => Just(1), 1 => 2..4u32], 1..6usize, any::<u32>()), 0..80),
        ) {
            let (from, fingerprint, is_step, can_wait, scope, first) = Default::default();
            let (to, opening) = (ReadAt::exactly(base::Lsn(1)), Opening::None);
            let question = Question { from, fingerprint, to, is_step, can_wait, scope, opening, first, shards: first_count };
            let mut all = Vec::from_iter((0..first_count).map(|it| Stream::new(it, &question)));
            let (mut count, mut sent, mut read) = (first_count, HashMap::new(), Vec::new());
            for (factor, rows_max, answered) in turns.into_iter().chain(std::iter::repeat((1, 2, u32::MAX))) {
                count *= if count < 12 { factor } else { 1 };
                split(&mut all, count);
                let waits = |stream: &Stream| stream.head.is_none() && !stream.is_done;
                for stream in all.iter_mut().filter(|it| waits(it) && answered.rotate_right(it.shard) & 1 == 1) {
                    sent.extend(answer(stream, rows_max));
                }
                if !all.iter().any(waits) {
                    let Some(piece) = take_first(&mut all) else { break };
                    let Place { table, address, .. } = piece.progress.next;
                    read.extend(sent[&(table, address)].clone());
                }
            }
            prop_assert!(read.is_sorted_by_key(|row| row.table));
            let steps_back = read.windows(2).filter(|pair| pair[0] > pair[1]).count() as u32;
            prop_assert!(steps_back <= 3 * (count - 1));
            read.sort();
            prop_assert!(read.into_iter().eq(rows()), "a row came twice, or never");
        }
    }
}
