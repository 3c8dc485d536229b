//! Checks of the control group's private formats, for the fuzz targets.

use super::change::Receipt;
use super::message::{Message, Request, decode_value, encode_value};
use super::planner::Report;
use super::records::Records;
use super::{Change, Layout, LayoutChange, Record, RecordWrite};
use lotus_transport::{NodeState, Placement, PlacementNode};
use lotus_types::NodeId;

/// Returns whether `payload` decodes as a control message. The records of a page have the format
/// of a log entry and of the state file.
///
/// # Panics
/// If a value changes in a round trip, or the index of the records disagrees with them.
pub fn check_control_message(payload: &[u8]) -> bool {
    let Some(message) = decode_value::<Message>(payload) else { return false };
    assert_eq!(decode_value(&encode_value(&message)).as_ref(), Some(&message));
    if let Message::Page { records: page, .. } = message {
        let mut records = Records::default();
        for (key, record) in page {
            if let Some(layout) = decode_value::<Layout>(&record.value) {
                assert_eq!(decode_value(&encode_value(&layout)), Some(layout));
            }
            decode_value::<Receipt>(&record.value);
            records.insert_record(&key, record);
        }
        for (key, record) in records.list_changes(0, usize::MAX, |_, _| 1) {
            assert_eq!(records.get_record(&key), Some(&record));
        }
    }
    true
}

/// Returns one payload of every kind of control message.
pub fn create_control_messages() -> Vec<Vec<u8>> {
    let placement = Placement::new(&[PlacementNode { zone: 0, is_matching: true }], 2);
    let value = encode_value(&Layout::new(placement.expect("there is a matching node")));
    let records = vec![("a".to_owned(), Record { version: 2, value: value.clone() })];
    let write = RecordWrite { key: "a".to_owned(), value, expected_version: Some(0) };
    let submit = |change| Message::Submit(Request { id: 1, receipt_version: 2, change });
    let messages = [
        Message::Version(3),
        Message::VersionRequest,
        Message::StateQuery { query_time: 1 },
        Message::StateAnswer(Default::default()),
        Message::Fetch { after_version: 1 },
        Message::Page { after_version: 1, records, is_last: true },
        Message::Report(Report {
            dependent_groups: vec![1],
            layout_version: 1,
            disk_level: lotus_journal::DiskLevel::Low,
            groups: Vec::new(),
        }),
        submit(Change::WriteRecords(vec![write])),
        submit(Change::Layout(LayoutChange::SetNodeState(NodeId(0), NodeState::Draining))),
    ];
    messages.iter().map(|message| encode_value(message).into()).collect()
}
