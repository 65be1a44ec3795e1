openapi: 3.1.0
info:
  title: Headwater client API
  version: "1"
  description: >-
    One member's API. docs/api.md is the manual, and has the WebSocket's frames. Amounts are decimal
    strings. Ignore fields that you do not know. `x-scope` is the least scope that a token needs.
  license: { name: MIT, identifier: MIT }
servers:
  - url: http://127.0.0.1:7400
security:
  - token: []

paths:
  /v1/transfers:
    post:
      operationId: submit
      summary: Submit a transfer and wait for its outcome
      description: Every answer is a 200. Sending the same bytes again is always safe, at any member.
      x-scope: pay
      parameters:
        - name: wait_ms
          in: query
          description: With no outcome by then, the answer is `pending` or `unknown`.
          schema: { type: integer, minimum: 0, maximum: 60000, default: 10000 }
        - name: Headwater-Head
          in: header
          description: The head that the transfer was made for. A member of any other gives 409 `conflict`.
          schema: { $ref: "#/components/schemas/Bytes32" }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              oneOf:
                - $ref: "#/components/schemas/Transfer"
                - type: object
                  required: [hex]
                  additionalProperties: false
                  properties:
                    hex: { $ref: "#/components/schemas/Hex" }
          application/octet-stream: {}
      responses:
        "200":
          description: The answer
          content: { application/json: { schema: { $ref: "#/components/schemas/Answer" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/transfers/{id}:
    get:
      operationId: lookup
      summary: Ask what became of a transfer
      x-scope: read
      parameters: [{ $ref: "#/components/parameters/id" }]
      responses:
        "200":
          description: The answer
          content: { application/json: { schema: { $ref: "#/components/schemas/Answer" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/transfers/{id}/receipt:
    get:
      operationId: receipt
      summary: Get the proof that a transfer was saved
      description: A token with `accounts` gets it only for a transfer that paid, spent from or rekeyed one of them.
      x-scope: read
      parameters: [{ $ref: "#/components/parameters/id" }]
      responses:
        "200":
          description: The receipt
          content: { application/json: { schema: { $ref: "#/components/schemas/Receipt" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/barrier:
    get:
      operationId: barrier
      summary: Pass the read barrier
      x-scope: read
      responses:
        "200":
          description: A saved snapshot at or past all that the member had signed
          content: { application/json: { schema: { $ref: "#/components/schemas/Barrier" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/horizon:
    get:
      operationId: horizon
      summary: Learn up to what time the saved snapshots are all
      x-scope: read
      parameters:
        - name: until_ms
          in: query
          description: The time that the members are asked to vouch for, if it has passed. By default, the present.
          schema: { type: integer, minimum: 0 }
      responses:
        "200":
          description: What is known now. The peers are asked, so the next call may know more.
          content: { application/json: { schema: { $ref: "#/components/schemas/Horizon" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/addresses/{address}/balance:
    get:
      operationId: balance
      summary: Get the balance of an account or a sub-account
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/address"
        - $ref: "#/components/parameters/subAccounts"
        - $ref: "#/components/parameters/lastSaved"
        - $ref: "#/components/parameters/keptFrom"
        - $ref: "#/components/parameters/asset"
      responses:
        "200":
          description: The balance
          content:
            application/json:
              schema:
                oneOf: [{ $ref: "#/components/schemas/Balance" }, { $ref: "#/components/schemas/SavedBalance" }]
        default: { $ref: "#/components/responses/Error" }
  /v1/addresses/{address}/entries:
    get:
      operationId: entries
      summary: List an address's unspent entries, oldest first
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/address"
        - $ref: "#/components/parameters/pageAfter"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/asset"
      responses:
        "200":
          description: One page
          content: { application/json: { schema: { $ref: "#/components/schemas/Entries" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/addresses/{address}/sub-accounts/entries:
    get:
      operationId: subEntries
      summary: List the unspent entries of many of an account's sub-accounts
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/address"
        - { name: subs, in: query, description: "Up to 250 numbers, with commas between them.", schema: { type: string } }
        - $ref: "#/components/parameters/asset"
        - $ref: "#/components/parameters/lastSaved"
      responses:
        "200":
          description: One list for each number
          content: { application/json: { schema: { $ref: "#/components/schemas/SubEntries" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/addresses/{address}/origins:
    get:
      operationId: origins
      summary: Get the bodies of the transfers and deposits that made an address's entries
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/address"
        - { name: entries, in: query, required: true, description: "Up to 64 ids, with commas between them.", schema: { type: string } }
        - { name: before, in: query, description: "The previous page's.", schema: { type: integer, minimum: 0 } }
      responses:
        "200":
          description: One page. A body is left out if its history is gone, and a deposit's while the main ledger is away.
          content:
            application/json:
              schema:
                type: object
                required: [bodies, before]
                properties:
                  bodies: { type: array, items: { type: string, description: "A body in Borsh, as hex." } }
                  before: { type: [integer, "null"], description: Earlier snapshots have not been searched yet. }
        default: { $ref: "#/components/responses/Error" }
  /v1/addresses/{address}/offers:
    get:
      operationId: offers
      summary: List the open offers that an address has made or can take, oldest first
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/address"
        - $ref: "#/components/parameters/pageAfter"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/subAccounts"
        - { name: entries, in: query, description: "List only these: up to 100 ids, with commas between them.", schema: { type: string } }
      responses:
        "200":
          description: One page
          content: { application/json: { schema: { $ref: "#/components/schemas/OpenOffers" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/owners/{owner}/offers:
    get:
      operationId: ownerOffers
      summary: List the open offers that any of an owner's addresses has made
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/owner"
        - $ref: "#/components/parameters/pageAfter"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: One page
          content: { application/json: { schema: { $ref: "#/components/schemas/OpenOffers" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/addresses/{address}/payments:
    get:
      operationId: addressPayments
      summary: Follow the payments of an account or a sub-account
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/address"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/subAccounts"
        - $ref: "#/components/parameters/asset"
        - $ref: "#/components/parameters/allAssets"
        - $ref: "#/components/parameters/offers"
      responses:
        "200":
          description: One page
          content: { application/json: { schema: { $ref: "#/components/schemas/Payments" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/addresses/{address}/account:
    get:
      operationId: account
      summary: Get an account's record, with proof that a saved snapshot has it
      description: A sub-account has its account's record.
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/address"
      responses:
        "200":
          description: The record as of the read barrier, or the proof that there is none
          content: { application/json: { schema: { $ref: "#/components/schemas/AccountReceipt" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/addresses/{address}/links:
    get:
      operationId: links
      summary: List the links of this account's book, oldest first
      description: >-
        It fails with `pruned` if the next link is in history that is gone, and with `not_found` if
        the book does not have `after`.
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/address"
        - name: after
          in: query
          description: The id of the last link that you have. With neither this nor `from`, the book's start.
          schema: { $ref: "#/components/schemas/Bytes32" }
        - name: from
          in: query
          description: A snapshot number. The page starts with the first link in it or after it.
          schema: { $ref: "#/components/schemas/Count" }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 10000, default: 10000 } }
        - $ref: "#/components/parameters/wait"
      responses:
        "200":
          description: One page, in Borsh if that is the one type accepted
          content:
            application/json: { schema: { $ref: "#/components/schemas/Links" } }
            application/octet-stream: {}
        default: { $ref: "#/components/responses/Error" }
  /v1/owners/{owner}/balance:
    get:
      operationId: ownerBalance
      summary: Get what an owner would be paid if the head ended now
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/owner"
        - $ref: "#/components/parameters/lastSaved"
        - $ref: "#/components/parameters/keptFrom"
        - $ref: "#/components/parameters/asset"
      responses:
        "200":
          description: The total
          content:
            application/json:
              schema:
                oneOf: [{ $ref: "#/components/schemas/OwnerBalance" }, { $ref: "#/components/schemas/SavedBalance" }]
        default: { $ref: "#/components/responses/Error" }
  /v1/owners/{owner}/accounts:
    get:
      operationId: accounts
      summary: List the balances of an owner's addresses
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/owner"
        - $ref: "#/components/parameters/pageAfter"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/subAccounts"
        - $ref: "#/components/parameters/asset"
      responses:
        "200":
          description: One page
          content: { application/json: { schema: { $ref: "#/components/schemas/Accounts" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/owners/{owner}/payments:
    get:
      operationId: ownerPayments
      summary: Follow the payments of all of an owner's addresses
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/owner"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/subAccounts"
        - $ref: "#/components/parameters/asset"
        - $ref: "#/components/parameters/allAssets"
        - $ref: "#/components/parameters/offers"
      responses:
        "200":
          description: One page
          content: { application/json: { schema: { $ref: "#/components/schemas/Payments" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/owners/{owner}/page:
    get:
      operationId: fanoutPage
      summary: Get the page that pays an owner who is not a member
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/owner"
        - $ref: "#/components/parameters/asset"
      responses:
        "200":
          description: The page, if the owner is on one
          content: { application/json: { schema: { $ref: "#/components/schemas/FanoutPage" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/pages/{number}:
    get:
      operationId: fanoutPageAt
      summary: Get a page of owners who are not members, by its index
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/number"
      responses:
        "200":
          description: The page, if there are that many
          content: { application/json: { schema: { $ref: "#/components/schemas/FanoutPage" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/payments:
    get:
      operationId: payments
      summary: Follow all payments in the head
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/subAccounts"
        - $ref: "#/components/parameters/asset"
        - $ref: "#/components/parameters/allAssets"
        - $ref: "#/components/parameters/offers"
      responses:
        "200":
          description: One page
          content: { application/json: { schema: { $ref: "#/components/schemas/Payments" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/deposits/{id}:
    get:
      operationId: deposit
      summary: Follow a deposit
      description: A node that is out of touch with its group answers `not_ready` if the group may have credited it.
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/id"
      responses:
        "200":
          description: How far it has got
          content: { application/json: { schema: { $ref: "#/components/schemas/DepositProgress" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/withdrawals/{number}:
    get:
      operationId: withdrawal
      summary: Follow a withdrawal
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/number"
      responses:
        "200":
          description: How far it has got
          content: { application/json: { schema: { $ref: "#/components/schemas/WithdrawalProgress" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/snapshots:
    get:
      operationId: snapshots
      summary: List saved snapshots' certificates from a cursor
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/snapshotAfter"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/wait"
      responses:
        "200":
          description: One page
          content: { application/json: { schema: { $ref: "#/components/schemas/Snapshots" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/snapshots/latest:
    get:
      operationId: latestSnapshot
      summary: Get the newest saved snapshot, behind the read barrier
      x-scope: read
      responses:
        "200":
          description: Its certificate
          content: { application/json: { schema: { $ref: "#/components/schemas/Certificate" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/snapshots/{number}:
    get:
      operationId: snapshot
      summary: Get a saved snapshot
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/number"
      responses:
        "200":
          description: Its certificate
          content: { application/json: { schema: { $ref: "#/components/schemas/Certificate" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/snapshots/{number}/ancestors:
    get:
      operationId: ancestors
      summary: Show that a snapshot descends from an earlier one
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/number"
        - { name: to, in: query, description: The earlier snapshot. The default is 0., schema: { $ref: "#/components/schemas/Count" } }
      responses:
        "200":
          description: The way down, or its first 512 steps
          content: { application/json: { schema: { $ref: "#/components/schemas/Ancestors" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/snapshots/{number}/receipt:
    get:
      operationId: snapshotReceipt
      summary: Get proof that a snapshot is saved
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/number"
      responses:
        "200":
          description: The proof. For a snapshot that the member knows to be saved, it needs no peer.
          content: { application/json: { schema: { $ref: "#/components/schemas/SnapshotReceipt" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/history:
    get:
      operationId: history
      summary: List saved snapshots with the transfers that they applied
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/snapshotAfter"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/wait"
      responses:
        "200":
          description: One page, in Borsh if that is the one type accepted
          content:
            application/json: { schema: { $ref: "#/components/schemas/History" } }
            application/octet-stream: {}
        default: { $ref: "#/components/responses/Error" }
  /v1/rounds:
    get:
      operationId: rounds
      summary: List saved rounds in full, for archives
      description: The list has no gaps, and runs on past `limit` to a round with a certificate.
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/snapshotAfter"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/wait"
      responses:
        "200":
          description: In Borsh, a list of rounds, each with an optional certificate
          content: { application/octet-stream: {} }
        default: { $ref: "#/components/responses/Error" }
  /v1/mentions:
    get:
      operationId: mentions
      summary: List the snapshots in which a party's money may have moved
      description: Give one of `address` and `owner`.
      x-scope: read
      parameters:
        - { name: address, in: query, schema: { $ref: "#/components/schemas/Address" } }
        - { name: owner, in: query, schema: { $ref: "#/components/schemas/Bytes32" } }
        - $ref: "#/components/parameters/subAccounts"
        - { name: after, in: query, required: true, schema: { $ref: "#/components/schemas/Count" } }
        - { name: last, in: query, required: true, schema: { $ref: "#/components/schemas/Count" } }
      responses:
        "200":
          description: Those up to `next`, which is the next request's `after`
          content:
            application/json:
              schema:
                type: object
                required: [snapshots, next]
                properties:
                  snapshots: { type: array, items: { $ref: "#/components/schemas/Count" } }
                  next: { $ref: "#/components/schemas/Count" }
        default: { $ref: "#/components/responses/Error" }
  /v1/excerpts:
    get:
      operationId: excerpts
      summary: Get some saved rounds in full, with the headers that lead from each to a certificate
      x-scope: read
      parameters:
        - name: snapshots
          in: query
          required: true
          description: Up to 1,000 rising numbers, with commas between. The reply may have only the first few.
          schema: { type: string }
      responses:
        "200":
          description: As for `/v1/rounds`, but a round that was not asked for has no events or transfers
          content: { application/octet-stream: {} }
        default: { $ref: "#/components/responses/Error" }
  /v1/status:
    get:
      operationId: status
      summary: Get the member's status
      x-scope: read
      responses:
        "200":
          description: The status
          content: { application/json: { schema: { $ref: "#/components/schemas/Status" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/last-hour:
    get:
      operationId: lastHour
      summary: Get the rate and the waits that this node has noted in the last hour
      x-scope: read
      responses:
        "200":
          description: The points since then, or since the node started
          content: { application/json: { schema: { $ref: "#/components/schemas/LastHour" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/manifest:
    get:
      operationId: manifest
      summary: Get the head's first manifest, whose hash is the head's id
      x-scope: read
      responses:
        "200":
          description: The manifest
          content: { application/json: { schema: { $ref: "#/components/schemas/Manifest" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/manifest/newest:
    get:
      operationId: newestManifest
      summary: Get the head's newest manifest, which only the main ledger vouches for
      x-scope: read
      responses:
        "200":
          description: The manifest, with all before it
          content: { application/json: { schema: { $ref: "#/components/schemas/Manifest" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/exit-kit:
    get:
      operationId: exitKit
      summary: Get the file that `headwater exit` takes
      x-scope: read
      responses:
        "200":
          description: The manifest and the member's best certificate, saved or not
          content: { application/json: { schema: { $ref: "#/components/schemas/ExitKit" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/clock:
    get:
      operationId: clock
      summary: The node's time, by which to date an order
      x-scope: admin
      responses:
        "200":
          description: Unix time in milliseconds
          content:
            application/json:
              schema:
                type: object
                required: [now_ms, node]
                properties:
                  now_ms: { $ref: "#/components/schemas/Count" }
                  node: { type: string, description: Its name in its group. Empty for a lone node. }
        default: { $ref: "#/components/responses/Error" }
  /v1/head/close:
    post:
      operationId: close
      summary: Close the head on the main ledger
      x-scope: admin
      parameters:
        [{ $ref: "#/components/parameters/given" }, { $ref: "#/components/parameters/clock" }]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/CloseOrder" } } }
      responses:
        "200":
          description: The order is on the member's disk
          content: { application/json: { schema: { $ref: "#/components/schemas/Accepted" } } }
        "202":
          description: The order is in force at this node, but a restart or one lost disk may undo it, and a group's other nodes may go on with a stay
          content: { application/json: { schema: { $ref: "#/components/schemas/Accepted" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/head/stay:
    post:
      operationId: stay
      summary: Close the head, and go on in it with these members
      x-scope: admin
      parameters:
        [{ $ref: "#/components/parameters/given" }, { $ref: "#/components/parameters/clock" }]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/StayRequest" } } }
      responses:
        "200":
          description: The order is on the member's disk
          content: { application/json: { schema: { $ref: "#/components/schemas/Accepted" } } }
        "202":
          description: The order is in force, but a restart or one lost disk may undo it
          content: { application/json: { schema: { $ref: "#/components/schemas/Accepted" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/head/end:
    post:
      operationId: end
      summary: Propose to end the head with no contest window
      x-scope: admin
      parameters:
        [{ $ref: "#/components/parameters/given" }, { $ref: "#/components/parameters/clock" }]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Confirmation" } } }
      responses:
        "200":
          description: The member proposes it
          content: { application/json: { schema: { $ref: "#/components/schemas/Accepted" } } }
        "202":
          description: The order is in force, but a restart or one lost disk may undo it
          content: { application/json: { schema: { $ref: "#/components/schemas/Accepted" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/head/postpone:
    post:
      operationId: postpone
      summary: Put off this member's own close after a stall
      x-scope: admin
      parameters:
        [{ $ref: "#/components/parameters/given" }, { $ref: "#/components/parameters/clock" }]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Postponement" } } }
      responses:
        "200":
          description: It is put off
          content: { application/json: { schema: { $ref: "#/components/schemas/Accepted" } } }
        "202":
          description: The order is in force, but a restart or one lost disk may undo it
          content: { application/json: { schema: { $ref: "#/components/schemas/Accepted" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/head/approve:
    post:
      operationId: approve
      summary: Have this member propose a manifest in place of the head's
      x-scope: admin
      parameters:
        [{ $ref: "#/components/parameters/given" }, { $ref: "#/components/parameters/clock" }]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Approval" } } }
      responses:
        "200":
          description: The member proposes it
          content: { application/json: { schema: { $ref: "#/components/schemas/Accepted" } } }
        "202":
          description: The order is in force, but a restart or one lost disk may undo it
          content: { application/json: { schema: { $ref: "#/components/schemas/Accepted" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/head/take-back:
    post:
      operationId: takeBack
      summary: Take this member's approval back, unless all have agreed
      x-scope: admin
      parameters:
        [{ $ref: "#/components/parameters/given" }, { $ref: "#/components/parameters/clock" }]
      responses:
        "200":
          description: The member proposes no manifest
          content: { application/json: { schema: { $ref: "#/components/schemas/Accepted" } } }
        "202":
          description: The order is in force, but a restart or one lost disk may undo it
          content: { application/json: { schema: { $ref: "#/components/schemas/Accepted" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/group/hand-over:
    post:
      operationId: handOver
      summary: Have another node of this member's group lead
      x-scope: admin
      parameters:
        [{ $ref: "#/components/parameters/given" }, { $ref: "#/components/parameters/clock" }]
      responses:
        "200":
          description: The leader has begun to hand over
          content: { application/json: { schema: { $ref: "#/components/schemas/Accepted" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/group/retire:
    post:
      operationId: retire
      summary: Say that a node of this member's group is gone for good
      x-scope: admin
      parameters:
        [{ $ref: "#/components/parameters/given" }, { $ref: "#/components/parameters/clock" }]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Retirement" } } }
      responses:
        "200":
          description: The group will never take it back
          content: { application/json: { schema: { $ref: "#/components/schemas/Accepted" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/stream:
    get:
      operationId: stream
      summary: Open a WebSocket for transfers and saved snapshots
      description: Submitting over it needs the `pay` scope.
      x-scope: read
      parameters:
        - name: retry_after
          in: query
          description: Asks for frames that say when to send refused transfers again.
          schema: { type: boolean, default: false }
        - name: proofs
          in: query
          description: Asks for a frame before `saved` answers that proves them.
          schema: { type: boolean, default: false }
      responses:
        "101": { description: The WebSocket is open }
        default: { $ref: "#/components/responses/Error" }
  /metrics:
    get:
      operationId: metrics
      summary: Get metrics for Prometheus
      x-scope: read
      responses:
        "200":
          description: OpenMetrics text
          content: { application/openmetrics-text: { schema: { type: string } } }
        default: { $ref: "#/components/responses/Error" }
  /healthz:
    get:
      operationId: healthy
      summary: Check that the member answers
      security: []
      responses:
        "200":
          description: It does
          content: { application/json: { schema: { $ref: "#/components/schemas/Ok" } } }
        default: { $ref: "#/components/responses/Error" }
  /readyz:
    get:
      operationId: ready
      summary: Check that this member would save a transfer now
      security: []
      responses:
        "200":
          description: It is
          content: { application/json: { schema: { $ref: "#/components/schemas/Ok" } } }
        default: { $ref: "#/components/responses/Error" }

components:
  securitySchemes:
    token: { type: http, scheme: bearer }

  parameters:
    given:
      name: Headwater-Given
      in: header
      description: When the order was given, as `now_ms` from `/v1/clock`. Without it, on its arrival.
      schema: { type: integer, minimum: 0 }
    clock:
      name: Headwater-Clock
      in: header
      description: The `node` from `/v1/clock`. Any other node ignores `Headwater-Given`.
      schema: { type: string }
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
    id: { name: id, in: path, required: true, schema: { $ref: "#/components/schemas/Bytes32" } }
    owner: { name: owner, in: path, required: true, schema: { $ref: "#/components/schemas/Bytes32" } }
    address: { name: address, in: path, required: true, schema: { $ref: "#/components/schemas/Address" } }
    number: { name: number, in: path, required: true, schema: { $ref: "#/components/schemas/Count" } }
    limit: { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }
    wait:
      name: wait_ms
      in: query
      description: How long to wait if there is nothing yet.
      schema: { type: integer, minimum: 0, maximum: 60000, default: 0 }
    lastSaved:
      name: last_saved
      in: query
      description: Answers from the last snapshot that this member knows to be saved, and asks no peer.
      schema: { type: boolean, default: false }
    keptFrom:
      name: kept_from
      in: query
      description: As `last_saved`, but from the earliest snapshot at or after this one whose balances the member has kept, if there is any.
      schema: { $ref: "#/components/schemas/Count" }
    subAccounts:
      name: sub_accounts
      in: query
      description: Covers sub-accounts too. Without it, a feed also shows other parties' sub-accounts as their accounts.
      schema: { type: boolean, default: false }
    pageAfter:
      name: after
      in: query
      description: The previous page's `next`.
      schema: { type: string, pattern: "^[0-9]+$" }
    snapshotAfter:
      name: after
      in: query
      description: A snapshot number. Without it, the list starts at the newest saved snapshot.
      schema: { $ref: "#/components/schemas/Count" }
    from:
      name: from
      in: query
      description: A cursor from any member of this head, a snapshot number, or `now`. Without it, the head's start.
      schema: { type: string, pattern: "^(now|[0-9]+([.][ns]?[0-9]+)?)$" }

  responses:
    Error:
      description: The request failed. That says nothing about a transfer's outcome.
      content: { application/json: { schema: { $ref: "#/components/schemas/ErrorBody" } } }

  schemas:
    Count: { type: integer, minimum: 0 }
    Amount: { type: string, pattern: "^[0-9]+$" }
    Hex: { type: string, pattern: "^([0-9a-fA-F]{2})*$" }
    Bytes32: { description: "A hash, an id or a public key.", type: string, pattern: "^[0-9a-fA-F]{64}$" }
    Signature: { type: string, pattern: "^[0-9a-fA-F]{128}$" }
    BeatSignature:
      description: A signature, and from version 3 on the digests that stand for the other parts of its beat. See docs/format.md.
      type: string
      pattern: "^([0-9a-fA-F]{64}){2,4}$"
    Address:
      description: >-
        Bech32m, with a checksum. In a request it may name this head; one that names another is a
        `bad_request`, also if its account has moved here: only payers follow a move. Replies have plain addresses.
      type: string
      pattern: "^hw1[02-9ac-hj-np-z]+$"
    Transfer:
      type: object
      required: [body, witnesses]
      additionalProperties: false
      properties:
        body: { $ref: "#/components/schemas/Body" }
        witnesses: { type: array, items: { $ref: "#/components/schemas/Witness" } }
    Body:
      type: object
      required: [version, inputs, outputs, fee]
      additionalProperties: false
      properties:
        version: { const: 1 }
        inputs: { type: array, items: { $ref: "#/components/schemas/Bytes32" } }
        outputs: { type: array, items: { $ref: "#/components/schemas/Output" } }
        fee: { $ref: "#/components/schemas/Amount" }
        valid_from: { oneOf: [{ $ref: "#/components/schemas/Count" }, { type: "null" }] }
        valid_until: { oneOf: [{ $ref: "#/components/schemas/Count" }, { type: "null" }] }
        operation:
          description: In a head, either a `rekey` or a `link`.
          type: object
          minProperties: 1
          maxProperties: 1
          additionalProperties: false
          properties:
            rekey: { $ref: "#/components/schemas/Rekey" }
            link: { $ref: "#/components/schemas/Link" }
    Rekey:
      type: object
      required: [account]
      properties:
        account: { $ref: "#/components/schemas/Address" }
        key: { oneOf: [{ $ref: "#/components/schemas/Bytes32" }, { type: "null" }] }
        book: { oneOf: [{ $ref: "#/components/schemas/Address" }, { type: "null" }] }
    Offer:
      description: With no price, a reservation.
      type: object
      required: [taker]
      properties:
        taker: { $ref: "#/components/schemas/Address" }
        price: { oneOf: [{ $ref: "#/components/schemas/Price" }, { type: "null" }] }
        until: { oneOf: [{ $ref: "#/components/schemas/Count" }, { type: "null" }] }
    Price:
      type: object
      required: [amount]
      properties:
        asset: { $ref: "#/components/schemas/Count" }
        amount: { $ref: "#/components/schemas/Amount" }
    OpenOffer:
      type: object
      required: [entry, maker, amount, offer]
      properties:
        entry: { $ref: "#/components/schemas/Bytes32" }
        maker: { $ref: "#/components/schemas/Address" }
        amount: { $ref: "#/components/schemas/Amount" }
        offer: { $ref: "#/components/schemas/Offer" }
        asset: { $ref: "#/components/schemas/Count", description: "This, `code` and `decimals` are left out for the coin." }
        code: { type: string }
        decimals: { $ref: "#/components/schemas/Count" }
    OpenOffers:
      type: object
      required: [snapshot, offers, next]
      properties:
        snapshot: { $ref: "#/components/schemas/Count" }
        offers: { type: array, items: { $ref: "#/components/schemas/OpenOffer" } }
        returned:
          description: Once the head has settled, `offers` is empty, and this has those that went back to their makers.
          type: array
          items: { $ref: "#/components/schemas/OpenOffer" }
        returned_ms: { $ref: "#/components/schemas/Count", description: "The settlement's time, if the main ledger answers." }
        next: { type: [string, "null"] }
    HeadAsset:
      type: object
      required: [asset, code, decimals, min_deposit]
      properties:
        asset: { $ref: "#/components/schemas/Count" }
        code: { type: string }
        decimals: { $ref: "#/components/schemas/Count" }
        min_deposit: { $ref: "#/components/schemas/Amount" }
    AssetStatus:
      type: object
      required: [asset, code, decimals, exit_amount, withdrawals_in_transit, deposits_waiting]
      properties:
        asset: { $ref: "#/components/schemas/Count" }
        code: { type: string }
        decimals: { $ref: "#/components/schemas/Count" }
        exit_amount: { $ref: "#/components/schemas/Amount" }
        withdrawals_in_transit: { $ref: "#/components/schemas/Amount" }
        deposits_waiting: { $ref: "#/components/schemas/Amount" }
    AssetTotals:
      type: object
      required: [asset, member_totals, other_total, deposited, withdrawn]
      properties:
        asset: { $ref: "#/components/schemas/Count" }
        member_totals: { type: array, items: { $ref: "#/components/schemas/Amount" } }
        other_total: { $ref: "#/components/schemas/Amount" }
        deposited: { $ref: "#/components/schemas/Amount" }
        withdrawn: { $ref: "#/components/schemas/Amount" }
    Link:
      type: object
      required: [book, from]
      properties:
        book: { $ref: "#/components/schemas/Address" }
        from: { $ref: "#/components/schemas/Address" }
        note: { $ref: "#/components/schemas/Hex" }
        takes:
          description: The offer that it spends.
          type: object
          required: [entry, maker, amount, offer]
          properties:
            entry: { $ref: "#/components/schemas/Bytes32" }
            maker: { $ref: "#/components/schemas/Address" }
            amount: { $ref: "#/components/schemas/Amount" }
            asset: { $ref: "#/components/schemas/Count", description: Left out for the coin. }
            offer: { $ref: "#/components/schemas/Offer" }
    Output:
      type: object
      required: [amount, address]
      additionalProperties: false
      properties:
        amount: { $ref: "#/components/schemas/Amount" }
        address: { $ref: "#/components/schemas/Address" }
        reference: { $ref: "#/components/schemas/Hex" }
        to_main_ledger: { type: boolean }
        asset: { $ref: "#/components/schemas/Count", description: Left out for the coin. }
        offer: { $ref: "#/components/schemas/Offer" }
    Witness:
      type: object
      required: [key, signature]
      additionalProperties: false
      properties:
        key: { $ref: "#/components/schemas/Bytes32" }
        signature: { $ref: "#/components/schemas/Signature" }
    Answer:
      description: Only `saved` and `rejected` are final. After any other, the transfer may yet be saved.
      type: object
      required: [outcome, final, message]
      properties:
        id: { $ref: "#/components/schemas/Bytes32" }
        outcome: { type: string, enum: [saved, rejected, refused, pending, unknown] }
        final: { type: boolean }
        snapshot: { $ref: "#/components/schemas/Count" }
        code: { $ref: "#/components/schemas/AnswerCode" }
        can_retry: { type: boolean }
        retry_after_ms:
          description: With a refusal that will pass. Wait this long, and up to half as long again at random.
          type: integer
          minimum: 0
        spent_by: { $ref: "#/components/schemas/Bytes32" }
        message: { type: string }
    AnswerCode:
      description: Why a transfer was rejected or refused, or is unknown for good.
      type: string
      enum:
        [undecodable, wrong_version, input_count, repeated_input, output_count, zero_amount,
         amount_overflow, small_order_key, long_reference, empty_interval, not_for_head,
         not_for_main_ledger, too_many_withdrawals, unbalanced, input_spent, expired,
         input_never_made, head_settled, busy, stalled, catching_up, closing, bad_witness, too_large,
         input_missing, not_yet_valid, unpaid_list_full, too_many_entries, not_here_yet,
         malformed_rekey, malformed_link, withdrawal_to_sub_account, upgrading, other_book,
         old_memo, not_at_from, too_many_records, offer_needs_link, offer_interval, wrong_price, other_terms,
         amending, history_gone, payee_left, owner_left, malformed_offer]
    ErrorBody:
      type: object
      required: [error]
      properties:
        error: { $ref: "#/components/schemas/Error" }
    Error:
      type: object
      required: [code, message]
      properties:
        code: { $ref: "#/components/schemas/ErrorCode" }
        message: { type: string }
        waiting_for: { type: array, items: { $ref: "#/components/schemas/Count" } }
        history_from: { $ref: "#/components/schemas/Count" }
        history_from_ms: { $ref: "#/components/schemas/Count" }
        head: { $ref: "#/components/schemas/Bytes32", description: "With `conflict`: its own head, if the request named another." }
        answer: { $ref: "#/components/schemas/Answer" }
        resume_from: { type: string, description: "A `from` with which a feed can go on, if the one given cannot be used." }
    ErrorCode:
      description: Why a request failed.
      type: string
      enum:
        [bad_request, confirmation_needed, unauthorized, forbidden, not_found, not_saved,
         method_not_allowed, request_timeout, conflict, pruned, too_large, rate_limited,
         disk_failure, ledger_unreachable, busy, stalled, not_ready, not_here_yet, stopping,
         reply_lost, other]
    Barrier:
      type: object
      required: [snapshot]
      properties:
        snapshot: { $ref: "#/components/schemas/Count" }
    Horizon:
      type: object
      required: [snapshot, complete_until_ms, is_settled]
      properties:
        snapshot: { $ref: "#/components/schemas/Count" }
        complete_until_ms: { $ref: "#/components/schemas/Count" }
        words:
          description: Each member's signed word that its seals above round `sealed` will have `time_ms` or a later time. Empty if one has not said.
          type: array
          items:
            type: object
            required: [time_ms, sealed, signature]
            properties:
              time_ms: { $ref: "#/components/schemas/Count" }
              sealed: { $ref: "#/components/schemas/Count" }
              signature: { type: string }
        is_settled: { type: boolean }
    Balance:
      type: object
      required: [snapshot, address, amount, entries]
      properties:
        snapshot: { $ref: "#/components/schemas/Count" }
        address: { $ref: "#/components/schemas/Address" }
        amount: { $ref: "#/components/schemas/Amount" }
        entries: { $ref: "#/components/schemas/Count" }
        returned: { $ref: "#/components/schemas/Amount", description: "Only after the settlement: the address's open offers, which were paid out with `amount`." }
        asset: { $ref: "#/components/schemas/Count", description: "This, `code` and `decimals` are left out for the coin." }
        code: { type: string }
        decimals: { $ref: "#/components/schemas/Count" }
    SavedBalance:
      type: object
      required: [snapshot, amount, may_be_outdated]
      properties:
        snapshot: { $ref: "#/components/schemas/Count" }
        amount: { $ref: "#/components/schemas/Amount" }
        may_be_outdated: { const: true }
        asset: { $ref: "#/components/schemas/Count", description: "This, `code` and `decimals` are left out for the coin." }
        code: { type: string }
        decimals: { $ref: "#/components/schemas/Count" }
    OwnerBalance:
      type: object
      required: [snapshot, owner, amount]
      properties:
        snapshot: { $ref: "#/components/schemas/Count" }
        owner: { $ref: "#/components/schemas/Bytes32" }
        amount: { $ref: "#/components/schemas/Amount" }
        asset: { $ref: "#/components/schemas/Count", description: "This, `code` and `decimals` are left out for the coin." }
        code: { type: string }
        decimals: { $ref: "#/components/schemas/Count" }
    Entry:
      type: object
      required: [amount, address]
      properties:
        amount: { $ref: "#/components/schemas/Amount" }
        address: { $ref: "#/components/schemas/Address" }
        asset: { $ref: "#/components/schemas/Count", description: Left out for the coin. }
    Unspent:
      type: object
      required: [id, amount]
      properties:
        id: { $ref: "#/components/schemas/Bytes32" }
        amount: { $ref: "#/components/schemas/Amount" }
    Entries:
      type: object
      required: [snapshot, entries, next]
      properties:
        snapshot: { $ref: "#/components/schemas/Count" }
        entries: { type: array, items: { $ref: "#/components/schemas/Unspent" } }
        next: { type: [string, "null"] }
    SubEntries:
      type: object
      required: [snapshot, lists]
      properties:
        snapshot: { $ref: "#/components/schemas/Count" }
        lists:
          description: A sub-account with more than 16 entries has null.
          type: array
          items: { type: [array, "null"], items: { $ref: "#/components/schemas/Unspent" } }
    Accounts:
      type: object
      required: [snapshot, accounts, next]
      properties:
        snapshot: { $ref: "#/components/schemas/Count" }
        accounts: { type: array, items: { $ref: "#/components/schemas/Entry" } }
        next: { type: [string, "null"] }
    FanoutPage:
      type: object
      required: [snapshot, page]
      properties:
        snapshot: { $ref: "#/components/schemas/Count" }
        page: { oneOf: [{ $ref: "#/components/schemas/Page" }, { type: "null" }] }
    Page:
      type: object
      required: [index, owners, proof]
      properties:
        index: { $ref: "#/components/schemas/Count" }
        owners: { type: array, items: { $ref: "#/components/schemas/OwnerTotal" } }
        proof: { type: array, items: { $ref: "#/components/schemas/Bytes32" } }
    OwnerTotal:
      type: object
      required: [owner, total]
      properties:
        owner: { $ref: "#/components/schemas/Bytes32" }
        total: { $ref: "#/components/schemas/Amount" }
        asset: { $ref: "#/components/schemas/Count", description: Left out for the coin. }
    Payments:
      type: object
      required: [payments, next, caught_up]
      properties:
        payments: { type: array, items: { $ref: "#/components/schemas/Payment" } }
        next: { type: string }
        caught_up: { type: boolean }
    Payment:
      description: The optional fields depend on `kind`, as docs/api.md lists.
      type: object
      required: [cursor, snapshot, time_ms, id, address, amount, kind]
      properties:
        cursor: { type: string }
        snapshot: { $ref: "#/components/schemas/Count" }
        time_ms: { $ref: "#/components/schemas/Count" }
        id: { $ref: "#/components/schemas/Bytes32" }
        address: { $ref: "#/components/schemas/Address" }
        amount: { $ref: "#/components/schemas/Amount" }
        kind: { type: string, enum: [deposit, received, change, spent, withdrawal, offered, offer_ended, returned] }
        number: { $ref: "#/components/schemas/Count" }
        place: { $ref: "#/components/schemas/Count", description: "A withdrawal's place in its list, if it is in one." }
        entry: { $ref: "#/components/schemas/Bytes32" }
        reference: { $ref: "#/components/schemas/Hex" }
        from: { type: array, items: { $ref: "#/components/schemas/Address" } }
        inputs: { type: array, items: { $ref: "#/components/schemas/Bytes32" } }
        outputs: { type: array, items: { $ref: "#/components/schemas/Output" } }
        asset: { $ref: "#/components/schemas/Count", description: "This, `code` and `decimals` are left out for the coin." }
        code: { type: string }
        decimals: { $ref: "#/components/schemas/Count" }
        offer: { $ref: "#/components/schemas/Offer" }
        offer_entry: { $ref: "#/components/schemas/Bytes32" }
        maker: { $ref: "#/components/schemas/Address" }
        by: { $ref: "#/components/schemas/Address" }
        returned: { $ref: "#/components/schemas/Amount" }
    DepositProgress:
      type: object
      required: [id, stage, final, deadline]
      properties:
        id: { $ref: "#/components/schemas/Bytes32" }
        stage: { type: string, enum: [not_on_ledger, locked, absorbed, credited, refunded] }
        final: { type: boolean }
        deadline: { oneOf: [{ $ref: "#/components/schemas/Count" }, { type: "null" }] }
    WithdrawalProgress:
      type: object
      required: [number, entry, paid, final]
      properties:
        number: { $ref: "#/components/schemas/Count" }
        entry: { $ref: "#/components/schemas/Bytes32" }
        paid: { type: boolean }
        final: { type: boolean }
    Snapshots:
      type: object
      required: [certificates, next]
      properties:
        certificates: { type: array, items: { $ref: "#/components/schemas/Certificate" } }
        next: { $ref: "#/components/schemas/Count" }
    History:
      type: object
      required: [rounds, next]
      properties:
        rounds: { type: array, items: { $ref: "#/components/schemas/SavedRound" } }
        next: { $ref: "#/components/schemas/Count" }
    SavedRound:
      type: object
      required: [header, certificate, transfers]
      properties:
        header: { $ref: "#/components/schemas/Header" }
        certificate: { oneOf: [{ $ref: "#/components/schemas/Certificate" }, { type: "null" }] }
        transfers: { type: array, items: { $ref: "#/components/schemas/Bytes32" } }
    Certificate:
      type: object
      required: [header, signatures, unpaid]
      properties:
        header: { $ref: "#/components/schemas/Header" }
        signatures: { type: array, items: { $ref: "#/components/schemas/BeatSignature" } }
        unpaid: { type: array, items: { $ref: "#/components/schemas/Entry" } }
    Header:
      type: object
      required:
        [version, head, number, previous, inputs, transfer_count, transfers_root, ledger_height,
         time_ms, member_totals, other_owners, deposits, withdrawals, checkpoint, last]
      properties:
        version: { type: integer, enum: [1, 2, 3] }
        manifest: { $ref: "#/components/schemas/Bytes32", description: Not in version 1. }
        record: { $ref: "#/components/schemas/Bytes32", description: Not in version 1. }
        accounts: { $ref: "#/components/schemas/Bytes32", description: "From version 3 on, the root of the accounts' records." }
        time_fall:
          description: Only if the head's time fell before version 3.
          type: object
          required: [number, peak_ms]
          properties:
            number: { $ref: "#/components/schemas/Count" }
            peak_ms: { $ref: "#/components/schemas/Count" }
        head: { $ref: "#/components/schemas/Bytes32" }
        number: { $ref: "#/components/schemas/Count" }
        previous: { $ref: "#/components/schemas/Bytes32" }
        inputs: { $ref: "#/components/schemas/Bytes32" }
        transfer_count: { $ref: "#/components/schemas/Count" }
        transfers_root: { $ref: "#/components/schemas/Bytes32" }
        ledger_height: { $ref: "#/components/schemas/Count" }
        time_ms: { $ref: "#/components/schemas/Count" }
        member_totals: { type: array, items: { $ref: "#/components/schemas/Amount" } }
        other_owners: { $ref: "#/components/schemas/OtherOwners" }
        deposits: { $ref: "#/components/schemas/Deposits" }
        withdrawals: { $ref: "#/components/schemas/Withdrawals" }
        checkpoint: { $ref: "#/components/schemas/Checkpoint" }
        last: { type: boolean }
        assets: { type: array, items: { $ref: "#/components/schemas/AssetTotals" }, description: All but the coin. }
        edition: { $ref: "#/components/schemas/Count", description: That of its manifest. }
        changing: { type: object, description: How far an amendment has come. }
        landmarks: { type: array, items: { $ref: "#/components/schemas/Bytes32" } }
    OtherOwners:
      type: object
      required: [total, count, root]
      properties:
        total: { $ref: "#/components/schemas/Amount" }
        count: { $ref: "#/components/schemas/Count" }
        root: { $ref: "#/components/schemas/Bytes32" }
    Deposits:
      type: object
      required: [count, total, approved]
      properties:
        count: { $ref: "#/components/schemas/Count" }
        total: { $ref: "#/components/schemas/Amount" }
        approved: { $ref: "#/components/schemas/Bytes32" }
    Withdrawals:
      type: object
      required: [count, total, first_unpaid, unpaid]
      properties:
        count: { $ref: "#/components/schemas/Count" }
        total: { $ref: "#/components/schemas/Amount" }
        first_unpaid: { $ref: "#/components/schemas/Count" }
        unpaid: { $ref: "#/components/schemas/Bytes32" }
    Checkpoint:
      type: object
      required: [number, digest]
      properties:
        number: { $ref: "#/components/schemas/Count" }
        digest: { $ref: "#/components/schemas/Bytes32" }
    Receipt:
      type: object
      required: [id, index, proof, links, certificate, holds]
      properties:
        id: { $ref: "#/components/schemas/Bytes32" }
        transfer: { $ref: "#/components/schemas/Body" }
        index: { $ref: "#/components/schemas/Count" }
        salt: { $ref: "#/components/schemas/Bytes32" }
        proof: { type: array, items: { $ref: "#/components/schemas/Bytes32" } }
        links: { type: array, items: { $ref: "#/components/schemas/HeaderLink" } }
        certificate: { $ref: "#/components/schemas/SignedHeader" }
        descent: { $ref: "#/components/schemas/Descent" }
        later: { type: array, items: { $ref: "#/components/schemas/HeaderLink" } }
        holds: { type: array, items: { $ref: "#/components/schemas/Hold" } }
    Descent:
      description: Ties a header from before a firm joined or replaced its keys to one that the present members signed.
      type: object
      required: [certificate, ancestors]
      properties:
        certificate: { $ref: "#/components/schemas/SignedHeader" }
        ancestors: { type: array, items: { $ref: "#/components/schemas/Ancestor" } }
    Ancestor:
      type: object
      required: [previous, landmarks, rest]
      properties:
        previous: { $ref: "#/components/schemas/Bytes32" }
        landmarks: { type: array, items: { $ref: "#/components/schemas/Bytes32" } }
        rest: { $ref: "#/components/schemas/Bytes32" }
    Ancestors:
      type: array
      items: { oneOf: [{ $ref: "#/components/schemas/Ancestor" }, { $ref: "#/components/schemas/Header" }] }
    SignedHeader:
      type: object
      required: [header, signatures]
      properties:
        header: { $ref: "#/components/schemas/HeaderLink" }
        signatures: { type: array, items: { $ref: "#/components/schemas/BeatSignature" } }
    AccountReceipt:
      description: The fields after `account` are as in a receipt.
      type: object
      required: [account, links, certificate, holds]
      properties:
        account: { $ref: "#/components/schemas/AccountProof" }
        links: { type: array, items: { $ref: "#/components/schemas/HeaderLink" } }
        certificate: { $ref: "#/components/schemas/SignedHeader" }
        descent: { $ref: "#/components/schemas/Descent" }
        later: { type: array, items: { $ref: "#/components/schemas/HeaderLink" } }
        holds: { type: array, items: { $ref: "#/components/schemas/Hold" } }
    SnapshotReceipt:
      description: The fields are as in a receipt.
      type: object
      required: [links, certificate, holds]
      properties:
        links: { type: array, items: { $ref: "#/components/schemas/HeaderLink" } }
        certificate: { $ref: "#/components/schemas/SignedHeader" }
        descent: { $ref: "#/components/schemas/Descent" }
        later: { type: array, items: { $ref: "#/components/schemas/HeaderLink" } }
        holds: { type: array, items: { $ref: "#/components/schemas/Hold" } }
    AccountProof:
      type: object
      required: [record, forks, salt]
      properties:
        record: { oneOf: [{ $ref: "#/components/schemas/Account" }, { type: "null" }] }
        leaf:
          type: object
          required: [index, salt, proof]
          properties:
            index: { $ref: "#/components/schemas/Count" }
            salt: { $ref: "#/components/schemas/Bytes32" }
            proof: { type: array, items: { $ref: "#/components/schemas/Bytes32" } }
        forks:
          type: array
          items:
            type: object
            required: [salt, sibling]
            properties:
              salt: { $ref: "#/components/schemas/Bytes32" }
              sibling: { $ref: "#/components/schemas/Bytes32" }
        salt: { $ref: "#/components/schemas/Bytes32" }
    Account:
      type: object
      required: [key, rekeys, book, last]
      properties:
        key: { oneOf: [{ $ref: "#/components/schemas/Bytes32" }, { type: "null" }] }
        rekeys: { $ref: "#/components/schemas/Count" }
        book: { oneOf: [{ $ref: "#/components/schemas/Address" }, { type: "null" }] }
        last: { $ref: "#/components/schemas/Bytes32" }
    Links:
      type: object
      required: [links, caught_up]
      properties:
        links: { type: array, items: { $ref: "#/components/schemas/SavedLink" } }
        caught_up: { type: boolean }
    SavedLink:
      type: object
      required: [snapshot, time_ms, first_withdrawal, body]
      properties:
        snapshot: { $ref: "#/components/schemas/Count" }
        time_ms: { $ref: "#/components/schemas/Count" }
        first_withdrawal: { oneOf: [{ $ref: "#/components/schemas/Count" }, { type: "null" }] }
        body: { $ref: "#/components/schemas/Body" }
    HeaderLink:
      description: A version 1 header, a later header's public part, or its summary's digest.
      oneOf:
        - { $ref: "#/components/schemas/Header" }
        - { $ref: "#/components/schemas/PublicHeader" }
        - { $ref: "#/components/schemas/Bytes32" }
    PublicHeader:
      type: object
      required:
        [head, number, previous, manifest, time_ms, transfer_count, transfers_root, totals_root,
         hidden]
      properties:
        head: { $ref: "#/components/schemas/Bytes32" }
        number: { $ref: "#/components/schemas/Count" }
        previous: { $ref: "#/components/schemas/Bytes32" }
        manifest: { $ref: "#/components/schemas/Bytes32" }
        time_ms: { $ref: "#/components/schemas/Count" }
        transfer_count: { $ref: "#/components/schemas/Count" }
        transfers_root: { $ref: "#/components/schemas/Bytes32" }
        totals_root: { $ref: "#/components/schemas/Bytes32" }
        hidden: { $ref: "#/components/schemas/Bytes32" }
        accounts: { $ref: "#/components/schemas/Bytes32" }
        changing: { type: boolean }
        landmarks: { $ref: "#/components/schemas/Bytes32" }
    Hold:
      type: object
      required: [number, signature]
      properties:
        number: { $ref: "#/components/schemas/Count" }
        header: { $ref: "#/components/schemas/Bytes32" }
        signature: { $ref: "#/components/schemas/BeatSignature" }
    ExitKit:
      type: object
      required: [manifest, certificate]
      properties:
        manifest: { $ref: "#/components/schemas/Manifest" }
        certificate: { $ref: "#/components/schemas/Certificate" }
    Manifest:
      type: object
      required: [version, ledger, nonce, terms, members]
      properties:
        version: { $ref: "#/components/schemas/Count" }
        ledger: { $ref: "#/components/schemas/Bytes32" }
        nonce: { $ref: "#/components/schemas/Bytes32" }
        terms: { $ref: "#/components/schemas/Terms" }
        members: { type: array, items: { $ref: "#/components/schemas/MemberCard" } }
        assets: { type: array, items: { $ref: "#/components/schemas/HeadAsset" }, description: All but the coin. }
        amends:
          description: The head, the hash of the manifest before, this one's edition, and the first members' funds keys.
          type: object
        earlier: { type: array, items: { $ref: "#/components/schemas/Manifest" } }
    Approval:
      type: object
      required: [manifest]
      properties:
        manifest: { $ref: "#/components/schemas/Manifest" }
        most_owned:
          description: For a member that leaves, by asset number. An asset that is not listed has the limit 0.
          additionalProperties: { $ref: "#/components/schemas/Amount" }
        despite:
          description: For a member that leaves, what would otherwise have its approval refused.
          type: array
          items: { enum: [pending, unseen_deposits] }
    Terms:
      type: object
      required:
        [window_blocks, dispute_fee, stall_limit_blocks, min_deposit, max_entries,
         checkpoint_transfers]
      properties:
        window_blocks: { $ref: "#/components/schemas/Count" }
        dispute_fee: { $ref: "#/components/schemas/Amount" }
        stall_limit_blocks: { $ref: "#/components/schemas/Count" }
        min_deposit: { $ref: "#/components/schemas/Amount" }
        max_entries: { $ref: "#/components/schemas/Count" }
        checkpoint_transfers: { $ref: "#/components/schemas/Count" }
    MemberCard:
      type: object
      required: [keys, proofs]
      properties:
        keys: { $ref: "#/components/schemas/MemberKeys" }
        proofs: { type: array, items: { $ref: "#/components/schemas/Signature" } }
    MemberKeys:
      type: object
      required: [head, fuel, funds]
      properties:
        head: { $ref: "#/components/schemas/Bytes32" }
        fuel: { $ref: "#/components/schemas/Bytes32" }
        funds: { $ref: "#/components/schemas/Bytes32" }
    Debt:
      type: object
      required: [member, what]
      properties:
        member: { $ref: "#/components/schemas/Count" }
        what:
          type: string
          enum: [greeting, seal, one_seal, signature, hold, final_height, seal_time, tail_seal, deposit_proposal, checkpoint_proposal, pong]
    Status:
      type: object
      required:
        [head, member, members, condition, halted, obstacle, waiting_for, owed, peer_reports,
         unreachable, stall_ms,
         signed, certified, saved, history_from, snapshot_height, ledger, entries,
         open_transfers, exit_amount, fanout_pages, withdrawals_in_transit, proposes_end,
         closed_by, group, version, recent, disk, history, is_limited, is_leaderless, summary]
      properties:
        head: { $ref: "#/components/schemas/Bytes32" }
        member: { $ref: "#/components/schemas/Count" }
        members: { $ref: "#/components/schemas/Count" }
        condition: { type: string, enum: [recovering, opening, saving, stalled, halted, closing, settled, paid_out] }
        halted: { type: [string, "null"] }
        obstacle: { type: [string, "null"] }
        waiting_for: { type: array, items: { $ref: "#/components/schemas/Count" } }
        owed: { type: array, items: { $ref: "#/components/schemas/Debt" } }
        peer_reports:
          type: array
          items:
            type: object
            required: [member, can_vote, owed, closes_in_blocks]
            properties:
              member: { $ref: "#/components/schemas/Count" }
              can_vote: { type: boolean }
              owed: { type: array, items: { $ref: "#/components/schemas/Debt" } }
              closes_in_blocks: { oneOf: [{ $ref: "#/components/schemas/Count" }, { type: "null" }] }
        unreachable: { type: array, items: { $ref: "#/components/schemas/Count" } }
        lateness:
          description: The members that were the last to sign some round in the last 5 to 10 s, the costliest first. Empty with under 20 rounds.
          type: array
          items:
            type: object
            additionalProperties: false
            required: [member, last_percent, by_us]
            properties:
              member: { $ref: "#/components/schemas/Count" }
              last_percent: { $ref: "#/components/schemas/Count" }
              by_us: { $ref: "#/components/schemas/Count", description: "How long after all other signatures its own came in those rounds, on average." }
        slowness:
          description: Set while rounds or reads keep taking longer than the members' distance explains.
          type: [object, "null"]
          required: [members, delay_us, first_ago_us, last_ago_us]
          properties:
            members: { type: array, items: { $ref: "#/components/schemas/Count" }, description: Those that cause it. Empty if none stands out. }
            delay_us: { $ref: "#/components/schemas/Count", description: "How long the slow rounds and answers have taken, on average." }
            first_ago_us: { $ref: "#/components/schemas/Count", description: Since the first of them began. }
            last_ago_us: { $ref: "#/components/schemas/Count", description: Since the last of them ended. }
        round_us:
          description: From this member's seal until the round is saved, on average over the last 5 to 10 s.
          oneOf: [{ $ref: "#/components/schemas/Count" }, { type: "null" }]
        spells:
          description: The last 20 times in the last hour when the head was slow or stalled, the newest first.
          type: array
          items: { $ref: "#/components/schemas/Spell" }
        awaited_release: { type: [string, "null"], description: "A later release that other nodes say they have staged, and that this one lacks." }
        stall_ms: { $ref: "#/components/schemas/Count" }
        signed: { $ref: "#/components/schemas/Count" }
        certified: { oneOf: [{ $ref: "#/components/schemas/Count" }, { type: "null" }] }
        saved: { $ref: "#/components/schemas/Count" }
        history_from: { $ref: "#/components/schemas/Count" }
        snapshot_height: { $ref: "#/components/schemas/Count" }
        ledger: { oneOf: [{ $ref: "#/components/schemas/LedgerStatus" }, { type: "null" }] }
        entries: { $ref: "#/components/schemas/Count" }
        lanes:
          description: How much of the head's room each member's lane takes. Empty until the state is loaded.
          type: array
          items:
            type: object
            additionalProperties: false
            required: [member, entries, withdrawals, can_add_entry, can_withdraw, records_left]
            properties:
              member: { $ref: "#/components/schemas/Count" }
              entries: { $ref: "#/components/schemas/Count" }
              withdrawals: { $ref: "#/components/schemas/Count" }
              can_add_entry: { type: boolean }
              can_withdraw: { type: boolean }
              records_left: { $ref: "#/components/schemas/Count" }
        open_transfers: { $ref: "#/components/schemas/Count" }
        exit_amount: { $ref: "#/components/schemas/Amount", description: "Not known, and 0, while `exit_snapshot` is null." }
        exit_snapshot:
          description: The snapshot that `exit_amount` goes by. For a firm that has left, its last as a member.
          oneOf: [{ $ref: "#/components/schemas/Count" }, { type: "null" }]
        membership:
          description: Whether this node's firm is one of the head's members now.
          enum: [joining, member, left]
        fanout_pages: { $ref: "#/components/schemas/Count" }
        withdrawals_in_transit: { $ref: "#/components/schemas/Amount" }
        proposes_end: { type: boolean }
        peers_proposing_end: { type: array, items: { $ref: "#/components/schemas/Count" } }
        fuel_address: { type: [string, "null"], description: "Where to pay this member's fuel key, on the main ledger." }
        edition:
          description: That of the manifest by which this status numbers the members. The first is 0.
          $ref: "#/components/schemas/Count"
        release: { type: string, description: "The node's version and that of its peer protocol, such as `0.8.0+5`." }
        upgrade:
          description: The release that is staged at this node, the members that it waits for, and why this member is among them.
          type: [object, "null"]
          properties:
            release: { type: string }
            waiting_for: { type: array, items: { $ref: "#/components/schemas/Count" } }
            obstacle: { type: [string, "null"] }
        stay:
          description: Set once a member has ordered a stay, as far as this node has heard, or the main ledger has one.
          type: [object, "null"]
          required: [lists, signed_by, obstacle, height]
          properties:
            lists:
              type: array
              items:
                type: object
                required: [stayers, ordered_by]
                properties:
                  stayers: { type: array, items: { $ref: "#/components/schemas/Count" } }
                  ordered_by: { type: array, items: { $ref: "#/components/schemas/Count" } }
            signed_by: { type: array, items: { $ref: "#/components/schemas/Count" } }
            obstacle: { type: [string, "null"] }
            height: { description: "The block that has the stay, final or not.", type: [integer, "null"] }
        life:
          description: Null until a stay has begun another.
          type: [object, "null"]
          required: [stays, id, first_snapshot, paid_out]
          properties:
            stays: { $ref: "#/components/schemas/Count" }
            id: { $ref: "#/components/schemas/Bytes32" }
            first_snapshot: { $ref: "#/components/schemas/Count" }
            paid_out: { type: array, items: { $ref: "#/components/schemas/Bytes32" } }
        amendment:
          type: [object, "null"]
          required: [manifest, step, waiting_for, obstacle, refuses_transfers]
          properties:
            manifest: { $ref: "#/components/schemas/Bytes32" }
            step: { enum: [approving, agreed, announcing, turning, retiring] }
            waiting_for: { type: array, items: { $ref: "#/components/schemas/Count" } }
            obstacle: { type: [string, "null"] }
            refuses_transfers: { type: boolean, description: "This member takes no transfer for now, so use another." }
        close_held_by:
          description: Why this member would start no close by itself just now.
          enum: [replaced, unvouched, loading, postponed, null]
        unheard:
          description: >-
            Set while a snapshot may have been saved that this node lacks, in a close too. It names
            those that the node has not heard since it started.
          type: [object, "null"]
          required: [peers, watchtower]
          properties:
            peers: { type: array, items: { $ref: "#/components/schemas/Count" } }
            watchtower: { type: boolean }
        has_no_snapshot: { description: "It knows no more than the main ledger does, so its amounts may be far out of date.", type: boolean }
        is_tower_out: { description: "It has a watchtower, which is not answering or is not ready.", type: boolean }
        close_waits_for_ledger:
          type: boolean
          description: A stall has reached the limit, but this member does not get through to the main ledger.
        closed_by:
          description: The members that say that they decided to close the head.
          type: array
          items:
            type: object
            required: [member, why]
            properties:
              member: { $ref: "#/components/schemas/Count" }
              why: { enum: [operator, stalled, finality_broken, rival, agreed] }
        group: { oneOf: [{ $ref: "#/components/schemas/GroupStatus" }, { type: "null" }] }
        version: { type: string }
        recent: { $ref: "#/components/schemas/Recent" }
        names: { type: array, items: { type: [string, "null"] } }
        link_bytes_sent: { $ref: "#/components/schemas/Count" }
        stages:
          description: How long rounds have spent in each stage at this node, since its process started.
          type: array
          items:
            type: object
            required: [stage, rounds, total_us]
            properties:
              stage: { type: string }
              rounds: { $ref: "#/components/schemas/Count" }
              total_us: { $ref: "#/components/schemas/Count" }
        disk: { oneOf: [{ $ref: "#/components/schemas/DiskSpace" }, { type: "null" }] }
        history: { $ref: "#/components/schemas/HistoryStatus" }
        shares_fuel_key:
          description: Another head that has not settled has this member's fuel key.
          type: boolean
        is_limited:
          description: The token has `accounts`, so the firm's and the head's figures are zeroed.
          type: boolean
        is_leaderless:
          description: The member is a group, and this node knows of no leader.
          type: boolean
        summary:
          description: The status in words, as its page shows it. The wording may change.
          type: object
          required: [tone, headline, sentences, countdown]
          properties:
            situation:
              description: What the headline begins with.
              enum: [saving, slow, refusing, held_up, out_of_reach, stalled, opening, recovering, stopped, halted, closing, staying, paid_out, settled, left_out, joining, leaving, left]
            awaited: { type: array, items: { $ref: "#/components/schemas/Count" }, description: The members that the headline names. }
            wait_ms: { type: [number, "null"], description: "A read's wait and a transfer's together. With no callers, that of the head's rounds. In a stall, its length." }
            spells: { type: array, items: { type: string }, description: A sentence for each of the status's `spells`. }
            tone: { enum: [bad, warn, good, plain] }
            headline: { type: string }
            sentences: { type: array, items: { type: string } }
            countdown:
              type: [object, "null"]
              properties:
                tone: { enum: [bad, warn] }
                title: { type: string }
                note: { type: string }
        assets: { type: array, items: { $ref: "#/components/schemas/AssetStatus" }, description: All but the coin. }
    GroupStatus:
      type: object
      required: [node, role, term, has_slack, is_tower_out, pair, nodes, retired]
      properties:
        node: { type: string }
        role: { $ref: "#/components/schemas/NodeRole" }
        term: { $ref: "#/components/schemas/Count" }
        has_slack: { type: boolean }
        is_tower_out: { type: boolean }
        pair: { type: array, items: { type: string }, description: "The two nodes that have gone on without the third, if any." }
        nodes: { type: array, items: { $ref: "#/components/schemas/GroupNode" } }
        retired: { type: array, items: { type: string } }
    GroupNode:
      type: object
      required: [name, role, lag_rounds, trouble]
      properties:
        name: { type: string }
        role: { $ref: "#/components/schemas/NodeRole" }
        lag_rounds: { oneOf: [{ $ref: "#/components/schemas/Count" }, { type: "null" }] }
        trouble: { enum: [stopping, halted, slow_disk, catching_up, no_ledger, twin, no_link, no_peer, filling_in, slow, null] }
    NodeRole: { type: string, enum: [starting, joining, follower, leader, retired, unreachable] }
    Retirement:
      type: object
      required: [node]
      properties:
        node: { type: string }
    LedgerStatus:
      type: object
      required:
        [height, final_height, block_ms, lag_ms, fuel, has_dispute_reserve, needs_fuel,
         deposits_waiting, deposits_uncredited, window_blocks_left, closes_in_blocks, is_lost, offers_fail,
         paid_height]
      properties:
        height: { $ref: "#/components/schemas/Count" }
        final_height: { $ref: "#/components/schemas/Count" }
        block_ms: { $ref: "#/components/schemas/Count" }
        lag_ms: { $ref: "#/components/schemas/Count" }
        fuel: { $ref: "#/components/schemas/Amount" }
        has_dispute_reserve: { type: boolean }
        needs_fuel:
          description: The fuel key must be paid, to cover its reserve and one fee on top, or in a close the disputes that remain.
          type: boolean
        deposits_waiting: { $ref: "#/components/schemas/Amount" }
        deposits_uncredited: { $ref: "#/components/schemas/Count" }
        window_blocks_left: { oneOf: [{ $ref: "#/components/schemas/Count" }, { type: "null" }] }
        closes_in_blocks: { oneOf: [{ $ref: "#/components/schemas/Count" }, { type: "null" }] }
        is_lost: { type: boolean }
        offers_fail:
          type: boolean
          description: The ledger shows its blocks, but this node's transactions do not get through to it.
        closed_on:
          description: After a close, the snapshot that the ledger would pay by, or has.
          oneOf: [{ $ref: "#/components/schemas/Count" }, { type: "null" }]
        exit_fuel_lacking: { $ref: "#/components/schemas/Amount", description: "What the fuel key must get before this member can close and settle." }
        is_close_stale: { type: boolean, description: "This member has a better certificate than that one." }
        paid_height: { oneOf: [{ $ref: "#/components/schemas/Count" }, { type: "null" }] }
    Recent:
      description: This node's own clients' transfers and reads, over the last 5 to 10 seconds.
      type: object
      required: [saved_per_s, p50_ms, p99_ms]
      properties:
        saved_per_s: { type: number }
        p50_ms: { type: [number, "null"] }
        p99_ms: { type: [number, "null"] }
        read_p50_ms: { type: [number, "null"], description: Of reads that must be confirmed. Each counts for the time since the one before. }
        read_p99_ms: { type: [number, "null"] }
    LastHour:
      type: object
      required: [step_ms, points, spells]
      properties:
        step_ms: { $ref: "#/components/schemas/Count", description: "Between two points, unless the node could not take one." }
        points:
          description: The status's figures at each time, the oldest first.
          type: array
          items:
            type: object
            required: [ago_ms, saved_per_s, wait_ms, p99_ms]
            properties:
              ago_ms: { $ref: "#/components/schemas/Count" }
              saved_per_s: { type: number }
              wait_ms: { type: [number, "null"] }
              p99_ms: { type: [number, "null"], description: "A read's and a transfer's together." }
        spells: { type: array, items: { $ref: "#/components/schemas/Spell" }, description: The newest first. }
    Spell:
      type: object
      required: [hold_up, members, began_ago_ms, ended_ago_ms, wait_ms]
      properties:
        hold_up: { enum: [slow, stalled] }
        members: { type: array, items: { type: string }, description: "Those that were waited for, by name." }
        began_ago_ms: { $ref: "#/components/schemas/Count" }
        ended_ago_ms: { oneOf: [{ $ref: "#/components/schemas/Count" }, { type: "null" }] }
        wait_ms: { type: number, description: The longest that was noted. }
    HistoryStatus:
      type: object
      required:
        [since_ms, written_through, missing_snapshots, bytes, stored_bytes, days_until_full,
         troubles, may_have_lost_records]
      properties:
        since_ms: { oneOf: [{ $ref: "#/components/schemas/Count" }, { type: "null" }] }
        written_through: { $ref: "#/components/schemas/Count" }
        missing_snapshots: { $ref: "#/components/schemas/Count" }
        bytes: { $ref: "#/components/schemas/Count" }
        stored_bytes: { oneOf: [{ $ref: "#/components/schemas/Count" }, { type: "null" }] }
        unerased_bytes:
          description: Of deleted objects that the object store still keeps, as under Object Lock.
          $ref: "#/components/schemas/Count"
        days_until_full: { type: [number, "null"] }
        troubles: { type: array, items: { type: string } }
        may_have_lost_records:
          type: boolean
          description: The log's end was broken at a start, and no later round has been certified.
        are_figures_old:
          type: boolean
          description: These figures are from an earlier call, and the last of `troubles` says why.
    DiskSpace:
      type: object
      required: [free_bytes, total_bytes]
      properties:
        free_bytes: { $ref: "#/components/schemas/Count" }
        total_bytes: { $ref: "#/components/schemas/Count" }
    Confirmation:
      description: The value is the head's id.
      type: object
      required: [confirm]
      additionalProperties: false
      properties:
        confirm: { $ref: "#/components/schemas/Bytes32" }
    CloseOrder:
      description: "`confirm` is the head's id."
      type: object
      required: [confirm]
      additionalProperties: false
      properties:
        confirm: { $ref: "#/components/schemas/Bytes32" }
        least_snapshot:
          description: The lowest snapshot to close on. Without it, a node that may lack the newest answers `confirmation_needed`.
          $ref: "#/components/schemas/Count"
    StayRequest:
      type: object
      required: [order]
      additionalProperties: false
      properties:
        order:
          description: An item of the file that `headwater stay --sign-ahead` writes.
          type: object
          required: [manifest, stayers, consent]
          additionalProperties: false
          properties:
            manifest: { $ref: "#/components/schemas/Bytes32" }
            stayers: { type: array, items: { type: integer, minimum: 0, maximum: 15 } }
            consent: { type: string, pattern: "^[0-9a-f]{128}$" }
        least_snapshot:
          description: As for a close.
          $ref: "#/components/schemas/Count"
    Postponement:
      type: object
      required: [blocks]
      additionalProperties: false
      properties:
        blocks: { type: integer, minimum: 0, maximum: 1000000 }
    Accepted:
      type: object
      required: [message]
      properties:
        message: { type: string }
    Ok:
      type: object
      required: [ok]
      properties:
        ok: { const: true }
