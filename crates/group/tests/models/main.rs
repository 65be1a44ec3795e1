//! Searches every interleaving of two small models, for the rules that Raft does not give.

mod greeting;
mod starting;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, Expectation, Model};

/// The steps to a state that breaks a property, if there is one. If not, the states that the model
/// was meant to reach must have been reached.
fn counter_example<M>(model: M) -> Option<String>
where
    M: Model + Send + Sync + 'static,
    M::State: Hash + Send + Sync + Clone + PartialEq + Debug,
    M::Action: Clone + PartialEq + Debug,
{
    let properties = model.properties();
    let (always, sometimes): (Vec<_>, Vec<_>) =
        properties.iter().partition(|it| it.expectation == Expectation::Always);
    let builder = model.checker().threads(2).finish_when(stateright::HasDiscoveries::AnyFailures);
    let checker = builder.spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    let broken = always.iter().find_map(|it| Some((it.name, checker.discovery(it.name)?)));
    if broken.is_none() {
        sometimes.iter().for_each(|it| _ = checker.assert_any_discovery(it.name));
    }
    let steps = broken.map(|(name, path)| format!("{name}: {:?}", path.into_actions()));
    steps.inspect(|steps| println!("{steps}"))
}
