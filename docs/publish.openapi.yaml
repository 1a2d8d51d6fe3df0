openapi: 3.1.0
info:
  title: Keyferry publishing
  version: "1"
  summary: An account service saves its accounts' values in the directory.
  description: >-
    `keyferry publisher` serves this API beside the account service. It follows moves, and reports a row as saved
    only once it has verified a signed head that includes the value. Any request is safe to repeat, at any later time.
  license:
    name: Apache-2.0
    identifier: Apache-2.0
servers:
  - url: http://127.0.0.1:8470
security:
  - token: []
paths:
  /v1/publish:
    post:
      operationId: publish
      summary: Save a batch of rows
      description: >-
        Each row has its own outcome, and a bad row spoils no other. The status is 200 only if no row needs anything
        more of the caller. A request waits for a signed head, so put thousands of rows in each.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/Batch"
            example:
              rows:
                - {label: alice, value: YWxpY2UncyBrZXlz, revision: 7}
      responses:
        "200":
          description: Every row is `saved` or `unchanged`, or is `stale` in a batch with `allow_stale`.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Report"}
        "422":
          description: Some row is `invalid`, and none calls for 409 or 503.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Report"}
        "409":
          description: Some row is `conflict`, or is `stale` in a batch without `allow_stale`. None is `retry`.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Report"}
        "503":
          description: Some row is `retry`.
          headers:
            Retry-After: {$ref: "#/components/headers/Retry-After"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Report"}
        "400":
          description: The body is not a batch. Nothing was saved.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Refusal"}
        "401":
          description: The token is missing or wrong. Nothing was saved.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Refusal"}
        "413":
          description: The batch has more than 10,000 rows or 16 MiB. Nothing was saved.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Refusal"}
        "429":
          description: Too many rows are already waiting for the log. Nothing was saved.
          headers:
            Retry-After: {$ref: "#/components/headers/Retry-After"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Refusal"}
  /v1/compare:
    post:
      operationId: compare
      summary: Compare a batch of rows with the directory
      description: Nothing is saved. Each result has its label's `revision`, so a source can tell if it has lost a change.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Batch"}
      responses:
        "200":
          description: Every row is `same`, `different` or `absent`.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Comparison"}
        default:
          description: As for publishing. With 422 or 503, the body has every row's outcome.
          content:
            application/json:
              schema:
                oneOf: [{$ref: "#/components/schemas/Comparison"}, {$ref: "#/components/schemas/Refusal"}]
components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: The text of the file that `keyferry publisher` names when it starts.
  headers:
    Retry-After:
      description: Seconds to wait.
      schema: {type: integer}
  schemas:
    Batch:
      type: object
      required: [rows]
      properties:
        rows:
          type: array
          maxItems: 10000
          description: In any order. A label may appear more than once.
          items: {$ref: "#/components/schemas/Row"}
        allow_stale:
          type: boolean
          default: false
          description: A `stale` row does not change the status. Set it only if you check each such result against the source, which may have been restored.
    Row:
      type: object
      description: It has exactly one of the three `label` fields, and one of the three `value` fields. Names match in any case, and other fields are ignored.
      properties:
        label: {type: string, description: Text of 1 to 255 bytes in UTF-8.}
        label_base64: {type: string}
        label_hex: {type: string}
        value: {type: string, description: "Base64 of at most 65,536 bytes. Text that looks like hex or base32 is refused. Hex of under 32 digits is refused only if every `value` in the request looks so, with 16 digits in all."}
        value_base64: {type: string, description: "Base64, however it looks."}
        value_hex: {type: string}
        revision:
          type: [integer, string]
          minimum: 0
          maximum: 9223372036854775807
          pattern: "^[0-9]+$"
          description: Required for publishing. Grows with each change to the label in the source. Write it as a string if your JSON would round it.
        replaces:
          type: [string, "null"]
          description: The `replaces` of a `conflict`, or a result's `overrule`. Set it only on a row that you read from the source after that result.
    Report:
      type: object
      required: [saved, unchanged, stale, conflict, invalid, retry, results]
      properties:
        saved: {type: integer}
        unchanged: {type: integer}
        stale: {type: integer}
        conflict: {type: integer}
        invalid: {type: integer}
        retry: {type: integer}
        results:
          type: array
          description: One for each row, in the same order.
          items: {$ref: "#/components/schemas/Result"}
    Comparison:
      type: object
      required: [same, different, absent, invalid, retry, results]
      properties:
        same: {type: integer}
        different: {type: integer}
        absent: {type: integer}
        invalid: {type: integer}
        retry: {type: integer}
        results:
          type: array
          description: One for each row, in the same order. The other fields are as in `Result`.
          items:
            type: object
            required: [outcome]
            properties:
              outcome: {type: string, enum: [same, different, absent, invalid, retry]}
              revision: {type: integer, format: int64, description: The label's greatest revision. Absent if it has had none.}
    Result:
      type: object
      required: [outcome]
      properties:
        outcome:
          type: string
          enum: [saved, unchanged, stale, conflict, invalid, retry]
          description: |
            - `saved`: the value is a new version, under a verified head.
            - `unchanged`: the label already had this value, under a verified head. The revision is committed, and no version was added.
            - `stale`: the label has had a greater revision. Drop the row if the source has reached that revision, and otherwise use `overrule`.
            - `conflict`: the label was changed by other means. Read the source again, and send that row with `replaces`.
            - `invalid`: the row can never be saved. `error` says why.
            - `retry`: the log is busy or down, and the row may or may not be saved. Send it again.
        log: {type: string, description: "The log in which the label lives. Absent for `retry`, and for `invalid` with no `overrule`."}
        version: {type: integer, description: The label's greatest version in that log. Absent if it has none.}
        revision: {type: integer, format: int64, description: The label's greatest revision. Absent if it has had none.}
        tree_size: {type: integer, format: int64, description: "The size of the verified head, for `saved` and `unchanged`."}
        reason:
          type: string
          enum: [erased, written, recovered]
          description: Why there is a `conflict`. The label was erased, a phone wrote it or an import gave it no revision, or a recovery may have lost its latest value.
        replaces: {type: string, description: "With `conflict`, the name of the label's version, such as `new:3` or `new:none`."}
        intact_since: {type: string, format: date-time, description: "With `conflict`, unless a publisher or replica of 0.7.0 answered. Nothing that was saved since then has been lost, so it is in 1970 until a recovery. A change from before then may have been saved, revoked by a phone, and lost with that revocation."}
        overrule: {type: string, description: "With `stale`, or with an `invalid` that is due to the label's revision, the label's version and revision, such as `new:3@17`. A row with this as its `replaces` is saved whatever its revision."}
        error: {type: string, description: "With `conflict`, `invalid` and `retry`. It holds neither the label nor the value."}
    Refusal:
      type: object
      required: [code, message]
      properties:
        code: {type: string}
        message: {type: string}
