//! Passes each request to the operation of its route.

use std::sync::Arc;

use hyper::{
    Method, Request, Response, StatusCode,
    header::{self, HeaderValue},
    http::request::Parts,
};
use serde::Deserialize;
use serde_json::json;
use stockade_proto::ErrorCode;
use stockade_types::encode;
use tonic::body::Body;

use super::{
    input::{Query, decode_base64, discard_body, parse_body, read_body},
    messages::{lookup_message, read_messages, read_result, submit_message},
    probes::answer_probe,
    response::{create_error_response, create_response, create_route_response},
    route::{Route, find_route, find_routes},
};
use crate::api::{
    limits::{ApiError, ClientQuota, ClientRole, RequestBody},
    operations::{Api, ReadMode, STATUS_PAGE, STATUS_SCRIPT, encode_base64, encode_json, parse_value},
};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct QueryBody {
    query: String,
    #[serde(default)]
    min_height: u64,
    /// Equivalent to the query parameter.
    #[serde(default)]
    allow_stale: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RecordBody {
    record: String,
}

/// Returns the response to a request that was not admitted. Probes are answered regardless, unless the client's key is
/// denied or the request is for another group.
pub fn refuse_request(api: &Api, head: &Parts, error: ApiError, is_denied: bool) -> Response<Body> {
    let result = match find_route(head) {
        Some(route @ (Route::Liveness | Route::Readiness))
            if !is_denied && error.code != ErrorCode::GroupMismatch =>
        {
            Query::parse_query(head.uri.query().unwrap_or_default(), &["timely"])
                .and_then(|query| answer_probe(api, route, &query))
        }
        _ => Err(error),
    };
    result.map_or_else(|error| create_error_response(&error), |json| create_response(StatusCode::OK, json))
}

pub async fn handle_request(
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
        Some(route) => match role.check_role(route.get_required_role()) {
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
        Ok(response) => response,
        Err(error) => {
            if let Some(body) = body {
                body.meter.release_received();
                if let Some(body) = body.control.take_body() {
                    discard_body(&head, body).await;
                }
            }
            create_error_response(&error)
        }
    }
}

async fn handle_route(
    api: &Api,
    client: &Arc<ClientQuota>,
    route: Route<'_>,
    query: &str,
    body: &mut Option<RequestBody>,
) -> Result<Response<Body>, ApiError> {
    let accepted_names: &[&str] = match route {
        Route::Read => &["from_index", "limit", "proofs", "results", "allow_stale"],
        Route::Lookup(_) => &["expires_at_ms", "allow_stale"],
        Route::Block(_) | Route::MessageResult(_) | Route::ServiceQuery => &["allow_stale"],
        Route::Epochs => &["from_epoch"],
        Route::Readiness => &["timely"],
        _ => &[],
    };
    let query = Query::parse_query(query, accepted_names)?;
    if !matches!(route, Route::Liveness | Route::Readiness | Route::Submit | Route::Lookup(_) | Route::Record)
    {
        client.unsent_bytes.check_capacity(0, 100)?;
    }
    let document = match route {
        Route::Liveness | Route::Readiness => answer_probe(api, route, &query)?,
        Route::Submit => submit_message(api, client, body).await?.to_string(),
        Route::Read => return read_messages(api, client, &query).await,
        Route::Lookup(id) => {
            lookup_message(api, client, parse_value("message_id", id)?, &query).await?.to_string()
        }
        Route::Block(height) => {
            let height: u64 = parse_value("height", height)?;
            let (header, proof) = api.reads.read_block(client, query.get_read_mode()?, height, 0).await?;
            json!({
                "height": height,
                "digest": proof.summaries[0].block,
                "header": header,
                "summaries": proof.summaries,
                "certificate": proof.certificate,
                "block_proof": encode_base64(&encode(&proof)),
            })
            .to_string()
        }
        Route::Epochs => {
            let from_epoch = query.get_value("from_epoch")?.unwrap_or(0);
            api.progress.wait_for_epoch_if_started(from_epoch).await?;
            let proofs = api.governance.list_epoch_proofs(from_epoch);
            let epochs = &api.progress.get_node_status().epochs;
            json!({
                "group_id": api.group_id,
                "newest_epoch": epochs.get_newest().epoch.number,
                "genesis": epochs.get_genesis().epoch,
                "proofs": proofs.iter().map(|(proof, _)| proof.as_ref()).collect::<Vec<_>>(),
            })
            .to_string()
        }
        Route::Status => api.status.build_status().encode_json(),
        Route::Metrics => api.encode_metrics(),
        Route::Samples => api.sampler.encode_samples(),
        Route::Page => STATUS_PAGE.into(),
        Route::Script => STATUS_SCRIPT.into(),
        Route::Evidence => api.governance.encode_evidence(client).await?,
        Route::Proposals => encode_json(&api.governance.build_proposals()),
        Route::MessageResult(index) => {
            read_result(api, client, parse_value("index", index)?, &query).await?.to_string()
        }
        Route::ServiceQuery => {
            let mode = query.get_read_mode()?;
            let QueryBody { query, min_height, allow_stale } = parse_body(&read_body(body).await?)?;
            let mode = if allow_stale { ReadMode::Stale } else { mode };
            let answer = api
                .service
                .query_service(client, mode, decode_base64("query", &query)?.into(), min_height)
                .await?;
            json!({"height": answer.height, "result": encode_base64(&answer.result)}).to_string()
        }
        Route::Record => {
            let record = decode_base64("record", &parse_body::<RecordBody>(&read_body(body).await?)?.record)?;
            api.governance.submit_record(client, record.into()).await?;
            json!({"status": "queued"}).to_string()
        }
    };
    Ok(create_route_response(route, document))
}
