//! Ids that commands of release 0.7.0 paid, among sweeps by their owners, strangers and a thief.

use anyhow::Result;
use headwater_format::Address;
use serde_json::{Value, json};
use tokio::task::block_in_place;

use super::fixture::{Files, Payment, Upgraded};
use super::open::Wallet;
use crate::support::{member, run, try_run};
use crate::wallet::liar::{Liar, Lie};

/// What bolt had when the head was upgraded.
const BEFORE: u64 = 100_001 + 63;

struct Desks {
    old: Upgraded,
    member: Liar,
}

impl Desks {
    async fn start() -> Result<Self> {
        let old =
            Upgraded::start_on(Files::unpack_file("f4c8fd9-commands.tar.xz")?, "open").await?;
        old.net.start_members()?;
        old.net.wait_until_all_saving().await?;
        Ok(Self { member: Liar::start(&old.net).await, old })
    }

    /// Its member's feeds hide what `old` and `new` paid. Gives the first payment's snapshot.
    async fn at_a_liar() -> Result<(Self, u64)> {
        let desks = Self::start().await?;
        let first = desks.paid_by("old").snapshot.unwrap();
        desks.member.tell(Lie::Hides(first..desks.paid_by("stolen").snapshot.unwrap()));
        Ok((desks, first))
    }

    fn address(&self, name: &str) -> Address {
        self.old.facts().addresses[name]
    }

    fn paid_by(&self, name: &str) -> &Payment {
        self.old.facts().payments.iter().find(|it| it.payer == name).unwrap()
    }

    /// Gives the transfer's id.
    fn pay(&self, (key, id, amount): (&str, &str, u64), options: &str) -> Result<Value, String> {
        let (bolt, url) = (self.address("bolt"), &self.member.url);
        let token = self.old.net.folder(member(0)).join("token");
        let command = format!(
            "pay {bolt} {amount} --id {id} --key {key}.key {options} --url {url} --token-file {}",
            token.display()
        );
        block_in_place(|| Ok(try_run(&self.old.files.path("acme"), &command)?["id"].take()))
    }

    async fn serve(&self, change: impl FnOnce(&mut Value)) -> Result<Wallet> {
        let path = self.old.files.path("wallet/wallet.toml");
        let mut config: Value = toml::from_str(&std::fs::read_to_string(&path)?)?;
        config["journal"] = json!("new-journal");
        config["accounts"]["desk"] =
            json!({ "key": "../acme/new.key", "former": [self.address("old")] });
        change(&mut config);
        std::fs::write(path, toml::to_string(&config)?)?;
        run(&self.old.files.path("wallet"), "wallet init --first");
        Wallet::start_at(&self.old, "new-journal", self.member.url.clone()).await
    }

    async fn paid_since(&self) -> Result<u64> {
        Ok(self.old.net.balance(member(1)).await? - BEFORE)
    }

    /// Whether the member was asked to name the snapshots that matter to this address.
    fn was_trusted_for(&self, name: &str) -> bool {
        self.member.was_asked(&format!("{}/payments", self.address(name)))
    }
}

/// The transfer that a refusal says to disown.
fn named_in(refusal: &str) -> &str {
    assert!(refusal.contains("--disowned"), "{refusal}");
    refusal.split(' ').find(|it| it.len() == 64 && !it.starts_with("hw1")).unwrap()
}

const ORDERS: [(&str, &str, u64); 2] = [("old", "rent", 1), ("new", "water", 2)];

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_command_takes_a_members_word_only_as_far_as_it_is_told_to() -> Result<()> {
    for (options, trusted) in [
        ("--since FIRST", Some("new")),
        ("--former-since 2", Some("old")),
        ("--own-member --read-all", None),
    ] {
        let (desks, first) = Desks::at_a_liar().await?;
        let options = options.replace("FIRST", &first.to_string());
        let options = format!("{options} --journal lost --former {}", desks.address("old"));
        for (payer, id, amount) in ORDERS {
            let again = desks.pay(("new", id, amount), &options);
            assert_eq!(again, Ok(json!(desks.paid_by(payer).id)), "{options}");
        }
        assert_eq!(desks.paid_since().await?, 0, "{options}");
        assert!(trusted.is_none_or(|it| desks.was_trusted_for(it)), "{options}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_service_takes_a_members_word_only_as_far_as_it_is_told_to() -> Result<()> {
    for (setting, trusted) in
        [("since", Some("new")), ("former_since", Some("old")), ("read_all", None)]
    {
        let (desks, first) = Desks::at_a_liar().await?;
        let wallet = desks.serve(|config| match setting {
            "since" => config["accounts"]["desk"][setting] = json!(first),
            "former_since" => config["accounts"]["desk"][setting] = json!(2),
            _ => (config[setting], config["members"][0]["own"]) = (json!(true), json!(true)),
        });
        let wallet = wallet.await?;
        for (payer, id, amount) in ORDERS {
            let order =
                json!({ "id": id, "to": desks.address("bolt"), "amount": amount.to_string() });
            assert_eq!(wallet.order(&order).await?["transfer"], json!(desks.paid_by(payer).id));
        }
        assert_eq!(desks.paid_since().await?, 0, "{setting}");
        assert!(trusted.is_none_or(|it| desks.was_trusted_for(it)), "{setting}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stolen_key_cannot_pass_the_account_off_as_a_services() -> Result<()> {
    let desks = Desks::start().await?;
    let (rent, former) = (("safe", "rent", 4), format!("--former {}", desks.address("stolen")));
    let refusal = desks.pay(("safe", "gas", 100), &former).unwrap_err();
    let options = format!("{former} --disowned {}", named_in(&refusal));
    desks.pay(("safe", "gas", 100), &options).unwrap();
    desks.pay(("safe", "oil", 100), &format!("{options} --journal other")).unwrap();
    assert_eq!(desks.pay(rent, &options), Ok(json!(desks.paid_by("stolen").id)));
    assert_eq!(desks.paid_since().await?, 200);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sweeps_that_overtake_the_old_keys_do_not_hide_its_ids() -> Result<()> {
    let desks = Desks::start().await?;
    let (rent, late) = (("crowded", "rent", 8), desks.address("late"));
    let query = headwater_client::api::PaymentsQuery { limit: Some(1000), ..Default::default() };
    let feed = desks.old.net.client(member(0))?.payments(&desks.address("crowded"), &query).await?;
    let strangers: String =
        feed.payments[..64].iter().map(|it| format!("--disowned {} ", it.id)).collect();
    named_in(&desks.pay(rent, "").unwrap_err());
    let refusal = desks.pay(rent, &strangers).unwrap_err();
    assert!(refusal.contains(&format!("{late} was swept")), "{refusal}");
    let options = format!("{strangers} --former {late}");
    assert_eq!(desks.pay(rent, &options), Ok(json!(desks.paid_by("late").id)));
    desks.pay(("crowded", "water", 100), &options).unwrap();
    desks.pay(("crowded", "gas", 100), "").unwrap();
    assert_eq!(desks.paid_since().await?, 200);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_strangers_sweep_is_disowned_once_and_its_ids_end_none_of_the_accounts() -> Result<()> {
    for journal in ["", "--journal lost"] {
        let desks = Desks::start().await?;
        let rent = ("shop", "rent", 16);
        let mut paid = desks.pay(rent, journal);
        // The journal that was kept was told under release 0.7.0.
        if !journal.is_empty() {
            let refusal = paid.unwrap_err();
            paid = desks.pay(rent, &format!("{journal} --disowned {}", named_in(&refusal)));
        }
        assert_ne!(paid.unwrap(), json!(desks.paid_by("stranger").id));
        desks.pay(("shop", "gas", 100), journal).unwrap();
        assert_eq!(desks.pay(("shop", "water", 32), journal), Ok(json!(desks.paid_by("shop").id)));
        assert_eq!(desks.paid_since().await?, 116);
    }
    Ok(())
}
