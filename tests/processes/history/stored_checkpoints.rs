//! A store whose first parts have expired still pays outside owners, and serves a move.

use std::fs;

use headwater_claim::{final_state, newest};
use headwater_format::{Asset, SecretKey};
use headwater_reconcile::Archive;
use headwater_store::{RealDisk, encode_piece_list, piece_hash};

use super::*;

async fn with_first_part_expired(pair: &mut Pair) {
    let stored = stored_folder(&pair.net);
    let has_first = || files_in(&stored, ".part").iter().any(|path| starts_at_1(path));
    pair.trade_until(|pair| pair.has_first(0, ".part")).await;
    pair.until(has_first).await;
    pair.trade_until(|_| !has_first()).await;
}

#[tokio::test]
async fn a_store_with_a_limit_on_age_pays_outside_owners_with_no_disk() {
    let mut pair = Pair::start(|folder| store_in(folder) + "keep_days = 1e-8\n").await;
    let owner = Address::owner_only(SecretKey::generate().public());
    pair.net.pay(member(1), Output::new(777, owner)).await.unwrap();
    with_first_part_expired(&mut pair).await;
    let last = pair.net.client(member(0)).unwrap().latest_snapshot().await.unwrap();
    let (stored, kept) = (stored_folder(&pair.net), pair.net.folder(member(1)));
    // With the limit lifted, the node sends the ledger no header past `last`.
    let file = pair.net.folder(member(0)).join("node.toml");
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("1e-8", "30")).unwrap();
    pair.restart();
    pair.net.wait_until_all_saving().await.unwrap();
    pair.trade(200).await;
    pair.trade_until(|_| newest_in(&stored, ".part") > last.number() + 100).await;
    stores::exit_on(&pair.net, &last);
    fs::remove_dir_all(pair.net.data_folder(member(0))).unwrap();

    // With the limit lifted, it may also have stored old parts again.
    let lists = files_in(&stored.join("checkpoints"), ".list");
    let checkpoint = lists.iter().map(|path| &name(path)[..12]).max().unwrap();
    let parts = files_in(&stored, ".part").into_iter();
    parts.filter(|path| &name(path)[13..25] <= checkpoint).try_for_each(fs::remove_file).unwrap();
    // A stray old part, with a gap after it, is not needed and must not be in the way.
    fs::write(stored.join(format!("{0:012}-{0:012}-0-3-{0:016}.part", 1)), "old").unwrap();
    let ledger = format!("--ledger {}", pair.net.plan().ledger_url());
    let paid = || run(&kept, &format!("balance --on-ledger {owner} {ledger}"))["amount"].clone();
    assert_eq!(paid(), "0");
    run(&kept, &format!("claim --all --key fuel.key --archive {} {ledger}", stored.display()));
    assert_eq!(paid(), "777");
}

#[tokio::test]
async fn a_stored_checkpoint_that_is_damaged_or_lost_is_stored_again() {
    let mut pair = Pair::start(|folder| store_in(folder) + "keep_days = 1e-8\n").await;
    with_first_part_expired(&mut pair).await;
    let folder = stored_folder(&pair.net).join("checkpoints");
    let first_pieces = || files_in(&folder, ".piece-000000");
    let is_sound = |path: &PathBuf| fs::read(path).is_ok_and(|bytes| bytes[0] != 0);
    let spoil = |path: &PathBuf| fs::write(path, vec![0; fs::read(path)?.len()]);
    let remove = |path: &PathBuf| fs::remove_file(path);
    for harm in [spoil, remove] {
        pair.net.member(member(0)).kill();
        first_pieces().iter().try_for_each(harm).unwrap();
        pair.net.member(member(0)).start().unwrap();
        pair.until(|| first_pieces().iter().any(is_sound)).await;
    }
}

#[tokio::test]
async fn a_copy_of_a_checkpoint_under_another_number_takes_no_true_ones_place() {
    let mut pair = Pair::start(|folder| store_in(folder) + "keep_days = 1e-8\n").await;
    with_first_part_expired(&mut pair).await;
    let stored = stored_folder(&pair.net);
    let folder = stored.join("checkpoints");
    let numbers = || {
        let number = |path: PathBuf| name(&path).split_once('.').unwrap().0.parse().unwrap();
        Vec::<u64>::from_iter(files_in(&folder, ".list").into_iter().map(number))
    };
    // One is of a round that is yet to come, and one of a round that the node has.
    let saved = pair.net.client(member(0)).unwrap().status().await.unwrap().member.saved;
    pair.net.member(member(0)).kill();
    let (true_one, strays) = (numbers().into_iter().max().unwrap(), [saved, 900_000, u64::MAX]);
    let strays = Vec::from_iter(strays.into_iter().filter(|it| *it > true_one));
    for path in files_in(&folder, "") {
        if let Some(end) = name(&path).strip_prefix(&format!("{true_one:012}.")) {
            let copy = |number| fs::copy(&path, folder.join(format!("{number:012}.{end}")));
            strays.iter().try_for_each(|it| copy(it).map(drop)).unwrap();
        }
    }
    pair.restart();
    pair.net.wait_until_all_saving().await.unwrap();
    let is_past_it = || {
        let first_round = |path: &PathBuf| name(path)[..12].parse::<u64>().unwrap();
        files_in(&stored, ".part").iter().all(|it| first_round(it) > saved + 1)
            && numbers().iter().any(|it| *it > saved && !strays.contains(it))
    };
    pair.trade_until(|_| is_past_it()).await;
}

/// A move reads the final state, and `claim --all` in an open head the newest.
#[tokio::test]
async fn a_store_with_a_limit_on_age_gives_the_whole_state_and_cannot_forge_it() {
    let mut pair = Pair::start(|folder| store_in(folder) + "keep_days = 1e-8\n").await;
    let desk = Address { account: Some(PublicKey([7; 32])), ..pair.net.address(member(1)) };
    pair.net.pay(member(1), Output::new(777, desk)).await.unwrap();
    with_first_part_expired(&mut pair).await;
    let (stored, file) = (stored_folder(&pair.net), pair.net.folder(member(0)).join("node.toml"));
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("1e-8", "30")).unwrap();
    pair.restart();
    pair.net.wait_until_all_saving().await.unwrap();
    pair.trade(200).await;
    let last = pair.net.client(member(0)).unwrap().latest_snapshot().await.unwrap().header;
    pair.trade_until(|_| newest_in(&stored, ".part") >= last.number).await;
    pair.net.member(member(0)).kill();

    let list = files_in(&stored.join("checkpoints"), ".list").into_iter().max().unwrap();
    let checkpoint = &name(&list)[..12];
    let parts = files_in(&stored, ".part").into_iter();
    parts.filter(|path| &name(path)[13..25] <= checkpoint).try_for_each(fs::remove_file).unwrap();
    let (manifest, archive) =
        (&pair.net.plan().manifests[0], Archive::open_after_gaps(&stored).unwrap());
    let read = || final_state(manifest, &last, None, Some(&archive));
    let (entries, _) = read().unwrap().addresses(&desk.owner, Asset::COIN, None, usize::MAX);
    assert!(entries.iter().any(|it| (it.address, it.amount) == (desk, 777)), "{entries:?}");
    assert!(newest(manifest, None, Some(&archive)).unwrap().header().number >= last.number);

    let other = stored.with_file_name("member-0-a");
    fs::create_dir_all(other.join("checkpoints")).unwrap();
    fs::copy(stored.join("manifest.json"), other.join("manifest.json")).unwrap();
    for file in files_in(&stored.join("checkpoints"), "") {
        fs::copy(&file, other.join("checkpoints").join(name(&file))).unwrap();
    }
    let sound = fs::read(&list).unwrap();
    fs::write(&list, "damaged").unwrap();
    assert_eq!(read().expect("another folder has a sound copy").header(), &last);
    fs::remove_dir_all(other).unwrap();
    assert!(format!("{:#}", read().err().expect("no copy is sound")).contains("damaged"));
    fs::write(&list, sound).unwrap();

    // The owner's total stays, so every later header still comes out the same.
    let mut pieces = files_in(&stored.join("checkpoints"), "");
    pieces.retain(|path| name(path).starts_with(&format!("{checkpoint}.piece")));
    pieces.sort();
    let give_to_another = |path: &PathBuf| {
        let mut bytes = fs::read(path).unwrap();
        bytes.windows(32).position(|it| it == [7; 32]).inspect(|at| bytes[*at] = 8);
        fs::write(path, &bytes).unwrap();
        piece_hash(&bytes)
    };
    let hashes: Vec<_> = pieces.iter().map(give_to_another).collect();
    fs::write(&list, encode_piece_list(&hashes)).unwrap();
    let error = format!("{:#}", read().err().expect("it takes a forged checkpoint"));
    assert!(error.contains("no header"), "{error}");
}

#[tokio::test]
async fn a_data_folder_with_a_later_checkpoint_gives_the_final_state() {
    let mut pair = Pair::start(|_| String::new()).await;
    let client = pair.net.client(member(0)).unwrap();
    let last = client.latest_snapshot().await.unwrap().header;
    while client.latest_snapshot().await.unwrap().header.checkpoint.number <= last.number {
        pair.trade(200).await;
    }
    pair.net.member(member(0)).stop().await.unwrap();
    let (manifest, data) = (&pair.net.plan().manifests[0], pair.net.data_folder(member(0)));
    assert_eq!(final_state(manifest, &last, Some(&data), None).unwrap().header(), &last);
}

/// An operator whose own folder falls short is told to try another member's.
#[tokio::test]
async fn a_data_folder_cannot_forge_the_final_state() {
    let mut pair = Pair::start(|_| String::new()).await;
    let desk = Address { account: Some(PublicKey([7; 32])), ..pair.net.address(member(1)) };
    let paid = pair.net.pay(member(1), Output::new(777, desk)).await.unwrap();
    let last = loop {
        pair.trade(200).await;
        let last = pair.net.client(member(0)).unwrap().latest_snapshot().await.unwrap().header;
        if last.checkpoint.number > paid {
            break last;
        }
    };
    pair.net.member(member(0)).kill();
    let (manifest, data) = (&pair.net.plan().manifests[0], pair.net.data_folder(member(0)));
    let is_true = || {
        let state = final_state(manifest, &last, Some(&data), None)?;
        let (entries, _) = state.addresses(&desk.owner, Asset::COIN, None, usize::MAX);
        anyhow::Ok(entries.iter().any(|it| (it.address, it.amount) == (desk, 777)))
    };
    assert!(is_true().unwrap());

    let disk = std::sync::Arc::new(RealDisk::open(&data).unwrap());
    let (log, db, _) = headwater_store::open(disk, manifest.head_id(), <_>::default()).unwrap();
    for number in db.checkpoints().into_iter().map(|it| it.number) {
        let mut pieces = Vec::from_iter((0..).map_while(|index| db.piece(number, index).unwrap()));
        for bytes in &mut pieces {
            bytes.windows(32).position(|it| it == [7; 32]).inspect(|at| bytes[*at] = 8);
        }
        db.begin_checkpoint(number, &[]).unwrap();
        db.put_pieces(number, &pieces).unwrap();
        db.finish_checkpoint(number).unwrap();
    }
    drop((log, db));
    assert!(!matches!(is_true(), Ok(false)), "it takes a forged checkpoint");
}

#[tokio::test]
async fn a_folder_with_a_limit_on_age_gives_the_final_state_after_an_old_kit_has_won() {
    let mut pair = Pair::start(|_| "[history]\nkeep_days = 1e-8\n".into()).await;
    pair.outgrow_the_logs().await;
    pair.trade_until(|pair| !pair.has_first(0, ".part")).await;
    let file = pair.net.folder(member(0)).join("node.toml");
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("1e-8", "30")).unwrap();
    pair.restart();
    pair.net.wait_until_all_saving().await.unwrap();
    pair.trade(50).await;
    let old = pair.net.client(member(0)).unwrap().latest_snapshot().await.unwrap();
    let log_folder = pair.net.data_folder(member(0));
    let logs = || files_in(&log_folder, "").into_iter().filter(|it| name(it).starts_with("log-"));
    let newest = logs().max();
    pair.trade_until(|_| logs().min() > newest).await;
    stores::exit_on(&pair.net, &old);
    pair.restart();
    pair.net.wait_for_status(member(0), |it| it.condition == Condition::Settled).await;
    pair.net.member(member(0)).stop().await.unwrap();

    let (manifest, data) = (&pair.net.plan().manifests[0], pair.net.data_folder(member(0)));
    // With the limit lifted, its peer may have sent the first part again.
    let parts = files_in(&data.join("history"), ".part").into_iter();
    parts.filter(|it| starts_at_1(it)).try_for_each(fs::remove_file).unwrap();
    let head = pair.net.ledger_client().head(manifest.head_id()).await.unwrap().unwrap();
    let last = &head.certificate.header;
    assert_eq!(final_state(manifest, last, Some(&data), None).unwrap().header(), last);
}

#[tokio::test]
async fn a_store_gives_the_final_state_from_a_groups_several_folders_and_below_a_gap() {
    let mut pair = Pair::start(store_in).await;
    let shared = stored_folder(&pair.net);
    pair.trade_until(|_| files_in(&shared, ".part").len() > 5).await;
    pair.net.member(member(0)).kill();
    let mut parts = files_in(&shared, ".part");
    parts.sort();
    let third = headwater_store::decode_part(&fs::read(&parts[2]).unwrap()).unwrap().1;
    let last = &third.iter().find(|it| it.certificate.is_some()).unwrap().header;
    let own = shared.with_file_name("member-0-a");
    fs::create_dir(&own).unwrap();
    fs::copy(shared.join("manifest.json"), own.join("manifest.json")).unwrap();
    fs::remove_file(parts.remove(3)).unwrap();
    parts[1..].iter().try_for_each(|it| fs::rename(it, own.join(name(it)))).unwrap();
    let read = |folder| {
        let archive = Archive::open_after_gaps(folder).unwrap();
        let state = final_state(&pair.net.plan().manifests[0], last, None, Some(&archive));
        assert_eq!(state.unwrap().header(), last);
    };
    read(&own);
    read(&shared);

    // A folder that is whole does not mind damage in another.
    fs::copy(&parts[0], own.join(name(&parts[0]))).unwrap();
    fs::write(shared.join(format!("{:012}-{:012}-0-3-{:016}.part", 1, last.number, 0)), "bad")
        .unwrap();
    read(&own);
}

#[tokio::test]
async fn a_store_whose_history_starts_late_gives_the_whole_state() {
    let mut pair = Pair::start(store_in).await;
    let owner = Address::owner_only(SecretKey::generate().public());
    pair.net.pay(member(1), Output::new(777, owner)).await.unwrap();
    let file = pair.net.folder(member(1)).join("node.toml");
    fs::write(&file, fs::read_to_string(&file).unwrap() + "\n[history]\nkeep_days = 1e-8\n")
        .unwrap();
    pair.net.member(member(1)).kill();
    pair.net.member(member(1)).start().unwrap();
    pair.outgrow_the_logs().await;
    pair.net.wait_for_status(member(1), |it| it.history_from > 1).await;

    let stored = stored_folder(&pair.net);
    pair.until(|| stored.join("manifest.json").exists()).await;
    pair.net.member(member(0)).kill();
    files_in(&stored, ".part").into_iter().try_for_each(fs::remove_file).unwrap();
    fs::remove_dir_all(pair.net.data_folder(member(0))).unwrap();
    pair.net.member(member(0)).start().unwrap();
    pair.net.wait_for_status(member(0), |it| it.history_from > 1).await;
    pair.net.wait_until_all_saving().await.unwrap();
    pair.trade(20).await;

    let (net, manifest) = (&pair.net, &pair.net.plan().manifests[0]);
    net.client(member(1)).unwrap().close(manifest.head_id()).await.unwrap();
    net.wait_for_status(member(0), |it| it.condition == Condition::Settled).await;
    let last = net.ledger_client().settled_header(manifest.head_id()).await.unwrap().unwrap();
    let read =
        || async { final_state(manifest, &last, None, Some(&Archive::open_after_gaps(&stored)?)) };
    let state = wait_for(Some(net.member(member(0))), read).await.unwrap();
    let (entries, _) = state.addresses(&owner.owner, Asset::COIN, None, usize::MAX);
    assert!(entries.iter().any(|it| it.amount == 777), "{entries:?}");
}
