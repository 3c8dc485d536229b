//! A risk group's drop copy, against a list of the numbers that it must have.

use super::*;
use crate::group_cursor::{GroupCursor, find_start_numbers};
use crate::history::Account;
use lotus_ledger::{GroupCounts, GroupNumbering, PermissionTable};
use lotus_protocol::ServerMessage;
use lotus_types::{Fork, GenerationId, Permissions, RiskGroupId, RiskScope};

const FIRM: FirmId = FirmId(1);
const GROUP: RiskGroupId = RiskGroupId(7);
const FORK: Fork = Fork { last_number: 40, generation: 100, generation_id: GenerationId::NONE };
const DAY_START_POSITION: u64 = 125;
/// The later copies are in memory.
const MEMORY_POSITION: u64 = 150;
const LAST_POSITION: u64 = 160;

fn is_own(position: u64) -> bool {
    position % 7 == 3 || position % 11 == 1
}

fn create_firm_copy(position: u64) -> DropCopy {
    DropCopy { session: SessionId(is_own(position).into()), ..create_copy(position) }
}

/// Returns the position of each of the group's copies, and its number.
fn list_expected_copies(last_shared_number: u64) -> Vec<(u64, u64)> {
    let (mut copies, mut number) = (Vec::new(), 0);
    for position in (1..=FORK.last_number).chain(FORK.generation + 1..=LAST_POSITION) {
        if position == FORK.generation + 1 {
            number = FORK.generation;
        }
        number += u64::from(is_own(position) || position <= last_shared_number);
        copies.extend(is_own(position).then_some((position, number)));
    }
    copies
}

fn start_stream(last_shared_number: u64) -> Fixture {
    let count_copies = |start: u64, end: u64| {
        let (mut counts, positions) = (GroupCounts::default(), start.max(last_shared_number)..end);
        counts.add_reports(GROUP, positions.filter(|position| is_own(position + 1)).count() as u64);
        counts
    };
    let (fixture, mut groups) = (Fixture::new(), Box::<GroupNumbering>::default());
    groups.last_shared_number = last_shared_number;
    groups.day_start_counts = count_copies(FORK.generation, DAY_START_POSITION);
    groups.fork_counts.insert(FORK.generation, count_copies(0, FORK.last_number));
    let mut table = PermissionTable::default();
    table.set_permissions(SessionId(1), Permissions { risk_group: GROUP, ..Default::default() });
    fixture.publish_item(FeedItem::Permissions(table.into()));
    fixture
        .publish_item(FeedItem::GroupCounts(FIRM, count_copies(FORK.generation, MEMORY_POSITION)));
    let numbering = Numbering {
        next_number: MEMORY_POSITION + 1,
        day_start_number: DAY_START_POSITION + 1,
        forks: vec![FORK],
        groups: Some(groups),
    };
    fixture.publish_item(FeedItem::CopyNumbering(FIRM, numbering));
    for position in MEMORY_POSITION + 1..=LAST_POSITION {
        let risk_group = if is_own(position) { GROUP } else { RiskGroupId::NONE };
        let copy = create_firm_copy(position).into();
        fixture.publish_item(FeedItem::DropCopy(RiskScope { firm: FIRM, risk_group }, copy));
    }
    fixture
}

fn create_cursor(fixture: &Fixture) -> Cursor {
    Cursor::new(
        &fixture.server,
        &fixture.server.channels[0],
        Encoding::DropCopy(FIRM),
        Waker::noop(),
    )
}

/// Reads from `first_number` to the end of the stream, of which the copies before `retained_position`
/// are unavailable. Returns the positions and numbers, or `None` if the subscription is rejected.
fn read_copies(
    last_shared_number: u64,
    first_number: u64,
    retained_position: u64,
) -> Option<Vec<(u64, u64)>> {
    let mut fixture = start_stream(last_shared_number);
    let mut cursor = create_cursor(&fixture);
    let mut group = GroupCursor::new(&mut cursor, GROUP, first_number);
    let (mut copies, mut next_number) = (Vec::new(), first_number);
    loop {
        let wait = group.read_copies(&mut cursor, u64::MAX, |mut bytes| {
            while let Some((message, length)) = ServerMessage::decode(bytes).unwrap() {
                bytes = &bytes[length..];
                let (number, count) = match message {
                    ServerMessage::DropCopy { number, .. } => (number, 1),
                    ServerMessage::DropCopySkipped { number, count, .. } => (number, count),
                    ServerMessage::Report(report) => {
                        copies.push((report.number, next_number - 1));
                        continue;
                    }
                    _ => panic!("{message:?} is no part of a drop copy"),
                };
                assert_eq!(number, next_number);
                next_number += count;
            }
            true
        });
        match wait {
            Wait::Nothing => {}
            Wait::Wakeup => return Some(copies),
            Wait::Forked(fork) if fork.last_number + 1 == next_number => {
                group.enter_generation(fork.generation);
                (cursor.position, next_number) = (fork.generation + 1, fork.generation + 1);
            }
            Wait::Forked(_) | Wait::Unavailable | Wait::Expired => return None,
            Wait::History => {
                cursor.request_history(Account::Rerequests);
                fixture.harness.advance(Duration::from_millis(1));
                let end = if cursor.position <= FORK.last_number {
                    FORK.last_number
                } else {
                    MEMORY_POSITION
                };
                let source = match cursor.position >= retained_position {
                    true => Source::Copies(
                        (cursor.position..=end).rev().map(create_firm_copy).collect(),
                    ),
                    false => Source::Unavailable,
                };
                if let Ok(request) = fixture.requests.pop() {
                    assert!(fixture.sources.push((request.id, source)).is_ok());
                }
                fixture.harness.advance(Duration::from_millis(100));
            }
        }
    }
}

#[test]
fn starts_at_any_number_whose_copy_is_retained() {
    for last_shared_number in [0, 20, 110, 155, u64::MAX] {
        let copies = list_expected_copies(last_shared_number);
        for (index, &(position, number)) in copies.iter().enumerate() {
            for retained_position in [1, position.saturating_sub(2), position] {
                let actual = read_copies(last_shared_number, number, retained_position);
                let case = (last_shared_number, number, retained_position);
                assert_eq!(actual.as_deref(), Some(&copies[index..]), "{case:?}");
            }
            if position <= MEMORY_POSITION {
                assert_eq!(read_copies(last_shared_number, number, position + 1), None);
            }
        }
    }
}

#[test]
fn continues_after_its_last_number_before_a_fork_and_after_no_later_one() {
    let copies = list_expected_copies(20);
    let (earlier, later) = copies.split_at(copies.partition_point(|it| it.0 <= FORK.last_number));
    let last_number = earlier.last().unwrap().1;

    assert_eq!(read_copies(20, last_number + 1, 1).as_deref(), Some(later));
    for number in last_number + 2..=FORK.generation {
        assert_eq!(read_copies(20, number, 1), None, "number {number}");
    }
}

#[test]
fn starts_the_day_and_the_live_stream_after_the_groups_own_last_numbers() {
    let copies = list_expected_copies(20);
    let find_next_number = |position| copies.iter().rfind(|it| it.0 <= position).unwrap().1 + 1;

    let actual = find_start_numbers(&create_cursor(&start_stream(20)), GROUP);

    assert_eq!(actual, Some([DAY_START_POSITION, LAST_POSITION].map(find_next_number)));
}
