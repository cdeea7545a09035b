//! Kestrel's database and transactions, and the check that they add up.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::Options;
use crate::pgbench::{Load, Outcome, Script};

/// Each script's name and weight, as in the workload's README. The first two add a booking each,
/// and the last only reads.
const MIX: [(&str, u32); 6] = [
    ("book", 35),
    ("book_stepwise", 15),
    ("reprice", 35),
    ("reprice_hot", 5),
    ("cancel", 10),
    ("lookup", 20),
];

/// One server's copy of the database.
pub struct Database {
    files: PathBuf,
    bookings_at_first: u64,
    bookings_acknowledged: u64,
    /// How many more there may be, whose acknowledgements were lost.
    bookings_in_doubt: u64,
}

impl Database {
    pub async fn create(options: &Options, url: &str, bookings: u64) -> Result<Database> {
        eprintln!("Loading {bookings} bookings.");
        let mut psql = testkit::postgres_program("psql");
        psql.args(["--no-psqlrc", "--set=ON_ERROR_STOP=1", &format!("--set=bookings={bookings}")]);
        psql.arg("--file").arg(options.workload.join("schema.sql")).arg(url);
        testkit::try_run(&mut psql).await.map_err(anyhow::Error::msg)?;
        Ok(Database {
            files: options.workload.clone(),
            bookings_at_first: bookings,
            bookings_acknowledged: bookings,
            bookings_in_doubt: 0,
        })
    }

    pub fn mix(&self, clients: usize, rate: Option<usize>, time: Duration) -> Load {
        let script = |(name, weight)| Script {
            file: self.files.join(format!("{name}.pgbench")),
            weight,
            writes: name != "lookup",
        };
        let variables = vec![format!("bookings={}", self.bookings_at_first)];
        Load { scripts: MIX.map(script).into(), clients, rate, variables, time }
    }

    /// Notes a run of the mix, in which `broken_clients` lost their connections.
    pub fn record(&mut self, outcome: &Outcome, broken_clients: usize) {
        self.bookings_acknowledged += outcome.acknowledged[..2].iter().sum::<u64>();
        self.bookings_in_doubt += broken_clients as u64;
    }

    /// Every acknowledged booking is there, and every sailing's total agrees with its bookings.
    pub async fn audit(&self, url: &str) -> Result<()> {
        let queries = std::fs::read_to_string(self.files.join("queries.sql"))?;
        let audit = &queries[queries.find("-- audit").context("queries.sql has no audit")?..];
        let wrong = testkit::psql(url, audit).await;
        ensure!(
            wrong.is_empty(),
            "the audit found sailings that disagree with their bookings:\n{wrong}"
        );

        let found: u64 = testkit::psql(url, "SELECT count(*) FROM booking").await.parse()?;
        let least = self.bookings_acknowledged;
        ensure!(
            (least..=least + self.bookings_in_doubt).contains(&found),
            "{least} bookings were acknowledged, and there are {found}"
        );
        Ok(())
    }
}
