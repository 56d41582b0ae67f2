//! Generates the gRPC code of the service contract, and records the commit of a release build. `proto` is a symbolic
//! link, which `cargo package` resolves.

use std::{env, process::Command};

/// Returns `None` outside a Git checkout.
fn run_git(arguments: &[&str]) -> Option<String> {
    let output =
        Command::new("git").args(arguments).output().ok().filter(|output| output.status.success())?;
    Some(String::from_utf8(output.stdout).ok()?.trim().to_owned())
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    // A debug build omits the commit, because every commit would otherwise recompile the crate.
    let mut revision = "debug build".to_owned();
    if env::var("PROFILE")? == "release" {
        if let Some(path) = run_git(&["rev-parse", "--git-path", "logs/HEAD"]) {
            println!("cargo::rerun-if-changed={path}");
        }
        revision = run_git(&["rev-parse", "--short", "HEAD"]).unwrap_or("unknown commit".into());
    }
    println!("cargo::rustc-env=STOCKADE_REVISION={revision}");

    println!("cargo::rerun-if-changed=proto/stockade/v1/service.proto");
    let descriptors = protox::compile(["stockade/v1/service.proto"], ["proto"])?;
    tonic_prost_build::configure().bytes(".").build_transport(false).compile_fds(descriptors)?;
    Ok(())
}
