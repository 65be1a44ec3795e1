//! Turns a plan into transfers: ids, signatures and bytes, all ahead of time.

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashSet;
use headwater_format::{
    Address, Body, DepositId, EntryId, Hash, Output, SecretKey, TransferId, Witness, hash_bytes,
};
use rayon::prelude::*;

use crate::plan::{Custody, Kind, Plan};

const BATCH_STEPS: usize = 1 << 12;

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
            Custody::Account { member } => {
                Address::new(funds[usize::from(member)].public(), Some(secret.public()))
            }
            _ => Address::owner_only(secret.public()),
        };
        let addresses = plan.keys.iter().zip(&secrets).map(address).collect();
        Self { secrets, addresses }
    }

    pub fn get(&self, key: usize) -> (SecretKey, Address) {
        (self.secrets[key].clone(), self.addresses[key])
    }
}

/// What a head's transfers depend on, besides its plan and its keys.
#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Terms {
    /// The ids of the first steps, one for each asset.
    pub funding: [DepositId; headwater_format::limits::MAX_ASSETS],
    pub valid_from: u64,
    pub valid_until: u64,
}

pub struct Signed {
    pub plan: Plan,
    pub addresses: Vec<Address>,
    /// By step. Deposits after the first have none until they are made.
    pub ids: Vec<TransferId>,
    /// One for each [`BATCH_STEPS`]. Encoding a transfer as it is sent would take less memory, and
    /// a dozen cache misses on the cores that members need.
    encoded: Vec<Encoded>,
    terms: Terms,
}

/// The bytes of consecutive steps. Those that another host sends have none.
struct Encoded {
    bytes: Box<[u8]>,
    /// Where each step begins, and the last ends.
    bounds: Vec<u32>,
}

impl Signed {
    /// Signs only what `is_sent_here`, given its kind and the member that it goes to.
    pub fn new(
        plan: Plan,
        KeyRing { secrets, addresses }: KeyRing,
        terms: Terms,
        is_sent_here: impl Fn(Kind, usize) -> bool + Sync,
    ) -> Self {
        let ids = terms.funding[..plan.assets].to_vec();
        let mut signed = Self { plan, addresses, ids, encoded: Vec::new(), terms };
        signed.hash_ids();
        let (plan, ids) = (&signed.plan, &signed.ids);
        let goes_by = |step: usize, line: u16| {
            is_sent_here(plan.steps[step].kind, plan.lines[usize::from(line)].into())
        };
        let copies = plan.duplicates.iter().map(|copy| (copy.step as usize, copy.line));
        let copied: HashSet<usize> =
            copies.filter(|&(step, line)| goes_by(step, line)).map(|(step, _)| step).collect();
        let encode = |first: usize| {
            let (mut bytes, mut bounds, mut body) = (Vec::new(), vec![0], empty_body());
            for (step, planned) in (first..).zip(&plan.steps[first..]).take(BATCH_STEPS) {
                if goes_by(step, planned.line) || copied.contains(&step) {
                    let mut witness = Witness::new(&secrets[signer(plan, step)], ids[step]);
                    witness.signature.0[40] ^= u8::from(planned.kind == Kind::BadSignature);
                    signed.fill(step, &mut body);
                    let transfer = (&body, &[witness][..]);
                    transfer.serialize(&mut bytes).expect("writing to a Vec cannot fail");
                }
                bounds.push(bytes.len() as u32);
            }
            Encoded { bytes: bytes.into(), bounds }
        };
        let firsts = (0..plan.steps.len()).into_par_iter().step_by(BATCH_STEPS);
        signed.encoded = firsts.with_max_len(1).map(encode).collect();
        signed
    }

    /// An id covers its parents' ids. Few steps have a parent in their own batch, and only those
    /// are hashed in order.
    fn hash_ids(&mut self) {
        let (count, mut draft) = (self.plan.steps.len(), empty_body());
        self.ids.reserve_exact(count - 1);
        for first in (self.plan.assets..count).step_by(BATCH_STEPS) {
            let early = |draft: &mut Body, step| {
                self.plan.parents(step).all(|parent| parent < first).then(|| self.id(step, draft))
            };
            let batch = (first..count.min(first + BATCH_STEPS)).into_par_iter();
            let batch: Vec<_> = batch.with_min_len(256).map_init(empty_body, early).collect();
            for (step, id) in (first..).zip(batch) {
                self.ids.push(id.unwrap_or_else(|| self.id(step, &mut draft)));
            }
        }
    }

    /// Differs between hosts that planned different transfers.
    pub fn fingerprint(&self) -> Hash {
        Hash(self.ids.iter().fold([0; 32], |sum, id| std::array::from_fn(|at| sum[at] ^ id.0[at])))
    }

    pub fn bytes(&self, step: usize) -> &[u8] {
        let (Encoded { bytes, bounds }, at) =
            (&self.encoded[step / BATCH_STEPS], step % BATCH_STEPS);
        &bytes[bounds[at] as usize..bounds[at + 1] as usize]
    }

    fn id(&self, step: usize, body: &mut Body) -> TransferId {
        if self.plan.steps[step].kind == Kind::Deposit {
            return TransferId::default();
        }
        self.fill(step, body);
        body.id()
    }

    /// Into a body that is used again, so that no transfer needs memory of its own.
    fn fill(&self, step: usize, body: &mut Body) {
        let (plan, ids) = (&self.plan, &self.ids);
        let kind = plan.steps[step].kind;
        let entry_id = |&coin: &u32| {
            let maker = plan.coins[coin as usize].made_by as usize;
            let index = coin as usize - plan.outputs(maker).start;
            match (maker, kind) {
                (_, Kind::UnknownInput) => EntryId::of_output(ids[maker], usize::MAX - index),
                _ if maker < plan.assets => EntryId::of_deposit(ids[maker], index),
                _ => EntryId::of_output(ids[maker], index),
            }
        };
        let coins = plan.coins[plan.outputs(step)].iter();
        let outputs = coins.map(|coin| Output {
            asset: plan.asset(step),
            ..Output::new(coin.amount, self.addresses[coin.key as usize])
        });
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

fn empty_body() -> Body {
    Body::new(Vec::new(), Vec::new())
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
