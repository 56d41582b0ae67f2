//! Requests to the JSON API.

use std::time::Duration;

use serde_json::Value;

/// Sends a POST with `body`, or a GET without one, to `port` on loopback. Returns the HTTP status, or 0 without a
/// reply within `timeout`, and the body if it is JSON.
pub fn send_request(port: u16, path: &str, body: Option<&[u8]>, timeout: Duration) -> (u16, Value) {
    let config =
        ureq::Agent::config_builder().http_status_as_error(false).proxy(None).timeout_global(Some(timeout));
    let (agent, url) = (config.build().new_agent(), format!("http://127.0.0.1:{port}{path}"));
    let response = match body {
        Some(body) => agent.post(url).content_type("application/json").send(body),
        None => agent.get(url).call(),
    };
    let Ok(mut response) = response else { return (0, Value::Null) };
    let body = response.body_mut().with_config().read_to_vec().unwrap_or_default();
    (response.status().as_u16(), serde_json::from_slice(&body).unwrap_or_default())
}
