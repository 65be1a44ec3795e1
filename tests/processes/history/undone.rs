//! A node that has yet to hear of a settlement meets a store that its mates have cut back.

use std::fs;

use super::stores::unmount;
use super::*;

/// The store has the rounds of the node's next part as unsaved, under the name that `rename` gives.
async fn assert_is_not_stored_again(rename: impl FnOnce(&str) -> String) {
    let mut pair = Pair::start(store_in).await;
    let stored = stored_folder(&pair.net);
    let history = pair.net.data_folder(member(0)).join("history");
    let next = || {
        let parts = files_in(&history, ".part").into_iter();
        parts.filter(|it| !it.with_extension("stored").exists()).min()
    };
    pair.trade_until(|pair| !pair.left().is_empty()).await;
    pair.net.member(member(0)).kill();
    let mount = unmount(&pair.net);
    pair.restart();
    pair.trade_until(|_| next().is_some()).await;
    pair.net.member(member(0)).kill();
    mount();

    let part = next().unwrap();
    let object = stored.join(name(&part));
    // The first kill may have come just after its upload.
    let _ = fs::remove_file(&object);
    fs::copy(&part, stored.join(format!("{}.unsaved", rename(name(&part))))).unwrap();
    pair.restart();
    tokio::select! {
        () = pair.wait_for_trouble("a settlement has undone") => {}
        () = pair.until(|| object.exists()) => {}
    }
    assert!(!object.exists(), "undone rounds are back in the store");
}

#[tokio::test]
async fn a_part_that_a_mate_has_set_aside_as_unsaved_is_not_stored_again() {
    assert_is_not_stored_again(str::to_owned).await;
}

mod known_issues {
    #[tokio::test]
    #[should_panic(expected = "undone rounds are back in the store")]
    async fn undone_rounds_are_not_stored_again_in_a_part_of_another_name() {
        super::assert_is_not_stored_again(|name| {
            let mut name = name.to_owned();
            let digit = name.len() - ".part".len() - 1;
            let other = if name.as_bytes()[digit] == b'0' { "1" } else { "0" };
            name.replace_range(digit..=digit, other);
            name
        })
        .await;
    }
}
