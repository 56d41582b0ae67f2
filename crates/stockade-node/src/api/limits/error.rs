//! The one error shape of the API, and its JSON and gRPC forms.

use std::{fmt, time::Duration};

use hyper::StatusCode;
use serde_json::{Value, json};
use stockade_proto::{ERROR_CODE_HEADER, ErrorCode};
use stockade_storage::ReadError;
use stockade_types::MessageError;
use tonic::{Code, Status, metadata::AsciiMetadataValue};

use crate::Problem;

/// For limits of the API itself, which clear as soon as earlier requests complete.
const DEFAULT_RETRY_AFTER: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub(crate) struct ApiError {
    pub code: ErrorCode,
    pub message: String,
    pub retry_after: Option<Duration>,
    /// Further fields of the JSON error object, and `stockade-*` trailers.
    pub details: Vec<(&'static str, Value)>,
}

impl ApiError {
    pub fn new(code: ErrorCode, message: impl fmt::Display) -> Self {
        let retry_after = match code {
            ErrorCode::Busy => Some(DEFAULT_RETRY_AFTER),
            ErrorCode::Unavailable => Some(Duration::from_secs(1)),
            _ => None,
        };
        // The text may quote input of any length.
        Self {
            code,
            message: message.to_string().chars().take(500).collect(),
            retry_after,
            details: Vec::new(),
        }
    }

    pub fn invalid(message: impl fmt::Display) -> Self {
        Self::new(ErrorCode::Invalid, message)
    }

    pub fn at_limit(name: &'static str, value: usize) -> Self {
        Self::new(ErrorCode::Busy, format!("the limit {name} = {value} is reached")).with_cause(name)
    }

    pub fn from_problem(code: ErrorCode, problem: &Problem) -> Self {
        Self::new(code, &problem.message).with_cause(problem.cause.get_name())
    }

    pub fn with_cause(mut self, cause: &'static str) -> Self {
        self.details.push(("cause", cause.into()));
        self
    }

    /// Stands for the evidence of a read that no barrier has preceded.
    pub fn from_missing_evidence() -> Self {
        Self::new(ErrorCode::Unavailable, "the replica has not confirmed that its log is complete")
    }

    pub fn from_uncertified_height(height: u64) -> Self {
        Self::new(ErrorCode::Unavailable, format!("the replica has no certificate for height {height} yet"))
    }

    /// Classifies a failure of the gRPC decoder.
    pub fn from_decoder_status(status: &Status) -> Self {
        match (ErrorCode::from_status(status), status.code()) {
            (ErrorCode::Unspecified, Code::OutOfRange) => Self::new(ErrorCode::TooLarge, status.message()),
            (ErrorCode::Unspecified, _) => Self::invalid(status.message()),
            (code, _) => Self::new(code, status.message()),
        }
    }

    pub fn get_statuses(&self) -> (StatusCode, Code) {
        match self.code {
            ErrorCode::Busy => (StatusCode::TOO_MANY_REQUESTS, Code::ResourceExhausted),
            ErrorCode::Unavailable | ErrorCode::Unspecified => {
                (StatusCode::SERVICE_UNAVAILABLE, Code::Unavailable)
            }
            ErrorCode::Invalid => (StatusCode::BAD_REQUEST, Code::InvalidArgument),
            ErrorCode::TooLarge => (StatusCode::PAYLOAD_TOO_LARGE, Code::InvalidArgument),
            ErrorCode::Expired => (StatusCode::GONE, Code::FailedPrecondition),
            ErrorCode::Pruned => (StatusCode::GONE, Code::OutOfRange),
            ErrorCode::OutcomeUnknown => (StatusCode::GATEWAY_TIMEOUT, Code::DeadlineExceeded),
            ErrorCode::NotFound => (StatusCode::NOT_FOUND, Code::NotFound),
            ErrorCode::GroupMismatch => (StatusCode::BAD_REQUEST, Code::FailedPrecondition),
            ErrorCode::Forbidden => (StatusCode::FORBIDDEN, Code::PermissionDenied),
        }
    }

    pub fn get_retry_after_ms(&self) -> u32 {
        self.retry_after.map_or(0, |delay| u32::try_from(delay.as_millis()).unwrap_or(u32::MAX))
    }

    pub fn get_cause(&self) -> Option<&str> {
        self.details.iter().find(|(name, _)| *name == "cause")?.1.as_str()
    }

    fn list_details(&self) -> impl Iterator<Item = (&'static str, Value)> {
        let retry_after = self.retry_after.map(|_| ("retry_after_ms", self.get_retry_after_ms().into()));
        self.details.iter().cloned().chain(retry_after)
    }

    pub fn to_json(&self) -> Value {
        let mut error = json!({"code": self.code.get_name(), "message": self.message});
        self.list_details().for_each(|(name, value)| error[name] = value);
        json!({ "error": error })
    }
}

impl From<ApiError> for Status {
    fn from(error: ApiError) -> Self {
        let mut status = Self::new(error.get_statuses().1, &error.message);
        status
            .metadata_mut()
            .insert(ERROR_CODE_HEADER, AsciiMetadataValue::from_static(error.code.get_name()));
        for (name, value) in error.list_details() {
            let key =
                format!("stockade-{}", name.replace('_', "-")).parse::<tonic::metadata::AsciiMetadataKey>();
            let text = value.as_str().map_or_else(|| value.to_string(), str::to_owned);
            if let (Ok(key), Ok(value)) = (key, text.parse()) {
                status.metadata_mut().insert(key, value);
            }
        }
        status
    }
}

impl From<MessageError> for ApiError {
    fn from(error: MessageError) -> Self {
        let is_too_large = matches!(error, MessageError::PayloadTooLarge(_));
        Self::new(if is_too_large { ErrorCode::TooLarge } else { ErrorCode::Invalid }, error)
    }
}

impl From<ReadError> for ApiError {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Pruned { first_height, first_index } => Self {
                details: vec![("first_index", first_index.into()), ("first_height", first_height.into())],
                ..Self::new(ErrorCode::Pruned, error)
            },
            _ => Self::new(ErrorCode::Unavailable, error),
        }
    }
}
