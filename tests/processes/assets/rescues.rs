//! Moving all that an address has on the main ledger away from a stolen key.

use headwater_format::{Address, SecretKey};

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn the_owners_plain_address_pays_the_fee_of_a_rescue() {
    rescue_after("--no-key").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_need_not_wait_for_the_revocation() {
    rescue_after("--no-key --only head").await;
}

async fn rescue_after(change: &str) {
    let market @ Market { net, folder, .. } = &Market::new().await;
    let (owner, ledger) = (net.address(member(0)), net.plan().ledger_url());
    let desk = Address::new(owner.owner, Some(SecretKey::generate().public()));
    let admin =
        format!("--url {ledger} --admin-token-file {}/ledger/admin.token", net.root().display());
    for gift in [format!("{desk} 50.00 --asset EUR"), format!("{desk} 700"), format!("{owner} 900")]
    {
        run(folder, &format!("ledger faucet {gift} {admin}"));
    }
    market.pay(&format!("rekey {desk} {change}")).unwrap();
    for (all, asset) in [("700", "COIN"), ("50.00", "EUR")] {
        market.pay(&format!("deposit {all} --asset {asset} --from {desk}")).unwrap();
        let left =
            run(folder, &format!("balance {desk} --on-ledger --asset {asset} --ledger {ledger}"));
        assert_eq!(left["amount"], "0");
    }
}
