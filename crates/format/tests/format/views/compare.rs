//! What the property test and the fuzz target `view` both require.

use headwater_format::{Outline, Transfer, TransferId, Venue, check_shape, check_shape_of, encode};

/// Panics unless the view and the decoder make the same of these bytes.
pub fn compare(bytes: &[u8]) {
    let (outline, decoded) = (Outline::of(bytes), Transfer::decode_with_id(bytes).ok());
    assert_eq!(outline.is_some(), decoded.is_some());
    let Some((outline, (id, transfer))) = outline.zip(decoded) else { return };
    assert!(TransferId::of_bodies(&[outline.body(bytes)]).eq([id]));
    for view in [outline.view(bytes), transfer.view()] {
        let (seen, body) = (view.body, &transfer.body);
        assert_eq!((seen.inputs, view.witnesses), (&body.inputs[..], &transfer.witnesses[..]));
        assert_eq!((seen.version, seen.fee), (body.version, body.fee));
        assert_eq!((seen.valid_from, seen.valid_until), (body.valid_from, body.valid_until));
        assert_eq!(seen.is_plain(), body.operation.is_none());
        assert_eq!(seen.rekey().as_ref(), body.rekey());
        assert_eq!(
            seen.link().map(|it| (it.book, it.from, it.note, it.takes())),
            body.link().map(|it| (it.book, it.from, &it.note[..], it.takes.as_deref().copied()))
        );
        assert_eq!([seen.outputs.len(), seen.outputs.iter().count()], [body.outputs.len(); 2]);
        for (seen, it) in seen.outputs.iter().zip(&body.outputs) {
            assert_eq!((seen.amount, seen.address, seen.asset), (it.amount, it.address, it.asset));
            assert_eq!(seen.reference, it.reference);
            assert_eq!(seen.to_main_ledger, it.to_main_ledger);
            assert_eq!(seen.offer().as_ref(), it.offer.as_deref());
        }
        for venue in [Venue::Head, Venue::MainLedger] {
            assert_eq!(check_shape_of(&view, bytes.len(), venue), check_shape(&transfer, venue));
        }
    }

    let payees = transfer.body.outputs.iter().map(|it| it.address);
    let keys = payees.flat_map(|it| [it.owner].into_iter().chain(it.account));
    let witnesses = transfer.witnesses.iter().map(encode);
    let mut parts = keys.map(|it| encode(&it)).chain([encode(&transfer.body.fee)]).chain(witnesses);
    outline.common_parts(bytes, |at| assert!(bytes[at..].starts_with(&parts.next().unwrap())));
    assert_eq!(parts.next(), None);
}
