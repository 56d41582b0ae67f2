//! `group show`.

use std::collections::BTreeMap;

use serde_json::json;
use stockade_types::Thresholds;

use crate::{
    client::ClientOptions,
    output::{OutputFormat, format_replicas, format_table, print_progress},
};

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
    let parameters = BTreeMap::from(epoch.parameters.list_values());
    let text = format!(
        "{}: group {group_id}, epoch {}\n{member_count} members: tolerates {max_faulty} faulty, quorum {quorum}\n\
         Leader order: {}\n\n{}\n{}",
        epoch.name.escape_debug(),
        epoch.number,
        format_replicas(&epoch.leader_order),
        toml::to_string(&parameters)?,
        format_table(&["REPLICA", "KEY", "PEER", "API"], members),
    );
    let result = json!({
        "name": epoch.name, "group_id": group_id, "epoch": epoch.number, "is_refreshed": refresh.is_ok(),
        "thresholds": membership.thresholds, "parameters": parameters, "leader_order": epoch.leader_order,
        "members": epoch.members,
    });
    arguments.format.print_result(&result, text)
}
