//! The `stockade` command line. Results go to standard output; progress and errors go to standard error.

mod check;
mod client;
mod dev;
mod diagnosis;
mod drain;
mod group_update;
mod load;
mod member;
mod messages;
mod options;
mod output;
mod run;
mod setup;
mod status;
mod verify;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use client::block_on;

/// Uses about 5% less CPU than glibc's allocator; see `journal/event-loop.md`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A messaging layer for Byzantine replica groups.
#[derive(Parser)]
#[command(version, after_help = "Example:\n  stockade dev --replicas 13 --rate 4000")]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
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
    /// Create, check or update a group file
    #[command(subcommand, after_help = "Example:\n  stockade group update --group group.toml")]
    Group(GroupCommand),
    /// Set up a replica on its own host
    #[command(subcommand, after_help = setup::REPLICA_INIT_EXAMPLE)]
    Replica(ReplicaCommand),
    /// Check a replica's configuration
    #[command(
        subcommand,
        after_help = "Example:\n  stockade config check --config local/replica-0/config.toml"
    )]
    Config(ConfigCommand),
    Run(run::RunArguments),
    Submit(messages::SubmitArguments),
    Subscribe(messages::SubscribeArguments),
    Status(status::StatusArguments),
    Peers(diagnosis::PeersArguments),
    Doctor(diagnosis::DoctorArguments),
    Drain(drain::DrainArguments),
    Load(load::LoadArguments),
    Member(member::MemberArguments),
    Verify(verify::VerifyArguments),
}

#[derive(Subcommand)]
enum GroupCommand {
    Create(setup::GroupCreateArguments),
    Check(check::GroupCheckArguments),
    Update(group_update::GroupUpdateArguments),
}

#[derive(Subcommand)]
enum ReplicaCommand {
    Init(setup::ReplicaInitArguments),
}

#[derive(Subcommand)]
enum ConfigCommand {
    Check(check::ConfigCheckArguments),
}

fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Dev(arguments) => block_on(dev::run_dev(arguments)),
        Command::DevCleanup { directory } => dev::run_cleanup(&directory),
        Command::Group(GroupCommand::Check(arguments)) => check::run_group_check(arguments),
        Command::Config(ConfigCommand::Check(arguments)) => check::run_config_check(arguments),
        Command::Run(arguments) => run::run_replica(arguments),
        Command::Init(arguments) => setup::run_init(arguments),
        Command::Keygen(arguments) => setup::run_keygen(arguments),
        Command::Group(GroupCommand::Create(arguments)) => setup::run_group_create(arguments),
        Command::Replica(ReplicaCommand::Init(arguments)) => setup::run_replica_init(arguments),
        Command::Group(GroupCommand::Update(arguments)) => {
            block_on(group_update::run_group_update(arguments))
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
    }
}

fn main() -> ExitCode {
    match run_command(CommandLine::parse().command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            output::print_progress(format_args!("error: {error:#}"));
            ExitCode::FAILURE
        }
    }
}
