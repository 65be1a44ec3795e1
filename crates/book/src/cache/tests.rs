use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use headwater_format::{Address, HeadId, PublicKey};

use super::*;
use crate::{Order, Origin};

#[derive(Default)]
struct Counted {
    rows: RefCell<BTreeMap<Vec<u8>, Vec<u8>>>,
    visits: Cell<usize>,
}

impl Rows for &Counted {
    const CHECKS_READS: bool = true;

    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.rows.borrow().get(key).cloned())
    }

    fn scan(&self, from: &[u8], mut visit: impl FnMut(&[u8], &[u8]) -> bool) -> io::Result<()> {
        let rows = self.rows.borrow();
        let rows = rows.range(from.to_vec()..).inspect(|_| self.visits.update(|it| it + 1));
        { rows }.all(|(key, value)| visit(key, value));
        Ok(())
    }

    fn write(&mut self, rows: Written, _: Durable) -> io::Result<()> {
        self.rows.borrow_mut().extend(rows.into_iter().map(|(key, value)| (key.to_vec(), value)));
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
    let ids = Vec::from_iter(numbers.map(|it| (key(it), output(it))));
    Cache::open_for(rows, &Vec::from_iter(ids.iter().map(|it| (it.0, Some(&it.1)))))
}

fn is_paid(cache: &Cache<&Counted>, number: u64) -> [bool; 2] {
    let payments = cache.payments_of(&output(number), |_| true, 2).unwrap();
    [cache.record(key(number)).unwrap().is_some(), payments.len() == 1]
}

#[test]
fn a_run_reads_only_the_rows_that_it_needs_after_a_crash_too() {
    let rows = Counted::default();
    pay(open_for(&rows, 0..0).unwrap(), 0..20_000, false);
    rows.visits.take();
    let cache = open_for(&rows, 19_900..20_100).unwrap();
    assert!((19_900..20_100).all(|it| is_paid(&cache, it) == [it < 20_000; 2]));
    assert!(rows.visits.take() < 2_000);
}

#[test]
fn an_output_that_was_never_paid_takes_no_scan() {
    let rows = Counted::default();
    pay(open_for(&rows, 0..0).unwrap(), 0..100, false);
    let cache = open_for(&rows, 0..0).unwrap();
    rows.visits.take();
    assert!((100..200).all(|it| is_paid(&cache, it) == [false; 2]));
    assert_eq!(rows.visits.take(), 0);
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
fn a_copy_has_every_row_and_none_is_made_of_rows_that_lack_one() {
    let indexed = [output_prefix(&output(7)), encode(&key(7))].concat();
    let others = [MEMORY_KEY, COMMAND_KEY].map(Vec::from);
    for lost in [encode(&(RECORD, key(7))), indexed].into_iter().chain(others) {
        let rows = Counted::default();
        pay(open_for(&rows, 0..0).unwrap(), 0..5_000, true);
        let (whole, lacking) = (Counted::default(), Counted::default());
        rows.rows.borrow_mut().insert(vec![SUMS, 1, 2], vec![3]);
        Cache::copy(&&rows, &mut &whole).unwrap();
        rows.rows.borrow_mut().remove(&vec![SUMS, 1, 2]);
        assert_eq!(whole.rows, rows.rows);
        rows.rows.borrow_mut().remove(&lost).unwrap();
        let error = Cache::copy(&&rows, &mut &lacking).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::InvalidData);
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
