//! Trouble that must stay where it began: large jobs, and the death of a pageserver's children.
//!
//! Beside other faults a job may fail, and only its answers count. Without them it must succeed, and
//! the checker holds the system to what a bystander was given meanwhile.

use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use nix::sys::signal::Signal;
use node::Role;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::time::{interval, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::kinds::Kind;
use super::{Machines, Strike};
use crate::clients::session::{REPLY_WITHIN, Session};
use crate::clients::shelves::{self, Restocking};
use crate::clients::{Shared, bystander, persist};
use crate::history::{SHELF_KEYS, Service, Shelf, Source};

/// A job's size follows the time that it is to last, up to this.
const ROWS_MAX: u64 = 1_000_000;
const ROWS_PER_MILLISECOND: u64 = 100;
/// With a longer one, a cut is asked for.
const CUT_INTERVAL_AWAITED_MAX: Duration = Duration::from_secs(2);
const FLOODING_SESSIONS: u32 = 4;
const TEMPORARY_TABLES_PER_SECOND: u32 = 100;

/// Waits until every endpoint serves a bystander, so that no job is blamed for the episode before.
pub async fn await_bystander(machines: &Machines, clients: &Arc<Shared>) -> Result<()> {
    let endpoints = machines.endpoints();
    let mut oltp = Session::new(clients.clone(), &endpoints.oltp, Source::Gateway);
    let olap = endpoints.olap.iter().map(|url| Session::new(clients.clone(), url, Source::Latest));
    let mut olap: Vec<_> = olap.collect();
    persist(async || bystander::round(&mut oltp, &mut olap).await.then_some(()).context("no round"))
        .await
}

impl Strike<'_> {
    pub(super) async fn job(&mut self) -> Result<()> {
        let table = &format!("job_{}", self.clients.new_id());
        let (over, small_writer) = (CancellationToken::new(), self.oltp());
        let potter = shelves::potter(small_writer, StdRng::from_rng(&mut self.rng), &over);
        let work = async {
            let _over = over.drop_guard_ref();
            match self.fault.kind {
                Kind::KillPublisher => self.kill_children("publisher").await,
                Kind::KillWorkers => self.kill_children("worker").await,
                Kind::BulkLoad | Kind::BulkUpdate => self.restock().await,
                Kind::BulkUpdateOfReceipts => self.update_receipts().await,
                Kind::CreateTableAs => self.create_table_as(table).await,
                Kind::CreateIndexConcurrently => self.create_index().await,
                Kind::VacuumFull => self.oltp().run("VACUUM FULL chaos_bulk").await.map(drop),
                Kind::Subtransactions => self.subtransactions(table).await,
                Kind::HeldDump => self.held_dump().await,
                Kind::TemporaryTables => self.temporary_tables().await,
                Kind::HostileValue => self.hostile_value(table).await,
                Kind::HostileStatement => self.hostile_statement(table).await,
                other => unreachable!("{other:?} is no job"),
            }
        };
        let (outcome, ()) = tokio::join!(work, potter);
        if self.is_contained {
            self.clients.recorder.inspect(&format!("{} succeeds alone", self.fault), outcome);
            self.await_cut().await;
            // However short the job was, the bystander has a turn beside what it has left.
            await_bystander(self.machines, self.clients).await?;
        }
        let mut owner = self.oltp();
        let tidy = format!("DROP TABLE IF EXISTS {table}; ALTER ROLE stranger RESET ALL");
        persist(async || {
            owner.run(&tidy).await?;
            owner.run("DROP INDEX CONCURRENTLY IF EXISTS job_index").await.map(drop)
        })
        .await?;
        // And one after that has been cleared away.
        if self.is_contained { await_bystander(self.machines, self.clients).await } else { Ok(()) }
    }

    pub(super) fn session(&self, url: &str, source: Source) -> Session {
        let session = Session::new(self.clients.clone(), url, source);
        if self.is_contained { session.patient() } else { session }
    }

    pub(super) fn oltp(&self) -> Session {
        self.session(&self.machines.endpoints().oltp, Source::Gateway)
    }

    fn olap(&self, source: Source) -> Vec<Session> {
        self.machines.endpoints().olap.iter().map(|url| self.session(url, source)).collect()
    }

    fn rows(&self) -> u64 {
        (self.fault.lasts.as_millis() as u64 * ROWS_PER_MILLISECOND).min(ROWS_MAX)
    }

    /// Keeps the trouble up for this long and, if it is alone, until a cut has passed it.
    pub(super) async fn hold(&self, time: Duration) {
        sleep(time).await;
        if self.is_contained {
            self.await_cut().await;
        }
    }

    /// Until an outside reader has the bystander's table as it is now.
    async fn await_cut(&self) {
        let cut = async {
            let now = format!(
                "INSERT INTO {} VALUES (0) RETURNING pg_current_wal_insert_lsn()",
                bystander::TABLE
            );
            let mut session = self.oltp();
            let mut position = None;
            persist(async || {
                if position.is_none() {
                    position = Some(session.run(&now).await?.row()?.get(0)?);
                }
                let published = self.machines.published_position(bystander::TABLE).await?;
                ensure!(Some(published) > position, "it is at {published}");
                Ok(())
            })
            .await
        };
        // At the default interval, a cut of many files is followed by a minute without one.
        let is_slow = self.machines.config.pageserver.cut_interval > CUT_INTERVAL_AWAITED_MAX;
        let ask = async {
            loop {
                sleep(CUT_INTERVAL_AWAITED_MAX).await;
                let _ = testkit::try_run(&mut self.machines.cluster.command(&["checkpoint"])).await;
            }
        };
        tokio::select! {
            _ = self.clients.recorder.wait(Service::Cut, cut) => {}
            () = ask, if is_slow => {}
        }
    }

    /// The publisher is killed once, since each death makes the next one warier.
    async fn kill_children(&mut self, command: &str) -> Result<()> {
        let (machines, victim) = (self.machines, self.victim);
        let kill = |name: &str| {
            let children = machines.children(name, command);
            children.iter().for_each(|child| child.signal(Signal::SIGKILL));
            children.len()
        };
        let mut killed = 0;
        let mut turns = interval(Duration::from_millis(250));
        let killing = async {
            loop {
                turns.tick().await;
                let pageservers = machines.config.with_role(Role::Pageserver);
                killed += match command {
                    "publisher" if killed == 0 => pageservers.map(|it| kill(&it.name)).sum(),
                    "publisher" => 0,
                    _ => kill(&victim.name),
                };
            }
        };
        let _ = timeout(self.fault.lasts, killing).await;
        eprintln!("  {killed} of {command} killed");
        Ok(())
    }

    async fn restock(&mut self) -> Result<()> {
        let (first, second) = (SHELF_KEYS.start, SHELF_KEYS.start + 1);
        let rng = &mut StdRng::from_rng(&mut self.rng);
        let keys = [&[first][..], &[second], &[first, second]].choose(rng).expect("some").to_vec();
        let (mut session, pause) = (self.oltp(), self.fault.lasts / 3);
        let mut restocking = Restocking::begin(&mut session, &keys).await?;
        if rng.random_ratio(1, 3) {
            restocking.blunder(rng, sleep(pause)).await?;
        }
        match self.fault.kind {
            Kind::BulkLoad => restocking.load(rng).await?,
            _ => restocking.update(rng).await?,
        }
        self.hold(pause).await;
        match rng.random_range(0..4) {
            0 => restocking.blunder(rng, sleep(pause)).await?,
            1 => restocking.update(rng).await?,
            _ => {}
        }
        let transaction = restocking.end_somehow(rng).await;
        if self.is_contained {
            for mut session in self.olap(Source::Latest) {
                let fresh = shelves::await_latest(&mut session);
                self.clients.recorder.wait(Service::JobsTable, fresh).await;
            }
        }
        for mut session in self.olap(Source::AtPosition) {
            shelves::read_around(&mut session, &transaction).await;
        }
        Ok(())
    }

    /// It changes no value, so the totals must not change either.
    async fn update_receipts(&mut self) -> Result<()> {
        let (mut session, newest) = (self.oltp(), self.clients.new_id());
        let oldest = u64::from(newest).saturating_sub(self.rows().clamp(80_000, 300_000));
        let update = format!("UPDATE chaos_receipts SET appends = appends WHERE id > {oldest}");
        session.run(&format!("BEGIN; {update}")).await?;
        self.hold(self.fault.lasts / 2).await;
        session.run(if self.rng.random_ratio(1, 4) { "ROLLBACK" } else { "COMMIT" }).await?;
        Ok(())
    }

    async fn create_table_as(&mut self, table: &str) -> Result<()> {
        let rows = self.rows();
        let create = format!(
            "CREATE TABLE {table} AS SELECT n, md5(n::text), now() FROM generate_series(1, {rows}) n"
        );
        self.oltp().run(&create).await?;
        self.expect_numbers(table, rows).await
    }

    /// Each row is a subtransaction, and so is another that fails for every seventh.
    async fn subtransactions(&mut self, table: &str) -> Result<()> {
        let (mut session, rows) = (self.oltp(), self.rows());
        session.run(&format!("CREATE TABLE {table} (n int)")).await?;
        let script = format!(
            "BEGIN; DO $$ BEGIN FOR n IN 1..{rows} LOOP
                 BEGIN INSERT INTO {table} VALUES (n); PERFORM 1 / (n % 7);
                 EXCEPTION WHEN division_by_zero THEN INSERT INTO {table} VALUES (n); END;
             END LOOP; END $$"
        );
        session.run(&script).await?;
        self.hold(self.fault.lasts / 2).await;
        session.run("COMMIT").await?;
        self.expect_numbers(table, rows).await
    }

    /// Every endpoint must have the numbers from 1 to `rows`, if it answers.
    async fn expect_numbers(&self, table: &str, rows: u64) -> Result<()> {
        let query = format!("SELECT concat_ws(' ', count(*), sum(n)) FROM {table}");
        let expected = format!("{rows} {}", rows * (rows + 1) / 2);
        let ask = async |session: &mut Session| {
            let answer: String = session.run(&query).await?.row()?.get(0)?;
            if answer != expected {
                let evidence = format!("{:?} has {answer}, not {expected}", session.source);
                self.clients.refute("a job's table is whole", evidence);
            }
            Ok(())
        };
        for mut session in self.olap(Source::Latest) {
            if self.is_contained {
                let fresh = persist(async || ask(&mut session).await);
                self.clients.recorder.wait(Service::JobsTable, fresh).await;
            } else {
                ask(&mut session).await?;
            }
        }
        ask(&mut self.oltp()).await
    }

    /// On a table that is being written. The index must then find every row.
    async fn create_index(&mut self) -> Result<()> {
        let indexes = [
            ("btree (ticket)", "ticket > 0"),
            ("brin (ticket)", "ticket > 0"),
            ("gin ((ARRAY[appends]))", "ARRAY[appends] && '{1,2,3,4}'"),
        ];
        let (index, all_rows) = indexes.choose(&mut self.rng).expect("some");
        let mut session = self.oltp();
        session
            .run(&format!("CREATE INDEX CONCURRENTLY job_index ON chaos_receipts USING {index}"))
            .await?;
        self.hold(self.fault.lasts).await;
        let count = "SELECT count(*) FROM chaos_receipts";
        let both = format!(
            "BEGIN ISOLATION LEVEL REPEATABLE READ; {count} WHERE {all_rows};
             SET LOCAL enable_seqscan = on; SET LOCAL enable_indexscan = off;
             SET LOCAL enable_bitmapscan = off; {count}; COMMIT"
        );
        let mut results = session.run(&both).await?;
        let (indexed, stored): (u64, u64) = (results.row()?.get(0)?, results.row()?.get(0)?);
        if indexed != stored {
            let evidence = format!("{index} finds {indexed} of {stored}");
            self.clients.refute("a new index has every row", evidence);
        }
        Ok(())
    }

    /// It stops in the middle of the table, with its snapshot, once the pipe is full.
    async fn held_dump(&mut self) -> Result<()> {
        let mut command = testkit::postgres_program("pg_dump");
        command.args(["--data-only", "--table=chaos_bulk", &self.machines.endpoints().oltp]);
        let dump =
            command.stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true).spawn()?;
        self.hold(self.fault.lasts).await;
        let patience = if self.is_contained { testkit::PATIENCE } else { REPLY_WITHIN };
        let output = timeout(patience, dump.wait_with_output()).await??;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let text = String::from_utf8_lossy(&output.stdout);
        for key in SHELF_KEYS {
            let prefix = format!("{key}\t");
            let rows = text.lines().filter(|line| line.starts_with(&prefix));
            let stamps: Vec<_> = rows.map(|line| line.split('\t').nth(2)).collect();
            if stamps.len() as u64 != Shelf::rows_of(key)
                || stamps.iter().any(|it| *it != stamps[0])
            {
                let evidence = format!("shelf {key} has {} rows, or several stamps", stamps.len());
                self.clients.refute("a dump has whole transactions", evidence);
            }
        }
        Ok(())
    }

    async fn temporary_tables(&mut self) -> Result<()> {
        let flood = async |_| -> Result<()> {
            let mut session = self.stranger(&self.machines.endpoints().oltp, Source::Gateway);
            let mut turns = interval(
                Duration::from_secs(FLOODING_SESSIONS.into()) / TEMPORARY_TABLES_PER_SECOND,
            );
            loop {
                turns.tick().await;
                let script =
                    "CREATE TEMPORARY TABLE scratch (n int PRIMARY KEY, note text) ON COMMIT DROP;
                    INSERT INTO scratch VALUES (1)";
                session.run(script).await?;
            }
        };
        tokio::select! {
            failure = try_join_all((0..FLOODING_SESSIONS).map(flood)) => failure.map(drop),
            () = self.hold(self.fault.lasts) => Ok(()),
        }
    }
}
