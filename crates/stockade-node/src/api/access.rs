//! Decides which requests a client may make: its certificate's role, and the rules that keep web pages out.

use std::net::IpAddr;

use hyper::{
    Method,
    header::{HOST, ORIGIN},
    http::{request::Parts, uri::Authority},
};
use stockade_client::proto::ErrorCode;

use super::{Api, error::ApiError};

/// Each role includes the lower ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ClientRole {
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

    fn check_role(self, required: Self) -> Result<(), ApiError> {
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

impl Api {
    /// Fails if `role` is below `required`, or if a learner is asked for messages. A recovery ends a learner's links, so
    /// it cannot detect that its log was abandoned.
    pub fn check_access(&self, role: ClientRole, required: ClientRole) -> Result<(), ApiError> {
        role.check_role(required)?;
        if required == ClientRole::Read && self.is_learner() {
            let message = "the replica is a learner, and serves no messages until an epoch lists its key";
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        // A duplicate submission would be answered from that log.
        if required == ClientRole::Write && self.is_learner() {
            return Err(ApiError::from_unready_snapshot(&self.node.get_snapshot()));
        }
        Ok(())
    }

    fn is_learner(&self) -> bool {
        self.learner_key.is_some_and(|key| {
            let snapshot = self.node.get_snapshot();
            !snapshot.epochs.has_member_key(snapshot.status.replica, key)
        })
    }

    /// Refuses what a page of another site can make a browser send: a POST, which always has an `Origin` header,
    /// and any request to a name that the site has pointed at the loopback address.
    pub fn check_browser_request(&self, head: &Parts) -> Result<(), ApiError> {
        if let Some(origin) = head.headers.get(ORIGIN).filter(|_| head.method == Method::POST) {
            let message = format!(
                "web pages may not post to the API, and the request has the Origin header {origin:?}"
            );
            return Err(ApiError::new(ErrorCode::Forbidden, message));
        }
        if self.config.tls.is_some() || self.config.allow_plaintext {
            return Ok(());
        }
        match head.headers.get(HOST) {
            Some(host) if !Authority::try_from(host.as_bytes()).is_ok_and(|host| self.is_own_host(&host)) => {
                let message = format!(
                    "the Host header {host:?} is not localhost, an IP address or a member's api_address; other names \
                     need api.tls or api.allow_plaintext"
                );
                Err(ApiError::new(ErrorCode::Forbidden, message))
            }
            _ => Ok(()),
        }
    }

    fn is_own_host(&self, authority: &Authority) -> bool {
        let host = authority.host();
        host.eq_ignore_ascii_case("localhost")
            || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
            || (self.node.get_snapshot().epochs.get_newest().epoch.members.iter())
                .any(|member| member.api_address.eq_ignore_ascii_case(authority.as_str()))
    }
}
