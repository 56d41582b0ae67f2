//! `replica withdraw-results`: ends a replica's use of results that wrong rules have produced.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use serde_json::json;
use stockade_results::{RESULT_DIRECTORY, ResultStore};

use crate::{backup::load_member, output::OutputFormat};

/// Stop serving and comparing a stopped replica's stored results from a height on
///
/// Use it only on a replica whose service stored results under wrong rules, while `f + 1` other members have the right
/// ones. If a replay differs because the rules have changed since, go back to the earlier rules instead. After its start,
/// the replica serves those results again that the other members confirm. It answers `pruned` for the rest, and never
/// stores others in their place.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  stockade replica withdraw-results --config config.toml --from-height 5120"
)]
pub struct WithdrawResultsArguments {
    /// The replica's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The height that `service_error` in the replica's status names, or the one at which the wrong rules began if that is lower
    #[arg(long, value_name = "HEIGHT", value_parser = clap::value_parser!(u64).range(1..))]
    from_height: u64,
    /// Also withdraw the results that the other members confirm, because a quorum ran the wrong rules
    #[arg(long)]
    include_confirmed: bool,
    #[command(flatten)]
    format: OutputFormat,
}

pub fn run_withdraw_results(arguments: WithdrawResultsArguments) -> anyhow::Result<()> {
    let (storage, first_height) = (load_member(&arguments.config)?.1.storage, arguments.from_height);
    let directory = storage.directory.join(RESULT_DIRECTORY);
    ensure!(directory.is_dir(), "the replica has no stored results: {} does not exist", directory.display());
    let _lock = stockade_storage::lock_directory(&storage.directory)?;
    let describe_failure = || format!("cannot use the results in {}", directory.display());
    let store =
        ResultStore::open(&storage.directory, storage.segment_bytes).with_context(describe_failure)?;
    let last_height = store.find_highest_height()?;
    ensure!(
        first_height <= last_height,
        "--from-height {first_height} is above the last stored results, at height {last_height}"
    );
    let (outcome, exception) = match arguments.include_confirmed {
        true => (store.withdraw_results(first_height), ""),
        false => (store.suspend_results(first_height), ", except those that the members confirm"),
    };
    outcome.with_context(describe_failure)?;
    arguments.format.print_result(
        &json!({"first_height": first_height, "last_height": last_height}),
        format_args!(
            "Withdrew the results at heights {first_height} to {last_height}{exception}; start the replica. To undo this, \
             stop it and delete the `.suspended` and `.withdrawn` files of those heights in {}",
            directory.display()
        ),
    )
}
