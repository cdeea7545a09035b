//! The bucket has a table's values once.

use serde_json::Value;
use testkit::Cluster;

use crate::support::*;

#[tokio::test(flavor = "multi_thread")]
async fn little_but_parquet_is_left_of_a_table_that_does_not_compress() {
    let cluster = Cluster::start_with(&["--retention", "1s", "--shards", "2"]).await;
    cluster.psql(&noise("t", 70_000)).await;
    cluster.psql("UPDATE t SET version = 1 WHERE id % 10 = 0; VACUUM t").await;
    cluster.compact().await;
    let heap: u64 = cluster.psql("SELECT pg_relation_size('t')").await.parse().unwrap();

    // Taken from the files, so that `usage` is checked too. Pages of the table would be `images`.
    let objects = walk(&bucket(&cluster).await);
    let bytes_of = |is_wanted: &dyn Fn(&str) -> bool| -> u64 {
        let wanted = objects.iter().filter(|(path, _)| is_wanted(&path.to_string_lossy()));
        wanted.map(|(_, bytes)| bytes).sum()
    };
    let parquet = bytes_of(&|path| path.ends_with(".parquet"));
    let rest = bytes_of(&|_| true) - parquet;
    assert!(parquet > 70_000 * 900 && parquet < heap, "{parquet} of Parquet for {heap}");
    assert!(rest < heap * 15 / 100, "{rest} beside the Parquet, index and catalogs included");

    let usage: Value = serde_json::from_str(&cluster.tidemark(&["usage", "--json"]).await).unwrap();
    assert_eq!(usage["bucket"]["parquet"]["newest"], parquet, "{usage}");
    assert_eq!(usage["bucket"]["skeletons"]["newest"], bytes_of(&|it| it.ends_with(".skeleton")));
    assert_eq!(usage["postgres"]["parquet"], heap);
    assert!(cluster.tidemark(&["usage"]).await.contains("of PostgreSQL's size"));
}
