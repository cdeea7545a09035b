//! The transaction endpoint takes no `tidemark.*` setting that it would ignore.

use testkit::{Cluster, connect};

use crate::{answer, refusal};

#[tokio::test]
async fn a_position_or_a_misspelt_name_is_refused_by_the_primary() {
    let cluster = Cluster::start().await;
    let primary = connect(&cluster.url()).await;
    answer(&primary, "CREATE TABLE parcel AS SELECT generate_series(1, 10) AS n").await;
    let before = answer(&primary, "SELECT pg_current_wal_lsn()").await;
    answer(&primary, "DELETE FROM parcel WHERE n > 5").await;
    let function = "CREATE FUNCTION old() RETURNS int LANGUAGE plpgsql SET tidemark.read_at = '0/1' AS 'BEGIN RETURN 1; END'";
    for (statement, code) in [
        (&*format!("SET tidemark.read_at = '{before}'"), "0A000"),
        ("SELECT set_config('tidemark.read_at', '2020-01-01', true)", "0A000"),
        (&format!("{function}; SELECT old()"), "0A000"),
        ("SET tidemark.ofload = on", "42602"),
        ("ALTER ROLE postgres SET tidemark.timelimit = '1s'", "42602"),
        ("ALTER ROLE postgres SET tidemark.time_limit = 'soon'", "22023"),
        ("SET tidemark.time_limit = '1s'", "55P02"),
    ] {
        assert_eq!(refusal(&primary, statement).await, code, "{statement}");
    }
    let asking = format!("{}?options=-ctidemark.read_at%3D{before}", cluster.url());
    let error =
        tokio_postgres::connect(&asking, tokio_postgres::NoTls).await.map(drop).unwrap_err();
    assert_eq!(error.code().map(|it| it.code()), Some("0A000"), "{error:?}");

    answer(&primary, "SET tidemark.read_at = latest; SET tidemark.max_wait = '1min'").await;
    answer(&primary, &format!("ALTER ROLE postgres SET tidemark.read_at = '{before}'")).await;
    assert_eq!(cluster.olap("SELECT count(*) FROM parcel").await, "10");
    assert_eq!(answer(&connect(&cluster.url()).await, "SHOW tidemark.read_at").await, "latest");
}
