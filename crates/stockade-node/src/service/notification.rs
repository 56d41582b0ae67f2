//! What the service's threads report to the event loop.

use stockade_replica::{ServiceInput, StorageInput};

use super::screening::Screening;

pub(crate) enum ServiceNotification {
    Input(ServiceInput),
    /// Follows the inputs that describe the disk at the start.
    Attached,
    Storage(StorageInput),
    /// The [`super::ServiceHandle`] has requests.
    Requests,
    Screened(Vec<Screening>),
    Prune {
        height: u64,
    },
}
