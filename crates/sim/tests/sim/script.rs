//! Steps that scripts share. All are about head 0, whose members are nodes 0 and up.

use headwater_format::{Address, Answer, DepositId, Entry, Output, Transfer};
use headwater_head::{Status, Ticket};
use headwater_ledger::DepositState;
use headwater_sim::{Setup, Verdict, World};

pub const DEPOSIT: u64 = 777;

pub fn funded() -> Verdict<World> {
    World::funded(Setup::default(), 1)
}

/// Node 2 lies.
pub fn with_liar() -> Verdict<World> {
    World::funded(Setup { liars: 1, ..Setup::default() }, 1)
}

pub trait Script {
    fn address(&self, number: usize) -> Address;
    fn saved(&self) -> u64;
    /// The value of all entries in the last saved snapshot.
    fn held(&self) -> u128;
    /// Spends the largest entry into `outputs` and change.
    fn spend(&mut self, outputs: Vec<Output>) -> Transfer;
    fn payment(&mut self) -> Transfer;
    fn withdrawal(&mut self, amounts: &[u64]) -> Transfer;
    fn await_outcome(&mut self, ticket: Ticket) -> Verdict<Answer>;
    fn answer_to(&mut self, node: usize, transfer: &Transfer) -> Verdict<Answer>;
    /// Requires `count` payments to be saved, one after another and at each honest member in turn.
    fn trade(&mut self, count: usize) -> Verdict;
    fn deposit_for(&mut self, owner: usize, blocks: u64) -> DepositId;
    fn deposit_state(&self, id: DepositId) -> Option<DepositState>;
    fn is_absorbed(&self, id: DepositId) -> bool;
    fn is_credited(&self, id: DepositId) -> bool;
    fn status_of(&mut self, node: usize) -> Verdict<Status>;
    fn wait_for(&mut self, what: &str, is_done: impl Fn(&World) -> bool) -> Verdict;
    /// Closes at `node`, waits for the payout, and audits all answers and all money.
    fn exit(&mut self, node: usize) -> Verdict;
}

impl Script for World {
    fn address(&self, number: usize) -> Address {
        self.heads[0].cast.addresses[number]
    }

    fn saved(&self) -> u64 {
        self.heads[0].model.saved
    }

    fn held(&self) -> u128 {
        self.heads[0].model.last_saved().header.held()
    }

    fn spend(&mut self, mut outputs: Vec<Output>) -> Transfer {
        let mut wallets = self.wallets(0);
        let largest = wallets.snapshot.entries.iter().max_by_key(|(_, entry)| entry.amount);
        let coin = largest.map(|(id, entry)| (*id, *entry)).expect("the head is funded");
        let change = coin.1.amount - outputs.iter().map(|output| output.amount).sum::<u64>();
        outputs.push(Output::new(change, coin.1.address));
        let body = headwater_format::Body { outputs, ..wallets.body(&[coin]) };
        wallets.sign(body, &[coin])
    }

    fn payment(&mut self) -> Transfer {
        let amount = self.dice.within(1..=1000);
        self.spend(vec![Output::new(amount, self.address(1))])
    }

    fn withdrawal(&mut self, amounts: &[u64]) -> Transfer {
        let leaving =
            |&amount| Output { to_main_ledger: true, ..Output::new(amount, self.address(1)) };
        self.spend(amounts.iter().map(leaving).collect())
    }

    fn await_outcome(&mut self, ticket: Ticket) -> Verdict<Answer> {
        self.wait_for("an outcome", |world| world.outcome(ticket).is_some())?;
        Ok(self.outcome(ticket).expect("it has come"))
    }

    fn answer_to(&mut self, node: usize, transfer: &Transfer) -> Verdict<Answer> {
        let ticket = self.send_transfer(node, transfer);
        self.await_outcome(ticket)
    }

    fn trade(&mut self, count: usize) -> Verdict {
        let honest = self.heads[0].seats[..self.setup.members - self.setup.liars].to_vec();
        for node in honest.into_iter().cycle().take(count) {
            let answer = self.pay(node, 100)?;
            assert!(matches!(answer, Some(Answer::Saved { .. })), "node {node} gave {answer:?}");
        }
        Ok(())
    }

    fn deposit_for(&mut self, owner: usize, blocks: u64) -> DepositId {
        self.deposit(0, vec![Entry::new(DEPOSIT, self.address(owner))], blocks)
    }

    fn deposit_state(&self, id: DepositId) -> Option<DepositState> {
        self.ledger.deposit(&id).map(|status| status.state)
    }

    fn is_absorbed(&self, id: DepositId) -> bool {
        matches!(self.deposit_state(id), Some(DepositState::Absorbed { .. }))
    }

    fn is_credited(&self, id: DepositId) -> bool {
        self.heads[0].model.last_saved().credited.contains(&id)
    }

    fn status_of(&mut self, node: usize) -> Verdict<Status> {
        Ok(self.status(node)?.expect("the node is up"))
    }

    fn wait_for(&mut self, what: &str, is_done: impl Fn(&World) -> bool) -> Verdict {
        assert!(self.run_until(100, is_done)?, "waited in vain for {what}");
        Ok(())
    }

    fn exit(&mut self, node: usize) -> Verdict {
        self.order_close(node)?;
        self.await_payouts(0)?;
        self.finish()
    }
}
