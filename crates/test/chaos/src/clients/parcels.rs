//! Wide rows of many types, with values stored out of line, that must come back as they were written.
//!
//! Lists have only short texts and integers. These rows make pages that are harder to take apart
//! and rebuild. Each is a function of its id and version, and one client writes them all.

use anyhow::{Result, ensure};
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::session::{Results, Session};

pub const SCHEMA: &str = "
    DROP TABLE IF EXISTS chaos_parcels;
    CREATE TABLE chaos_parcels (id int PRIMARY KEY, version int NOT NULL,
        weight numeric, due date, legs int[], customs jsonb, manifest text)";

const COLUMNS: [&str; 5] = ["weight", "due", "legs", "customs", "manifest"];
const PARCELS_MAX: usize = 600;
const WRITES_PER_SECOND: f64 = 20.0;

/// As PostgreSQL prints them. `None` is NULL.
fn values(id: usize, version: u32) -> [Option<String>; COLUMNS.len()] {
    // The large values stay as they are in every other version, so that versions share them.
    let rng = &mut StdRng::seed_from_u64((id as u64) << 32 | u64::from(version / 2));
    let mut text = |lengths: &[usize]| {
        let length = lengths[rng.random_range(0..lengths.len())];
        // Noise is stored as it is, and repetition is compressed.
        let repeats = if rng.random() { 1 } else { 8 };
        Alphanumeric.sample_string(rng, length / repeats).repeat(repeats)
    };
    let (customs, manifest) = (text(&[10, 3000]), text(&[0, 100, 2500, 9000, 40_000]));
    [
        match version % 7 {
            0 => None,
            1 => Some("NaN".to_owned()),
            _ => Some(format!("{id}.{version}0")),
        },
        Some(match version % 5 {
            0 => "infinity".to_owned(),
            day => format!("{}-02-0{day}", 1500 + id),
        }),
        Some(format!("{{{id},NULL,{version}}}")),
        Some(format!(r#"{{"form": "{customs}"}}"#)),
        Some(manifest),
    ]
}

fn write(id: usize, version: u32) -> String {
    let literal = |value: Option<String>| value.map_or("NULL".to_owned(), |it| format!("'{it}'"));
    let values = values(id, version).map(literal).join(", ");
    let assign = |column| match column {
        "manifest" => "manifest = CASE WHEN old.manifest = excluded.manifest
            THEN old.manifest ELSE excluded.manifest END"
            .to_owned(),
        _ => format!("{column} = excluded.{column}"),
    };
    // A write whose outcome is unknown may arrive after a later one.
    format!(
        "INSERT INTO chaos_parcels AS old VALUES ({id}, {version}, {values}) ON CONFLICT (id)
         DO UPDATE SET version = {version}, {} WHERE old.version < {version}",
        COLUMNS.map(assign).join(", ")
    )
}

/// The versions of a parcel that were last sent, and last acknowledged.
#[derive(Clone, Copy, Default)]
struct Versions {
    sent: u32,
    saved: u32,
}

/// Writes one parcel and reads another, on each endpoint in turn.
pub async fn ship(oltp: Session, olap: Vec<Session>) {
    const CLAIM: &str = "a wide row comes back as it was written";
    let shared = oltp.shared.clone();
    let mut sessions: Vec<_> = [oltp].into_iter().chain(olap).collect();
    let mut parcels = vec![Versions::default(); PARCELS_MAX];
    let probes: Vec<_> = sessions.iter().map(|_| shared.add_probe(CLAIM)).collect();
    let mut pace = shared.pace(WRITES_PER_SECOND);
    let mut turn = 0;
    while pace.next().await {
        if shared.is_any_hushed() {
            continue;
        }
        turn += 1;
        // The later half is written once and then left to grow cold.
        let id = if turn < PARCELS_MAX { turn } else { rand::random_range(0..PARCELS_MAX / 2) };
        let parcel = &mut parcels[id];
        parcel.sent += 1;
        if sessions[0].connect().await && sessions[0].run(&write(id, parcel.sent)).await.is_ok() {
            parcel.saved = parcel.sent;
        }

        let id = rand::random_range(0..turn.min(PARCELS_MAX));
        let reader = turn % sessions.len();
        let session = &mut sessions[reader];
        let read =
            format!("SELECT version, {} FROM chaos_parcels WHERE id = {id}", COLUMNS.join(", "));
        if session.connect().await
            && let Ok(results) = session.run(&read).await
        {
            match compare(id, parcels[id], results) {
                Ok(()) if parcels[id].saved > 0 => shared.note_passed(probes[reader]),
                Ok(()) => {}
                Err(error) => {
                    let evidence = format!("parcel {id} from {:?}: {error:#}", session.source);
                    shared.refute(CLAIM, evidence);
                }
            }
        }
    }
}

fn compare(id: usize, Versions { sent, saved }: Versions, mut results: Results) -> Result<()> {
    let rows = results.rows()?;
    ensure!(rows.len() == 1 || (rows.is_empty() && saved == 0), "it has {} rows", rows.len());
    for row in rows {
        let version = row.get(0)?;
        ensure!((saved..=sent).contains(&version), "version {version} is not in {saved}..={sent}");
        for (index, expected) in values(id, version).into_iter().enumerate() {
            let column = COLUMNS[index];
            ensure!(row.get(index + 1).ok() == expected, "{column} differs in version {version}");
        }
    }
    Ok(())
}
