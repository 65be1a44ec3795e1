//! What happens in the demo. Each step checks what it says.

use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, ensure};
use headwater_client::api::NodeRole;
use headwater_devnet::{Devnet, MachineId, MemberId, wait_for};
use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{
    Address, Answer, Asset, Entry, EntryId, HeadId, Link, Offer, Output as Payment, Price,
    SecretKey, TransferId, Unit, encode,
};
use headwater_ledger_net::{Erased, HeadStatus, LedgerEntry, Rollback, TransferStatus};
use headwater_wallet::engine::{Kind, Order};

use super::books::{Account, Report};
use crate::output::Output;

pub const MEMBERS: usize = 5;
/// The members, and last a customer who holds her own key.
const NAMES: [&str; MEMBERS + 1] = ["Ada", "Ben", "Cleo", "Dev", "Eve", "Fay"];
const HONEST: usize = 0;
pub const GROUPED: usize = 1;
const PAUSED: usize = 2;
const WITHDRAWER: usize = 3;
const CHEAT: usize = 4;
const SELLER: usize = 2;
const BUYER: usize = 3;
const CUSTOMER: usize = MEMBERS;

const DEPOSIT: u64 = 1_000_000;
const PAYMENTS: usize = 200;
const BONDS: u64 = 5_000;
const PRICE: u64 = 49_000;
const WITHDRAWAL: u64 = 50_000;
/// What the cheat pays, and then tries to take back.
const STAKE: u64 = 900_000;
const PAUSE: Duration = Duration::from_secs(2);

pub async fn tell(devnet: &Devnet, out: Output) -> Result<Report> {
    let customer = Address::owner_only(SecretKey::generate().public());
    let addresses = (0..MEMBERS).map(|member| devnet.address(id(member))).chain([customer]);
    let accounts = NAMES.into_iter().zip(addresses).map(|(name, at)| Account::new(name, at));
    let head = devnet.plan().manifests[0].head_id();
    let mut story = Story { devnet, head, out, accounts: accounts.collect() };
    story.deposit().await?;
    story.pay().await?;
    story.swap().await?;
    story.pause().await?;
    story.fail_over().await?;
    story.roll_back().await?;
    let newest = story.cheat().await?;
    story.pay_out(newest).await?;
    Report::audit(story.accounts, devnet.ledger_client()).await
}

pub fn bond() -> Unit {
    Unit { asset: Asset(1), code: "BOND".into(), decimals: 0 }
}

pub fn id(member: usize) -> MemberId {
    MemberId { head: 0, member }
}

struct Story<'a> {
    devnet: &'a Devnet,
    head: HeadId,
    out: Output,
    accounts: Vec<Account>,
}

impl Story<'_> {
    async fn deposit(&mut self) -> Result<()> {
        self.say(format!("1. {} each deposit {DEPOSIT}.", NAMES[..MEMBERS].join(", ")));
        let deposits: Vec<_> = (0..MEMBERS).map(|member| (id(member), DEPOSIT)).collect();
        self.devnet.deposit(&deposits).await?;
        self.accounts[..MEMBERS].iter_mut().for_each(|account| account.deposited = DEPOSIT);
        self.say("   The deposits are final on the ledger, and spendable in the head.");
        Ok(())
    }

    async fn pay(&mut self) -> Result<()> {
        self.say(format!("2. They pay each other and {}, a customer.", NAMES[CUSTOMER]));
        let mut waits = Vec::new();
        for number in 0..PAYMENTS {
            let from = number % MEMBERS;
            let to = (from + rand::random_range(1..NAMES.len())) % NAMES.len();
            let payment = self.book(from, to, rand::random_range(1..1000));
            let transfer = self.devnet.prepare(id(from), payment).await?;
            let sent = Instant::now();
            self.devnet.save(id(from), &transfer).await?;
            waits.push(sent.elapsed());
        }
        waits.sort();
        let median = waits[PAYMENTS / 2];
        self.say(format!(
            "   {PAYMENTS} payments saved by all members. Median wait: {median:.1?}."
        ));
        Ok(())
    }

    async fn swap(&mut self) -> Result<()> {
        let ([seller, buyer], asset) = ([SELLER, BUYER].map(|it| NAMES[it]), bond().asset);
        self.say(format!(
            "3. {seller} deposits {}, and offers them to {buyer} for {PRICE}.",
            bond().show(BONDS)
        ));
        self.devnet.deposit_in(&[asset], &[(id(SELLER), BONDS)]).await?;
        let [address, taker] = [SELLER, BUYER].map(|it| self.accounts[it].address);
        let terms =
            Offer { taker, price: Some(Price { asset: Asset::COIN, amount: PRICE }), until: None };
        let offer = Order::offering(Entry { amount: BONDS, address, asset }, terms, Vec::new())
            .map_err(Error::msg)?;
        let made = self.link(SELLER, &offer).await?;
        let offered = offer.offered(Some(made)).context("it made no offer")?;
        self.link(
            BUYER,
            &Order::ending(offered, Kind::Accept, None, Vec::new()).map_err(Error::msg)?,
        )
        .await?;
        self.book(BUYER, SELLER, PRICE);
        self.accounts[BUYER].bonds = BONDS;
        self.say(format!("   {buyer} accepts. One transfer moves both the bonds and the money."));
        Ok(())
    }

    /// Saves the order as the first link of the member's book.
    async fn link(&self, member: usize, order: &Order) -> Result<TransferId> {
        let (member, from) = (id(member), order.from);
        let exact = self
            .devnet
            .prepare(member, Entry { address: from, ..order.output.entry() }.into())
            .await?;
        self.devnet.save(member, &exact).await?;
        let inputs =
            order.takes.iter().map(|it| it.entry).chain([EntryId::of_output(exact.id(), 0)]);
        let link = Link { takes: order.takes.clone(), ..Link::new(from, from, Vec::new()) };
        let body =
            link.into_body(self.head, TransferId::default(), inputs.collect(), order.outputs());
        let link = body.sign([&self.devnet.plan().member(member).funds_key]);
        self.devnet.save(member, &link).await.map(|_| link.id())
    }

    async fn pause(&mut self) -> Result<()> {
        let (payer, paused) = (NAMES[HONEST], NAMES[PAUSED]);
        self.say(format!("4. {paused}'s node freezes, and {payer} pays {}.", NAMES[CUSTOMER]));
        let payment = self.book(HONEST, CUSTOMER, 777);
        let transfer = self.devnet.prepare(id(HONEST), payment).await?;
        let client = self.devnet.client(id(HONEST))?;
        self.devnet.member(id(PAUSED)).pause();
        let answer = client.submit(&encode(&transfer), PAUSE).await?;
        ensure!(!answer.is_final(), "{payer} was told {answer:?} without {paused}");
        let waiting_for = client.status().await?.member.waiting_for;
        ensure!(waiting_for.contains(&PAUSED), "{payer}'s node waits for {waiting_for:?}");
        let told = if answer == Answer::Pending { "pending" } else { "not saved yet" };
        self.say(format!("   The payment is {told}, and the head waits for {paused}."));
        self.devnet.member(id(PAUSED)).resume();
        let snapshot = self.devnet.save(id(HONEST), &transfer).await?;
        self.say(format!("   {paused} is back. It is saved, in snapshot {snapshot}."));
        Ok(())
    }

    async fn fail_over(&mut self) -> Result<()> {
        let (devnet, name) = (self.devnet, NAMES[GROUPED]);
        self.say(format!("5. {name} runs three machines, and the one that leads is killed."));
        let leader = || async {
            let group = devnet.client(id(GROUPED))?.status().await?.member.group;
            let nodes = group.filter(|group| group.has_slack).context("it has no slack")?.nodes;
            nodes.iter().position(|node| node.role == NodeRole::Leader).context("none leads")
        };
        let leader = wait_for(None, leader).await?;
        let payment = self.book(HONEST, GROUPED, 333);
        let transfer = devnet.prepare(id(HONEST), payment).await?;
        devnet.machine(MachineId { member: id(GROUPED), number: leader }).kill();
        let killed = Instant::now();
        devnet.save(id(HONEST), &transfer).await?;
        let wait = killed.elapsed();
        self.say(format!("   Another takes over. The next payment is saved after {wait:.0?}."));
        Ok(())
    }

    async fn roll_back(&mut self) -> Result<()> {
        let name = NAMES[WITHDRAWER];
        self.say(format!("6. {name} withdraws {WITHDRAWAL}, and the ledger rolls back."));
        let payment = Payment::new(WITHDRAWAL, self.accounts[WITHDRAWER].address);
        self.devnet.pay(id(WITHDRAWER), Payment { to_main_ledger: true, ..payment }).await?;
        let payout = EntryId::of_withdrawal(self.head, 0);
        let first = self.wait_for_entry(payout).await?.height;
        let rollback = Rollback::new(FINALITY_BLOCKS, Erased::Drop);
        let kept = self.devnet.ledger_admin()?.roll_back(rollback).await?.kept_height;
        let again = self.wait_for_entry(payout).await?.height;
        let fate = match first > kept {
            true => format!("That erases it, so the members pay it again, in block {again}"),
            false => "It is final by then, and stays".to_owned(),
        };
        self.say(format!("   It is paid in block {first}. {FINALITY_BLOCKS} blocks are replaced."));
        self.say(format!("   {fate}."));
        Ok(())
    }

    /// Returns the newest snapshot that a client was told about.
    async fn cheat(&mut self) -> Result<u64> {
        let (cheat, honest) = (NAMES[CHEAT], NAMES[HONEST]);
        self.say(format!("7. {cheat} pays {honest} {STAKE}, then closes as if she had not."));
        let stale = self.devnet.client(id(CHEAT))?.latest_snapshot().await?;
        let payment = self.book(CHEAT, HONEST, STAKE);
        let newest = self.devnet.pay(id(CHEAT), payment).await?;
        for member in (0..MEMBERS).filter(|&member| member != HONEST) {
            let machines = self.devnet.plan().machines(id(member));
            machines.for_each(|machine| self.devnet.machine(machine.machine_id()).kill());
        }
        let (number, offered) = (stale.number(), stale.header.member_totals[HONEST]);
        let close = self.devnet.close_with(id(CHEAT), stale).await?;
        let is_closed = || async {
            match self.devnet.ledger_client().transfer(close).await? {
                TransferStatus::Included { height, .. } => Ok(height),
                status => anyhow::bail!("the close is {status:?}"),
            }
        };
        let height = wait_for(self.devnet.ledger(), is_closed).await?;
        self.say(format!("   Every node but {honest}'s vanishes."));
        self.say(format!(
            "   Block {height} closes the head on snapshot {number}, which pays {honest} {offered}."
        ));
        Ok(newest)
    }

    async fn pay_out(&self, newest: u64) -> Result<()> {
        let honest = NAMES[HONEST];
        let is_contested = |head: &HeadStatus| head.certificate.number() >= newest;
        let head = self.wait_for_head(|head| is_contested(head) || head.settled_height.is_some());
        let head = head.await?;
        ensure!(is_contested(&head), "the head settled on the stale snapshot");
        let (number, due) =
            (head.certificate.number(), head.certificate.header.member_totals[HONEST]);
        self.say(format!(
            "8. {honest}'s node contests with snapshot {number}, which pays her {due}."
        ));
        let window = head.manifest.terms.window_blocks;
        self.say(format!("   It waits out the window of {window} blocks."));
        let head = self.wait_for_head(|head| head.settled_height.is_some()).await?;
        let height = head.settled_height.unwrap_or_default();
        self.say(format!("   Block {height} settles the head, and pays every member."));
        let height = self.wait_for_entry(EntryId::of_owner_payout(self.head, 0)).await?.height;
        self.say(format!("   Block {height} pays {}.", NAMES[CUSTOMER]));
        Ok(())
    }

    fn book(&mut self, from: usize, to: usize, amount: u64) -> Payment {
        self.accounts[from].sent += amount;
        self.accounts[to].received += amount;
        Payment::new(amount, self.accounts[to].address)
    }

    async fn wait_for_entry(&self, entry: EntryId) -> Result<LedgerEntry> {
        let ledger = self.devnet.ledger_client();
        let find = || async { ledger.entry(entry).await?.context("the ledger has not paid") };
        wait_for(Some(self.devnet.member(id(HONEST))), find).await
    }

    async fn wait_for_head(&self, is_ready: impl Fn(&HeadStatus) -> bool) -> Result<HeadStatus> {
        let find = || async {
            let head = self.devnet.ledger_client().head(self.head).await?;
            head.filter(&is_ready).context("the dispute has not moved on")
        };
        wait_for(Some(self.devnet.member(id(HONEST))), find).await
    }

    fn say(&self, text: impl std::fmt::Display) {
        self.out.progress(text);
    }
}
