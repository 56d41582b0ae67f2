//! A read barrier passes only at a height that covers every receipt that an honest host could issue at its request.

use std::collections::BTreeMap;

use stockade_replica::Output;

use super::{Violation, require};
use crate::HostId;

#[derive(Default)]
pub(crate) struct BarrierChecker {
    /// The highest block that an honest host has delivered with its certificate.
    certified_height: u64,
    /// That height at each request that has not passed, by host and token.
    required_heights: BTreeMap<(HostId, u64), u64>,
    pub passed_tokens: BTreeMap<HostId, u64>,
}

impl BarrierChecker {
    pub fn record_request(&mut self, host: HostId, token: u64) {
        self.required_heights.insert((host, token), self.certified_height);
    }

    pub fn check_output(&mut self, host: HostId, output: &Output) -> Result<(), Violation> {
        match *output {
            Output::Deliver(ref delivered) if delivered.block.certificate.is_some() => {
                self.certified_height = self.certified_height.max(delivered.block.header.height);
            }
            Output::ReadBarrier { token, height } => {
                self.passed_tokens.insert(host, token);
                for ((_, token), required_height) in
                    self.required_heights.extract_if((host, 0)..=(host, token), |_, _| true)
                {
                    require!(
                        height >= required_height,
                        Durability,
                        "host {host} passed barrier {token} at height {height}, but {required_height} was certified before"
                    );
                }
            }
            _ => {}
        }
        Ok(())
    }
}
