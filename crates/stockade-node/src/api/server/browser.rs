//! The rules that keep web pages out of the API.

use std::net::IpAddr;

use hyper::{
    Method,
    header::{HOST, ORIGIN},
    http::{request::Parts, uri::Authority},
};
use stockade_proto::ErrorCode;

use crate::api::{limits::ApiError, operations::Api};

/// Refuses what a page of another site can make a browser send: a POST, which always has an `Origin` header,
/// and any request to a name that the site has pointed at the loopback address.
pub fn check_browser_request(api: &Api, head: &Parts) -> Result<(), ApiError> {
    if let Some(origin) = head.headers.get(ORIGIN).filter(|_| head.method == Method::POST) {
        let message =
            format!("web pages may not post to the API, and the request has the Origin header {origin:?}");
        return Err(ApiError::new(ErrorCode::Forbidden, message));
    }
    if api.config.tls.is_some() || api.config.allow_plaintext {
        return Ok(());
    }
    match head.headers.get(HOST) {
        Some(host) if !Authority::try_from(host.as_bytes()).is_ok_and(|host| is_own_host(api, &host)) => {
            let message = format!(
                "the Host header {host:?} is not localhost, an IP address or a member's api_address; other names \
                     need api.tls or api.allow_plaintext"
            );
            Err(ApiError::new(ErrorCode::Forbidden, message))
        }
        _ => Ok(()),
    }
}

fn is_own_host(api: &Api, authority: &Authority) -> bool {
    let host = authority.host();
    host.eq_ignore_ascii_case("localhost")
        || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
        || (api.progress.get_node_status().epochs.get_newest().epoch.members.iter())
            .any(|member| member.api_address.eq_ignore_ascii_case(authority.as_str()))
}
