//! What `EXPLAIN` tells of a query.

use serde_json::Value;
use testkit::Cluster;
use tokio_postgres::types::Type;

use crate::{answer, refusal};

const QUERY: &str = "
    WITH big AS (SELECT client_id, price FROM parcel WHERE sent_at >= '2026-01-01 00:00+00' AND due < '2026-06-01' LIMIT 999)
    SELECT name, sum(a.price) FROM big a JOIN client ON id = a.client_id JOIN big b USING (client_id) WHERE name <> '#0' GROUP BY name";

fn scans(plan: &Value) -> Vec<&Value> {
    let inputs = plan["Plans"].as_array().into_iter().flatten().flat_map(scans);
    plan.get("Relation Name").map(|_| plan).into_iter().chain(inputs).collect()
}

#[tokio::test]
async fn explain_names_tables_and_columns_and_times_scans_in_text_and_json() {
    let cluster = Cluster::start_engine_alone(&[]).await;
    let tables = "
        CREATE TABLE client AS SELECT n id, 'client ' || n AS name FROM generate_series(1, 500) n;
        CREATE TABLE parcel AS SELECT n client_id, n price, timestamptz '2026-02-01' sent_at, date '2026-03-01' due FROM generate_series(1, 500) n;
        CREATE VIEW guarded WITH (security_barrier) AS SELECT * FROM client WHERE id < 9";
    cluster.psql(tables).await;
    let analyst = cluster.connect_olap().await;

    let text = answer(&analyst, &format!("EXPLAIN {QUERY}")).await;
    for part in [
        "ScanExec: table=client, columns=[id, name], filter=name != #0,",
        "ScanExec: table=parcel,",
        "filter=sent_at >= '2026-01-01 00:00:00+00', filter=due < '2026-06-01'",
        "by=[client.name]",
        "InitPlan",
        "client.id",
        "parcel.client_id",
    ] {
        assert!(text.contains(part), "{part} is not in {text}");
    }
    assert!(!text.contains('@') && !text.contains("metrics"), "{text}");
    let text = answer(&analyst, &format!("EXPLAIN ANALYZE {QUERY}")).await;
    assert_eq!(text.matches("elapsed_wait=").count(), 2, "{text}");

    let analyzed = format!("EXPLAIN (ANALYZE, FORMAT JSON) {QUERY}");
    assert_eq!(*analyst.prepare(&analyzed).await.unwrap().columns()[0].type_(), Type::JSON);
    let json: Value = serde_json::from_str(&answer(&analyst, &analyzed).await).unwrap();
    assert!(json[0]["Execution Time"].is_f64() && json[0]["Position"].is_string(), "{json}");
    let all = scans(&json[0]["Plan"]);
    assert_eq!(Vec::from_iter(all.iter().map(|it| &it["Relation Name"])), ["client", "parcel"]);
    for scan in all {
        assert_eq!(scan["Actual Rows"], 500, "{scan}");
        assert!(scan["Metrics"]["elapsed_compute"].as_f64() > Some(0.0), "{scan}");
    }

    let hidden = answer(&analyst, "EXPLAIN (ANALYZE, FORMAT JSON) TABLE guarded").await;
    let tells = ["Rows", "Files", "Detail", "Metrics"].iter().any(|it| hidden.contains(it));
    assert!(hidden.contains("ScanExec") && !tells, "{hidden}");
    assert_eq!(refusal(&analyst, "EXPLAIN (FORMAT XML) TABLE client").await, "0A000");
}
