use bech32::{Bech32, Bech32m, ByteIterExt, Fe32, Fe32IterExt, Hrp};
use headwater_format::*;

use crate::fixture::*;

pub fn valid() -> [Address; 3] {
    [address(1, None), address(1, Some(2)), address(2, Some(1))]
}

pub fn invalid() -> Vec<(&'static str, String, BadAddress)> {
    let (text, bytes) = (address(1, None).to_string(), encode(&address(1, None)));
    let spell = |prefix, bytes: &[u8]| {
        bech32::encode::<Bech32m>(Hrp::parse(prefix).unwrap(), bytes).unwrap()
    };
    let old_checksum = bech32::encode::<Bech32>(Hrp::parse("hw").unwrap(), &bytes).unwrap();
    let weak = Address { account: Some(PublicKey::default()), ..address(1, None) };
    let padded = |change: fn(&mut Vec<Fe32>), bytes: &[u8]| {
        let mut letters: Vec<_> = bytes.iter().copied().bytes_to_fes().collect();
        change(&mut letters);
        letters.into_iter().with_checksum::<Bech32m>(&Hrp::parse("hw").unwrap()).chars().collect()
    };
    let set_last_bit = |letters: &mut Vec<Fe32>| *letters.last_mut().unwrap() += Fe32::P;
    let long = encode(&address(1, Some(2)));
    vec![
        ("non-zero padding", padded(set_last_bit, &bytes), BadAddress::Checksum),
        ("a whole letter of padding", padded(|it| it.push(Fe32::Q), &long), BadAddress::Checksum),
        (
            "a head's name cut short",
            spell("hw", &[&[1], &bytes[1..], &[7; 7]].concat()),
            BadAddress::Foreign,
        ),
        (
            "a head's name on the plain kind",
            spell("hw", &[&bytes[..], &[7; 8]].concat()),
            BadAddress::Foreign,
        ),
        (
            "a named small-order account",
            weak.named(header().head).to_string(),
            BadAddress::SmallOrder,
        ),
        ("one wrong character", text.replacen('q', "p", 1), BadAddress::Checksum),
        ("cut short", text[..text.len() - 1].into(), BadAddress::Checksum),
        ("mixed case", text.replacen('q', "Q", 1), BadAddress::Checksum),
        ("a Bech32 checksum, not Bech32m", old_checksum, BadAddress::Checksum),
        ("empty", String::new(), BadAddress::Foreign),
        ("another prefix", spell("bc", &bytes), BadAddress::Foreign),
        ("a longer prefix", spell("hw1x", &bytes), BadAddress::Foreign),
        ("an unknown kind", spell("hw", &[&[1], &bytes[1..]].concat()), BadAddress::Foreign),
        ("a trailing byte", spell("hw", &[&bytes[..], &[0]].concat()), BadAddress::Foreign),
        (
            "a small-order owner",
            Address::owner_only(PublicKey::default()).to_string(),
            BadAddress::SmallOrder,
        ),
        ("a small-order account", weak.to_string(), BadAddress::SmallOrder),
    ]
}

#[test]
fn addresses_read_back_in_either_case() {
    for address in valid() {
        assert_eq!(address.to_string().parse(), Ok(address));
        assert_eq!(format!(" {address}\n").to_uppercase().parse(), Ok(address));
    }
}

#[test]
fn bad_addresses_are_refused_with_the_reason() {
    for (name, text, error) in invalid() {
        assert_eq!(text.parse::<Address>(), Err(error.clone()), "{name}");
        assert_eq!(text.parse::<HeadAddress>(), Err(error), "{name}");
    }
}

#[test]
fn a_named_address_serves_only_in_its_head_and_a_plain_one_in_any() {
    let (here, elsewhere) = (header().head, HeadId([7; 32]));
    for address in valid() {
        let text = address.named(here).to_string();
        let named: HeadAddress = text.to_uppercase().parse().unwrap();
        assert_eq!(named.in_head(here), Ok(address));
        assert!(named.in_head(elsewhere).is_err());
        assert_eq!(text.parse::<Address>(), Err(BadAddress::NamesHead));
        let plain: HeadAddress = address.to_string().parse().unwrap();
        assert_eq!(
            (plain.in_head(elsewhere), plain.to_string()),
            (Ok(address), address.to_string())
        );
    }
}

#[test]
fn no_single_typo_gives_an_address() {
    let text = address(1, Some(2)).to_string();
    for (at, right) in text.char_indices() {
        for wrong in ('0'..='9').chain('a'..='z').chain(['é']).filter(|wrong| *wrong != right) {
            let typo = format!("{}{wrong}{}", &text[..at], &text[at + 1..]);
            assert!(typo.parse::<Address>().is_err(), "{typo}");
        }
    }
}
