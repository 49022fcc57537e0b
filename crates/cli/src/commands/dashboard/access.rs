//! Who may look at the dashboard: anyone with the token, or without one, this machine alone.

use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use axum::extract::{Request, State};
use axum::http::header::{AUTHORIZATION, HOST};
use axum::http::{StatusCode, uri::Authority};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use subtle::ConstantTimeEq;

const SHORTEST_TOKEN: usize = 16;

pub enum Access {
    Loopback,
    Token(String),
}

impl Access {
    pub fn new(listen: SocketAddr, token_file: Option<&Path>) -> Result<Self> {
        let Some(path) = token_file else {
            ensure!(listen.ip().is_loopback(), "other machines could reach {listen}; give --token-file too");
            return Ok(Self::Loopback);
        };
        let token = crate::trust::check(path)
            .and_then(|()| std::fs::read_to_string(path))
            .with_context(|| format!("cannot read {}", path.display()))?;
        let token = token.trim();
        let fits_in_a_link =
            token.chars().all(|letter| letter.is_ascii_alphanumeric() || "-_".contains(letter));
        ensure!(
            token.len() >= SHORTEST_TOKEN && fits_in_a_link,
            "a token needs {SHORTEST_TOKEN} or more letters and digits; `openssl rand -hex 16` makes one"
        );
        Ok(Self::Token(token.into()))
    }

    fn allows(&self, request: &Request) -> bool {
        let header = |name| request.headers().get(name).and_then(|value| value.to_str().ok());
        match self {
            // A web site can point its own name at 127.0.0.1, but its requests then carry that name.
            Self::Loopback => header(HOST).and_then(|host| host.parse().ok()).is_some_and(is_loopback),
            Self::Token(token) => {
                let query = request.uri().query().unwrap_or("");
                let in_query = query.split('&').find_map(|pair| pair.strip_prefix("token="));
                let given =
                    header(AUTHORIZATION).and_then(|value| value.strip_prefix("Bearer ")).or(in_query);
                given.is_some_and(|given| given.as_bytes().ct_eq(token.as_bytes()).into())
            }
        }
    }
}

fn is_loopback(authority: Authority) -> bool {
    let host = authority.host().trim_matches(['[', ']']);
    host == "localhost" || host.parse::<IpAddr>().is_ok_and(|address| address.is_loopback())
}

pub async fn guard(State(access): State<Arc<Access>>, request: Request, next: Next) -> Response {
    match &*access {
        _ if access.allows(&request) => next.run(request).await,
        Access::Loopback => (StatusCode::FORBIDDEN, "Open this page as localhost.\n").into_response(),
        Access::Token(_) => (StatusCode::UNAUTHORIZED, "Add ?token=... to the address.\n").into_response(),
    }
}
