//! `status`: asks every member of one or more groups for its own view.
//!
//! Invariant: a group's summary uses the value that `f + 1` members reach, so `f` members cannot inflate it, and
//! text from a member is escaped before it reaches the terminal.

use std::{fmt::Write, path::PathBuf, time::Duration};

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use stockade_client::{Client, ClientConfig};
use stockade_node::Problem;
use stockade_types::{Digest, Member, ReplicaId};
use tokio::task::JoinSet;

use crate::{
    client::{TlsOptions, parse_seconds, query_groups},
    diagnosis::{Causes, Verdict},
    options::GroupsOption,
    output::{OutputFormat, escape_text, format_ids, format_table},
};

/// A smaller distance from the group's height is normal.
const CATCH_UP_LAG_BLOCKS: u64 = 100;

/// Show each member of a group, or one line for each of several groups
///
/// Exits with status 1 if fewer than a quorum of any group's members are ready.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  stockade status --group groups/*.toml")]
pub struct StatusArguments {
    #[command(flatten)]
    groups: GroupsOption,
    /// How long to wait for each member
    #[arg(long, value_name = "S", default_value = "2", value_parser = parse_seconds)]
    timeout_s: Duration,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    tls: TlsOptions,
}

#[derive(Serialize)]
struct GroupStatus {
    group_file: String,
    name: String,
    verdict: Verdict,
    causes: Causes,
    group_id: Digest,
    epoch: u64,
    member_count: usize,
    quorum: usize,
    ready_count: usize,
    /// The members whose lanes get a minimal share, according to `f + 1` members.
    limited_lanes: Vec<ReplicaId>,
    /// `None` if fewer than `f + 1` members answered.
    height: Option<u64>,
    message_count: Option<u64>,
    replicas: Vec<MemberStatus>,
}

#[derive(Serialize)]
pub struct MemberStatus {
    pub replica: ReplicaId,
    api_address: String,
    /// The member's reply to `GET /v1/status`; null if there is an `error`.
    pub status: Value,
    pub error: Option<String>,
}

impl MemberStatus {
    fn find_member_entry(&self, replica: ReplicaId) -> Option<&Value> {
        self.status["members"].as_array()?.iter().find(|entry| entry["replica"] == replica.to_index())
    }

    fn get_problem(&self) -> Option<Problem> {
        Problem::deserialize(&self.status["problem"]).ok()
    }
}

async fn query_members(client: &Client) -> Vec<MemberStatus> {
    let query_member = |Member { replica, api_address, .. }: Member| {
        let client = client.clone();
        async move {
            let result = client.get_status(replica).await;
            let error = result.as_ref().err().map(ToString::to_string);
            MemberStatus { replica, api_address, status: result.unwrap_or_default(), error }
        }
    };
    let members = client.get_epochs().get_newest().epoch.members.clone();
    let mut replicas = members.into_iter().map(query_member).collect::<JoinSet<_>>().join_all().await;
    replicas.sort_by_key(|member| member.replica);
    replicas
}

/// Queries the members of the newest epoch that any member can prove.
pub async fn query_current_members(client: &Client) -> Vec<MemberStatus> {
    let replicas = query_members(client).await;
    let known = client.get_epochs().get_newest().clone();
    // A recovery can reuse or lower the epoch number.
    let has_other_recovery = |member: &&MemberStatus| {
        Digest::deserialize(&member.status["signing_id"]).is_ok_and(|id| id != known.signing_id)
    };
    let is_outdated =
        replicas.iter().any(|member| member.status["epoch"].as_u64() > Some(known.epoch.number))
            || replicas.iter().filter(has_other_recovery).count() >= known.thresholds.one_honest;
    if is_outdated && client.refresh_epochs().await.is_ok() { query_members(client).await } else { replicas }
}

async fn query_group(group_file: PathBuf, client: Client) -> GroupStatus {
    let replicas = query_current_members(&client).await;
    let membership = client.get_epochs().get_newest().clone();
    let get_attested = |field: &str| {
        let mut values: Vec<_> = replicas.iter().filter_map(|member| member.status[field].as_u64()).collect();
        values.sort_unstable();
        values.into_iter().nth_back(membership.thresholds.max_faulty)
    };
    let mut causes = Causes::default();
    for member in &replicas {
        match member.error {
            Some(_) => causes.record_missing_answer(member.replica),
            None => causes.record_problem(member.replica, member.get_problem().as_ref()),
        }
    }
    let answer_count = replicas.iter().filter(|member| member.error.is_none()).count();
    let ready_count = replicas.iter().filter(|member| member.status["is_ready"] == true).count();
    let is_limited = |replica: &ReplicaId| {
        let entries = replicas.iter().filter_map(|reporter| reporter.find_member_entry(*replica));
        entries.filter(|entry| entry["is_lane_limited"] == true).count() >= membership.thresholds.one_honest
    };
    let limited_lanes: Vec<_> = membership.members.iter().filter(is_limited).collect();
    GroupStatus {
        verdict: match Verdict::from_counts(membership.thresholds, answer_count, ready_count) {
            Verdict::Healthy if !limited_lanes.is_empty() => Verdict::Degraded,
            verdict => verdict,
        },
        limited_lanes,
        causes,
        group_file: group_file.display().to_string(),
        name: membership.epoch.name.clone(),
        group_id: membership.group_id,
        epoch: membership.epoch.number,
        member_count: membership.thresholds.member_count,
        quorum: membership.thresholds.quorum,
        ready_count,
        height: get_attested("height"),
        message_count: get_attested("message_count"),
        replicas,
    }
}

pub fn format_value(value: &Value) -> String {
    match value {
        Value::Null => "-".into(),
        Value::Number(number) => number.to_string(),
        Value::Bool(is_true) => if *is_true { "yes" } else { "no" }.into(),
        other => other.as_str().unwrap_or("?").escape_debug().take(40).collect(),
    }
}

fn format_groups(groups: &[GroupStatus]) -> String {
    let to_row = |group: &GroupStatus| {
        vec![
            group.name.escape_debug().to_string(),
            group.verdict.to_string(),
            group.group_id.to_string()[..12].to_owned(),
            group.epoch.to_string(),
            format!("{}/{}", group.ready_count, group.member_count),
            group.quorum.to_string(),
            format_value(&group.height.into()),
            format_value(&group.message_count.into()),
            group.group_file.clone(),
        ]
    };
    format_table(
        &["GROUP", "VERDICT", "ID", "EPOCH", "READY", "QUORUM", "HEIGHT", "MESSAGES", "FILE"],
        groups.iter().map(to_row),
    )
}

impl GroupStatus {
    /// Returns the state of `replica` that the most members report.
    fn get_member_state(&self, replica: ReplicaId) -> &Value {
        let entries = self.replicas.iter().filter_map(|reporter| reporter.find_member_entry(replica));
        let states: Vec<_> = entries.map(|entry| &entry["state"]).collect();
        let count_reports = |state: &&Value| states.iter().filter(|&other| other == state).count();
        states.iter().copied().max_by_key(count_reports).unwrap_or(&Value::Null)
    }

    fn format_members(&self) -> String {
        let to_row = |member: &MemberStatus| {
            let fields = ["role", "is_ready", "epoch", "view", "leader", "height", "message_count"];
            let values = [self.get_member_state(member.replica)]
                .into_iter()
                .chain(fields.map(|name| &member.status[name]));
            let identity = [member.replica.to_string(), member.api_address.escape_debug().to_string()];
            identity.into_iter().chain(values.map(format_value)).collect()
        };
        let header =
            ["REPLICA", "API", "STATE", "ROLE", "READY", "EPOCH", "VIEW", "LEADER", "HEIGHT", "MESSAGES"];
        let describe_catch_up = |member: &MemberStatus| {
            let (height, group_height) = (member.status["height"].as_u64()?, self.height?);
            (height.saturating_add(CATCH_UP_LAG_BLOCKS) < group_height).then(|| {
                let percent = 100.0 * height as f64 / group_height as f64;
                format!(
                    "replica {} is catching up: height {height} of {group_height} ({percent:.0}%)",
                    member.replica
                )
            })
        };
        let describe_problem = |member: &MemberStatus| {
            let problem = member.get_problem()?;
            Some(format!("replica {} is not ready: {}", member.replica, escape_text(&problem.message)))
        };
        let notes = (self.replicas.iter()).filter_map(|member| {
            member.error.clone().or(describe_catch_up(member)).or(describe_problem(member))
        });
        notes.fold(format_table(&header, self.replicas.iter().map(to_row)), |text, note| text + "\n" + &note)
    }
}

pub async fn run_status(arguments: StatusArguments) -> anyhow::Result<()> {
    let config = ClientConfig { request_timeout: arguments.timeout_s, ..arguments.tls.to_client_config()? };
    let groups = query_groups(&arguments.groups.groups, &config, query_group).await?;
    let mut text = String::new();
    for GroupStatus { name, verdict, causes, limited_lanes, .. } in
        groups.iter().filter(|group| group.verdict != Verdict::Healthy)
    {
        let reasons = [
            (!causes.is_empty()).then(|| causes.to_string()),
            (!limited_lanes.is_empty()).then(|| format!("limited lanes {}", format_ids(limited_lanes))),
        ];
        let reasons: Vec<_> = reasons.into_iter().flatten().collect();
        writeln!(text, "{}: {verdict}, {}", name.escape_debug(), reasons.join("; "))?;
    }
    if text.is_empty() {
        text = "HEALTHY, every member is ready\n".into();
    }
    write!(text, "\n{}", format_groups(&groups))?;
    if let [group] = &groups[..] {
        write!(text, "\n\n{}", group.format_members())?;
    }
    arguments.format.print_result(&serde_json::json!({"groups": groups}), text)?;
    let unready: Vec<_> = groups
        .iter()
        .filter(|group| group.ready_count < group.quorum)
        .map(|group| &*group.group_file)
        .collect();
    ensure!(unready.is_empty(), "fewer than a quorum of members are ready in {}", unready.join(", "));
    Ok(())
}
