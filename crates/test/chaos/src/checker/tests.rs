//! A sound history passes, and one violation of each kind, planted in it, is found.

use std::ops::Range;

use base::Lsn;

use super::Violation::*;
use super::*;
use crate::history::*;

/// Transaction n runs from time 10n to 10n + 5, and commits between positions 100n and 100n + 50.
fn transaction(id: TransactionId, outcome: Outcome, steps: &[Step]) -> Transaction {
    let n = u64::from(id);
    Transaction {
        id,
        source: Source::Gateway,
        during: Time(10 * n)..Time(10 * n + 5),
        is_serializable: true,
        steps: steps.to_vec(),
        outcome,
        ticket: Some(n),
        open_at: Some(Lsn(100 * n)),
        committed_by: (outcome == Outcome::Acknowledged).then_some(Lsn(100 * n + 50)),
    }
}

fn append(key: Key, saw: &[TransactionId]) -> Step {
    Step { key, appends: true, saw: Some(saw.to_vec()) }
}

fn read(key: Key, saw: &[TransactionId]) -> Step {
    Step { key, appends: false, saw: Some(saw.to_vec()) }
}

/// Of lists 0 and 1.
fn query(source: Source, during: Range<u64>, lists: [&[TransactionId]; 2]) -> Query {
    let rows = (0..).zip(lists.map(<[_]>::to_vec)).filter(|(_, list)| !list.is_empty());
    Query {
        source,
        during: Time(during.start)..Time(during.end),
        asked_position: None,
        position: None,
        keys: 0..2,
        rows: rows.collect(),
        totals: None,
        shelves: None,
    }
}

fn query_at(source: Source, position: u64, lists: [&[TransactionId]; 2]) -> Query {
    let position = Some(Lsn(position));
    Query { asked_position: position, position, ..query(source, 900..901, lists) }
}

struct Story {
    transactions: Vec<Transaction>,
    queries: Vec<Query>,
    others: Vec<Event>,
    last: FinalState,
}

impl Story {
    /// 1 and 2 are acknowledged, 3 aborts, and of the two whose outcome is unknown 4 commits.
    fn sound() -> Story {
        let transactions = vec![
            transaction(1, Outcome::Acknowledged, &[append(0, &[]), append(1, &[])]),
            transaction(2, Outcome::Acknowledged, &[append(0, &[1]), read(1, &[1])]),
            transaction(3, Outcome::Aborted, &[append(0, &[1, 2])]),
            transaction(4, Outcome::Unknown, &[append(0, &[1, 2]), append(1, &[1])]),
            transaction(5, Outcome::Unknown, &[append(1, &[1, 4])]),
        ];
        let queries = vec![
            query(Source::Primary, 22..23, [&[1], &[1]]),
            query(Source::Latest, 26..27, [&[1, 2], &[1]]),
            query(Source::Available, 90..91, [&[], &[]]),
            query_at(Source::AtPosition, 200, [&[1], &[1]]),
            query_at(Source::RowsAt, 225, [&[1], &[1]]),
        ];
        let lists = vec![(0, vec![1, 2, 4]), (1, vec![1, 4])];
        Story {
            transactions,
            queries,
            others: vec![],
            last: FinalState { lists, receipts: vec![1, 2, 4] },
        }
    }

    fn with(mut self, query: Query) -> Story {
        self.queries.push(query);
        self
    }

    fn history(self) -> History {
        let mut events = Recorder::start().take().0;
        events.extend(self.transactions.into_iter().map(Event::Transaction));
        events.extend(self.queries.into_iter().map(Event::Query));
        events.extend(self.others);
        events.push(Event::FinalState(self.last));
        History(events)
    }

    fn violations(self) -> Vec<Violation> {
        check(&self.history()).0.into_keys().collect()
    }
}

#[test]
fn a_sound_history_passes_also_from_its_file() {
    assert_eq!(Story::sound().violations(), []);
    let file = tempfile::NamedTempFile::new().unwrap();
    Story::sound().history().save(file.path()).unwrap();
    assert!(check(&History::load(file.path()).unwrap()).is_empty());
}

#[test]
fn a_lost_commit_or_prepare_is_found() {
    for outcome in [Outcome::Acknowledged, Outcome::Prepared] {
        let mut story = Story::sound();
        story.transactions[4].outcome = outcome;
        assert_eq!(story.violations(), [LostCommit]);
    }
}

#[test]
fn half_a_transaction_is_found_in_the_final_state() {
    let mut story = Story::sound();
    story.last.receipts.push(5);
    assert_eq!(story.violations(), [PartialTransaction]);
    let mut story = Story::sound();
    story.last.lists[0].1.pop();
    assert_eq!(story.violations(), [PartialTransaction]);
}

#[test]
fn half_a_transaction_is_found_in_a_snapshot() {
    let torn = query(Source::Available, 90..91, [&[1, 2, 4], &[1]]);
    assert_eq!(Story::sound().with(torn).violations(), [PartialTransaction]);
    let totals = Totals { lists: 2, elements: 2, receipts: 2, elements_on_receipts: 3, id_sum: 3 };
    let torn = Query { totals: Some(totals), ..query(Source::Available, 90..91, [&[1], &[1]]) };
    assert_eq!(Story::sound().with(torn).violations(), [PartialTransaction]);
}

#[test]
fn aborted_invented_and_doubled_data_is_found() {
    let mut story = Story::sound();
    story.transactions[3].outcome = Outcome::Aborted;
    assert_eq!(story.violations(), [Phantom]);
    for element in [77, 4] {
        let mut story = Story::sound();
        story.last.lists[0].1.push(element);
        assert_eq!(story.violations(), [Phantom]);
    }
    let mut twice = query(Source::Available, 90..91, [&[1], &[1]]);
    twice.rows.push((1, vec![1]));
    assert_eq!(Story::sound().with(twice).violations(), [Phantom]);
}

#[test]
fn a_read_that_vanished_is_found_even_if_its_reader_aborted() {
    let early = query(Source::Primary, 900..901, [&[1, 2, 4], &[1, 4, 5]]);
    assert_eq!(Story::sound().with(early).violations(), [VanishedRead]);
    let mut story = Story::sound();
    story.transactions.push(transaction(6, Outcome::Aborted, &[read(1, &[1, 4, 5])]));
    assert_eq!(story.violations(), [VanishedRead]);
}

#[test]
fn a_second_history_is_found() {
    let fork = query(Source::Primary, 1..901, [&[1, 4], &[1, 4]]);
    assert_eq!(Story::sound().with(fork).violations(), [ForkedHistory]);
}

#[test]
fn a_stale_read_is_found() {
    let stale = |source| query(source, 26..27, [&[1], &[1]]);
    assert_eq!(Story::sound().with(stale(Source::Primary)).violations(), [StaleRead]);
    assert_eq!(Story::sound().with(stale(Source::Latest)).violations(), [StaleLatest]);
    let rowless = query(Source::Latest, 16..17, [&[], &[]]);
    assert_eq!(Story::sound().with(rowless).violations(), [StaleLatest]);
}

#[test]
fn going_back_on_an_unacknowledged_commit_that_was_read_is_found() {
    let story = Story::sound().with(query(Source::Gateway, 60..61, [&[1, 2, 4], &[1, 4]]));
    let back = query(Source::Primary, 62..63, [&[1, 2], &[1]]);
    assert_eq!(story.with(back).violations(), [StaleRead]);
}

#[test]
fn write_skew_is_found_but_only_among_serializable_transactions() {
    for (is_serializable, expected) in [(true, &[NotSerializable][..]), (false, &[])] {
        let mut story = Story::sound();
        for (id, seen, written) in [(6, 8, 9), (7, 9, 8)] {
            let steps = [read(seen, &[]), append(written, &[])];
            let skewed = transaction(id, Outcome::Acknowledged, &steps);
            let during = Time(60)..Time(75);
            story.transactions.push(Transaction { during, is_serializable, ..skewed });
            story.last.lists.push((written, vec![id]));
            story.last.receipts.push(id);
        }
        assert_eq!(story.violations(), expected);
    }
}

#[test]
fn a_commit_on_the_wrong_side_of_a_position_is_found() {
    let missing = query_at(Source::AtPosition, 250, [&[1], &[1]]);
    assert_eq!(Story::sound().with(missing).violations(), [WrongAtPosition]);
    let early = query_at(Source::AtPosition, 400, [&[1, 2, 4], &[1, 4]]);
    assert_eq!(Story::sound().with(early).violations(), [WrongAtPosition]);
    let elsewhere = query_at(Source::AtPosition, 200, [&[1], &[1]]);
    let elsewhere = Query { asked_position: Some(Lsn(300)), ..elsewhere };
    assert_eq!(Story::sound().with(elsewhere).violations(), [WrongAtPosition]);
}

#[test]
fn two_answers_at_one_position_are_found() {
    let other = query_at(Source::AtPosition, 225, [&[1, 2], &[1]]);
    assert_eq!(Story::sound().with(other).violations(), [PositionsDisagree]);

    let with_id_sum = |source, id_sum| {
        let totals = Totals { lists: 2, elements: 2, receipts: 1, elements_on_receipts: 2, id_sum };
        Query { totals: Some(totals), ..query_at(source, 200, [&[1], &[1]]) }
    };
    let story = Story::sound().with(with_id_sum(Source::RowsAt, 1));
    assert_eq!(story.with(with_id_sum(Source::AtPosition, 2)).violations(), [PositionsDisagree]);
}

#[test]
fn a_repeated_sequence_value_is_found() {
    let mut story = Story::sound();
    story.transactions[4].ticket = Some(3);
    assert_eq!(story.violations(), [RepeatedSequenceValue]);
}

#[test]
fn corruption_an_outage_and_a_missing_final_state_are_failures() {
    let mut story = Story::sound();
    let (during, sqlstate) = (Time(1)..Time(2), Some("XX001".to_owned()));
    let (claim, failure) = ("it recovers".to_owned(), Some("it does not".to_owned()));
    story.others = vec![
        Event::Refusal(Refusal { source: Source::Gateway, during, sqlstate, message: "".into() }),
        Event::Inspection(Inspection { at: Time(3), claim, failure }),
    ];
    assert_eq!(story.violations(), [InternalError, FailedInspection]);
    assert!(check(&History::default()).0.contains_key(&Inconclusive));
}

#[test]
fn an_error_that_no_fault_explains_is_found() {
    let with = |source, code: &str| {
        let (during, sqlstate) = (Time(1)..Time(2), Some(code.to_owned()));
        let mut story = Story::sound();
        story.others =
            vec![Event::Refusal(Refusal { source, during, sqlstate, message: "".into() })];
        story.violations()
    };
    assert_eq!(with(Source::Latest, "57P03"), []);
    assert_eq!(with(Source::AtPosition, "72000"), []);
    for code in ["0A000", "08P01", "22012", "28P01", "42P01", "42704", "72000"] {
        assert_eq!(with(Source::Latest, code), [SpuriousError], "{code}");
    }
}

#[test]
fn a_shelf_that_is_torn_or_out_of_step_with_its_list_is_found() {
    let with = |shelves: &[Shelf]| {
        let lists = query(Source::Available, 90..91, [&[1, 2], &[1]]);
        Story::sound().with(Query { shelves: Some(shelves.to_vec()), ..lists }).violations()
    };
    let (first, second) = (Shelf::whole(0, 2), Shelf::whole(1, 1));
    assert_eq!(with(&[second, first]), []);
    for wrong in [
        &[first][..],
        &[Shelf::whole(0, 1), second],
        &[Shelf::whole(0, 1), first, second],
        &[Shelf { rows: first.rows - 1, ..first }, second],
        &[Shelf { sum: first.sum - 1, ..first }, second],
    ] {
        assert_eq!(with(wrong), [PartialTransaction], "{wrong:?}");
    }
}

#[test]
fn a_bystander_that_waits_for_a_job_is_found() {
    let wait = |service, seconds: u64, failure: Option<&str>| {
        let during = Time(100)..Time(100 + seconds * 1_000_000);
        Event::Wait(Wait { service, during, failure: failure.map(str::to_owned) })
    };
    let with = |is_contained, waits: &[&Event]| {
        let (began, healed, recovered) = (Time(99), Time(101), Time(102));
        let episode = Episode { number: 0, kinds: vec![], is_contained, began, healed, recovered };
        let mut story = Story::sound();
        story.others = waits.iter().copied().cloned().chain([Event::Episode(episode)]).collect();
        story.violations()
    };
    let [commit, latest, cut] =
        &[Service::Commit, Service::Latest, Service::Cut].map(|service| wait(service, 1, None));
    assert_eq!(with(true, &[commit, latest, cut]), []);
    assert_eq!(with(true, &[commit, latest]), [Inconclusive]);
    for denied in [wait(Service::Commit, 6, None), wait(Service::Latest, 5, Some("57P03"))] {
        assert_eq!(with(true, &[commit, latest, cut, &denied]), [TroubleSpread]);
        assert_eq!(with(false, &[&denied]), []);
    }
}
