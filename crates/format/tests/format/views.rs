//! A view of a transfer's bytes against the decoder, and hashing many at once against one by one.

mod compare;

use headwater_format::*;
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;

use self::compare::compare;

/// Zero is a case of its own, and one is a changed byte away from it.
fn number() -> impl Strategy<Value = u32> {
    prop_oneof![Just(0), Just(1), any::<u32>()]
}

prop_compose! {
    fn address()(keys in any::<([u8; 32], Option<[u8; 32]>)>(), number in number()) -> Address {
        Address::new(PublicKey(keys.0), keys.1.map(PublicKey)).sub_account(number)
    }
}

prop_compose! {
    fn offer()(taker in address(), terms in any::<(Option<(u32, u64)>, Option<u64>)>()) -> Offer {
        let price = terms.0.map(|(asset, amount)| Price { asset: Asset(asset), amount });
        Offer { taker, price, until: terms.1 }
    }
}

prop_compose! {
    fn output()(
        (amount, to_main_ledger) in any::<(u64, bool)>(),
        address in address(),
        asset in number().prop_map(Asset),
        reference in vec(any::<u8>(), 0..40),
        offer in option::weighted(0.2, offer().prop_map(Box::new)),
    ) -> Output {
        Output { amount, address, asset, reference, to_main_ledger, offer }
    }
}

fn operation() -> impl Strategy<Value = Operation> {
    prop_oneof![
        (address(), address(), vec(any::<u8>(), 0..20)).prop_map(|(book, from, note)| {
            let offer = Offer { taker: from, price: None, until: Some(7) };
            let takes = (note.len() % 2 == 1)
                .then(|| Offered::new(EntryId([1; 32]), Entry::new(5, book), offer));
            Operation::Link(Link::new(book, from, note).taking(takes))
        }),
        (address(), address(), option::of(address())).prop_map(|(account, other, book)| {
            Operation::Rekey(Rekey { account, key: other.account, book })
        }),
        (vec(output().prop_map(|it| it.entry()), 0..3), address()).prop_map(|(entries, refund)| {
            Operation::Deposit(Deposit { head: HeadId::default(), entries, refund, deadline: 9 })
        }),
    ]
}

prop_compose! {
    fn transfer()(
        inputs in vec(any::<[u8; 32]>().prop_map(EntryId), 0..3),
        outputs in vec(output(), 0..3),
        fee in number().prop_map(u64::from),
        (valid_from, valid_until) in any::<(Option<u64>, Option<u64>)>(),
        operation in option::of(operation().prop_map(Box::new)),
        witnesses in vec(any::<([u8; 32], [u8; 64])>(), 0..3),
    ) -> Transfer {
        let body = Body { fee, valid_from, valid_until, operation, ..Body::new(inputs, outputs) };
        let witness = |(key, it)| Witness { key: PublicKey(key), signature: Signature(it) };
        Transfer { body, witnesses: witnesses.into_iter().map(witness).collect() }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn a_view_agrees_with_the_decoder_whichever_byte_is_changed(transfer in transfer()) {
        let mut bytes = encode(&transfer);
        prop_assert!(TransferView::parse(&bytes).is_some());
        compare(&[&bytes[..], &[0]].concat());
        for at in 0..bytes.len() {
            compare(&bytes[..at]);
            for byte in [0, 1, 2, 4, 9, bytes[at] ^ 1, bytes[at]] {
                bytes[at] = byte;
                compare(&bytes);
            }
        }
    }

    #[test]
    fn many_hashes_are_those_of_each_message(
        messages in vec(prop_oneof![vec(any::<u8>(), 51), vec(any::<u8>(), 0..70)], 0..400),
    ) {
        let each: Vec<_> = messages.iter().map(|it| hash_bytes("test", &[it])).collect();
        prop_assert_eq!(&hash_many("test", &messages), &each);
        let outputs = each.iter().zip(0..).map(|(hash, index)| (TransferId(hash.0), index));
        let ids: Vec<_> = outputs.clone().map(|(id, index)| EntryId::of_output(id, index)).collect();
        prop_assert_eq!(EntryId::of_outputs(outputs), ids);
    }
}
