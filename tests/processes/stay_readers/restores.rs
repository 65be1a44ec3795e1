//! Those whom a stay has paid out bring their customers' balances back.

use headwater_format::Output;
use serde_json::json;

use super::wallets::{dated, ended, ending, members};
use super::*;
use crate::wallet::feeds::listed;
use crate::wallet::firm::{FUNDS, Firm};

/// Steps 1, 3 and 4, twice, from the data of member 1 and with `new.key` as the new owner's.
fn restore(firm: &Firm, new: Address) {
    let (desk, head) = (Desk::of(&firm.net, 1), firm.net.plan().manifests[0].head_id());
    let _ = std::fs::remove_file(desk.folder.join("next.json"));
    desk.run("amend fetch next.json").unwrap();
    for _ in 0..2 {
        let rows = desk
            .run(&format!("payout data --csv rows --to {}={}", firm.account, new.named(head)))
            .unwrap();
        let (carrier, coin) = (text(&rows["carrier"]), &rows["assets"][0]);
        let [amount, id, file] =
            [&coin["amount"], &coin["deposit_id"], &coin["files"][0]].map(text);
        let payer = "--key new.key --manifest next.json";
        desk.ask(&format!("deposit {amount} --to {carrier} --id {id} {payer}")).unwrap();
        desk.ask(&format!("pay --csv {file} --from {carrier} {payer}")).unwrap();
    }
}

async fn balances(firm: &Firm, account: Address) -> Result<[u64; 2]> {
    let client = firm.net.client(member(1))?;
    Ok([
        client.balance(&account).await?.amount,
        client.balance(&account.sub_account(7)).await?.amount,
    ])
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_outside_owner_restores_its_sub_accounts_after_each_of_two_stays() -> Result<()> {
    let mut firm = Firm::prepare_in(spec(3), 0).await;
    let owner = funded_key(&firm.net, "new.key").await?.public();
    firm.account.owner = owner;
    firm.config["accounts"]["desk"]["owner"] = json!(owner);
    firm.net.pay(member(0), Output::new(FUNDS, firm.account)).await?;
    firm.net.pay(member(0), Output::new(70, firm.account.sub_account(7))).await?;
    let (firm, mut cursor) = (firm.started().await, "0".to_owned());
    let mut config = firm.config.clone();
    config["manifest"] = json!(firm.net.folder(member(1)).join("next.json"));
    let paid = firm.pay("before", 5).await;
    listed(&firm, &mut cursor).await;

    for (gone, has) in [(&[LOST][..], FUNDS - 5), (&[], FUNDS - 10)] {
        stay(&firm.net, gone).await?;
        restore(&firm, firm.account);
        assert_eq!(balances(&firm, firm.account).await?, [has, 70]);
        firm.restart_with(&config).await;
        let items = listed(&firm, &mut cursor).await;
        assert_eq!(Vec::from_iter(items.iter().map(|it| text(&it["kind"]))), ["sweep"]);
        assert_eq!(firm.pay("before", 5).await, paid);
        assert_eq!(ending(&firm.pay(&format!("after-{has}"), 5).await), "saved");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_firm_that_was_left_out_comes_back_under_a_new_key_and_pays_no_old_id() -> Result<()> {
    let firm = Firm::prepare_in(spec(3), FUNDS).await.started().await;
    let (net, old) = (&firm.net, dated(&firm, "old"));
    net.pay(member(1), Output::new(70, firm.account.sub_account(7))).await?;
    assert_eq!(ending(&ended(&firm, "/v1/payments", &old).await), "saved");
    net.member(member(0)).kill();
    let (made, folder) = (headwater_wallet::Time::now(), firm.folder.path().display());
    net.stay(&[0]).await?;
    let by_hand = |from: &str| {
        let payer = format!("--key {folder}/desk.key --journal {folder}/j --from {from}");
        let order = format!("{} 5 --id wage --created-at {made}", firm.payee);
        Desk::of(net, 1).ask(&format!("pay {order} {payer}"))
    };
    assert_says(by_hand(&firm.account.to_string()), "nothing was paid");

    let owner = funded_key(net, "new.key").await?.public();
    let new = Address { owner, ..firm.account };
    restore(&firm, new);
    assert_says(by_hand(&format!("{new} --manifest next.json")), "under a new id");
    assert_eq!(balances(&firm, new).await?, [FUNDS - 5, 70]);
    let mut config = firm.config.clone();
    config["members"] = members(net, &[1]);
    config["manifest"] = json!(net.folder(member(1)).join("next.json"));
    config["accounts"]["desk"]["owner"] = json!(owner);
    let init = format!("wallet init --after-head {}", net.plan().manifests[0].head_id());
    let prepare = |home: &std::path::Path| {
        assert_fails(home, &init, "--old-owner");
        assert_fails(home, &format!("{init} --old-owner {}", firm.payee.owner), "no final payout");
        run(home, &format!("{init} --old-owner {}", firm.account.owner));
    };
    let wallet = firm.serve("again", &config, prepare).await;
    let is_refused = |it: &Value| it["error"]["code"] == "pruned";
    wallet.until(reqwest::Method::POST, "/v1/payments", &old, is_refused).await;
    assert_eq!(ending(&ended(&wallet, "/v1/payments", &dated(&wallet, "new")).await), "saved");
    assert_eq!(Vec::from_iter(firm.received().await.into_keys()), ["new", "old"]);
    Ok(())
}
