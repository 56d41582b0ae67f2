//! A profile: a TOML file with default values for the options that every client command repeats.

use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::Command;
use serde::{Deserialize, Serialize};

use stockade_types::read_toml_file;

/// Relative paths start at the profile's directory.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Profile {
    pub group: Option<PathBuf>,
    pub tls_ca_file: Option<PathBuf>,
    pub tls_certificate_file: Option<PathBuf>,
    pub tls_key_file: Option<PathBuf>,
}

impl Profile {
    fn get_value(&self, option: &str) -> Option<&PathBuf> {
        match option {
            "group" => self.group.as_ref(),
            "tls-ca-file" => self.tls_ca_file.as_ref(),
            "tls-certificate-file" => self.tls_certificate_file.as_ref(),
            "tls-key-file" => self.tls_key_file.as_ref(),
            _ => None,
        }
    }

    fn set_defaults(&self, command: Command, directory: &Path) -> Command {
        let command =
            command.mut_args(|option| match option.get_long().and_then(|name| self.get_value(name)) {
                Some(path) => option.required(false).default_value(directory.join(path).into_os_string()),
                None => option,
            });
        command.mut_subcommands(|subcommand| self.set_defaults(subcommand, directory))
    }
}

/// Returns `command` with the defaults of the profile that `--profile` or `STOCKADE_PROFILE` names.
pub fn apply_profile(command: Command) -> anyhow::Result<Command> {
    let matches = command.clone().ignore_errors(true).try_get_matches().unwrap_or_default();
    let Ok(Some(path)) = matches.try_get_one::<PathBuf>("profile") else { return Ok(command) };
    let profile: Profile = read_toml_file(path).context("--profile")?;
    Ok(profile.set_defaults(command, path.parent().unwrap_or(path)))
}
