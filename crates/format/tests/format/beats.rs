//! One signature for a seal, a header and a hold.

use headwater_format::*;

use crate::accounts::{header_v3, round_v3};
use crate::fixture::*;

pub fn name(header: &Header) -> Option<HeaderRef> {
    Some(HeaderRef { number: header.number, hash: header.hash() })
}

/// With all three parts.
pub fn full_beat(signed: &Header, held: &Header, key: &SecretKey) -> Beat {
    let seal = Some(round_v3().parcels.remove(0).seal);
    Beat { seal, header: name(signed), hold: name(held), ..Beat::default() }
        .signed_by(signed.head, key)
}

fn in_beats(header: Header) -> Certificate {
    let sign = |key| full_beat(&header, &header_v2(), &key).parts(header.head).of_header;
    Certificate { signatures: head_keys().map(sign).into(), ..certify(header) }
}

pub fn certificates() -> Vec<Case<Certificate, BadCertificate>> {
    let case = |name, expected, change| Case::new(name, in_beats(header_v3()), expected, change);
    let is_false = Err(BadCertificate::Signature);
    vec![
        case("signed in full beats", Ok(()), |_| {}),
        case("signed in beats with nothing else", Ok(()), |it| *it = certify(header_v3())),
        case("another digest of the other parts", is_false, |it| {
            it.signatures[1].beside = Some([Hash::default()])
        }),
        case("signed as in version 2", is_false, |it| {
            it.signatures[1] = head_keys()[1].sign(Domain::Header, &it.header.hash()).into()
        }),
        case("a header of version 2 in beats", is_false, |it| *it = in_beats(header_v2())),
        case("a beat that only holds the header", is_false, |it| {
            let beat = full_beat(&header_v2(), &it.header, &head_keys()[1]);
            it.signatures[1] = beat.parts(it.header.head).of_header;
        }),
    ]
}

#[test]
fn a_headers_version_decides_how_it_is_signed() {
    for Case { name, value, expected } in certificates() {
        assert_eq!(value.verify(&manifest()), expected, "{name}");
        let json = serde_json::to_string(&value).unwrap();
        for read in
            [decode::<Certificate>(&encode(&value)).unwrap(), serde_json::from_str(&json).unwrap()]
        {
            assert_eq!(read.verify(&manifest()), expected, "{name}");
        }
    }
}

#[test]
fn each_part_of_a_beat_verifies_by_itself_and_no_other_does() {
    let (head, key) = (header().head, &head_keys()[0]);
    let beat = full_beat(&header_v3(), &header_v2(), key);
    let BeatParts { of_seal, hold, .. } = beat.parts(head);
    let (seal, hold) = (beat.seal.unwrap(), hold.unwrap());
    assert!(seal.is_signed(head, key.public(), &of_seal));
    assert!(!seal.is_signed(HeadId::default(), key.public(), &of_seal));
    assert!(!Seal { clock_ms: 1, ..seal }.is_signed(head, key.public(), &of_seal));
    let is_valid = |hold: Hold| hold.claim(head, key.public()).is_valid();
    assert!(is_valid(decode(&encode(&hold)).unwrap()));
    assert!(!is_valid(Hold { number: 8, ..hold }));
    assert!(!is_valid(Hold { header: Some(header_v3().hash()), ..hold }));
    assert!(!is_valid(Hold { signature: of_seal, ..hold }));
}
