//! Turns a plan into transfers: ids and signatures ahead of time, bytes when each is sent.

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashSet;
use headwater_format::{
    Address, Body, DepositId, EntryId, Hash, Output, SecretKey, Signature, Transfer, TransferId,
    Witness, hash_bytes,
};
use rayon::prelude::*;

use crate::plan::{Custody, Kind, Plan, Step};

const BATCH_STEPS: usize = 1 << 14;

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

/// What a head's transfers depend on, besides its plan and its keys.
#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Terms {
    /// The id of step 0.
    pub funding: DepositId,
    pub valid_from: u64,
    pub valid_until: u64,
}

/// Keeps 96 bytes a transfer instead of its encoding, which is several times that.
pub struct Signed {
    pub plan: Plan,
    pub addresses: Vec<Address>,
    /// By step. Deposits after the first have none until they are made.
    pub ids: Vec<TransferId>,
    signatures: Vec<Signature>,
    terms: Terms,
}

/// Room to build a transfer in, so that none needs memory of its own.
pub struct Draft(Transfer);

impl Default for Draft {
    fn default() -> Self {
        Self(Transfer { body: Body::new(Vec::new(), Vec::new()), witnesses: Vec::new() })
    }
}

impl Signed {
    /// Signs only what `is_sent_here`, given its kind and the member that it goes to.
    pub fn new(
        plan: Plan,
        KeyRing { secrets, addresses }: KeyRing,
        terms: Terms,
        is_sent_here: impl Fn(Kind, usize) -> bool + Sync,
    ) -> Self {
        let ids = vec![terms.funding];
        let mut signed = Self { plan, addresses, ids, signatures: Vec::new(), terms };
        signed.hash_ids();
        let (plan, ids) = (&signed.plan, &signed.ids);
        let goes_by = |step: usize, line: u16| {
            is_sent_here(plan.steps[step].kind, plan.lines[usize::from(line)].into())
        };
        let copies = plan.duplicates.iter().map(|copy| (copy.step as usize, copy.line));
        let copied: HashSet<usize> =
            copies.filter(|&(step, line)| goes_by(step, line)).map(|(step, _)| step).collect();
        let sign = |(step, planned): (usize, &Step)| {
            if !goes_by(step, planned.line) && !copied.contains(&step) {
                return Signature::default();
            }
            let mut signature = Witness::new(&secrets[signer(plan, step)], ids[step]).signature;
            signature.0[40] ^= u8::from(planned.kind == Kind::BadSignature);
            signature
        };
        signed.signatures = plan.steps.par_iter().enumerate().map(sign).collect();
        signed
    }

    /// An id covers its parents' ids. Few steps have a parent in their own batch, and only those
    /// are hashed in order.
    fn hash_ids(&mut self) {
        let (count, mut draft) = (self.plan.steps.len(), Draft::default());
        self.ids.reserve_exact(count - 1);
        for first in (1..count).step_by(BATCH_STEPS) {
            let early = |draft: &mut Draft, step| {
                self.plan.parents(step).all(|parent| parent < first).then(|| self.id(step, draft))
            };
            let batch = (first..count.min(first + BATCH_STEPS)).into_par_iter();
            let batch: Vec<_> = batch.with_min_len(256).map_init(Draft::default, early).collect();
            for (step, id) in (first..).zip(batch) {
                self.ids.push(id.unwrap_or_else(|| self.id(step, &mut draft)));
            }
        }
    }

    /// Differs between hosts that planned different transfers.
    pub fn fingerprint(&self) -> Hash {
        Hash(self.ids.iter().fold([0; 32], |sum, id| std::array::from_fn(|at| sum[at] ^ id.0[at])))
    }

    /// Appends the bytes of `step`, which are the same every time.
    pub fn encode(&self, step: usize, Draft(transfer): &mut Draft, into: &mut Vec<u8>) {
        let address = self.addresses[signer(&self.plan, step)];
        let key = address.account.unwrap_or(address.owner);
        transfer.witnesses.clear();
        transfer.witnesses.push(Witness { key, signature: self.signatures[step] });
        self.fill(step, &mut transfer.body);
        transfer.serialize(into).expect("writing to a Vec cannot fail");
    }

    fn id(&self, step: usize, Draft(transfer): &mut Draft) -> TransferId {
        if self.plan.steps[step].kind == Kind::Deposit {
            return TransferId::default();
        }
        self.fill(step, &mut transfer.body);
        transfer.body.id()
    }

    fn fill(&self, step: usize, body: &mut Body) {
        let (plan, ids) = (&self.plan, &self.ids);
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
        body.outputs.clear();
        body.outputs.extend(outputs);
        body.inputs.clear();
        body.inputs.extend(plan.inputs(step).iter().map(entry_id));
        (body.valid_from, body.valid_until) =
            (Some(self.terms.valid_from), Some(self.terms.valid_until));
        let first = &mut body.outputs[0];
        if kind == Kind::Withdrawal {
            first.address.account = None;
            first.to_main_ledger = true;
        } else if kind == Kind::Rival || kind.is_bad() {
            // It may have drawn the same payees as the valid transfer, and needs an id of its own.
            first.reference = (step as u32).to_le_bytes().into();
        }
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
