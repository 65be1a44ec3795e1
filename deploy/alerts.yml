# Sample Prometheus rules for the jobs "headwater", "headwater-wallet" and "headwater-tower".
# They suit any block time. docs/operate/alerts.md says what to do about each.
groups:
  - name: headwater
    interval: 5s
    rules:
      - alert: HeadwaterDown
        expr: up{job="headwater"} == 0 or absent(up{job="headwater"})
        for: 15s
        labels: { severity: page }
        annotations:
          summary: The member does not answer. Without it the head cannot save.

      - alert: HeadwaterStalled
        expr: headwater_stall_seconds > 15 unless ignoring (condition) headwater_condition{condition=~"closing|settled|paid_out"} == 1
        labels: { severity: page }
        annotations:
          summary: Work has waited for {{ $value | humanizeDuration }}.

      - alert: HeadwaterWaitingForMember
        expr: (headwater_waiting_for * ignoring (name) group_left (name) headwater_member_name) == 1 and ignoring (member, name) headwater_stall_seconds > 15
        labels: { severity: ticket }
        annotations:
          summary: The head waits for {{ $labels.name }}.

      - alert: HeadwaterPeerUnreachable
        expr: (headwater_unreachable * ignoring (name) group_left (name) headwater_member_name) == 1 unless ignoring (member, name, condition) headwater_condition{condition=~"closing|settled|paid_out"} == 1
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: There is no link to {{ $labels.name }}.

      - alert: HeadwaterNoSlack
        expr: headwater_group_slack == 0 unless ignoring (condition) headwater_condition{condition=~"settled|paid_out"} == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Losing another node of this group can stop the head.

      - alert: HeadwaterNodeTrouble
        expr: headwater_group_trouble == 1
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: Node {{ $labels.node }} is unreachable, or would make a poor leader. Its status says why.

      - alert: HeadwaterWatchtowerOut
        expr: headwater_group_tower_out == 1 unless ignoring (condition) headwater_condition{condition=~"settled|paid_out"} == 1
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: This group's watchtower is not answering, or is not ready.

      - alert: HeadwaterAboutToClose
        expr: headwater_closes_in_blocks * headwater_ledger_block_seconds < 900 and headwater_stall_seconds > 15
        labels: { severity: page }
        annotations:
          summary: A member closes the stalled head in {{ $value | humanizeDuration }}. The status says which.

      - alert: HeadwaterCloseNeedsOrder
        expr: headwater_close_needs_order == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The member has not heard every peer since it started, so it will not close the head by itself.

      - alert: HeadwaterHalted
        expr: headwater_condition{condition="halted"} == 1 unless ignoring(condition) headwater_has_left == 1
        labels: { severity: page }
        annotations:
          summary: The member has stopped signing. Its status says why.

      - alert: HeadwaterClosing
        expr: headwater_condition{condition="closing"} == 1 unless ignoring (condition) headwater_released == 1
        labels: { severity: page }
        annotations:
          summary: The head is closing. Keep the member or its watchtower running until it settles.

      - alert: HeadwaterStayNeedsOrder
        expr: headwater_stay_needs_order == 1
        labels: { severity: page }
        annotations:
          summary: Other members want to go on with this one. Unless you order that stay within the window, the head ends.

      - alert: HeadwaterStayAtRisk
        expr: headwater_stay_orders_missing > 0 and headwater_window_blocks_left < 26
        labels: { severity: page }
        annotations:
          summary: The window is running out, and {{ $value }} of the stayers have not ordered the stay. The status says which.

      - record: headwater:starting_since:timestamp
        expr: |
          (headwater:starting_since:timestamp or timestamp(headwater_stall_seconds))
          and ignoring (condition) headwater_condition{condition=~"recovering|opening"} == 1

      # Opening waits for final blocks, so the allowance grows with the block time.
      - alert: HeadwaterNotStarted
        expr: time() - headwater:starting_since:timestamp > 90 + 30 * headwater_ledger_block_seconds
        labels: { severity: page }
        annotations:
          summary: The member has been recovering or opening for {{ $value | humanizeDuration }}.

      - alert: HeadwaterLedgerLost
        expr: headwater_ledger_lag_seconds > 5 * headwater_ledger_block_seconds or (headwater_stall_seconds unless headwater_ledger_lag_seconds)
        for: 10s
        labels: { severity: page }
        annotations:
          summary: The member has no fresh view of the main ledger, so it can neither save nor contest.

      - alert: HeadwaterOffersFail
        expr: headwater_ledger_offers_fail == 1 unless ignoring (condition) headwater_condition{condition=~"settled|paid_out"} == 1
        for: 10s
        labels: { severity: page }
        annotations:
          summary: The node reads the main ledger but cannot send to it, so it could neither close nor contest.

      - alert: HeadwaterFuelLow
        expr: headwater_needs_fuel == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The fuel key has too little for deposits and withdrawals, or to see a close through.

      - alert: HeadwaterFuelKeyShared
        expr: headwater_shares_fuel_key == 1 unless ignoring (condition) headwater_condition{condition=~"settled|paid_out"} == 1
        labels: { severity: page }
        annotations:
          summary: Another head has the same fuel key, so both count one reserve as theirs.

      - alert: HeadwaterDiskLow
        expr: headwater_disk_free_bytes / headwater_disk_size_bytes < 0.1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: Only {{ $value | humanizePercentage }} of the data disk is free.

      - alert: HeadwaterCertificateExpiring
        expr: headwater_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: { severity: ticket }
        annotations:
          summary: The certificate of {{ $labels.certificate }} has {{ $value | humanizeDuration }} left.

      - alert: HeadwaterCertificateAboutToExpire
        expr: headwater_certificate_expiry_timestamp_seconds - time() < 2 * 86400
        labels: { severity: page }
        annotations:
          summary: The certificate of {{ $labels.certificate }} has {{ $value | humanizeDuration }} left.

      - alert: HeadwaterDiskFilling
        expr: headwater_disk_full_in_days < 7
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: History fills the data disk in {{ $value | humanize }} days. The member then stops signing.

      - alert: HeadwaterHistoryIncomplete
        expr: headwater_history_missing_snapshots > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} snapshots are still being filled in. Replace no other disk meanwhile."

      - alert: HeadwaterHistoryFailing
        expr: headwater_history_troubles > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: History cannot be written, the object store fails, or a peer has forged old history. The status says which.

      - alert: HeadwaterSlowSaves
        expr: histogram_quantile(0.99, rate(headwater_save_seconds_bucket[5m])) > 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: One save in a hundred takes over {{ $value | humanizeDuration }}.

      - alert: HeadwaterSlow
        expr: avg_over_time(headwater_slow[2m]) > 0.5
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Rounds or reads keep taking longer than the members' distance explains. The status says who is slow.

      - alert: HeadwaterSlowMember
        expr: avg_over_time(headwater_slow_member[2m]) * ignoring (name) group_left (name) headwater_member_name > 0.5
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.name }} slows the head."

      - alert: HeadwaterTakesNoTransfers
        expr: headwater_refusing == 1
        labels: { severity: ticket }
        annotations:
          summary: The member takes no transfers during its amendment. Its clients must use another.

      - alert: HeadwaterRefusing
        expr: sum without (outcome) (rate(headwater_answers_total{outcome="refused"}[5m])) / sum without (outcome) (rate(headwater_answers_total[5m])) > 0.05
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value | humanizePercentage }} of answers are refusals."

  - name: headwater-wallet
    interval: 5s
    rules:
      - alert: HeadwaterWalletDown
        expr: up{job="headwater-wallet"} == 0
        for: 15s
        labels: { severity: page }
        annotations:
          summary: The wallet does not answer.

      # Partners must differ in no label but `instance`, and other wallets of one head in some.
      - alert: HeadwaterWalletNotPaying
        expr: max without (instance) (headwater_wallet_paying) == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Neither this wallet nor a partner is paying. Its status has its role, and its log the cause.

      - alert: HeadwaterWalletStuck
        expr: |
          headwater_wallet_pending > 0
          and rate(headwater_wallet_saved_total[3m]) + rate(headwater_wallet_cancelled_total[3m]) + rate(headwater_wallet_failed_total[3m]) == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} ids are pending, and none has ended for four minutes or more."

      - alert: HeadwaterWalletSlowOrders
        expr: histogram_quantile(0.99, rate(headwater_wallet_order_wait_seconds_bucket[5m])) > 5
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: One order in a hundred waits over {{ $value | humanizeDuration }}.

      - alert: HeadwaterWalletOldOrder
        expr: headwater_wallet_oldest_pending_seconds > 15 * 60
        labels: { severity: ticket }
        annotations:
          summary: An id has been pending for {{ $value | humanizeDuration }}. Its report says what it waits for.

      - alert: HeadwaterWalletOtherSpender
        expr: increase(headwater_wallet_conflicts_total[15m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: Something other than this wallet has spent from its accounts.

      - alert: HeadwaterWalletJournalDamaged
        expr: headwater_wallet_journal_damaged == 1
        labels: { severity: ticket }
        annotations:
          summary: The journal was damaged at the start. The status says whether callers must send again.

      - alert: HeadwaterWebhookFailing
        expr: rate(headwater_wallet_webhook_failures_total[3m]) > 0 and rate(headwater_wallet_webhook_posts_total[3m]) == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: The webhook takes no posts, so incoming payments are not credited.

      - alert: HeadwaterWebhookBehind
        expr: headwater_wallet_webhook_lag_seconds > 60
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: Posts for {{ $labels.account }} are {{ $value | humanizeDuration }} behind. The status has any error.

      - alert: HeadwaterFeedBehind
        expr: headwater_wallet_feed_lag_seconds > 60
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: A reader of the feed of {{ $labels.account }} is {{ $value | humanizeDuration }} behind.

  - name: headwater-tower
    interval: 5s
    rules:
      - alert: HeadwaterWatchtowerDown
        expr: up{job="headwater-tower"} == 0
        for: 15s
        labels: { severity: page }
        annotations:
          summary: The watchtower does not answer. It guards nothing, and a lone node cannot save without it.

      - alert: HeadwaterWatchtowerNotReady
        expr: headwater_tower_ready == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The watchtower could not win a dispute. Its status says why.
