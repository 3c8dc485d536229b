//! Checks the generation ids of positions against those that came with the partition's last fence.

use crate::Gateway;
use crate::adapter::MemberEvent;
use crate::attachment::explain_refusal;
use crate::member::Member;
use lotus_access::Logout;
use lotus_ledger::AttachError;
use lotus_protocol::{LogoutReason, PartitionPosition};
use lotus_types::PartitionId;

/// Explains why `partition` has refused `number`, which is a result of [`Gateway::convert_claim`].
pub(crate) fn explain_claim_refusal(
    error: AttachError,
    partition: PartitionId,
    number: u64,
) -> Logout {
    if number < u64::MAX {
        return explain_refusal(error, partition, number);
    }
    let text = format_args!(
        "partition {partition} does not have last_report_number with that generation_id; a restore \
         or a forced recovery may have discarded the generation"
    );
    Logout::with_text(LogoutReason::InvalidReportNumber, text)
}

impl Gateway {
    /// Returns the report number that a login claims with `position`. The partition's stream must be
    /// open. Its log then refuses a position of another generation, as it does a lost number.
    pub(crate) fn convert_claim(&self, position: &PartitionPosition) -> u64 {
        let generations = self.generations[usize::from(position.partition.0)].borrow();
        generations.convert_position(position.last_report_number, position.generation_id)
    }
}

impl Member {
    /// Moves the stored position of a FIX session out of a lost generation, whose numbers may recur
    /// or be beyond the log. It must precede the first attach's reply.
    pub(crate) fn leave_lost_generation(&mut self, partition: PartitionId) {
        let Some(adapter) = &mut self.adapter else { return };
        let Some(forks) = adapter.forks.remove(&partition) else { return };
        let generations = self.gateway.generations[usize::from(partition.0)].borrow();
        if let Some(common_number) = generations.find_common_number(&forks) {
            let cursor = &mut self.attachments[usize::from(partition.0)].cursor;
            cursor.delivered = cursor.delivered.min(common_number);
            cursor.known = cursor.delivered;
            adapter.push_event(MemberEvent::GenerationLost(partition, common_number));
        }
    }
}
