//! systemd units for a host's replicas and services.
//!
//! Invariant: text from the manifest stays one value of one directive.

use std::path::{Path, PathBuf};

use anyhow::Context;

use super::{
    limits::format_limits,
    manifest::Instance,
    unit_syntax::{format_command, quote_word},
};

pub const TARGET_NAME: &str = "stockade.target";
const REPLICA_TEMPLATE: &str = include_str!("../../stockade@.service");
const HEADER: &str = "# Written by `stockade fleet apply`. Change the manifest instead of this file.";
const REPLICA_COMMAND: [&str; 5] = ["stockade", "run", "--log-json", "--config", "config.toml"];
/// The replica's template has these too. It has further ones, which an interpreter or a JIT compiler may not tolerate.
const SERVICE_SANDBOX: &str = "UMask=0077\nProtectSystem=strict\nPrivateTmp=yes\nPrivateDevices=yes\nNoNewPrivileges=yes\n\
    CapabilityBoundingSet=\nProtectClock=yes\nProtectControlGroups=yes\nProtectKernelLogs=yes\nProtectKernelModules=yes\n\
    ProtectKernelTunables=yes\nRestrictNamespaces=yes\nLockPersonality=yes\n";

/// Returns the directives that run `command` in `directory`. Those in `limits` come last, so they take precedence.
fn format_execution(
    user: &str,
    directory: &Path,
    command: &[String],
    limits: &toml::Table,
) -> anyhow::Result<String> {
    let directory = directory.to_str().context("state_directory is not UTF-8")?;
    Ok(format!(
        "User={user}\nWorkingDirectory={}\nReadWritePaths={}\nExecStart={}\nCPUWeight=100\nIOWeight=100\nTasksMax=1024\n{}",
        directory.replace('%', "%%"),
        quote_word(directory)?,
        format_command(command)?,
        format_limits(limits)?
    ))
}

/// Returns the names of the units that run `instance`.
pub fn list_unit_names(instance: &Instance) -> Vec<String> {
    let service = (!instance.group.service_command.is_empty()).then(|| get_service_unit_name(&instance.name));
    service.into_iter().chain([format!("stockade@{}.service", instance.name)]).collect()
}

/// Returns the path below the unit directory of the file with an instance's command.
pub fn get_drop_in_path(instance_name: &str) -> PathBuf {
    format!("stockade@{instance_name}.service.d/fleet.conf").into()
}

fn get_service_unit_name(instance_name: &str) -> String {
    format!("stockade-service@{instance_name}.service")
}

/// Returns the path below the unit directory and the content of each file for `instance`.
pub fn create_instance_units(
    user: &str,
    instance: &Instance,
    directory: &Path,
    max_memory_bytes: Option<u64>,
) -> anyhow::Result<Vec<(PathBuf, String)>> {
    let Instance { name, group, .. } = instance;
    let default_command = REPLICA_COMMAND.map(String::from);
    let command = if group.command.is_empty() { &default_command[..] } else { &group.command };
    // The replica's own cap excludes socket buffers and the allocator's overhead, and knows no embedded service.
    let memory_limit = (max_memory_bytes.filter(|_| group.command.is_empty()))
        .map_or(String::new(), |bytes| format!("MemoryMax={}\n", bytes.saturating_add(bytes / 4)));
    let (mut units, mut dependencies) = (Vec::new(), format!("PartOf={TARGET_NAME}\n"));
    if !group.service_command.is_empty() {
        let unit_name = get_service_unit_name(name);
        let text = format!(
            "{HEADER}\n[Unit]\nDescription=Service of Stockade replica {name}\nPartOf=stockade@{name}.service\n\
             Before=stockade@{name}.service\nStartLimitIntervalSec=0\n\n\
             [Service]\nType=exec\nRestart=always\nRestartSec=1\n{SERVICE_SANDBOX}{}",
            format_execution(user, directory, &group.service_command, &group.service_limits)?
        );
        dependencies += &format!("Wants={unit_name}\n");
        units.push((unit_name.into(), text));
    }
    // An empty assignment clears the template's value.
    let text = format!(
        "{HEADER}\n[Unit]\n{dependencies}\n[Service]\nStateDirectory=\nExecStart=\n{memory_limit}{}",
        format_execution(user, directory, command, &group.limits)?
    );
    units.push((get_drop_in_path(name), text));
    Ok(units)
}

/// Returns the template of all replicas, and the target that starts those in `instance_names`.
pub fn create_host_units(instance_names: &[&str]) -> [(PathBuf, String); 2] {
    let dependencies: String =
        instance_names.iter().map(|name| format!("Wants=stockade@{name}.service\n")).collect();
    let target = format!(
        "{HEADER}\n[Unit]\nDescription=Stockade replicas of this host\n{dependencies}\n[Install]\nWantedBy=multi-user.target\n"
    );
    [("stockade@.service".into(), REPLICA_TEMPLATE.into()), (TARGET_NAME.into(), target)]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arguments_stay_text() {
        let words = ["a b", "$HOME %i", "\";\\x"].map(String::from);
        assert_eq!(format_command(&words).unwrap(), r#""a b" "$$HOME %%i" "\";\\x""#);
        assert!(format_command(&["a\nUser=root".into()]).is_err());
    }
}
