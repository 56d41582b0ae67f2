//! The `stockade` command line. Results go to standard output; progress and errors go to standard error.

mod adopt_directory;
mod adopt_key;
mod assignments;
mod backup;
mod check;
mod client;
mod dev;
mod diagnosis;
mod drain;
mod files;
mod fleet;
mod follow;
mod group_show;
mod group_update;
mod load;
mod logging;
mod member;
mod messages;
mod options;
mod output;
mod parameters;
mod profile;
mod recovery;
mod replica_init;
mod resources;
mod run;
mod setup;
mod sole_ranges;
mod status;
mod verify;
mod withdraw_results;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use client::block_on;

/// Uses about 5% less CPU than glibc's allocator; see `journal/event-loop.md`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A messaging layer for Byzantine replica groups.
#[derive(Parser)]
#[command(version = stockade_node::VERSION, after_help = "Example:\n  stockade dev --replicas 13 --rate 4000")]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
    /// TOML with defaults for group, tls_ca_file, tls_certificate_file and tls_key_file
    #[arg(long, value_name = "FILE", env = "STOCKADE_PROFILE", global = true, help_heading = "Profile")]
    profile: Option<std::path::PathBuf>,
}

#[derive(Subcommand)]
enum Command {
    Dev(dev::DevArguments),
    /// Internal to `dev`: deletes its directory once standard input closes
    #[command(hide = true)]
    DevCleanup {
        directory: std::path::PathBuf,
    },
    Init(setup::InitArguments),
    Keygen(setup::KeygenArguments),
    /// Create, check, show or update a group file, or suggest a leader order
    #[command(subcommand, after_help = "Example:\n  stockade group update --group group.toml")]
    Group(GroupCommand),
    /// Set up a replica on its own host
    #[command(subcommand, after_help = replica_init::REPLICA_INIT_EXAMPLE)]
    Replica(ReplicaCommand),
    /// Check a replica's configuration
    #[command(
        subcommand,
        after_help = "Example:\n  stockade config check --config local/replica-0/config.toml"
    )]
    Config(ConfigCommand),
    Fleet(fleet::FleetArguments),
    Run(run::RunArguments),
    Follow(follow::FollowArguments),
    Submit(messages::SubmitArguments),
    Subscribe(messages::SubscribeArguments),
    Status(status::StatusArguments),
    Peers(diagnosis::PeersArguments),
    Doctor(diagnosis::DoctorArguments),
    Drain(drain::DrainArguments),
    Load(load::LoadArguments),
    Member(member::MemberArguments),
    Verify(verify::VerifyArguments),
    Backup(backup::BackupArguments),
    Recovery(recovery::RecoveryArguments),
}

#[derive(Subcommand)]
enum GroupCommand {
    Create(setup::GroupCreateArguments),
    Check(check::GroupCheckArguments),
    Show(group_show::GroupShowArguments),
    SuggestLeaders(diagnosis::SuggestLeadersArguments),
    Update(group_update::GroupUpdateArguments),
}

#[derive(Subcommand)]
enum ReplicaCommand {
    Init(Box<replica_init::ReplicaInitArguments>),
    AdoptKey(adopt_key::AdoptKeyArguments),
    AdoptDirectory(adopt_directory::AdoptDirectoryArguments),
    WithdrawResults(withdraw_results::WithdrawResultsArguments),
}

#[derive(Subcommand)]
enum ConfigCommand {
    Check(check::ConfigCheckArguments),
}

fn run_command() -> anyhow::Result<ExitCode> {
    let matches = profile::apply_profile(CommandLine::command())?.get_matches();
    let result = match CommandLine::from_arg_matches(&matches)?.command {
        Command::Dev(arguments) => block_on(dev::run_dev(arguments)),
        Command::DevCleanup { directory } => dev::run_cleanup(&directory),
        Command::Group(GroupCommand::Check(arguments)) => check::run_group_check(arguments),
        Command::Config(ConfigCommand::Check(arguments)) => check::run_config_check(arguments),
        Command::Run(arguments) => return run::run_replica(arguments),
        Command::Follow(arguments) => return follow::run_follow(arguments),
        Command::Fleet(arguments) => fleet::run_fleet(arguments),
        Command::Init(arguments) => setup::run_init(arguments),
        Command::Keygen(arguments) => setup::run_keygen(arguments),
        Command::Group(GroupCommand::Create(arguments)) => setup::run_group_create(arguments),
        Command::Replica(ReplicaCommand::Init(arguments)) => {
            block_on(replica_init::run_replica_init(*arguments))
        }
        Command::Group(GroupCommand::Update(arguments)) => {
            block_on(group_update::run_group_update(arguments))
        }
        Command::Group(GroupCommand::Show(arguments)) => block_on(group_show::run_group_show(arguments)),
        Command::Group(GroupCommand::SuggestLeaders(arguments)) => {
            block_on(diagnosis::run_suggest_leaders(arguments))
        }
        Command::Submit(arguments) => block_on(messages::run_submit(arguments)),
        Command::Subscribe(arguments) => block_on(messages::run_subscribe(arguments)),
        Command::Status(arguments) => block_on(status::run_status(arguments)),
        Command::Peers(arguments) => block_on(diagnosis::run_peers(arguments)),
        Command::Doctor(arguments) => block_on(diagnosis::run_doctor(arguments)),
        Command::Drain(arguments) => drain::run_drain(arguments),
        Command::Load(arguments) => block_on(load::run_load(arguments)),
        Command::Member(arguments) => block_on(member::run_member(arguments)),
        Command::Verify(arguments) => verify::run_verify(arguments),
        Command::Backup(arguments) => backup::run_backup(arguments),
        Command::Recovery(arguments) => recovery::run_recovery(arguments),
        Command::Replica(ReplicaCommand::AdoptDirectory(arguments)) => {
            adopt_directory::run_adopt_directory(arguments)
        }
        Command::Replica(ReplicaCommand::AdoptKey(arguments)) => adopt_key::run_adopt_key(arguments),
        Command::Replica(ReplicaCommand::WithdrawResults(arguments)) => {
            withdraw_results::run_withdraw_results(arguments)
        }
    };
    result.map(|()| ExitCode::SUCCESS)
}

fn main() -> ExitCode {
    // Free pages return to the kernel after four times this many ms. With the default of 4 s, a steady load refaults them.
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 15_000);
    run_command().unwrap_or_else(|error| {
        output::print_progress(output::format_error(&error));
        ExitCode::FAILURE
    })
}
