//! One replica's process across its restarts, with its resource use from `/proc`.
//!
//! Invariant: only processes that were started here get signals, and none outlives the runner.

use std::{
    ffi::OsString,
    fs,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::Mutex,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use nix::{
    sched::{CpuSet, sched_setaffinity},
    sys::signal::Signal,
    unistd::Pid,
};
use stockade_types::ReplicaId;

use super::{POLL_INTERVAL, lock};

/// A process that has not ended this long after a signal is killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(20);

pub(super) struct ReplicaProcess {
    pub id: ReplicaId,
    /// Holds `config.toml`, the key, `data/` and the log.
    pub directory: PathBuf,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    command_line: Vec<OsString>,
    environment: Vec<(&'static str, OsString)>,
    preloaded_libraries: Vec<OsString>,
    cores: Option<CpuSet>,
    running: Option<RunningProcess>,
    is_shut_down: bool,
}

struct RunningProcess {
    child: Child,
    is_paused: bool,
    is_stopping: bool,
    sampled_at: Instant,
    sampled_cpu_ms: u64,
}

impl Drop for RunningProcess {
    /// libfaketime, if preloaded, deletes its shared memory only when the process exits normally.
    fn drop(&mut self) {
        for prefix in ["faketime_shm", "sem.faketime_sem"] {
            let _ = fs::remove_file(format!("/dev/shm/{prefix}_{}", self.child.id()));
        }
    }
}

/// Use since the previous sample of the same process.
pub(super) struct ProcessSample {
    pub cpu_ms: u64,
    pub running_ms: u64,
    pub rss_bytes: u64,
    pub peak_rss_bytes: u64,
}

#[expect(
    unsafe_code,
    reason = "the standard library has no safe way to set the parent-death signal or the affinity"
)]
fn configure_child(command: &mut Command, cores: Option<CpuSet>) {
    let configure = move || {
        cores.iter().try_for_each(|cores| sched_setaffinity(Pid::from_raw(0), cores))?;
        Ok(nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?)
    };
    // SAFETY: both system calls are async-signal-safe, and the closure neither allocates nor locks.
    unsafe { command.pre_exec(configure) };
}

impl ReplicaProcess {
    pub fn new(id: ReplicaId, directory: PathBuf, stockade_binary: &Path) -> Self {
        let replica = Self { id, directory, state: Mutex::default() };
        replica.set_binary(stockade_binary);
        replica
    }

    pub fn get_config_path(&self) -> PathBuf {
        self.directory.join("config.toml")
    }

    pub fn get_data_directory(&self) -> PathBuf {
        self.directory.join("data")
    }

    pub fn get_log_path(&self) -> PathBuf {
        self.directory.join("output.log")
    }

    /// Applies from the next start, like [`Self::preload_library`] and [`Self::set_cores`].
    pub fn set_command_line(&self, command_line: Vec<OsString>) {
        lock(&self.state).command_line = command_line;
    }

    pub fn push_arguments(&self, arguments: impl IntoIterator<Item = OsString>) {
        lock(&self.state).command_line.extend(arguments);
    }

    pub fn set_binary(&self, stockade_binary: &Path) {
        let config_path = self.get_config_path();
        self.set_command_line(vec![
            stockade_binary.into(),
            "run".into(),
            "--config".into(),
            config_path.into(),
        ]);
    }

    /// `environment` configures the library.
    pub fn preload_library(&self, library: &Path, environment: Vec<(&'static str, OsString)>) {
        let mut state = lock(&self.state);
        state.preloaded_libraries.push(library.into());
        state.environment.extend(environment);
    }

    pub fn set_cores(&self, cores: CpuSet) {
        lock(&self.state).cores = Some(cores);
    }

    /// Does nothing if the process is running. The kernel kills it when the calling thread ends.
    pub fn start(&self) -> anyhow::Result<()> {
        let mut state = lock(&self.state);
        ensure!(!state.is_shut_down, "the run has ended");
        if state.running.is_some() {
            return Ok(());
        }
        let log = fs::OpenOptions::new().create(true).append(true).open(self.get_log_path())?;
        let mut command = Command::new(&state.command_line[0]);
        command.args(&state.command_line[1..]).envs(state.environment.iter().cloned()).process_group(0);
        if !state.preloaded_libraries.is_empty() {
            command.env("LD_PRELOAD", state.preloaded_libraries.join(":".as_ref()));
        }
        configure_child(command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log), state.cores);
        let child =
            command.spawn().with_context(|| format!("cannot start {}", state.command_line[0].display()))?;
        state.running = Some(RunningProcess {
            child,
            is_paused: false,
            is_stopping: false,
            sampled_at: Instant::now(),
            sampled_cpu_ms: 0,
        });
        Ok(())
    }

    /// Returns whether a process exists and is not paused.
    pub fn is_active(&self) -> bool {
        lock(&self.state).running.as_ref().is_some_and(|running| !running.is_paused)
    }

    pub fn send_signal(&self, signal: Signal) -> anyhow::Result<()> {
        if let Some(running) = &mut lock(&self.state).running {
            running.is_paused = signal == Signal::SIGSTOP;
            running.is_stopping |= matches!(signal, Signal::SIGTERM | Signal::SIGKILL);
            nix::sys::signal::kill(Pid::from_raw(running.child.id() as i32), signal)?;
        }
        Ok(())
    }

    /// Sends `signal`, resumes the process and waits for its exit. Returns false if the process had to be killed instead.
    pub async fn stop(&self, signal: Signal) -> anyhow::Result<bool> {
        let deadline = Instant::now() + STOP_TIMEOUT;
        self.send_signal(signal)?;
        self.send_signal(Signal::SIGCONT)?;
        while self.poll_unexpected_exit()?.is_none() && lock(&self.state).running.is_some() {
            if Instant::now() > deadline {
                self.send_signal(Signal::SIGKILL)?;
            }
            tokio::time::sleep(POLL_INTERVAL / 5).await;
        }
        Ok(Instant::now() <= deadline)
    }

    /// Reaps the process if it has ended. Returns a description if nobody had asked it to.
    pub fn poll_unexpected_exit(&self) -> anyhow::Result<Option<String>> {
        let mut state = lock(&self.state);
        let Some(running) = &mut state.running else { return Ok(None) };
        let Some(status) = running.child.try_wait()? else { return Ok(None) };
        if state.running.take().is_some_and(|running| running.is_stopping) {
            return Ok(None);
        }
        let log = fs::read(self.get_log_path())?;
        let tail = String::from_utf8_lossy(&log[log.len().saturating_sub(500)..]);
        Ok(Some(format!("replica {} ended with {status}; its output ends with {:?}", self.id, tail.trim())))
    }

    /// Returns `None` if no process is running.
    pub fn take_sample(&self) -> Option<ProcessSample> {
        let mut state = lock(&self.state);
        let running = state.running.as_mut()?;
        let process = procfs::process::Process::new(running.child.id() as i32).ok()?;
        let (stat, status) = (process.stat().ok()?, process.status().ok()?);
        let cpu_ms = (stat.utime + stat.stime) * 1000 / procfs::ticks_per_second();
        let elapsed = std::mem::replace(&mut running.sampled_at, Instant::now()).elapsed();
        Some(ProcessSample {
            cpu_ms: cpu_ms.saturating_sub(std::mem::replace(&mut running.sampled_cpu_ms, cpu_ms)),
            running_ms: if running.is_paused { 0 } else { elapsed.as_secs_f64().mul_add(1000.0, 0.5) as u64 },
            rss_bytes: status.vmrss? * 1024,
            peak_rss_bytes: status.vmhwm? * 1024,
        })
    }

    /// Kills the process, and refuses to start it again.
    pub fn shut_down(&self) {
        let mut state = lock(&self.state);
        state.is_shut_down = true;
        if let Some(mut running) = state.running.take() {
            let _ = running.child.kill();
            let _ = running.child.wait();
        }
    }
}
