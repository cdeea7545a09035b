//! Messages that are out of place cost only their own session an error.

use testkit::Cluster;

use crate::log_in;
use crate::raw::{encode, message};

#[tokio::test]
async fn a_misplaced_message_gets_an_error() {
    let cluster = Cluster::start_with(&["--query-nodes", "0"]).await;
    let (leader, bystander) = (cluster.leader().await, cluster.connect().await);
    bystander.batch_execute("BEGIN; SELECT").await.unwrap();
    for (queries, portal) in [
        (&["BEGIN", "MOVE ALL missing"][..], ""),
        (&["BEGIN", "SAVEPOINT s", "MOVE ALL missing"], ""),
        (&["BEGIN", "wrong", "ROLLBACK TO missing"], ""),
        (&["BEGIN", "SELECT 1 / n FROM generate_series(0, 0) n"], ""),
        (
            &["PREPARE p AS SELECT $1 / n FROM generate_series(0, 0) n", "BEGIN", "EXECUTE p(1)"],
            "<unnamed portal 1>",
        ),
    ] {
        for words in [1, 2, 3, 5, 10, 50, 300] {
            let mut session = log_in(&cluster, &leader.name).await;
            for query in queries {
                session.query(query).await;
            }
            let other = encode(&format!("P a ROLLBACK TO s --{}", " word".repeat(words)));
            let misplaced = message(b'E', format!("{portal}\0\0\0\0\0").as_bytes());
            session.send(&[other, misplaced, encode("S")].concat()).await;
            let said = session.until(b'Z', 1).await;
            assert!(said.iter().any(|it| it.contains("25P02")), "{queries:?}, {words}: {said:?}");
            assert_eq!(session.query("ROLLBACK").await.last().unwrap(), "Z I");
        }
    }
    bystander.batch_execute("COMMIT").await.unwrap();
}
