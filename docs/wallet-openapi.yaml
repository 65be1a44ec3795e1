openapi: 3.1.0
info:
  title: Headwater wallet API
  version: "1"
  description: >-
    A firm's wallet service. docs/wallet.md is the manual. Amounts are decimal strings. Ignore fields
    that you do not know. An order, cancellation, look-up or list with a `headwater-head` header gets 409 in any other head.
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
      summary: List the new money in an account, oldest first for each of its addresses. Its own change is never listed.
      description: After a change of key, a cursor can get 409 or 410, with one to go on from.
      x-scope: read
      parameters:
        - { name: account, in: query, description: Needed if there are several., schema: { type: string } }
        - { name: from, in: query, description: "An earlier `next` or `cursor`, a snapshot number, or `now`. Without it, the head's start.", schema: { type: string } }
        - $ref: "#/components/parameters/limit"
        - { name: wait_ms, in: query, description: How long to wait if there is none yet., schema: { type: integer, minimum: 0, maximum: 60000, default: 0 } }
      responses:
        "200":
          description: One page. It can be empty although `caught_up` is false.
          content: { application/json: { schema: { $ref: "#/components/schemas/IncomingPage" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/withdrawals:
    post:
      operationId: withdraw
      summary: Pay an address on the main ledger, once for this id
      description: Without `to`, it pays the account's owner alone. It shares its ids with payments.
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
  /v1/status:
    get:
      operationId: status
      summary: Get the wallet's status and accounts
      x-scope: read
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
      description: Signed with the headers `webhook-id`, `webhook-timestamp` and `webhook-signature`, as docs/wallet.md says.
      security: []
      requestBody:
        content: { application/json: { schema: { $ref: "#/components/schemas/WebhookBody" } } }
      responses:
        "2XX": { description: It is stored }

components:
  securitySchemes:
    token: { type: http, scheme: bearer }
  parameters:
    id:
      name: id
      in: path
      required: true
      schema: { $ref: "#/components/schemas/PaymentId" }
    created_at:
      name: created_at
      in: query
      description: The order's. Needed only for an unknown id, where history is gone.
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
    Order:
      type: object
      required: [id, amount]
      additionalProperties: false
      properties:
        id: { $ref: "#/components/schemas/PaymentId", description: A token with `accounts` creates only those that start with its `id_prefix`. }
        account: { type: string, description: The paying account's name. Needed if there are several. }
        to: { $ref: "#/components/schemas/Address" }
        amount: { $ref: "#/components/schemas/Amount" }
        reference: { type: string, maxLength: 36, description: Text for the payee of up to 36 bytes. }
        created_at:
          $ref: "#/components/schemas/Time"
          description: When the order was first made. A resend must keep it. Needed only where history is gone.
    Payment:
      type: object
      description: The order's fields are missing for an unpaid id that this wallet had no order for.
      required: [head, status, final, message]
      properties:
        head: { $ref: "#/components/schemas/Hash", description: The only head that this report speaks for. }
        id: { type: string, description: "Missing only in a list, for an id that this journal has only the hash of." }
        status:
          description: A `stopped` id is not paid from now on, but history that is gone may have paid it.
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
            When failed, `insufficient_funds` or `head_settled`. When pending, the member's latest
            refusal, with the codes of the client API.
        message: { type: string }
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
        payments: { type: array, maxItems: 10000, items: { allOf: [{ $ref: "#/components/schemas/Order" }], required: [to] } }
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
        kind:
          description: Credit only the first two. A `sweep` may be the account's own money. A `gap` is only posted, and says that history is gone from its `snapshot` up to its `cursor`.
          enum: [received, deposit, sweep, gap]
        amount: { $ref: "#/components/schemas/Amount" }
        from: { type: array, items: { $ref: "#/components/schemas/Address" } }
        reference: { type: [string, "null"], description: Null if it is empty or is not text. }
        reference_hex: { type: string }
        transfer: { $ref: "#/components/schemas/Hash", description: The transfer or the deposit. }
        snapshot: { $ref: "#/components/schemas/Count" }
        time: { $ref: "#/components/schemas/Time" }
        cursor: { type: string, description: The `from` that goes on just after it. }
    IncomingPage:
      type: object
      required: [payments, next, caught_up]
      properties:
        payments: { type: array, items: { $ref: "#/components/schemas/Incoming" } }
        next: { type: string, description: The next request's `from`. It moves on even if nothing was found. }
        caught_up: { type: boolean }
        left_out: { type: array, items: { $ref: "#/components/schemas/Address" }, description: "Former addresses that are not in the feed, as history shows no first sweep from them." }
    WebhookBody:
      type: object
      required: [type, data]
      properties:
        type: { enum: [payment.incoming, account.swept, history.gone] }
        data: { $ref: "#/components/schemas/Incoming" }
    Payout:
      type: object
      description: A saved withdrawal on the main ledger.
      required: [final]
      properties:
        number: { $ref: "#/components/schemas/Count", description: The withdrawal's number. It follows `saved` within a second. }
        entry: { $ref: "#/components/schemas/Hash", description: The main-ledger entry that pays it. }
        final: { type: boolean, description: It is paid in a final block. }
    Status:
      type: object
      required: [head, role, member, condition, pending, saved, cancelled, failed, conflicts, merges,
                 history_gone_until, journal_damage, accounts]
      properties:
        head: { $ref: "#/components/schemas/Hash" }
        role:
          description: A wallet is `replaced` once another has taken its accounts over, or one of them was swept to a new key.
          enum: [catching_up, paying, standby, replaced]
        instance: { type: string, description: "New at every start. Of two standbys, the lower takes over." }
        member: { type: [string, "null"], description: The URL of the member in use. }
        condition: { enum: [recovering, opening, saving, stalled, halted, closing, settled, null] }
        pending: { $ref: "#/components/schemas/Count" }
        saved: { $ref: "#/components/schemas/Count", description: This and the other counts start with the process. }
        cancelled: { $ref: "#/components/schemas/Count", description: With those that were stopped. }
        failed: { $ref: "#/components/schemas/Count" }
        conflicts: { $ref: "#/components/schemas/Count", description: Times that another spender took the wallet's entries. }
        merges: { $ref: "#/components/schemas/Count" }
        history_gone_until:
          type: [string, "null"]
          format: date-time
          description: If set, a new id needs a later `created_at`.
        journal_damage: { type: array, items: { type: string }, description: What was wrong with the journal that the wallet started on. }
        accounts: { type: object, additionalProperties: { $ref: "#/components/schemas/Account" } }
    Account:
      type: object
      required: [address, head_address, available, free_entries, queued, journal, webhook_cursor]
      properties:
        address: { $ref: "#/components/schemas/Address" }
        head_address: { $ref: "#/components/schemas/Address", description: The one to give to payers. It names the head. }
        available: { $ref: "#/components/schemas/Amount", description: What is left once all that is signed is saved. }
        free_entries: { $ref: "#/components/schemas/Count" }
        queued: { $ref: "#/components/schemas/Count", description: Payments that are not signed yet. }
        journal: { enum: [catching_up, current], description: It is `current` while the role is `paying`. }
        webhook_cursor: { type: [string, "null"], description: How far its incoming payments have been posted. }
        former_cursors: { type: object, additionalProperties: { type: string }, description: The same for each former address. }
    ErrorBody:
      type: object
      required: [error]
      properties:
        error: { $ref: "#/components/schemas/Error" }
    Error:
      type: object
      required: [code, message]
      properties:
        code:
          enum: [bad_request, unauthorized, forbidden, not_found, method_not_allowed, request_timeout,
                 conflict, pruned, too_large, rate_limited, disk_failure, busy, not_ready, stopping]
        message: { type: string }
        history_from: { $ref: "#/components/schemas/Count", description: "With `pruned`, for incoming payments: the first snapshot that is kept." }
        head: { $ref: "#/components/schemas/Hash", description: "With `conflict`: its own head, if the request named another." }
        history_from_ms: { $ref: "#/components/schemas/Count", description: "With `pruned`: no history that is gone is later than this." }
