//! The answering side of an [`Rpc`], for one connection.

use std::io;
use std::sync::Arc;

use sk_protocol::rpc::Rpc;
use tokio::sync::{Semaphore, mpsc};

use crate::client::STUCK_AFTER;
use crate::frame::{Frame, MAX_FRAME_BYTES};
use crate::{CallError, Endpoint, Link, Peer};

const QUEUED_RESPONSES: usize = 32;

pub(crate) async fn answer_calls<R, H, F>(
    endpoint: &Endpoint,
    peer: Peer,
    link: Link,
    handler: Arc<H>,
) -> io::Result<()>
where
    R: Rpc,
    H: Fn(Peer, R::Request) -> F + Send + Sync + 'static,
    F: Future<Output = R::Response> + Send + 'static,
{
    link.break_if_stuck_for(STUCK_AFTER);
    let (version, issued) = (link.version(), link.credential_issued);
    let (mut reader, mut writer) = link.into_async()?.split();
    let (responses, mut queue) = mpsc::channel(QUEUED_RESPONSES);
    // Room for the largest request, or for the 4,096 small ones that long polls need.
    let budget = Arc::new(Semaphore::new(MAX_FRAME_BYTES));
    let receive = async {
        while let Some(frame) = reader.receive_frame().await? {
            if frame.is_nudge() {
                continue;
            }
            if version < endpoint.versions().oldest
                || !endpoint.can_judge(&peer, issued)
                || endpoint.is_revoked(&peer, issued)
            {
                // The handshake would no longer succeed. The caller's next one tells it why.
                break;
            }
            // A client that does not read its responses gets no more work done.
            drop(responses.reserve().await);
            let charge = budget.clone().acquire_many_owned(frame.charge()).await;
            let response = frame.decode().map(|request| handler(peer.clone(), request));
            let (call, drawn, responses) = (frame.call(), frame.drawn, responses.clone());
            tokio::spawn(async move {
                let encoded = match response {
                    Ok(response) => Frame::encode(call, &response.await),
                    Err(CallError::Malformed(cause)) => Ok(Frame::not_understood(call, &cause)),
                    Err(error) => Err(error.into()),
                };
                let frame = match encoded {
                    Err(error) if error.kind() == io::ErrorKind::FileTooLarge => Ok(Frame::too_large(call)),
                    encoded => encoded,
                };
                let frame = frame.and_then(|frame| frame.in_place_of(drawn));
                let _ = responses.send(frame).await;
                drop(charge);
            });
        }
        Ok(())
    };
    let send = async {
        let mut batch = Vec::new();
        while queue.recv_many(&mut batch, QUEUED_RESPONSES).await > 0 {
            let frames = batch.drain(..).collect::<io::Result<Vec<_>>>()?;
            Frame::write_all(&frames, &mut writer).await?;
        }
        Ok(())
    };
    tokio::select! {
        result = receive => result,
        result = send => result,
    }
}
