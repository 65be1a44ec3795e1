//! What a step costs a member: all members of one head run real rounds, from intake to `saved`.

mod shell;
mod traffic;

use anyhow::{Result, ensure};
use headwater_format::{Answer, Rejection};

use crate::Costs;
use shell::Shell;
use traffic::{Kind, Planned, Traffic};

#[derive(Debug, Clone, clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u8).range(2..=16))]
    pub members: u8,
    /// Transfers a second. A low rate shows what every step costs, however empty.
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// How long they are sent, in virtual time.
    #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u32).range(1..))]
    pub ms: u32,
    /// Entries that nobody spends, beside those that the transfers need.
    #[arg(long, default_value_t = 100_000)]
    pub entries: usize,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

/// The costs are one member's, on average.
pub fn run(options: &Options) -> Result<Costs> {
    let (shell, traffic, first) = trade(options)?;
    check(&shell, &traffic)?;
    let (members, steps) = (u64::from(options.members), shell.header().number - first);
    let transfers = traffic.planned.len() as u64;
    let about = format!("{members} members, {transfers} transfers, {steps} steps");
    let units = [("step", steps * members), ("transfer", transfers * members)];
    Ok(shell.meter.into_costs(about, units))
}

/// Also gives the last snapshot of the set-up.
fn trade(options: &Options) -> Result<(Shell, Traffic, u64)> {
    let mut shell = Shell::new(options.members.into())?;
    let deposit = shell.deposit(traffic::treasury())?;
    let mut traffic = Traffic::new(options, &shell.head, deposit);
    for transfers in std::mem::take(&mut traffic.load).chunks(100) {
        shell.submit(0, 0, transfers.to_vec());
        shell.run_until_answered()?;
    }
    ensure!(shell.answers.iter().all(is_saved), "the first entries were not made");
    let first = shell.header().number;
    (shell.meter, shell.answers) = Default::default();
    for Planned { after_us, member, bytes, .. } in &traffic.planned {
        shell.submit(*after_us, *member, vec![bytes.clone()]);
    }
    shell.run_until_answered()?;
    Ok((shell, traffic, first))
}

fn is_saved(answer: &Option<Answer>) -> bool {
    matches!(answer, Some(Answer::Saved { .. }))
}

fn check(shell: &Shell, traffic: &Traffic) -> Result<()> {
    let mut totals = traffic.first_totals.clone();
    for (at, (planned, answer)) in traffic.planned.iter().zip(&shell.answers).enumerate() {
        let is_spent = matches!(answer, Some(Answer::Rejected(Rejection::Spent { .. })));
        let is_right = match planned.kind {
            Kind::Valid => is_saved(answer),
            Kind::Forged => !is_saved(answer) && !is_spent,
            Kind::RivalOf(other) if is_saved(&shell.answers[other]) => is_spent,
            Kind::RivalOf(_) => is_saved(answer),
        };
        ensure!(is_right, "transfer {at} is {:?}, and was answered {answer:?}", planned.kind);
        if is_saved(answer) {
            let (from, to, amount) = planned.moves;
            totals[from] -= amount;
            totals[to] += amount;
        }
    }
    let signed = &shell.header().member_totals;
    ensure!(*signed == totals, "the members have {signed:?}, and should have {totals:?}");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const SMALL: Options = Options { members: 16, rate: 20_000, ms: 30, entries: 500, seed: 1 };

    #[test]
    fn sixteen_members_save_what_is_valid_and_every_part_is_timed() {
        let costs = run(&SMALL).unwrap();
        assert!(costs.units[0].1 > 16 * 5 && costs.units[1].1 >= 16 * 600, "{costs}");
        let parts: Vec<_> = costs.parts.iter().map(|it| it.0).collect();
        assert!(["poll", "log", "decode"].iter().all(|it| parts.contains(it)), "{costs}");
    }

    #[test]
    fn a_wrong_answer_or_total_fails_the_run() {
        let (mut shell, mut traffic, _) = trade(&Options { members: 3, ..SMALL }).unwrap();
        let saved = Some(Answer::Saved { snapshot: 1 });
        let lost =
            Vec::from_iter((0..shell.answers.len()).filter(|at| !is_saved(&shell.answers[*at])));
        assert_eq!(lost.len(), 2, "a forgery, and one of two rivals");
        for (at, wrong) in [(lost[0], saved), (lost[1], saved), (10, Some(Answer::Unknown))] {
            let right = std::mem::replace(&mut shell.answers[at], wrong);
            assert!(check(&shell, &traffic).unwrap_err().to_string().contains("was answered"));
            shell.answers[at] = right;
        }
        check(&shell, &traffic).unwrap();
        traffic.first_totals[1] += 1;
        assert!(check(&shell, &traffic).unwrap_err().to_string().contains("should have"));
    }
}
