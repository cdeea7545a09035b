//! A session's temporary tables, as Arrow in memory. A copy shares their rows, which never change, so a
//! transaction or a cursor keeps its version by holding one.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::array::{ArrayRef, BooleanArray, Int64Array, RecordBatch, UInt32Array};
use datafusion::arrow::compute::{concat, filter, take};
use datafusion::arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::catalog::{MemTable, Session, TableProvider};
use datafusion::common::stats::Precision;
use datafusion::common::{Constraint, Constraints, DataFusionError, Statistics};
use datafusion::logical_expr::{Expr, TableType};
use datafusion::physical_plan::ExecutionPlan;
use itertools::Itertools;
use sql::{OnCommit, ROW_NUMBER, Relation, Shape, TableColumn};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use types::{Error, PgType, Result, SqlState, Value};

use crate::metrics::METRICS;
use crate::tail::without_dead_bytes;

/// New rows are joined to a last chunk that is smaller than both.
const SMALL_ROWS_MAX: usize = 4096;
const SMALL_BYTES_MAX: usize = 256 << 10;
/// Fewer are read by one thread, and so in the order in which they came.
const CHUNKS_PER_THREAD_MIN: usize = 16;

#[derive(Clone, Default)]
pub struct Temporaries {
    tables: Arc<BTreeMap<String, Arc<Temporary>>>,
    /// It comes with the first table, and outlasts the last.
    pub has_schema: bool,
}

#[derive(Clone)]
pub struct Temporary {
    pub owner: u32,
    pub shape: Arc<Shape>,
    /// The users' types and collations of its columns. PostgreSQL drops those only along with the columns.
    pub dependencies: Arc<[Dependency]>,
    chunks: Vec<Chunk>,
}

/// An oid, and its fields.
pub type Dependency = (u32, Fields);

/// What tells a type's fields from later ones with their names.
#[derive(Default)]
pub struct Fields {
    /// Those of the table whose row type it is.
    pub columns: Arc<[rows::Column]>,
    /// How many a composite type has lost.
    pub dropped: u32,
}

#[derive(Clone)]
struct Chunk {
    columns: Vec<ArrayRef>,
    room: Arc<Taken>,
}

/// In bytes: what is left to one session's tables, and to all.
#[derive(Clone)]
pub struct Room([Arc<Semaphore>; 2]);

struct Taken([OwnedSemaphorePermit; 2]);

impl Room {
    pub fn new(session_bytes: usize, of_node: Arc<Semaphore>) -> Room {
        Room([Semaphore::new(session_bytes).into(), of_node])
    }

    fn take(&self, bytes: usize) -> Result<Taken> {
        let part = |room: &Arc<Semaphore>, whose: &str| {
            let taken =
                bytes.try_into().ok().and_then(|it| room.clone().try_acquire_many_owned(it).ok());
            taken.ok_or_else(|| {
                let message = format!(
                    "{whose} temporary tables have used up their share of the node's --query-memory"
                );
                SqlState::OUT_OF_MEMORY.error(message)
            })
        };
        let permits = [part(&self.0[0], "this session's")?, part(&self.0[1], "all sessions'")?];
        METRICS.temporary_bytes.add(bytes as i64);
        Ok(Taken(permits))
    }
}

impl Drop for Taken {
    fn drop(&mut self) {
        METRICS.temporary_bytes.sub(self.0[0].num_permits() as i64);
    }
}

impl Temporaries {
    pub fn get(&self, name: &str) -> Option<&Temporary> {
        self.tables.get(name).map(|it| &**it)
    }

    /// The names of the tables, their indexes and their sequences.
    pub fn relations(&self) -> impl Iterator<Item = &String> {
        self.names().chain(self.tables.values().flat_map(|it| &it.shape.taken_names))
    }

    /// Whether a table, an index or a sequence has the name.
    pub fn has_relation(&self, name: &str) -> bool {
        self.tables.iter().any(|(own, table)| own == name || table.shape.taken_names.contains(name))
    }

    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.tables.keys()
    }

    pub fn count(&self) -> usize {
        self.tables.len()
    }

    /// `None` drops it.
    pub fn set(&mut self, name: &str, table: Option<Temporary>) {
        self.has_schema |= table.is_some();
        match table {
            Some(table) => Arc::make_mut(&mut self.tables).insert(name.to_owned(), table.into()),
            None => Arc::make_mut(&mut self.tables).remove(name),
        };
    }

    pub fn clear(&mut self) {
        self.tables = Arc::default();
    }

    pub fn changes_at_commit(&self) -> bool {
        self.tables.values().any(|it| !matches!(it.shape.on_commit, OnCommit::Preserve))
    }

    pub fn commit(&mut self) {
        for (name, table) in self.tables.clone().iter() {
            match table.shape.on_commit {
                OnCommit::Preserve => {}
                OnCommit::Delete => self.set(name, Some(table.emptied())),
                OnCommit::Drop => self.set(name, None),
            }
        }
    }
}

impl Temporary {
    pub fn new(owner: u32, shape: Shape) -> Temporary {
        Temporary { owner, shape: shape.into(), dependencies: Arc::default(), chunks: vec![] }
    }

    pub fn emptied(&self) -> Temporary {
        let (shape, dependencies) = (self.shape.clone(), self.dependencies.clone());
        Temporary { owner: self.owner, shape, dependencies, chunks: vec![] }
    }

    pub fn rows(&self) -> usize {
        self.chunks.iter().map(Chunk::rows).sum()
    }

    pub fn bytes(&self) -> usize {
        self.chunks.iter().map(|chunk| chunk.room.0[0].num_permits()).sum()
    }

    pub fn values(&self, place: usize) -> impl Iterator<Item = Result<Value>> {
        let ty = &self.shape.columns[place].ty;
        let arrays = self.chunks.iter().map(move |chunk| &chunk.columns[place]);
        arrays.flat_map(move |all| (0..all.len()).map(move |row| Value::at(all, row, ty)))
    }

    /// The first of these rows that has a null where it must not, with its error.
    pub fn first_null(&self, columns: &[ArrayRef]) -> Option<(usize, Error)> {
        let all = self.shape.columns.iter().zip(columns);
        let (row, name) = all
            .filter(|(column, values)| {
                values.null_count() > 0 && self.shape.not_null.contains(&column.name)
            })
            .filter_map(|(column, values)| {
                Some(((0..values.len()).find(|row| values.is_null(*row))?, &column.name))
            })
            .min_by_key(|(row, _)| *row)?;
        let message = format!("null value in column \"{name}\" violates not-null constraint");
        Some((row, SqlState::NOT_NULL_VIOLATION.error(message)))
    }

    /// They are copied, since they may be slices of something larger.
    pub fn append(&mut self, mut columns: Vec<ArrayRef>, room: &Room) -> Result<()> {
        if let Some((_, violation)) = self.first_null(&columns) {
            return Err(violation);
        }
        let small = self.chunks.pop_if(|last| last.is_small());
        for (place, new) in columns.iter_mut().enumerate() {
            let copy = match &small {
                Some(last) => concat(&[&last.columns[place], new]),
                None => take(new, &UInt32Array::from_iter_values(0..new.len() as u32), None),
            };
            *new = without_dead_bytes(copy.map_err(Error::internal)?);
        }
        let room = room.take(columns.iter().map(|it| it.get_array_memory_size()).sum())?.into();
        self.chunks.push(Chunk { columns, room });
        Ok(())
    }

    pub fn numbered(&self) -> Temporary {
        let (mut numbered, mut numbers) = (self.clone(), 0i64..);
        Arc::make_mut(&mut numbered.shape)
            .columns
            .push(TableColumn::plain(ROW_NUMBER, PgType::Int8));
        for chunk in &mut numbered.chunks {
            let own = Vec::from_iter(numbers.by_ref().take(chunk.rows()));
            chunk.columns.push(Arc::new(Int64Array::from(own)));
        }
        numbered
    }

    /// As [`sql::EDITED`].
    pub fn to_edit_in_row_store(&self) -> Temporary {
        let mut table = self.numbered();
        Arc::make_mut(&mut table.shape).hide_names();
        table
    }

    /// As [`sql::EDITED`], and then the `new` versions of the rows that have these numbers.
    pub fn with_versions(&self, new: &Temporary, mut numbers: &[i64]) -> Temporary {
        let mut both = self.to_edit_in_row_store();
        for mut chunk in new.chunks.iter().cloned() {
            let own = numbers.split_off(..chunk.rows()).unwrap_or_default();
            chunk.columns.push(Arc::new(Int64Array::from(own.to_vec())));
            both.chunks.push(chunk);
        }
        both
    }

    /// Those of its rows that are kept, and then all of `more`.
    pub fn edited(&self, mut is_kept: &[bool], more: Temporary, room: &Room) -> Result<Temporary> {
        let mut edited = self.emptied();
        for chunk in self.chunks.iter().chain(&more.chunks) {
            let own = is_kept.split_off(..chunk.rows()).unwrap_or_default();
            if own.contains(&false) {
                let mask = BooleanArray::from(own.to_vec());
                let kept = chunk.columns.iter().map(|it| filter(it, &mask)).try_collect();
                edited.append(kept.map_err(Error::internal)?, room)?;
            } else if chunk.is_small() {
                edited.append(chunk.columns.clone(), room)?;
            } else {
                edited.chunks.push(chunk.clone());
            }
        }
        Ok(edited)
    }

    pub fn relation(&self) -> Result<Relation> {
        let columns = self.shape.columns.clone();
        let fields = columns
            .iter()
            .enumerate()
            .map(|(place, it)| Field::new(place.to_string(), it.ty.arrow(), true));
        let key = Some(self.shape.places(&self.shape.primary_key)?).filter(|it| !it.is_empty());
        let rows = Arc::new(Provider {
            schema: Schema::new(fields.collect_vec()).into(),
            key: Constraints::new_unverified(key.map(Constraint::PrimaryKey).into_iter().collect()),
            chunks: self.chunks.iter().map(|it| it.columns.clone()).collect(),
            rows: self.rows(),
        });
        let parts = vec![sql::Part { oid: 0, rows, storage: None }];
        Ok(Relation::Table { columns, parts, is_partitioned: false, policy: None })
    }
}

impl Chunk {
    fn rows(&self) -> usize {
        self.columns[0].len()
    }

    fn is_small(&self) -> bool {
        self.rows() < SMALL_ROWS_MAX && self.room.0[0].num_permits() < SMALL_BYTES_MAX
    }
}

#[derive(Debug)]
struct Provider {
    schema: SchemaRef,
    key: Constraints,
    chunks: Vec<Vec<ArrayRef>>,
    rows: usize,
}

#[async_trait]
impl TableProvider for Provider {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Temporary
    }

    fn constraints(&self) -> Option<&Constraints> {
        Some(&self.key)
    }

    fn statistics(&self) -> Option<Statistics> {
        Some(Statistics::new_unknown(&self.schema).with_num_rows(Precision::Inexact(self.rows)))
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&Vec<usize>>,
        _: &[Expr],
        _: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>, DataFusionError> {
        let each = self.chunks.len().div_ceil(session.config().target_partitions());
        let batch = |columns: &Vec<ArrayRef>| RecordBatch::try_new(self.schema(), columns.clone());
        let parts = self.chunks.chunks(each.max(CHUNKS_PER_THREAD_MIN));
        let mut parts: Vec<Vec<_>> =
            parts.map(|it| it.iter().map(batch).collect()).try_collect()?;
        parts.resize(parts.len().max(1), vec![]);
        MemTable::try_new(self.schema(), parts)?.scan(session, projection, &[], None).await
    }
}
