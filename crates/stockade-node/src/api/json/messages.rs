//! The routes that submit, look up and read messages.

use std::{borrow::Cow, num::NonZeroUsize, sync::Arc};

use base64::{Engine, engine::general_purpose::STANDARD};
use hyper::{Response, StatusCode};
use serde::Deserialize;
use serde_json::{Value, json};
use stockade_types::{Digest, MAX_PAYLOAD_BYTES, Receipt, encode};
use tonic::body::Body;

use super::{
    input::{Query, decode_base64, parse_body, read_body},
    response::{create_response, create_windowed_response},
};
use crate::{
    api::{
        limits::{ApiError, ClientQuota, RequestBody},
        operations::{
            Api, Evidence, History, Lookup, MessageResult, PinnedProofs, ReadMode, ResultSource,
            SavedMessage, WindowedPage, create_receipt, encode_base64,
        },
    },
    service::ProofNeed,
};

const DEFAULT_LIMIT: usize = 1000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SubmitBody<'a> {
    #[serde(borrow)]
    payload: Cow<'a, str>,
    nonce: Option<String>,
    expires_at_ms: Option<u64>,
    #[serde(default)]
    wait_for_result: bool,
}

fn describe_receipt(receipt: &Receipt) -> Value {
    json!({
        "message_id": receipt.inclusion.message_id,
        "index": receipt.inclusion.index,
        "height": receipt.proof.summaries[0].height,
        "receipt": encode_base64(&encode(receipt)),
    })
}

pub async fn submit_message(
    api: &Api,
    client: &Arc<ClientQuota>,
    body: &mut Option<RequestBody>,
) -> Result<Value, ApiError> {
    let (payload, nonce, expires_at_ms, wait_for_result) = {
        let bytes = read_body(body).await?;
        let SubmitBody { payload, nonce, expires_at_ms, wait_for_result } = parse_body(&bytes)?;
        let nonce = nonce.map(|nonce| decode_base64("nonce", &nonce)).transpose()?;
        (decode_base64("payload", &payload)?, nonce, expires_at_ms, wait_for_result)
    };
    // Dropping the body releases its charge for the message to take.
    *body = None;
    if wait_for_result {
        api.service.check_service()?;
    }
    let SavedMessage { receipt, nonce, expires_at_ms, is_late } =
        api.submissions.save_message(client, payload, nonce.as_deref(), expires_at_ms).await?;
    let mut document = describe_receipt(&receipt);
    document["nonce"] = encode_base64(&nonce).into();
    document["expires_at_ms"] = expires_at_ms.into();
    document["is_late"] = is_late.into();
    if wait_for_result {
        // An error would hide the receipt, and a caller that then submits again could save a second message.
        match api.service.wait_for_result(client, ReadMode::Confirmed, receipt.inclusion.index).await {
            Ok(answer) => add_result(&mut document, answer),
            Err(error) => document["result_error"] = error.to_json()["error"].take(),
        }
    }
    Ok(document)
}

fn add_result(document: &mut Value, MessageResult { result, proof, .. }: MessageResult) {
    document["result"] = encode_base64(&result).into();
    document["result_proof"] = proof.map(|proof| encode_base64(&encode(&proof))).into();
}

pub async fn read_result(
    api: &Api,
    client: &ClientQuota,
    index: u64,
    query: &Query<'_>,
) -> Result<Value, ApiError> {
    let answer = api.service.wait_for_result(client, query.get_read_mode()?, index).await?;
    let mut document = json!({"index": index, "height": answer.height});
    add_result(&mut document, answer);
    Ok(document)
}

pub async fn lookup_message(
    api: &Api,
    client: &ClientQuota,
    message_id: Digest,
    query: &Query<'_>,
) -> Result<Value, ApiError> {
    let (status, mut document) = match api
        .reads
        .lookup_message(
            client,
            query.get_read_mode()?,
            &*api.submissions,
            message_id,
            query.get_value("expires_at_ms")?,
        )
        .await?
    {
        Lookup::Saved(receipt) => ("saved", describe_receipt(&receipt)),
        Lookup::Pending => ("pending", json!({"message_id": message_id})),
        Lookup::Unknown => ("unknown", json!({"message_id": message_id})),
        Lookup::Expired => ("expired", json!({"message_id": message_id})),
    };
    document["status"] = status.into();
    Ok(document)
}

pub async fn read_messages(
    api: &Api,
    client: &Arc<ClientQuota>,
    query: &Query<'_>,
) -> Result<Response<Body>, ApiError> {
    let from_index = query.get_value("from_index")?.unwrap_or(0);
    let limit = query.get_value::<NonZeroUsize>("limit")?.map_or(DEFAULT_LIMIT, usize::from);
    let has_proofs = query.get_value("proofs")?.unwrap_or(false);
    let (has_results, mode) = (query.get_value("results")?.unwrap_or(false), query.get_read_mode()?);
    let read_with = |results: Option<ResultSource>| {
        let read = move |history: &History, evidence: Evidence, max_bytes| {
            let (json, next_index) =
                encode_page(history, from_index, limit, max_bytes, has_proofs, results.as_ref())?;
            if next_index == from_index {
                history.check_end_of_log(from_index, evidence).map(|()| json)
            } else {
                Ok(json)
            }
        };
        api.reads.read_fitting_page(client, mode, read, |json| json.len())
    };
    let proof_need = has_results.then_some(if has_proofs { ProofNeed::Required } else { ProofNeed::None });
    match api.service.read_with_results((client, mode), from_index, proof_need, read_with).await {
        Err(error) if WindowedPage::is_needed(&error) => {}
        result => return result.map(|json| create_response(StatusCode::OK, json)),
    }
    let (service, reader, proofs) = (api.service.clone(), client.clone(), PinnedProofs::default());
    let read_first_message = move || {
        let (service, client, proofs) = (service.clone(), reader.clone(), proofs.clone());
        async move {
            let read_with = |results: Option<ResultSource>| {
                let results = results.map(|source| source.pin_proofs(&proofs));
                service.reads.read_large(&client, mode, move |history: &History, _| {
                    encode_page(history, from_index, 1, MAX_PAYLOAD_BYTES, has_proofs, results.as_ref())
                })
            };
            let (json, next_index) =
                service.read_with_results((&client, mode), from_index, proof_need, read_with).await?;
            // An empty page would claim the end of the log without a read barrier.
            (next_index > from_index)
                .then(|| (json + "\n").into_bytes())
                .ok_or_else(WindowedPage::create_empty_page_error)
        }
    };
    WindowedPage::start(client.clone(), read_first_message).await.map(create_windowed_response)
}

/// Writes the document directly: no value needs escaping, and scanning payloads for escapes would double the cost.
fn encode_page(
    history: &History,
    from_index: u64,
    limit: usize,
    max_bytes: usize,
    has_proofs: bool,
    results: Option<&ResultSource>,
) -> Result<(String, u64), ApiError> {
    use std::fmt::Write;
    let (mut json, mut index) = (String::from(r#"{"messages":["#), from_index);
    let mut page = history.read_page(from_index, limit, max_bytes)?;
    let results = results.map(|source| source.read_page_results(&mut page, max_bytes)).transpose()?;
    let mut results = results.into_iter().flatten();
    'sections: for section in page.sections {
        let results = results.next();
        let height = section.block.summary.height;
        let proven_tree = has_proofs.then(|| history.read_proven_tree(height)).transpose()?;
        for (position, message) in section.messages.iter().enumerate() {
            let (id, expiry_ms) = (message.get_id(), message.get_expiry_ms());
            let separator = if index == from_index { "" } else { "," };
            let _ = write!(
                json,
                r#"{separator}{{"index":{index},"height":{height},"message_id":"{id}","expires_at_ms":{expiry_ms}"#
            );
            let mut append_bytes = |name: &str, bytes: &[u8]| {
                json.extend([",\"", name, "\":\""]);
                STANDARD.encode_string(bytes, &mut json);
                json.push('"');
            };
            append_bytes("nonce", message.get_nonce());
            append_bytes("payload", &message.get_payload());
            if let Some((proof, tree)) = &proven_tree {
                append_bytes("receipt", &encode(&create_receipt(&proof.proof, tree, id, index)));
            }
            match results.as_ref().map(|results| (results.get_result(position), &results.proven)) {
                Some((Ok(result), proven)) => {
                    append_bytes("result", &result);
                    proven
                        .iter()
                        .for_each(|proven| append_bytes("result_proof", &encode(&proven.build_proof(index))));
                }
                Some((Err(error), _)) => {
                    _ = write!(json, r#","result_error":{}"#, ApiError::from(error).to_json()["error"])
                }
                None => {}
            }
            json.push('}');
            index += 1;
            if json.len() > 2 * max_bytes {
                break 'sections;
            }
        }
    }
    let _ = write!(json, r#"],"next_index":{index}}}"#);
    Ok((json, index))
}
