//! Turns a plan into transfers: ids and signatures ahead of time, bytes when each is sent.

use borsh::BorshSerialize;
use headwater_format::{
    Address, Body, DepositId, EntryId, Output, SecretKey, Signature, Transfer, TransferId, Witness,
    hash_bytes,
};
use rayon::prelude::*;

use crate::plan::{Custody, Kind, Plan};

/// Ids are hashed in order, one batch while the one before is signed.
const BATCH_STEPS: usize = 1 << 16;

/// The secrets and addresses of a plan's keys.
pub struct KeyRing {
    secrets: Vec<SecretKey>,
    pub addresses: Vec<Address>,
}

impl KeyRing {
    /// `funds` has each member's funds key.
    pub fn new(plan: &Plan, funds: &[SecretKey]) -> Self {
        let root = funds[0].seed();
        let derive = |(key, custody): (usize, &Custody)| match *custody {
            Custody::Funds { member } => funds[usize::from(member)].clone(),
            _ => SecretKey::from_seed(
                hash_bytes("bench account", &[&root, &(key as u64).to_le_bytes()]).0,
            ),
        };
        let secrets: Vec<SecretKey> = plan.keys.par_iter().enumerate().map(derive).collect();
        let address = |(custody, secret): (&Custody, &SecretKey)| match *custody {
            Custody::Account { member } => Address {
                owner: funds[usize::from(member)].public(),
                account: Some(secret.public()),
            },
            _ => Address::owner_only(secret.public()),
        };
        let addresses = plan.keys.iter().zip(&secrets).map(address).collect();
        Self { secrets, addresses }
    }
}

/// Keeps 96 bytes a transfer instead of its encoding, which is several times that.
pub struct Signed {
    pub plan: Plan,
    pub addresses: Vec<Address>,
    /// By step. Deposits after the first have none until they are made.
    pub ids: Vec<TransferId>,
    signatures: Vec<Signature>,
    valid_heights: (u64, u64),
}

impl Signed {
    /// `funding` is the id of step 0. Every transfer is valid between `valid_heights`.
    pub fn new(plan: Plan, keys: KeyRing, funding: DepositId, valid_heights: (u64, u64)) -> Self {
        let KeyRing { secrets, addresses } = keys;
        let count = plan.steps.len();
        let mut ids = Vec::with_capacity(count);
        ids.push(funding);
        let mut signed = Self { plan, addresses, ids, signatures: Vec::new(), valid_heights };
        let mut signatures = vec![Signature::default(); count];
        let (plan, secrets) = (&signed.plan, &secrets);
        let mut ids = std::mem::take(&mut signed.ids);
        rayon::scope(|scope| {
            for (first, batch) in (0..).step_by(BATCH_STEPS).zip(signatures.chunks_mut(BATCH_STEPS))
            {
                for step in ids.len()..first + batch.len() {
                    let is_deposit = plan.steps[step].kind == Kind::Deposit;
                    let id = (!is_deposit).then(|| signed.body(step, &ids).id());
                    ids.push(id.unwrap_or_default());
                }
                let batch_ids = ids[first..].to_vec();
                scope.spawn(move |_| {
                    let work = batch.par_iter_mut().zip(batch_ids).enumerate();
                    work.for_each(|(offset, (signature, id))| {
                        let key = &secrets[signer(plan, first + offset)];
                        *signature = Witness::new(key, id).signature;
                    });
                });
            }
        });
        for step in signed.plan.steps_of(Kind::BadSignature) {
            signatures[step].0[40] ^= 1;
        }
        Self { ids, signatures, ..signed }
    }

    /// Appends the bytes of `step`, which are the same every time.
    pub fn encode(&self, step: usize, into: &mut Vec<u8>) {
        let address = self.addresses[signer(&self.plan, step)];
        let key = address.account.unwrap_or(address.owner);
        let witnesses = vec![Witness { key, signature: self.signatures[step] }];
        let transfer = Transfer { body: self.body(step, &self.ids), witnesses };
        transfer.serialize(into).expect("writing to a Vec cannot fail");
    }

    fn body(&self, step: usize, ids: &[TransferId]) -> Body {
        let plan = &self.plan;
        let kind = plan.steps[step].kind;
        let entry_id = |&coin: &u32| {
            let maker = plan.coins[coin as usize].made_by as usize;
            let index = coin as usize - plan.outputs(maker).start;
            match (maker, kind) {
                (_, Kind::UnknownInput) => EntryId::of_output(ids[maker], usize::MAX - index),
                (0, _) => EntryId::of_deposit(ids[0], index),
                _ => EntryId::of_output(ids[maker], index),
            }
        };
        let coins = plan.coins[plan.outputs(step)].iter();
        let outputs = coins.map(|coin| Output::new(coin.amount, self.addresses[coin.key as usize]));
        let mut body =
            Body::new(plan.inputs(step).iter().map(entry_id).collect(), outputs.collect());
        (body.valid_from, body.valid_until) =
            (Some(self.valid_heights.0), Some(self.valid_heights.1));
        let first = &mut body.outputs[0];
        if kind == Kind::Withdrawal {
            first.address.account = None;
            first.to_main_ledger = true;
        } else if kind == Kind::Rival || kind.is_bad() {
            // It may have drawn the same payees as the valid transfer, and needs an id of its own.
            first.reference = (step as u32).to_le_bytes().into();
        }
        body
    }
}

/// The number of the key that signs `step`.
fn signer(plan: &Plan, step: usize) -> usize {
    let payer = plan.inputs(step).first().map_or(0, |&coin| plan.coins[coin as usize].key as usize);
    if plan.steps[step].kind != Kind::WrongKey {
        return payer;
    }
    // Another member's funds key has no say over the payer's entries.
    usize::from(plan.keys[payer].member() == Some(0))
}
