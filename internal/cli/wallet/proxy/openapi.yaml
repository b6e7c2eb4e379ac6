openapi: 3.0.3
info:
  title: Nalora verifying proxy
  version: "1"
  description: One account over JSON. The proxy verifies every result against the committee's signatures.
servers: [{url: "http://127.0.0.1:7410"}]
security: [{token: []}]
paths:
  /v1/payments:
    post:
      operationId: createPayment
      summary: Pays at most once per key, so the request is safe to repeat.
      parameters:
        - {name: Idempotency-Key, in: header, required: true, schema: {$ref: "#/components/schemas/PaymentKey"}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Payment"}}}
      responses:
        "200": {$ref: "#/components/responses/FinalResult"}
        "202": {$ref: "#/components/responses/PendingResult"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/transactions:
    post:
      operationId: submitTransaction
      summary: Submits a transaction that the caller has signed.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SignedTransaction"}}}
      responses:
        "200": {$ref: "#/components/responses/FinalResult"}
        "202": {$ref: "#/components/responses/PendingResult"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/payments/{id}:
    get:
      operationId: getPaymentByID
      parameters: [{name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Hash"}}]
      responses:
        "200": {$ref: "#/components/responses/FinalResult"}
        "202": {$ref: "#/components/responses/PendingResult"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/keys/{key}:
    get:
      operationId: getPaymentByKey
      parameters: [{$ref: "#/components/parameters/Key"}]
      responses:
        "200": {$ref: "#/components/responses/FinalResult"}
        "202": {$ref: "#/components/responses/PendingResult"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/keys/{key}/cancel:
    post:
      operationId: cancelKey
      summary: Returns not_executed, for the fee, or the result of the payment if that came first.
      parameters: [{$ref: "#/components/parameters/Key"}]
      responses:
        "200": {$ref: "#/components/responses/FinalResult"}
        "202": {$ref: "#/components/responses/PendingResult"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/nonces/{nonce}:
    get:
      operationId: getPaymentByNonce
      parameters: [{$ref: "#/components/parameters/Nonce"}]
      responses:
        "200": {$ref: "#/components/responses/FinalResult"}
        "202": {$ref: "#/components/responses/PendingResult"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/nonces/{nonce}/cancel:
    post:
      operationId: cancelNonce
      parameters: [{$ref: "#/components/parameters/Nonce"}]
      responses:
        "200": {$ref: "#/components/responses/FinalResult"}
        "202": {$ref: "#/components/responses/PendingResult"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/tariff:
    get:
      operationId: getTariff
      responses:
        "200":
          description: The fee and the currency of the account's shard.
          content: {application/json: {schema: {$ref: "#/components/schemas/Tariff"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/balance:
    get:
      operationId: getBalance
      responses:
        "200":
          description: The balance, with the block that proves it.
          content: {application/json: {schema: {$ref: "#/components/schemas/Balance"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/statement:
    get:
      operationId: getStatement
      parameters:
        - {name: from, in: query, schema: {type: string}, description: The inclusive start as a date or an RFC 3339 time.}
        - {name: before, in: query, schema: {type: string}, description: The exclusive end as a date or an RFC 3339 time.}
        - {name: balances, in: query, schema: {type: boolean}, description: Requires the opening and the closing balance.}
      responses:
        "200":
          description: All entries of the period. If they cannot be proved complete, the connection breaks.
          content: {application/json: {schema: {$ref: "#/components/schemas/Statement"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/feed:
    get:
      operationId: followFeed
      parameters:
        - {name: after, in: query, schema: {$ref: "#/components/schemas/Count"}, description: The sequence of the last entry read.}
        - {name: status, in: query, schema: {type: boolean}, description: Adds lines with feed_status and message.}
      responses:
        "200":
          description: One Entry per line, without end. Read the body as a stream. An idle feed sends its status, or else a space, every 15 s.
          content: {application/x-ndjson: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Failure"}
  /healthz:
    get:
      operationId: getHealth
      security: []
      responses:
        "200":
          description: The process serves.
          content: {application/json: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Failure"}
  /readyz:
    get:
      operationId: getReadiness
      responses:
        "200":
          description: The key is available, and the shard proves a current balance.
          content: {application/json: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Failure"}
  /metrics:
    get:
      operationId: getMetrics
      responses:
        "200":
          description: Metrics for Prometheus.
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Failure"}
  /openapi.yaml:
    get:
      operationId: getSpecification
      responses:
        "200":
          description: This file.
          content: {application/yaml: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Failure"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: The content of a token file. A read token permits no POST request.}
  parameters:
    Key: {name: key, in: path, required: true, schema: {$ref: "#/components/schemas/PaymentKey"}, description: Encode a plus sign as %2B.}
    Nonce: {name: nonce, in: path, required: true, schema: {type: integer, format: int64, minimum: 1}}
  responses:
    FinalResult:
      description: A final result. Only the status settled means that it paid.
      content: {application/json: {schema: {$ref: "#/components/schemas/Result"}}}
    PendingResult:
      description: The payment may still execute. Repeat the request with the same key, or cancel the key.
      content: {application/json: {schema: {$ref: "#/components/schemas/Result"}}}
    Failure:
      description: An error with the status 400, 401, 403, 404, 409, 429 or 503.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  schemas:
    Address: {type: string, pattern: "^nal1"}
    Amount: {type: string, pattern: "^(0|[1-9][0-9]*)$", description: Whole minor units.}
    SignedAmount: {type: string, pattern: "^-?[0-9]+$", description: Whole minor units.}
    Count: {type: integer, format: int64, minimum: 0}
    Hash: {type: string, pattern: "^[0-9a-f]{64}$"}
    PublicKey: {type: string, pattern: "^[0-9a-f]{64}$"}
    PaymentKey: {type: string, minLength: 1, maxLength: 255, description: At most 255 bytes of UTF-8 that name a payment.}
    Payment:
      type: object
      required: [recipient, amount]
      properties:
        recipient: {$ref: "#/components/schemas/Address"}
        amount: {$ref: "#/components/schemas/Amount"}
        reference: {type: string}
        max_fee: {$ref: "#/components/schemas/Amount"}
    SignedTransaction:
      type: object
      required: [transaction]
      properties:
        transaction: {type: string, format: byte}
    Result:
      type: object
      required: [status, final, iso20022]
      properties:
        key: {$ref: "#/components/schemas/PaymentKey"}
        id: {$ref: "#/components/schemas/Hash"}
        nonce: {$ref: "#/components/schemas/Count"}
        status: {type: string, enum: [settled, rejected, not_executed, debited, unknown, refused]}
        final: {type: boolean}
        iso20022: {type: string}
        reason: {type: string}
        sender: {$ref: "#/components/schemas/Address"}
        recipient: {$ref: "#/components/schemas/Address"}
        amount: {$ref: "#/components/schemas/Amount"}
        fee: {$ref: "#/components/schemas/Amount"}
        reference: {type: string}
        reference_hex: {type: string, description: Replaces a reference that is not UTF-8.}
        time: {type: string, format: date-time}
        payment_key_hash: {type: string}
    Tariff:
      type: object
      required: [fee]
      properties:
        fee: {$ref: "#/components/schemas/Amount"}
        currency: {$ref: "#/components/schemas/Currency"}
    Currency:
      type: object
      required: [code, decimals]
      properties:
        code: {type: string}
        decimals: {$ref: "#/components/schemas/Count"}
    Balance:
      type: object
      required: [address, balance, exists, stale, shard, epoch, height, time]
      properties:
        address: {$ref: "#/components/schemas/Address"}
        balance: {$ref: "#/components/schemas/Amount"}
        exists: {type: boolean}
        recovery_key: {$ref: "#/components/schemas/PublicKey"}
        stale: {type: boolean}
        shard: {$ref: "#/components/schemas/Count"}
        epoch: {$ref: "#/components/schemas/Count"}
        height: {$ref: "#/components/schemas/Count"}
        time: {type: string, format: date-time}
        frozen: {type: boolean}
        order_count: {$ref: "#/components/schemas/Count"}
        quorum: {$ref: "#/components/schemas/Quorum"}
    Quorum:
      type: object
      required: [threshold, keys, daily_limit, allowance]
      properties:
        threshold: {$ref: "#/components/schemas/Count"}
        keys: {type: array, items: {$ref: "#/components/schemas/PublicKey"}}
        operating_key: {$ref: "#/components/schemas/PublicKey"}
        daily_limit: {$ref: "#/components/schemas/Amount"}
        allowance: {$ref: "#/components/schemas/Amount"}
    Entry:
      type: object
      required: [sequence, time, kind, amount, fee, balance_change]
      properties:
        sequence: {$ref: "#/components/schemas/Count"}
        time: {type: string, format: date-time}
        kind: {type: string}
        counterparty: {$ref: "#/components/schemas/Address"}
        amount: {$ref: "#/components/schemas/Amount"}
        fee: {$ref: "#/components/schemas/Amount"}
        balance_change: {$ref: "#/components/schemas/SignedAmount"}
        reference: {type: string}
        reference_hex: {type: string}
        id: {$ref: "#/components/schemas/Hash"}
        nonce: {$ref: "#/components/schemas/Count"}
        reason: {type: string}
        payment_key_hash: {type: string}
    Statement:
      type: object
      required: [entries, summary]
      properties:
        entries: {type: array, items: {$ref: "#/components/schemas/Entry"}}
        summary: {$ref: "#/components/schemas/Summary"}
    Summary:
      type: object
      required: [address, entry_count, last_sequence, complete_until, balance_change]
      properties:
        address: {$ref: "#/components/schemas/Address"}
        entry_count: {$ref: "#/components/schemas/Count"}
        last_sequence: {$ref: "#/components/schemas/Count"}
        complete_until: {type: string, format: date-time}
        balance_change: {$ref: "#/components/schemas/SignedAmount"}
        opening_balance: {$ref: "#/components/schemas/Amount"}
        closing_balance: {$ref: "#/components/schemas/Amount"}
    Error:
      type: object
      required: [code, error]
      properties:
        code: {type: string}
        error: {type: string}
        last_verified: {$ref: "#/components/schemas/Balance"}
