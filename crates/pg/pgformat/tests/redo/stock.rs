//! A stock PostgreSQL in a temporary directory, with the settings that shape Tidemark's log.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use base::{ClusterId, Lsn};
use node::postgres::Postgres;
use pgformat::Version;
use pgformat::redo::IMAGE_LOGGED;
use pgformat::relation::{Fork, RelFile, RelFork};
use pgformat::wal::{self, LogEnd, RawRecord, SEGMENT_BYTES, Scanner};
use tempfile::TempDir;

const SETTINGS: &str = "
    wal_consistency_checking = all
    full_page_writes = off
    wal_compression = lz4
    max_prepared_transactions = 10
    listen_addresses = ''
    fsync = off
    wal_keep_size = 10GB
    max_wal_size = 10GB
    # Nothing but the workload may read a page, for that would set hint bits.
    autovacuum = off
    max_logical_replication_workers = 0
";

pub struct Stock {
    postgres: Postgres,
    root: TempDir,
}

/// What a server logged after it was created.
pub struct Log {
    version: Version,
    directory: PathBuf,
    cluster: ClusterId,
    start: Lsn,
    end: Lsn,
}

impl Stock {
    /// A new cluster that looks as if it had crashed, so that it replays any log that it is given.
    pub fn create(version: Version, settings: &str) -> Result<Stock> {
        let stock = Stock::empty(version)?;
        let mut initdb = stock.postgres.server_command("initdb");
        initdb.args(version.initdb_options());
        output(initdb.args(["--no-sync", "--username=postgres"]).arg(stock.data()))?;
        fs::write(stock.data().join("postgresql.auto.conf"), [SETTINGS, settings].join("\n"))?;
        stock.start()?;
        stock.stop("immediate")?;
        Ok(stock)
    }

    pub fn copy(&self) -> Result<Stock> {
        let copy = Stock::empty(self.postgres.version())?;
        output(Command::new("cp").arg("-a").args([self.data(), copy.data()]))?;
        Ok(copy)
    }

    /// Runs a script of `workloads/`.
    pub fn run(&self, workload: &str) -> Result<Log> {
        let control = output(self.postgres.server_command("pg_controldata").arg(self.data()))?;
        let field = |name| {
            let value = control.lines().find_map(|line| line.strip_prefix(name));
            value.map(str::trim).context("pg_controldata's output has changed")
        };
        let cluster = ClusterId(field("Database system identifier:")?.parse()?);
        let start = field("Latest checkpoint location:")?.parse()?;

        self.start()?;
        let scripts = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/redo/workloads");
        output(self.psql().arg("--file").arg(scripts.join(workload).with_extension("sql")))?;
        let end: Lsn = output(self.psql().arg("-Atc").arg("SELECT pg_switch_wal()"))?.parse()?;
        self.stop("immediate")?;
        let end = Lsn(end.0.next_multiple_of(SEGMENT_BYTES));
        Ok(Log {
            version: self.postgres.version(),
            directory: self.data().join("pg_wal"),
            cluster,
            start,
            end,
        })
    }

    /// Replays the log, and writes every page to its file.
    pub fn recover(&self, log: &Log) -> Result<()> {
        for segment in log.segments() {
            let name = wal::segment_name(segment);
            fs::copy(log.directory.join(&name), self.data().join("pg_wal").join(name))?;
        }
        self.postgres.hand_over(&self.data())?;
        self.start()?;
        self.stop("fast")
    }

    /// The files of all forks that pageservers keep. No test relation needs a second file.
    pub fn relation_files(&self) -> Result<BTreeMap<RelFork, PathBuf>> {
        let mut directories = vec![(0, self.data().join("global"))];
        for entry in self.data().join("base").read_dir()? {
            let entry = entry?;
            if let Ok(database) = entry.file_name().to_string_lossy().parse() {
                directories.push((database, entry.path()));
            }
        }
        let mut files = BTreeMap::new();
        for (database, directory) in directories {
            for entry in directory.read_dir()? {
                let entry = entry?;
                let name = entry.file_name().to_string_lossy().into_owned();
                for fork in [Fork::Main, Fork::Visibility, Fork::Init] {
                    if let Some(Ok(number)) = name.strip_suffix(fork.file_suffix()).map(str::parse)
                    {
                        files.insert(RelFile { database, number }.fork(fork), entry.path());
                    }
                }
            }
        }
        Ok(files)
    }

    fn empty(version: Version) -> Result<Stock> {
        let stock = Stock { postgres: Postgres::with_version(version)?, root: TempDir::new()? };
        stock.postgres.hand_over(stock.root.path())?;
        Ok(stock)
    }

    fn data(&self) -> PathBuf {
        self.root.path().join("data")
    }

    fn start(&self) -> Result<()> {
        let log = self.root.path().join("server.log");
        let socket = format!("--options=-k {}", self.root.path().display());
        output(self.pg_ctl().args(["start", &socket, "--log"]).arg(&log))
            .with_context(|| fs::read_to_string(&log).unwrap_or_default())
            .map(drop)
    }

    fn stop(&self, mode: &str) -> Result<()> {
        output(self.pg_ctl().args(["stop", "--mode", mode])).map(drop)
    }

    fn pg_ctl(&self) -> Command {
        let mut pg_ctl = self.postgres.server_command("pg_ctl");
        pg_ctl.args(["--timeout=600", "--pgdata"]).arg(self.data());
        pg_ctl
    }

    fn psql(&self) -> Command {
        let mut psql = Command::new(self.postgres.program("psql"));
        psql.env_clear()
            .args(["--no-psqlrc", "--quiet", "--username=postgres", "--set=ON_ERROR_STOP=1"])
            // Scripts fill big tables under Tidemark's own setting, which logs far less.
            .arg(format!("--set=fewer_images=SET wal_consistency_checking = '{IMAGE_LOGGED}'"))
            .arg("--set=all_images=RESET wal_consistency_checking")
            .arg("--host")
            .arg(self.root.path());
        psql
    }
}

impl Drop for Stock {
    fn drop(&mut self) {
        // It fails if the server is not running, which is the usual case.
        let _ = self.stop("immediate");
    }
}

impl Log {
    pub fn for_each_record(
        &self,
        mut visit: impl FnMut(&RawRecord<'_>) -> Result<()>,
    ) -> Result<()> {
        let mut scanner = Scanner::of_stock(
            self.version,
            self.cluster,
            LogEnd { end: self.start, last_record: Lsn(0) },
        );
        for segment in self.segments() {
            let bytes = fs::read(self.directory.join(wal::segment_name(segment)))?;
            let mut input = &bytes[scanner.fed().bytes_since(segment) as usize..];
            while let Some(raw) = scanner.next(&mut input)? {
                visit(&raw)?;
            }
        }
        ensure!(scanner.log_end().end == self.end, "the log was not read to its end");
        Ok(())
    }

    fn segments(&self) -> impl Iterator<Item = Lsn> {
        (wal::segment_start(self.start).0..self.end.0).step_by(SEGMENT_BYTES as usize).map(Lsn)
    }
}

fn output(command: &mut Command) -> Result<String> {
    let output = command.stdin(Stdio::null()).output()?;
    ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?.trim().to_owned())
}
