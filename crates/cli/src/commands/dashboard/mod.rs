//! `splitkernel dashboard`: one read-only web page, and the whole rack's Prometheus metrics.

mod access;
mod clients;
mod history;
mod jobs;
mod metrics;
mod waste;

use std::collections::VecDeque;
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::os::fd::{AsFd, OwnedFd};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use axum::extract::{Path, Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{Html, IntoResponse};
use axum::routing::get;
use axum::serve::ListenerExt;
use axum::{Json, Router, middleware};
use sk_protocol::ids::JobId;

use self::access::Access;
use self::history::History;
use self::jobs::Filter;
use self::metrics::Scraper;
use crate::output;
use crate::rack::{Rack, observer};

const CONNECTIONS_MAX: usize = 128;
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

#[derive(clap::Args)]
pub struct Arguments {
    /// Any address but a loopback one needs --token-file
    #[arg(long, value_name = "ADDRESS:PORT", default_value = "127.0.0.1:7080")]
    listen: SocketAddr,
    /// Answer only requests that carry this file's text, as `?token=` or as a bearer token
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
}

#[derive(Clone)]
struct Sources {
    history: Arc<History>,
    scraper: Arc<Scraper>,
}

pub async fn execute(rack: &Rack, Arguments { listen, token_file }: Arguments) -> Result<()> {
    let access = Access::new(listen, token_file.as_deref())?;
    let (config, endpoint) = rack.connect()?;
    let manager = observer(&config, &endpoint).acting_as(rustix::process::getuid().as_raw());
    let history = History::start(manager.clone(), endpoint.clone());
    let routes = Router::new()
        .route("/", get(Html(include_str!("page.html"))))
        .route("/rack.json", get(rack_state))
        .route("/jobs/{id}", get(job_samples))
        .route("/metrics", get(rack_metrics))
        .layer(middleware::from_fn_with_state(Arc::new(access), access::guard))
        .with_state(Sources { history, scraper: Arc::new(Scraper::new(manager, endpoint)) });

    let port = tokio::net::TcpListener::bind(listen).await;
    let port = port.with_context(|| format!("choose another --listen, since {listen} cannot be used"))?;
    output::print(format_args!("http://{}/", port.local_addr()?))?;
    let mut connections = VecDeque::new();
    Ok(axum::serve(port.tap_io(move |socket| make_way(&mut connections, socket)), routes).await?)
}

/// Ends the oldest connection, so that strangers who connect and say nothing cannot use up our descriptors or memory.
fn make_way(connections: &mut VecDeque<OwnedFd>, new: impl AsFd) {
    connections.extend(new.as_fd().try_clone_to_owned());
    if connections.len() > CONNECTIONS_MAX {
        _ = connections.pop_front().map(|oldest| TcpStream::from(oldest).shutdown(Shutdown::Both));
    }
}

async fn rack_state(State(sources): State<Sources>, Query(filter): Query<Filter>) -> impl IntoResponse {
    Json(sources.history.overview(&filter))
}

async fn job_samples(State(sources): State<Sources>, Path(id): Path<u64>) -> impl IntoResponse {
    Json(sources.history.samples(JobId(id)))
}

async fn rack_metrics(State(sources): State<Sources>) -> impl IntoResponse {
    ([(CONTENT_TYPE, OPEN_METRICS)], sources.scraper.scrape(sources.history.waste_metrics()).await)
}
