//! From a query to its rows: the position, the plan, and the stream.

use std::sync::Arc;
use std::time::Duration;

use datafusion::physical_plan::ExecutionPlan;
use futures::StreamExt;
use quota::Holder;
use rows::TableKind;
use sql::{CopiedTable, Description, Field, Legend, Query, Resolved};
use tokio::runtime::Handle;
use tokio::time::Instant;
use types::{Error, PgType, Result, SqlState, Value};

use super::rows::Rows;
use super::transaction::Progress;
use super::{Oversight, SEARCH_PATH, Session, Stored};
use crate::choice::Choice;
use crate::engine::Queue;
use crate::engine::work::apart;
use crate::metrics::METRICS;
use crate::neighbours::Neighbours;
use crate::reading::Reading;
use crate::scan::Tally;
use crate::scatter::Asking;
use crate::server::Server;
use crate::tables::{Identity, Tables};

/// All that a query's answer depends on.
#[derive(Clone)]
pub(super) struct Context {
    pub tables: Tables,
    pub session: Arc<sql::Session>,
    pub memory: Arc<Holder>,
}

pub(super) struct Planned {
    columns: Vec<Field>,
    pub plan: Arc<dyn ExecutionPlan>,
    pub legend: Arc<Legend>,
    pub tally: Tally,
    /// As many as would take as long to scan.
    rows: usize,
    may_fail_needlessly: bool,
    guards_too_late: bool,
    may_not_end: bool,
}

/// How far planning can go at once.
enum Draft {
    Planned(Planned),
    /// Some of its tables have yet to be brought to the position.
    Waiting(Resolved),
}

impl Session {
    pub(super) async fn describe_query(
        &mut self,
        query: &Query,
        types: &[u32],
    ) -> Result<Description> {
        let context = self.context_to_describe().await?;
        let work = (query.clone(), context.clone(), types.to_vec());
        let describe = move || work.0.describe(&work.1.tables, &work.1.session, &work.2);
        let refusal = match apart(&context.memory, describe).await {
            Ok(description) => return Ok(description),
            Err(refusal) => refusal,
        };
        let referral = self.refer(query, types, refusal.clone(), &context).await?;
        query.keep_refusal(refusal);
        Ok(referral.description)
    }

    pub(super) async fn context_to_describe(&mut self) -> Result<Context> {
        let reading = self.reading().await?;
        self.note_reading(&reading, Progress::Described);
        self.context(reading)
    }

    /// The types of a prepared statement's parameters. An enum may have other labels by now.
    pub(super) async fn renewed(&mut self, types: &[PgType]) -> Result<Vec<PgType>> {
        if !types.iter().any(|ty| matches!(ty.element().unwrap_or(ty), PgType::Enum(_))) {
            return Ok(types.to_vec());
        }
        let reading = self.reading().await?;
        let tables = self.context(reading)?.tables;
        Ok(types.iter().map(|ty| sql::Catalog::definitions(&tables).renewed(ty)).collect())
    }

    pub(super) async fn start_query(
        &mut self,
        query: &Query,
        parameters: &[(PgType, Value)],
    ) -> Result<Rows> {
        let (context, planned, _) = self.plan(query, parameters).await?;
        self.start_planned(query, parameters, context, planned).await
    }

    /// `described` has the columns that were listed, or all, as a system catalog is copied.
    pub(super) async fn start_copy(
        &mut self,
        copied: &CopiedTable,
        described: &Query,
    ) -> Result<Rows> {
        let (context, probed, _) = self.plan(&copied.probe(), &[]).await?;
        let ((schema, name), session) = (copied.name(), &context.session);
        if context.tables.temporary(schema, name, session).is_some() {
            return self.start_query(described, &[]).await;
        }
        let table = context.table(schema, name);
        let is_found =
            probed.as_ref().err().is_none_or(|it| it.code == SqlState::FEATURE_NOT_SUPPORTED);
        let has_own_rows = |kind: &TableKind| match kind {
            TableKind::MaterializedView => session.zone.style.version >= types::Version::V18,
            kind => *kind == TableKind::Table,
        };
        let is_hidden = probed.is_err() && name.starts_with("pg_");
        let Some(table) = table.filter(|it| is_found && !is_hidden && has_own_rows(&it.kind))
        else {
            if !copied.is_system_view()
                && let Err(refusal) = probed
            {
                return match table.is_none() || is_hidden {
                    true => self.start_planned(described, &[], context, Err(refusal)).await,
                    false => Err(refusal),
                };
            }
            let message =
                format!("cannot copy from \"{name}\", which is not a table: use COPY (SELECT ...)");
            return Err(SqlState::WRONG_OBJECT_TYPE.error(message));
        };
        let columns: Vec<_> = table.all_columns().map(|column| column.name.clone()).collect();
        // Under policies PostgreSQL copies a query, whose columns are all alike.
        let generated = match context.tables.readers_rights().is_under_policies(table) {
            true => vec![],
            false => self.generated_columns(table.id.oid, &context).await?,
        };
        let query = copied.query(&columns, &generated)?;
        let planned = match self.server.draft(&query, &[], &context).await {
            Ok(Draft::Waiting(_)) => {
                return Err(Error::internal("the table to copy was not loaded"));
            }
            Ok(Draft::Planned(planned)) => Ok(planned),
            Err(refusal) => Err(refusal),
        };
        self.start_planned(&query, &[], context, planned).await
    }

    async fn start_planned(
        &mut self,
        query: &Query,
        parameters: &[(PgType, Value)],
        context: Context,
        planned: Result<Planned>,
    ) -> Result<Rows> {
        let refusal = match planned {
            Ok(planned) => {
                let fallback = self.fallback(query, &context);
                let watchers = context.tables.read_temporaries();
                let Planned { guards_too_late, may_not_end, .. } = planned;
                let mut rows = self
                    .stream(planned, context.tables.reading, drop)
                    .or_else(fallback, parameters);
                rows.may_fail_late = guards_too_late;
                (rows.asked_in, rows.watchers) = (Some(context.session), watchers);
                if may_not_end {
                    rows.prefer_row_store("a LIMIT of UNION ALL with a recursion");
                }
                return Ok(rows);
            }
            Err(refusal) => refusal,
        };
        self.referred(query, parameters, refusal, &context).await
    }

    pub(super) async fn referred(
        &mut self,
        query: &Query,
        parameters: &[(PgType, Value)],
        refusal: Error,
        context: &Context,
    ) -> Result<Rows> {
        self.note_reading(&context.tables.reading, Progress::Read);
        let referral = self.refer(query, &oids(parameters), refusal, context).await?;
        let mut rows = Rows::refused(referral.description.columns, referral.why);
        rows.computed_in = Some(context.session.zone.clone());
        rows.asked_in = Some(context.session.clone());
        self.note_seen(context);
        Ok(rows.or_else(referral.requests, parameters))
    }

    pub(super) fn stream(
        &self,
        Planned { columns, plan, rows, may_fail_needlessly, .. }: Planned,
        reading: Reading,
        on_turn: impl FnOnce(Duration) + Send + 'static,
    ) -> Rows {
        let (occupant, role) = (self.seat.occupant.clone(), self.seat.occupant.identity.role);
        occupant.activity.lock().wait = Some("Queue".into());
        let batches = self.server.engine.run(
            plan,
            rows,
            (role, Queue::OfQueries),
            occupant.memory.clone(),
            move |wait| {
                occupant.activity.lock().wait = None;
                on_turn(wait)
            },
        );
        let batches = reading.hold_during(batches, self.server.positions.clone()).boxed();
        let mut rows = Rows::new(columns, batches);
        rows.computed_in = Some(self.settings.zone().clone());
        rows.may_fail_needlessly = may_fail_needlessly;
        rows
    }

    /// Chooses a query's position, and plans it there. It waits for the tables that it reads, and no
    /// others. Also gives how long it waited.
    pub(super) async fn plan(
        &mut self,
        query: &Query,
        parameters: &[(PgType, Value)],
    ) -> Result<(Context, Result<Planned>, Duration)> {
        let (is_fixed, choice) = (self.is_bound_to_position(), self.settings.read_at());
        let mut wait = Duration::ZERO;
        let outcome = self.wait_and_plan(query, parameters, !is_fixed, &mut wait).await;
        if !is_fixed && choice == Choice::Latest {
            METRICS.wait_seconds.observe(wait.as_secs_f64());
        }
        self.output.cost.wait += wait;
        let (context, planned) = outcome?;
        self.output.cost.position = Some(context.tables.reading.position());
        if planned.is_ok() {
            self.note_seen(&context);
        }
        self.last_read = Some((context.tables.reading.position(), wait));
        METRICS.queries.inc();
        Ok((context, planned, wait))
    }

    fn note_seen(&mut self, Context { tables, .. }: &Context) {
        if !tables.is_in_the_past {
            self.seen = self.seen.max(tables.reading.position());
        }
    }

    /// Its names are looked up again only if it moves to another position, where they may mean others.
    async fn wait_and_plan(
        &mut self,
        query: &Query,
        parameters: &[(PgType, Value)],
        may_move: bool,
        wait: &mut Duration,
    ) -> Result<(Context, Result<Planned>)> {
        let (server, choice, began) =
            (self.server.clone(), self.settings.read_at(), Instant::now());
        let (positions, deadline) = (&server.positions, began + self.settings.max_wait());
        let reading = self.reading().await;
        *wait = began.elapsed();
        let mut context = self.begin_reading(reading?, *wait)?;
        let mut draft = server.draft(query, parameters, &context).await;
        if may_move && matches!(draft, Ok(Draft::Waiting(_))) {
            let (first, missing) = (&context.tables.reading, context.tables.missing());
            let moved = positions.read_again(choice, first, &missing, self.seen, deadline);
            let mut moved = self.waiting(moved, wait).await?;
            if self.settings.is_serializable() && !Arc::ptr_eq(&moved.view, &first.view) {
                moved = self.waiting(positions.safe(choice, moved, deadline), wait).await?;
            }
            if !Arc::ptr_eq(&moved.view, &first.view) {
                let is_earlier = moved.position() < first.position();
                let first = (context, draft);
                context = self.begin_reading(moved, *wait)?;
                draft = server.draft(query, parameters, &context).await;
                // There a name may mean what has been dropped since, with its grants. That may show only in the plan.
                if is_earlier {
                    if let Ok(planned) = self.finish_draft(draft, &context, began, wait).await? {
                        return Ok((context, Ok(planned)));
                    }
                    // It keeps the grants that it began with, since newer ones may lack that position's columns too.
                    (context, draft) = first;
                    self.begin_reading(context.tables.reading.clone(), *wait)?;
                }
            }
        }
        let planned = self.finish_draft(draft, &context, began, wait).await?;
        Ok((context, planned))
    }

    /// The outer error is that of the wait for its tables.
    async fn finish_draft(
        &mut self,
        draft: Result<Draft>,
        context: &Context,
        began: Instant,
        wait: &mut Duration,
    ) -> Result<Result<Planned>> {
        let (server, choice) = (self.server.clone(), self.settings.read_at());
        let (positions, deadline) = (&server.positions, began + self.settings.max_wait());
        let resolved = match draft {
            Ok(Draft::Waiting(resolved)) => resolved,
            Ok(Draft::Planned(planned)) => return Ok(Ok(planned)),
            Err(refusal) => return Ok(Err(refusal)),
        };
        let (reading, missing) = (&context.tables.reading, context.tables.missing());
        self.waiting(positions.load(choice, reading, &missing, began, deadline), wait).await?;
        let work = (server.clone(), context.clone());
        Ok(apart(&context.memory, move || work.0.finish(resolved, &work.1)).await)
    }

    async fn waiting<T>(&mut self, position: impl Future<Output = T>, wait: &mut Duration) -> T {
        let (activity, since) = (&self.seat.occupant.activity, Instant::now());
        activity.lock().wait = Some("Position".into());
        let outcome = position.await;
        activity.lock().wait = None;
        *wait += since.elapsed();
        outcome
    }

    fn begin_reading(&mut self, reading: Reading, wait: Duration) -> Result<Context> {
        self.note_reading(&reading, Progress::Read);
        let context = self.context(reading)?;
        self.last_read = Some((context.tables.reading.position(), wait));
        Ok(context)
    }

    /// It also brings the node's roles up to date, since those of now apply at any position.
    async fn reading(&mut self) -> Result<Reading> {
        let (positions, choice) = (&self.server.positions, self.settings.read_at());
        let (is_serializable, max_wait) =
            (self.settings.is_serializable(), self.settings.max_wait());
        let (occupant, deadline) = (&self.seat.occupant, Instant::now() + max_wait);
        let fixed = self.kept_reading();
        let (is_fixed, has_own_role) = (fixed.is_some(), self.settings.role().is_none());
        let may_keep_clock = self.may_keep_clock;
        let reading = async {
            match fixed {
                Some(fixed) => Ok(fixed),
                None if is_serializable => {
                    // Opening a position of the past may have taken longer than `max_wait`.
                    let first = positions.read(choice, deadline).await?;
                    let is_named = matches!(choice, Choice::Exactly(_) | Choice::AtTime(_));
                    let deadline = if is_named { Instant::now() + max_wait } else { deadline };
                    positions.safe(choice, first, deadline).await
                }
                None => positions.read(choice, deadline).await,
            }
        };
        let roles = async {
            let known = positions.available()?;
            let is_founder =
                known.catalog.roles.get(occupant.identity.role).is_some_and(Identity::is_founder);
            match choice {
                // PostgreSQL reads `'now'` anew after a change that the transaction's snapshot lacks.
                Choice::Latest if is_fixed && may_keep_clock => {
                    positions.latest(deadline).await.map(drop)
                }
                _ if is_founder && has_own_role && occupant.identity.has_secret => Ok(()),
                Choice::Latest if !is_fixed => Ok(()),
                Choice::Available => positions.check_rights(deadline).await,
                _ if is_founder && has_own_role && occupant.identity.unconfirmed.is_none() => {
                    positions.check_rights(deadline).await
                }
                _ => positions.latest(deadline).await.map(drop),
            }
        };
        occupant.activity.lock().wait = Some("Position".into());
        // A position of the past may take long to open, which is in vain if the roles are not known.
        let both = tokio::try_join!(biased; reading, roles);
        occupant.activity.lock().wait = None;
        both.map(|(reading, ())| reading)
    }

    /// As after a reload in PostgreSQL, an open session takes what `ALTER SYSTEM` has stored. Only between transactions.
    pub(super) fn follow_server_settings(&mut self) {
        let (Ok(view), who) = (self.server.positions.available(), &self.seat.occupant.identity)
        else {
            return;
        };
        let known = std::mem::replace(&mut self.settings_from, Arc::downgrade(&view.catalog));
        if !known.ptr_eq(&self.settings_from)
            && let Ok(stored) =
                Stored::new(&self.server.cluster, &view.catalog, who.role, who.database)
        {
            self.oversight = Oversight::of(&stored).unwrap_or(self.oversight);
            self.settings.follow_server(stored.server);
        }
    }

    /// A node with no lease may have given the session stored settings that had already been changed.
    fn check_stored_settings(&mut self) -> Result<()> {
        let (positions, who) = (&self.server.positions, &self.seat.occupant.identity);
        let Some(given) = who.doubtful_settings.as_ref().filter(|_| !self.are_settings_confirmed)
        else {
            return Ok(());
        };
        let is_current = self.settings.read_at() == Choice::Latest || positions.lease.is_held();
        let now = Stored::new(
            &self.server.cluster,
            &positions.available()?.catalog,
            who.role,
            who.database,
        );
        if !now.is_ok_and(|now| now == **given) {
            return Err(SqlState::NOT_IN_PREREQUISITE_STATE.error(
                "this session began on a node that was behind, with stored settings that have \
                 been changed: connect again",
            ));
        }
        self.are_settings_confirmed = is_current;
        Ok(())
    }

    fn context(&mut self, reading: Reading) -> Result<Context> {
        self.check_stored_settings()?;
        self.settings.require_honoured()?;
        let (server, who) = (&self.server, &self.seat.occupant.identity);
        let newest = server.positions.available()?;
        let neighbours = Neighbours::new(
            Some(server.clone()),
            who,
            self.settings.role(),
            newest.catalog.clone(),
        )?;
        let invalidations = newest.catalog_changes.map(|of_catalogs| sql::Invalidations {
            of_catalogs,
            of_session: self.invalidations,
            reader: (neighbours.role, self.settings.applies_policies()),
        });
        let mut tables =
            Tables::new(server.files.clone(), reading, neighbours.clone(), &self.settings)?;
        let (login, database) = who.names(&neighbours.catalog);
        let (login, database) = (login.clone(), database.clone());
        tables.temporaries = self.temporaries.clone();
        let statement_start =
            self.statement_start.map_or_else(super::now, |(_, timestamp)| timestamp);
        let session = sql::Session {
            zone: self.settings.zone().clone(),
            collation: sql::Catalog::definitions(&tables).default_collation.clone(),
            login,
            database,
            process: self.seat.occupant.key.process.cast_signed(),
            backends: Some(neighbours),
            transaction_start: self.transaction.as_ref().map_or(statement_start, |it| it.start),
            statement_start,
            position: tables.reading.position().to_string(),
            has_temporary_schema: self.temporaries.has_schema,
            falls_back: self.settings.falls_back(),
            settings: self.all_settings(),
            function_literals: self.function_literals.clone(),
            invalidations,
            ..Default::default()
        };
        let session =
            sql::Catalog::session_with_path(&tables, session, self.settings.get(SEARCH_PATH)?);
        Ok(Context { tables, session: session.into(), memory: self.seat.occupant.memory.clone() })
    }
}

impl Server {
    async fn draft(
        self: &Arc<Self>,
        query: &Query,
        parameters: &[(PgType, Value)],
        context: &Context,
    ) -> Result<Draft> {
        let (server, query, parameters) = (self.clone(), query.clone(), parameters.to_vec());
        let (memory, context) = (&context.memory, context.clone());
        let draft = move || {
            let resolved = query.resolve(&context.tables, &context.session, &parameters)?;
            match context.tables.missing().is_empty() {
                true => server.finish(resolved, &context).map(Draft::Planned),
                false => Ok(Draft::Waiting(resolved)),
            }
        };
        apart(memory, draft).await
    }

    /// All its tables must be at the position.
    fn finish(
        self: &Arc<Self>,
        resolved: Resolved,
        Context { tables, session, .. }: &Context,
    ) -> Result<Planned> {
        tables.take_in_missing()?;
        let scatter =
            (!tables.has_read_temporary()).then(|| Asking::scatter(self, tables, session));
        let may_fail_needlessly = resolved.may_fail_needlessly();
        let (guards_too_late, may_not_end) = (resolved.guards_too_late(), resolved.may_not_end());
        let mut logical = resolved.plan_among(scatter.flatten(), session)?;
        let planner = self.engine.planner(self.engine.threads_for(logical.rows));
        let plan = Handle::current().block_on(logical.physical(planner))?;
        Ok(Planned {
            legend: logical.take_legend().into(),
            columns: logical.columns,
            plan,
            tally: tables.take_tally(),
            rows: logical.rows,
            may_fail_needlessly,
            guards_too_late,
            may_not_end,
        })
    }
}

pub fn oids(parameters: &[(PgType, Value)]) -> Vec<u32> {
    parameters.iter().map(|(ty, _)| ty.oid()).collect()
}

pub fn milliseconds(time: Duration) -> String {
    format!("{:.3}", time.as_secs_f64() * 1000.0)
}
