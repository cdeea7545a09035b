//! Removes each rule in turn, and expects the scenario that is about it to break a promise.

use std::panic::catch_unwind;

use super::changes::*;
use super::random;
use super::roll_calls::*;
use super::rollbacks::*;
use super::scenarios::*;
use crate::rules::{REMOVED, Rule};

const LOST: &str = "lacks committed log";
const TWO_LEADERS: &str = "has two leaders";
const TWO_LEASES: &str = "began in the lease of";
const DIVERGED: &str = "has another log";
const STALE: &str = "the latest position is wrong";
const STALE_READ: &str = "answers a stale read";
const NOT_DURABLE: &str = "not on a majority's disks";

fn assert_fails_without(rule: Rule, test: fn(), expected: &str) {
    REMOVED.set(Some(rule));
    let outcome = catch_unwind(test);
    REMOVED.set(None);
    let panic = outcome.expect_err("nothing noticed that the rule was missing");
    let formatted = panic.downcast_ref::<String>().map(String::as_str);
    let message = formatted.or(panic.downcast_ref().copied()).unwrap_or_default();
    assert!(message.contains(expected), "it failed for another reason: {message}");
}

/// The match is exhaustive, so a new rule does not compile until it has a line here.
macro_rules! without {
    ($($rule:ident: $scenario:ident => $failure:expr,)*) => {
        fn check(rule: Rule) {
            match rule {
                $(Rule::$rule => assert_fails_without(rule, $scenario, $failure),)*
            }
        }
        $(
            #[test]
            #[allow(non_snake_case)]
            fn $rule() {
                check(Rule::$rule);
            }
        )*
    };
}

without! {
    OneVoteForEachTerm: two_candidates_for_one_term => TWO_LEADERS,
    VoteIsSavedFirst: voter_restarts_between_two_candidates => TWO_LEADERS,
    OldTermsAreRefused: stale_primary_writes_between_the_vote_and_the_new_leader => LOST,
    TermOutranksLength: longer_log_of_an_older_term => LOST,
    DivergentLogIsCut: stale_primary_returns => DIVERGED,
    OnlyAgreedLogIsFetched: peer_with_a_divergent_tail => DIVERGED,
    OnlySyncedLogIsAcknowledged: two_crash_and_one_returns => NOT_DURABLE,
    OnlyOwnTermCommits: figure_8 => LOST,
    PollBeforeVote: cut_off_candidate => "the leader was disturbed",
    NoVoteDuringLease: stale_primary_returns => TWO_LEASES,
    NoVoteJustAfterStart: member_restarts_during_a_lease => TWO_LEASES,
    LeaseCountsFromAsking: acknowledgements_arrive_late => TWO_LEASES,
    LeaseAllowsForDrift: leader_with_a_slow_clock => TWO_LEASES,
    RoundBeginsAfterAsking: leader_whose_clock_stood_still => STALE_READ,
    RollCallBeginsAfterAsking: answers_to_an_earlier_call_come_late => STALE_READ,
    RollCallAsksForPromises: voters_have_not_heard_from_the_winner => STALE_READ,
    RollCallFollowsTheRoster: removed_members_answer_the_call => STALE_READ,
    RollCallHearsOnlyTheSure: old_disk_answers_the_call => STALE_READ,
    RejoinerLearnsPromises: wiped_member_has_voted_for_a_leader => LOST,
    RejoinerCatchesUp: wiped_member_and_a_laggard => LOST,
    ForgottenVotesAreDiscarded: wiped_member_has_voted_for_a_candidate => LOST,
    WitnessesAreBelieved: machine_goes_back_with_its_memory => LOST,
    ConsumedLogIsAdopted: all_disks_go_back => LOST,
    RebootRaisesDoubt: old_disk_beside_a_laggard_after_a_reboot => LOST,
    ImprintHoldsPromises: vote_is_lost_with_no_reboot => LOST,
    ImprintHoldsLog: last_write_is_lost_with_no_reboot => LOST,
    OutgrownRosterIsNotTrusted: disk_from_before_the_cluster_grew => LOST,
    DoubtOutlivesRestart: last_write_is_lost_with_no_reboot => LOST,
    DoubtfulElectionHearsAll: old_disk_votes_before_the_member_that_has_the_commit => LOST,
    DoubtfulCanvassHearsAll: deposed_leader_meets_an_old_disk => LOST,
    DoubtfulMemberIsNotCounted: deposed_leader_meets_an_old_disk => LOST,
    DoubtfulMemberIsNotRead: old_disk_votes_before_the_member_that_has_the_commit => STALE,
    DoubtfulMemberCatchesUp: old_disk_votes_before_the_member_that_has_the_commit => LOST,
    DoubtfulElectionAsksArchive: all_disks_go_back => LOST,
    DamagedLogIsNotPassedOver: old_disk_beside_a_damaged_one => LOST,
    WriteOffSkipsTerms: member_that_is_written_off_knows_a_later_term => TWO_LEADERS,
    OneRosterIsCounted: reports_from_before_a_change => STALE,
    NewLeaderReissuesRoster: two_leaders_leave_different_steps => LOST,
    RosterIsSavedBeforeNextStep: removed_members_miss_the_change => TWO_LEASES,
    LogIsCarriedBeforeNextStep: joiners_lack_the_last_commit => LOST,
    OnlyCommittedTermsAreForgotten: many_terms_reach_one_member => "it never happened",
    ForgottenTermsAreNotGuessed: member_misses_more_terms_than_are_kept => DIVERGED,
}

#[test]
fn the_random_search_also_finds_missing_rules_unaided() {
    let search = || (0..random::SEEDS).for_each(|seed| drop(random::run_seed(seed, false)));
    assert_fails_without(Rule::OneVoteForEachTerm, search, TWO_LEADERS);
    assert_fails_without(Rule::TermOutranksLength, search, LOST);
    assert_fails_without(Rule::OnlyAgreedLogIsFetched, search, DIVERGED);
    assert_fails_without(Rule::NoVoteJustAfterStart, search, TWO_LEASES);
    let search =
        || (0..random::READING_SEEDS).for_each(|it| drop(random::run_reading_seed(it, false)));
    assert_fails_without(Rule::RoundBeginsAfterAsking, search, STALE_READ);
    let search =
        || (0..random::CALLING_SEEDS).for_each(|it| drop(random::run_calling_seed(it, false)));
    assert_fails_without(Rule::RollCallBeginsAfterAsking, search, STALE_READ);
    assert_fails_without(Rule::RollCallAsksForPromises, search, STALE_READ);
}

#[test]
fn so_do_the_storms_in_which_disks_go_back() {
    let search =
        || (0..random::ROLLBACK_SEEDS).for_each(|it| drop(random::run_rollback_seed(it, false)));
    for rule in [
        Rule::RebootRaisesDoubt,
        Rule::ImprintHoldsLog,
        Rule::DoubtfulElectionHearsAll,
        Rule::DoubtfulMemberCatchesUp,
    ] {
        // The harm differs from seed to seed, so any will do.
        assert_fails_without(rule, search, "");
    }
}
