//! Deliberate bugs that tests switch on, to show that the checks can fail.
//!
//! [`Mutation::is_active`] is constant `false`, and the compiler removes the mutated code, unless
//! both the `mutations` feature and debug assertions are on. The feature alone is not enough,
//! because `cargo build --release --all-targets` unifies the features of dev-dependencies into the
//! release binary.

/// A deliberate bug.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// The target activates on a COMMIT that does not name its nonce.
    CommitWithoutNonce,
    /// The target answers a COMMIT for an unknown nonce with RELEASE.
    ReleaseUnknownNonce,
    /// The source resumes on a timeout after COMMIT.
    ResumeAfterCommitTimeout,
    /// The target activates a prepared batch because the source is known to be dead.
    ActivateOnSourceDeath,
    /// The source accepts a READY that names another `handoff_id`.
    ReadyNotMatched,
    /// An owner waits for a new standby only once that has acknowledged its eligibility.
    GateOnlyAfterConfigurationAck,
    /// An owner stops waiting for a standby as soon as it has sent the configuration without it.
    DismissStandbyWithoutAck,
    /// An owner drops a silent standby without the witness's vote.
    DropStandbyOnTimeout,
    /// An owner changes its configuration again before its standbys have acknowledged the last change.
    ReconfigureWhileUnsettled,
    /// An owner changes the ballot while two standbys are eligible.
    SplitBallotOfTwoStandbys,
    /// During a change of the witness, an owner continues alone with the old witness's vote only.
    OneVoteEndsBothBallots,
    /// An owner with two eligible standbys commits what either has acknowledged.
    CommitOnAnyAck,
    /// A standby that has taken over tells the owner that it has left.
    ReportTakeoverAsDeparture,
    /// A standby starts an ended replica again on a repeated message.
    RestartEndedReplica,
    /// A standby acknowledges an item although an earlier one is missing.
    AcknowledgePastGap,
    /// A standby takes over with the vote of an earlier ballot.
    TakeOverOnStaleVote,
    /// A standby acknowledges items after its takeover.
    AcknowledgeAfterTakeover,
    /// A witness votes in a ballot that names its previous process.
    RestartedWitnessVotes,
    /// A witness that has forgotten an earlier ballot votes in it again.
    VoteInEarlierBallot,
    /// A witness votes for every contender.
    VoteTwice,
    /// A successor continues at the logged packet number.
    ContinueAtLoggedNumber,
    /// An owner uses packet numbers that no committed entry has reserved.
    ExceedReservation,
    /// An owner with two eligible standbys sends while either's lease runs.
    UseLongestLease,
    /// An owner counts its lease from the acknowledgment's arrival.
    CountLeaseFromAck,
    /// A successor does not wait for the end of its owner's lease.
    TakeOverWithinLease,
    /// A router sends the replies of a replaced owner.
    SkipRouterFence,
    /// A source sends COMMIT before its standby knows of it.
    CommitBeforeNote,
    /// A protected connection sends its packets before their entry is committed.
    SkipOutputGate,
    /// The snapshot omits an out-of-order range of a receive stream.
    DropOutOfOrderRange,
    /// The source discards a held packet instead of forwarding it.
    DropHeldPacket,
    /// The restore derives header protection keys from the current secrets.
    DeriveHeaderKeysAgain,
    /// The restore of an open handshake lowers its next Handshake packet number.
    RestartHandshakeNumbers,
    /// A survivor query ends after one round.
    SingleSurvivorQueryRound,
    /// A survivor query ignores connections that arrive between its rounds.
    IgnoreArrivals,
    /// A survivor query goes on without the report of a silent process.
    CountSilenceAsDenial,
    /// A survivor query does not ask the processes that only other members know.
    IgnoreUnknownProcesses,
    /// A survivor query ends although a process of its first round has left without a second report.
    IgnoreDepartures,
    /// A survivor query ends although a connection has arrived at a process that its first round lacked.
    IgnoreNewMembers,
    /// A member records an older node before any member list has named that node's peers.
    RecordUnlistedPeer,
    /// The registry evicts a node although over a third of the site is silent.
    EvictDuringOutage,
    /// A worker creates a group as soon as one lane of the directory has granted its name.
    CreateWithOneGrant,
    /// A shard's recovery finishes although the leader's copy of the site's registry is outdated.
    RecoverWithOutdatedCopy,
    /// A worker runs its groups after the end of its node's lease.
    RunGroupsWithoutLease,
    /// A survivor query accepts a report from an earlier round.
    AcceptStaleReport,
    /// A snapshot names only the connection's latest owner.
    ForgetEarlierOwners,
    /// A freeze does not end the generation of IDs that a worker has saved for its successor.
    KeepSavedGeneration,
    /// The gateway's connector obeys the attachment that arrives last, whatever its epoch.
    SkipConnectorFence,
    /// A process takes groups before every process in its registry has acknowledged it.
    RegisterUnacknowledged,
    /// A recovery of group names ends after one round.
    SingleShardRecoveryRound,
    /// A recovery can end in the round in which a process dies.
    IgnoreDeathInShardRecovery,
    /// A worker does not report a group that it has prepared.
    HidePreparedGroup,
    /// A leader grants a name before its recovery is complete.
    GrantBeforeShardRecovery,
    /// A worker creates a group on a grant whose ballot is not the one that it has promised.
    AcceptOutdatedGrant,
    /// A silent process comes off the registry as if it were proven dead.
    SilenceProvesGroupDeath,
    /// The target accepts a group with the members that it could restore.
    MoveGroupPartly,
    /// The target runs a group, and leaves its first member prepared.
    ActivateGroupPartly,
    /// A worker handles the messages of held packets before their group runs again.
    RunMembersBeforeGroup,
    /// A target uses the keys that it derived before the freeze, even after a key update.
    UseStaleDerivedKeys,
}

#[cfg(feature = "mutations")]
thread_local! {
    static ACTIVE: std::cell::Cell<Option<Mutation>> = const { std::cell::Cell::new(None) };
}

/// Makes `mutation` the only active mutation on the calling thread.
///
/// # Panics
/// If `mutation` is `Some` in a build without debug assertions.
#[cfg(feature = "mutations")]
pub fn set_active_mutation(mutation: Option<Mutation>) {
    assert!(
        cfg!(debug_assertions) || mutation.is_none(),
        "mutation {mutation:?} needs a build with debug assertions"
    );
    ACTIVE.set(mutation);
}

impl Mutation {
    /// Whether a test has switched this bug on for the calling thread.
    #[inline(always)]
    pub fn is_active(self) -> bool {
        #[cfg(feature = "mutations")]
        return cfg!(debug_assertions) && ACTIVE.get() == Some(self);
        #[cfg(not(feature = "mutations"))]
        false
    }
}

#[cfg(all(test, feature = "mutations"))]
mod tests {
    use super::*;

    #[test]
    fn mutation_is_active_only_with_debug_assertions() {
        ACTIVE.set(Some(Mutation::DropHeldPacket));
        assert_eq!(Mutation::DropHeldPacket.is_active(), cfg!(debug_assertions));
    }
}
