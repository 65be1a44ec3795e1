//! Coin selection.

use std::cmp::Reverse;

use headwater_api::Unspent;

pub fn total(coins: &[Unspent]) -> u128 {
    coins.iter().map(|coin| u128::from(coin.amount)).sum()
}

/// The fewest coins that cover `amount` and leave some change, or else all of them if they match
/// it exactly. Of single coins it takes the smallest, which keeps large ones whole.
pub fn select_coins(mut coins: Vec<Unspent>, amount: u128) -> Option<Vec<Unspent>> {
    coins.sort_by_key(|coin| Reverse(coin.amount));
    if let Some(single) = coins.iter().rfind(|coin| u128::from(coin.amount) > amount) {
        return Some(vec![*single]);
    }
    let mut covered = 0;
    coins.retain(|coin| {
        let is_needed = covered <= amount;
        covered += u128::from(coin.amount);
        is_needed
    });
    (covered >= amount).then_some(coins)
}

#[cfg(test)]
mod tests {
    use headwater_format::EntryId;

    use super::*;

    #[test]
    fn selection_takes_few_coins_and_leaves_change_when_it_can() {
        let coins =
            [5, 40, 1, 20].map(|amount| Unspent { id: EntryId([amount as u8; 32]), amount });
        let select = |amount| {
            let chosen = select_coins(coins.into(), amount)?;
            Some(chosen.iter().map(|coin| coin.amount).collect::<Vec<_>>())
        };
        assert_eq!(select(4), Some(vec![5]));
        assert_eq!(select(5), Some(vec![20]));
        assert_eq!(select(40), Some(vec![40, 20]));
        assert_eq!(select(66), Some(vec![40, 20, 5, 1]));
        assert_eq!(select(67), None);
    }
}
