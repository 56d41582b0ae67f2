//! The role of a client certificate, which decides the requests that its client may make.

use stockade_proto::ErrorCode;

use super::error::ApiError;

/// Each role includes the lower ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ClientRole {
    /// Everything that contains no message.
    Monitor,
    /// Also reads and looks up messages.
    Read,
    /// Also submits messages and records.
    Write,
}

impl ClientRole {
    fn get_name(self) -> &'static str {
        match self {
            Self::Monitor => "monitor",
            Self::Read => "read",
            Self::Write => "write",
        }
    }

    pub fn check_role(self, required: Self) -> Result<(), ApiError> {
        if self >= required {
            return Ok(());
        }
        let (required, actual) = (required.get_name(), self.get_name());
        let message = format!(
            "the request needs the role {required}, but the client certificate has the role {actual}"
        );
        Err(ApiError::new(ErrorCode::Forbidden, message))
    }
}
