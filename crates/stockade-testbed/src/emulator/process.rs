//! The runner's handle on an emulator process. Dropping it ends the process.

use std::{
    io::{BufRead, BufReader, Write},
    path::Path,
    process::{Child, Command, Stdio},
    sync::mpsc,
};

use anyhow::Context;

use super::{EmulatorConfig, EmulatorSecond, LinkRule};

pub struct EmulatorProcess {
    child: Child,
    seconds: mpsc::Receiver<EmulatorSecond>,
}

impl EmulatorProcess {
    /// Returns once the advertised ports are bound.
    pub fn start(testbed_binary: &Path, config: &EmulatorConfig) -> anyhow::Result<Self> {
        let mut child = Command::new(testbed_binary)
            .arg("emulate")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .with_context(|| format!("cannot start the emulator {}", testbed_binary.display()))?;
        let mut lines = BufReader::new(child.stdout.take().expect("standard output is piped")).lines();
        let (sender, seconds) = mpsc::channel();
        let mut process = Self { child, seconds };
        process.write_line(config)?;
        lines.next().context("the emulator exited while starting")??;
        std::thread::spawn(move || {
            lines
                .map_while(|line| serde_json::from_str(&line.ok()?).ok())
                .all(|second| sender.send(second).is_ok())
        });
        Ok(process)
    }

    fn write_line(&mut self, value: &impl serde::Serialize) -> anyhow::Result<()> {
        let input = self.child.stdin.as_mut().expect("standard input is piped");
        writeln!(input, "{}", serde_json::to_string(value)?).context("the emulator has exited")
    }

    /// Replaces the rules in force.
    pub fn set_rules(&mut self, rules: &[LinkRule]) -> anyhow::Result<()> {
        self.write_line(&rules)
    }

    /// Returns the seconds that were completed since the previous call.
    pub fn take_seconds(&mut self) -> anyhow::Result<Vec<EmulatorSecond>> {
        if let Some(status) = self.child.try_wait()? {
            anyhow::bail!("the emulator ended with {status}");
        }
        Ok(self.seconds.try_iter().collect())
    }

    pub fn get_process_id(&self) -> u32 {
        self.child.id()
    }
}

impl Drop for EmulatorProcess {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
