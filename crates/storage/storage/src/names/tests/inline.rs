use super::*;

impl Rack {
    fn inline(&mut self, session: SessionId, length: usize) -> NewChunk {
        let chunk = self.store(session, length as u32, &[]);
        NewChunk { inline: Some(Blocks::seal(chunk.id, vec![7; length].into())), ..chunk }
    }

    fn checkpoint(&mut self, chunk: &NewChunk, receipts: Vec<Receipt>) {
        self.apply(Command::Checkpoint(vec![NewChunk { receipts, inline: None, ..chunk.clone() }]));
    }

    fn is_inline(&self, chunk: &NewChunk) -> bool {
        let answer = self.names.query(chunk.id.session, Query::Locate(chunk.id));
        answer == Ok(NamesReply::Inline(chunk.inline.clone().unwrap()))
    }
}

#[test]
fn an_inline_chunk_keeps_its_bytes_until_two_nodes_that_have_not_restarted_have_them() {
    let (mut rack, session, file) = Rack::with_file(3);
    let chunk = rack.inline(session, 100);
    rack.commit(file, 0, &chunk).unwrap();
    let receipts = vec![rack.receipt(0), rack.receipt(1)];
    rack.restart(Disk(1));
    rack.checkpoint(&chunk, receipts);
    rack.names.restore(&rack.names.snapshot()).unwrap();
    assert!(rack.is_inline(&chunk) && !rack.is_garbage(&chunk));
    assert_eq!(rack.names.catalog.short_count(), 0);

    rack.checkpoint(&chunk, vec![rack.receipt(0), rack.receipt(2)]);
    assert!(!rack.is_inline(&chunk));
    assert_eq!(rack.names.catalog.locate(chunk.id).unwrap().holders, [Disk(0), Disk(2)]);
    assert_eq!(rack.names.catalog.short_count(), 1);
}

#[test]
fn a_checkpoint_does_not_revive_an_inline_chunk_that_was_overwritten() {
    let (mut rack, session, file) = Rack::with_file(3);
    let [old, new] = [(); 2].map(|()| rack.inline(session, 100));
    [&old, &new].iter().for_each(|chunk| _ = rack.commit(file, 0, chunk).unwrap());
    rack.checkpoint(&old, vec![rack.receipt(0), rack.receipt(1)]);
    assert!(rack.is_garbage(&old));
    assert_eq!(rack.names.catalog.inline().ids().collect::<Vec<_>>(), [new.id]);
}

#[test]
fn inline_chunks_are_bounded_and_one_that_is_refused_can_be_stored_instead() {
    let (mut rack, session, file) = Rack::with_file(3);
    let refused = (0..1000).find_map(|number| {
        let chunk = rack.inline(session, INLINE_BYTES_MAX);
        let outcome = rack.commit(file, (number * INLINE_BYTES_MAX) as u64, &chunk);
        (outcome == Err(FileError::NotDurable)).then_some(chunk)
    });
    let receipts = vec![rack.receipt(0), rack.receipt(1)];
    rack.commit(file, 0, &NewChunk { receipts, inline: None, ..refused.unwrap() }).unwrap();
}
