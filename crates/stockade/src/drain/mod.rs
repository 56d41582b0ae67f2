//! `drain`: prepares a local replica for a stop, through its administrative socket.
//!
//! Invariant: of two replicas that drain at once, at most one counts the other. A member counts only if it reports,
//! while not draining, a height above the one at which this replica began to drain. Its own drain then begins at a
//! greater height than this replica's, which cannot hold in both directions, whatever the delays and clocks. Its vote
//! for such a height must have arrived too.
//! Likewise, a member's blocks count only if it reports them, while not draining, after this replica has reported its drain.

mod removed;
mod results;
mod signals;

use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, bail};
use serde::{Serialize, de::DeserializeOwned};
use stockade_client::{Client, ClientConfig};
use stockade_node::{AdminRequest, DrainReport, HeldHistory, NodeConfig, call_admin_socket, read_key_file};
use stockade_types::{GroupFile, HeightRanges, MemberSet, ReplicaId};

use self::{
    removed::check_removed_replica,
    results::{MemberCopies, ResultCheck},
    signals::run_interruptibly,
};
use crate::{
    client::{TlsOptions, block_on, parse_seconds},
    group_update::read_stored_epochs,
    output::{OutputFormat, format_ids},
    sole_ranges::{Copies, CopyCheck, LONG_READ_BLOCKS, fetch_copies, list_sole_ranges},
};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const API_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Hand over leadership, stop admitting messages, and report whether stopping this replica is safe
///
/// The replica keeps voting until it is stopped. The command waits until the replica has drained and the other
/// members form a quorum without it, and exits with status 1 if that does not happen within --timeout-s. A
/// command that fails ends the drain that it began. Otherwise the replica drains until it restarts or until `drain --undo`.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  stockade drain --config /var/lib/stockade/payments/config.toml \
                        && systemctl restart stockade@payments")]
pub struct DrainArguments {
    /// The replica's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Let a draining replica admit messages and lead again
    #[arg(long)]
    undo: bool,
    /// Votes beyond the quorum that must remain without this replica
    #[arg(long, value_name = "COUNT", default_value_t = 0, conflicts_with = "undo")]
    min_spare_votes: u8,
    /// Also fail while the replica holds blocks of which no other member has an intact copy, or results that fewer than
    /// f + 1 others can sign; for an archive, only the copies of other archives count
    #[arg(long, conflicts_with = "undo")]
    discard_disk: bool,
    /// How long to wait. Reading a copy for --discard-disk can take longer, while its blocks keep arriving
    #[arg(long, value_name = "S", default_value = "30", value_parser = parse_seconds)]
    timeout_s: Duration,
    #[command(flatten)]
    format: OutputFormat,
    // The command asks the members' APIs for --discard-disk, and for a removed replica.
    #[command(flatten)]
    tls: TlsOptions,
}

/// One round of observations.
#[derive(Serialize)]
struct DrainResult {
    #[serde(flatten)]
    report: DrainReport,
    is_safe_to_stop: bool,
    /// The blocks that would be lost with the disk. `None` without `--discard-disk`.
    sole_ranges: Option<HeightRanges>,
    /// The indexes of the results that fewer than `f + 1` members would have. `None` without `--discard-disk`.
    needed_results: Option<HeightRanges>,
    /// The indexes of the results that are lost with the disk, and that at most `f` members can sign.
    unprovable_results: HeightRanges,
    /// How many members have stated their blocks.
    #[serde(skip)]
    answer_count: usize,
    /// See [`Copies::failures`].
    #[serde(skip)]
    copy_failures: String,
    /// The members whose copies were read, because at most `f` members state them.
    #[serde(skip)]
    read_holders: Vec<ReplicaId>,
    /// See [`check_removed_replica`]. `None` for a member.
    #[serde(skip)]
    dependent_archives: Option<Vec<ReplicaId>>,
}

impl DrainResult {
    /// Returns why stopping is not safe; it is safe if the list is empty.
    fn list_obstacles(&self, min_spare_votes: u8) -> Vec<String> {
        let (report, dependent_archives) = (&self.report, self.dependent_archives.as_deref());
        let DrainReport { replica, leader, unordered_bytes, spare_vote_count, .. } = *report;
        let partly_linked = report.missing_voters.select_partly_linked(report.get_counted_members());
        let unusable_members = partly_linked | report.uncounted_members.iter().copied().collect();
        let obstacles = [
        (!report.is_draining).then(|| "it is not draining".into()),
        // The successor of a replaced host has the same id, and may lead.
        (leader == replica && dependent_archives.is_none()).then(|| "it still leads".into()),
        dependent_archives.filter(|archives| !archives.is_empty()).map(|archives| {
            format!(
                "it is the only complete archive, and other archives still need blocks that the ready members have \
                 pruned (replicas {})",
                format_ids(archives)
            )
        }),
        (unordered_bytes > 0).then(|| format!("{unordered_bytes} admitted bytes are not ordered")),
        (spare_vote_count < min_spare_votes.into()).then(|| {
            format!(
                "spare votes without it would be {spare_vote_count}, below --min-spare-votes {min_spare_votes} (members \
                 that are not voting, catching up, draining or hostile, or that lack links or their service: {})",
                format_ids(&unusable_members.iter().collect::<Vec<_>>())
            )
        }),
        self.sole_ranges.as_ref().filter(|ranges| !ranges.is_empty()).map(|ranges| match self.answer_count {
            0 => format!(
                "no member's API answers, so no copy of the blocks {ranges} is known; pass the --tls-* options that \
                 `stockade status` needs"
            ),
            answer_count => format!(
                "--discard-disk would lose the blocks {ranges}: none of the {answer_count} members that answer keeps them intact \
                 for as long, apart from any that are draining. Let an archive fetch them, or back up this replica{}",
                self.copy_failures
            ),
        }),
        self.needed_results.as_ref().filter(|indexes| !indexes.is_empty() && self.answer_count > 0).map(|indexes| {
            format!(
                "--discard-disk would lose the results at the indexes {indexes}: no other ready member keeps them for \
                 as long, or fewer than f + 1 can sign them. Wait until they have fetched them, or back up this replica and restore it on the new disk"
            )
        }),
    ];
        obstacles.into_iter().flatten().collect()
    }
}

fn has_counted_archive(report: &DrainReport) -> bool {
    report.archive_members.iter().any(|&member| report.get_counted_members().contains(member))
}

struct DrainCommand {
    arguments: DrainArguments,
    config: NodeConfig,
}

impl DrainCommand {
    fn call_replica<T: DeserializeOwned>(&self, request: AdminRequest) -> anyhow::Result<T> {
        let path = &self.config.admin_socket;
        call_admin_socket(path, request).with_context(|| {
            format!("cannot call admin_socket {}; is the replica running as this user?", path.display())
        })
    }

    fn set_draining(&self, is_draining: bool) -> anyhow::Result<DrainReport> {
        self.call_replica(if is_draining { AdminRequest::Drain } else { AdminRequest::UndoDrain })
    }

    /// Adds what the members' APIs state to `result`.
    async fn query_members(
        &self,
        result: &mut DrainResult,
        (copy_check, result_check): &mut (CopyCheck, ResultCheck),
        is_unlinked: bool,
    ) -> anyhow::Result<()> {
        let epochs = GroupFile::read_from(&self.config.group_file)?.epochs;
        // The members supply the epochs that an unreadable data directory does not.
        let epochs = read_stored_epochs(&epochs, &self.config).unwrap_or(epochs);
        let client = Client::new(epochs, self.arguments.tls.to_client_config()?);
        let public_key = read_key_file(&self.config.key_file)?.get_public_key();
        let history: HeldHistory = self.call_replica(AdminRequest::GetHistory)?;
        if is_unlinked {
            result.dependent_archives =
                check_removed_replica(&mut result.report, &history, public_key, &client).await;
        }
        if self.arguments.discard_disk {
            let membership = client.get_epochs().get_newest().clone();
            let others = membership.epoch.members.iter().filter(|member| member.public_key != public_key);
            let others: MemberSet = others.map(|member| member.replica).collect();
            let Copies { histories, failures, .. } =
                &fetch_copies(&client, others, std::slice::from_ref(&history), copy_check).await;
            result.copy_failures.clone_from(failures);
            let supplied = copy_check.supplied_heights.iter().filter(|(_, heights)| !heights.is_empty());
            result.read_holders = supplied.map(|(&holder, _)| holder).collect();
            result.sole_ranges = Some(list_sole_ranges(&history, histories.values()));
            let own_id = (membership.members - others).iter().next();
            let epochs = client.get_epochs();
            let own_address = (0..=membership.epoch.number).rev().find_map(|number| {
                let members = &epochs.get_membership(number)?.epoch.members;
                Some(members.iter().find(|member| member.public_key == public_key)?.api_address.clone())
            });
            let config = ClientConfig {
                followers: Vec::from_iter(own_address),
                ..self.arguments.tls.to_client_config()?
            };
            let own_client = &Client::new(epochs, config);
            let copies = MemberCopies { client: &client, own_id, own_client, others, histories };
            let list_own_blocks =
                |first_index| self.call_replica(AdminRequest::ListResults { first_index }).ok();
            result.needed_results =
                Some(result_check.list_needed_results(&history, &copies, list_own_blocks).await);
            result.unprovable_results.clone_from(&result_check.unprovable_indexes);
            result.answer_count = histories.len();
        }
        Ok(())
    }

    /// Returns the first round in which the request is fulfilled, or the last one before the timeout or an interruption.
    /// `is_own_drain` if this command begins the drain, and so may suspend it.
    fn wait_for_outcome(
        &self,
        is_own_drain: bool,
        is_interrupted: &mut dyn FnMut() -> bool,
    ) -> anyhow::Result<DrainResult> {
        let DrainArguments { undo, min_spare_votes, discard_disk, timeout_s, .. } = self.arguments;
        let mut deadline = Instant::now() + timeout_s;
        self.set_draining(!undo)?;
        let (mut drain_height, mut is_yielding, mut poll_interval) = (None, false, POLL_INTERVAL);
        let mut checks = <(CopyCheck, ResultCheck)>::default();
        loop {
            std::thread::sleep(poll_interval);
            let mut report: DrainReport = self.call_replica(AdminRequest::GetDrainReport)?;
            // Removed replicas can still have links with each other.
            let is_unlinked =
                !undo && report.counted_heights.len() + report.draining_members.len() + 1 < report.quorum;
            // Of simultaneous drains that leave too few votes, the one with the lowest id goes first.
            let must_yield = is_own_drain
                && !is_unlinked
                && (is_yielding || report.spare_vote_count < min_spare_votes.into())
                && report.draining_members.iter().any(|&member| member < report.replica);
            // A new drain begins only after the previous one was seen to end, or it could take that one's height.
            if must_yield != is_yielding && must_yield == report.is_draining {
                is_yielding = must_yield;
                self.set_draining(!must_yield)?;
            }
            report.is_draining &= !is_yielding;
            drain_height = report.is_draining.then(|| drain_height.unwrap_or(report.height));
            let has_archive_candidate = has_counted_archive(&report);
            if let Some(drain_height) = drain_height {
                report.discount_stale_members(drain_height);
                report.is_only_archive |= !report.archive_members.is_empty() && !has_counted_archive(&report);
            }
            // The other archive's status may arrive after those of a quorum.
            let is_archive_status_pending = has_archive_candidate && report.is_only_archive;
            let mut result = DrainResult {
                report,
                is_safe_to_stop: false,
                sole_ranges: None,
                needed_results: None,
                unprovable_results: HeightRanges::default(),
                answer_count: 0,
                copy_failures: String::new(),
                read_holders: Vec::new(),
                dependent_archives: None,
            };
            if is_unlinked || discard_disk {
                let count_blocks = |(copy_check, result_check): &(CopyCheck, ResultCheck)| {
                    copy_check.count_supplied_blocks() + result_check.dispensable_block_count
                };
                let (started_at, block_count) = (Instant::now(), count_blocks(&checks));
                // Reading a copy takes as long as its size needs.
                let wait_for_signal = async {
                    while !is_interrupted() {
                        tokio::time::sleep(POLL_INTERVAL).await;
                    }
                    bail!("interrupted while the members were asked")
                };
                block_on(async {
                    tokio::select! {
                        outcome = self.query_members(&mut result, &mut checks, is_unlinked) => outcome,
                        outcome = wait_for_signal => outcome,
                    }
                })?;
                // The observations from before a long read are outdated.
                if count_blocks(&checks) - block_count > LONG_READ_BLOCKS {
                    deadline += started_at.elapsed();
                    continue;
                }
            }
            if !result.report.is_draining {
                checks = Default::default();
            }
            poll_interval = if is_unlinked || discard_disk { API_POLL_INTERVAL } else { POLL_INTERVAL };
            result.is_safe_to_stop = result.list_obstacles(min_spare_votes).is_empty();
            let is_fulfilled = if undo {
                !result.report.is_draining
            } else {
                result.is_safe_to_stop && !is_archive_status_pending
            };
            if is_fulfilled || Instant::now() >= deadline || is_interrupted() {
                return Ok(result);
            }
        }
    }

    fn drain_replica(&self, is_interrupted: &mut dyn FnMut() -> bool) -> anyhow::Result<()> {
        let DrainArguments { undo, min_spare_votes, format, .. } = self.arguments;
        let is_own_drain =
            !undo && !self.call_replica::<DrainReport>(AdminRequest::GetDrainReport)?.is_draining;
        // A paused replica executes the request when it resumes, although the call times out.
        let mut result = self.wait_for_outcome(is_own_drain, is_interrupted).map_err(|error| {
            match is_own_drain && self.set_draining(false).is_err() {
                true => {
                    error.context("the replica may still be draining; `stockade drain --undo` ends the drain")
                }
                false => error,
            }
        })?;
        let obstacles = result.list_obstacles(min_spare_votes).join("; ");
        let mut advice = "It keeps voting; `stockade drain --undo` ends the drain";
        if is_own_drain && !result.is_safe_to_stop {
            self.set_draining(false)?;
            (result.report.is_draining, advice) = (false, "The drain was undone");
        }
        let DrainReport { replica, leader, spare_vote_count, is_draining, is_only_archive, .. } =
            result.report;
        let unprovable_advice = format!(
            "\nOther members have each of its blocks and provable results, so its disk can be discarded. That loses the \
             results at the indexes {}, which have no proof, and which at most f members can sign",
            result.unprovable_results
        );
        let disk_advice = match (&result.sole_ranges, is_only_archive) {
            (Some(_), _) if !result.unprovable_results.is_empty() => &unprovable_advice,
            (Some(_), _) => {
                "\nOther members have each of its blocks and results, so its disk can be discarded"
            }
            (None, true) => {
                "\nDo not discard its disk without a backup of it: no linked member stores its oldest blocks and its results without damage, \
                 apart from any that are draining or unavailable"
            }
            (None, false) => "",
        };
        let mut disk_advice = disk_advice.to_owned();
        disk_advice.extend((!result.read_holders.is_empty()).then(|| {
            format!(
                "\nAt most f members keep some of its blocks (replicas {}), and each has supplied them. Keep a backup until \
                 the new disk has them, unless you trust one of those members",
                format_ids(&result.read_holders)
            )
        }));
        let outcome = match (undo, is_draining) {
            (true, false) => Ok(format!("replica {replica} is no longer draining")),
            (true, true) => Err(format!("replica {replica} is still draining")),
            (false, _) if result.is_safe_to_stop => Ok(format!(
                "replica {replica} is drained and safe to stop: replica {leader} leads; spare votes without it: {spare_vote_count}{disk_advice}"
            )),
            (false, _) if result.dependent_archives.is_some() => Err(format!(
                "replica {replica} is not a member, and is not safe to stop according to the members' APIs: {obstacles}. `stockade status` \
                 names the causes; pass any --tls-* options that it needs to this command too. {advice}"
            )),
            (false, _) => Err(format!("replica {replica} is not safe to stop: {obstacles}. {advice}")),
        };
        match outcome {
            Ok(text) => format.print_result(&result, text),
            Err(message) if format.json => format.print_result(&result, "").and_then(|()| bail!(message)),
            Err(message) => bail!(message),
        }
    }
}

/// A termination signal takes effect once the drain is undone.
pub fn run_drain(arguments: DrainArguments) -> anyhow::Result<()> {
    let command = DrainCommand { config: NodeConfig::read_from(&arguments.config)?, arguments };
    run_interruptibly(|is_interrupted| command.drain_replica(is_interrupted))
}
