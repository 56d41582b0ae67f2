//! A member whose result signatures are forged or repeated, beside readers that allow unverified signatures.

use base64::prelude::{BASE64_STANDARD, Engine};
use stockade_client::{Client, ClientConfig, SubmitOptions};
use stockade_proto::{self as proto, stockade_client::StockadeClient};
use stockade_replica::{Output, ServiceOutput};
use stockade_types::{BlockResultProof, EpochChain, GroupFile, ReplicaId, ResultProof, Signature};
use tonic::transport::Endpoint;

use crate::{
    counter::CounterGroup,
    harness::{retry_until_answered, wait_until},
};

/// Replaces the signatures of replica 3 with two copies of `forge(signature)` for each of the next heights, so that they
/// arrive before those of the correct members.
fn start_group_with_forger(forge: fn(Signature) -> Signature) -> (CounterGroup, EpochChain) {
    let mut counters = CounterGroup::create(|_| {});
    for replica in 0..4 {
        let replace_signatures = move |mut output| {
            if let Output::Service(ServiceOutput::ResultSignatures { peer, signatures }) = &mut output
                && *peer == ReplicaId::from_index(3)
                && let Some(&(height, signature)) = signatures.last()
            {
                *signatures =
                    (height..height + 60).flat_map(|height| [(height, forge(signature)); 2]).collect();
            }
            Some(output)
        };
        let service = counters.services[replica].clone();
        counters.nodes[replica] =
            Some(counters.group.start_filtered_node(replica, service, replace_signatures));
    }
    counters.save_with_result(3..4);
    let epochs = GroupFile::read_from(&counters.group.get_path().join("group.toml")).unwrap().epochs;
    (counters, epochs)
}

#[test]
fn client_gets_valid_proofs_beside_forged_and_repeated_signatures() {
    for forge in [|_| Signature([7; 64]), |signature| signature] {
        let (_counters, epochs) = start_group_with_forger(forge);
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let client =
                Client::new(epochs.clone(), ClientConfig { retries_busy: true, ..Default::default() });
            for replica in (0..3).cycle().take(12) {
                let options =
                    SubmitOptions { entry: Some(ReplicaId::from_index(replica)), duplicate_count: 0 };
                let saved =
                    client.submit_message(client.create_message(b"add").unwrap(), options).await.unwrap();
                let proven = client.wait_for_saved_result(&saved).await.unwrap();
                assert_eq!(proven.result, (saved.index + 1).to_string());
                proven.proof.verify_inclusion(&proven.result).unwrap();
                proven.proof.proof.verify(&epochs).unwrap();
            }
        });
    }
}

#[test]
fn invalid_proof_is_not_served_to_a_reader_that_requires_verified_signatures() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    // A read that comes too late is verified, and identifies the forger permanently, so each attempt has a new group.
    wait_until("an unverified proof has the forged signature", || {
        let (counters, epochs) = start_group_with_forger(|_| Signature([7; 64]));
        let address = format!("http://{}", counters.group.configs[0].api_listen_address);
        let index = counters.group.save_message(0, "add")["index"].as_u64().unwrap();
        let request = proto::ResultsRequest {
            indexes: vec![index],
            allow_stale: false,
            allow_unverified_signatures: true,
        };
        let response = runtime.block_on(async {
            let channel = Endpoint::from_shared(address).unwrap().connect().await.unwrap();
            StockadeClient::new(channel).get_results(request).await
        });
        let reply = retry_until_answered(|| counters.group.get(0, &format!("/v1/results/{index}"))).1;
        let encoding = BASE64_STANDARD.decode(reply["result_proof"].as_str().unwrap()).unwrap();
        borsh::from_slice::<ResultProof>(&encoding).unwrap().proof.verify(&epochs).unwrap();
        response.is_ok_and(|response| {
            let encoding = &response.get_ref().blocks[0].block_result_proof;
            borsh::from_slice::<BlockResultProof>(encoding).unwrap().verify(&epochs).is_err()
        })
    });
}
