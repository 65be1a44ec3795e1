//! What clients and nodes send each other: WebSocket frames, JSON bodies and addresses.
#![no_main]

use bytes::Bytes;
use headwater_api::{
    Approval, ClientFrame, Confirmation, HexTransfer, Links, Mentions, OpenOffers, PaymentsQuery,
    SavedBalance, submit_frames,
};
use headwater_format::{AccountReceipt, Address, Receipt, Transfer, decode, encode};

fn check_json(bytes: &[u8]) {
    if let Ok(transfer) = serde_json::from_slice::<Transfer>(bytes) {
        assert_eq!(decode::<Transfer>(&encode(&transfer)).unwrap(), transfer);
    }
    if let Ok(receipt) = serde_json::from_slice::<Receipt>(bytes) {
        assert!(receipt.verify(&headwater_fuzz::HEAD.manifest, None).is_err());
    }
    if let Ok(receipt) = serde_json::from_slice::<AccountReceipt>(bytes) {
        let account = Address::owner_only(Default::default());
        assert!(receipt.verify(&headwater_fuzz::HEAD.manifest, &account, None).is_err());
    }
    let _ = serde_json::from_slice::<HexTransfer>(bytes);
    let _ = serde_json::from_slice::<Confirmation>(bytes);
    let _ = serde_json::from_slice::<PaymentsQuery>(bytes);
    let _ = serde_json::from_slice::<Approval>(bytes);
    let _ = serde_json::from_slice::<Links>(bytes);
    let _ = serde_json::from_slice::<Mentions>(bytes);
    let _ = serde_json::from_slice::<OpenOffers>(bytes);
    let _ = serde_json::from_slice::<SavedBalance>(bytes);
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(ClientFrame::Submit(transfers)) = ClientFrame::decode(Bytes::copy_from_slice(bytes))
        && !transfers.is_empty()
    {
        assert_eq!(submit_frames(&transfers).collect::<Vec<_>>(), [bytes]);
    }
    if let Ok(address) = String::from_utf8_lossy(bytes).parse::<Address>() {
        assert_eq!(address.to_string().parse(), Ok(address));
    }
    check_json(bytes);
    for sample in headwater_fuzz::sample_transfers() {
        let mut edited = serde_json::to_vec(&decode::<Transfer>(&sample).unwrap()).unwrap();
        headwater_fuzz::edit(&mut edited, bytes);
        check_json(&edited);
    }
});
