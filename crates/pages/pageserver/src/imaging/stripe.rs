//! Makes the image of one stripe of a table: takes the pages apart, compares the rows with the cut's,
//! uploads them with the skeleton, and only then adds the image to the layers.

use std::collections::HashSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::try_join_all;
use lake::{Cut, DataFile, Digest, Extent, Lost};
use node::worker::Failure;
use pageclient::protocol::Refusal;
use pageclient::{Error, PAGE_BYTES, PageClient, ReadAt, Stripe};
use pgformat::relation::BlockNumber;
use publisher::{Hold, Step};
use rows::{Portion, Table};
use skeleton::{Image, Keys, Limits};

use super::jobs::{DigestRows, Halt, TakeApart, TakeToastApart};
use super::pages;
use super::toast::Holders;
use crate::feed::Feed;
use crate::layer::{Layer, LayerKind, Source, Span, TablePart};
use crate::memory::until_room;
use crate::metrics::METRICS;
use crate::read::{Page, Reader};
use crate::shard::Shard;
use crate::workers;

const OTHER_REPLICA_WAIT_MAX: Duration = Duration::from_secs(120);

/// Of stored rows, for each of a worker's questions.
const PORTION_BYTES: usize = 4 << 20;

/// What a worker is expected to need for a row group's values in all their forms. If a job needs
/// more, it is run again with all that there is.
const ROW_GROUP_MEMORY_BYTES: usize = 128 << 20;

#[derive(Clone)]
pub struct Job {
    pub shard: Arc<Shard>,
    pub feed: Arc<Feed>,
    /// This one too.
    pub replicas: PageClient,
    pub cut: Arc<Cut>,
    pub table: Arc<Table>,
    pub stripe: Stripe,
    pub lost: Arc<HashSet<String>>,
    pub holders: Arc<Holders>,
}

/// The form in which the stripe was imaged.
pub enum Outcome {
    Rows,
    /// For this reason.
    Pages(String),
}

/// Out-of-line values can make a stripe's rows too large for one file, or for memory.
#[derive(Default)]
struct Uploaded {
    blocks: usize,
    parts: Vec<(Range<BlockNumber>, TablePart)>,
    data_files: Vec<DataFile>,
}

impl Job {
    pub async fn run(&self) -> Result<Outcome, Refusal> {
        let _timer = METRICS.image_seconds.start_timer();
        let hold = Hold::new(&self.shard.config.dir, &METRICS.transcoder_held);
        let pages = Bytes::from(self.read_pages().await?.into_flattened());
        let (mut uploaded, mut refusal) = (Uploaded::default(), None);
        while uploaded.blocks * PAGE_BYTES < pages.len() && refusal.is_none() {
            let image = match self.is_toast() {
                true => self.take_toast_apart(&pages).await?,
                false => self.take_apart(&pages, uploaded.blocks).await?,
            };
            match image {
                Ok(image) => self.upload(image, &mut uploaded).await.map_err(failed)?,
                Err(why) => refusal = Some(why),
            }
        }
        if self.is_toast() {
            let basis = self.holders.basis(self.table.id, uploaded.parts.iter().map(|it| &it.1));
            uploaded.parts.iter_mut().for_each(|(_, part)| part.basis = basis);
        } else if refusal.is_none() {
            refusal = self.difference(uploaded.data_files).await?;
        }
        hold.at(Step::ImageUploaded).await;

        let parts = if refusal.is_none() { uploaded.parts } else { Vec::new() };
        let job = self.clone();
        self.shard
            .blocking(move |_| job.add_layers(pages.as_chunks().0, parts))
            .await
            .map_err(failed)?;
        Ok(refusal.map_or(Outcome::Rows, Outcome::Pages))
    }

    fn is_toast(&self) -> bool {
        self.table.toast_file() == Some(self.stripe.relation.file)
    }

    fn keys(&self) -> Keys {
        let directory = lake::table_directory(self.table.id);
        let name = lake::image_name(self.cut.position);
        Keys {
            data_file: format!("{directory}/data/{name}.parquet"),
            skeleton: format!("{directory}/skeletons/{name}.skeleton"),
        }
    }

    fn span(&self) -> Span {
        let end = self.cut.position;
        Span { start: end, end, ended_by: self.cut.stamp.time() }
    }

    /// If the last image is lost and its pages are not here, the other replica may have them.
    async fn read_pages(&self) -> Result<Vec<Page>, Refusal> {
        let (job, Stripe { relation, .. }, at) = (self.clone(), self.stripe, self.cut.position);
        let size = move |_: &Shard, reader: &mut Reader| job.feed.ledger(at, reader);
        let blocks_end = self.shard.read(size).await?.relations.size(relation).unwrap_or(0);
        let (stripe, span) = (self.stripe, self.span());
        let read = move |_: &Shard, reader: &mut Reader| {
            pages::read_stripe(reader, stripe, blocks_end, span)
        };
        match self.shard.read(read).await {
            Err(Refusal::Error(Error::Failed(_))) => {}
            outcome => return outcome,
        }
        let blocks = stripe.blocks(blocks_end);
        let found =
            self.replicas.pages(relation, blocks.start, blocks.len() as u32, ReadAt::exactly(at));
        let found = tokio::time::timeout(OTHER_REPLICA_WAIT_MAX, found).await;
        let found =
            found.map_err(|_| Refusal::Unavailable(format!("no replica gives {stripe}")))??;
        let page = |bytes: &Bytes| <[u8; PAGE_BYTES]>::try_from(&bytes[..]).map_err(failed);
        found.iter().map(page).collect()
    }

    /// Of the pages after the first `done`, as many as one file takes. Or else why it cannot be done.
    async fn take_apart(
        &self,
        pages: &Bytes,
        done: usize,
    ) -> Result<Result<Image, String>, Refusal> {
        let shares = &self.shard.shares;
        let job = Arc::new(TakeApart {
            table: self.table.clone(),
            at: self.cut.position,
            first_block: self.stripe.first_block() + done as u32,
            pages: pages.slice(done * PAGE_BYTES..),
            forms: self.cut.tables[&self.table.id].forms().clone(),
            keys: self.keys(),
            limits: Limits { file_bytes: shares.image_file, row_bytes_max: 2 * shares.row },
        });
        let portion = Portion { bytes: PORTION_BYTES, rows: usize::MAX, row_bytes_max: shares.row };
        let rows = |first| {
            let (job, feed) = (job.clone(), self.feed.clone());
            let gather = move |shard: &Shard, reader: &mut Reader| {
                let ledger = feed.ledger(job.at, reader)?;
                feed.with_pages(shard, reader, |toast| {
                    job.stripe().rows(first, &ledger.state, toast, portion)
                })
            };
            async move {
                let gathered = self.shard.read(gather).await;
                gathered
                    .map_err(|why| Halt::Unavailable(why.to_string()))?
                    .map_err(Halt::Unreadable)
            }
        };
        // A file that grows by doubling, and its copy in the report.
        let file_bytes = if self.table.toast_file().is_some() { shares.image_file } else { 0 };
        let memory_bytes =
            ROW_GROUP_MEMORY_BYTES + job.pages.len() + 3 * file_bytes.max(job.pages.len());
        image_of(self.shard.workers.imaging.converse(&*job, memory_bytes as u64, rows).await)
    }

    /// It reads the table's images from the bucket, and so proves that the chunks come back from there.
    async fn take_toast_apart(&self, pages: &Bytes) -> Result<Result<Image, String>, Refusal> {
        let searched = pages.clone();
        let values =
            self.shard.blocking(move |_| skeleton::values_on(searched.as_chunks().0)).await;
        let job = TakeToastApart {
            first_block: self.stripe.first_block(),
            pages: pages.clone(),
            indexes: self.holders.of(self.table.id, values.as_ref()),
            key: self.keys().skeleton,
        };
        let fetch = |extents: Vec<Extent>| async move {
            let bytes: u64 = extents.iter().map(|extent| extent.bytes).sum();
            until_room(2 * bytes as usize).await.map_err(|why| why.to_string())?;
            let all = try_join_all(extents.iter().map(|it| self.shard.lake.fetch_uncached(it)));
            all.await.map_err(|lost| lost.to_string())
        };
        let memory_bytes = ROW_GROUP_MEMORY_BYTES + 4 * pages.len();
        image_of(self.shard.workers.imaging.converse(&job, memory_bytes as u64, fetch).await)
    }

    async fn upload(&self, image: Image, uploaded: &mut Uploaded) -> anyhow::Result<()> {
        uploaded.blocks += image.blocks.len();
        uploaded.parts.extend(TablePart::all(self.table.id, &image)?);
        let mut uploads = self.shard.lake.uploads();
        uploads.start(&image.index.key, image.skeleton).await;
        if let Some((file, contents)) = image.data_file {
            uploads.start(&file.contents.key, contents.clone()).await;
            uploaded.data_files.push(file.clone());
            // It is compared now, and again with the image after it.
            self.shard.blocking(move |shard| shard.lake.keep(&file, &contents)).await;
        }
        uploads.finish().await.map(drop)
    }

    /// How the image's rows differ from those that it would replace, if they do.
    async fn difference(&self, image: Vec<DataFile>) -> Result<Option<String>, Refusal> {
        let number = self.stripe.number;
        let files = self.cut.tables[&self.table.id].files();
        let replaced: Vec<_> = files.filter(|it| it.live_in(number).is_some()).cloned().collect();
        // Then the pages are all there is to go by.
        if replaced.iter().flat_map(DataFile::keys).any(|key| self.lost.contains(key)) {
            return Ok(None);
        }
        match tokio::try_join!(self.digest(replaced), self.digest(image)) {
            Ok((in_lake, on_pages)) if in_lake != on_pages => {
                METRICS.image_mismatches.inc();
                let (on_pages, in_lake) = (on_pages.rows, in_lake.rows);
                let spoiled =
                    publisher::as_spoiled(self.table.id, &self.cut.tables[&self.table.id]);
                self.shard.health.update(|status| {
                    status.spoiled_tables.retain(|it| *it != spoiled);
                    status.spoiled_tables.push(spoiled);
                });
                Ok(Some(format!(
                    "its {on_pages} rows differ from the lake's {in_lake}, so the table is written \
                     anew from its pages"
                )))
            }
            Ok(_) => Ok(None),
            Err(error) if error.is::<Lost>() => Ok(None),
            Err(error) => match error.downcast() {
                Ok(Failure::Job(why)) => Ok(Some(format!("its rows cannot be compared: {why}"))),
                Ok(failure) => Err(Refusal::Unavailable(failure.to_string())),
                Err(error) => Err(Refusal::Unavailable(format!("{error:#}"))),
            },
        }
    }

    async fn digest(&self, files: Vec<DataFile>) -> anyhow::Result<Digest> {
        let add = |sum: Digest, rows: lake::StoredRows| async move {
            let memory_bytes = (ROW_GROUP_MEMORY_BYTES + 2 * rows.bytes()) as u64;
            let job = DigestRows { rows, columns: self.table.columns.clone() };
            Ok(sum
                + self
                    .shard
                    .workers
                    .imaging
                    .run(&job, memory_bytes)
                    .await?
                    .map_err(Failure::Job)?)
        };
        let all = self.shard.lake.clone().rows_of_stripe(files, self.stripe.number);
        all.try_fold(Digest::default(), add).await
    }

    /// As these parts, or with none as compressed pages.
    fn add_layers(
        &self,
        pages: &[Page],
        parts: Vec<(Range<BlockNumber>, TablePart)>,
    ) -> io::Result<()> {
        let (Job { shard, stripe, .. }, span) = (self, self.span());
        if parts.is_empty() {
            return shard.add_layers(pages::write_stripes(&shard.disk, [(*stripe, pages)], span)?);
        }
        let write = |(blocks, part): (Range<BlockNumber>, TablePart)| {
            let mut own =
                pages[(blocks.start - stripe.first_block()) as usize..][..blocks.len()].to_vec();
            own.iter_mut().for_each(pgformat::heap::clear_free_space);
            let mut writer = shard.disk.create_layer()?;
            writer.add_images(stripe.relation.page(blocks.start), span.end, &own)?;
            Ok(Layer {
                source: Source::Table(part.into()),
                ..writer.finish(LayerKind::Images, span)?
            })
        };
        shard.add_layers(parts.into_iter().map(write).collect::<io::Result<_>>()?)?;
        METRICS.table_images.inc();
        Ok(())
    }
}

fn image_of(
    outcome: Result<Result<Image, Halt>, Failure>,
) -> Result<Result<Image, String>, Refusal> {
    workers::outcome(match outcome {
        Ok(Ok(image)) => Ok(Ok(image)),
        Ok(Err(Halt::Unreadable(why))) => Ok(Err(why)),
        Ok(Err(Halt::Unavailable(why))) => return Err(Refusal::Unavailable(why)),
        Err(failure) => Err(failure),
    })
}

fn failed(error: impl Into<anyhow::Error>) -> Refusal {
    Error::Failed(format!("{:#}", error.into())).into()
}
