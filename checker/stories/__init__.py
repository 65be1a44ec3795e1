"""Faults that have lost money, and that need steps in an order which random runs hardly ever meet."""

from . import exits, stays, stores, wallets

STORIES = [
    stores.a_stores_gateway_sends_its_own_page,
    exits.a_gateway_fails_behind_a_balancer,
    exits.an_amendment_lowers_the_fee,
    exits.a_firm_leaves_during_its_deposit,
    exits.disks_go_back_to_before_a_join,
    stays.a_member_is_gone_for_good,
    wallets.a_member_lists_others_money_as_a_customers,
    wallets.an_account_key_is_stolen,
    wallets.an_account_gets_a_new_address_under_faults,
]
