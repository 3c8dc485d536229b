//! `POST /partitions/{partition}/force-recovery`. The number 65535 names the control group.

use super::{Answer, Api, RunningNode};
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use lotus_admin::{ForceRecoveryRequest, ForceRecoveryResponse};
use lotus_transport::GroupId;

pub(super) fn create_routes() -> Router<Api> {
    Router::new().route("/partitions/{partition}/force-recovery", post(force_recovery))
}

async fn force_recovery(
    State(api): State<Api>,
    Path(partition): Path<u16>,
    Json(request): Json<ForceRecoveryRequest>,
) -> Answer<ForceRecoveryResponse> {
    if !request.accept_data_loss {
        let message = "accept_data_loss must be true, because acknowledged orders can be lost";
        return Err((StatusCode::UNPROCESSABLE_ENTITY, message.to_owned()));
    }
    let force = move |running: &mut RunningNode| {
        let group = running.node.get_replicas().get_group(GroupId(partition));
        let is_forced = group.is_some_and(|group| {
            if request.is_majority_lost { group.force_sole_voter() } else { group.force_recovery() }
        });
        tracing::warn!(partition, is_forced, "an operator requested a forced recovery");
        ForceRecoveryResponse { is_forced }
    };
    api.execute(force).await.map(Json)
}
