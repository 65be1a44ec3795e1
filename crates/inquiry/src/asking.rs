//! Which members are asked, and what their failures add up to.

use std::collections::HashSet;
use std::sync::{Arc, Mutex};

use anyhow::{Error, Result, anyhow, ensure};
use futures_util::future::join_all;
use headwater_book::Teller;
use headwater_mutants::mutant;

use crate::{Lack, Lie, Member, Members};

/// Asks the member in use, and then each other one. The error is the most hopeful of theirs.
pub async fn ask<All: Members, T, Asking: Future<Output = Result<T>>>(
    members: &All,
    question: impl Fn(All::Member) -> Asking,
) -> Result<T> {
    ask_nodes(members, |index| question(members.member(index))).await
}

async fn ask_nodes<All: Members, T, Asking: Future<Output = Result<T>>>(
    members: &All,
    question: impl Fn(usize) -> Asking,
) -> Result<T> {
    let (turn, count, mut errors) = (members.turn(), members.count(), Vec::new());
    for index in (turn..count).chain(0..turn) {
        match members.while_usable(index, question(index)).await {
            Ok(answer) => return Ok(answer),
            Err(error) => {
                if let Some(lie) = error.downcast_ref::<Lie>() {
                    members.note_lie(index, lie);
                }
                errors.push((members.member(index).number(), error));
            }
        }
    }
    Err(most_hopeful(errors, All::lack_in))
}

/// One member's answer, last. If that `is_decisive` and another firm's, all others' too.
///
/// `question` and `progress` take a node's index. The latter says how far it is with a long answer.
pub async fn opinions<All: Members, T, Asking: Future<Output = Result<T>>>(
    members: &All,
    question: impl Fn(usize) -> Asking,
    is_decisive: impl FnOnce(&T) -> bool,
    progress: impl Fn(usize) -> usize,
) -> Result<Vec<T>> {
    let (question, progress) = (&question, &progress);
    let with_owner = |it| async move { Ok((members.member(it).is_own(), question(it).await?)) };
    let (is_own, first) = ask_nodes(members, with_owner).await?;
    let count = members.count();
    let others = if !is_own && count > 1 && is_decisive(&first) { count } else { 0 };
    let heard = Heard::default();
    let others = (0..others).map(|index| {
        let (member, heard) = (members.member(index).number(), heard.clone());
        let ask = move || hear(heard.clone(), member, question(index));
        members.unless_silent(index, ask, move || progress(index))
    });
    Ok(join_all(others).await.into_iter().flatten().chain([first]).collect())
}

async fn hear<T>(
    heard: Heard,
    member: usize,
    asking: impl Future<Output = Result<T>>,
) -> Result<T> {
    let answer = asking.await;
    heard.note(member, answer)
}

/// The members that have given a second opinion, through any of their nodes.
#[derive(Clone, Default)]
struct Heard(Arc<Mutex<HashSet<usize>>>);

impl Heard {
    /// A node that is cut off from its group puts every question off. So once a mate has answered, an
    /// error loses its code, and is no reason to wait.
    fn note<T>(&self, member: usize, answer: Result<T>) -> Result<T> {
        let mut heard = self.0.lock().expect("nothing panics under the lock");
        match answer {
            Err(error) if heard.contains(&member) && !error.is::<Lie>() => {
                Err(anyhow!("{error:#}"))
            }
            answer => answer.inspect(|_| _ = heard.insert(member)),
        }
    }
}

pub(crate) fn teller<All: Members>(members: &All, member: &All::Member) -> Teller {
    let is_in_use = member.number() == members.member(members.turn()).number();
    Teller { member: member.number(), is_own: member.is_own(), is_in_use, nodes: members.count() }
}

/// History is gone only if every member says so. One that does not answer may have it, but any node
/// of a group speaks for those that do not.
fn most_hopeful(errors: Vec<(usize, Error)>, lack_in: fn(&Error) -> Option<Lack>) -> Error {
    let says_gone = |error| matches!(lack_in(error), Some(Lack::GoneBefore(_)));
    let answered: HashSet<_> = errors.iter().filter(|it| says_gone(&it.1)).map(|it| it.0).collect();
    let rank = |(member, error): &(usize, Error)| match lack_in(error) {
        Some(Lack::NotHereYet) => (0, 0),
        Some(Lack::GoneBefore(first)) => (2, first),
        None if answered.contains(member) || mutant("wallet-takes-one-members-gap") => (3, 0),
        None => (1, 0),
    };
    errors.into_iter().min_by_key(rank).expect("a wallet has a member").1
}

/// Where history begins, if `error` says that it is gone up to `snapshot` at least.
pub(crate) fn first_kept_after<All: Members>(snapshot: u64, error: Error) -> Result<u64> {
    let Some(Lack::GoneBefore(first)) = All::lack_in(&error) else { return Err(error) };
    ensure!(
        first > snapshot.max(1),
        "it lacks no history from snapshot {first} on, yet gives none"
    );
    Ok(first)
}

#[test]
fn history_is_gone_only_as_far_as_every_member_says() {
    let lack_in = |error: &Error| error.downcast_ref().copied();
    let lack_of = |errors| lack_in(&most_hopeful(errors, lack_in));
    let gone = |first| Error::from(Lack::GoneBefore(first));
    let silent = || anyhow::anyhow!("it does not answer");
    assert_eq!(lack_of(vec![(0, gone(9)), (1, gone(5))]), Some(Lack::GoneBefore(5)));
    assert_eq!(lack_of(vec![(0, gone(9)), (1, silent())]), None);
    let of_one_group = vec![(0, gone(9)), (0, silent())];
    assert_eq!(lack_of(of_one_group), Some(Lack::GoneBefore(9)));
}

#[test]
fn a_node_has_no_excuse_once_its_mate_has_answered() {
    let heard = Heard::default();
    let keeps_code = |member| {
        let error = heard.note::<()>(member, Err(Lack::NotHereYet.into())).unwrap_err();
        error.is::<Lack>()
    };
    assert!(keeps_code(0) && keeps_code(0));
    heard.note(0, Ok(())).unwrap();
    assert!(!keeps_code(0));
    assert!(keeps_code(1));
}
