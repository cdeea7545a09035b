//! What a safekeeper does with bytes that it should not have been sent.

use base::{ClusterId, Lsn};
use bytes::Bytes;
use logclient::protocol::{Call, Committed, LogCall, PROTOCOL};
use testkit::patiently;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use wire::{Credentials, Error, Protocol, Secret};

use crate::group::Group;

#[tokio::test]
async fn strangers_and_bad_frames_are_turned_away_with_the_reason() {
    let group = Group::start(3).await;
    let mut writer = group.lead().await;
    writer.commit(10, 100).await;
    let (address, ours) = (&group.member(0).address, group.config.cluster.credentials());

    let other_cluster = Credentials { cluster: ClusterId(1), ..ours.clone() };
    let refused = wire::connect(address, &other_cluster, PROTOCOL).await.err();
    assert!(matches!(refused, Some(Error::OtherCluster { .. })));
    group.wait_for_log(0, "the peer belongs to another cluster").await;

    let impostor = Credentials { secret: Secret::generate(), ..ours.clone() };
    assert!(wire::connect(address, &impostor, PROTOCOL).await.is_err());
    group.wait_for_log(0, "does not know the cluster's secret").await;

    assert!(wire::connect(address, &ours, Protocol { version: 999, ..PROTOCOL }).await.is_err());
    group.wait_for_log(0, "the peer speaks safekeeper version 999").await;

    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(b"\x04\0\0\0\0\0\0\0junk").await.unwrap();
    patiently("it hangs up", stream.read_to_end(&mut Vec::new())).await.ok();
    group.wait_for_log(0, "malformed frame: its checksum is wrong").await;

    let (mut sender, mut receiver) = wire::connect(address, &ours, PROTOCOL).await.unwrap();
    sender.send(&(99u8, "no such call")).await.unwrap();
    assert!(patiently("it hangs up", receiver.receive::<()>()).await.is_err());
    group.wait_for_log(0, "ended: the peer sent a malformed frame").await;

    let unbounded = Protocol { frame_bytes_max: usize::MAX, ..PROTOCOL };
    let (mut sender, _receiver) = wire::connect(address, &ours, unbounded).await.unwrap();
    sender.send(&Bytes::from(vec![0; PROTOCOL.frame_bytes_max + 1])).await.ok();
    group.wait_for_log(0, "is over the limit").await;

    writer.commit(10, 100).await;
    group.assert_all_have(&writer.written()).await;
}

#[tokio::test]
async fn a_read_from_inside_a_record_gets_nothing_and_harms_nothing() {
    let group = Group::start(3).await;
    let mut writer = group.lead().await;
    writer.commit(10, 10_000).await;
    group.wait_until_all_are_level().await;
    let start = writer.written().start;
    let mut link = group.link(0);
    let page_start = Lsn(start.0.next_multiple_of(8192));
    for from in [start + 1, start + 8, page_start, page_start + 3, Lsn(page_start.0 - 1), Lsn::MAX]
    {
        let answer = link.call(&Call::Log(LogCall::Read { from }), testkit::PATIENCE).await;
        assert!(matches!(answer, Ok(Committed::Nothing)), "{from}: {answer:?}");
    }
    group.assert_all_have(&writer.written()).await;
    assert!(!group.log(0).contains("damaged"));
}

#[tokio::test]
async fn a_record_with_a_wrong_checksum_is_never_acknowledged() {
    let group = Group::start(3).await;
    let mut writer = group.lead().await;
    writer.commit(10, 100).await;
    let written = writer.written();
    let mut record = writer.encoder.noop(&[7; 100]);
    record[60] ^= 1;
    writer.leader.append(record.into());
    for member in 0..3 {
        group.wait_for_log(member, "a record's checksum is wrong").await;
    }
    assert_eq!(writer.committed(), written.end());
    drop(writer);

    let mut successor = group.lead().await;
    successor.commit(10, 100).await;
    group.assert_all_have(&written).await;
}
