openapi: 3.1.0
info:
  title: Headwater wallet API
  version: "1"
  description: >-
    A firm's wallet service. docs/build/wallet.md is the manual. Amounts are decimal strings. Ignore fields
    that you do not know. An order, cancellation, look-up or list with a `headwater-head` header gets 409 in any other head.
    A wallet that hands orders to its partner names the hashes of an order's tokens, with commas, in the header `headwater-ordered-with`.
    `x-scope` is the least scope that a token needs.
  license: { name: MIT, identifier: MIT }
servers:
  - url: http://127.0.0.1:7403
security:
  - token: []

paths:
  /v1/payments:
    get:
      operationId: payments
      summary: List the ids that have ended, in the order of history
      description: The order and the cursors are the same in every wallet with these accounts, up to the ids that end after the settlement. A cursor that went past ids of an address that was listed later gets 409, with one to read again from.
      x-scope: read
      parameters:
        - { name: from, in: query, description: "An earlier `next`, or a snapshot number.", schema: { type: string } }
        - $ref: "#/components/parameters/limit"
        - { name: pending, in: query, description: "Instead, list the oldest pending ids.", schema: { type: boolean, default: false } }
        - $ref: "#/components/parameters/asset"
        - $ref: "#/components/parameters/allAssets"
        - $ref: "#/components/parameters/offers"
      responses:
        "200":
          description: One page
          content: { application/json: { schema: { $ref: "#/components/schemas/Payments" } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: pay
      summary: Pay an address in the head, once for this id
      description: Every report is a 200. After any error or timeout, send the same request again.
      x-scope: pay
      parameters: [{ $ref: "#/components/parameters/wait" }]
      requestBody:
        required: true
        content:
          application/json:
            schema: { allOf: [{ $ref: "#/components/schemas/Order" }], required: [to] }
      responses:
        "200":
          description: The payment, final unless the wait ran out
          content: { application/json: { schema: { $ref: "#/components/schemas/Payment" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/batches:
    post:
      operationId: payAll
      summary: Pay up to 10,000 orders, each once for its id
      description: One bad order refuses the whole batch. Send again those that are not final.
      x-scope: pay
      parameters: [{ $ref: "#/components/parameters/wait" }]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Batch" } } }
      responses:
        "200":
          description: One item for each order, in the same order
          content: { application/json: { schema: { $ref: "#/components/schemas/BatchReport" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/incoming:
    get:
      operationId: incoming
      summary: List the new money in an account, oldest first. Its own change is never listed.
      description: Where the account has former addresses, a cursor can get 409 or 410, with one to go on from in `resume_from`.
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/account"
        - { name: sub, in: query, description: "A sub-account's number, or `all` for the account and all its sub-accounts. A cursor belongs to one choice.", schema: { type: string } }
        - { name: from, in: query, description: "An earlier `next` or `cursor`, a snapshot number, or `now`. Without it, the head's start.", schema: { type: string } }
        - $ref: "#/components/parameters/limit"
        - { name: wait_ms, in: query, description: How long to wait if there is none yet., schema: { type: integer, minimum: 0, maximum: 60000, default: 0 } }
        - $ref: "#/components/parameters/asset"
        - $ref: "#/components/parameters/allAssets"
        - $ref: "#/components/parameters/offers"
      responses:
        "200":
          description: One page. It can be empty although `caught_up` is false.
          content: { application/json: { schema: { $ref: "#/components/schemas/IncomingPage" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/withdrawals:
    post:
      operationId: withdraw
      summary: Pay an address on the main ledger, once for this id
      description: Its `to` is a plain address, which names no head. Without it, an account pays its owner alone, and a sub-account is refused. It shares its ids with payments.
      x-scope: pay
      parameters: [{ $ref: "#/components/parameters/wait" }]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Order" } } }
      responses:
        "200":
          description: The withdrawal. It is final only once the main ledger has paid it for good.
          content: { application/json: { schema: { $ref: "#/components/schemas/Payment" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/payments/{id}:
    get:
      operationId: payment
      summary: Ask what became of a payment or withdrawal
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/created_at"
        - name: wait_ms
          in: query
          schema: { type: integer, minimum: 0, maximum: 60000, default: 0 }
      responses:
        "200":
          description: The payment
          content: { application/json: { schema: { $ref: "#/components/schemas/Payment" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/payments/{id}/cancel:
    post:
      operationId: cancel
      summary: Try to stop a payment, and learn which won
      description: An id that has no payment yet is cancelled too, and never pays. One that history which is gone may have paid is `stopped`.
      x-scope: pay
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/created_at"
        - $ref: "#/components/parameters/wait"
      responses:
        "200":
          description: The payment. It is `saved` if the cancellation came too late.
          content: { application/json: { schema: { $ref: "#/components/schemas/Payment" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/balances:
    get:
      operationId: balances
      summary: Get an address's saved balance in each of the head's assets, without what is offered or reserved
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/account"
        - { name: sub, in: query, schema: { $ref: "#/components/schemas/Sub" } }
      responses:
        "200":
          description: The balances
          content: { application/json: { schema: { $ref: "#/components/schemas/Balances" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/offers:
    get:
      operationId: offers
      summary: List the open offers and reservations that an address has made or can take
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/account"
        - $ref: "#/components/parameters/limit"
        - { name: sub, in: query, description: "A sub-account's number, or `all`.", schema: { type: string } }
        - { name: from, in: query, description: An earlier `next`., schema: { type: string } }
      responses:
        "200":
          description: One page
          content: { application/json: { schema: { $ref: "#/components/schemas/Offers" } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: offer
      summary: Set an amount aside for `to`, who can have it by paying the price
      x-scope: pay
      parameters: [{ $ref: "#/components/parameters/wait" }]
      requestBody:
        required: true
        content: { application/json: { schema: { allOf: [{ $ref: "#/components/schemas/Order" }], required: [to, price] } } }
      responses:
        "200":
          description: The order, final unless the wait ran out
          content: { application/json: { schema: { $ref: "#/components/schemas/Payment" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/offers/accept:
    post:
      operationId: accept
      summary: Pay an offer's price and get its amount, in one transfer
      x-scope: pay
      parameters: [{ $ref: "#/components/parameters/wait" }]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Decision" } } }
      responses:
        "200":
          description: The order, final unless the wait ran out
          content: { application/json: { schema: { $ref: "#/components/schemas/Payment" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/offers/decline:
    post:
      operationId: decline
      summary: Give an offer back to its maker
      x-scope: pay
      parameters: [{ $ref: "#/components/parameters/wait" }]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Decision" } } }
      responses:
        "200":
          description: The order, final unless the wait ran out
          content: { application/json: { schema: { $ref: "#/components/schemas/Payment" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/offers/retract:
    post:
      operationId: retract
      summary: Take back your own offer or reservation. It is refused while an `until` binds you.
      x-scope: pay
      parameters: [{ $ref: "#/components/parameters/wait" }]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Decision" } } }
      responses:
        "200":
          description: The order, final unless the wait ran out
          content: { application/json: { schema: { $ref: "#/components/schemas/Payment" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/reservations:
    post:
      operationId: reserve
      summary: Set an amount aside for `to`, who can capture any part of it
      x-scope: pay
      parameters: [{ $ref: "#/components/parameters/wait" }]
      requestBody:
        required: true
        content: { application/json: { schema: { allOf: [{ $ref: "#/components/schemas/Order" }], required: [to, until] } } }
      responses:
        "200":
          description: The order, final unless the wait ran out
          content: { application/json: { schema: { $ref: "#/components/schemas/Payment" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/reservations/capture:
    post:
      operationId: capture
      summary: Take all or part of a reservation. The rest goes back to its maker.
      x-scope: pay
      parameters: [{ $ref: "#/components/parameters/wait" }]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Decision" } } }
      responses:
        "200":
          description: The order, final unless the wait ran out
          content: { application/json: { schema: { $ref: "#/components/schemas/Payment" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/reservations/release:
    post:
      operationId: release
      summary: Give a reservation back to its maker
      x-scope: pay
      parameters: [{ $ref: "#/components/parameters/wait" }]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Decision" } } }
      responses:
        "200":
          description: The order, final unless the wait ran out
          content: { application/json: { schema: { $ref: "#/components/schemas/Payment" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/statement:
    get:
      operationId: statement
      summary: List an account's or a sub-account's money in and out, oldest first, with a running balance
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/account"
        - $ref: "#/components/parameters/limit"
        - { name: sub, in: query, schema: { $ref: "#/components/schemas/Sub" } }
        - { name: from, in: query, description: "An earlier `next`. Without it, the head's start. With a snapshot number, every `balance` is null.", schema: { type: string } }
        - $ref: "#/components/parameters/asset"
      responses:
        "200":
          description: One page. It can be empty although `caught_up` is false.
          content: { application/json: { schema: { $ref: "#/components/schemas/Statement" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/sub-accounts:
    get:
      operationId: subAccounts
      summary: List an account's open sub-accounts, by number
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/account"
        - $ref: "#/components/parameters/limit"
        - { name: from, in: query, description: An earlier `next`., schema: { $ref: "#/components/schemas/Sub" } }
      responses:
        "200":
          description: One page
          content: { application/json: { schema: { $ref: "#/components/schemas/SubAccounts" } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: openSubAccounts
      summary: Open up to 10,000 sub-accounts, with the numbers that you choose
      description: It is safe to repeat. A standby answers `not_ready`.
      x-scope: pay
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Opening" } } }
      responses:
        "200":
          description: One for each number, in the same order
          content: { application/json: { schema: { $ref: "#/components/schemas/SubAccounts" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/sub-accounts/{sub}:
    get:
      operationId: subAccount
      summary: Get a sub-account's address and balance
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/sub"
        - $ref: "#/components/parameters/account"
      responses:
        "200":
          description: The sub-account
          content: { application/json: { schema: { $ref: "#/components/schemas/SubAccount" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/sub-accounts/{sub}/token:
    post:
      operationId: makeToken
      summary: Make a token that reaches only this sub-account, in place of any that it had
      x-scope: pay
      parameters:
        - $ref: "#/components/parameters/sub"
        - $ref: "#/components/parameters/asOf"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/TokenRequest" } } }
      responses:
        "200":
          description: The token, which is not shown again
          content: { application/json: { schema: { $ref: "#/components/schemas/Token" } } }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: removeToken
      summary: Take a sub-account's token away
      x-scope: pay
      parameters:
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/sub"
        - $ref: "#/components/parameters/account"
      responses:
        "200":
          description: The sub-account
          content: { application/json: { schema: { $ref: "#/components/schemas/SubAccount" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/sub-account-changes:
    get:
      operationId: subAccountChanges
      summary: Only for the wallet's partner, which copies the sub-accounts and their tokens' hashes
      x-scope: pay
      parameters:
        - { name: instance, in: query, required: true, description: As in the last reply., schema: { type: string } }
        - { name: count, in: query, required: true, description: As in the last reply., schema: { $ref: "#/components/schemas/Count" } }
      responses:
        "200": { description: The next changes, content: { application/json: {} } }
        default: { $ref: "#/components/responses/Error" }
  /v1/order-tokens:
    post:
      operationId: orderTokens
      summary: Only for the wallet's partner, which asks with which tokens its pending orders are pending here
      x-scope: pay
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [orders]
              properties:
                orders: { type: object, maxProperties: 500, additionalProperties: { type: string }, description: Each id with the hash of its order. }
      responses:
        "200":
          description: For each of those orders, an alias of each good token, or else its id under `cancelled`. `others` has the ids that are pending with another order.
          content: { application/json: { schema: { type: object, required: [tokens, cancelled], properties: { tokens: { type: object, additionalProperties: { type: array } }, cancelled: { type: array }, others: { type: array } } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/status:
    get:
      operationId: status
      summary: Get the wallet's status and accounts
      x-scope: read
      parameters:
        - { name: balances, in: query, description: "If false, no member is asked for them, so they may be old or null.", schema: { type: boolean, default: true } }
      responses:
        "200":
          description: The status
          content: { application/json: { schema: { $ref: "#/components/schemas/Status" } } }
        default: { $ref: "#/components/responses/Error" }
  /metrics:
    get:
      operationId: metrics
      summary: Get the status for Prometheus
      x-scope: read
      responses:
        "200": { description: OpenMetrics text, content: { application/openmetrics-text: {} } }
        default: { $ref: "#/components/responses/Error" }
  /healthz:
    get:
      operationId: health
      summary: Check that the wallet answers
      security: []
      responses:
        "200": { description: It does, content: { text/plain: {} } }
        default: { $ref: "#/components/responses/Error" }
  /readyz:
    get:
      operationId: ready
      summary: Check that this wallet is the one that pays, has caught up, and has a member whose head is saving
      security: []
      responses:
        "200": { description: It has, content: { text/plain: {} } }
        default: { $ref: "#/components/responses/Error" }

webhooks:
  incoming:
    post:
      summary: New money, posted in order until the answer is a 2xx
      description: Signed with the headers `webhook-id`, `webhook-timestamp` and `webhook-signature`, as docs/build/wallet-incoming.md says.
      security: []
      requestBody:
        content:
          application/json:
            schema:
              oneOf: [{ $ref: "#/components/schemas/WebhookBody" }, { $ref: "#/components/schemas/WebhookBatch" }]
      responses:
        "2XX": { description: It is stored }

components:
  securitySchemes:
    token: { type: http, scheme: bearer }
  parameters:
    asOf:
      name: headwater-as-of
      in: header
      description: The status's `book_snapshot`. The change gets `conflict` if the token has changed since.
      schema: { $ref: "#/components/schemas/Count" }
    asset:
      name: asset
      in: query
      description: An asset's code or number. Without it, the coin.
      schema: { type: string }
    allAssets:
      name: all_assets
      in: query
      description: List every asset.
      schema: { type: boolean, default: false }
    offers:
      name: offers
      in: query
      description: List offers and reservations too.
      schema: { type: boolean, default: false }
    id:
      name: id
      in: path
      required: true
      schema: { $ref: "#/components/schemas/PaymentId" }
    account:
      name: account
      in: query
      description: Its name. Needed if the token can use several.
      schema: { type: string }
    sub:
      name: sub
      in: path
      required: true
      schema: { $ref: "#/components/schemas/Sub" }
    created_at:
      name: created_at
      in: query
      description: The order's. Where history is gone, and in the next head, an id whose order this wallet never had may get 410 without it.
      schema: { $ref: "#/components/schemas/Time" }
    limit:
      name: limit
      in: query
      schema: { type: integer, minimum: 1, maximum: 1000, default: 100 }
    wait:
      name: wait_ms
      in: query
      description: With no outcome by then, the status is `pending`.
      schema: { type: integer, minimum: 0, maximum: 60000, default: 10000 }
  responses:
    Error:
      description: The request failed. That never means that the payment did.
      content: { application/json: { schema: { $ref: "#/components/schemas/ErrorBody" } } }
  schemas:
    PaymentId: { type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._:-]{0,127}$" }
    Address: { type: string, pattern: "^hw1[a-z0-9]+$" }
    Amount: { type: string, pattern: "^[0-9]+$" }
    Hash: { type: string, pattern: "^[0-9a-f]{64}$" }
    Time: { type: string, format: date-time }
    Count: { type: integer, minimum: 0 }
    Sub: { type: integer, minimum: 1, maximum: 4294967295 }
    Balance: { type: [string, "null"], pattern: "^[0-9]+$" }
    Order:
      type: object
      required: [id, amount]
      additionalProperties: false
      properties:
        id: { $ref: "#/components/schemas/PaymentId", description: A token with `accounts` creates only those that start with its `id_prefix`. }
        account: { type: string, description: The paying account's name. Needed if there are several. }
        sub: { $ref: "#/components/schemas/Sub", description: "Pay from this sub-account, which must be open." }
        valid_until: { $ref: "#/components/schemas/Count", description: "The last main-ledger height at which it may be paid, up to 2,000,000 above `ledger_height`. A resend cannot change it." }
        to: { $ref: "#/components/schemas/Address" }
        amount: { $ref: "#/components/schemas/Amount" }
        reference: { type: string, maxLength: 36, description: Text for the payee of up to 36 bytes. }
        created_at:
          $ref: "#/components/schemas/Time"
          description: When the order was first made. A resend must keep it. Needed where history is gone, and in the next head.
        kind: { $ref: "#/components/schemas/Kind", description: Needed only in a batch. }
        ordered_by: { type: string, description: "Only from the partner: the link that made the customer's token which ordered this." }
        ordered_with: { type: array, items: { type: string }, description: "Only from the partner: the hashes of the file's tokens that ordered this." }
        ordered_from: { $ref: "#/components/schemas/Address", description: "Only from the partner: the address that the account has there." }
        bulk: { type: boolean, description: "Only for a withdrawal: it may share a list, and so a transfer, with others." }
        asset: { $ref: "#/components/schemas/Asset" }
        price: { $ref: "#/components/schemas/Price", description: Only for an offer. }
        until: { $ref: "#/components/schemas/Count", description: "For an offer or a reservation: the last main-ledger height at which `to` can take it, up to 2,000,000 above `ledger_height`." }
    Kind: { enum: [payment, withdrawal, offer, reservation, accept, decline, retract, capture, release] }
    Asset: { type: [string, integer], description: "Its code or number. Without it, the coin." }
    Unit:
      type: object
      required: [asset, code, decimals]
      properties:
        asset: { $ref: "#/components/schemas/Count" }
        code: { type: string }
        decimals: { $ref: "#/components/schemas/Count" }
    Sum:
      type: object
      required: [amount, asset, code, decimals]
      properties:
        amount: { $ref: "#/components/schemas/Amount" }
        asset: { $ref: "#/components/schemas/Count" }
        code: { type: string }
        decimals: { $ref: "#/components/schemas/Count" }
    Price:
      type: object
      required: [amount]
      properties:
        amount: { $ref: "#/components/schemas/Amount" }
        asset: { $ref: "#/components/schemas/Asset" }
    Offer:
      description: With no price, a reservation. Keep it whole, and send it back unchanged.
      type: object
      required: [entry, maker, taker, amount, asset, code, decimals]
      properties:
        entry: { $ref: "#/components/schemas/Hash" }
        maker: { $ref: "#/components/schemas/Address" }
        taker: { $ref: "#/components/schemas/Address" }
        amount: { $ref: "#/components/schemas/Amount" }
        asset: { $ref: "#/components/schemas/Count" }
        code: { type: string }
        decimals: { $ref: "#/components/schemas/Count" }
        price: { oneOf: [{ $ref: "#/components/schemas/Sum" }, { type: "null" }] }
        until: { type: [string, "null"], pattern: "^[0-9]+$", description: "A height. It is text, as it must come back exact." }
    Offers:
      type: object
      required: [offers, next]
      properties:
        offers: { type: array, items: { $ref: "#/components/schemas/Offer" } }
        next: { type: [string, "null"] }
    Balances:
      type: object
      required: [balances]
      properties:
        balances: { type: array, items: { $ref: "#/components/schemas/Sum" } }
    Decision:
      description: An order that ends an offer. Its account is the offer's taker, or for `retract` its maker.
      type: object
      required: [id, offer]
      properties:
        id: { $ref: "#/components/schemas/PaymentId" }
        kind: { $ref: "#/components/schemas/Kind", description: Needed only in a batch. }
        offer: { $ref: "#/components/schemas/Offer" }
        amount: { $ref: "#/components/schemas/Amount", description: Only for a capture of a part. }
        reference: { type: string, maxLength: 36 }
        valid_until: { $ref: "#/components/schemas/Count" }
        created_at: { $ref: "#/components/schemas/Time" }
    Payment:
      type: object
      description: The order's fields are missing for an unpaid id that this wallet had no order for.
      required: [head, status, final, message]
      properties:
        head: { $ref: "#/components/schemas/Hash", description: The only head that this report speaks for. }
        earlier_head: { $ref: "#/components/schemas/Hash", description: "If it ended in an earlier head: that one, to which `transfer`, `snapshot` and `payout` belong." }
        sub: { $ref: "#/components/schemas/Sub", description: If `from` is a sub-account. }
        id: { type: string, description: "Missing only in a list, for an id that this journal has only the hash of, or whose ending only its `created_at` could confirm." }
        other_payments: { type: array, items: { $ref: "#/components/schemas/Hash" }, description: "Up to 8 transfers by which another holder of the keys has paid under this id, besides its ending. If it is `stopped`, one may be your own. Look at them before you pay again." }
        status:
          description: A `stopped` id is not paid from now on, but the wallet cannot tell whether it was paid before, as history is gone.
          enum: [pending, saved, cancelled, failed, stopped]
        final: { type: boolean }
        from: { $ref: "#/components/schemas/Address", description: "The address that paid, which may be a former one." }
        to: { $ref: "#/components/schemas/Address" }
        amount: { $ref: "#/components/schemas/Amount" }
        reference: { type: string }
        withdrawal: { type: boolean }
        transfer: { $ref: "#/components/schemas/Hash", description: When saved. }
        snapshot: { $ref: "#/components/schemas/Count", description: When saved. }
        payout: { $ref: "#/components/schemas/Payout" }
        code:
          type: string
          description: >-
            When failed, `insufficient_funds`, `expired`, `offer_gone`, `other_terms`, `payee_left` or `head_settled`. When pending, `stalled` while no
            member is saving, or else the member's latest refusal, with the codes of the client API.
        message: { type: string }
        kind: { $ref: "#/components/schemas/Kind" }
        unit: { $ref: "#/components/schemas/Unit", description: Of `amount`. Left out for the coin. }
        offer: { $ref: "#/components/schemas/Offer", description: "The one that it ends, or once it is saved, has made." }
    Payments:
      type: object
      required: [payments, caught_up]
      properties:
        payments: { type: array, items: { $ref: "#/components/schemas/Payment" } }
        next: { type: string, description: The next request's `from`. Not with `pending`. }
        caught_up: { type: boolean, description: Nothing from before the request is left to list. }
    Batch:
      type: object
      required: [payments]
      properties:
        whole: { type: boolean, default: false, description: "Take no id unless the accounts cover all the new orders. A refusal is then one error, such as `insufficient_funds`." }
        rest: { type: string, enum: [open, begun, failed], description: "For a partner, with `whole`: this is what is left of a batch that it had taken. Every id is taken. All fail if what other batches leave does not cover it, or with `failed`. With `begun`, it goes before batches that have no saved order." }
        payments: { type: array, maxItems: 10000, items: { oneOf: [{ $ref: "#/components/schemas/Order" }, { $ref: "#/components/schemas/Decision" }] } }
    BatchReport:
      type: object
      required: [payments]
      properties:
        payments:
          type: array
          items: { oneOf: [{ $ref: "#/components/schemas/Payment" }, { $ref: "#/components/schemas/Refused" }] }
    Refused:
      type: object
      description: The error that this order would have got alone.
      required: [id, error]
      properties:
        id: { $ref: "#/components/schemas/PaymentId" }
        error: { $ref: "#/components/schemas/Error" }
    Incoming:
      type: object
      required: [entry, account, kind, amount, from, reference, reference_hex, transfer, snapshot, time, cursor]
      properties:
        entry: { $ref: "#/components/schemas/Hash", description: No other incoming payment has the same. }
        account: { type: string }
        sub: { $ref: "#/components/schemas/Sub", description: If it was paid to a sub-account. }
        kind:
          description: Credit only the first two. A `sweep` came from one of the account's former addresses. A `gap` is only posted, and says that history is gone from its `snapshot` up to its `cursor`.
          enum: [received, deposit, sweep, gap, offered, offer_ended]
        amount: { $ref: "#/components/schemas/Amount" }
        from: { type: array, items: { $ref: "#/components/schemas/Address" } }
        reference: { type: [string, "null"], description: Null if it is empty or is not text. }
        reference_hex: { type: string }
        transfer: { $ref: "#/components/schemas/Hash", description: The transfer or the deposit. }
        snapshot: { $ref: "#/components/schemas/Count" }
        time: { $ref: "#/components/schemas/Time" }
        cursor: { type: string, description: The `from` that goes on just after it. }
        asset: { $ref: "#/components/schemas/Count", description: "This, `code` and `decimals` are left out for the coin." }
        code: { type: string }
        decimals: { $ref: "#/components/schemas/Count" }
        offer: { $ref: "#/components/schemas/Offer", description: "For `offered` and `offer_ended`, whose `amount` is 0." }
        outcome: { enum: [accepted, declined, captured, released, retracted, lapsed] }
        returned: { $ref: "#/components/schemas/Amount", description: What of an offer that has ended went back to its maker. }
    IncomingPage:
      type: object
      required: [payments, next, caught_up]
      properties:
        payments: { type: array, items: { $ref: "#/components/schemas/Incoming" } }
        next: { type: string, description: The next request's `from`. It moves on even if nothing was found. }
        caught_up: { type: boolean }
        left_out: { type: array, items: { $ref: "#/components/schemas/Address" }, description: "Former addresses that are not in the feed, as history does not show when they were given up, or only the book calls them former." }
    Statement:
      type: object
      required: [lines, balance, next, caught_up]
      properties:
        lines: { type: array, items: { $ref: "#/components/schemas/Line" } }
        balance: { $ref: "#/components/schemas/Balance", description: After this page. }
        next: { type: string, description: The next request's `from`. }
        caught_up: { type: boolean }
        asset: { $ref: "#/components/schemas/Count", description: "This, `code` and `decimals` are left out for the coin." }
        code: { type: string }
        decimals: { $ref: "#/components/schemas/Count" }
    Line:
      type: object
      required: [kind, amount, balance, id, parties, reference, transfer, snapshot, time]
      properties:
        kind: { enum: [deposit, received, moved, paid, withdrawn, offered, returned, paid_out] }
        amount: { $ref: "#/components/schemas/Amount" }
        balance: { $ref: "#/components/schemas/Balance", description: After this line. }
        id: { type: [string, "null"], description: "The payment id, if this wallet has been told it." }
        parties: { type: array, items: { $ref: "#/components/schemas/Address" }, description: The payers or the payees. }
        reference: { type: [string, "null"] }
        transfer: { $ref: "#/components/schemas/Hash" }
        snapshot: { $ref: "#/components/schemas/Count" }
        time: { $ref: "#/components/schemas/Time" }
    Opening:
      type: object
      required: [subs]
      properties:
        account: { type: string }
        subs: { type: array, minItems: 1, maxItems: 10000, items: { $ref: "#/components/schemas/Sub" } }
    SubAccounts:
      type: object
      required: [sub_accounts]
      properties:
        sub_accounts: { type: array, items: { $ref: "#/components/schemas/SubAccount" } }
        next: { type: [integer, "null"], description: "In a list, the next request's `from`. Null on the last page." }
    SubAccount:
      type: object
      required: [account, sub, address, token_scope, id_prefix]
      properties:
        account: { type: string }
        sub: { $ref: "#/components/schemas/Sub" }
        address: { $ref: "#/components/schemas/Address", description: The one to give to payers. It names the head. }
        available: { $ref: "#/components/schemas/Balance", description: Only in the reply to a GET. Null if no member answers. }
        assets: { type: [array, "null"], items: { $ref: "#/components/schemas/Sum" }, description: "The same for its balance in each other asset." }
        token_scope: { enum: [read, pay, null] }
        id_prefix: { type: string, description: Its token creates only ids that start with this. }
    TokenRequest:
      type: object
      required: [scope]
      properties:
        account: { type: string }
        scope: { enum: [read, pay] }
    Token:
      type: object
      required: [account, sub, token, scope, id_prefix]
      properties:
        account: { type: string }
        sub: { type: integer }
        token: { type: string }
        scope: { enum: [read, pay] }
        id_prefix: { type: string }
    WebhookBatch:
      description: Every post has this form if the wallet's file says `batches = true`.
      type: object
      required: [type, events]
      properties:
        type: { enum: [batch] }
        events: { type: array, items: { $ref: "#/components/schemas/WebhookBody" } }
    WebhookBody:
      type: object
      required: [type, data]
      properties:
        type: { enum: [payment.incoming, asset.incoming, offer.made, offer.ended, account.swept, history.gone] }
        data: { $ref: "#/components/schemas/Incoming" }
    Payout:
      type: object
      description: A saved withdrawal on the main ledger.
      required: [final]
      properties:
        number: { $ref: "#/components/schemas/Count", description: The withdrawal's number. It follows `saved` within a second. }
        place: { $ref: "#/components/schemas/Count", description: "In its list, if it is in one. All of a list share its number." }
        entry: { $ref: "#/components/schemas/Hash", description: The main-ledger entry that pays it. }
        final: { type: boolean, description: It is paid in a final block. }
    Status:
      type: object
      required: [head, role, member, condition, pending, saved, cancelled, failed, conflicts, merges,
                 history_gone_until, journal_damage, accounts]
      properties:
        head: { $ref: "#/components/schemas/Hash" }
        role:
          description: A wallet is `replaced` while the head has another key or book for its accounts. Its log says what to do.
          enum: [catching_up, paying, standby, replaced]
        instance: { type: string, description: "New at every start. Of two standbys, the lower takes over." }
        journal_id: { type: string, description: "The same as `instance`. A partner of release 0.9.0 looks for it." }
        term: { $ref: "#/components/schemas/Count", description: "Rises at each take-over. Of two partners that pay, the lower gives way." }
        book: { type: [string, "null"], description: The account whose book has this wallet's ids. }
        book_snapshot: { $ref: "#/components/schemas/Count", description: How far the wallet has read its book. }
        webhook_errors: { type: object, additionalProperties: { type: string }, description: "By account: why its posts do not go on, or leave payments out." }
        webhook_places: { type: object, additionalProperties: { type: string }, description: "For the partner: how far each kind of item has been posted." }
        ledger_height: { type: [integer, "null"], description: "The main ledger's final height, for `valid_until`. Null while neither the ledger nor the firm's own member gives it." }
        member: { type: [string, "null"], description: The URL of the member in use. }
        condition: { enum: [recovering, opening, saving, stalled, halted, closing, settled, paid_out, null] }
        pending: { $ref: "#/components/schemas/Count" }
        saved: { $ref: "#/components/schemas/Count", description: This and the other counts start with the process. }
        cancelled: { $ref: "#/components/schemas/Count", description: With those that were stopped. }
        failed: { $ref: "#/components/schemas/Count" }
        waiting: { $ref: "#/components/schemas/Count", description: "Those of the pending ids that wait for their `created_at`, or for room in the head. A standby does not take over for them." }
        oldest_pending_ms: { type: [integer, "null"], description: How long ago the oldest pending id reached this wallet. }
        waits: { $ref: "#/components/schemas/Waits" }
        conflicts: { $ref: "#/components/schemas/Count", description: Times that another holder of the wallet's keys took its entries or wrote into its book or paid an id that had ended. }
        merges: { $ref: "#/components/schemas/Count" }
        history_gone_until:
          type: [string, "null"]
          format: date-time
          description: If set, a new id needs a later `created_at`.
        unread_adoptions: { type: array, items: { $ref: "#/components/schemas/Hash" }, description: "Links that adopt ids which this wallet cannot read. A thief's can be listed as `disowned`." }
        journal_damage: { type: array, items: { type: string }, description: What was wrong with the journal that the wallet started on. }
        accounts: { type: object, additionalProperties: { $ref: "#/components/schemas/Account" } }
    Waits:
      type: object
      description: From an order's arrival to its ending, for all but withdrawals that have ended since the process started.
      required: [count, sum_ms, buckets]
      properties:
        count: { $ref: "#/components/schemas/Count", description: With those that waited longer than the last bucket. }
        sum_ms: { $ref: "#/components/schemas/Count" }
        buckets: { type: array, items: { $ref: "#/components/schemas/WaitBucket" } }
    WaitBucket:
      type: object
      required: [up_to_ms, count]
      properties:
        up_to_ms: { $ref: "#/components/schemas/Count" }
        count: { $ref: "#/components/schemas/Count", description: Of the orders that waited longer than the bucket before. }
    Account:
      type: object
      required: [address, head_address, available, free_entries, queued, journal, webhook_cursor]
      properties:
        address: { $ref: "#/components/schemas/Address" }
        head_address: { $ref: "#/components/schemas/Address", description: The one to give to payers. It names the head. }
        available: { $ref: "#/components/schemas/Balance", description: "Its balance, less what pending orders take. Its sub-accounts are not counted. Null if the wallet does not know it, and no member answers." }
        assets: { type: [array, "null"], items: { $ref: "#/components/schemas/Sum" }, description: "Its saved balance in each other asset. Null if no member answers, or with `balances=false`." }
        key: { type: [string, "null"], description: The account key that the head has for it. }
        sub_accounts: { $ref: "#/components/schemas/Count", description: How many are open. }
        free_entries: { type: [integer, "null"], minimum: 0, description: Null if `available` is. }
        queued: { $ref: "#/components/schemas/Count", description: Payments that are not signed yet. }
        journal: { enum: [catching_up, current], description: It is `current` while the role is `paying`. }
        feed_lag_ms: { type: [integer, "null"], description: "The age of the last payment that its slowest reader was given, or 0 if that has caught up. Null with no reader in the last 150 s." }
        webhook_lag_ms: { type: [integer, "null"], description: "The age of the oldest payment that may be unposted. Null with no webhook, and at a standby." }
        webhook_batch_size: { type: [integer, "null"], description: The most payments that the last post could have. }
        webhook_cursor: { type: [string, "null"], description: How far its incoming payments have been posted. }
        sub_accounts_cursor: { type: [string, "null"], description: The same for its sub-accounts. }
        former_cursors: { type: object, additionalProperties: { type: string }, description: The same for each former address. }
        unlisted_formers: { type: array, items: { $ref: "#/components/schemas/Address" }, description: "Up to 64 addresses that the book calls former ones, and that neither the file nor the journal lists. A thief can write that, so they are in no feed." }
    ErrorBody:
      type: object
      required: [error]
      properties:
        error: { $ref: "#/components/schemas/Error" }
    Short:
      type: object
      description: An account or a sub-account that has too little of one asset for its part of a whole batch.
      required: [account, has, needs]
      properties:
        account: { type: string }
        sub: { $ref: "#/components/schemas/Sub" }
        unit: { $ref: "#/components/schemas/Unit", description: Left out for the coin. }
        has: { $ref: "#/components/schemas/Amount", description: What pending orders leave. }
        needs: { $ref: "#/components/schemas/Amount" }
    Error:
      type: object
      required: [code, message]
      properties:
        code:
          enum: [bad_request, unauthorized, forbidden, not_found, method_not_allowed, request_timeout,
                 conflict, insufficient_funds, pruned, too_large, rate_limited, disk_failure, busy, not_ready, stopping,
                 reply_lost]
        message: { type: string }
        index: { $ref: "#/components/schemas/Count", description: "If one order refuses a batch: its place in `payments`, from 0." }
        short: { type: array, items: { $ref: "#/components/schemas/Short" }, description: "With `insufficient_funds`: all that have too little, in the batch's order." }
        resume_from: { type: string, description: "The cursor to go on from, where the error offers one." }
        history_from: { $ref: "#/components/schemas/Count", description: "With `pruned`, for incoming payments: the first snapshot that is kept." }
        head: { $ref: "#/components/schemas/Hash", description: "With `conflict`: its own head, if the request named another." }
        history_from_ms: { $ref: "#/components/schemas/Count", description: "With `pruned`: no history that is gone is later than this." }
