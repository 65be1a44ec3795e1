//! Offers, and what else has an asset: manifests, leaves, debits, totals and written amounts.

use headwater_format::limits::MAX_ASSETS;
use headwater_format::*;

use crate::accounts::{header_v3, with_asset};
use crate::fixture::*;

pub const HEIGHT: u64 = 42;
/// The maker, the taker and a stranger.
pub const SIGNERS: [u8; 3] = [1, 2, 3];
const UNTIL: u64 = 50;
const BOND: Asset = Asset(9);

fn coins(amount: u64, owner: u8) -> Output {
    Output::new(amount, address(owner, None))
}

fn bonds(amount: u64, owner: u8) -> Output {
    Output { asset: BOND, ..coins(amount, owner) }
}

fn offered(price: Option<u64>, until: Option<u64>) -> Output {
    let price = price.map(|amount| Price { asset: Asset::COIN, amount });
    Output { offer: Some(Box::new(Offer { taker: address(2, None), price, until })), ..bonds(5, 1) }
}

const SWAP: usize = 0;
const LIKE_SWAP: usize = 1;
const RESERVATION: usize = 2;
const LAPSED: usize = 3;
const ENDLESS: usize = 4;
const CASH: usize = 5;
const STOCK: usize = 6;
const OWNED: usize = 7;

pub fn unspent() -> [(EntryId, Output); 8] {
    let outputs = [
        offered(Some(100), Some(UNTIL)),
        offered(Some(100), Some(UNTIL)),
        offered(None, Some(UNTIL)),
        offered(Some(100), Some(HEIGHT - 1)),
        offered(Some(100), None),
        coins(100, 2),
        bonds(5, 1),
        bonds(5, 2),
    ];
    std::array::from_fn(|at| (EntryId([0xd0 + at as u8; 32]), outputs[at].clone()))
}

fn ids(inputs: &[usize]) -> Vec<EntryId> {
    inputs.iter().map(|&at| unspent()[at].0).collect()
}

fn terms(at: usize) -> Option<Offered> {
    let (id, output) = &unspent()[at];
    output.head_entry().offered(*id)
}

fn naming(terms: Option<Offered>, body: Body) -> Body {
    let link = body.link().unwrap().clone().taking(terms);
    Body { operation: Some(Operation::Link(link).into()), ..body }
}

fn link(owner: u8, inputs: &[usize], outputs: &[Output]) -> Body {
    let (from, last) = (address(owner, None), TransferId::default());
    let link = Link::new(from, from, Vec::new()).taking(inputs.iter().find_map(|&at| terms(at)));
    let body = link.into_body(header().head, last, ids(inputs), outputs.into());
    Body { valid_until: Some(UNTIL), ..body }
}

#[rustfmt::skip]
pub fn cases() -> Vec<Case<Transfer, Invalid>> {
    use Invalid::*;
    let case = |name, body: Body, expected| {
        let from = body.link().map_or(address(1, None), |link| link.from);
        let keys = SIGNERS.map(key);
        Case { name, value: body.sign(keys.iter().filter(|it| it.public() == from.owner)), expected }
    };
    let (swapped, flaw) = ([coins(100, 1), bonds(5, 2)], Err(Malformed(Flaw::Offer)));
    let take = |offer, outputs: &[Output]| link(2, &[offer, CASH], outputs);
    let within = |body, valid_from, valid_until| Body { valid_from, valid_until, ..body };
    let reclaim = |offer, from| within(link(1, &[offer], &[bonds(5, 1)]), from, None);
    let make = |output| link(1, &[STOCK], &[output]);
    let (swap, out) = (offered(Some(100), Some(UNTIL)), |it| Output { to_main_ledger: true, ..it });
    let as_swap = |at: usize| Some(Offered { entry: unspent()[at].0, ..terms(SWAP)? });
    let to_self = Offer { taker: address(1, None), price: None, until: Some(UNTIL) };
    vec![
        case("a swap is offered", make(swap.clone()), Ok(())),
        case("a reservation is made", make(offered(None, Some(UNTIL))), Ok(())),
        case("a swap is taken", take(SWAP, &swapped), Ok(())),
        case("a swap is declined", link(2, &[SWAP], &[bonds(5, 1)]), Ok(())),
        case("part of a reservation is captured", link(2, &[RESERVATION], &[bonds(3, 2), bonds(2, 1)]), Ok(())),
        case("a lapsed offer is taken back", reclaim(LAPSED, Some(HEIGHT)), Ok(())),
        case("an offer with no end is taken back", reclaim(ENDLESS, None), Ok(())),
        case("an offer with no end is taken", within(take(ENDLESS, &swapped), None, None), Ok(())),
        case("an offer with neither price nor end", make(offered(None, None)), flaw),
        case("an offer at a price of zero", make(offered(Some(0), Some(UNTIL))), flaw),
        case("an offer that is withdrawn", make(out(swap.clone())), flaw),
        case("an offer to its own maker", make(Output { offer: Some(to_self.into()), ..swap.clone() }), flaw),
        case("an offer at another address", make(Output { address: address(3, None), ..swap.clone() }), flaw),
        case("an offer outside a link", Body::new(ids(&[STOCK]), vec![swap]), flaw),
        case("the maker spends it without a link", Body::new(ids(&[SWAP]), vec![bonds(5, 1)]), Err(OfferNeedsLink)),
        case("one price for two offers", naming(terms(LIKE_SWAP), link(2, &[SWAP, LIKE_SWAP, CASH], &[coins(100, 1), bonds(10, 2)])), Err(OfferNeedsLink)),
        case("a stranger spends it", link(3, &[RESERVATION], &[bonds(5, 3)]), Err(NotAtFrom)),
        case("too little is paid", take(SWAP, &[coins(99, 1), bonds(5, 2), coins(1, 2)]), Err(WrongPrice)),
        case("another is paid", take(SWAP, &[coins(100, 3), bonds(5, 2)]), Err(WrongPrice)),
        case("the price comes second", take(SWAP, &[bonds(5, 2), coins(100, 1)]), Err(WrongPrice)),
        case("the price is withdrawn", take(SWAP, &[out(coins(100, 1)), bonds(5, 2)]), Err(WrongPrice)),
        case("part of a swap is declined", link(2, &[SWAP], &[bonds(4, 1), bonds(1, 2)]), Err(WrongPrice)),
        case("the link names no offer", naming(None, take(SWAP, &swapped)), Err(OtherTerms)),
        case("a reservation is passed off as a swap", naming(as_swap(RESERVATION), take(RESERVATION, &swapped)), Err(OtherTerms)),
        case("the taker's own money is passed off as a swap", naming(as_swap(OWNED), take(OWNED, &swapped)), Err(OtherTerms)),
        case("one asset pays for another", take(SWAP, &[coins(105, 1)]), Err(Unbalanced)),
        case("the taker's link has no end", within(take(SWAP, &swapped), None, None), Err(OfferInterval)),
        case("the taker's link outlasts it", take(LAPSED, &swapped), Err(OfferInterval)),
        case("the taker is late", within(take(LAPSED, &swapped), None, Some(HEIGHT - 1)), Err(Expired)),
        case("the maker's link starts too soon", reclaim(LAPSED, Some(HEIGHT - 1)), Err(OfferInterval)),
        case("the maker is early", reclaim(SWAP, Some(UNTIL + 1)), Err(NotYetValid)),
    ]
}

fn check(transfer: &Transfer) -> Result<(), Invalid> {
    let find = |id: &EntryId| Some(unspent().iter().find(|it| it.0 == *id)?.1.head_entry());
    check_shape(transfer, Venue::Head)?;
    check_spend_in_head(transfer, header().head, HEIGHT, find, Account::initial)
}

#[test]
fn without_any_one_rule_of_offers_a_cheat_gets_through() {
    let cheats: Vec<_> = cases().into_iter().filter(|it| it.expected.is_err()).collect();
    for rule in [
        "anyone-takes-an-offer",
        "offers-at-any-address",
        "offers-do-not-bind",
        "offers-need-no-link",
        "offers-need-no-price",
        "offers-never-lapse",
        "one-price-for-two-offers",
        "price-can-be-withdrawn",
        "links-name-any-terms",
    ] {
        let is_cheated = || cheats.iter().any(|it| check(&it.value).is_ok());
        assert_eq!(headwater_mutants::with_mutant(rule, is_cheated), Some(true), "{rule}");
    }
}

#[test]
fn an_offer_is_made_and_spent_only_on_its_terms() {
    for Case { name, value, expected } in cases() {
        assert_eq!(decode::<Transfer>(&encode(&value)).unwrap(), value, "{name}");
        assert_eq!(check(&value), expected, "{name}");
    }
    let on_ledger = Body::new(ids(&[STOCK]), vec![offered(None, Some(UNTIL))]).sign([&key(1)]);
    assert_eq!(check_shape(&on_ledger, Venue::MainLedger), Err(Flaw::NotForMainLedger.into()));
}

#[test]
fn debits_keep_assets_and_the_offer_apart() {
    let mut debits = Vec::new();
    let inputs = [bonds(5, 1), coins(7, 1), offered(None, Some(UNTIL)), bonds(1, 1)];
    inputs.iter().for_each(|it| Debit::note(&mut debits, 3, &EntryId([1; 32]), it.head_entry()));
    Debit::note(&mut debits, 4, &EntryId([2; 32]), bonds(2, 1).entry());
    let found: Vec<_> =
        debits.iter().map(|(at, it)| (*at, it.amount, it.offer.is_some())).collect();
    assert_eq!(found, [(3, 6, false), (3, 7, false), (3, 5, true), (4, 2, false)]);
    assert_eq!(decode::<Vec<(u32, Debit)>>(&encode(&debits)).unwrap(), debits);
    assert_eq!(encode(&debits[1].1), encode(&coins(7, 1).entry()), "as old history has them");
}

fn unit(number: u32, code: &str, decimals: u8) -> Unit {
    Unit { asset: Asset(number), code: code.into(), decimals }
}

pub fn manifests() -> Vec<Case<Manifest, BadManifest>> {
    let case = |name, units: &[Unit], min_deposit, expected| {
        let assets = units.iter().map(|it| HeadAsset { unit: it.clone(), min_deposit });
        Case { name, value: manifest().with_assets(assets), expected }
    };
    let many: Vec<_> = (1..=MAX_ASSETS as u32).map(|at| unit(at, &format!("A{at}"), 0)).collect();
    let (euro, bad) = (unit(2, "EUR", 2), || Err(BadManifest::Unit(BadUnit)));
    let two = [euro.clone(), unit(BOND.0, "XS0123456789", 0)];
    vec![
        case("two assets beside the coin", &two, 100, Ok(())),
        case("the most assets", &many[1..], 1, Ok(())),
        case("too many assets", &many, 1, Err(BadManifest::AssetCount)),
        case("assets out of order", &[two[1].clone(), euro.clone()], 1, Ok(())),
        case("one code twice", &[euro.clone(), unit(3, "EUR", 2)], 1, bad()),
        case("one number twice", &[euro, unit(2, "USD", 2)], 1, bad()),
        case("the coin's number", &[unit(0, "EUR", 2)], 1, bad()),
        case("the coin's code", &[unit(1, "COIN", 0)], 1, bad()),
        case("a formula as a code", &[unit(1, "=A1", 0)], 1, bad()),
        case("too many decimals", &[unit(1, "EUR", 19)], 1, bad()),
    ]
}

#[test]
fn a_manifest_names_up_to_eight_distinct_assets() {
    for Case { name, value, expected } in manifests() {
        assert_eq!(value.check(), expected, "{name}");
        assert_eq!(decode::<Manifest>(&encode(&value)).unwrap(), value, "{name}");
        let json = serde_json::to_string(&value).unwrap();
        assert_eq!(serde_json::from_str::<Manifest>(&json).unwrap(), value, "{name}");
        assert_ne!(value.head_id(), manifest().head_id());
    }
}

pub fn page() -> Page {
    let coin = OwnerTotal::new(key(1).public(), 7);
    Page { index: 3, owners: vec![coin, OwnerTotal { asset: BOND, ..coin }], proof: leaves(2) }
}

#[test]
fn leaves_and_payouts_differ_by_asset_and_a_page_has_one_encoding() {
    let (page, head) = (page(), header().head);
    assert_ne!(page.owners[0].leaf(), page.owners[1].leaf());
    let payout = |asset| EntryId::of_member_payout(head, 1, asset);
    assert_ne!(payout(Asset::COIN), payout(BOND));
    assert_eq!(decode::<Page>(&encode(&page)).unwrap(), page);
    let long_form = (u64::MAX, 3u64, vec![(key(1).public(), 7u64, Asset::COIN)], leaves(0));
    assert!(decode::<Page>(&encode(&long_form)).is_err());
}

#[test]
fn a_members_total_is_proven_in_each_asset_and_so_is_having_none() {
    for header in [header_v2(), header_v3(), with_asset(5)] {
        let proof = HeaderProof::new(&[], &certify(header.clone()));
        let assets = [Asset::COIN, BOND, Asset(4)];
        let totals: Vec<_> =
            header.all_totals().flat_map(|it| it.member_totals).chain([0]).collect();
        let places = || (0..header.member_totals.len()).flat_map(|at| assets.map(|it| (at, it)));
        for (member, asset) in places() {
            let truth = header.totals(asset).member_totals[member];
            let proves = |total, (of, in_asset)| {
                let opening = header.total_proof(of, in_asset);
                proof.proves_total(&manifest(), member, (asset, total), opening.as_ref())
            };
            assert!(proves(truth, (member, asset)));
            for &lie in totals.iter().filter(|it| **it != truth) {
                assert!(!places().any(|opened| proves(lie, opened)), "{member} {asset:?} {lie}");
            }
        }
    }
}

pub fn amounts() -> Vec<(Unit, &'static str, Option<u64>)> {
    let table: [(Unit, &[_]); 3] = [
        (
            unit(1, "EUR", 2),
            &[
                ("12.50", Some(1250)),
                ("12.5", Some(1250)),
                (" 0.07 ", Some(7)),
                ("0", Some(0)),
                ("184467440737095516.15", Some(u64::MAX)),
                ("184467440737095516.16", None),
                ("1250", None),
                ("1.250", None),
                ("12,50", None),
                ("1,250.00", None),
                ("12.", None),
                (".50", None),
                ("+1.00", None),
                ("1e2", None),
                ("", None),
            ],
        ),
        (
            unit(2, "GOLD", 6),
            &[("1.250", None), ("0.250", Some(250_000)), ("1.25", Some(1_250_000))],
        ),
        (unit(3, "BOND", 0), &[("1250", Some(1250)), ("1.0", None)]),
    ];
    let rows =
        table.iter().flat_map(|(unit, rows)| rows.iter().map(|it| (unit.clone(), it.0, it.1)));
    rows.collect()
}

#[test]
fn an_amount_that_could_be_read_in_two_ways_is_refused() {
    for (unit, text, expected) in amounts() {
        assert_eq!(unit.parse(text).ok(), expected, "{text:?}");
        expected.iter().for_each(|&it| assert_eq!(unit.parse(&unit.number(it)), Ok(it)));
    }
    let complaint = unit(1, "EUR", 2).parse("1250").unwrap_err().to_string();
    assert!(complaint.contains("1250.00 EUR or 12.50 EUR"), "{complaint}");
}
