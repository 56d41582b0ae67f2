//! The child processes of `dev`, and their resource use as the operating system reports it.
//!
//! Invariant: neither a replica nor its data outlives `dev`, even after SIGKILL. Each replica stops when its
//! standard input, a pipe from `dev`, closes. A cleanup process deletes the data when a second pipe closes, which
//! `dev` and every replica hold open.

use std::{
    fs::{self, File},
    io::{self, PipeWriter},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use nix::{time::ClockId, unistd::Pid};

use crate::{output::print_progress, run::wait_for_stdin_close};

const DIRECTORY_PREFIX: &str = "stockade-dev-";
const STOP_TIMEOUT: Duration = Duration::from_secs(20);
const LOG_TAIL_LINES: usize = 5;

pub struct ReplicaProcesses {
    pub directory: PathBuf,
    replicas: Vec<ReplicaProcess>,
    cleanup: Child,
    /// `None` only during the drop.
    cleanup_pipe: Option<PipeWriter>,
}

struct ReplicaProcess {
    child: Child,
    log_path: PathBuf,
    is_exit_reported: bool,
}

/// Returns a command for this executable. Its own process group keeps the terminal's Ctrl-C from reaching it.
fn create_command(subcommand: &str) -> io::Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    command.arg(subcommand).process_group(0);
    Ok(command)
}

/// The body of the cleanup process.
pub fn run_cleanup(directory: &Path) -> anyhow::Result<()> {
    let name = directory.file_name().unwrap_or_default().to_string_lossy();
    ensure!(name.starts_with(DIRECTORY_PREFIX), "{} was not created by `stockade dev`", directory.display());
    wait_for_stdin_close();
    fs::remove_dir_all(directory).with_context(|| format!("cannot delete {}", directory.display()))
}

impl ReplicaProcesses {
    /// Creates a new subdirectory of `parent_directory`, without replicas yet.
    pub fn create_in(parent_directory: &Path) -> anyhow::Result<Self> {
        let directory = fs::create_dir_all(parent_directory)
            .and_then(|()| tempfile::Builder::new().prefix(DIRECTORY_PREFIX).tempdir_in(parent_directory))
            .with_context(|| {
                format!("cannot create a directory in --data-directory {}", parent_directory.display())
            })?;
        let (reader, writer) = io::pipe()?;
        let cleanup = create_command("dev-cleanup")?
            .arg(directory.path())
            .stdin(reader)
            .stdout(Stdio::null())
            .spawn()?;
        Ok(Self { directory: directory.keep(), replicas: Vec::new(), cleanup, cleanup_pipe: Some(writer) })
    }

    /// Starts the next replica and returns its process id.
    pub fn start_replica(&mut self, config_path: &Path) -> anyhow::Result<u32> {
        let log_path = config_path.with_file_name("replica.log");
        let cleanup_pipe = self.cleanup_pipe.as_ref().context("the replicas are stopping")?.try_clone()?;
        let mut command = create_command("run")?;
        command.arg("--stop-on-stdin-close").arg("--config").arg(config_path);
        command.stdin(Stdio::piped()).stdout(cleanup_pipe).stderr(File::create(&log_path)?);
        let child = command.spawn().context("cannot start a replica process")?;
        let process_id = child.id();
        self.replicas.push(ReplicaProcess { child, log_path, is_exit_reported: false });
        Ok(process_id)
    }

    /// Describes each replica that has exited since the last call.
    pub fn take_exits(&mut self) -> Vec<String> {
        let replicas = self.replicas.iter_mut().enumerate().filter(|(_, replica)| !replica.is_exit_reported);
        let describe_exit = |(index, replica): (usize, &mut ReplicaProcess)| {
            let status = replica.child.try_wait().ok()??;
            Some(replica.report_exit(index, status))
        };
        replicas.filter_map(describe_exit).collect()
    }

    /// Returns the user and system time of each replica, or `None` for one that has exited.
    pub fn read_cpu_times(&self) -> Vec<Option<Duration>> {
        let read_cpu_time = |replica: &ReplicaProcess| {
            let process_id = Pid::from_raw(replica.get_process_id()? as i32);
            Some(ClockId::pid_cpu_clock_id(process_id).and_then(ClockId::now).ok()?.into())
        };
        self.replicas.iter().map(read_cpu_time).collect()
    }

    /// Returns the highest resident set size that any running replica has had.
    pub fn read_peak_rss_bytes(&self) -> Option<u64> {
        let read_peak = |replica: &ReplicaProcess| {
            let status = fs::read_to_string(format!("/proc/{}/status", replica.get_process_id()?)).ok()?;
            let value = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
            Some(value.trim_end_matches("kB").trim().parse::<u64>().ok()? * 1024)
        };
        self.replicas.iter().filter_map(read_peak).max()
    }

    /// Stops every replica, and describes each one that did not stop cleanly.
    pub fn stop_replicas(&mut self) -> Vec<String> {
        self.replicas.iter_mut().for_each(|replica| drop(replica.child.stdin.take()));
        let deadline = Instant::now() + STOP_TIMEOUT;
        let mut failures = Vec::new();
        for (index, mut replica) in self.replicas.drain(..).enumerate() {
            while matches!(replica.child.try_wait(), Ok(None)) && Instant::now() < deadline {
                std::thread::sleep(Duration::from_millis(5));
            }
            // Killing a child that has exited is a no-op.
            match replica.child.kill().and_then(|()| replica.child.wait()) {
                Ok(status) if status.success() || replica.is_exit_reported => {}
                Ok(status) => failures.push(replica.report_exit(index, status)),
                Err(error) => failures.push(format!("cannot stop replica {index}: {error}")),
            }
        }
        failures
    }
}

impl ReplicaProcess {
    /// Returns `None` once the id may belong to another process.
    fn get_process_id(&self) -> Option<u32> {
        (!self.is_exit_reported).then(|| self.child.id())
    }

    fn report_exit(&mut self, index: usize, status: ExitStatus) -> String {
        self.is_exit_reported = true;
        let log = fs::read_to_string(&self.log_path).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n  ");
        format!("replica {index} ended with {status}; its log ends with:\n  {tail}")
    }
}

impl Drop for ReplicaProcesses {
    fn drop(&mut self) {
        self.stop_replicas();
        self.cleanup_pipe = None;
        if let Err(error) = self.cleanup.wait() {
            print_progress(format_args!(
                "cannot wait for the deletion of {}: {error}",
                self.directory.display()
            ));
        }
    }
}
