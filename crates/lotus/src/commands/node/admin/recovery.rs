//! The calls of `lotus admin force-recovery`, `resume-without` and `skip-without`. The partition number 65535 names the control group.

use super::{Answer, Api, ApiError, RunningNode};
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use lotus_admin::{ChoiceRequest, ForceRecoveryRequest, ForceRecoveryResponse};
use lotus_node::Node;
use lotus_partition::UnconfirmedRequests;
use lotus_transport::{GroupId, RecoveryConflict, RecoveryList};
use lotus_types::{NodeId, PartitionId};

pub(super) fn create_routes() -> Router<Api> {
    Router::new()
        .route("/recoveries", post(merge_recoveries))
        .route("/partitions/{partition}/force-recovery", post(force_recovery))
        .route("/partitions/{partition}/resume-without", post(resume_without))
        .route("/partitions/{partition}/skip-without", post(skip_without))
        .route("/partitions/{partition}/old-machine-erased", post(declare_old_machine_erased))
        .route("/partitions/{partition}/fence-term", post(raise_fence_term))
        .route(
            "/partitions/{partition}/unconfirmed-requests",
            get(list_unconfirmed_requests).post(resolve_unconfirmed_requests),
        )
}

impl Api {
    /// Like [`execute`](Self::execute), for control records. Commands use those with the highest
    /// version, so a node whose versions belong to another recovery must not answer.
    pub(super) async fn read_records<R: Send + 'static>(
        &self,
        read: impl FnOnce(&mut RunningNode) -> R + Send + 'static,
    ) -> Result<R, ApiError> {
        let result =
            self.execute(|running| running.node.check_recoveries().map(|()| read(running)));
        result.await?.map_err(convert_conflict)
    }
}

fn convert_conflict(conflict: RecoveryConflict) -> ApiError {
    (StatusCode::CONFLICT, conflict.to_string())
}

async fn merge_recoveries(State(api): State<Api>, Json(list): Json<RecoveryList>) -> Answer<bool> {
    let result = api.execute(|running| running.node.merge_recoveries(list)).await?;
    result.map(Json).map_err(convert_conflict)
}

async fn force_recovery(
    State(api): State<Api>,
    Path(partition): Path<u16>,
    Json(ForceRecoveryRequest { recovery, is_majority_lost }): Json<ForceRecoveryRequest>,
) -> Answer<ForceRecoveryResponse> {
    let force = move |node: &Node| node.force_group(GroupId(partition), recovery, is_majority_lost);
    let is_forced = api.execute(move |running| running.node.announce_recovery(recovery)).await?
        && api.execute_on_partition(PartitionId(partition), force).await?;
    tracing::warn!(partition, is_forced, "an operator requested a forced recovery");
    Ok(Json(ForceRecoveryResponse { is_forced }))
}

async fn resume_without(
    State(api): State<Api>,
    Path(partition): Path<u16>,
    Json(nodes): Json<Vec<NodeId>>,
) -> Answer<bool> {
    let resume = move |node: &Node| node.resume_without(GroupId(partition), &nodes);
    api.execute_on_partition(PartitionId(partition), resume).await.map(Json)
}

async fn skip_without(
    State(api): State<Api>,
    Path(partition): Path<u16>,
    Json(nodes): Json<Vec<NodeId>>,
) -> Answer<bool> {
    let id = PartitionId(partition);
    tracing::warn!(partition, ?nodes, "an operator voted to skip a command for absent nodes");
    let vote = move |node: &Node| {
        let partition = node.find_partition(id)?;
        partition.applier.call(|applier, _| applier.add_operator_skip_votes(&nodes)).ok()
    };
    Ok(Json(api.execute_on_partition(id, vote).await? == Some(true)))
}

async fn declare_old_machine_erased(
    State(api): State<Api>,
    Path(partition): Path<u16>,
) -> Answer<()> {
    let declare = move |node: &Node| node.declare_old_machine_erased(GroupId(partition));
    api.execute_on_partition(PartitionId(partition), declare).await.map(Json)
}

async fn raise_fence_term(
    State(api): State<Api>,
    Path(partition): Path<u16>,
    Json(term): Json<u64>,
) -> Answer<()> {
    let raise = move |node: &Node| node.raise_fence_term(GroupId(partition), term);
    api.execute_on_partition(PartitionId(partition), raise).await.map(Json)
}

async fn list_unconfirmed_requests(
    State(api): State<Api>,
    Path(id): Path<PartitionId>,
) -> Answer<Option<UnconfirmedRequests>> {
    let list = move |node: &Node| node.find_partition(id)?.list_unconfirmed_requests();
    api.execute_on_partition(id, list).await.map(Json)
}

async fn resolve_unconfirmed_requests(
    State(api): State<Api>,
    Path(id): Path<PartitionId>,
    Json(ChoiceRequest { term, choice }): Json<ChoiceRequest>,
) -> Answer<()> {
    let resolve = move |node: &Node| {
        if let Some(partition) = node.find_partition(id) {
            partition.resolve_unconfirmed_requests(term, choice);
        }
    };
    api.execute_on_partition(id, resolve).await.map(Json)
}
