//! Which relations exist, how large they are, and since when their blocks mean what they do.
//!
//! Layers are never edited when a relation is truncated or dropped, or its file number is used
//! again. Instead a read asks [`Lifetimes`] for its page's [`Origin`], and ignores all that is older.

use base::Lsn;
use imbl::shared_ptr::DefaultSharedPtr;
use pageclient::Stripe;
use pgformat::relation::{BlockNumber, Fork, Oid, PageId, RelFile, RelFork};
use pgformat::state::RelationEvent;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Deserializer, Serialize};

/// By fork; `None` for one that does not exist.
type Sizes = [Option<BlockNumber>; Fork::ALL.len()];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RelationChange {
    Event(RelationEvent),
    /// A change to a page past the end, or of a fork that did not exist.
    Extend {
        fork: RelFork,
        blocks: BlockNumber,
    },
}

/// The relations at one position, and how they came to be. Cheap to clone.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Relations {
    #[serde(deserialize_with = "from_entries::<_, Sizes, _>")]
    sizes: imbl::GenericHashMap<RelFile, Sizes, FxBuildHasher, DefaultSharedPtr>,
    pub lifetimes: Lifetimes,
}

/// Each file number's turning points, oldest first. Cheap to clone.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Lifetimes(
    #[serde(deserialize_with = "from_entries::<_, Vec<(Lsn, Turn)>, _>")]
    imbl::OrdMap<RelFile, Vec<(Lsn, Turn)>>,
);

/// The map's own decoder would allocate for whatever count the bytes claim.
fn from_entries<'de, D: Deserializer<'de>, V: Deserialize<'de>, M: FromIterator<(RelFile, V)>>(
    deserializer: D,
) -> Result<M, D::Error> {
    Ok(Vec::<(RelFile, V)>::deserialize(deserializer)?.into_iter().collect())
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Turn {
    Created(Fork),
    Truncated(Fork, BlockNumber),
    Copied { from: Oid, sizes: Sizes },
    Dropped,
}

/// Where a page's history begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Origin {
    /// Changes and images before this position belong to an earlier life of the block.
    pub since: Lsn,
    /// It began as this page was at `since`, rather than as zeros.
    pub copy_of: Option<PageId>,
}

impl RelationChange {
    pub fn drops_database(&self) -> bool {
        matches!(self, RelationChange::Event(RelationEvent::DropDatabase(_)))
    }
}

impl Relations {
    pub fn size(&self, relation: RelFork) -> Option<BlockNumber> {
        self.sizes.get(&relation.file)?[relation.fork as usize]
    }

    pub fn list(&self) -> Vec<(RelFork, BlockNumber)> {
        let mut list: Vec<_> =
            self.sizes.iter().flat_map(|(file, sizes)| forks(*file, *sizes)).collect();
        list.sort_unstable();
        list
    }

    pub fn apply(&mut self, change: &RelationChange, at: Lsn) {
        match *change {
            RelationChange::Extend { fork, blocks } => self.extend(fork, blocks, at),
            RelationChange::Event(RelationEvent::Create(fork)) => self.extend(fork, 0, at),
            RelationChange::Event(RelationEvent::Truncate { fork, blocks }) => {
                if self.size(fork).is_some_and(|size| blocks < size) {
                    self.lifetimes.add(fork.file, at, Turn::Truncated(fork.fork, blocks));
                    self.resize(fork, blocks);
                }
            }
            RelationChange::Event(RelationEvent::Drop(file)) => self.drop_file(file, at),
            RelationChange::Event(RelationEvent::DropDatabase(database)) => {
                self.drop_database(database, at)
            }
            RelationChange::Event(RelationEvent::CopyDatabase { from, to }) => {
                self.drop_database(to, at);
                for (source, sizes) in self.files_of(from) {
                    let copy = RelFile { database: to, ..source };
                    self.lifetimes.add(copy, at, Turn::Copied { from, sizes });
                    self.sizes.insert(copy, sizes);
                }
            }
        }
    }

    fn extend(&mut self, relation: RelFork, blocks: BlockNumber, at: Lsn) {
        let size = self.size(relation);
        if size.is_none() {
            self.lifetimes.add(relation.file, at, Turn::Created(relation.fork));
        }
        self.resize(relation, blocks.max(size.unwrap_or(0)));
    }

    fn resize(&mut self, relation: RelFork, blocks: BlockNumber) {
        self.sizes.entry(relation.file).or_default()[relation.fork as usize] = Some(blocks);
    }

    fn drop_file(&mut self, file: RelFile, at: Lsn) {
        if self.sizes.remove(&file).is_some() {
            self.lifetimes.add(file, at, Turn::Dropped);
        }
    }

    fn drop_database(&mut self, database: Oid, at: Lsn) {
        self.files_of(database).into_iter().for_each(|(file, _)| self.drop_file(file, at));
    }

    fn files_of(&self, database: Oid) -> Vec<(RelFile, Sizes)> {
        let files = self.sizes.iter().filter(|(file, _)| file.database == database);
        files.map(|(file, sizes)| (*file, *sizes)).collect()
    }
}

impl Lifetimes {
    pub fn exists(&self, file: RelFile, at: Lsn) -> bool {
        self.turns_back_from(file, at).next().is_some_and(|(_, turn)| turn != Turn::Dropped)
    }

    /// The file numbers that were dropped after `position`, and then taken again.
    pub fn reused_since(&self, position: Lsn) -> impl Iterator<Item = RelFile> {
        self.0.iter().filter_map(move |(file, turns)| {
            let mut recent = turns.iter().rev().skip(1).take_while(|(at, _)| *at > position);
            recent.any(|(_, turn)| *turn == Turn::Dropped).then_some(*file)
        })
    }

    /// `None` if the page's fork does not exist at `at`.
    pub fn origin(&self, page: PageId, at: Lsn) -> Option<Origin> {
        let RelFork { file, fork } = page.relation;
        for (since, turn) in self.turns_back_from(file, at) {
            let blank = Origin { since, copy_of: None };
            match turn {
                Turn::Created(created) if created == fork => return Some(blank),
                Turn::Truncated(cut, blocks) if cut == fork && blocks <= page.block => {
                    return Some(blank);
                }
                Turn::Created(_) | Turn::Truncated(..) => {}
                Turn::Copied { from, sizes } => {
                    let source = RelFile { database: from, ..file }.fork(fork).page(page.block);
                    let copy_of = (page.block < sizes[fork as usize]?).then_some(source);
                    return Some(Origin { since, copy_of });
                }
                Turn::Dropped => return None,
            }
        }
        None
    }

    /// The origin of the stripe's first block. No other block of it has an earlier one.
    pub fn stripe_origin(&self, stripe: Stripe, at: Lsn) -> Option<Origin> {
        self.origin(stripe.relation.page(stripe.first_block()), at)
    }

    /// The stripes that at `at` still descend from a copy: each with the copy's position, and the
    /// size that its fork was given.
    pub fn copied_stripes(&self, at: Lsn) -> Vec<(Stripe, Lsn, BlockNumber)> {
        let mut stripes = Vec::new();
        for (file, turns) in &self.0 {
            for &(since, turn) in turns {
                let Turn::Copied { sizes, .. } = turn else { continue };
                for (fork, blocks) in forks(*file, sizes) {
                    let descends = |stripe: &Stripe| {
                        self.stripe_origin(*stripe, at).is_some_and(|origin| origin.since == since)
                    };
                    let copied = Stripe::all(fork, blocks).filter(descends);
                    stripes.extend(copied.map(|stripe| (stripe, since, blocks)));
                }
            }
        }
        stripes
    }

    /// Forgets what changes no answer at `oldest` or later.
    pub fn forget_before(&mut self, oldest: Lsn) {
        let shortened =
            self.0.iter().filter(|(_, turns)| turns.len() > 1).filter_map(|(file, turns)| {
                let kept = still_needed(turns, oldest);
                (kept.len() < turns.len()).then_some((*file, kept))
            });
        for (file, turns) in shortened.collect::<Vec<_>>() {
            if turns.is_empty() {
                self.0.remove(&file)
            } else {
                self.0.insert(file, turns)
            };
        }
    }

    fn add(&mut self, file: RelFile, at: Lsn, turn: Turn) {
        self.0.entry(file).or_default().push((at, turn));
    }

    fn turns_back_from(&self, file: RelFile, at: Lsn) -> impl Iterator<Item = (Lsn, Turn)> {
        let turns = self.0.get(&file).map_or(&[][..], Vec::as_slice);
        turns[..turns.partition_point(|(lsn, _)| *lsn <= at)].iter().rev().copied()
    }
}

fn still_needed(turns: &[(Lsn, Turn)], oldest: Lsn) -> Vec<(Lsn, Turn)> {
    let mut kept = Vec::new();
    for &(lsn, turn) in turns {
        match turn {
            Turn::Dropped if lsn <= oldest => {
                kept.clear();
                continue;
            }
            Turn::Truncated(fork, blocks) if lsn <= oldest => kept.retain(|(_, earlier)| {
                !matches!(*earlier, Turn::Truncated(cut, left) if cut == fork && left >= blocks)
            }),
            _ => {}
        }
        kept.push((lsn, turn));
    }
    kept
}

fn forks(file: RelFile, sizes: Sizes) -> impl Iterator<Item = (RelFork, BlockNumber)> {
    Fork::ALL.into_iter().zip(sizes).filter_map(move |(fork, size)| Some((file.fork(fork), size?)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_is_reused_once_it_was_dropped_and_taken_again() {
        let file = RelFile { database: 1, number: 2 };
        let make = |fork| RelationChange::Extend { fork: file.fork(fork), blocks: 0 };
        let drop = RelationChange::Event(RelationEvent::Drop(file));
        let mut relations = Relations::default();
        for (at, change) in (1..).zip([make(Fork::Main), drop, make(Fork::Main)]) {
            assert_eq!(relations.lifetimes.reused_since(Lsn(0)).count(), 0);
            relations.apply(&change, Lsn(at));
        }
        relations.lifetimes.forget_before(Lsn(1));
        assert!(relations.lifetimes.reused_since(Lsn(1)).eq([file]));
        assert_eq!(relations.lifetimes.reused_since(Lsn(3)).count(), 0);
    }

    #[test]
    fn forgetting_changes_no_retained_answer() {
        let fork = RelFile { database: 1, number: 2 }.fork(Fork::Main);
        let mut relations = Relations::default();
        for (at, blocks) in (1..).step_by(2).zip([5, 2, 7, 4, 4, 8, 1]) {
            relations.apply(&RelationChange::Extend { fork, blocks: 10 }, Lsn(at));
            relations.apply(
                &RelationChange::Event(RelationEvent::Truncate { fork, blocks }),
                Lsn(at + 1),
            );
        }
        relations.apply(&RelationChange::Event(RelationEvent::Drop(fork.file)), Lsn(15));

        let mut shortened = relations.lifetimes.clone();
        for oldest in 0..=15 {
            shortened.forget_before(Lsn(oldest));
            for at in (oldest..=16).map(Lsn) {
                for page in (0..10).map(|block| fork.page(block)) {
                    assert_eq!(shortened.origin(page, at), relations.lifetimes.origin(page, at));
                }
            }
        }
        assert!(shortened.0.is_empty());
    }
}
