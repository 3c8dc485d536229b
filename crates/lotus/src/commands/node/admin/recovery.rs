//! `POST /partitions/{partition}/force-recovery`.

use super::{Api, ApiError, RunningNode};
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use lotus_control::{ForceRecoveryRequest, ForceRecoveryResponse};
use lotus_types::PartitionId;

pub(super) fn create_routes() -> Router<Api> {
    Router::new().route("/partitions/{partition}/force-recovery", post(force_recovery))
}

async fn force_recovery(
    State(api): State<Api>,
    Path(partition): Path<u16>,
    Json(request): Json<ForceRecoveryRequest>,
) -> Result<Json<ForceRecoveryResponse>, ApiError> {
    if !request.accept_data_loss {
        let message = "accept_data_loss must be true, because acknowledged orders can be lost";
        return Err((StatusCode::UNPROCESSABLE_ENTITY, message.to_owned()));
    }
    let force = move |running: &mut RunningNode| {
        let is_forced = running.node.force_recovery(PartitionId(partition));
        tracing::warn!(partition, is_forced, "an operator requested a forced recovery");
        ForceRecoveryResponse { is_forced }
    };
    api.execute(force).await.map(Json)
}
