//! The rules that safety rests on, by name, so that tests can remove one and watch things break.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    OneVoteForEachTerm,
    VoteIsSavedFirst,
    OldTermsAreRefused,
    TermOutranksLength,
    DivergentLogIsCut,
    OnlyAgreedLogIsFetched,
    OnlySyncedLogIsAcknowledged,
    OnlyOwnTermCommits,
    PollBeforeVote,
    NoVoteDuringLease,
    NoVoteJustAfterStart,
    LeaseCountsFromAsking,
    LeaseAllowsForDrift,
    RoundBeginsAfterAsking,
    RollCallBeginsAfterAsking,
    RollCallAsksForPromises,
    RollCallFollowsTheRoster,
    RollCallHearsOnlyTheSure,
    RejoinerLearnsPromises,
    RejoinerCatchesUp,
    ForgottenVotesAreDiscarded,
    WitnessesAreBelieved,
    ConsumedLogIsAdopted,
    RebootRaisesDoubt,
    ImprintHoldsPromises,
    ImprintHoldsLog,
    OutgrownRosterIsNotTrusted,
    DoubtOutlivesRestart,
    DoubtfulElectionHearsAll,
    DoubtfulCanvassHearsAll,
    DoubtfulMemberIsNotCounted,
    DoubtfulMemberIsNotRead,
    DoubtfulMemberCatchesUp,
    DoubtfulElectionAsksArchive,
    DamagedLogIsNotPassedOver,
    WriteOffSkipsTerms,
    OneRosterIsCounted,
    NewLeaderReissuesRoster,
    RosterIsSavedBeforeNextStep,
    LogIsCarriedBeforeNextStep,
    OnlyCommittedTermsAreForgotten,
    ForgottenTermsAreNotGuessed,
}

#[cfg(test)]
thread_local! {
    pub static REMOVED: std::cell::Cell<Option<Rule>> = const { std::cell::Cell::new(None) };
}

impl Rule {
    #[cfg(not(test))]
    pub const fn holds(self) -> bool {
        true
    }

    #[cfg(test)]
    pub fn holds(self) -> bool {
        REMOVED.get() != Some(self)
    }
}
