//! The format versions of an epoch, and the bounds on its fields.

/// The `format_version` of the epochs from a recovery on. In them, each recovery changes
/// [`crate::Membership::signing_id`]. Earlier releases, which would verify the wrong history, refuse this version.
pub const RECOVERED_EPOCH_VERSION: u16 = 2;

/// The `format_version` of the epochs from the first one on that [has extended parameters](Parameters::is_extended). It
/// includes version 2. A group that never sets them keeps the versions that earlier clients read.
pub const EXTENDED_EPOCH_VERSION: u16 = 3;

/// Smallest group that tolerates a faulty member.
pub const MIN_MEMBERS: usize = 4;

/// Upper bound on the group name and on each address.
pub const MAX_NAME_BYTES: usize = 255;
