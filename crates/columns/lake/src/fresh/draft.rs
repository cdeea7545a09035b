//! Finds the data files that have a table's rows at a position, with the rows of each that have ended, and their schema.
//!
//! Other engines read all files by one schema. A cut's file that they would misread by it, or that has a column
//! which the reader must not see, is [written anew](super::rewriting), as the parts of a tail are.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt};
use roaring::RoaringBitmap;
use rows::{Column, HeapAddress, TableId};
use serde::{Deserialize, Serialize};

use super::rewriting::{Rewriting, Source};
use super::{Maker, OwnRows};
use crate::cut::{DataFile, Group, Stamp, Table};
use crate::data_file::{DecimalType, Forms};
use crate::iceberg::{Currency, Schema};
use crate::publisher::OlderFiles;
use crate::reader::Lake;
use crate::scales::{Digits, Evidence, SCALE_MIN};

const LOOKUPS_AT_ONCE: usize = 256;
const REWRITINGS_AT_ONCE: usize = 8;

/// A reader waits for no more of a cut's files to be written anew.
const REWRITTEN_BYTES_MAX: u64 = 128 << 20;

const TAIL_TOO_LARGE: &str = "too much of it has been written since the last cut; try again once \
    `tidemark checkpoint` has returned";
const UNSUITED: &str = "its files are too large to be converted for each reader. After a change of \
    its columns, try again once `tidemark checkpoint` has returned. If its partitions or heirs \
    number their columns differently, read each of them";
const HAS_SECRETS: &str = "its files are large, and hold a dropped column or an heir's, which this \
    role may not read; VACUUM FULL it, or read each heir";

/// A table that has rows of its own: the one that is asked for, or one of its partitions or heirs.
pub struct Member {
    pub table: Arc<rows::Table>,
    pub rows: OwnRows,
    /// Whether the reader may see columns that the table which it asks for does not have.
    pub may_show_more: bool,
}

pub struct Draft {
    pub schema: Schema,
    pub outline: Outline,
    pub shares: Vec<Share>,
}

/// All that a schema takes from a table's values, and not from its columns.
#[derive(Clone, Serialize, Deserialize)]
pub struct Outline {
    pub forms: Forms,
    overflowed: Vec<i16>,
    pub digits: BTreeMap<i16, Digits>,
}

/// Files of one member that are listed together.
pub struct Share {
    pub member: TableId,
    /// Or else they are in the bucket.
    pub is_on_shelf: bool,
    /// As for the [`Member`]. A file on the shelf never does.
    pub may_show_more: bool,
    /// Each file's `ended` has all its dead rows that are not in its vector.
    pub group: Group,
}

impl Draft {
    pub fn groups(&self) -> Vec<&Group> {
        self.shares.iter().map(|share| &share.group).collect()
    }
}

/// A member, with its cut's files as they are at the position.
struct Found {
    member: Member,
    /// Its own columns, for each of the table's.
    columns: Arc<[Column]>,
    groups: Vec<Vec<DataFile>>,
}

impl Maker {
    /// It has the `wanted` outline, which is of the same columns at another position, if the rows fit that.
    pub async fn draft(
        self: &Arc<Self>,
        table: &rows::Table,
        members: Vec<Member>,
        currency: Currency,
        wanted: Option<&Outline>,
    ) -> Result<Draft> {
        let (columns, mut all) = (&table.columns, Vec::new());
        let born = members.iter().flat_map(|it| &it.rows.born);
        let born_bytes: u64 = born.map(|it| it.value_bytes() as u64).sum();
        ensure!(born_bytes <= 2 * self.shelf.bytes_max(), TAIL_TOO_LARGE);
        for member in members {
            all.push(Found::new(member, columns, &self.lake).await?);
        }

        // The decimals are chosen as the next cut will. Until then, a large table's new values overflow.
        let decimals = Decimals::of_cut(columns, &all);
        let bytes_max = REWRITTEN_BYTES_MAX.min(self.shelf.bytes_max() / 4);
        let fits = |forms: &Forms| {
            let unsuited = all.iter().flat_map(|it| it.split(columns, forms).1);
            unsuited.map(|file| file.contents.bytes).sum::<u64>() <= bytes_max
        };
        let choices = wanted.map(|it| it.forms.clone()).into_iter();
        let Some(mut forms) = choices.chain([decimals.best(&[]), decimals.kept()]).find(fits)
        else {
            let has_secret = |it: &Found| it.files().any(|file| it.has_secret(file, columns));
            bail!(if all.iter().any(has_secret) { HAS_SECRETS } else { UNSUITED });
        };
        let mut shares = self.shares(columns, &all, &forms).await?;
        let better = decimals.best(&shares);
        if wanted.is_none() && better != forms && fits(&better) {
            (shares, forms) = (self.shares(columns, &all, &better).await?, better);
        }

        let mut overflowed = Vec::new();
        for number in columns.iter().map(|column| column.number) {
            if wanted.is_some_and(|it| it.overflowed.contains(&number))
                || self.has_live_overflow(&all, &shares, number).await?
            {
                overflowed.push(number);
            }
        }
        let schema = Schema::new(columns, &forms, &overflowed, currency, None);
        let digits = |(column, _)| {
            let own = Digits::in_files(shares.iter().flat_map(|it| it.group.files.iter()), column);
            let wanted = wanted.and_then(|it| it.digits.get(&column).copied());
            Some((column, Digits::of_both(own, wanted)?))
        };
        let digits = forms.decimals().filter_map(digits).collect();
        Ok(Draft { schema, outline: Outline { forms, overflowed, digits }, shares })
    }

    async fn shares(
        self: &Arc<Self>,
        columns: &Arc<[Column]>,
        all: &[Found],
        forms: &Forms,
    ) -> Result<Vec<Share>> {
        let (mut shares, mut rewritings) = (Vec::new(), Vec::new());
        for found in all {
            let ((suited, unsuited), member) = (found.split(columns, forms), found.member.table.id);
            let share = |files: Vec<&DataFile>| {
                let group = Group::new(files.into_iter().cloned().collect());
                Share {
                    member,
                    is_on_shelf: false,
                    may_show_more: found.member.may_show_more,
                    group,
                }
            };
            shares.extend(suited.into_iter().filter(|it| !it.is_empty()).map(share));
            let born = found.member.rows.born.iter().cloned().map(Source::Born);
            for source in unsuited.into_iter().map(|it| Source::File(it.clone().into())).chain(born)
            {
                let (own, columns, forms) = (found.columns.clone(), columns.clone(), forms.clone());
                rewritings.push((member, Rewriting { source, own, columns, forms }));
            }
        }
        let maker = self.clone();
        let rewrite = move |(member, rewriting): (TableId, Rewriting)| {
            // It goes on if the reader gives up, so that the next try finds it done.
            let task = tokio::spawn(maker.clone().rewrite(rewriting));
            async move { anyhow::Ok((member, task.await??)) }
        };
        let mut rewritten =
            futures::stream::iter(rewritings).map(rewrite).buffered(REWRITINGS_AT_ONCE).boxed();
        let (mut made, mut bytes) = (BTreeMap::<_, Vec<_>>::new(), 0);
        while let Some((member, file)) = rewritten.try_next().await? {
            bytes += file.contents.bytes;
            ensure!(bytes <= self.shelf.bytes_max() / 2, TAIL_TOO_LARGE);
            made.entry(member).or_default().push(file);
        }
        let share = |(member, files)| Share {
            member,
            is_on_shelf: true,
            may_show_more: false,
            group: Group::new(files),
        };
        Ok(shares.into_iter().chain(made.into_iter().map(share)).collect())
    }

    async fn has_live_overflow(
        &self,
        all: &[Found],
        shares: &[Share],
        column: i16,
    ) -> Result<bool> {
        let (made, stored): (Vec<_>, Vec<_>) = shares.iter().partition(|it| it.is_on_shelf);
        // A file that is made here and has an overflow has no dead rows.
        let has_any =
            |it: &DataFile| it.statistics.column(column).is_some_and(|it| it.overflowed > 0);
        if made.iter().any(|share| share.group.files.iter().any(has_any)) {
            return Ok(true);
        }
        // Deleted rows do not come back, so a table that had no such row at the cut needs no look.
        let had_any =
            |it: &&Found| it.cut().is_some_and(|it| it.snapshot.schema.has_overflow(column));
        let suspects = Vec::from_iter(all.iter().filter(had_any).map(|it| it.member.table.id));
        let stored = stored.into_iter().filter(|it| suspects.contains(&it.member));
        let files = stored.flat_map(|share| share.group.files.iter()).collect();
        OlderFiles::new(TableId::default(), vec![])
            .has_live_overflow(files, column, &self.lake)
            .await
    }
}

impl Found {
    async fn new(member: Member, wanted: &[Column], lake: &Arc<Lake>) -> Result<Found> {
        let own = |column: &Column| member.table.columns.iter().find(|it| it.name == column.name);
        let columns: Option<_> = wanted.iter().map(|it| own(it).cloned()).collect();
        let columns = columns.with_context(|| format!("{} lacks a column", member.table.name))?;
        let (mut groups, ended) = (Vec::new(), Arc::new(member.rows.ended.clone()));
        for group in member.rows.files.iter().flat_map(|table| &table.groups) {
            let (lake, ended) = (lake.clone(), ended.clone());
            let end = move |file| with_ended(file, ended.clone(), lake.clone());
            let files = futures::stream::iter(group.files.to_vec()).map(end);
            let mut files: Vec<_> = files.buffered(LOOKUPS_AT_ONCE).boxed().try_collect().await?;
            files.retain(|file| file.live_rows() > 0);
            groups.push(files);
        }
        Ok(Found { member, columns, groups })
    }

    fn files(&self) -> impl Iterator<Item = &DataFile> {
        self.groups.iter().flatten()
    }

    /// As the cut has it, if any of those rows still lives.
    fn cut(&self) -> Option<&Table> {
        self.files().next().and(self.member.rows.files.as_deref())
    }

    fn has_secret(&self, file: &DataFile, columns: &[Column]) -> bool {
        let is_shown = |number| columns.binary_search_by_key(&number, |it| it.number).is_ok();
        !self.member.may_show_more && !file.statistics.columns.iter().all(|it| is_shown(it.number))
    }

    /// The files that can be read as they are, in their groups, and the others.
    fn split(&self, columns: &[Column], forms: &Forms) -> (Vec<Vec<&DataFile>>, Vec<&DataFile>) {
        let has_form = |cut: &Table, (own, wanted): (&Column, &Column)| {
            let is_absent = cut.columns.iter().all(|it| it.number != own.number);
            own.number == wanted.number
                && (is_absent || cut.forms.of(own.number).widens_to(forms.of(wanted.number)))
        };
        let suits = self.cut().is_some_and(|cut| {
            cut.suits(&self.columns) && self.columns.iter().zip(columns).all(|it| has_form(cut, it))
        });
        let (mut suited, mut others) = (Vec::new(), Vec::new());
        for group in &self.groups {
            let (own, rest): (_, Vec<_>) =
                group.iter().partition(|file| suits && !self.has_secret(file, columns));
            suited.push(own);
            others.extend(rest);
        }
        (suited, others)
    }
}

/// A file has at most one live row at an address, and the first row to end there is that one.
async fn with_ended(
    mut file: DataFile,
    ended: Arc<Vec<Arc<[HeapAddress]>>>,
    lake: Arc<Lake>,
) -> Result<DataFile> {
    if ended.iter().any(|addresses| file.may_have_any(addresses)) {
        let (index, dead) = tokio::try_join!(lake.index_of(&file), lake.deleted_rows(&file))?;
        let mut rows = Vec::new();
        ended.iter().for_each(|it| index.addresses.find(0..u32::MAX, it, |row| rows.push(row)));
        rows.sort_unstable();
        let lost = RoaringBitmap::from_iter(rows) - &*dead;
        if !lost.is_empty() {
            file.lose(lost, file.live.clone(), Stamp::default());
        }
    }
    Ok(file)
}

/// What a cut tells of the numerics with no precision.
struct Decimals<'a> {
    columns: &'a [Column],
    /// By column: the decimals that files have, and their values' digits.
    known: BTreeMap<i16, (Vec<DecimalType>, Evidence)>,
}

impl Decimals<'_> {
    fn of_cut<'a>(columns: &'a [Column], all: &[Found]) -> Decimals<'a> {
        let mut known = BTreeMap::<_, (Vec<_>, Evidence)>::new();
        for (found, cut) in all.iter().filter_map(|it| Some((it, it.cut()?))) {
            for (own, column) in found.columns.iter().zip(columns) {
                let Some(decimal) = cut.forms.of(own.number).decimal() else { continue };
                let (in_use, evidence) = known.entry(column.number).or_default();
                in_use.push(decimal);
                *evidence =
                    evidence.clone().with(Some(decimal), cut.digits.get(&own.number).copied());
            }
        }
        Decimals { columns, known }
    }

    /// Those that hold the values of these files too.
    fn best(&self, shares: &[Share]) -> Forms {
        Forms::new(self.columns, |column| self.best_of(column.number, shares))
    }

    fn best_of(&self, column: i16, shares: &[Share]) -> DecimalType {
        let made = shares.iter().filter(|it| it.is_on_shelf).flat_map(|it| it.group.files.iter());
        let (in_use, evidence) = self.known.get(&column).cloned().unwrap_or_default();
        let best = evidence.with(None, Digits::in_files(made, column)).decimal();
        in_use.into_iter().filter(|it| it.scale == best.scale).fold(best, DecimalType::max)
    }

    /// Those that the files have. With too few places DuckDB would round sums.
    fn kept(&self) -> Forms {
        Forms::new(self.columns, |&Column { number, .. }| {
            let in_use = self.known.get(&number).and_then(|it| it.0.iter().copied().max());
            in_use.filter(|it| it.scale >= SCALE_MIN).unwrap_or_else(|| self.best_of(number, &[]))
        })
    }
}
