use headwater_format::limits::PAGE_OWNERS;
use headwater_format::*;

use crate::fixture::*;

#[test]
fn a_proof_fits_only_its_own_leaf_and_place() {
    for count in 1..=33 {
        let (leaves, count) = (leaves(count), u64::from(count));
        let root = Some(merkle::root(leaves.clone()));
        for (index, leaf) in (0..).zip(leaves.clone()) {
            let mut proof = merkle::proof(leaves.clone(), index as usize);
            for place in 0..=count {
                assert_eq!(
                    merkle::root_from_proof(leaf, place, count, &proof) == root,
                    place == index
                );
            }
            assert_ne!(merkle::root_from_proof(Hash::default(), index, count, &proof), root);
            proof.push(leaf);
            assert_eq!(merkle::root_from_proof(leaf, index, count, &proof), None);
        }
    }
}

#[test]
fn an_inner_node_does_not_pass_for_a_leaf() {
    let [a, b, c, d] = leaves(4).try_into().unwrap();
    assert_eq!(
        merkle::root_from_proof(merkle::parent(&a, &b), 0, 4, &[merkle::parent(&c, &d)]),
        None
    );
}

#[test]
fn only_a_whole_unchanged_page_belongs_to_the_owners() {
    let owner = |total: u64| OwnerTotal::new(PublicKey(hash_of("key", &total).0), total);
    let owners: Vec<_> = (1..=600).map(owner).collect();
    let root = |owners: &[OwnerTotal]| merkle::root(owners.iter().map(OwnerTotal::leaf).collect());
    let all = OtherOwners { total: 600 * 601 / 2, count: 600, root: root(&owners) };
    let page_roots: Vec<_> = owners.chunks(PAGE_OWNERS).map(root).collect();
    let changes: [fn(&mut Page); 7] = [
        |page| page.index ^= 1,
        |page| page.index = u64::MAX,
        |page| page.owners[0].total += 1,
        |page| page.owners.swap(0, 1),
        |page| page.owners.clear(),
        |page| page.owners.push(page.owners[0]),
        |page| page.proof.clear(),
    ];
    for (index, owners) in owners.chunks(PAGE_OWNERS).enumerate() {
        let proof = merkle::proof(page_roots.clone(), index);
        let page = Page { index: index as u64, owners: owners.to_vec(), proof };
        assert!(page.belongs_to(&all));
        for change in changes {
            let mut forged = page.clone();
            change(&mut forged);
            assert!(!forged.belongs_to(&all));
        }
    }
}
