//! A filter by time skips row groups however it is written, and never a row that PostgreSQL finds.

use std::hash::{DefaultHasher, Hash, Hasher};

use testkit::Cluster;
use tokio_postgres::{Client, SimpleQueryMessage};

/// Each zone, with a day on which its clocks did something odd, or where the planner's reasoning ends.
const EDGES: [(&str, &str); 14] = [
    ("Pacific/Apia", "2011-12-30 10:00"),
    ("America/Juneau", "1867-10-19 00:31:13"),
    ("America/St_Johns", "2006-10-29 02:31"),
    ("America/Sao_Paulo", "2018-11-04 03:00"),
    ("America/Havana", "2023-11-05 05:00"),
    ("Australia/Lord_Howe", "2024-04-06 15:00"),
    ("Europe/Berlin", "2824-03-31 01:00"),
    ("Pacific/Kiritimati", "1994-12-31 10:00"),
    ("<+100>-100", "2024-03-01"),
    ("Asia/Kathmandu", "1500-01-01"),
    ("America/New_York", "9000-01-01"),
    ("UTC", "1100-01-01"),
    ("Asia/Tokyo", "10000-01-01"),
    ("America/Lima", "0001-01-01"),
];

/// Any of them can be compared with any other.
const MOMENTS: &str = "
    at
    local
    day
    at::date
    local::date
    at::timestamp
    local::timestamptz
    day::timestamptz
    at AT TIME ZONE '$zone'
    local AT TIME ZONE '$zone'
    (at AT TIME ZONE 'Asia/Singapore')::date
    (local AT TIME ZONE 'UTC' AT TIME ZONE '$zone')::date
    at AT TIME ZONE interval '-3:30'
    date_trunc('hour', at)
    date_trunc('day', at)
    date_trunc('day', at, 'Pacific/Apia')
    date_trunc('week', local)
    date_trunc('month', day)
    date_trunc('year', at)::date
    date_bin('7 hours', at, '2001-01-01')
    at + interval '1 day'
    at - interval '1 month 1 day 1 hour'
    interval '1 month' + local
    day - interval '90 minutes'
    at::date + 1
    day - 30";

const FIELDS: &str = "
    extract(year FROM at)
    extract(isoyear FROM day)
    extract(year FROM local)::int
    extract(epoch FROM at)
    date_part('year', at AT TIME ZONE '$zone')
    date_part('epoch', local)
    to_char(at, 'YYYY-MM-DD')
    to_char(day, 'yyyymm')
    to_char(at, 'Yyyy')
    date '2020-01-01' - at::date
    timestamptz '2020-01-01' - at";

/// `$a` and `$b` are values that `$x` may have.
const TESTS: &str = "
    $x = $a
    $x < $a
    $x <= $a
    $a < $x
    $x >= $a
    $x BETWEEN SYMMETRIC $a AND $b
    $x NOT BETWEEN $a AND $b
    $x IN ($a, $b, $a, $b, $a)
    $x = $a OR $x > $b AND id % 2 = 0
    $x = $a OR id % 7 = 0
    $x = (SELECT max(v) FROM (VALUES ($a)) one (v))
    $x >= (SELECT max(v) FROM (VALUES ($a)) one (v))
    $x < (SELECT max(v) FROM (VALUES ($a)) one (v))";

const ONE_DAY: &str = "
    at::date = '2025-03-30'
    date(at) = '2025-03-30'
    at::date BETWEEN '2025-03-30' AND '2025-03-30'
    at::date > '2025-03-29' AND at::date < '2025-03-31'
    at::date IN ('2025-03-30', '2020-01-01', '2020-01-02', '2020-01-03', '2030-01-01')
    at::date = ANY ('{2025-03-30, 2020-01-01}')
    at::date = current_date - (current_date - '2025-03-30')
    date_trunc('day', at) = date_trunc('day', now() - (now() - '2025-03-30 12:00'))
    date_trunc('hour', local) = '2025-03-30 12:00'
    (at AT TIME ZONE 'Asia/Singapore')::date = '2025-03-30'
    at AT TIME ZONE 'America/Lima' BETWEEN '2025-03-30' AND '2025-03-31'
    local::date = '2025-03-30'
    local >= timestamptz '2025-03-30' AND local < timestamptz '2025-03-31'
    day > timestamptz '2025-03-29 12:00' AND day < timestamp '2025-03-30 12:00'
    day + 1 = '2025-03-31'
    extract(day FROM at) = 30 AND extract(month FROM at) = 3 AND extract(year FROM at) = 2025
    date_part('year', day) = 2025 AND date_part('doy', day) = 89
    extract(epoch FROM at) BETWEEN 1743292800 AND 1743379200
    to_char(at, 'YYYY-MM-DD') = '2025-03-30'
    at >= (SELECT max(at) - interval '1 day' FROM latest)
    at::date = (SELECT max(at)::date FROM latest)
    day > (SELECT at::date - 1 FROM latest)";

fn lines(text: &str) -> Vec<&str> {
    text.trim().lines().map(str::trim).collect()
}

/// Its values, or its error's code.
async fn answer(client: &Client, query: &str) -> Result<Vec<String>, String> {
    let messages = client.simple_query(query).await;
    let messages = messages.map_err(|it| it.code().expect("an answer").code().to_owned())?;
    let values = messages.iter().filter_map(|message| match message {
        SimpleQueryMessage::Row(row) => {
            Some((0..row.len()).map(|at| row.get(at).unwrap_or("NULL").to_owned()))
        }
        _ => None,
    });
    Ok(values.flatten().collect())
}

fn row_groups_in(plan: &str) -> usize {
    let count = |it: &str| it.split(|c: char| !c.is_ascii_digit()).next()?.parse::<usize>().ok();
    plan.split("row_groups_read=").skip(1).filter_map(count).sum()
}

async fn row_groups_read(client: &Client, query: &str) -> usize {
    row_groups_in(&answer(client, &format!("EXPLAIN ANALYZE {query}")).await.unwrap().join("\n"))
}

/// Clients of the row store and of the query node, once that reads a table's rows from so many row groups.
async fn clients(cluster: &Cluster, table: &str, row_groups: usize) -> [Client; 2] {
    cluster.checkpoint().await;
    let both = [cluster.connect().await, cluster.connect_olap().await];
    both[1].batch_execute("SET tidemark.keep_totals = off").await.unwrap();
    testkit::wait_until("the query node to read the cut", async || {
        row_groups_read(&both[1], &format!("SELECT sum(id) FROM {table}")).await >= row_groups
    })
    .await;
    both
}

async fn set_zone(clients: &[Client; 2], zone: &str) {
    for client in clients {
        client.batch_execute(&format!("SET TimeZone = '{zone}'")).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn generated_filters_at_odd_times_find_postgresqls_rows() {
    let cluster = Cluster::start_engine_alone(&[]).await;
    let anchors = EDGES.map(|(_, at)| format!("'{at}'")).join(", ");
    let setup = format!(
        "SET TimeZone = 'UTC';
        CREATE TABLE edge (id serial, anchor int, step int, at timestamptz, local timestamp, day date);
        INSERT INTO edge (anchor, step, at, local, day)
        SELECT anchor, step, at, at, at
        FROM unnest(ARRAY[{anchors}]::timestamptz[]) WITH ORDINALITY a (start, anchor),
            generate_series(-100, 100) step, generate_series(-1, 0) micros,
            LATERAL (SELECT start + step * interval '30 min' + micros * interval '1 us') m (at);
        INSERT INTO edge (at, local, day) SELECT at, at, at
        FROM unnest('{{NULL, 0044-03-15 BC, 2011-12-30 BC, 12011-12-30}}'::timestamptz[]) at;
        CREATE TABLE endless AS TABLE edge;
        INSERT INTO endless (id, at, local, day) SELECT -7, at, at, at
        FROM unnest('{{infinity, -infinity}}'::timestamptz[]) at;
        CREATE TABLE brink AS TABLE edge;
        INSERT INTO brink (id, at, local, day)
        VALUES (-7, '294276-12-31 23:00', '294276-12-31 23:00', '5874897-12-31')"
    );
    cluster.psql(&setup).await;
    let both = clients(&cluster, "brink", 1).await;
    let [rows, columns] = &both;
    let (moments, fields, tests) = (lines(MOMENTS), lines(FIELDS), lines(TESTS));
    let (mut differences, mut with_rows) = (vec![], 0);
    for ((zone, _), anchor) in EDGES.into_iter().zip(1..) {
        set_zone(&both, zone).await;
        let mut filters = vec![];
        for (subject, round) in moments.iter().chain(&fields).flat_map(|it| [(it, 0), (it, 1)]) {
            let draw = |what: &str, count: usize| {
                let mut hasher = DefaultHasher::new();
                (zone, subject, round, what).hash(&mut hasher);
                hasher.finish() as usize % count
            };
            let is_mixed = round == 1 && moments.contains(subject);
            let source = if is_mixed { moments[draw("source", moments.len())] } else { subject };
            let values = format!(
                "SELECT format('%L::%s', {source}, pg_typeof({source})) FROM edge
                WHERE anchor = {anchor} AND abs(step) <= {} ORDER BY md5(id || '{}') LIMIT 2",
                [2, 50][draw("reach", 2)],
                draw("rows", 1000)
            );
            let values = answer(rows, &values.replace("$zone", zone)).await.unwrap();
            let test = tests[draw("test", tests.len())].replace("$x", &format!("({subject})"));
            let test = test.replace("$a", &values[0]).replace("$b", &values[1]);
            // PostgreSQL need not compute what an `OR` or a subquery decides, so only one plain test may fail.
            let tables = ["edge", "endless", "brink"];
            let is_alone = !test.contains(" OR ") && !test.contains("SELECT");
            let table = tables[if is_alone { draw("table", 3) } else { 0 }];
            filters.push(format!("{table} WHERE {}", test.replace("$zone", zone)));
        }
        let days = format!(
            "SELECT DISTINCT format('endless WHERE extract(day FROM at) = %s AND date_part(''month'', at) >= %s
                AND extract(year FROM at) = %s', extract(day FROM at), extract(month FROM at), extract(year FROM at))
            FROM edge WHERE anchor = {anchor}"
        );
        filters.extend(answer(rows, &days).await.unwrap());
        for filter in filters {
            let query = format!("SELECT count(*), sum(id) FROM {filter}");
            let (expected, found) = tokio::join!(answer(rows, &query), answer(columns, &query));
            with_rows += usize::from(expected.as_ref().is_ok_and(|it| it[0] != "0"));
            if found != expected {
                differences.push(format!("in {zone}, {filter}: {found:?}, not {expected:?}"));
            }
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
    assert!(with_rows > 700, "only {with_rows} filters found rows");
}

#[tokio::test(flavor = "multi_thread")]
async fn one_day_of_180_reads_under_2_percent_of_the_row_groups() {
    let cluster = Cluster::start_engine_alone(&[]).await;
    // Each partition is one row group.
    let setup = "
        SET TimeZone = 'UTC';
        CREATE TABLE parcel (id int, at timestamptz, local timestamp, day date) PARTITION BY RANGE (id);
        DO $$ BEGIN FOR n IN 0..179 LOOP
            EXECUTE format('CREATE TABLE parcel_%s PARTITION OF parcel FOR VALUES FROM (%s) TO (%s)', n, n * 24, n * 24 + 24);
        END LOOP; END $$;
        INSERT INTO parcel SELECT n, at, at, at
        FROM generate_series(0, 180 * 24 - 1) n, LATERAL (SELECT timestamptz '2025-01-01' + n * interval '1 hour') m (at);
        CREATE TABLE latest AS SELECT max(at) - interval '3 hours' AS at FROM parcel";
    cluster.psql(setup).await;
    let both = clients(&cluster, "parcel", 180).await;
    let [rows, columns] = &both;
    set_zone(&both, "Europe/Berlin").await;
    let mut excesses = vec![];
    for filter in lines(ONE_DAY) {
        let query = format!("SELECT count(*), sum(id) FROM parcel WHERE {filter}");
        assert_eq!(answer(columns, &query).await, answer(rows, &query).await, "{filter}");
        let read = row_groups_read(columns, &query).await - usize::from(filter.contains("latest"));
        excesses.extend((!(1..=3).contains(&read)).then(|| format!("{filter} reads {read}")));
    }
    assert!(excesses.is_empty(), "{}", excesses.join("\n"));

    let query = "EXPLAIN ANALYZE SELECT sum(id) FROM parcel WHERE at::date = $1::text::date";
    let plan = columns.query(query, &[&"2025-03-30"]).await.unwrap();
    assert_eq!(plan.iter().map(|line| row_groups_in(line.get(0))).sum::<usize>(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn extremes_read_the_row_groups_that_have_them() {
    let cluster = Cluster::start_engine_alone(&[]).await;
    let setup = "
        CREATE TABLE t AS SELECT n AS id, timestamptz '2025-01-01' + n * interval '1 s' AS at, NULL::date AS never
        FROM generate_series(1, 400000) n";
    cluster.psql(setup).await;
    let [rows, columns] = &clients(&cluster, "t", 4).await;
    cluster.hold_transcoder();
    let queries = [
        ("SELECT max(at) FROM t", 1),
        ("SELECT min(id) FROM t", 1),
        ("SELECT min(at), max(at) FROM t", 2),
        ("SELECT sum(id) FROM t WHERE at > (SELECT max(at) - interval '1 hour' FROM t)", 2),
    ];
    for (query, row_groups) in queries {
        assert_eq!(row_groups_read(columns, query).await, row_groups, "{query}");
    }
    let others = ["SELECT max(never), min(never) FROM t", "SELECT max(at) FROM t WHERE id < 9"];
    for change in [
        "SELECT",
        "DELETE FROM t WHERE id > 390000 OR id < 5",
        "INSERT INTO t VALUES (100, '2025-01-02'), (NULL, NULL)",
        "INSERT INTO t VALUES (-1, '2030-01-01'), (-2, '-infinity')",
        "DELETE FROM t",
    ] {
        cluster.psql(change).await;
        for query in queries.map(|it| it.0).iter().chain(&others) {
            assert_eq!(
                answer(columns, query).await,
                answer(rows, query).await,
                "{change}: {query}"
            );
        }
    }
}
