//! Parameters, the binary format and `COPY`, byte for byte.

use bytes::BytesMut;
use futures::TryStreamExt;
use sql::{Format, Query, Statement};
use testkit::differential::Endpoint;
use tokio_postgres::types::{FromSql, IsNull, ToSql, Type, to_sql_checked};
use types::{PgType, Value, Zone};

use crate::engine::Engine;
use crate::{new_database, reference, run};

type Failure = Box<dyn std::error::Error + Send + Sync>;

/// The binary form of a value of any type.
#[derive(Debug)]
struct Raw(Vec<u8>);

impl FromSql<'_> for Raw {
    fn from_sql(_: &Type, bytes: &[u8]) -> Result<Raw, Failure> {
        Ok(Raw(bytes.to_vec()))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

impl ToSql for Raw {
    fn to_sql(&self, _: &Type, out: &mut BytesMut) -> Result<IsNull, Failure> {
        out.extend_from_slice(&self.0);
        Ok(IsNull::No)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    to_sql_checked!();
}

fn query(text: &str) -> Query {
    match sql::parse(text).unwrap().pop() {
        Some(Statement::Query(query)) => query,
        other => panic!("not a query: {other:?}"),
    }
}

fn raw(rows: Vec<tokio_postgres::Row>) -> Vec<Vec<Option<Vec<u8>>>> {
    let values = |row: &tokio_postgres::Row| {
        (0..row.len()).map(|at| Some(row.get::<_, Option<Raw>>(at)?.0)).collect()
    };
    rows.iter().map(values).collect()
}

const COLUMNS: &str = "id, b, i2, i4, i8, f4, f8, money, wide, n, t, v, c, bytes, d, tm, tz, ts, tstz, iv, u, j, jb, m, ints, texts";

#[test]
fn binary_values_are_postgresqls_in_both_directions() {
    run(async || {
        let server = reference().await;
        let (database, mut engine) = (new_database(&server, "wire").await, Engine::new());
        engine.catch_up(&database).await;
        let text = format!("SELECT {COLUMNS} FROM edge ORDER BY id");
        let expected = raw(database.query(&text, &[]).await.unwrap());
        assert_eq!(engine.run(&query(&text), &[], Format::Binary).await.unwrap(), expected);

        let columns = query(&text).describe(&engine, &engine.session, &[]).unwrap().columns;
        for (bytes, column) in expected.iter().flat_map(|row| row.iter().zip(&columns)) {
            let ty = column.ty.plain();
            let value = sql::decode(bytes.as_deref(), &ty, Format::Binary, &Zone::utc()).unwrap();
            let echo =
                engine.run(&query("SELECT $1"), &[(ty.clone(), value)], Format::Binary).await;
            assert_eq!(&echo.unwrap()[0][0], bytes, "{ty}");
            // Whatever is cut short must be an error or some value, never a panic.
            for length in 0..bytes.as_ref().map_or(0, Vec::len) {
                let _ = sql::decode(
                    bytes.as_ref().map(|bytes| &bytes[..length]),
                    &ty,
                    Format::Binary,
                    &Zone::utc(),
                );
            }
        }
    })
}

#[test]
fn parameters_get_postgresqls_types_and_answers() {
    let cases: [(&str, &[&str]); 8] = [
        (
            "SELECT id FROM item WHERE shop = $1 AND color = $2 ORDER BY id LIMIT $3 OFFSET $4",
            &["3", "red", "4", "1"],
        ),
        (
            "SELECT id, price * $1, $2 FROM item WHERE at >= $3::timestamptz - $4::interval ORDER BY id",
            &["1.125", "x", "2024-03-20", "1 day"],
        ),
        (
            "SELECT id FROM item WHERE id = ANY($1) OR m = $2 AND day < $3 ORDER BY id",
            &["{1,2,3,5,8,13}", "calm", "2024-01-01"],
        ),
        (
            "SELECT id FROM item WHERE price BETWEEN $1 AND $2 AND amount IN ($3, $4) ORDER BY id",
            &["10.005", "150", "1", "2"],
        ),
        (
            "SELECT coalesce(price, $1), CASE WHEN $2 THEN $3 ELSE id END FROM item ORDER BY id",
            &["0", "f", "7"],
        ),
        ("SELECT shop + $1, count(*) FROM item GROUP BY shop + $1 ORDER BY 1", &["5"]),
        (
            "SELECT $1 IN (SELECT id FROM shop), $2 UNION ALL SELECT NULL, 2.5 ORDER BY 2",
            &["3", "1"],
        ),
        (
            "SELECT lag(id, $1) OVER (ORDER BY id ROWS $2 PRECEDING) FROM shop ORDER BY id",
            &["2", "3"],
        ),
    ];
    run(async move || {
        let server = reference().await;
        let (database, mut engine) = (new_database(&server, "wire").await, Engine::new());
        engine.catch_up(&database).await;
        for (text, arguments) in cases {
            let (theirs, ours) = (database.prepare(text).await.unwrap(), query(text));
            let types = ours.describe(&engine, &engine.session, &[]).unwrap().parameters;
            let oids: Vec<u32> = theirs.params().iter().map(Type::oid).collect();
            assert_eq!(types.iter().map(PgType::oid).collect::<Vec<_>>(), oids, "{text}");

            let parse = |(ty, text): (PgType, &&str)| {
                (ty.clone(), types::text::parse(text, &ty, &Zone::utc()).unwrap())
            };
            let parameters: Vec<(PgType, Value)> =
                types.into_iter().zip(arguments).map(parse).collect();
            let binary = parameters.iter().map(|(ty, value)| {
                let mut bytes = vec![];
                types::binary::encode(value, ty, Default::default(), &mut bytes).unwrap();
                Raw(bytes)
            });
            let expected = database.query_raw(&theirs, binary).await.unwrap().try_collect().await;
            assert_eq!(
                engine.run(&ours, &parameters, Format::Binary).await.unwrap(),
                raw(expected.unwrap()),
                "{text}"
            );
        }
    })
}

#[test]
fn copy_writes_postgresqls_bytes() {
    run(async || {
        let server = reference().await;
        let (database, mut engine) = (new_database(&server, "wire").await, Engine::new());
        engine.catch_up(&database).await;
        let options = [
            "",
            "CSV HEADER",
            "(FORMAT binary)",
            "(DELIMITER ',', NULL 'none', HEADER)",
            "(FORMAT csv, FORCE_QUOTE *, ESCAPE '\\')",
        ];
        for options in options {
            let text = format!("COPY edge ({COLUMNS}) TO STDOUT {options}");
            let expected: Vec<_> =
                database.copy_out(&text).await.unwrap().try_collect().await.unwrap();
            let Some(Statement::Copy { query, format, .. }) = sql::parse(&text).unwrap().pop()
            else {
                panic!("not COPY")
            };
            let (columns, batches) = engine.batches(&query, &[]).await.unwrap();
            let mut ours = vec![];
            format.header(&columns, &Zone::utc(), &mut ours).unwrap();
            for (batch, row) in
                batches.iter().flat_map(|batch| (0..batch.num_rows()).map(move |row| (batch, row)))
            {
                let write = |at, out: &mut _| {
                    sql::encode(
                        batch.column(at),
                        row,
                        &columns[at],
                        format.format,
                        &Zone::utc(),
                        out,
                    )
                };
                format.row(columns.len(), write, &Zone::utc(), &mut ours).unwrap();
            }
            format.trailer(&mut ours);
            assert!(ours == expected.concat(), "{text}: {}", String::from_utf8_lossy(&ours));
        }
    })
}
