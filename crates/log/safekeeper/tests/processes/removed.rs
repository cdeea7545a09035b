//! Members that have been removed, and that a client's configuration still lists.

use logclient::protocol::member_id;
use logclient::{Change, Directory, committed_position};
use testkit::patiently;
use tokio::time::timeout;

use crate::group::Group;
use crate::lost_memory::assert_nobody_is_elected;

#[tokio::test]
async fn removed_members_make_no_majority_though_one_never_heard_of_it() {
    let mut group = Group::start(5).await;
    let mut writer = group.lead().await;
    group.kill(0);
    let remove = (0..3).map(|member| member_id(&group.member(member).name)).collect();
    let (change, directory) =
        (Change { add: Vec::new(), remove }, Directory::of(&group.config.cluster));
    patiently("the change", change.make(&directory, |_| {})).await.unwrap();
    writer.commit(100, 1000).await;
    let written = writer.written();
    drop((writer, directory));

    group.kill(3);
    group.kill(4);
    group.run(0);
    let cluster = &group.config.cluster;
    let asked = timeout(cluster.lease * 4, committed_position(cluster));
    let (latest, ()) = tokio::join!(asked, assert_nobody_is_elected(&group));
    assert!(latest.is_err(), "removed members have answered {latest:?}");

    (0..3).for_each(|member| group.kill(member));
    group.run(3);
    group.run(4);
    let _leader = group.lead().await;
    group.assert_all_have(&written).await;
}
