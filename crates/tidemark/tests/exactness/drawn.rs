//! Values that nobody wrote down: those that PostgreSQL's functions, casts, modifiers and triggers
//! make, and that its binary input lets in. Each is the same in the tail, a cut, a merged file and an
//! image, and its page is rebuilt from that image.

use bytes::BytesMut;
use futures::future::join_all;
use node::Role;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use testkit::Cluster;
use tokio_postgres::Client;
use tokio_postgres::types::{IsNull, ToSql, Type, to_sql_checked};

use crate::contents::{Contents, Rows};
use crate::scale;

/// One more than make a merge.
const PARTS: usize = 9;

/// A parameter's binary form, whatever its type.
#[derive(Debug)]
struct Binary(Vec<u8>);

impl ToSql for Binary {
    fn to_sql(
        &self,
        _: &Type,
        out: &mut BytesMut,
    ) -> Result<IsNull, Box<dyn std::error::Error + Sync + Send>> {
        out.extend_from_slice(&self.0);
        Ok(IsNull::No)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    to_sql_checked!();
}

fn mutated(mut bytes: Vec<u8>, random: &mut StdRng) -> Binary {
    for _ in 0..random.random_range(1..3) {
        let at = random.random_range(0..bytes.len().max(1));
        let (any, width) = (random.random(), *[1, 1, 1, 2, 4, 8].choose(random).unwrap());
        let byte = *[0, 1, 0x7F, 0x80, 0xFF, any, any].choose(random).unwrap();
        bytes.iter_mut().skip(at).take(width).for_each(|it| *it = byte);
    }
    Binary(bytes)
}

/// Changes some bytes of the pools' values as they are sent, and keeps what PostgreSQL takes back.
async fn try_binary_input(client: &Client, tries: usize, random: &mut StdRng) {
    for pool in
        client.query("SELECT name, format_type(type, -1) FROM draw.pools", &[]).await.unwrap()
    {
        let (pool, ty): (&str, &str) = (pool.get(0), pool.get(1));
        // A row's binary form has 12 bytes before its one field's.
        let sent = format!("SELECT substr(record_send(ROW(v)), 13) FROM draw.{pool} ORDER BY n");
        let sent = client.query(&sent, &[]).await.unwrap();
        let insert = format!(
            "INSERT INTO draw.{pool} (v, hash) SELECT v, md5(record_send(ROW(v))) FROM (SELECT $1::{ty}) _ (v)
             WHERE length(convert_to(ROW(v)::text, 'UTF8')) < 3000 ON CONFLICT DO NOTHING"
        );
        let insert = client.prepare(&insert).await.unwrap();
        let draw = |_| Some(mutated(sent.choose(random)?.get(0), random));
        let inputs: Vec<_> = (0..tries).filter_map(draw).collect();
        client.batch_execute("BEGIN; SAVEPOINT try").await.unwrap();
        // Requests go out in the order in which they are first polled.
        let attempt = async |input: &Binary| {
            let keep = client.batch_execute("RELEASE try; SAVEPOINT try");
            let (input, undo) =
                ([input as &(dyn ToSql + Sync)], client.batch_execute("ROLLBACK TO try"));
            futures::join!(client.execute(&insert, &input), keep, undo).2.unwrap();
        };
        for some in inputs.chunks(16) {
            join_all(some.iter().map(attempt)).await;
        }
        client.batch_execute("COMMIT").await.unwrap();
    }
}

async fn draw(cluster: &Cluster, seed: u64) {
    cluster.psql(include_str!("values.sql")).await;
    cluster.psql(include_str!("drawn.sql")).await;
    let (client, random) = (cluster.connect().await, &mut StdRng::seed_from_u64(seed));
    let begin = format!("SELECT setseed({}); SET jit = off", random.random::<f64>());
    client.batch_execute(&begin).await.unwrap();
    try_binary_input(&client, 25 * scale(), random).await;

    let functions = client.query("SELECT oid FROM draw.functions ORDER BY oid", &[]).await.unwrap();
    assert!(functions.len() > 800, "only {} functions", functions.len());
    client.batch_execute("SET statement_timeout = '1s'").await.unwrap();
    for _ in 0..scale() {
        let call = |oid: u32| format!("CALL draw.try_function({oid}, 8)");
        let calls: Vec<_> = functions.iter().map(|row| call(row.get(0))).collect();
        join_all(calls.iter().map(|call| client.batch_execute(call))).await;
    }
    let finish = "RESET statement_timeout; CALL draw.try_casts(4); CALL draw.lay_out()";
    client.batch_execute(finish).await.unwrap();
}

/// Whole values, and the parts that are taken out of their text.
async fn compare(cluster: &Cluster, stage: &str) {
    println!("comparing {stage}");
    let (rows, columns) = (cluster.connect().await, cluster.connect_olap().await);
    let (expected, at) = (Contents::of_database(&rows).await, cluster.position().await);
    expected.read_again(&columns, at).await.assert_same_as(&expected, at);
    for (table, Rows { columns: names, .. }) in &expected.0 {
        // The endpoint refuses to take apart a composite with a `name`, for its collation.
        if names.iter().any(|name| name == "deep")
            && table.name != format!("drawn_{}", Type::NAME.oid())
        {
            let query = format!(
                "SELECT (r).v, ((deep).r).v, (deep).vs, array_dims((deep).vs), array_dims(made) FROM {}",
                table.quoted()
            );
            let (found, expected) =
                tokio::join!(Rows::query(&columns, &query), Rows::query(&rows, &query));
            let differences = found.expect(&query).differences(&expected.unwrap());
            assert!(differences.len() == 1, "{query}: {}", differences.join("\n"));
        }
    }
}

/// Afterwards these nodes have only the bucket and the log to go by.
async fn forget(cluster: &Cluster, role: Role) {
    let names: Vec<_> = cluster.config().with_role(role).map(|it| it.name.clone()).collect();
    for name in &names {
        cluster.wipe(name).await;
    }
    for name in &names {
        cluster.start_node(name).await;
    }
    cluster.wait_until_whole().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn values_that_postgresql_makes_never_change() {
    let seed = if scale() == 1 { 14 } else { rand::random() };
    println!("seed {seed}");
    let cluster = Cluster::start_engine_alone(&["--cut-interval", "1h"]).await;
    draw(&cluster, seed).await;
    for part in 0..PARTS {
        cluster.psql(&format!("CALL draw.deal({part}, {PARTS})")).await;
        if part == 0 {
            compare(&cluster, "the tail").await;
        }
        cluster.checkpoint().await;
    }
    let pageservers = cluster.config();
    let mut merged = 0.0;
    for member in pageservers.with_role(Role::Pageserver) {
        merged += cluster.metric(&member.name, "tidemark_lake_merged_files_total").await;
    }
    assert!(merged > 400.0, "only {merged} files were merged");
    forget(&cluster, Role::Query).await;
    compare(&cluster, "merged files, and those of a cut").await;

    cluster.psql("CALL draw.alter_all()").await;
    compare(&cluster, "after changes of the types").await;

    // This fails if an image's rows, which come straight from the pages, differ from the lake's.
    cluster.compact().await;
    let at = cluster.position().await;
    let before = Contents::of_database(&cluster.connect().await).await;
    forget(&cluster, Role::Pageserver).await;
    forget(&cluster, Role::Query).await;
    compare(&cluster, "images").await;
    // A checkpoint goes on without a table that cannot be written.
    for member in pageservers.with_role(Role::Pageserver) {
        let log = cluster.log(&member.name);
        assert_eq!(log.lines().find(|line| line.contains("held back")), None);
    }
    let rebuilt = cluster.rows_at(at).await;
    before.read_again(&testkit::connect(&rebuilt.url).await, at).await.assert_same_as(&before, at);
}
