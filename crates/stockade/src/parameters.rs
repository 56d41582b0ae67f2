//! Limits on the group parameters that operators choose, and `group show`.
//!
//! These limits are narrower than those of the format, so that every existing group file still opens.

use anyhow::ensure;
use serde_json::json;
use stockade_types::{MAX_PAYLOAD_BYTES, Parameters, Thresholds};

use crate::{
    client::ClientOptions,
    member::format_replicas,
    options::apply_assignments,
    output::{OutputFormat, print_progress},
    status::format_table,
};

/// Half of the interval at which an idle leader must propose to avoid suspicion.
const MAX_BLOCK_INTERVAL_MS: u64 = 500;
/// One lane may get only a third of the capacity, and must order the largest message within a submission's 10 s.
const MIN_CAPACITY_BYTES_PER_S: u64 = 1_000_000;
const _: () = assert!(MIN_CAPACITY_BYTES_PER_S / 3 * 10 > MAX_PAYLOAD_BYTES as u64);

/// Applies the values of `--parameter`.
pub fn override_parameters(current: &Parameters, assignments: &[String]) -> anyhow::Result<Parameters> {
    let parameters = apply_assignments(current.clone(), "--parameter", assignments)?;
    check_changed_parameters(current, &parameters)?;
    Ok(parameters)
}

/// An unchanged value passes, so that it does not block the change of another parameter.
pub fn check_changed_parameters(current: &Parameters, next: &Parameters) -> anyhow::Result<()> {
    let Parameters { block_interval_ms, capacity_bytes_per_s, .. } = *next;
    ensure!(
        block_interval_ms <= MAX_BLOCK_INTERVAL_MS || block_interval_ms == current.block_interval_ms,
        "block_interval_ms {block_interval_ms} exceeds {MAX_BLOCK_INTERVAL_MS}; members would replace working leaders"
    );
    ensure!(
        capacity_bytes_per_s >= MIN_CAPACITY_BYTES_PER_S
            || capacity_bytes_per_s == current.capacity_bytes_per_s,
        "capacity_bytes_per_s {capacity_bytes_per_s} is below {MIN_CAPACITY_BYTES_PER_S}; a message of \
         {MAX_PAYLOAD_BYTES} bytes would time out"
    );
    Ok(())
}

/// Show a group's current parameters, leader order and members
///
/// Fetches and verifies the newest epoch. If no member answers, it shows the group file's newest epoch and says so.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  stockade group show --group group.toml")]
pub struct GroupShowArguments {
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run_group_show(arguments: GroupShowArguments) -> anyhow::Result<()> {
    let client = arguments.client.create_client(|_| {})?;
    let refresh = client.refresh_epochs().await;
    if let Err(error) = &refresh {
        print_progress(format_args!("note: the group may have a newer epoch than its group file: {error}"));
    }
    let membership = client.get_epochs().get_newest().clone();
    let (epoch, group_id) = (&membership.epoch, membership.group_id);
    let Thresholds { member_count, max_faulty, quorum, .. } = membership.thresholds;
    let members = epoch.members.iter().map(|member| {
        let addresses =
            [&member.peer_address, &member.api_address].map(|text| text.escape_debug().to_string());
        [[member.replica.to_string(), member.public_key.to_string()], addresses].concat()
    });
    let text = format!(
        "{}: group {group_id}, epoch {}\n{member_count} members: tolerates {max_faulty} faulty, quorum {quorum}\n\
         Leader order: {}\n\n{}\n{}",
        epoch.name.escape_debug(),
        epoch.number,
        format_replicas(&epoch.leader_order),
        toml::to_string(&epoch.parameters)?,
        format_table(&["REPLICA", "KEY", "PEER", "API"], members),
    );
    let result = json!({
        "name": epoch.name, "group_id": group_id, "epoch": epoch.number, "is_refreshed": refresh.is_ok(),
        "thresholds": membership.thresholds, "parameters": epoch.parameters, "leader_order": epoch.leader_order,
        "members": epoch.members,
    });
    arguments.format.print_result(&result, text)
}
