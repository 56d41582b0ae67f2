//! Binds a member's answer to one request, for a client without TLS.
//!
//! Invariant: a signature covers the client's nonce, the method, the request's and the response's bytes, and the error
//! code, so the network can neither alter nor replay an answer that has no proof. No receipt needs one.
//! Memory: two hash states per call.

use std::sync::{Arc, Mutex};

use borsh::BorshSerialize;
use http_body_util::{BodyExt, Full};
use sha2::{Digest as _, Sha256};
use stockade_types::{Digest, SecretKey, Signature, Statement};
use tonic::{
    Status,
    body::Body,
    codegen::http::{HeaderMap, Request, Response},
};

use crate::ERROR_CODE_HEADER;

/// Request header with 32 random bytes in hex.
pub const NONCE_HEADER: &str = "stockade-nonce";
/// Request header with the public key whose signature the client expects. A replica with another key signs nothing.
pub const SIGNER_HEADER: &str = "stockade-signer";
/// Response header with the signature of an [`AnswerStatement`] in hex, under the group id.
pub const SIGNATURE_HEADER: &str = "stockade-signature";
/// Exceeds a page without messages, which is the only one that needs a signature.
const MAX_SIGNED_PAGE_BYTES: usize = 256 << 10;

/// What a member signs for one call.
#[derive(BorshSerialize)]
pub struct AnswerStatement {
    nonce: Digest,
    method: String,
    /// The SHA-256 of each HTTP body.
    request: Digest,
    response: Digest,
    /// Empty if the call has succeeded.
    error_code: String,
}

impl Statement for AnswerStatement {
    const DOMAIN: &'static str = "stockade/answer";
}

impl AnswerStatement {
    /// States on the submission stream with `nonce` that the messages with these ids have expired.
    pub fn from_expired_ids(nonce: Digest, message_ids: &[Digest]) -> Self {
        let request = Digest(Sha256::digest(crate::encode_digests(message_ids)).into());
        Self {
            nonce,
            method: "SubmitStream".into(),
            request,
            response: Digest::ZERO,
            error_code: "expired".into(),
        }
    }
}

/// The key and the nonce that a request's headers select.
#[derive(Clone)]
pub struct AnswerSigner {
    key: SecretKey,
    group_id: Digest,
    nonce: Digest,
}

impl AnswerSigner {
    pub fn from_headers(headers: &HeaderMap, keys: &[SecretKey], group_id: Digest) -> Option<Self> {
        let get_text = |name| headers.get(name)?.to_str().ok();
        let (nonce, public_key) =
            (get_text(NONCE_HEADER)?.parse().ok()?, get_text(SIGNER_HEADER)?.parse().ok()?);
        let key = keys.iter().find(|key| key.get_public_key() == public_key)?.clone();
        Some(Self { key, group_id, nonce })
    }

    pub fn sign_expired_ids(&self, message_ids: &[Digest]) -> Signature {
        self.key.sign_statement(self.group_id, &AnswerStatement::from_expired_ids(self.nonce, message_ids))
    }

    /// Returns `None` for a method without signatures.
    pub fn record_request(&self, request: &mut Request<Body>) -> Option<Transcript> {
        let transcript = Transcript::new(self.nonce);
        transcript.record_request(request).then_some(transcript)
    }

    /// `response` must be complete in memory.
    pub async fn sign_response(&self, transcript: &Transcript, response: Response<Body>) -> Response<Body> {
        let (mut head, mut body) = response.into_parts();
        let error_code = head.headers.get(ERROR_CODE_HEADER).and_then(|code| code.to_str().ok());
        if error_code.is_none() && transcript.lock_state().max_response_bytes != Some(0) {
            let collected = match transcript.record_response(body).collect().await {
                Ok(collected) => collected,
                Err(status) => return Status::into_http(status),
            };
            let trailers = collected.trailers().cloned().map(Ok);
            body = Body::new(Full::new(collected.to_bytes()).with_trailers(std::future::ready(trailers)));
        } else if error_code.is_none() {
            return Response::from_parts(head, body);
        }
        if let Some(statement) = transcript.to_statement(error_code.unwrap_or_default()) {
            let signature = self.key.sign_statement(self.group_id, &statement).to_string();
            head.headers.insert(SIGNATURE_HEADER, signature.parse().expect("hex is a valid header value"));
        }
        Response::from_parts(head, body)
    }
}

#[derive(Default)]
struct TranscriptState {
    method: String,
    request: Sha256,
    response: Sha256,
    /// How much more of the response is hashed. `None` for a method without signatures, or beyond that limit.
    max_response_bytes: Option<usize>,
}

/// The bytes of one call, as one end has seen them. Clones share them.
#[derive(Clone)]
pub struct Transcript {
    pub nonce: Digest,
    state: Arc<Mutex<TranscriptState>>,
}

impl Transcript {
    pub fn new(nonce: Digest) -> Self {
        Self { nonce, state: Arc::default() }
    }

    fn lock_state(&self) -> std::sync::MutexGuard<'_, TranscriptState> {
        self.state.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
    }

    /// Hashes the body as it is read. Returns whether the method has signatures.
    pub fn record_request(&self, request: &mut Request<Body>) -> bool {
        let method = request.uri().path().strip_prefix("/stockade.v1.Stockade/").unwrap_or_default();
        let max_response_bytes = match method {
            "Lookup" | "Query" | "GetBlock" | "GetEpochs" | "GetEvidence" | "GetPinnedDigests" => usize::MAX,
            "Read" => MAX_SIGNED_PAGE_BYTES,
            // Only their errors lack a proof.
            "GetBlockRange" | "GetResult" | "GetResults" => 0,
            _ => return false,
        };
        *self.lock_state() = TranscriptState {
            method: method.into(),
            max_response_bytes: Some(max_response_bytes),
            ..Default::default()
        };
        let transcript = self.clone();
        *request.body_mut() = Body::new(std::mem::take(request.body_mut()).map_frame(move |frame| {
            transcript.lock_state().request.update(frame.data_ref().map_or(&[][..], AsRef::as_ref));
            frame
        }));
        true
    }

    /// Hashes `body` as it is read.
    pub fn record_response(&self, body: Body) -> Body {
        let transcript = self.clone();
        Body::new(body.map_frame(move |frame| {
            let (mut state, data) =
                (transcript.lock_state(), frame.data_ref().map_or(&[][..], AsRef::as_ref));
            state.max_response_bytes =
                state.max_response_bytes.and_then(|limit| limit.checked_sub(data.len()));
            if state.max_response_bytes.is_some() {
                state.response.update(data);
            }
            drop(state);
            frame
        }))
    }

    pub fn has_signed_method(&self) -> bool {
        !self.lock_state().method.is_empty()
    }

    /// Returns `None` if this answer has no signature. `error_code` is empty if the call has succeeded.
    pub fn to_statement(&self, error_code: &str) -> Option<AnswerStatement> {
        let state = self.lock_state();
        let [request, response] =
            [&state.request, &state.response].map(|hasher| Digest(hasher.clone().finalize().into()));
        let (nonce, method, error_code) = (self.nonce, state.method.clone(), error_code.into());
        state.max_response_bytes.map(|_| AnswerStatement { nonce, method, request, response, error_code })
    }
}
