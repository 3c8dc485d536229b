//! `GET /days`, `GET /market`, `POST /market`, `POST /market-commands` and `POST /end-day-start`.

use super::{Answer, Api, ApiError};
use axum::extract::State;
use axum::routing::{get, post};
use axum::{Json, Router};
use lotus_admin::{
    CommandStart, DaysResponse, MarketResponse, MarketSubmission, SUPERSEDED_MESSAGE,
};
use lotus_node::MarketPass;
use lotus_partition::MarketRequest;
use lotus_types::TradingPhase;

pub(super) fn create_routes() -> Router<Api> {
    Router::new()
        .route("/days", get(get_days))
        .route("/market", get(get_market).post(submit_request))
        .route("/market-commands", post(submit_command))
        .route("/end-day-start", post(admit_end_of_day))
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
    let start = CommandStart::start_timer()();
    run_market_pass(&api, Some((request, start)), MarketPass::default()).await.map(Json)
}

async fn submit_command(
    State(api): State<Api>,
    Json(submission): Json<MarketSubmission>,
) -> Answer<MarketResponse> {
    let MarketSubmission { command_id, request, confirmed_partitions, day_number, start } =
        submission;
    tracing::info!(?request, command_id, "an operator sent a market request");
    let mut pass = MarketPass::new(Some(command_id));
    (pass.confirmed_partitions, pass.day_number) = (confirmed_partitions, day_number);
    run_market_pass(&api, Some((request, start)), pass).await.map(Json)
}

/// Orders an end of day like a close, but changes no partition. Answers false if a later command has
/// opened the market.
async fn admit_end_of_day(State(api): State<Api>, Json(start): Json<CommandStart>) -> Answer<bool> {
    tracing::info!("an operator started an end of day");
    let close = MarketRequest::SetPhase { phase: TradingPhase::Closed };
    api.execute(move |running| running.command_order.admit_request(close, start)).await.map(Json)
}

/// Submits `request`, if any, and returns the trading day of each partition that the node leads.
pub(super) async fn run_market_pass(
    api: &Api,
    request: Option<(MarketRequest, CommandStart)>,
    mut pass: MarketPass,
) -> Result<MarketResponse, ApiError> {
    let mut is_complete = false;
    while !is_complete {
        let step = api.execute(move |running| {
            let order = &mut running.command_order;
            let is_admitted =
                request.is_none_or(|(request, start)| order.admit_request(request, start));
            if let Some((request, start)) = request {
                pass.resumed_symbols = order.list_resumed_symbols(request, start);
            }
            let request = request.map(|(request, _)| request);
            is_admitted.then(|| (running.node.continue_market_pass(&mut pass, request), pass))
        });
        let Some(result) = step.await? else {
            let rejection = Some(SUPERSEDED_MESSAGE.to_owned());
            return Ok(MarketResponse { partitions: Vec::new(), rejection });
        };
        (is_complete, pass) = result;
    }
    let rejection = pass.rejection.map(|error| error.to_string());
    Ok(MarketResponse { partitions: pass.statuses, rejection })
}
