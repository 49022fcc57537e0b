//! The answering side of an [`Rpc`], for one connection.

use std::io;
use std::sync::Arc;

use sk_protocol::rpc::Rpc;
use tokio::sync::{Semaphore, mpsc};

use crate::client::STUCK_AFTER;
use crate::frame::{Frame, MAX_FRAME_BYTES};
use crate::{Link, Peer};

const QUEUED_RESPONSES: usize = 32;

pub(crate) async fn answer_calls<R, H, F>(peer: Peer, link: Link, handler: Arc<H>) -> io::Result<()>
where
    R: Rpc,
    H: Fn(Peer, R::Request) -> F + Send + Sync + 'static,
    F: Future<Output = R::Response> + Send + 'static,
{
    link.break_if_stuck_for(STUCK_AFTER);
    let (mut reader, mut writer) = link.into_async()?.split();
    let (responses, mut queue) = mpsc::channel(QUEUED_RESPONSES);
    // Room for the largest request, or for the 4,096 small ones that long polls need.
    let budget = Arc::new(Semaphore::new(MAX_FRAME_BYTES));
    let receive = async {
        while let Some(frame) = reader.receive_frame().await? {
            if frame.is_nudge() {
                continue;
            }
            // A client that does not read its responses gets no more work done.
            drop(responses.reserve().await);
            let charge = budget.clone().acquire_many_owned(frame.charge()).await;
            let response = unless_too_large(frame.decode())?.map(|request| handler(peer.clone(), request));
            let (call, drawn, responses) = (frame.call(), frame.drawn, responses.clone());
            tokio::spawn(async move {
                let encoded = match response {
                    Some(response) => unless_too_large(Frame::encode(call, &response.await)),
                    None => Ok(None),
                };
                let frame =
                    encoded.and_then(|it| it.unwrap_or_else(|| Frame::too_large(call)).in_place_of(drawn));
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

fn unless_too_large<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::FileTooLarge => Ok(None),
        outcome => outcome.map(Some),
    }
}
