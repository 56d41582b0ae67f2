//! The bounds of a search, and the rule that it omits.

/// Upper bound on [`Bounds::max_height`].
pub const MAX_HEIGHT: u8 = 4;

/// In each view, each block can get two new ordinary children and one closing child.
#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    pub view_count: u8,
    /// Counted from the epoch's base.
    pub max_height: u8,
}

/// The removal of one rule. Each must produce a counterexample.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weakening {
    /// Two votes make a certificate.
    SmallQuorum,
    /// Two reports start a view.
    FewReports,
    /// A voter accepts any anchor from the leader.
    UncheckedViewChange,
    /// Reports rank by height before view.
    RankByHeight,
    /// A voter commits without recording the prepare certificate, or after it has reported.
    UnrecordedCommit,
    /// A prepare does not become the anchor.
    FixedAnchor,
    /// A certificate below the anchor replaces it.
    LowerCertificate,
    /// A closing block may have a child in its epoch.
    ChildOfClosingBlock,
    /// The next epoch starts on a closing block that is only prepared.
    EarlyEpochStart,
    /// One member loses its disk and keeps signing in the same epoch.
    VoteAfterDiskLoss,
}
