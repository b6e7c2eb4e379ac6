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
  /v1/requests:
    post:
      operationId: createPaymentRequest
      summary: Signs a new request for a payment to this account. Nothing is stored, so keep its link.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RequestTerms"}}}
      responses:
        "200": {$ref: "#/components/responses/RequestStatus"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/requests/{link}:
    get:
      operationId: getPaymentRequest
      summary: Returns the terms, and whether the request is paid. A payer sees only its own payment.
      parameters:
        - {$ref: "#/components/parameters/Link"}
        - {name: wait, in: query, schema: {type: boolean}, description: Delays the state open until the proxy's timeout.}
      responses:
        "200": {$ref: "#/components/responses/RequestStatus"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/requests/{link}/qr:
    get:
      operationId: getPaymentRequestImage
      parameters: [{$ref: "#/components/parameters/Link"}]
      responses:
        "200":
          description: The link as a QR code.
          content: {image/png: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/requests/{link}/pay:
    post:
      operationId: payRequest
      summary: Pays a request at most once from this account. After a rejection, the next call makes a new attempt.
      parameters: [{$ref: "#/components/parameters/Link"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RequestConsent"}}}
      responses:
        "200": {$ref: "#/components/responses/FinalResult"}
        "202": {$ref: "#/components/responses/PendingResult"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/payments/{id}/refunds:
    parameters: [{name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Hash"}}]
    post:
      operationId: createRefund
      summary: Refunds a payment to this account at most once per refund_id, and never by more than its amount in total.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Refund"}}}
      responses:
        "200": {$ref: "#/components/responses/FinalResult"}
        "202": {$ref: "#/components/responses/PendingResult"}
        default: {$ref: "#/components/responses/Failure"}
    get:
      operationId: listRefunds
      responses:
        "200":
          description: The refunds of the payment, rejected ones included.
          content: {application/json: {schema: {$ref: "#/components/schemas/RefundHistory"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/payments/{id}/proof:
    get:
      operationId: exportProof
      parameters: [{name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Hash"}}]
      responses:
        "200":
          description: The file that proves a settled payment from or to this account.
          content: {application/json: {schema: {$ref: "#/components/schemas/Proof"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/authorizations:
    post:
      operationId: createAuthorization
      summary: Lets a key collect from this account, at most once per Idempotency-Key. A settled result has authorization_id.
      parameters:
        - {name: Idempotency-Key, in: header, required: true, schema: {$ref: "#/components/schemas/PaymentKey"}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/AuthorizationTerms"}}}
      responses:
        "200": {$ref: "#/components/responses/FinalResult"}
        "202": {$ref: "#/components/responses/PendingResult"}
        default: {$ref: "#/components/responses/Failure"}
    get:
      operationId: listAuthorizations
      responses:
        "200":
          description: The authorizations that this account has given, and that have not closed.
          content: {application/json: {schema: {$ref: "#/components/schemas/AuthorizationList"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/authorizations/{authorization}:
    parameters: [{$ref: "#/components/parameters/AuthorizationPath"}]
    get:
      operationId: getAuthorization
      summary: Verifies any authorization. Before delivering, check guaranteed, expires_at and reference.
      responses:
        "200": {$ref: "#/components/responses/AuthorizationState"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/authorizations/{authorization}/captures:
    parameters: [{$ref: "#/components/parameters/AuthorizationPath"}]
    post:
      operationId: createCapture
      summary: Pays all legs or none, at most once per number.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Capture"}}}
      responses:
        "200":
          description: A final result. With not_executed, the authorization has closed without this capture.
          content: {application/json: {schema: {$ref: "#/components/schemas/CaptureResult"}}}
        "202":
          description: Repeat the request with the same number. With debited, the capture has executed and its legs will be credited.
          content: {application/json: {schema: {$ref: "#/components/schemas/CaptureResult"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/authorizations/{authorization}/release:
    parameters: [{$ref: "#/components/parameters/AuthorizationPath"}]
    post:
      operationId: releaseAuthorization
      summary: Closes an authorization as its payee, or a mandate as its payer. A capture may have come first.
      responses:
        "200": {$ref: "#/components/responses/AuthorizationState"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/proofs/verify:
    post:
      operationId: verifyProof
      summary: Verifies the proof of a payment between any two accounts. A read token permits it.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Proof"}}}
      responses:
        "200":
          description: The proved payment.
          content: {application/json: {schema: {$ref: "#/components/schemas/ProvedPayment"}}}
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
  /v1/recipients/{address}:
    get:
      operationId: checkRecipient
      summary: Reports whether an address has an account and its shard certifies. With any status but ready, ask the payer before paying.
      parameters:
        - {name: address, in: path, required: true, schema: {$ref: "#/components/schemas/Address"}}
      responses:
        "200":
          description: The status. Whether the account exists is a gateway's statement, without a proof.
          content: {application/json: {schema: {$ref: "#/components/schemas/Recipient"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/payouts:
    post:
      operationId: payMessage
      summary: Pays each transfer of a pain.001 message once per MsgId, so the request is safe to repeat.
      description: Each parameter is a flag of nalora pay.
      parameters:
        - {name: "yes", in: query, schema: {type: boolean}, description: Consents after the error unready_recipients.}
        - {name: total, in: query, schema: {$ref: "#/components/schemas/Amount"}, description: Only a message without a CtrlSum needs it.}
        - {name: max_fee, in: query, schema: {$ref: "#/components/schemas/Amount"}}
        - {name: omit_long_remittance, in: query, schema: {type: boolean}}
        - {name: pay_early, in: query, schema: {type: boolean}}
        - {name: allow_duplicates, in: query, schema: {type: boolean}}
        - {name: duplicate_days, in: query, schema: {$ref: "#/components/schemas/Count"}}
        - {name: ignore_batch, in: query, schema: {type: string}, description: IDs of batches with commas between them.}
        - {name: retry_rejected, in: query, schema: {type: boolean}}
        - {name: withdraw, in: query, schema: {type: boolean}}
        - {name: dry_run, in: query, schema: {type: boolean}}
      requestBody:
        required: true
        content: {application/xml: {schema: {type: string, format: binary}}}
      responses:
        "200":
          description: The pain.002 report. Each transfer is settled, rejected or withdrawn.
          content: {application/xml: {schema: {type: string, format: binary}}}
        "202":
          description: The pain.002 report. A transfer has no final result, so repeat the request.
          content: {application/xml: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/statement:
    get:
      operationId: getStatement
      parameters:
        - {name: from, in: query, schema: {type: string}, description: The inclusive start as a date or an RFC 3339 time.}
        - {name: before, in: query, schema: {type: string}, description: The exclusive end as a date or an RFC 3339 time.}
        - {name: balances, in: query, schema: {type: boolean}, description: Requires the opening and the closing balance.}
        - {name: format, in: query, schema: {type: string}, description: "json, which is the default, or camt.053"}
      responses:
        "200":
          description: All entries of the period. If they cannot be proved complete, the connection breaks.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Statement"}}
            application/xml: {schema: {type: string, format: binary}}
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
    token: {type: http, scheme: bearer, description: The content of a token file. A read token permits nothing that signs or submits.}
  parameters:
    Key: {name: key, in: path, required: true, schema: {$ref: "#/components/schemas/PaymentKey"}, description: Encode a plus sign as %2B.}
    AuthorizationPath: {name: authorization, in: path, required: true, schema: {$ref: "#/components/schemas/AuthorizationID"}}
    Link: {name: link, in: path, required: true, schema: {$ref: "#/components/schemas/RequestLink"}}
    Nonce: {name: nonce, in: path, required: true, schema: {type: integer, format: int64, minimum: 1}}
  responses:
    FinalResult:
      description: A final result. Only the status settled means that it paid.
      content: {application/json: {schema: {$ref: "#/components/schemas/Result"}}}
    PendingResult:
      description: The payment may still execute. Repeat the request with the same key, or cancel the key.
      content: {application/json: {schema: {$ref: "#/components/schemas/Result"}}}
    RequestStatus:
      description: A payment request. Only the state paid means that the payee has the money.
      content: {application/json: {schema: {$ref: "#/components/schemas/PaymentRequest"}}}
    AuthorizationState:
      description: The verified state of an authorization.
      content: {application/json: {schema: {$ref: "#/components/schemas/Authorization"}}}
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
        refund_id: {$ref: "#/components/schemas/RefundID"}
        original_id: {$ref: "#/components/schemas/Hash"}
        refundable: {$ref: "#/components/schemas/Amount"}
        authorization_id: {$ref: "#/components/schemas/AuthorizationID"}
    RequestLink: {type: string, maxLength: 512, description: "A nalora: link."}
    RequestTerms:
      type: object
      required: [amount]
      properties:
        amount: {$ref: "#/components/schemas/Amount"}
        reference: {type: string, maxLength: 39, description: At most 39 bytes of UTF-8.}
        valid_for_seconds: {type: integer, format: int64, minimum: 1, maximum: 31622400, description: By default an hour.}
    RequestConsent:
      type: object
      required: [amount]
      description: The request is paid only if it has this amount, and this payee if one is given.
      properties:
        amount: {$ref: "#/components/schemas/Amount"}
        payee: {$ref: "#/components/schemas/Address"}
        max_fee: {$ref: "#/components/schemas/Amount"}
        accept_unverified_signer: {type: boolean}
    PaymentRequest:
      type: object
      required: [request_id, link, payee, amount, payment_reference, expires_at, signer_verified, state]
      properties:
        request_id: {type: string}
        link: {$ref: "#/components/schemas/RequestLink"}
        payee: {$ref: "#/components/schemas/Address"}
        amount: {$ref: "#/components/schemas/Amount"}
        reference: {type: string}
        payment_reference: {type: string, description: The reference of the entry that pays it.}
        expires_at: {type: string, format: date-time}
        signer_verified: {type: boolean, description: The first or the current key of the payee has signed it.}
        state: {type: string, enum: [open, paid, expired]}
        payment: {$ref: "#/components/schemas/Entry"}
        other_payments:
          type: array
          items: {$ref: "#/components/schemas/Entry"}
          description: Credits that name the request with another amount, or after it was paid.
    RefundID: {type: string, pattern: "^[!-~]{1,40}$", description: Names a refund among those of its original. The payer sees it.}
    Refund:
      type: object
      required: [refund_id]
      description: Without an amount, it refunds all that remains.
      properties:
        refund_id: {$ref: "#/components/schemas/RefundID"}
        amount: {$ref: "#/components/schemas/Amount"}
        max_fee: {$ref: "#/components/schemas/Amount"}
    RefundHistory:
      type: object
      required: [original_id, payer, amount, refunded, refundable, refunds]
      properties:
        original_id: {$ref: "#/components/schemas/Hash"}
        payer: {$ref: "#/components/schemas/Address"}
        amount: {$ref: "#/components/schemas/Amount"}
        refunded: {$ref: "#/components/schemas/Amount"}
        refundable: {$ref: "#/components/schemas/Amount"}
        refunds: {type: array, items: {$ref: "#/components/schemas/Result"}}
    AuthorizationID: {type: string, pattern: "^nalauth1", description: Whoever has it can read the authorization.}
    AuthorizationType: {type: string, enum: [hold, mandate], description: A hold reserves the amount. The payer can revoke only a mandate.}
    AuthorizationTerms:
      type: object
      required: [type, capture_key, amount]
      properties:
        type: {$ref: "#/components/schemas/AuthorizationType"}
        capture_key: {$ref: "#/components/schemas/PublicKey"}
        amount: {$ref: "#/components/schemas/Amount"}
        reference: {type: string, maxLength: 64}
        valid_for_seconds: {type: integer, format: int64, minimum: 1, description: "By default 7 days for a hold, and 366 for a mandate."}
        starts_at: {type: string, format: date-time}
        expires_at: {type: string, format: date-time, description: Replaces valid_for_seconds.}
        period_seconds: {$ref: "#/components/schemas/Count"}
        period_months: {$ref: "#/components/schemas/Count"}
        hash_lock: {$ref: "#/components/schemas/Hash"}
        payees: {type: array, minItems: 1, maxItems: 8, items: {$ref: "#/components/schemas/Address"}, description: By default captures can pay anybody.}
        max_fee: {$ref: "#/components/schemas/Amount"}
    Authorization:
      type: object
      required: [authorization_id, state, remaining, guaranteed]
      description: A closed one has only the required fields. guaranteed is what this account can collect until expires_at.
      properties:
        authorization_id: {$ref: "#/components/schemas/AuthorizationID"}
        state: {type: string, description: "open, expired or closed"}
        remaining: {$ref: "#/components/schemas/Amount"}
        guaranteed: {$ref: "#/components/schemas/Amount"}
        type: {$ref: "#/components/schemas/AuthorizationType"}
        payer: {$ref: "#/components/schemas/Address"}
        capture_key: {$ref: "#/components/schemas/PublicKey"}
        amount: {$ref: "#/components/schemas/Amount"}
        reference: {type: string}
        reference_hex: {type: string}
        starts_at: {type: string, format: date-time}
        expires_at: {type: string, format: date-time}
        period_seconds: {$ref: "#/components/schemas/Count"}
        period_months: {$ref: "#/components/schemas/Count"}
        hash_lock: {$ref: "#/components/schemas/Hash"}
        payees: {type: array, items: {$ref: "#/components/schemas/Address"}}
        next_number: {$ref: "#/components/schemas/Count"}
        payer_frozen: {type: boolean, description: "The union has frozen the payer, so no capture can execute."}
    AuthorizationList:
      type: object
      required: [authorizations]
      properties:
        authorizations: {type: array, items: {$ref: "#/components/schemas/Authorization"}}
    CaptureLeg:
      type: object
      required: [amount]
      description: The recipient, by default this account, gets the amount minus the fee.
      properties:
        recipient: {$ref: "#/components/schemas/Address"}
        amount: {$ref: "#/components/schemas/Amount"}
        reference: {type: string, maxLength: 64}
    Capture:
      type: object
      required: [legs]
      properties:
        legs: {type: array, minItems: 1, maxItems: 8, items: {$ref: "#/components/schemas/CaptureLeg"}}
        number: {type: integer, format: int64, minimum: 1, maximum: 65535, description: "From 1 without gaps. Without it, this is the only capture."}
        final: {type: boolean, description: Closes the authorization after a capture with a number.}
        preimage: {$ref: "#/components/schemas/Hash"}
        max_fee: {$ref: "#/components/schemas/Amount"}
    CaptureResult:
      type: object
      required: [authorization_id, number, status, final, legs]
      properties:
        authorization_id: {$ref: "#/components/schemas/AuthorizationID"}
        number: {$ref: "#/components/schemas/Count"}
        status: {type: string, description: "settled, not_executed, debited, refused or unknown"}
        final: {type: boolean}
        reason: {type: string}
        detail: {type: string}
        legs: {type: array, items: {$ref: "#/components/schemas/Result"}}
    ProvedPayment:
      type: object
      required: [network, id, sender, recipient, amount, time]
      properties:
        network: {type: string}
        id: {$ref: "#/components/schemas/Hash"}
        sender: {$ref: "#/components/schemas/Address"}
        recipient: {$ref: "#/components/schemas/Address"}
        amount: {$ref: "#/components/schemas/Amount"}
        reference: {type: string}
        reference_hex: {type: string}
        time: {type: string, format: date-time, description: When the recipient was credited.}
    Proof:
      type: object
      required: [payment, proof]
      properties:
        payment: {$ref: "#/components/schemas/ProvedPayment"}
        proof: {type: string, format: byte}
    WebhookEvent:
      type: object
      description: The body that the proxy posts to --webhook-url for each entry, with the headers of Standard Webhooks.
      required: [type, timestamp, account, data]
      properties:
        type: {type: string, description: "entry. and the entry's kind, such as entry.credit."}
        timestamp: {type: string, format: date-time}
        account: {$ref: "#/components/schemas/Address"}
        data: {$ref: "#/components/schemas/Entry"}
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
        reserved: {$ref: "#/components/schemas/Amount"}
        authorization_count: {$ref: "#/components/schemas/Count"}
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
        kind:
          type: string
          description: It is `unknown` if a later protocol version has added it. The `balance_change` is then 0, whatever its effect was.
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
        authorization_id: {$ref: "#/components/schemas/AuthorizationID"}
        capture: {type: boolean, description: The entry is one leg of a capture.}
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
        unknown_entry_count: {$ref: "#/components/schemas/Count"}
        opening_balance: {$ref: "#/components/schemas/Amount"}
        closing_balance: {$ref: "#/components/schemas/Amount"}
    Recipient:
      type: object
      required: [address, status]
      properties:
        address: {$ref: "#/components/schemas/Address"}
        status: {type: string, description: "ready, missing, stalled or unchecked"}
    Error:
      type: object
      required: [code, error]
      properties:
        code: {type: string}
        error: {type: string}
        last_verified: {$ref: "#/components/schemas/Balance"}
