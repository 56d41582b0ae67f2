//! Offers a constant load to a running group, for measuring the client's CPU time with `time` or `perf stat`.
//!
//! `cargo run --release -p stockade-client --example load_benchmark -- GROUP_FILE RATE PAYLOAD_BYTES [ZIPF_EXPONENT]`

use std::{error::Error, time::Duration};

use stockade_client::{
    Client, ClientConfig,
    load::{ConstantLoad, start_load},
};
use stockade_types::GroupFile;

const DURATION: Duration = Duration::from_secs(6);

/// `TOKIO_WORKER_THREADS` sets the number of threads.
#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [group_file, rate_per_s, payload_bytes, zipf_exponent @ ..] = &arguments[..] else {
        return Err("usage: load_benchmark GROUP_FILE RATE PAYLOAD_BYTES [ZIPF_EXPONENT]".into());
    };
    let load = ConstantLoad {
        rate_per_s: rate_per_s.parse()?,
        duration: DURATION,
        payload_bytes: payload_bytes.parse()?,
        zipf_exponent: zipf_exponent.first().map(|text| text.parse()).transpose()?,
        seed: 0,
    };
    let epochs = GroupFile::read_from(group_file.as_ref())?.epochs;
    let schedule = load.into_schedule(epochs.get_newest().members);
    let report = start_load(&Client::new(epochs, ClientConfig::default()), schedule, |_| {})
        .wait_until_finished()
        .await;
    println!(
        "{} of {} saved, p50 {:.0} ms, p99 {:.0} ms, lateness p99 {:.1} ms",
        report.saved_count, report.offered_count, report.p50_ms, report.p99_ms, report.lateness_p99_ms
    );
    Ok(())
}
