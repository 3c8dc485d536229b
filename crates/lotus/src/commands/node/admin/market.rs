//! `GET /market` and `POST /market`.

use super::{Answer, Api, RunningNode};
use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router};
use lotus_admin::MarketResponse;
use lotus_partition::MarketRequest;

pub(super) fn create_routes() -> Router<Api> {
    Router::new().route("/market", get(get_market).post(submit_request))
}

async fn get_market(State(api): State<Api>) -> Answer<MarketResponse> {
    let partitions = api.execute(|running| running.node.get_market_status()).await?;
    Ok(Json(MarketResponse { partitions, rejection: None }))
}

async fn submit_request(
    State(api): State<Api>,
    Json(request): Json<MarketRequest>,
) -> Answer<MarketResponse> {
    tracing::info!(?request, "an operator sent a market request");
    let submit = move |running: &mut RunningNode| MarketResponse {
        rejection: running.node.submit_market_request(request).err().map(|error| error.to_string()),
        partitions: running.node.get_market_status(),
    };
    api.execute(submit).await.map(Json)
}
