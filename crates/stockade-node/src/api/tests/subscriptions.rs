use futures_util::future::join_all;
use stockade_client::SubmitOptions;

use super::*;

#[tokio::test]
async fn subscribers_that_share_pages_each_get_every_message_once() {
    const MESSAGE_COUNT: u64 = 40;
    let server = TestServer::start(ApiConfig::default());
    let client = server.create_client();
    // Every eighth message is too large for a shared page.
    let create_payload = |index: u64| vec![index as u8; if index % 8 == 7 { 300_000 } else { 100 }];
    let submissions = async {
        for index in 0..MESSAGE_COUNT {
            let message = client.create_message(&create_payload(index)).unwrap();
            assert_eq!(client.submit_message(message, SubmitOptions::default()).await.unwrap().index, index);
        }
    };
    let subscribers = (0..12).map(async |subscriber| {
        let (from_index, mut received) = (subscriber % 3, Vec::new());
        let mut subscription = client.subscribe(from_index);
        while subscription.get_next_index() < MESSAGE_COUNT {
            let messages = subscription.receive_messages().await.unwrap();
            received.extend(messages.iter().map(|entry| entry.message.get_payload().to_vec()));
        }
        assert!(
            received == Vec::from_iter((from_index..MESSAGE_COUNT).map(create_payload)),
            "subscriber {subscriber}"
        );
    });
    tokio::join!(submissions, join_all(subscribers));
}
