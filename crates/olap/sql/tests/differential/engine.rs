//! This crate alone, over copies in memory of a PostgreSQL database's tables.

use std::collections::{HashMap, HashSet};
use std::panic::AssertUnwindSafe;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::{Field, Schema};
use datafusion::common::{Constraint, Constraints};
use datafusion::datasource::MemTable;
use datafusion::execution::SessionState;
use datafusion::execution::disk_manager::DiskManagerBuilder;
use datafusion::execution::memory_pool::{MemoryPool, MemoryReservation};
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::physical_plan::{ExecutionPlan, collect};
use datafusion::prelude::{SessionConfig, SessionContext};
use futures::FutureExt;
use sql::{Catalog, Format, Part, Query, Relation, Session, Statement, TableColumn};
use testkit::differential::{Answer, Endpoint, Row};
use tokio_postgres::Client;
use types::definitions::{Provider, UserType};
use types::{
    Collation, ColumnBuilder, Definitions, EnumType, Error, NamedType, PgType, Result, Value, Zone,
};

use crate::files::Files;

/// A table of more rows is cut into batches and partitions, so that merging them is tested too.
/// A smaller one keeps its order, on which the last digits of sums of floats depend.
const BATCH_ROWS: usize = 100;
const PARTITIONS: usize = 3;

const SMALL_BATCH_ROWS: usize = 4;
const CRAMPED_BYTES: usize = 300;
const CRAMPED_BYTES_MAX: usize = 8000;

pub struct Engine {
    pub session: Arc<Session>,
    relations: HashMap<(String, String), Relation>,
    definitions: Definitions,
    context: SessionContext,
    threads: usize,
    batch_rows: usize,
    spills: AtomicUsize,
}

/// Makes whatever can spill do so once, as soon as it holds a few batches. Our own operators
/// do so again whenever they hold many.
#[derive(Debug, Default)]
struct Cramped {
    refused: Mutex<HashSet<usize>>,
}

impl MemoryPool for Cramped {
    fn name(&self) -> &str {
        "cramped"
    }

    fn grow(&self, _: &MemoryReservation, _: usize) {}

    fn shrink(&self, _: &MemoryReservation, _: usize) {}

    fn try_grow(&self, held: &MemoryReservation, bytes: usize) -> datafusion::common::Result<()> {
        let is_full = held.consumer().can_spill() && held.size() > CRAMPED_BYTES && bytes > 0;
        let is_overfull =
            held.consumer().name() == sql::EXACT_CONSUMER && held.size() > CRAMPED_BYTES_MAX;
        match is_overfull || is_full && self.refused.lock().unwrap().insert(held.consumer().id()) {
            true => datafusion::common::resources_err!("{} must spill", held.consumer().name()),
            false => Ok(()),
        }
    }

    fn reserved(&self) -> usize {
        0
    }
}

impl std::fmt::Display for Cramped {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(self.name())
    }
}

fn spills(plan: &Arc<dyn ExecutionPlan>) -> usize {
    let own = plan.metrics().and_then(|metrics| metrics.spill_count()).unwrap_or(0);
    own + plan.children().into_iter().map(spills).sum::<usize>()
}

impl Catalog for Engine {
    fn relation(&self, schema: &str, name: &str) -> Result<Option<Relation>> {
        Ok(self.relations.get(&(schema.to_owned(), name.to_owned())).cloned())
    }

    fn definitions(&self) -> &Definitions {
        &self.definitions
    }
}

impl Engine {
    pub fn new() -> Engine {
        let config = SessionConfig::new().with_target_partitions(PARTITIONS);
        Engine::with(sql::planner(config).build(), BATCH_ROWS)
    }

    /// It treats small tables as a node does large ones: it splits them and, if it is cramped,
    /// spills.
    pub fn with_threads(threads: usize, is_cramped: bool) -> Engine {
        let mut config = SessionConfig::new().with_target_partitions(threads);
        let mut runtime = RuntimeEnvBuilder::new();
        if is_cramped {
            config = config.with_batch_size(4 * SMALL_BATCH_ROWS);
            runtime = runtime.with_memory_pool(Arc::new(Cramped::default()));
            let disk = DiskManagerBuilder::default().with_temp_file_factory(Arc::new(Files));
            runtime = runtime.with_disk_manager_builder(disk);
        }
        let planner = sql::planner(config).with_runtime_env(runtime.build_arc().unwrap());
        Engine::with(planner.build(), SMALL_BATCH_ROWS)
    }

    /// How many files were spilled by the queries that it has answered.
    pub fn spills(&self) -> usize {
        self.spills.load(Relaxed)
    }

    fn with(state: SessionState, batch_rows: usize) -> Engine {
        let mut zone = Zone::utc();
        static RELEASE: std::sync::LazyLock<String> = std::sync::LazyLock::new(|| {
            let postgres = node::postgres::Postgres::find().unwrap();
            format!("{}{:04}", postgres.version(), postgres.minor_version().unwrap())
        });
        zone.style.version = node::postgres::Postgres::find().unwrap().version();
        let session = Session {
            zone,
            search_path: vec!["public".to_owned()],
            user: "postgres".to_owned(),
            login: "postgres".to_owned(),
            settings: [
                ("server_version".to_owned(), "15".to_owned()),
                ("server_version_num".to_owned(), RELEASE.clone()),
            ]
            .into(),
            ..Session::default()
        };
        Engine {
            session: Arc::new(session),
            relations: HashMap::new(),
            definitions: Definitions::default(),
            threads: state.config().target_partitions(),
            batch_rows,
            spills: AtomicUsize::new(0),
            context: SessionContext::new_with_state(state),
        }
    }

    pub async fn batches(
        &self,
        query: &Query,
        parameters: &[(PgType, Value)],
    ) -> Result<(Vec<sql::Field>, Vec<RecordBatch>)> {
        let plan = query.resolve(self, &self.session, parameters)?.plan(&self.session)?;
        let physical = plan.physical(&self.context.state()).await?;
        let batches = collect(physical.clone(), self.context.task_ctx())
            .await
            .map_err(sql::from_datafusion)?;
        self.spills.fetch_add(spills(&physical), Relaxed);
        Ok((plan.columns, batches))
    }

    /// Each value in the given format.
    pub async fn run(
        &self,
        query: &Query,
        parameters: &[(PgType, Value)],
        format: Format,
    ) -> Result<Vec<Vec<Option<Vec<u8>>>>> {
        let (columns, batches) = self.batches(query, parameters).await?;
        let mut rows = vec![];
        for batch in batches {
            for row in 0..batch.num_rows() {
                let values = batch.columns().iter().zip(&columns).map(|(column, field)| {
                    let mut bytes = vec![];
                    Ok(sql::encode(column, row, field, format, &self.session.zone, &mut bytes)?
                        .then_some(bytes))
                });
                rows.push(values.collect::<Result<_>>()?);
            }
        }
        Ok(rows)
    }

    async fn answer(&mut self, text: &str) -> Result<Answer> {
        let query = match sql::parse_as(text, self.session.zone.style.version)?.pop() {
            Some(Statement::Query(query)) => query,
            Some(Statement::Set { name, value: Some(zone), .. }) if name == "timezone" => {
                let session = Arc::make_mut(&mut self.session);
                let style = std::mem::replace(&mut session.zone, Zone::from_setting(&zone)?).style;
                session.zone.style = style;
                return Ok(Answer::Rows { columns: vec![], rows: vec![] });
            }
            other => return Err(Error::internal(format!("not a query: {other:?}"))),
        };
        let columns = query.describe(self, &self.session, &[])?.columns;
        let as_text = |row: Vec<Option<Vec<u8>>>| {
            row.into_iter().map(|value| String::from_utf8(value?).ok()).collect()
        };
        Ok(Answer::Rows {
            columns: columns.into_iter().map(|field| (field.name, field.ty.oid())).collect(),
            rows: self.run(&query, &[], Format::Text).await?.into_iter().map(as_text).collect(),
        })
    }

    fn column_type(&self, oid: u32, modifier: i32, name: String) -> PgType {
        let mut custom = self
            .definitions
            .types
            .values()
            .flat_map(|it| [Some(it.ty.clone()), it.ty.array()])
            .flatten();
        let known = PgType::builtin(oid, modifier).or_else(|| custom.find(|ty| ty.oid() == oid));
        known.unwrap_or_else(|| PgType::Printed(NamedType::other(oid, name)))
    }

    async fn copy_table(&self, mut client: &Client, oid: u32, name: &str) -> Relation {
        let attributes = "SELECT attname::text, atttypid, atttypmod, atttypid::regtype::text,
                   (SELECT collname::text FROM pg_collation WHERE oid = attcollation AND collname <> 'default'),
                   EXISTS (SELECT FROM pg_index WHERE indrelid = $1 AND indisprimary AND attnum = ANY (indkey))
            FROM pg_attribute WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped ORDER BY attnum";
        let (mut columns, mut key) = (vec![], vec![]);
        for row in client.query(attributes, &[&oid]).await.unwrap() {
            key.extend(row.get::<_, bool>(5).then_some(columns.len()));
            let ty = self.column_type(row.get(1), row.get(2), row.get(3));
            let collation = row.get::<_, Option<&str>>(4).and_then(|name| {
                let mut all = self.definitions.collations.values();
                all.find(|it| it.collation.name == name).map(|it| it.collation.clone())
            });
            columns.push(TableColumn { name: row.get(0), ty, domain: None, collation });
        }
        let Answer::Rows { rows, .. } = client.ask(&format!("TABLE {name}")).await else {
            panic!("cannot read {name}")
        };
        let schema = Arc::new(Schema::new(
            columns.iter().map(|c| Field::new(&c.name, c.ty.arrow(), true)).collect::<Vec<_>>(),
        ));
        let batch = |rows: &[Row]| {
            let arrays = columns.iter().enumerate().map(|(at, column)| {
                let parse = |row: &Row| {
                    let ty = &column.ty;
                    sql::decode(
                        row[at].as_deref().map(str::as_bytes),
                        ty,
                        Format::Text,
                        &Zone::utc(),
                    )
                    .unwrap()
                };
                ColumnBuilder::collect(&column.ty, &rows.iter().map(parse).collect::<Vec<_>>())
                    .unwrap()
            });
            let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
            RecordBatch::try_new_with_options(schema.clone(), arrays.collect(), &options).unwrap()
        };
        let mut partitions =
            vec![vec![]; rows.len().div_ceil(self.batch_rows).clamp(1, self.threads)];
        for (index, rows) in rows.chunks(self.batch_rows.max(rows.len() / 10)).enumerate() {
            partitions[index % self.threads].push(batch(rows));
        }
        let constraints = Constraints::new_unverified(Vec::from_iter(
            (!key.is_empty()).then_some(Constraint::PrimaryKey(key)),
        ));
        let table =
            MemTable::try_new(schema.clone(), partitions).unwrap().with_constraints(constraints);
        Relation::Table {
            policy: None,
            columns,
            parts: vec![Part { oid, rows: Arc::new(table), storage: None }],
            is_partitioned: false,
        }
    }
}

impl Endpoint for Engine {
    async fn ask(&mut self, sql: &str) -> Answer {
        let answer = AssertUnwindSafe(self.answer(sql)).catch_unwind().await;
        answer.unwrap_or_else(|_| Err(Error::internal("a panic"))).unwrap_or_else(|error| {
            Answer::Error { code: error.code.as_str().to_owned(), message: error.message }
        })
    }

    async fn catch_up(&mut self, reference: &Client) {
        let enums =
            "SELECT t.oid, typarray, typname::text, array_agg(e.oid ORDER BY enumsortorder),
                   array_agg(enumlabel::text ORDER BY enumsortorder)
            FROM pg_type t JOIN pg_enum e ON enumtypid = t.oid GROUP BY t.oid";
        self.definitions = Definitions::default();
        for row in reference.query(enums, &[]).await.unwrap() {
            let labels =
                row.get::<_, Vec<u32>>(3).into_iter().zip(row.get::<_, Vec<String>>(4)).collect();
            let (oid, name) = (row.get(0), row.get::<_, String>(2));
            let ty = EnumType { oid, array_oid: row.get(1), name: name.clone(), labels };
            let (schema, ty) = ("public".to_owned(), PgType::Enum(ty.into()));
            self.definitions.types.insert(UserType {
                oid,
                schema,
                name,
                ty,
                domain: None,
                dropped_fields: 0,
            });
        }
        let collations = "SELECT collnamespace::regnamespace::text, collname::text,
                coalesce(to_jsonb(c) ->> 'colliculocale', nullif(to_jsonb(c) ->> 'colllocale', 'C')),
                coalesce(collcollate, 'C'), coalesce(collctype, 'C'), collisdeterministic,
                CASE WHEN collprovider <> 'b' THEN collversion END, oid, collprovider = 'b'
                FROM pg_collation c WHERE oid <> 100
            UNION ALL SELECT '', 'default',
                coalesce(to_jsonb(d) ->> 'daticulocale', to_jsonb(d) ->> 'datlocale'),
                datcollate, datctype, true, datcollversion, oid, datlocprovider = 'b'
                FROM pg_database d WHERE datname = current_database()";
        for row in reference.query(collations, &[]).await.unwrap() {
            let provider = match row.get(2) {
                Some(locale) if row.get(8) => Provider::BuiltIn { locale },
                Some(locale) => Provider::Icu { locale },
                None => Provider::Libc { collate: row.get(3), ctype: row.get(4) },
            };
            let (name, is_deterministic, version) = (row.get(1), row.get(5), row.get(6));
            let collation = Collation { name, provider, is_deterministic, version };
            match row.get(0) {
                "" => Arc::make_mut(&mut self.session).collation = collation,
                schema => {
                    let (oid, schema) = (row.get(7), schema.to_owned());
                    self.definitions.collations.insert(types::definitions::NamedCollation {
                        oid,
                        schema,
                        collation,
                    })
                }
            }
        }
        let relations = "SELECT oid, oid::regclass::text, relnamespace::regnamespace::text, relname::text, pg_get_viewdef(oid)
            FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'v')";
        self.relations.clear();
        for row in reference.query(relations, &[]).await.unwrap() {
            let relation = match row.get(4) {
                Some(sql) => Relation::View { sql, is_barrier: false },
                None => self.copy_table(reference, row.get(0), row.get(1)).await,
            };
            self.relations.insert((row.get(2), row.get(3)), relation);
        }
    }
}
