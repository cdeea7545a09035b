//! `tidemark usage`: the bytes in the bucket by kind, against the size of PostgreSQL's own files.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use node::ClusterConfig;
use pageserver::usage::{Bytes, Kind, Usage};
use pgformat::relation::{Fork, RelFile, RelFork};
use serde::Serialize;

use crate::cluster_dir::ClusterDir;
use crate::operator::{self, connect};
use crate::{output, start_logging};

/// An interrupted `DROP DATABASE` leaves that limit, and a database that takes no connections.
const DATABASES: &str = "SELECT oid, datname, datallowconn AND datconnlimit <> -2, pg_database_size(oid) FROM pg_database";

const RELATIONS: &str = "
    SELECT pg_relation_filenode(oid), oid < 16384, relkind::text,
           pg_relation_size(oid), pg_relation_size(oid, 'vm'),
           format('%I.%s.%I', current_database(), relnamespace::regnamespace, relname)
    FROM pg_class WHERE pg_relation_filenode(oid) IS NOT NULL AND relpersistence = 'p'";

const UNIMAGED_SHOWN_MAX: usize = 5;

#[derive(Serialize)]
struct Report {
    bucket: BTreeMap<Kind, Bytes>,
    /// Its tables are under [`Kind::Parquet`].
    postgres: BTreeMap<Kind, u64>,
    /// The most bytes first.
    unimaged: Vec<Unimaged>,
}

/// A relation's changes that are older than the retention, and in no image.
#[derive(Serialize)]
struct Unimaged {
    relation: String,
    change_bytes: u64,
    postgres_bytes: u64,
}

/// What PostgreSQL says of its files.
#[derive(Default)]
struct Files {
    kinds: HashMap<RelFile, Kind>,
    names_and_sizes: HashMap<RelFile, (String, u64)>,
    /// Databases that take no connections, and so cannot be asked.
    closed: Vec<u32>,
    bytes: BTreeMap<Kind, u64>,
}

pub async fn usage(dir: &ClusterDir, json: bool) -> Result<()> {
    start_logging("error");
    let cluster = dir.load()?;
    let files = Files::list(&cluster).await.context("cannot ask PostgreSQL for its relations")?;
    let Usage { kinds, unimaged } =
        pageserver::usage::measure(&cluster, |fork| files.kind_of(fork)).await?;
    let name = |(file, change_bytes)| {
        let (relation, postgres_bytes) = files.names_and_sizes.get(&file)?.clone();
        (change_bytes > 0 && postgres_bytes > 0).then_some(Unimaged {
            relation,
            change_bytes,
            postgres_bytes,
        })
    };
    let mut unimaged = Vec::from_iter(unimaged.into_iter().filter_map(name));
    unimaged.sort_by_key(|it| std::cmp::Reverse(it.change_bytes));
    let report = Report { bucket: kinds, postgres: files.bytes, unimaged };
    if json { output(serde_json::to_string(&report)?) } else { output(report.table()) }
}

impl Files {
    async fn list(cluster: &ClusterConfig) -> Result<Files> {
        let (mut config, mut files) = (operator::on_leader(cluster).await?, Files::default());
        for database in connect(&config, &cluster.tls).await?.query(DATABASES, &[]).await? {
            let (oid, name, is_open) =
                (database.get(0), database.get::<_, &str>(1), database.get::<_, bool>(2));
            if !is_open {
                files.closed.push(oid);
                files.add(Kind::Catalogs, database.get(3));
                continue;
            }
            for relation in
                connect(config.dbname(name), &cluster.tls).await?.query(RELATIONS, &[]).await?
            {
                let kind = match (relation.get(1), relation.get(2)) {
                    (true, _) => Kind::Catalogs,
                    (_, "r" | "m") => Kind::TablePages,
                    (_, "t") => Kind::Toast,
                    _ => Kind::Indexes,
                };
                let file = RelFile { database: oid, number: relation.get(0) };
                let size = relation.get::<_, Option<i64>>(3).unwrap_or(0) as u64;
                files.kinds.insert(file, kind);
                files.names_and_sizes.insert(file, (relation.get(5), size));
                files.add(
                    if kind == Kind::TablePages { Kind::Parquet } else { kind },
                    relation.get(3),
                );
                files.add(Kind::Indexes, relation.get(4));
            }
        }
        Ok(files)
    }

    /// A relation that is dropped meanwhile has no size.
    fn add(&mut self, kind: Kind, bytes: Option<i64>) {
        *self.bytes.entry(kind).or_default() += bytes.unwrap_or(0) as u64;
    }

    fn kind_of(&self, RelFork { file, fork }: RelFork) -> Option<Kind> {
        let is_shared = file.database == 0;
        match self.kinds.get(&file) {
            _ if is_shared || self.closed.contains(&file.database) => Some(Kind::Catalogs),
            Some(Kind::TablePages | Kind::Toast) if fork != Fork::Main => Some(Kind::Indexes),
            kind => kind.copied(),
        }
    }
}

impl Report {
    fn table(&self) -> String {
        let size =
            |bytes: u64| if bytes == 0 { String::new() } else { ByteSize(bytes).to_string() };
        let line = |name: &str, cells: [String; 3]| {
            let [newest, history, postgres] = cells;
            format!("{name:<28}{newest:>13}{history:>13}{postgres:>13}").trim_end().to_owned()
        };
        let mut lines = vec![line("", ["Newest state", "History", "PostgreSQL"].map(String::from))];
        let mut totals = [0; 3];
        let kinds: std::collections::BTreeSet<_> =
            self.bucket.keys().chain(self.postgres.keys()).collect();
        for kind in kinds {
            let Bytes { newest, history } = self.bucket.get(kind).copied().unwrap_or_default();
            let cells = [newest, history, self.postgres.get(kind).copied().unwrap_or(0)];
            totals.iter_mut().zip(cells).for_each(|(total, bytes)| *total += bytes);
            lines.push(line(title(*kind), cells.map(size)));
        }
        lines.push(line("All", totals.map(size)));
        let [newest, history, postgres] = totals.map(|bytes| bytes as f64);
        lines.push(format!(
            "\nThe newest state takes {:.0}% of PostgreSQL's size, and {:.0}% with its history.",
            100.0 * newest / postgres,
            100.0 * (newest + history) / postgres
        ));
        for it in self.unimaged.iter().take(UNIMAGED_SHOWN_MAX) {
            lines.push(format!(
                "{} has {} of changes beyond the retention that are not imaged, {:.1}% of its size.",
                it.relation,
                ByteSize(it.change_bytes),
                100.0 * it.change_bytes as f64 / it.postgres_bytes as f64
            ));
        }
        lines.join("\n")
    }
}

fn title(kind: Kind) -> &'static str {
    match kind {
        Kind::Parquet => "Tables: Parquet",
        Kind::DeletionVectors => "Tables: deletion vectors",
        Kind::Skeletons => "Tables: skeletons",
        Kind::TablePages => "Other pages",
        Kind::Toast => "TOAST",
        Kind::Indexes => "Indexes",
        Kind::Catalogs => "Catalogs",
        Kind::Changes => "Changes not yet imaged",
        Kind::Log => "Log",
        Kind::Metadata => "Metadata",
    }
}
