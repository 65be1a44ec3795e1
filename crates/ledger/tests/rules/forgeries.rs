//! Operations that are almost valid.

use headwater_format::{
    Asset, BadCertificate, Certificate, Hash, Header, HeaderSignature, Invalid, LedgerId, Manifest,
    Operation, OwnerTotal, Page, Transfer, decode, encode, unpaid_hash,
};
use headwater_ledger::testkit::{self, TestHead};
use headwater_ledger::{Config, Offered, Violation};

use crate::world::*;

/// Each kind of operation with all its optional parts, and a ledger on which it is valid.
fn valid_operations() -> Vec<(&'static str, World, Operation)> {
    let unopened = World::unopened(Config::default(), 3);
    let mut cases = vec![("open", unopened.clone(), unopened.head.open())];
    let mut world = World::funded();
    let mut case = |name, world: &World, operation| cases.push((name, world.clone(), operation));
    case("deposit", &world, world.head.deposit(1, 500, FAR_DEADLINE));

    let expired = world.run(world.head.deposit(1, 7, 0)).id();
    case("recover", &world, Operation::Recover { deposit: expired });
    let deposits = [world.deposit(1, 50), world.deposit(2, 50)];
    world.head.withdraw(0, to_stranger(0, 30));
    let pages = world.head.set_owners(0, &owners(260));
    let sync = world.head.absorb(&deposits);
    case("sync", &world, sync);
    let certificate = world.head.certify();
    case("close", &world, world.head.close(0, Some(certificate)));
    case("bare close", &world, world.head.close(0, None));
    let mut ending = world.clone();
    let settle_last = ending.settle_last();
    case("settle last", &ending, settle_last);

    world.run(world.head.close(0, None));
    let certificate = world.head.certify();
    case("contest", &world, contest(certificate.clone()));
    world.run(contest(certificate));
    world.mine(WINDOW);
    case("settle", &world, world.settle());
    world.run(world.settle());
    case("fanout", &world, world.fanout(&pages[1]));
    cases
}

/// Every value that differs from `bytes` in the lowest or highest bit of one byte, and so in every
/// field that the type has or will have.
fn mutants<T: borsh::BorshDeserialize>(bytes: &[u8]) -> impl Iterator<Item = (usize, T)> {
    let flips = (0..bytes.len()).flat_map(|at| [(at, 0x01), (at, 0x80)]);
    flips.filter_map(|(at, bit)| {
        let mut changed = bytes.to_vec();
        changed[at] ^= bit;
        Some((at, decode(&changed).ok()?))
    })
}

#[test]
fn nobody_can_change_any_field_of_a_signed_operation() {
    for (name, mut world, operation) in valid_operations() {
        let valid = world.transfer(DISPUTE_FEE, operation);
        let bytes = encode(&valid);
        let mut tried = 0;
        for (at, mutant) in mutants::<Transfer>(&bytes) {
            assert!(world.ledger.offer(mutant).is_err(), "{name} with byte {at} changed");
            tried += 1;
        }
        assert!(tried > bytes.len(), "{name}");
        assert_eq!(world.ledger.offer(valid), Ok(Offered::Queued), "{name}");
    }
}

#[test]
fn a_fee_payer_cannot_change_any_field_of_an_operation_and_sign_it_again() {
    // A depositor may choose any terms: they make another deposit.
    for (name, mut world, operation) in valid_operations().into_iter().filter(|c| c.0 != "deposit")
    {
        let bytes = encode(&operation);
        let mut tried = 0;
        for (at, mutant) in mutants::<Operation>(&bytes) {
            assert!(world.bid(DISPUTE_FEE, mutant).is_err(), "{name} with byte {at} changed");
            tried += 1;
        }
        assert!(tried > bytes.len(), "{name}");
        world.run(operation);
    }
}

#[test]
fn an_old_heads_certificate_does_nothing_to_a_new_head_of_the_same_members() {
    let mut world = World::funded();
    let old = world.head.certify();
    let Operation::Settle { last: old_last, .. } = world.settle_last() else { unreachable!() };
    let manifest = Manifest { nonce: Hash([1; 32]), ..world.head.manifest.clone() };
    world.head = TestHead::of(manifest, world.head.members.clone());
    world.run(world.head.open());
    world.fund(0, 1_000_000);

    let head = world.head.id;
    world.refuses(world.head.close(0, Some(old.clone())), BadCertificate::OtherHead);
    world.refuses(Operation::Settle { head, last: old_last }, BadCertificate::OtherHead);
    let renamed = Certificate { header: Header { head, ..old.header }, ..old };
    world.refuses(world.head.close(0, Some(renamed)), BadCertificate::Signature);
}

#[test]
fn a_certificate_needs_each_members_signature_exactly_once() {
    for (name, mut world, operation) in valid_operations() {
        type Tamper = fn(&mut Vec<HeaderSignature>);
        let tamperings: [(Tamper, BadCertificate); 5] = [
            (|all| all.clear(), BadCertificate::MemberCount),
            (|all| all.truncate(2), BadCertificate::MemberCount),
            (|all| all.push(all[0]), BadCertificate::MemberCount),
            (|all| all[2] = all[0], BadCertificate::Signature),
            (|all| all.swap(0, 1), BadCertificate::Signature),
        ];
        for (tamper, why) in tamperings {
            let mut forged = operation.clone();
            match &mut forged {
                Operation::Open { certificate, .. }
                | Operation::Sync { certificate, .. }
                | Operation::Contest { certificate }
                | Operation::Close { certificate: Some(certificate), .. }
                | Operation::Settle { last: Some(certificate), .. } => {
                    tamper(&mut certificate.signatures);
                }
                _ => continue,
            }
            assert_eq!(world.bid(DISPUTE_FEE, forged).err(), Some(why.into()), "{name}");
        }
    }
}

#[test]
fn a_valid_certificate_cannot_pay_another_recipient() {
    let mut world = World::funded();
    world.head.withdraw(0, to_stranger(0, 30));
    let mut certificate = world.head.certify();
    certificate.unpaid = vec![to_stranger(1, 30)];
    world.refuses(show(certificate.clone()), BadCertificate::Unpaid);
    certificate.header.withdrawals.unpaid = unpaid_hash(&certificate.unpaid);
    world.refuses(show(certificate), BadCertificate::Signature);
}

#[test]
fn a_valid_certificate_cannot_absorb_another_deposit_of_equal_value() {
    let mut world = World::new();
    let [approved, other] = [1, 2].map(|member| world.deposit(member, 50));
    let Operation::Sync { certificate, .. } = world.head.absorb(&[approved]) else {
        unreachable!()
    };
    for (approved, absorb) in [
        (vec![other], vec![0]),
        (vec![approved, other], vec![1]),
        (vec![approved], vec![1]),
        (vec![approved], vec![0, 0]),
        (vec![], vec![0]),
    ] {
        let sync = Operation::Sync { certificate: certificate.clone(), approved, absorb };
        world.refuses(sync, Violation::NotApproved);
    }
}

#[test]
fn a_head_cannot_absorb_another_heads_deposit() {
    let mut world = World::new();
    let other = TestHead::new(testkit::LEDGER_ID, 1, 3, testkit::terms());
    let theirs = world.run(other.deposit(0, 50, FAR_DEADLINE)).id();
    let sync = world.head.absorb(&[theirs]);
    world.refuses(sync, Violation::DepositUnavailable(theirs));
}

#[test]
fn forged_oversized_empty_and_repeated_pages_are_refused() {
    let mut world = World::funded();
    let pages = world.head.set_owners(0, &owners(600));
    world.refuses(world.fanout(&pages[0]), Violation::NotSettled);
    world.end();

    let tamperings: [fn(&mut Page); 9] = [
        |page| page.owners[0].owner = stranger(9_999).owner,
        |page| page.owners[0].total += 1,
        |page| page.owners.swap(0, 1),
        |page| page.owners.push(OwnerTotal::new(stranger(9_999).owner, 1)),
        |page| _ = page.owners.pop(),
        |page| page.owners.clear(),
        |page| page.index = (page.index + 1) % 3,
        |page| page.index = u64::MAX,
        |page| page.proof.clear(),
    ];
    for page in pages.iter().rev() {
        for tamper in tamperings {
            let mut forged = page.clone();
            tamper(&mut forged);
            let refusal = world.bid(1, world.fanout(&forged)).unwrap_err();
            assert!([Violation::ForgedPage.into(), Violation::PagePaid.into()].contains(&refusal));
        }
        world.run(world.fanout(page));
        world.refuses(world.fanout(page), Violation::PagePaid);
    }
    assert!((0..600).all(|index| world.ledger.balance(&stranger(index)) == index + 1));
    assert_eq!(world.on_ledger().balance.of(Asset::COIN), 0);
}

#[test]
fn members_who_all_lie_take_no_more_than_their_head_holds() {
    let mut world = World::funded();
    world.head.withdraw(0, to_stranger(0, 30));
    let paid = world.head.certify();
    world.run(show(paid));

    type Lie = fn(&mut TestHead);
    let lies: [(Lie, Violation); 7] = [
        (|head| head.header.member_totals[1] += 1, BadCertificate::Unbalanced.into()),
        (|head| head.credit(1, 5), Violation::CreditMismatch),
        (|head| head.header.deposits.count = 0, Violation::CreditMismatch),
        (
            |head| {
                head.header.deposits.total += 5;
                head.header.member_totals[1] += 5;
            },
            Violation::CreditMismatch,
        ),
        (
            |head| {
                head.withdraw(0, to_stranger(0, 1));
                head.unpaid[1].amount = 900;
            },
            Violation::WithdrawalMismatch,
        ),
        (
            |head| {
                head.withdraw(0, to_stranger(0, 1));
                head.unpaid.clear();
            },
            Violation::WithdrawalMismatch,
        ),
        (
            |head| {
                (head.header.withdrawals.count, head.header.withdrawals.total) = (0, 0);
                head.header.member_totals[0] += 30;
                head.unpaid.clear();
            },
            Violation::WithdrawalMismatch,
        ),
    ];
    for (lie, why) in lies {
        let mut liars = world.head.clone();
        lie(&mut liars);
        world.refuses(show(liars.certify()), why);
    }

    let pages = world.head.set_owners(0, &owners(10));
    world.head.header.other_owners.total -= 1;
    world.head.header.member_totals[0] += 1;
    world.end();
    world.refuses(world.fanout(&pages[0]), Violation::Overdrawn);
}

#[test]
fn a_head_opens_once_on_its_own_ledger_and_empty() {
    let mut world = World::unopened(Config::default(), 3);
    let manifest = world.head.manifest.clone();
    let certificate = world.head.clone().certify();
    let late = Operation::Open { manifest: manifest.clone(), certificate };
    world.refuses(late, Violation::NotFirstHeader);
    let foreign = TestHead::new(LedgerId([9; 32]), 0, 3, testkit::terms());
    world.refuses(foreign.open(), Violation::OtherLedger);

    let mut hasty = manifest;
    hasty.terms.window_blocks = WINDOW - 1;
    let why = Violation::Manifest(hasty.check().unwrap_err().to_string());
    world.refuses(TestHead::of(hasty, world.head.members.clone()).open(), why);

    world.run(world.head.open());
    world.end();
    world.refuses(world.head.open(), Violation::AlreadyOpened);
}

#[test]
fn an_entry_is_spent_only_by_its_own_keys() {
    let mut world = World::new();
    let payment = world.payment(5);
    let theft = payment.body.clone().sign([&testkit::key("thief", 0)]);
    assert_eq!(world.ledger.offer(theft), Err(Invalid::BadWitness.into()));
    assert_eq!(world.ledger.offer(payment), Ok(Offered::Queued));
}
