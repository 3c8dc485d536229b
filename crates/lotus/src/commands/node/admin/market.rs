//! `GET /market` and `POST /market`.

use super::{Answer, Api, ApiError};
use axum::extract::{Path, State};
use axum::routing::{get, post};
use axum::{Json, Router};
use lotus_admin::MarketResponse;
use lotus_node::MarketPass;
use lotus_partition::MarketRequest;

pub(super) fn create_routes() -> Router<Api> {
    Router::new()
        .route("/market", get(get_market).post(submit_request))
        .route("/market/{command_id}", post(submit_request))
}

async fn get_market(State(api): State<Api>) -> Answer<MarketResponse> {
    run_market_pass(&api, None, None).await.map(Json)
}

async fn submit_request(
    State(api): State<Api>,
    command_id: Option<Path<u64>>,
    Json(request): Json<MarketRequest>,
) -> Answer<MarketResponse> {
    tracing::info!(?request, "an operator sent a market request");
    run_market_pass(&api, Some(request), command_id.map(|Path(id)| id)).await.map(Json)
}

/// Submits `request`, if any, and returns the trading day of each partition that the node leads.
pub(super) async fn run_market_pass(
    api: &Api,
    request: Option<MarketRequest>,
    command_id: Option<u64>,
) -> Result<MarketResponse, ApiError> {
    let (mut is_complete, mut pass) = (false, MarketPass::new(command_id));
    while !is_complete {
        let step = api
            .execute(move |running| (running.node.continue_market_pass(&mut pass, request), pass));
        (is_complete, pass) = step.await?;
    }
    let rejection = pass.rejection.map(|error| error.to_string());
    Ok(MarketResponse { partitions: pass.statuses, rejection })
}
