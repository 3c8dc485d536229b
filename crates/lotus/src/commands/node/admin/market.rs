//! `GET /days`, `GET /market`, `POST /market` and `POST /market-commands`.

use super::{Answer, Api, ApiError};
use axum::extract::State;
use axum::routing::{get, post};
use axum::{Json, Router};
use lotus_admin::{DaysResponse, MarketResponse, MarketSubmission};
use lotus_node::MarketPass;
use lotus_partition::MarketRequest;

pub(super) fn create_routes() -> Router<Api> {
    Router::new()
        .route("/days", get(get_days))
        .route("/market", get(get_market).post(submit_request))
        .route("/market-commands", post(submit_command))
}

async fn get_days(State(api): State<Api>) -> Answer<DaysResponse> {
    let read_days = api.execute(|running| DaysResponse {
        version: running.node.get_control().get_version(),
        register: running.node.get_day_register(),
    });
    read_days.await.map(Json)
}

async fn get_market(State(api): State<Api>) -> Answer<MarketResponse> {
    run_market_pass(&api, None, MarketPass::default()).await.map(Json)
}

async fn submit_request(
    State(api): State<Api>,
    Json(request): Json<MarketRequest>,
) -> Answer<MarketResponse> {
    tracing::info!(?request, "an operator sent a market request");
    let command_id = getrandom::u64().ok().inspect(|&id| api.lock_receipts().record_request(id));
    run_market_pass(&api, Some(request), MarketPass::new(command_id)).await.map(Json)
}

async fn submit_command(
    State(api): State<Api>,
    Json(submission): Json<MarketSubmission>,
) -> Answer<MarketResponse> {
    let MarketSubmission { command_id, request, confirmed_partitions, day_number, observed_ids } =
        submission;
    tracing::info!(?request, command_id, "an operator sent a market request");
    api.lock_receipts().record_request(command_id);
    let mut pass = MarketPass::new(Some(command_id));
    pass.observed_ids = Some(observed_ids);
    (pass.confirmed_partitions, pass.day_number) = (confirmed_partitions, day_number);
    run_market_pass(&api, Some(request), pass).await.map(Json)
}

/// Submits `request`, if any, and returns the trading day of each partition that the node leads.
pub(super) async fn run_market_pass(
    api: &Api,
    request: Option<MarketRequest>,
    mut pass: MarketPass,
) -> Result<MarketResponse, ApiError> {
    let layout = api.fetch_layout().await?;
    for shard in layout.get_partition_shards() {
        let mut is_complete = false;
        while !is_complete {
            let step = api.execute_on_shard(shard, move |_, node| {
                (node.continue_market_pass(&mut pass, request), pass)
            });
            (is_complete, pass) = step.await?;
        }
    }
    pass.statuses.sort_by_key(|status| status.partition);
    let rejection = pass.rejection.map(|error| error.to_string());
    Ok(MarketResponse { partitions: pass.statuses, rejection })
}
