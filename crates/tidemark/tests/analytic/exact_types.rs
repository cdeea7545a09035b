//! Every built-in type that the engine or `tidemark.offload` takes comes back exactly.

use std::collections::BTreeMap;

use testkit::{Cluster, connect};
use tokio_postgres::Client;

use crate::{answer, attempt, query_metric};

/// Values that a printed or a sent form could lose something of, between bars.
const SAMPLES: &str = r#"
bit 1|0
bool t|f
box (1e-320,-0),(NaN,Infinity)|(0.1,0.2),(3,4)
bpchar a  | ü|
bytea \x00ff5c|
char a|\377|
cid 0|4294967295
cidr 10.1.0.0/16|::ffff:1.2.3.0/120|1.2.3.4/32
circle <(-0,0.1),1e300>
date infinity|4713-01-01 BC|5874897-12-31
datemultirange {}|{(,2000-01-01),[2001-01-01,infinity]}
daterange empty|(,)|[-infinity,2000-01-01]
float4 -0|NaN|-NaN|1e-45|-Infinity|0.1
float8 -0|NaN|-NaN|5e-324|Infinity|0.1
inet 1.2.3.4|1.2.3.4/8|::1/64
int2 -32768|32767
int4 -2147483648|2147483647
int4multirange {}|{[1,2),[5,)}
int4range empty|(,3]
int8 -9223372036854775808|9223372036854775807
int8multirange {}|{(,2),[5,9)}
int8range empty|(3,)
interval 1 mon -30 days|24:00:00|-178000000 years 0.000001 s
json  1.50 | true| "a" |{"a": 1,  "a": [1e2, "\u00fc"]}|null
jsonb 1.50|{"b": -0.0, "aa": [1e2, "\u00fc", {}]}|null
line {-0,1,0.1}
lseg [(-0,0.1),(NaN,4)]
macaddr 08:00:2b:01:02:03
macaddr8 08:00:2b:01:02:03:04:05
money -92233720368547758.08|0.01
name a |ü|
numeric NaN|-Infinity|1.500|0.000|1e100|-1e-100
nummultirange {}|{[1.50,2.000),(3,NaN]}
numrange empty|[1.50,1.500]
oid 0|4294967295
path [(0.1,-0)]|((1,2),(3,NaN))
pg_lsn FFFFFFFF/0|0/1
point (-0,NaN)|(0.1,1e-320)
polygon ((0.1,0),(1,1),(-2,3))
refcursor a b
text  a"\, |ü|NULL|
tid (4294967295,65535)|(0,0)
time 24:00:00|00:00:00.000001
timestamp infinity|4713-01-01 00:00:00.000001 BC|294276-12-31 23:59:59.999999
timestamptz -infinity|1800-01-01 00:00+00|294276-12-31 23:59:59.999999+00
timetz 24:00:00-15:59|12:00:00.000001+05:30:15
tsmultirange {}|{[2000-01-01,infinity]}
tsrange empty|(-infinity,2000-01-01 00:00:00.5]
tstzmultirange {}|{(,1800-01-01 00:00+00]}
tstzrange empty|[2000-01-01 00:00+03,)
tsvector a:1A,16383 'it''s' 'a\\b' ü:3|
uuid a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11
varbit 101000001|
varchar a  |ü|
xid 0|4294967295
xid8 0|18446744073709551615
xml <?xml version="1.0" encoding="UTF-8"?><a/>|<?xml version="1.1" standalone="yes"?><a/>|a<b/>c
"#;

/// All that a column can have, but for arrays and the catalogs' rows.
const TYPES: &str = "SELECT typname FROM pg_type t WHERE typnamespace = 'pg_catalog'::regnamespace AND typtype IN ('b', 'r', 'm')
    AND NOT EXISTS (SELECT FROM pg_type WHERE typarray = t.oid) AND typarray <> 0";

const USES: [&str; 12] = [
    "v",
    "v::text",
    "v::varchar",
    "v::name",
    "v || ''::text",
    "quote_nullable(v)",
    "concat(v)",
    "to_json(v)",
    "ARRAY[v, v]",
    "ARRAY[v, v]::text[]",
    "array_agg(v) OVER (ORDER BY n)",
    "ROW(v, n)::text",
];

/// Gives whether a query node has computed the copy.
async fn is_offloaded_exactly(cluster: &Cluster, primary: &Client, query: &str) -> bool {
    let before = query_metric(cluster, "rows_sent_total").await;
    answer(primary, &format!("CREATE TABLE here AS {query}; SET tidemark.offload = on")).await;
    answer(primary, &format!("CREATE TABLE there AS {query}; RESET tidemark.offload")).await;
    let differing = "SELECT here, there FROM here FULL JOIN there USING (n) WHERE (here.*::record *= there.*::record) IS NOT TRUE";
    assert_eq!(answer(primary, differing).await, "", "{query}");
    answer(primary, "DROP TABLE here, there").await;
    query_metric(cluster, "rows_sent_total").await > before
}

async fn come_back_exactly(cluster: Cluster) {
    let samples = BTreeMap::from_iter(SAMPLES.lines().filter_map(|it| it.split_once(' ')));
    let (primary, engine) = (connect(&cluster.url()).await, connect(&cluster.olap_url()).await);
    answer(&engine, "SET tidemark.fallback = off; SET tidemark.max_wait = '2min'").await;
    answer(&primary, "ALTER DATABASE postgres SET tidemark.max_wait = '2min'").await;
    let (mut answered, mut offloaded) = (0, 0);
    for ty in answer(&primary, TYPES).await.lines() {
        let values = samples.get(ty).into_iter().flat_map(|it| it.split('|'));
        let values = values.enumerate().map(|(n, it)| format!(", ({n}, $${it}$$)"));
        let table = format!("of_{ty}");
        let create = format!(
            "CREATE TABLE {table} (n int, v pg_catalog.\"{ty}\"); INSERT INTO {table} VALUES (-1, NULL){}",
            String::from_iter(values)
        );
        answer(&primary, &create).await;
        for query in USES.map(|it| format!("SELECT {it} FROM {table} ORDER BY n")) {
            let ours = attempt(&engine, &query).await.map_err(|(code, _)| code);
            if !ours.as_ref().is_err_and(|code| code == "0A000") {
                assert_eq!(ours, attempt(&primary, &query).await.map_err(|it| it.0), "{query}");
                assert!(ours.is_err() || samples.contains_key(ty), "{ty} has no samples: {query}");
                answered += 1;
            }
        }
        for query in ["v", "ARRAY[v, v]"].map(|it| format!("SELECT n, {it} AS v FROM {table}")) {
            if is_offloaded_exactly(&cluster, &primary, &query).await {
                assert!(samples.contains_key(ty), "{ty} has no samples");
                offloaded += 1;
            }
        }
    }
    assert!(answered > 500 && offloaded > 90, "{answered} answered, {offloaded} offloaded");
}

#[tokio::test]
async fn every_type_comes_back_exactly() {
    come_back_exactly(Cluster::start().await).await;
}

#[tokio::test]
async fn every_type_comes_back_exactly_on_postgresql_18() {
    come_back_exactly(Cluster::start_with(&["--postgres", "18"]).await).await;
}
