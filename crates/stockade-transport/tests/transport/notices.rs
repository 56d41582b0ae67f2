//! Packets outside the links.

use std::{
    net::UdpSocket,
    time::{Duration, Instant},
};

use stockade_transport::Limits;

use crate::group::{Group, create_config};

#[test]
fn dialer_whose_key_is_not_accepted_receives_the_reply_to_its_notice() {
    let mut group =
        Group::start((0..2).map(|index| create_config(index, &Limits::default())).collect(), None);
    group.replicas[1].transport.set_peers(&[]);
    group.replicas[0].transport.set_dial_notice(Some(b"query".into()));
    let mut has_reply = false;
    group.run_until(|group| {
        group.replicas[1].transport.answer_notices(|notice| (notice == b"query").then(|| b"reply".into()));
        group.replicas[0].transport.answer_notices(|notice| {
            has_reply |= notice == b"reply";
            None
        });
        has_reply
    });
    assert!(!group.has_link(0, 1));
}

#[test]
fn notices_of_a_stranger_are_rate_limited_and_get_no_larger_reply() {
    let started_at = Instant::now();
    let mut group = Group::start(vec![create_config(0, &Limits::default())], None);
    let stranger = UdpSocket::bind("127.0.0.1:0").unwrap();
    stranger.connect(group.replicas[0].transport.get_local_address()).unwrap();
    stranger.set_nonblocking(true).unwrap();
    let (mut handled_count, mut reply_count) = (0, 0);
    group.run_until(|group| {
        stranger.send(b"\x3f\xffquery").unwrap();
        group.replicas[0].transport.answer_notices(|notice| {
            handled_count += 1;
            Some(vec![0; notice.len() + handled_count % 2])
        });
        while let Ok(size_bytes) = stranger.recv(&mut [0; 100]) {
            assert_eq!(size_bytes, 7);
            reply_count += 1;
        }
        reply_count >= 10 && started_at.elapsed() >= Duration::from_secs(2)
    });
    let limit = 100.0 * (started_at.elapsed().as_secs_f64() + 2.0);
    assert!(handled_count as f64 <= limit, "{handled_count} notices exceed the limit of {limit}");
}
