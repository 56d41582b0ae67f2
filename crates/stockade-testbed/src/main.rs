//! The `stockade-testbed` command line. Results go to standard output; progress and errors go to standard error.

use std::process::ExitCode;

use clap::Parser;
use stockade_testbed::{adversary, artifact_service, commands, emulator, peak, search, simulation, table};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ERROR_EXIT_CODE: u8 = 2;

/// Checks Stockade's promises from outside, with real replica processes.
#[derive(Parser)]
#[command(version, after_help = "Example:\n  stockade-testbed run scenarios/ci.toml --report ci.json")]
enum Command {
    Run(Box<commands::RunArguments>),
    Merge(commands::MergeArguments),
    Placement(commands::PlacementArguments),
    /// Run a scenario in the deterministic simulator, and print its ratios
    #[command(
        after_help = "Example:\n  stockade-testbed simulate scenarios/starving_leader.toml --each --control --set duration_s=40"
    )]
    Simulate(simulation::SimulateArguments),
    Table(table::TableArguments),
    Peak(peak::PeakArguments),
    Search(search::SearchArguments),
    /// A hostile member, which `run` starts
    #[command(hide = true)]
    Adversary(adversary::AdversaryArguments),
    /// An honest member with the embedded service of `[artifacts]` or `[results]`, which `run` starts
    #[command(hide = true)]
    Member(artifact_service::ServiceArguments),
    /// The link emulator, which `run` starts and controls through standard input
    #[command(hide = true)]
    Emulate,
}

fn main() -> ExitCode {
    // As in `stockade`, so that adversaries and honest members allocate alike: freed pages return to the kernel after a
    // minute (four times this value in ms).
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 15_000);
    let result = match Command::parse() {
        Command::Run(arguments) => commands::run_scenario(&arguments),
        Command::Merge(arguments) => commands::merge_measurements(&arguments),
        Command::Placement(arguments) => commands::print_placement(&arguments).map(|()| ExitCode::SUCCESS),
        Command::Simulate(arguments) => simulation::simulate_scenario(&arguments),
        Command::Table(arguments) => table::run_table(&arguments),
        Command::Peak(arguments) => peak::find_peak(&arguments).map(|()| ExitCode::SUCCESS),
        Command::Search(arguments) => search::run_search(&arguments),
        Command::Adversary(arguments) => adversary::run_adversary(&arguments).map(|()| ExitCode::SUCCESS),
        Command::Member(arguments) => artifact_service::run_member(&arguments).map(|()| ExitCode::SUCCESS),
        Command::Emulate => emulator::serve_standard_streams().map(|()| ExitCode::SUCCESS),
    };
    result.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ERROR_EXIT_CODE.into()
    })
}
