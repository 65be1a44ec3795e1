//! A new disk takes no bare mount point for its store.

use std::fs;
use std::process::Command;

use super::stores::unmount;
use super::*;
use crate::hosting::rerun_member;

/// Preloaded, it puts the wall clock into January 1970.
const UNSET_CLOCK: &str = r"
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec %= 1000000;
    return result;
}
";

#[tokio::test]
async fn a_new_disk_whose_first_start_had_an_unset_clock_adopts_no_bare_mount_point() {
    let mut pair = Pair::start(store_in).await;
    pair.trade_until(|pair| !pair.left().is_empty()).await;
    let at = pair.net.folder(member(0));
    fs::write(at.join("unset.c"), UNSET_CLOCK).unwrap();
    let arguments = ["-shared", "-fPIC", "-o", "unset.so", "unset.c"];
    assert!(Command::new("cc").args(arguments).current_dir(&at).status().unwrap().success());
    pair.net.member(member(0)).kill();
    drop(unmount(&pair.net));
    fs::remove_dir_all(pair.net.data_folder(member(0))).unwrap();

    let log = fs::File::create(at.join("unset.log")).unwrap();
    let output = || log.try_clone().unwrap().into();
    let first_start = rerun_member(&pair.net, "export LD_PRELOAD=./unset.so", output);
    pair.wait_for_trouble("not the store").await;
    pair.until(|| fs::read_to_string(at.join("unset.log")).unwrap().contains("1970-01-")).await;
    drop(first_start);

    pair.restart();
    pair.net.wait_until_all_saving().await.unwrap();
    pair.assert_remembers(0).await;
    pair.trade(300).await;
    pair.wait_for_trouble("not the store").await;
    assert_eq!((pair.left(), stored_folder(&pair.net).exists()), (vec![], false));
}

/// No clock has a say: this disk gets round 1 only after its certificate, whenever it was started.
#[tokio::test]
async fn a_new_disk_that_gets_all_of_the_head_from_a_peer_adopts_only_a_marked_store() {
    let mut pair = Pair::start(store_in).await;
    let (data, stored) = (pair.net.data_folder(member(0)), stored_folder(&pair.net));
    pair.until(|| stored.exists()).await;
    pair.net.member(member(0)).kill();
    drop(unmount(&pair.net));
    fs::remove_dir_all(&data).unwrap();
    for _ in 0..2 {
        pair.restart();
        pair.net.wait_until_all_saving().await.unwrap();
        pair.assert_remembers(0).await;
        pair.trade(300).await;
        pair.wait_for_trouble("not the store").await;
        assert_eq!((pair.left(), stored.exists()), (vec![], false));
    }

    let files = files_in(&data.join("history"), "");
    let marker = files.iter().map(|it| name(it)).find(|it| it.starts_with("store-")).unwrap();
    fs::create_dir_all(&stored).and_then(|()| fs::write(stored.join(marker), "")).unwrap();
    pair.restart();
    pair.trade_until(|pair| !pair.left().is_empty()).await;

    // It now relies on that store, so another that merely is not empty will not do.
    pair.net.member(member(0)).kill();
    fs::remove_dir_all(&stored).and_then(|()| fs::create_dir(&stored)).unwrap();
    fs::write(stored.join("manifest.json"), "").unwrap();
    pair.restart();
    pair.wait_for_trouble("not the store").await;
}
