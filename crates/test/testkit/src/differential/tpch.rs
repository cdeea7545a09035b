//! TPC-H's tables and its 22 queries.

use std::fmt::Display;
use std::time::Instant;

use bytes::Bytes;
use futures::SinkExt;
use tokio_postgres::Client;
use tpchgen::generators::*;

use super::{Answer, Endpoint, difference};

/// The specification's values for validation, but for query 18, where they find no row at this scale.
const PARAMETERS: [&str; 22] = [
    "90",
    "15,BRASS,EUROPE",
    "BUILDING,1995-03-15",
    "1993-07-01",
    "ASIA,1994-01-01",
    "1994-01-01,0.06,24",
    "FRANCE,GERMANY",
    "BRAZIL,AMERICA,ECONOMY ANODIZED STEEL",
    "green",
    "1993-10-01",
    "GERMANY,0.0001",
    "MAIL,SHIP,1994-01-01",
    "special,requests",
    "1995-09-01",
    "1996-01-01",
    "Brand#45,MEDIUM POLISHED,49,14,23,45,19,3,36,9",
    "Brand#23,MED BOX",
    "250",
    "Brand#12,Brand#23,Brand#34,1,10,20",
    "forest,1994-01-01,CANADA",
    "SAUDI ARABIA",
    "13,31,23,29,30,18,17",
];

/// Loads the tables at the scale `$TIDEMARK_TPCH_SCALE`, or a small one.
pub async fn load(client: &Client) {
    let scale =
        std::env::var("TIDEMARK_TPCH_SCALE").map_or(0.02, |scale| scale.parse().expect("a scale"));
    client.batch_execute(include_str!("tpch.sql")).await.unwrap();
    copy(client, "region", RegionGenerator::new(scale, 1, 1).iter()).await;
    copy(client, "nation", NationGenerator::new(scale, 1, 1).iter()).await;
    copy(client, "part", PartGenerator::new(scale, 1, 1).iter()).await;
    copy(client, "supplier", SupplierGenerator::new(scale, 1, 1).iter()).await;
    copy(client, "partsupp", PartSuppGenerator::new(scale, 1, 1).iter()).await;
    copy(client, "customer", CustomerGenerator::new(scale, 1, 1).iter()).await;
    copy(client, "orders", OrderGenerator::new(scale, 1, 1).iter()).await;
    copy(client, "lineitem", LineItemGenerator::new(scale, 1, 1).iter()).await;
    client.batch_execute("ANALYZE").await.unwrap();
}

async fn copy(client: &Client, table: &str, rows: impl Iterator<Item = impl Display>) {
    let statement = format!("COPY {table} FROM STDIN (DELIMITER '|')");
    let mut sink = Box::pin(client.copy_in(&statement).await.unwrap());
    for row in rows {
        sink.feed(Bytes::from(format!("{}\n", row.to_string().trim_end_matches('|'))))
            .await
            .unwrap();
    }
    sink.as_mut().finish().await.unwrap();
}

/// Updates and deletes rows of the large tables.
pub async fn change(client: &Client) {
    let changes = "UPDATE lineitem SET l_discount = 0.1 - l_discount, l_shipdate = l_shipdate + 9 WHERE l_orderkey % 7 = 1;
        DELETE FROM lineitem WHERE l_orderkey % 11 = 2 OR l_partkey % 31 = 0;
        DELETE FROM orders WHERE o_orderkey % 11 = 2;
        UPDATE customer SET c_acctbal = c_acctbal * 1.5 WHERE c_custkey % 5 = 0;
        UPDATE partsupp SET ps_availqty = ps_availqty / 2 WHERE ps_suppkey % 3 = 0";
    client.batch_execute(changes).await.unwrap();
}

fn query(number: usize) -> String {
    let mut sql = tpchgen::q_and_a::queries::query(number as i32).expect("there are 22").to_owned();
    let values: Vec<&str> = PARAMETERS[number - 1].split(',').collect();
    for (index, value) in values.iter().enumerate().rev() {
        sql = sql.replace(&format!(":{}", index + 1), value);
    }
    sql = sql.replace("day (3)", "day").replace("revenue:s", "revenue");
    match sql.split(';').collect::<Vec<_>>()[..] {
        [view, select, _drop, _] => {
            let (name, definition) = view.split_once(" as").expect("a view");
            format!("{} as ({definition}) {select}", name.replace("create view", "with"))
        }
        _ => sql,
    }
}

/// Gives the differences, and prints the times.
pub async fn compare(mut reference: &Client, ours: &mut impl Endpoint) -> Vec<String> {
    ours.catch_up(reference).await;
    let mut differences = vec![];
    for number in 1..=PARAMETERS.len() {
        let (sql, started) = (query(number), Instant::now());
        let expected = reference.ask(&sql).await;
        assert!(
            matches!(&expected, Answer::Rows { rows, .. } if !rows.is_empty()),
            "{sql}: {expected:?}"
        );
        let theirs = started.elapsed();
        let actual = ours.ask(&sql).await;
        println!(
            "query {number:2}: PostgreSQL {theirs:8.1?}, ours {:8.1?}",
            started.elapsed() - theirs
        );
        // These three have ties in their order.
        let sql =
            if [3, 10, 11].contains(&number) { sql } else { sql.replace("order by", "ORDER BY") };
        differences.extend(difference(&sql, &expected, &actual));
    }
    differences
}
