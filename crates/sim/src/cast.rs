//! Keys and manifests, the same in every run.

use headwater_format::{
    Address, Asset, LedgerId, Manifest, MemberCard, PublicKey, SecretKey, Terms, hash_of,
};

use crate::dice::Dice;

pub const LEDGER: LedgerId = LedgerId([7; 32]);
/// Owners who are not members.
const OUTSIDERS: usize = 3;

pub fn key(role: &str, number: usize) -> SecretKey {
    SecretKey::from_seed(hash_of("simulated key", &(role, number as u64)).0)
}

#[derive(Clone)]
pub struct Firm {
    pub head: SecretKey,
    pub fuel: SecretKey,
    pub funds: SecretKey,
    pub tower_fuel: SecretKey,
}

impl Firm {
    pub fn new(number: usize) -> Self {
        let [head, fuel, funds, tower_fuel] =
            ["head", "fuel", "funds", "tower"].map(|role| key(role, number));
        Self { head, fuel, funds, tower_fuel }
    }
}

/// The people of one head.
pub struct Cast {
    pub manifest: Manifest,
    pub firms: Vec<Firm>,
    /// Every address that is paid: members' first, in the manifest's order.
    pub addresses: Vec<Address>,
    /// What a `Rekey` may set. The first is the key in the last two addresses.
    pub desk_keys: [PublicKey; 2],
    spenders: Vec<SecretKey>,
}

impl Cast {
    pub fn new(head: usize, firms: Vec<Firm>, terms: Terms) -> Self {
        let cards = firms.iter().map(|firm| MemberCard::new(&firm.head, &firm.fuel, &firm.funds));
        let nonce = hash_of("simulated nonce", &(head as u64));
        let manifest = Manifest::new(LEDGER, nonce, terms, cards.collect());
        let outsiders = (0..OUTSIDERS).map(|number| key("outsider", head * OUTSIDERS + number));
        let mut spenders: Vec<_> =
            firms.iter().map(|firm| firm.funds.clone()).chain(outsiders).collect();
        let mut addresses: Vec<_> =
            spenders.iter().map(|key| Address::owner_only(key.public())).collect();
        let desk = key("desk", head);
        for owner in [0, firms.len()] {
            addresses.push(Address { account: Some(desk.public()), ..addresses[owner] });
        }
        let spare = key("spare desk", head);
        let desk_keys = [desk.public(), spare.public()];
        spenders.extend([desk, spare]);
        Self { manifest, firms, addresses, desk_keys, spenders }
    }

    pub fn assets(&self) -> Vec<Asset> {
        self.manifest.units().iter().map(|unit| unit.asset).collect()
    }

    pub(crate) fn any_asset(&self, dice: &mut Dice) -> Asset {
        if self.manifest.assets.is_empty() { Asset::COIN } else { dice.one_of(&self.assets()) }
    }

    pub fn secret(&self, public: PublicKey) -> &SecretKey {
        let found = self.spenders.iter().find(|key| key.public() == public);
        found.expect("money only goes to the cast's addresses")
    }
}
