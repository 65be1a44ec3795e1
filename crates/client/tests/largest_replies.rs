//! The client takes the largest reply of each kind that the format allows.

use headwater_client::Client;
use headwater_client::api::*;
use headwater_files::ExitKit;
use headwater_format::limits::*;
use headwater_format::*;
use serde::Serialize;
use tokio::net::TcpListener;

const HASH: Hash = Hash([7; 32]);

/// Of a server that answers everything with `reply`.
async fn client_given(reply: &impl Serialize) -> Client {
    let text = bytes::Bytes::from(serde_json::to_vec(reply).unwrap());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let routes = axum::Router::new().fallback(async move || text.clone());
    tokio::spawn(axum::serve(listener, routes).into_future());
    Client::new(url.as_str(), "token", None).unwrap()
}

fn key(seed: usize) -> SecretKey {
    SecretKey::from_seed([seed as u8; 32])
}

fn address() -> Address {
    Address::new(key(1).public(), Some(key(2).public())).sub_account(u32::MAX)
}

fn unit(at: usize) -> Unit {
    let code = format!("LONGESTCODE{at}");
    Unit { asset: Asset(u32::MAX - at as u32), code, decimals: 18 }
}

fn first_manifest() -> Manifest {
    let cards = (0..MAX_MEMBERS).map(|at| MemberCard::new(&key(at), &key(at + 50), &key(at + 100)));
    let terms = Terms { min_deposit: u64::MAX, dispute_fee: u32::MAX.into(), ..Terms::default() };
    Manifest::new(LedgerId(HASH.0), HASH, terms, cards.collect())
}

fn manifest() -> Manifest {
    let assets = (1..MAX_ASSETS).map(|at| HeadAsset { unit: unit(at), min_deposit: u64::MAX });
    let amend =
        |before: Manifest, _| Manifest { assets: assets.clone().collect(), ..before.amended() };
    (1..MAX_EDITIONS).fold(first_manifest(), amend)
}

fn header_v1() -> Header {
    let (number, member_totals) = (u64::MAX - 1, vec![u64::MAX; MAX_MEMBERS]);
    Header { number, time_ms: number, member_totals, ..Header::first(&first_manifest()) }
}

fn certificate() -> Certificate {
    let mut header = header_v1();
    header.begin_round(&RoundInputs::derived(u64::MAX), 3);
    let totals = |at| AssetTotals {
        asset: unit(at).asset,
        member_totals: vec![u64::MAX; MAX_MEMBERS],
        other_total: u64::MAX,
        deposited: u128::MAX,
        withdrawn: u128::MAX,
    };
    let HeaderVersion::V3 { assets, landmarks, .. } = &mut header.version else { unreachable!() };
    (*assets, *landmarks) = ((1..MAX_ASSETS).map(totals).collect(), vec![HASH; MAX_LANDMARKS]);
    let entry = Entry { asset: unit(1).asset, ..Entry::new(u64::MAX, address()) };
    let signatures = vec![header.signed_by(&key(1)); MAX_MEMBERS];
    Certificate { header, signatures, unpaid: vec![entry; MAX_UNPAID] }
}

fn offer() -> Offer {
    let price = Some(Price { asset: unit(1).asset, amount: u64::MAX });
    Offer { taker: address(), price, until: Some(u64::MAX) }
}

#[tokio::test]
async fn a_manifest_and_an_exit_kit_after_the_last_amendment() {
    let kit = ExitKit { manifest: manifest(), certificate: certificate() };
    let shown = client_given(&kit.manifest).await.newest_manifest().await.unwrap();
    assert_eq!(shown.edition(), MAX_EDITIONS - 1);
    assert!(client_given(&kit).await.exit_kit().await.unwrap() == kit);
}

#[tokio::test]
async fn a_receipt_with_the_longest_chains() {
    let output = Output {
        reference: vec![0xff; MAX_REFERENCE_BYTES],
        offer: Some(offer().into()),
        ..Output::new(u64::MAX, address())
    };
    let body = Body::new(vec![EntryId(HASH.0); MAX_INPUTS], vec![output; MAX_OUTPUTS]);
    let step = Ancestor::Links { previous: HASH, landmarks: vec![HASH; MAX_LANDMARKS], rest: HASH };
    let descent =
        Descent { certificate: (&certificate()).into(), ancestors: vec![step; MAX_ANCESTORS] };
    let open = 2 * MAX_OPEN_ROUNDS as usize;
    let mut snapshot = HeaderProof::new(&vec![header_v1(); open], &certificate());
    snapshot.descent = Some(descent.into());
    let receipt = Receipt {
        id: body.id(),
        transfer: Some(body),
        index: u32::MAX,
        salt: Some(HASH),
        proof: vec![HASH; 32],
        snapshot,
        later: vec![HeaderLink::Digest(HASH); open],
        holds: vec![Hold::new(HeadId(HASH.0), u64::MAX, HASH, &key(1)); MAX_MEMBERS],
    };
    assert!(client_given(&receipt).await.receipt(receipt.id).await.unwrap() == receipt);
    let whole = vec![Ancestor::Whole(header_v1().into()); MAX_ANCESTORS];
    assert!(client_given(&whole).await.ancestors(u64::MAX, 0).await.unwrap() == whole);
}

#[tokio::test]
async fn full_pages() {
    let (snapshot, amount, next) = (u64::MAX, u64::MAX, Some(u128::MAX));
    let (entry, unit) = (EntryId(HASH.0), Some(unit(1)));
    let offers =
        vec![OpenOffer { entry, maker: address(), amount, unit, offer: offer() }; MAX_LIMIT];
    let page = OpenOffers { snapshot, offers, returned: Vec::new(), returned_ms: None, next };
    client_given(&page).await.offers(&address(), <_>::default()).await.unwrap();
    let list = Some(vec![Unspent { id: entry, amount }; MAX_SUB_ENTRIES]);
    let page = SubEntries { snapshot, lists: vec![list; MAX_NAMED_SUBS] };
    client_given(&page).await.sub_entries(&address(), &[1]).await.unwrap();
    let page = Accounts { snapshot, accounts: vec![certificate().unpaid[0]; MAX_LIMIT], next };
    client_given(&page).await.accounts(&address().owner, <_>::default()).await.unwrap();
}
