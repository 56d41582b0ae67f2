//! The JSON mapping of the API. Bytes are base64 and digests are hex.
//!
//! Invariant: every failure, including an unknown route, has the documented error shape, and an unknown field or
//! query parameter is an error, so a mistyped name never silently selects a default.

use std::{borrow::Cow, fmt::Display, num::NonZeroUsize, str::FromStr, sync::Arc, time::Duration};

use base64::{
    DecodeError, Engine,
    engine::general_purpose::{STANDARD, STANDARD_PAD_INDIFFERENT},
};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::{
    Method, Request, Response, StatusCode, Version,
    body::{Body as _, Incoming},
    header::{self, HeaderValue},
    http::request::Parts,
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use stockade_client::proto::ErrorCode;
use stockade_types::{Digest, MAX_PAYLOAD_BYTES, Receipt, encode};
use tonic::body::Body;

use super::{
    Api,
    access::ClientRole,
    body::RequestBody,
    error::ApiError,
    history::{Evidence, History, create_receipt},
    monitoring::{PAGE_POLICY, STATUS_PAGE, STATUS_SCRIPT},
    queries::Lookup,
    quota::ClientQuota,
    submit::{SavedMessage, WAITER_PERCENT},
};

/// The base64 of the largest payload, with room for escapes.
const MAX_BODY_BYTES: usize = 3 << 20;
/// The rest of a refused body is discarded for this long.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(2);
const DEFAULT_LIMIT: usize = 1000;

pub(super) fn encode_base64(bytes: &[u8]) -> String {
    STANDARD.encode(bytes)
}

fn decode_base64(name: &str, text: &str) -> Result<Vec<u8>, ApiError> {
    // The `base64` command wraps its output.
    let text =
        if text.contains('\n') { Cow::Owned(text.replace(['\r', '\n'], "")) } else { Cow::Borrowed(text) };
    STANDARD_PAD_INDIFFERENT.decode(&*text).map_err(|error| match error {
        DecodeError::InvalidByte(offset, b'-' | b'_') => ApiError::invalid(format!(
            "{name} is not standard base64: offset {offset} has a symbol of the URL-safe alphabet; use + and / \
             instead of - and _"
        )),
        _ => ApiError::invalid(format!("{name} is not base64: {error}")),
    })
}

pub(super) fn encode_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("API documents have string keys")
}

/// A type that a path, a query or a header can contain.
pub(super) trait TextValue: FromStr {
    const EXPECTED: &str;
}

impl TextValue for Digest {
    const EXPECTED: &str = "64 hexadecimal digits";
}

impl TextValue for u64 {
    const EXPECTED: &str = "an integer from 0 to 2^64 - 1";
}

impl TextValue for NonZeroUsize {
    const EXPECTED: &str = "a positive integer";
}

impl TextValue for bool {
    const EXPECTED: &str = "true or false";
}

pub(super) fn parse_value<T: TextValue>(name: &str, text: &str) -> Result<T, ApiError> {
    let value = text.to_ascii_lowercase().parse();
    value.map_err(|_| ApiError::invalid(format!("{name} must be {}, but is {text:?}", T::EXPECTED)))
}

/// The query parameters of a request, checked against those that its route accepts.
struct Query<'a>(Vec<(Cow<'a, str>, Cow<'a, str>)>);

impl<'a> Query<'a> {
    fn parse_query(query: &'a str, accepted_names: &[&str]) -> Result<Self, ApiError> {
        let mut pairs: Vec<(Cow<str>, _)> = Vec::new();
        for (name, value) in form_urlencoded::parse(query.as_bytes()) {
            if !accepted_names.contains(&&*name) || pairs.iter().any(|pair| pair.0 == name) {
                let message = format!(
                    "query parameter {name:?} is unknown or repeated; this route accepts {accepted_names:?}"
                );
                return Err(ApiError::invalid(message));
            }
            pairs.push((name, value));
        }
        Ok(Self(pairs))
    }

    fn get_value<T: TextValue>(&self, name: &str) -> Result<Option<T>, ApiError> {
        self.0.iter().find(|pair| pair.0 == name).map(|(_, text)| parse_value(name, text)).transpose()
    }
}

#[derive(Clone, Copy)]
enum Route<'a> {
    Liveness,
    Readiness,
    Submit,
    Read,
    Lookup(&'a str),
    Block(&'a str),
    Epochs,
    Status,
    Evidence,
    Proposals,
    Record,
    MessageResult(&'a str),
    ServiceQuery,
    Metrics,
    Samples,
    Page,
    Script,
}

impl Route<'_> {
    fn get_required_role(self) -> ClientRole {
        match self {
            Self::Submit | Self::Record => ClientRole::Write,
            Self::Read | Self::Lookup(_) | Self::MessageResult(_) | Self::ServiceQuery => ClientRole::Read,
            Self::Liveness
            | Self::Readiness
            | Self::Block(_)
            | Self::Epochs
            | Self::Status
            | Self::Evidence
            | Self::Proposals
            | Self::Metrics
            | Self::Samples
            | Self::Page
            | Self::Script => ClientRole::Monitor,
        }
    }
}

/// Returns the routes of `path` for GET and for POST.
fn find_routes(path: &str) -> [Option<Route<'_>>; 2] {
    let get_route = match path {
        "/v1/messages" => return [Some(Route::Read), Some(Route::Submit)],
        "/v1/records" => return [None, Some(Route::Record)],
        "/v1/queries" => return [None, Some(Route::ServiceQuery)],
        "/" => Some(Route::Page),
        "/status.js" => Some(Route::Script),
        "/metrics" => Some(Route::Metrics),
        "/v1/samples" => Some(Route::Samples),
        "/livez" => Some(Route::Liveness),
        "/readyz" => Some(Route::Readiness),
        "/v1/epochs" => Some(Route::Epochs),
        "/v1/status" => Some(Route::Status),
        "/v1/evidence" => Some(Route::Evidence),
        "/v1/proposals" => Some(Route::Proposals),
        _ => path
            .strip_prefix("/v1/messages/")
            .map(Route::Lookup)
            .or(path.strip_prefix("/v1/blocks/").map(Route::Block))
            .or(path.strip_prefix("/v1/results/").map(Route::MessageResult)),
    };
    [get_route, None]
}

fn create_response(status: StatusCode, mut json: String) -> Response<Body> {
    json.push('\n');
    let mut response = Response::new(Body::new(Full::new(Bytes::from(json))));
    *response.status_mut() = status;
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response.headers_mut().insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response
}

fn create_route_response(route: Option<Route<'_>>, text: String) -> Response<Body> {
    let mut response = create_response(StatusCode::OK, text);
    let content_type = match route {
        Some(Route::Metrics) => prometheus_client::encoding::prometheus_text::CONTENT_TYPE,
        Some(Route::Page) => "text/html; charset=utf-8",
        Some(Route::Script) => "text/javascript; charset=utf-8",
        _ => return response,
    };
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static(content_type));
    response.headers_mut().insert(header::CONTENT_SECURITY_POLICY, HeaderValue::from_static(PAGE_POLICY));
    response
}

fn create_error_response(error: &ApiError) -> Response<Body> {
    let mut response = create_response(error.get_statuses().0, error.to_json().to_string());
    if error.retry_after.is_some() {
        response
            .headers_mut()
            .insert(header::RETRY_AFTER, error.get_retry_after_ms().div_ceil(1000).max(1).into());
    }
    response
}

fn find_route(head: &Parts) -> Option<Route<'_>> {
    let [get_route, post_route] = find_routes(head.uri.path());
    match head.method {
        Method::GET | Method::HEAD => get_route,
        Method::POST => post_route,
        _ => None,
    }
}

fn answer_probe(api: &Api, route: Route<'_>) -> Result<String, ApiError> {
    let status =
        if matches!(route, Route::Readiness) { api.check_ready().map(|()| "ready")? } else { "alive" };
    Ok(json!({ "status": status }).to_string())
}

/// Returns the response to a request that was not admitted. Probes are answered regardless.
pub(super) fn refuse_request(api: &Api, head: &Parts, error: ApiError) -> Response<Body> {
    let result = match find_route(head) {
        Some(route @ (Route::Liveness | Route::Readiness)) => answer_probe(api, route),
        _ => Err(error),
    };
    result.map_or_else(|error| create_error_response(&error), |json| create_response(StatusCode::OK, json))
}

/// An HTTP/1 client that is still sending cannot read a refusal.
pub(super) async fn discard_body(head: &Parts, mut body: Incoming) {
    if head.version != Version::HTTP_2 && !head.headers.contains_key(header::EXPECT) {
        let read_frames = async { while let Some(Ok(_)) = body.frame().await {} };
        let _ = tokio::time::timeout(DISCARD_TIMEOUT, read_frames).await;
    }
}

pub(super) async fn handle_request(
    api: &Api,
    client: &Arc<ClientQuota>,
    role: ClientRole,
    request: Request<RequestBody>,
) -> Response<Body> {
    let (head, body) = request.into_parts();
    let (method, path) = (&head.method, head.uri.path());
    let (routes, route) = (find_routes(path), find_route(&head));
    // A body that no handler reads would stay in the HTTP library.
    let mut body = (method == Method::POST).then_some(body);
    let result = match route {
        Some(route) => match api.check_access(role, route.get_required_role()) {
            Ok(()) => handle_route(api, client, route, head.uri.query().unwrap_or_default(), &mut body).await,
            Err(error) => Err(error),
        },
        None if routes.iter().all(Option::is_none) => {
            Err(ApiError::new(ErrorCode::NotFound, format!("no route for path {path:?}")))
        }
        None => {
            let allowed = match routes {
                [Some(_), Some(_)] => "GET, HEAD, POST",
                [Some(_), None] => "GET, HEAD",
                [None, _] => "POST",
            };
            let error =
                ApiError::invalid(format!("method {method} is not allowed for {path:?}; use {allowed}"));
            let mut response = create_response(StatusCode::METHOD_NOT_ALLOWED, error.to_json().to_string());
            response.headers_mut().insert(header::ALLOW, HeaderValue::from_static(allowed));
            return response;
        }
    };
    match result {
        Ok(text) => create_route_response(route, text),
        Err(error) => {
            if let Some(body) = body {
                body.meter.release_received();
                discard_body(&head, body.inner).await;
            }
            create_error_response(&error)
        }
    }
}

async fn read_body(body: &mut Option<RequestBody>) -> Result<Vec<u8>, ApiError> {
    let Some(body) = body else { return Ok(Vec::new()) };
    let mut bytes = Vec::new();
    loop {
        let size_bytes = body.inner.size_hint().lower().saturating_add(bytes.len() as u64);
        if size_bytes > MAX_BODY_BYTES as u64 {
            let message = format!(
                "the request body of at least {size_bytes} bytes exceeds the limit of {MAX_BODY_BYTES} bytes; a payload \
                 has at most {MAX_PAYLOAD_BYTES} bytes"
            );
            return Err(ApiError::new(ErrorCode::TooLarge, message));
        }
        body.meter.reserve_bytes(size_bytes as usize, WAITER_PERCENT)?;
        bytes.reserve(size_bytes as usize - bytes.len());
        let Some(frame) = body.frame().await else { return Ok(bytes) };
        let frame = frame.map_err(|status| ApiError::from_decoder_status(&status))?;
        bytes.extend_from_slice(frame.data_ref().map_or(&[], |data| data));
    }
}

fn parse_body<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, ApiError> {
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    let describe = |cause: &dyn Display| ApiError::invalid(format!("the JSON body is not valid: {cause}"));
    if body.trim_ascii_start().first() != Some(&b'{') {
        return Err(describe(&"expected an object"));
    }
    let mut deserializer = serde_json::Deserializer::from_slice(body);
    let value = serde_path_to_error::deserialize(&mut deserializer).map_err(|error| describe(&error))?;
    deserializer.end().map(|()| value).map_err(|error| describe(&error))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SubmitBody<'a> {
    #[serde(borrow)]
    payload: Cow<'a, str>,
    nonce: Option<String>,
    expires_at_ms: Option<u64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RecordBody {
    record: String,
}

fn describe_receipt(receipt: &Receipt) -> Value {
    json!({
        "message_id": receipt.inclusion.message_id,
        "index": receipt.inclusion.index,
        "height": receipt.proof.summaries[0].height,
        "receipt": encode_base64(&encode(receipt)),
    })
}

async fn handle_route(
    api: &Api,
    client: &Arc<ClientQuota>,
    route: Route<'_>,
    query: &str,
    body: &mut Option<RequestBody>,
) -> Result<String, ApiError> {
    let accepted_names: &[&str] = match route {
        Route::Read => &["from_index", "limit", "proofs"],
        Route::Lookup(_) => &["expires_at_ms"],
        Route::Epochs => &["from_epoch"],
        _ => &[],
    };
    let query = Query::parse_query(query, accepted_names)?;
    if !matches!(route, Route::Liveness | Route::Readiness | Route::Submit | Route::Lookup(_) | Route::Record)
    {
        client.unsent_bytes.check_room(0, 100)?;
    }
    let document = match route {
        Route::Liveness | Route::Readiness => return answer_probe(api, route),
        Route::Submit => submit_message(api, client, body).await?,
        Route::Read => return read_messages(api, client, &query).await,
        Route::Lookup(id) => lookup_message(api, client, parse_value("message_id", id)?, &query).await?,
        Route::Block(height) => {
            let height: u64 = parse_value("height", height)?;
            let (header, proof) = api.read_block(client, height, 0).await?;
            let header = header?;
            json!({
                "height": height,
                "digest": proof.summaries[0].block,
                "header": header,
                "summaries": proof.summaries,
                "certificate": proof.certificate,
                "block_proof": encode_base64(&encode(&proof)),
            })
        }
        Route::Epochs => {
            let from_epoch = query.get_value("from_epoch")?.unwrap_or(0);
            api.wait_for_epoch_if_started(from_epoch).await?;
            let proofs = api.list_epoch_proofs(from_epoch);
            let epochs = &api.node.get_snapshot().epochs;
            json!({
                "group_id": api.group_id,
                "newest_epoch": epochs.get_newest().epoch.number,
                "genesis": epochs.get_genesis().epoch,
                "proofs": proofs.iter().map(|(proof, _)| proof.as_ref()).collect::<Vec<_>>(),
            })
        }
        Route::Status => return Ok(encode_json(&api.build_status())),
        Route::Metrics => return Ok(api.encode_metrics()),
        Route::Samples => return Ok(api.encode_samples()),
        Route::Page => return Ok(STATUS_PAGE.into()),
        Route::Script => return Ok(STATUS_SCRIPT.into()),
        Route::Evidence => return api.encode_evidence(client).await,
        Route::Proposals => return Ok(encode_json(&api.build_proposals())),
        Route::MessageResult(index) => {
            let index = parse_value("index", index)?;
            let answer = api.wait_for_result(client, index).await?;
            json!({"index": index, "height": answer.height, "result": encode_base64(&answer.result)})
        }
        Route::ServiceQuery => {
            let super::service_calls::QueryBody { query, min_height } = parse_body(&read_body(body).await?)?;
            let answer =
                api.query_service(client, decode_base64("query", &query)?.into(), min_height).await?;
            json!({"height": answer.height, "result": encode_base64(&answer.result)})
        }
        Route::Record => {
            let record = decode_base64("record", &parse_body::<RecordBody>(&read_body(body).await?)?.record)?;
            api.submit_record(client, record.into()).await?;
            json!({"status": "queued"})
        }
    };
    Ok(document.to_string())
}

async fn submit_message(
    api: &Api,
    client: &Arc<ClientQuota>,
    body: &mut Option<RequestBody>,
) -> Result<Value, ApiError> {
    let (payload, nonce, expires_at_ms) = {
        let bytes = read_body(body).await?;
        let SubmitBody { payload, nonce, expires_at_ms } = parse_body(&bytes)?;
        let nonce = nonce.map(|nonce| decode_base64("nonce", &nonce)).transpose()?;
        (decode_base64("payload", &payload)?, nonce, expires_at_ms)
    };
    // Dropping the body releases its charge for the message to take.
    *body = None;
    let SavedMessage { receipt, nonce, expires_at_ms } =
        api.save_message(client, payload, nonce.as_deref(), expires_at_ms).await?;
    let mut document = describe_receipt(&receipt);
    document["nonce"] = encode_base64(&nonce).into();
    document["expires_at_ms"] = expires_at_ms.into();
    Ok(document)
}

async fn lookup_message(
    api: &Api,
    client: &ClientQuota,
    message_id: Digest,
    query: &Query<'_>,
) -> Result<Value, ApiError> {
    let (status, mut document) =
        match api.lookup_message(client, message_id, query.get_value("expires_at_ms")?).await? {
            Lookup::Saved(receipt) => ("saved", describe_receipt(&receipt)),
            Lookup::Pending => ("pending", json!({"message_id": message_id})),
            Lookup::Unknown => ("unknown", json!({"message_id": message_id})),
            Lookup::Expired => ("expired", json!({"message_id": message_id})),
        };
    document["status"] = status.into();
    Ok(document)
}

async fn read_messages(api: &Api, client: &Arc<ClientQuota>, query: &Query<'_>) -> Result<String, ApiError> {
    let from_index = query.get_value("from_index")?.unwrap_or(0);
    let limit = query.get_value::<NonZeroUsize>("limit")?.map_or(DEFAULT_LIMIT, usize::from);
    let has_proofs = query.get_value("proofs")?.unwrap_or(false);
    let read = move |history: &History, evidence: Evidence, max_bytes| {
        let (json, next_index) = encode_page(history, from_index, limit, max_bytes, has_proofs)?;
        if next_index == from_index {
            history.check_end_of_log(from_index, evidence).map(|()| json)
        } else {
            Ok(json)
        }
    };
    api.read_fitting_page(client, read, |json| json.len()).await
}

/// Writes the document directly: no value needs escaping, and scanning payloads for escapes would double the cost.
fn encode_page(
    history: &History,
    from_index: u64,
    limit: usize,
    max_bytes: usize,
    has_proofs: bool,
) -> Result<(String, u64), ApiError> {
    use std::fmt::Write;
    let (mut json, mut index) = (String::from(r#"{"messages":["#), from_index);
    'sections: for section in history.read_page(from_index, limit, max_bytes)?.sections {
        let height = section.block.summary.height;
        let proven_tree = has_proofs.then(|| history.read_proven_tree(height)).transpose()?;
        for message in &section.messages {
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
