//! The node directory: `GET /layout`, `GET /cluster-files`, `POST /nodes`,
//! `GET /nodes/{node}/has-certificate`, `POST /nodes/{node}/state`,
//! `POST /nodes/{node}/discard-replicas`, `POST /release-reserve`, `POST /disk-probe`, `/restart`,
//! `GET /secrets`, `POST /cluster-version`, `POST /restart-lease` and `POST /restart-lease/pin`.

use super::disk_monitor::{create_probe_file, write_probe};
use super::{Answer, Api, ApiError};
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use lotus_admin::{LeaseRequest, NodeSecrets, PinRequest, SecretReport, convert_node, merge_nodes};
use lotus_config::{ClusterConfig, ClusterFiles, NodeConfig, Role};
use lotus_placement::{Change, JoinedNode, Layout, LayoutChange};
use lotus_transport::NodeState;
use lotus_types::NodeId;
use std::sync::Arc;
use std::time::{Duration, Instant};

type Config = Extension<Arc<ClusterConfig>>;

pub(super) fn create_routes(config: &ClusterConfig) -> Router<Api> {
    Router::new()
        .route("/layout", get(get_layout))
        .route("/cluster-files", get(get_cluster_files))
        .route("/secrets", get(get_secret_report))
        .route("/nodes", post(add_node))
        .route("/nodes/{node}/state", post(set_node_state))
        .route("/nodes/{node}/discard-replicas", post(discard_replicas))
        .route("/cluster-version", post(finalize_version))
        .route("/release-reserve", post(release_reserve))
        .route("/disk-probe", post(probe_disk))
        .route("/restart", get(check_restart).post(restart_node))
        .route("/restart-lease", post(update_restart_lease))
        .route("/restart-lease/pin", post(pin_restart_lease))
        .route("/nodes/{node}/has-certificate", get(has_certificate))
        .layer(Extension(Arc::new(config.clone())))
}

fn create_refusal(cause: impl ToString) -> ApiError {
    (StatusCode::UNPROCESSABLE_ENTITY, cause.to_string())
}

async fn get_layout(State(api): State<Api>) -> Answer<Layout> {
    let layout = api.read_records(|running| running.node.get_control().get_layout()).await?;
    Ok(Json(Arc::unwrap_or_clone(layout)))
}

async fn get_secret_report(Extension(config): Config) -> Answer<SecretReport> {
    let result = ClusterConfig::load(&config.path);
    let stored = result.as_ref().ok().map(NodeSecrets::new);
    let load_error = result.err().map(|error| error.to_string());
    Ok(Json(SecretReport { active: NodeSecrets::new(&config), stored, load_error }))
}

/// The holder of an old admin secret must not get the secrets that replace it.
async fn get_cluster_files(Extension(config): Config) -> Answer<ClusterFiles> {
    let Json(SecretReport { active, stored, .. }) =
        get_secret_report(Extension(config.clone())).await?;
    if stored.is_some_and(|stored| stored != active)
        || config.peer_secret.is_rotating()
        || config.admin_secret.is_rotating()
    {
        return Err(create_refusal(
            "the secrets are being rotated; complete `lotus admin rotate-secrets` first",
        ));
    }
    tracing::warn!("sending the cluster's configuration and secrets to a joining machine");
    let files = config.collect_files();
    files.map(Json).map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))
}

async fn has_certificate(Extension(config): Config, Path(id): Path<u16>) -> Json<bool> {
    Json(config.can_provide_certificate(id))
}

/// Answers with the node's certificate if it needs one and this node has the authority's key.
/// A repetition registers nothing.
async fn add_node(
    State(api): State<Api>,
    Extension(config): Config,
    Json(node): Json<NodeConfig>,
) -> Answer<ClusterFiles> {
    let node = NodeConfig { joined: true, removed: false, ..node };
    let mut nodes = merge_nodes(&config, &get_layout(State(api.clone())).await?.0);
    if let Some(registered) = nodes.get(usize::from(node.id))
        && registered.joined
        && !registered.removed
        && registered.peer_address == node.peer_address
    {
        return Ok(Json(config.collect_certificate(registered).unwrap_or_default()));
    }
    nodes.push(node.clone());
    config.check_nodes(&nodes).map_err(create_refusal)?;
    let joined = JoinedNode {
        peer_address: node.peer_address,
        client_address: node.feed_address,
        description: serde_json::to_string(&node).map_err(create_refusal)?,
    };
    let change = LayoutChange::AddNode(NodeId(node.id), convert_node(&node), joined);
    api.submit_change(Change::Layout(change)).await?;
    Ok(Json(config.collect_certificate(&node).unwrap_or_default()))
}

/// Returns the suspected nodes. One that still has a link, as after a cut, must stay so for 1 s.
async fn list_down_nodes(api: &Api) -> Result<Vec<NodeId>, ApiError> {
    let fetch_links = || api.execute(|running| running.node.get_status([]).membership.links);
    let (mut suspected_links, start) = (fetch_links().await?, Instant::now());
    suspected_links.retain(|link| link.is_suspected);
    while suspected_links.iter().any(|link| link.is_connected)
        && start.elapsed() < Duration::from_secs(1)
    {
        tokio::time::sleep(Duration::from_millis(50)).await;
        for link in fetch_links().await?.iter().filter(|link| !link.is_suspected) {
            suspected_links.retain(|other| other.node != link.node);
        }
    }
    Ok(suspected_links.iter().map(|link| link.node).collect())
}

async fn set_node_state(
    State(api): State<Api>,
    Extension(config): Config,
    Path(id): Path<u16>,
    Json(state): Json<NodeState>,
) -> Answer<Layout> {
    let Json(layout) = get_layout(State(api.clone())).await?;
    let down_nodes = list_down_nodes(&api).await?;
    let is_down = |id| down_nodes.contains(&id);
    let nodes =
        merge_nodes(&config, &layout).into_iter().filter(|node| node.has_role(Role::Gateway));
    let (node, mut gateways) = (NodeId(id), Vec::from_iter(nodes.map(|node| NodeId(node.id))));
    if gateways.contains(&node) && !is_down(node) {
        gateways.retain(|&gateway| !is_down(gateway));
    }
    api.submit_change(Change::Layout(LayoutChange::SetStateKeepingGateway {
        node,
        state,
        gateways,
    }))
    .await?;
    get_layout(State(api)).await
}

async fn discard_replicas(State(api): State<Api>, Path(id): Path<u16>) -> Answer<Layout> {
    tracing::warn!(node = id, "an operator discards the retiring replicas of a node");
    api.submit_change(Change::Layout(LayoutChange::DiscardRetiringReplicas(NodeId(id)))).await?;
    get_layout(State(api)).await
}

async fn finalize_version(
    State(api): State<Api>,
    Json((version, supporting_nodes)): Json<(u16, Vec<NodeId>)>,
) -> Answer<Layout> {
    if version > lotus_types::MAX_CLUSTER_VERSION {
        return Err(create_refusal(format!("this node does not support version {version}")));
    }
    tracing::warn!(version, "an operator finalizes an upgrade");
    let change = LayoutChange::FinalizeVersion { version, supporting_nodes };
    api.submit_change(Change::Layout(change)).await?;
    get_layout(State(api)).await
}

async fn release_reserve(State(api): State<Api>) -> Answer<()> {
    tracing::warn!("an operator releases the reserve of a full disk, so that days can expire");
    api.execute(|running| running.node.release_disk_reserve()).await.map(Json)
}

/// Answers once a write to the data directory is durable, and so never if its disk hangs.
async fn probe_disk(State(api): State<Api>, Extension(config): Config) -> Answer<()> {
    // The write holds this, so that a hung disk blocks only one thread.
    static PROBE_LOCK: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
    let guard = PROBE_LOCK.lock().await;
    let (file_system, node) = api
        .execute(|running| (running.file_system.clone(), running.node.get_status([]).node))
        .await?;
    let directory = config.nodes[node.get_index()].data_directory.clone();
    let write = tokio::task::spawn_blocking(move || {
        let (_guard, file) = (guard, create_probe_file(&*file_system, &directory)?);
        write_probe(&*file)
    });
    write.await.map_err(create_refusal)?.map(Json).map_err(create_refusal)
}

async fn check_restart() -> Answer<()> {
    let result = tokio::task::spawn_blocking(crate::commands::node::restart::check_restart).await;
    result.map_err(create_refusal)?.map(Json).map_err(|error| create_refusal(format!("{error:#}")))
}

/// Returns whether the command in the body holds the lease, without which the node keeps running. A
/// command of release 0.4.0 sends and expects null.
async fn restart_node(
    State(api): State<Api>,
    Json(command_id): Json<Option<u64>>,
) -> Answer<Option<bool>> {
    let restart = move |running: &mut super::RunningNode| {
        let has_lease = command_id.map(|id| running.restart_lease.is_held_by(id, Instant::now()));
        running.is_restart_requested |= has_lease.unwrap_or(true);
        has_lease
    };
    api.execute(restart).await.map(Json)
}

async fn pin_restart_lease(
    State(api): State<Api>,
    Json(request): Json<PinRequest>,
) -> Answer<bool> {
    api.execute(move |running| running.restart_lease.apply_pin_request(request, Instant::now()))
        .await
        .map(Json)
}

async fn update_restart_lease(
    State(api): State<Api>,
    Json(request): Json<LeaseRequest>,
) -> Answer<bool> {
    api.execute(move |running| running.restart_lease.apply_request(request, Instant::now()))
        .await
        .map(Json)
}
