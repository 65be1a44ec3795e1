use std::cell::{Cell, RefCell};

use headwater_format::{Address, HeadId, PublicKey};

use super::*;
use crate::{Order, Origin};

#[derive(Default)]
struct Counted {
    rows: RefCell<BTreeMap<Vec<u8>, Vec<u8>>>,
    visits: Cell<usize>,
}

impl Rows for &Counted {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.rows.borrow().get(key).cloned())
    }

    fn scan(&self, from: &[u8], mut visit: impl FnMut(&[u8], &[u8]) -> bool) -> io::Result<()> {
        let rows = self.rows.borrow();
        let rows = rows.range(from.to_vec()..).inspect(|_| self.visits.update(|it| it + 1));
        { rows }.all(|(key, value)| visit(key, value));
        Ok(())
    }

    fn write(&mut self, rows: BTreeMap<Vec<u8>, Vec<u8>>, _: bool) -> io::Result<()> {
        self.rows.borrow_mut().extend(rows);
        Ok(())
    }
}

fn key(number: u64) -> IdHash {
    IdHash::of(&number.to_string())
}

fn output(number: u64) -> Output {
    Output::new(number, Address::owner_only(PublicKey([3; 32])))
}

fn pay(mut cache: Cache<&Counted>, numbers: std::ops::Range<u64>, is_durable: bool) {
    for number in numbers {
        let order = Some(Order::new(output(0).address, output(number)));
        let record = Record::new(Ending::Saved(TransferId([2; 32])), Some(number), Origin::Journal);
        cache.add(key(number), Record { order, ..record }).unwrap();
    }
    cache.set_memory(&Memory::new(HeadId([1; 32]))).unwrap();
    cache.write(is_durable).unwrap();
}

fn open_for(rows: &Counted, numbers: std::ops::Range<u64>) -> io::Result<Cache<&Counted>> {
    let (keys, outputs): (Vec<_>, Vec<_>) = numbers.map(|it| (key(it), output(it))).unzip();
    Cache::open_for(rows, &keys, &outputs.iter().collect::<Vec<_>>())
}

fn is_paid(cache: &Cache<&Counted>, number: u64) -> [bool; 2] {
    let payments = cache.payments_of(&output(number), |_| true, 2).unwrap();
    [cache.record(key(number)).unwrap().is_some(), payments.len() == 1]
}

#[test]
fn a_run_costs_its_buckets_and_a_crash_costs_one_whole_check() {
    let rows = Counted::default();
    pay(open_for(&rows, 0..0).unwrap(), 0..20_000, false);
    pay(open_for(&rows, 7..8).unwrap(), 0..0, true);
    assert!(rows.visits.take() > 60_000);
    let cache = open_for(&rows, 19_900..20_100).unwrap();
    assert!((19_900..20_100).all(|it| is_paid(&cache, it) == [it < 20_000; 2]));
    assert!(rows.visits.take() < 2_000);
}

#[test]
fn what_was_imported_is_found_by_its_output() {
    let rows = Counted::default();
    pay(Cache::open(&rows).unwrap(), 0..25_000, true);
    pay(open_for(&rows, 0..0).unwrap(), 0..0, true);
    let cache = open_for(&rows, 0..25_000).unwrap();
    assert!((0..25_000).all(|it| is_paid(&cache, it) == [true; 2]));
    assert_eq!(cache.payments_of(&output(7), |it| *it != key(7), 1).unwrap(), []);
}

#[test]
fn a_lost_row_is_found_by_the_first_that_needs_it_however_much_was_written_since() {
    let indexed = [output_prefix(&output(7)), encode(&key(7))].concat();
    let others = [MEMORY_KEY, COMMAND_KEY].map(Vec::from);
    for lost in [encode(&(RECORD, key(7))), indexed].into_iter().chain(others) {
        let rows = Counted::default();
        pay(open_for(&rows, 0..0).unwrap(), 0..100, true);
        let cache = open_for(&rows, 0..0).unwrap();
        rows.rows.borrow_mut().remove(&lost).unwrap();
        pay(cache, 100..5_000, true);
        assert_eq!(open_for(&rows, 7..8).err().unwrap().kind(), io::ErrorKind::InvalidData);
    }
}

#[test]
fn a_source_that_cannot_be_decoded_is_damage_although_the_rows_add_up() {
    let rows = Counted::default();
    let mut cache = open_for(&rows, 0..1).unwrap();
    cache.put([SOURCE, &encode(&Source::Unknown(TransferId([2; 32])))].concat(), &7u8).unwrap();
    pay(cache, 0..1, true);
    for opened in [Cache::open(&rows), open_for(&rows, 0..1)] {
        assert_eq!(opened.err().map(|it| it.kind()), Some(io::ErrorKind::InvalidData));
    }
}
