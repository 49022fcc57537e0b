//! The answering side of an [`Rpc`], for one connection.

use std::io;
use std::sync::Arc;

use sk_protocol::rpc::Rpc;
use tokio::sync::{Semaphore, mpsc};

use crate::client::STUCK_AFTER;
use crate::frame::{Frame, MAX_FRAME_BYTES};
use crate::{CallError, Endpoint, Link, Peer};

const QUEUED_RESPONSES: usize = 32;
/// Of a connection's requests with large responses, so many are being answered or sent at once.
const LARGE_RESPONSES: usize = 4;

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
    let large_responses = Arc::new(Semaphore::new(LARGE_RESPONSES));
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
            let request = frame.decode();
            let turns = request.as_ref().is_ok_and(R::has_large_response).then(|| large_responses.clone());
            let response = request.map(|request| handler(peer.clone(), request));
            let (call, drawn, responses) = (frame.call(), frame.drawn, responses.clone());
            tokio::spawn(async move {
                let turn = match turns {
                    Some(turns) => turns.acquire_owned().await.ok(),
                    None => None,
                };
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
                let _ = responses.send((frame, turn)).await;
                drop(charge);
            });
        }
        Ok(())
    };
    let send = async {
        let mut batch = Vec::new();
        while queue.recv_many(&mut batch, QUEUED_RESPONSES).await > 0 {
            let (frames, _turns): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
            let frames = frames.into_iter().collect::<io::Result<Vec<_>>>()?;
            Frame::write_all(&frames, &mut writer).await?;
        }
        Ok(())
    };
    tokio::select! {
        result = receive => result,
        result = send => result,
    }
}
