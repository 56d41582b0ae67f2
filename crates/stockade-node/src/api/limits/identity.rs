//! Who a client is, and what the operator has configured for it.

use std::{
    net::{IpAddr, Ipv6Addr},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use stockade_types::Digest;

/// The limit of X.509.
const MAX_NAME_CHARACTERS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ClientKey {
    Address(IpAddr),
    Certificate(Digest),
    /// A certificate whose role may not submit.
    ReadOnlyCertificate(Digest),
}

impl ClientKey {
    pub fn from_address(address: IpAddr) -> Self {
        Self::Address(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }

    /// Returns the name of the client that `text` denotes, if that is an IP address or an IPv6 /64 prefix in any notation.
    pub fn find_address_name(text: &str) -> Option<String> {
        let address = text.strip_suffix("/64").unwrap_or(text).trim_matches(['[', ']']).parse().ok()?;
        Some(Self::from_address(address).format_name(None))
    }

    /// Returns a name that is safe in a metric's label and on a terminal. `common_name` is that of the certificate.
    pub fn format_name(self, common_name: Option<&str>) -> String {
        let replace_unsafe = |character: char| match character {
            '"' | '\\' => '_',
            _ if character.is_alphanumeric() || character == ' ' || character.is_ascii_graphic() => character,
            _ => '_',
        };
        match (self, common_name) {
            (Self::Address(IpAddr::V4(address)), _) => address.to_string(),
            (Self::Address(prefix), _) => format!("{prefix}/64"),
            (_, Some(name)) => name.chars().take(MAX_NAME_CHARACTERS).map(replace_unsafe).collect(),
            (Self::Certificate(digest) | Self::ReadOnlyCertificate(digest), None) => {
                format!("certificate {:.12}", digest.to_string())
            }
        }
    }
}

/// One table of `[api.clients]`. Each replica applies it to each certificate with that name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClientPolicy {
    /// When the replica must refuse messages, backlogged clients get shares in proportion to their weights. Default: 1.
    pub weight: u32,
    /// Submissions beyond it get `busy`, even if the replica has capacity. The burst is one second.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_messages_per_s: Option<u64>,
    /// The same for the messages' sizes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_bytes_per_s: Option<u64>,
}

impl Default for ClientPolicy {
    fn default() -> Self {
        Self { weight: 1, max_messages_per_s: None, max_bytes_per_s: None }
    }
}

impl ClientPolicy {
    pub(super) fn has_rate(&self) -> bool {
        self.max_messages_per_s.or(self.max_bytes_per_s).is_some()
    }

    /// Returns the time that a message takes at the stricter rate, with that rate's name and value.
    pub(super) fn find_cost(&self, size_bytes: u64) -> Option<(Duration, &'static str, u64)> {
        let rates = [
            ("max_messages_per_s", self.max_messages_per_s, 1),
            ("max_bytes_per_s", self.max_bytes_per_s, size_bytes),
        ];
        let compute_cost = |(name, rate, amount): (_, Option<u64>, u64)| {
            Some((Duration::from_nanos((amount * 1_000_000_000).checked_div(rate?)?), name, rate?))
        };
        rates.into_iter().filter_map(compute_cost).max()
    }
}

pub struct ClientIdentity {
    pub key: ClientKey,
    /// In `[api.clients]`, the status and the metrics.
    pub name: String,
    pub policy: ClientPolicy,
}
