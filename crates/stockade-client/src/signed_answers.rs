//! Authenticates a member's answers that have no proof, if the client has no TLS.
//!
//! Invariant: without TLS, an answer counts toward `f + 1` members or a quorum only with that member's signature of the
//! call's [`Transcript`]. An answer with a proof needs none, so the signature is checked on demand.

use std::task::{Context, Poll};

use stockade_types::{Digest, PublicKey, ReplicaId, Signature};
use tonic::{
    body::Body,
    codegen::{
        BoxFuture,
        http::{Request, Response},
    },
    metadata::MetadataMap,
};
use tower::Service;

use crate::{
    ErrorCode, FailureKind, ReplicaFailure,
    channel::MemberChannel,
    group::Group,
    proto::{self, AnswerStatement, Transcript},
};

/// Asks one member to sign its answer to one call.
#[derive(Clone)]
pub(crate) struct SignatureRequest {
    replica: ReplicaId,
    group_id: Digest,
    public_key: PublicKey,
    transcript: Transcript,
}

impl Group {
    /// Returns `None` with TLS, and for a replica that is not a member.
    pub fn create_signature_request(&self, replica: ReplicaId) -> Option<SignatureRequest> {
        let is_needed = self.config.tls.is_none() && replica.to_follower_index().is_none();
        let public_key = self.get_membership().epoch.get_member(replica).filter(|_| is_needed)?.public_key;
        let transcript = Transcript::new(Digest(rand::random()));
        Some(SignatureRequest { replica, group_id: self.id, public_key, transcript })
    }
}

fn read_signature(metadata: &MetadataMap) -> Option<Signature> {
    metadata.get(proto::SIGNATURE_HEADER)?.to_str().ok()?.parse().ok()
}

impl SignatureRequest {
    fn check_statement(
        &self,
        statement: Option<AnswerStatement>,
        signature: Option<Signature>,
    ) -> Result<(), ReplicaFailure> {
        match statement.zip(signature) {
            Some((statement, signature))
                if self.public_key.verify_statement(self.group_id, &statement, &signature) =>
            {
                Ok(())
            }
            _ => Err(ReplicaFailure::new(
                self.replica,
                FailureKind::Unconfirmed,
                "without TLS, the answer needs a signature of the member's key; \
                 the address may be wrong, or the replica of an earlier release",
            )),
        }
    }

    /// Returns the failure that `status` states, unless that says something about the log or the service and is unsigned.
    fn check_failure(&self, status: &tonic::Status) -> ReplicaFailure {
        let failure = ReplicaFailure::from_status(self.replica, status);
        let code = failure.get_code();
        if !matches!(code, ErrorCode::Pruned | ErrorCode::NotFound | ErrorCode::Invalid)
            || !self.transcript.has_signed_method()
        {
            return failure;
        }
        let statement = self.transcript.to_statement(code.get_name());
        self.check_statement(statement, read_signature(status.metadata())).err().unwrap_or(failure)
    }
}

/// The signature of a successful call, which is not checked yet.
pub(crate) struct AnswerSignature(Option<(SignatureRequest, Option<Signature>)>);

pub(crate) fn read_call_result<T>(
    replica: ReplicaId,
    request: Option<SignatureRequest>,
    result: Result<tonic::Response<T>, tonic::Status>,
) -> Result<(tonic::Response<T>, AnswerSignature), ReplicaFailure> {
    match (result, request) {
        (Ok(response), request) => {
            let signature = request.map(|request| (request, read_signature(response.metadata())));
            Ok((response, AnswerSignature(signature)))
        }
        (Err(status), Some(request)) => Err(request.check_failure(&status)),
        (Err(status), None) => Err(ReplicaFailure::from_status(replica, &status)),
    }
}

/// Like [`read_call_result`], for an answer that never has a proof.
pub(crate) fn read_claim<T>(
    replica: ReplicaId,
    request: Option<SignatureRequest>,
    result: Result<tonic::Response<T>, tonic::Status>,
) -> Result<tonic::Response<T>, ReplicaFailure> {
    let (response, signature) = read_call_result(replica, request, result)?;
    signature.check_answer().map(|()| response)
}

impl AnswerSignature {
    /// Call it before counting an answer that has no proof.
    pub fn check_answer(&self) -> Result<(), ReplicaFailure> {
        let Some((request, signature)) = &self.0 else { return Ok(()) };
        request.check_statement(request.transcript.to_statement(""), *signature)
    }

    /// Checks the `signature` of a refusal on this submission stream.
    pub fn check_expiry(&self, message_ids: &[Digest], signature: &[u8]) -> Result<(), ReplicaFailure> {
        let Some((request, _)) = &self.0 else { return Ok(()) };
        let statement = AnswerStatement::from_expired_ids(request.transcript.nonce, message_ids);
        request.check_statement(Some(statement), signature.try_into().ok().map(Signature))
    }
}

/// The channel of one call.
#[derive(Clone)]
pub(crate) struct RecordingChannel {
    pub channel: MemberChannel,
    pub signature_request: Option<SignatureRequest>,
}

impl Service<Request<Body>> for RecordingChannel {
    type Response = Response<Body>;
    type Error = tonic::transport::Error;
    type Future = BoxFuture<Self::Response, Self::Error>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        self.channel.poll_ready(context)
    }

    fn call(&mut self, mut request: Request<Body>) -> Self::Future {
        let Some(SignatureRequest { public_key, transcript, .. }) = self.signature_request.clone() else {
            return Box::pin(self.channel.call(request));
        };
        for (name, value) in [
            (proto::NONCE_HEADER, transcript.nonce.to_string()),
            (proto::SIGNER_HEADER, public_key.to_string()),
        ] {
            request.headers_mut().insert(name, value.parse().expect("hex is a valid header value"));
        }
        let is_recorded = transcript.record_request(&mut request);
        let response = self.channel.call(request);
        Box::pin(async move {
            Ok(response.await?.map(|body| if is_recorded { transcript.record_response(body) } else { body }))
        })
    }
}
