//! Queries: a run of lists, and at times the totals of both tables, from one snapshot.

use std::ops::Range;

use anyhow::Result;
use base::Lsn;
use rand::Rng;
use rand::rngs::StdRng;
use tokio_postgres::error::SqlState;

use super::session::{Results, Row, Session, sqlstate};
use super::{Landmark, READS_PER_SECOND, shelves};
use crate::history::{Event, Key, Query, SHELF_KEYS, Shelf, Source, Time, Totals};

const KEYS_PER_QUERY: Key = 64;

#[derive(Clone)]
pub struct Question {
    pub keys: Range<Key>,
    pub position: Option<Lsn>,
    pub totals: bool,
}

impl Question {
    /// The bulk table comes with the lists of its shelves.
    pub fn shelves(position: Option<Lsn>) -> Question {
        Question { keys: SHELF_KEYS, position, totals: false }
    }

    fn has_shelves(&self) -> bool {
        self.keys == SHELF_KEYS
    }
}

impl Landmark {
    pub(super) fn question(&self) -> Question {
        Question { keys: self.keys.clone(), position: Some(self.position), totals: true }
    }
}

pub fn keys_around(key: Key) -> Range<Key> {
    key.saturating_sub(KEYS_PER_QUERY / 2)..key + KEYS_PER_QUERY / 2
}

pub async fn read(mut session: Session, mut rng: StdRng) {
    let shared = session.shared.clone();
    let mut pace = shared.pace(f64::from(READS_PER_SECOND));
    let is_analytic = !matches!(session.source, Source::Gateway | Source::Primary);
    while pace.next().await {
        if !session.connect().await {
            continue;
        }
        let totals = rng.random_ratio(1, if is_analytic { 4 } else { 400 });
        if session.source != Source::AtPosition {
            let keys = keys_around(rng.random_range(shared.hot_keys()));
            let _ = query(&mut session, Question { keys, position: None, totals }).await;
        } else if let Some(landmark) = shared.some_landmark(&mut rng) {
            read_the_past(&mut session, landmark, totals).await;
        }
    }
}

async fn read_the_past(session: &mut Session, landmark: Landmark, totals: bool) {
    const CLAIM: &str = "a position is readable for as long as the retention";
    let Err(error) = query(session, Question { totals, ..landmark.question() }).await else {
        return;
    };
    let shared = &session.shared;
    let (age, retention) = (shared.recorder.now().since(landmark.new_at), *shared.retention.lock());
    if sqlstate(&error) == Some(&SqlState::SNAPSHOT_TOO_OLD) && age < retention {
        shared.refute(CLAIM, format_args!("after {age:?} of {retention:?}: {error:#}"));
    }
}

/// Asks, and records the answer.
pub async fn query(session: &mut Session, question: Question) -> Result<()> {
    let (shared, source) = (session.shared.clone(), session.source);
    let read_at = match (source, question.position) {
        (Source::Available | Source::ReplicaAvailable, _) => Some("available".to_owned()),
        (Source::AtPosition, Some(position)) => Some(position.to_string()),
        _ => None,
    };
    if let Some(read_at) = read_at {
        session.run(&format!("SET tidemark.read_at = '{read_at}'")).await?;
    }
    let sent = shared.recorder.now();
    let results = session.run(&script(source, &question)).await?;
    match interpret(source, question, sent..shared.recorder.now(), results) {
        Ok(query) => {
            if matches!(source, Source::Latest | Source::Replica) {
                shared.note_served(source, sent);
            }
            if source == Source::Latest {
                // Where one query happened to read, others will be sent to read again.
                let landmark =
                    |position| Landmark { position, keys: query.keys.clone(), new_at: sent };
                if query.keys.len() <= KEYS_PER_QUERY as usize && query.totals.is_some() {
                    query.position.map(landmark).into_iter().for_each(|it| shared.add_landmark(it));
                }
            }
            shared.recorder.record(Event::Query(query));
        }
        Err(error) => drop(shared.recorder.inspect("a query's replies make sense", Err(error))),
    }
    Ok(())
}

fn reports_position(source: Source) -> bool {
    matches!(source, Source::Latest | Source::Available | Source::AtPosition)
}

fn script(source: Source, question: &Question) -> String {
    let Range { start, end } = question.keys;
    let lists =
        format!("SELECT key, elements FROM chaos_lists WHERE key >= {start} AND key < {end}");
    let totals = "SELECT count(*), coalesce(sum(length), 0) FROM chaos_lists;
        SELECT count(*), coalesce(sum(appends), 0), coalesce(sum(id), 0) FROM chaos_receipts";
    let totals = if question.has_shelves() { &shelves::summary() } else { totals };
    match (reports_position(source), question.totals || question.has_shelves()) {
        (false, false) => lists,
        (false, true) => format!(
            "BEGIN ISOLATION LEVEL REPEATABLE READ; {lists};
             SET LOCAL enable_seqscan = on; {totals}; COMMIT"
        ),
        (true, false) => format!("{lists}; SHOW tidemark.last_position"),
        (true, true) => format!(
            "BEGIN ISOLATION LEVEL REPEATABLE READ; {lists}; {totals};
             SELECT tidemark_position(); COMMIT"
        ),
    }
}

fn interpret(
    source: Source,
    question: Question,
    during: Range<Time>,
    mut results: Results,
) -> Result<Query> {
    let rows = results.lists()?;
    let mut totals = None;
    if question.totals {
        let (lists, receipts) = (results.row()?, results.row()?);
        totals = Some(Totals {
            lists: lists.get(0)?,
            elements: lists.get(1)?,
            receipts: receipts.get(0)?,
            elements_on_receipts: receipts.get(1)?,
            id_sum: receipts.get(2)?,
        });
    }
    let mut shelves = None;
    if question.has_shelves() {
        let shelf = |row: &Row| {
            Ok(Shelf { key: row.get(0)?, stamp: row.get(1)?, rows: row.get(2)?, sum: row.get(3)? })
        };
        shelves = Some(results.rows()?.iter().map(shelf).collect::<Result<_>>()?);
    }
    let asked_position = question.position;
    let position =
        if reports_position(source) { Some(results.row()?.get(0)?) } else { asked_position };
    Ok(Query {
        source,
        during,
        asked_position,
        position,
        keys: question.keys,
        rows,
        totals,
        shelves,
    })
}
