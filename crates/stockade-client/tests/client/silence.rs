//! A NAT or a load balancer loses its state: established connections carry no more data, and new ones work.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use stockade_client::{
    Client, ClientConfig, SubmitOptions,
    testing::{MemoryListener, open_memory_connection},
};
use stockade_types::ReplicaId;
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use crate::mock::{Behavior, FIRST_REPLICA, MockGroup};

#[derive(Default)]
struct Gateway {
    failover: Notify,
    connection_count: AtomicUsize,
}

/// Returns a client that has saved a message at every member.
async fn connect_through_gateway(group: &mut MockGroup) -> (Client, Arc<Gateway>) {
    group.lock_log().has_heartbeats = true;
    let gateway = Arc::<Gateway>::default();
    for address in group.api_addresses.values_mut() {
        let (mut listener, gateway) = (MemoryListener::bind_address(), gateway.clone());
        let target = std::mem::replace(address, listener.get_address());
        tokio::spawn(async move {
            loop {
                let (mut inbound, gateway) = (listener.accept_connection().await, gateway.clone());
                let mut outbound = open_memory_connection(&target).unwrap();
                gateway.connection_count.fetch_add(1, Relaxed);
                tokio::spawn(async move {
                    tokio::select! {
                        _ = tokio::io::copy_bidirectional(&mut inbound, &mut outbound) => return,
                        () = gateway.failover.notified() => {}
                    }
                    std::future::pending::<()>().await;
                });
            }
        });
    }
    let client = group.create_client(ClientConfig::default());
    for index in 0..4 {
        save_message(&client, ReplicaId::from_index(index), 8).await;
    }
    (client, gateway)
}

/// Returns the time until the receipt.
async fn save_message(client: &Client, entry: ReplicaId, payload_bytes: usize) -> Duration {
    let (options, started_at) = (SubmitOptions { entry: Some(entry), duplicate_count: 0 }, Instant::now());
    client.submit_message(client.create_message(&vec![0; payload_bytes]).unwrap(), options).await.unwrap();
    started_at.elapsed()
}

#[tokio::test(start_paused = true)]
async fn submission_replaces_all_silent_connections_within_five_seconds() {
    for payload_bytes in [8, 2 << 20] {
        let mut group = MockGroup::start(&[]);
        let (client, gateway) = connect_through_gateway(&mut group).await;
        gateway.failover.notify_waiters();
        sleep(Duration::from_millis(1)).await;
        let wait = save_message(&client, FIRST_REPLICA, payload_bytes).await;
        assert!(wait < Duration::from_secs(5), "payload_bytes = {payload_bytes}, wait = {wait:?}");
        sleep(Duration::from_secs(1)).await;
        for index in 0..4 {
            let wait = save_message(&client, ReplicaId::from_index(index), 8).await;
            assert!(wait < Duration::from_millis(50), "replica {index} is still silent for {wait:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn reads_and_subscriptions_replace_silent_connections() {
    let mut group = MockGroup::start(&[]);
    let (client, gateway) = connect_through_gateway(&mut group).await;
    gateway.failover.notify_waiters();
    let started_at = Instant::now();
    client.read_messages(0, 1).await.unwrap();
    assert!(started_at.elapsed() < Duration::from_secs(7), "{:?}", started_at.elapsed());
    gateway.failover.notify_waiters();
    let started_at = Instant::now();
    client.subscribe(0).receive_messages().await.unwrap();
    assert!(started_at.elapsed() < Duration::from_secs(7), "{:?}", started_at.elapsed());
}

#[tokio::test(start_paused = true)]
async fn stalled_group_and_idle_client_cause_no_new_connection() {
    let mut group = MockGroup::start(&[]);
    let (client, gateway) = connect_through_gateway(&mut group).await;
    sleep(Duration::from_secs(300)).await;
    group.lock_log().behaviors.fill(Behavior::Stall);
    let message = client.create_message(b"payload").unwrap();
    client.submit_message(message, SubmitOptions::default()).await.unwrap_err();
    assert_eq!(gateway.connection_count.load(Relaxed), 4);
}
