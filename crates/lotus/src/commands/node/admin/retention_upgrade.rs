//! Moves `retained_days` and `discard_unarchived_days` from the nodes' files, where releases before
//! 0.4.0 kept them, into the venue settings. Until then nothing expires.
//!
//! Each node with `retained_days` records its values in the control group. Once every matching node
//! has, the venue takes the longest retention. A node without it records nothing, so all days stay.

use super::{Api, ApiError};
use lotus_access::{ChangeRequest, RecordKey, ReferenceChange, ReferenceRecord};
use lotus_config::{PendingRetention, Settings};
use lotus_node::Node;
use lotus_placement::{Change, RecordWrite};
use std::ops::ControlFlow;
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// A node's `retained_days` and `discard_unarchived_days`.
type NodeRetention = (u32, bool);

pub(super) fn start_upgrade(api: Api, settings: &Settings, node_id: u16) -> std::io::Result<()> {
    let Some(day_count) = settings.retained_days else { return Ok(()) };
    let own = (day_count, settings.discard_unarchived_days);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
    let upgrade = async move {
        while run_step(&api, node_id, own).await != Ok(ControlFlow::Break(())) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    let builder = std::thread::Builder::new().name("upgrade".to_owned());
    builder.spawn(move || runtime.block_on(upgrade)).map(drop)
}

async fn run_step(
    api: &Api,
    node_id: u16,
    own: NodeRetention,
) -> Result<ControlFlow<()>, ApiError> {
    let record =
        api.execute(|running| running.node.get_reference().find_record(RecordKey::Settings));
    if let Some(ReferenceRecord::Settings(text)) = record.await? {
        if !PendingRetention::parse(&text).has_day_count {
            return Ok(ControlFlow::Break(()));
        }
        let change =
            api.execute(move |running| find_next_change(&running.node, node_id, own, text));
        if let Some(change) = change.await? {
            api.submit_change(change).await?;
        }
    }
    Ok(ControlFlow::Continue(()))
}

fn find_next_change(
    node: &Node,
    node_id: u16,
    own: NodeRetention,
    previous: String,
) -> Option<Change> {
    let (control, format_key) = (node.get_control(), |id: u16| format!("upgrade/retention/{id}"));
    let read_retention = |id| {
        serde_json::from_slice::<NodeRetention>(&control.get_record(&format_key(id))?.value).ok()
    };
    if read_retention(node_id) != Some(own) {
        let value = serde_json::to_vec(&own).ok()?.into();
        let write = RecordWrite { key: format_key(node_id), value, expected_version: None };
        return Some(Change::WriteRecords(vec![write]));
    }
    let (placement, mut day_count, mut may_discard) = (&control.get_layout().placement, 0, true);
    for id in placement.iterate_nodes() {
        if placement.get_node(id).is_matching && placement.is_member(id) {
            let (node_day_count, may_node_discard) = read_retention(id.0)?;
            (day_count, may_discard) =
                (day_count.max(node_day_count), may_discard && may_node_discard);
        }
    }
    let pending = PendingRetention::parse(&previous);
    let settings = pending.complete_settings(&previous, day_count, may_discard);
    let request = ChangeRequest {
        command_id: getrandom::u64().ok()?,
        base_version: node.get_reference().get_version(),
        first_index: 0,
        changes: vec![ReferenceChange::ReplaceSettings {
            previous,
            settings,
            schedule_start: None,
            omitted_partitions: Vec::new(),
        }],
    };
    Some(Change::WriteRecords(node.prepare_reference_changes(&request)?.ok()?.writes))
}
