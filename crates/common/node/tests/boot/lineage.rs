//! A chain of stock servers, each booted from the log of those before it.
//!
//! There is no shim and no pageserver: a placeholder is filled from the previous server's file.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use base::Lsn;
use node::genesis::InitOptions;
use node::postgres::Postgres;
use pgformat::boot::{Boot, BootState, Mode};
use pgformat::genesis::Genesis;
use pgformat::record::Record;
use pgformat::redo::{Effect, Splitter};
use pgformat::relation::{BlockNumber, RelFile, RelFork};
use pgformat::state::{ClusterState, RelationEvent, relation_events};
use pgformat::wal::{self, Encoder, LogEnd, SEGMENT_BYTES, Scanner};
use testkit::oracle::{Contents, Oracle};
use testkit::stock::StockServer;

const SUPERUSER: &str = "admin";

const SETTINGS: &str = "
    full_page_writes = off
    wal_compression = lz4
    autovacuum = off
    shared_buffers = 16MB
    max_prepared_transactions = 10
    wal_keep_size = 10GB
";

pub struct Lineage {
    pub server: StockServer,
    genesis: Genesis,
    /// From the start of the first segment.
    log: Vec<u8>,
    log_end: LogEnd,
    pub state: ClusterState,
    sizes: BTreeMap<RelFork, BlockNumber>,
}

impl Lineage {
    pub async fn begin(options: InitOptions) -> Result<Lineage> {
        let genesis =
            Genesis::decode(&node::genesis::create(SUPERUSER, "secret", &options)?.encode())?;
        let server = StockServer::new(SUPERUSER)?;
        node::genesis::unpack(&genesis, &server.data())?;
        let BootState { log_end, state, relations } = genesis.boot_state();
        let (log, sizes) = (genesis.first_log().1.to_vec(), relations.into_iter().collect());
        let mut lineage = Lineage { server, genesis, log, log_end, state, sizes };
        lineage.boot_primary().await?;
        Ok(lineage)
    }

    /// Ends the server with its open transactions still open, and follows what it logged.
    pub async fn crash(&mut self) -> Result<()> {
        // Only so that its files can stand in for a pageserver, and be compared with the state.
        self.server.connect("postgres").await?.batch_execute("CHECKPOINT").await?;
        self.server.crash();

        let mut written = Vec::new();
        let mut segment = wal::segment_start(self.log_end.end);
        let directory = self.server.data().join("pg_wal");
        while let Ok(bytes) = fs::read(directory.join(wal::segment_name(segment))) {
            written.extend(&bytes[self.log_end.end.bytes_since(segment) as usize..]);
            segment = segment + SEGMENT_BYTES;
        }
        let mut scanner = Scanner::new(self.genesis.cluster_id(), self.log_end);
        // The scan ends in an error at the unwritten rest of the segment.
        let _ = scanner.skim(&written);
        self.append(&written[..scanner.log_end().end.bytes_since(self.log_end.end) as usize])
    }

    pub async fn boot_primary(&mut self) -> Result<()> {
        let (boot, server) = self.boot(Mode::Primary).await?;
        self.server = server;
        self.append(&boot.checkpoint)?;
        ensure!(self.log_end == boot.log_end);
        Ok(())
    }

    pub async fn boot_standby(&self) -> Result<StockServer> {
        Ok(self.boot(Mode::Standby).await?.1)
    }

    pub async fn fail_over(&mut self) -> Result<()> {
        self.crash().await?;
        self.boot_primary().await
    }

    pub fn append_noop(&mut self, payload: &[u8]) -> Result<()> {
        self.append(&self.encoder().noop(payload))
    }

    /// Appends no-ops until the log ends `gap` bytes before a multiple of `boundary`.
    pub fn pad(&mut self, boundary: u64, gap: u64) -> Result<()> {
        let target = Lsn((self.log_end.end.0 + 1000).next_multiple_of(boundary) - gap);
        while target.bytes_since(self.log_end.end) > 1000 {
            self.append_noop(&vec![0; target.bytes_since(self.log_end.end) as usize / 2])?;
        }
        let fits = |size: &usize| {
            self.log_end.end + self.encoder().noop(&vec![0; *size]).len() as u64 == target
        };
        self.append_noop(&vec![0; (0..1000).find(fits).context("no record fits")?])
    }

    /// Checks the files that a boot would write against those that the crashed server left.
    pub fn compare_files(&self) -> Result<()> {
        let files = self.boot_state()?.boot(Mode::Primary, 0).directory.files;
        let own = ["global/pg_control", "pg_wal/", "postgresql.auto.conf"];
        for file in files.iter().filter(|file| !own.iter().any(|own| file.path.starts_with(own))) {
            // A page of zeros, written or not, says nothing.
            let without_tail = |bytes: &[u8]| {
                bytes[..bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)]
                    .to_vec()
            };
            let theirs = fs::read(self.server.data().join(&file.path)).unwrap_or_default();
            ensure!(without_tail(&file.contents) == without_tail(&theirs), "{} differs", file.path);
        }
        Ok(())
    }

    /// Has pg_waldump and archive recovery read the whole log, and returns what recovery made of it.
    pub async fn replay_with_stock_tools(&self) -> Result<Contents> {
        let segments = tempfile::tempdir()?;
        let start = self.genesis.first_log().0;
        for (number, bytes) in (0..).zip(self.log.chunks(SEGMENT_BYTES as usize)) {
            let mut segment = bytes.to_vec();
            segment.resize(SEGMENT_BYTES as usize, 0);
            fs::write(
                segments.path().join(wal::segment_name(start + number * SEGMENT_BYTES)),
                segment,
            )?;
        }
        let mut waldump = Command::new(Postgres::find()?.program("pg_waldump"));
        waldump.args([
            "--quiet",
            &format!("--start={start}"),
            &format!("--end={}", self.log_end.end),
        ]);
        let output = waldump.arg("--path").arg(segments.path()).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));

        let oracle = Oracle::new(self.genesis.clone(), SUPERUSER, segments);
        oracle.contents_at(self.log_end.end).await
    }

    fn encoder(&self) -> Encoder {
        Encoder::new(self.genesis.cluster_id(), self.log_end)
    }

    fn boot_state(&self) -> Result<BootState> {
        let relations = self.sizes.clone().into_iter().collect();
        let boot_state = BootState { log_end: self.log_end, state: self.state.clone(), relations };
        Ok(BootState::decode(&boot_state.encode())?)
    }

    async fn boot(&self, mode: Mode) -> Result<(Boot, StockServer)> {
        let boot = self.boot_state()?.boot(mode, 1_800_000_000);
        let mut server = StockServer::new(SUPERUSER)?;
        for directory in &boot.directory.directories {
            fs::create_dir(server.data().join(directory))?;
        }
        for file in &boot.directory.files {
            fs::write(server.data().join(&file.path), &file.contents)?;
        }
        for placeholder in &boot.directory.placeholders {
            let source = self.server.data().join(placeholder.source.path(0));
            let pages = fs::read(source).context(placeholder.path.clone())?;
            let pages = pages.get(..placeholder.length as usize).context("a file is too short")?;
            fs::write(server.data().join(&placeholder.path), pages)?;
        }
        let ready = format!("SELECT pg_is_in_recovery() = {}", mode == Mode::Standby);
        server.start(SETTINGS, &ready).await?;
        ensure!(!server.log().contains("redo starts"), "it replayed:\n{}", server.log());
        Ok((boot, server))
    }

    fn append(&mut self, bytes: &[u8]) -> Result<()> {
        let mut scanner = Scanner::new(self.genesis.cluster_id(), self.log_end);
        let mut splitter = Splitter::default();
        let mut input = bytes;
        while let Some(raw) = scanner.next(&mut input)? {
            let record = Record::parse(&raw)?;
            self.state.follow(&record)?;
            for change in splitter.split(&record)?.filter(|it| it.effect != Effect::ModifyIfPresent)
            {
                let size = self.sizes.entry(change.page.relation).or_default();
                *size = (change.page.block + 1).max(*size);
            }
            relation_events(&record)?.into_iter().for_each(|event| self.resize(event));
        }
        self.log.extend(bytes);
        self.log_end = scanner.log_end();
        Ok(())
    }

    fn resize(&mut self, event: RelationEvent) {
        match event {
            RelationEvent::Create(fork) => {
                self.sizes.entry(fork).or_default();
            }
            RelationEvent::Truncate { fork, blocks } => {
                self.sizes.entry(fork).and_modify(|size| *size = blocks.min(*size));
            }
            RelationEvent::Drop(file) => self.sizes.retain(|fork, _| fork.file != file),
            RelationEvent::DropDatabase(database) => {
                self.sizes.retain(|fork, _| fork.file.database != database)
            }
            RelationEvent::CopyDatabase { from, to } => {
                for (fork, size) in self.sizes.clone() {
                    if fork.file.database == from {
                        self.sizes
                            .insert(RelFile { database: to, ..fork.file }.fork(fork.fork), size);
                    }
                }
            }
        }
    }
}
