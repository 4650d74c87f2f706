openapi: 3.1.0
info:
  title: Finchpost node API
  version: 0.7.0
  license: {name: Apache-2.0, identifier: Apache-2.0}
  description: |
    Every route of origin nodes and mirrors. An operation's tags name the node types that serve it.
    Mirrors are untrusted: read reviews through a client library, which verifies each answer (formats/protocol.md).
    Every GET route also answers HEAD, and every route allows cross-origin requests. Later releases may add
    members to JSON responses. An unknown member in a request is an error.
tags:
  - {name: origin, description: Served by origin nodes}
  - {name: mirror, description: Served by mirrors}
security: []
paths:
  /v1/lookup:
    get:
      operationId: queryRecords
      tags: [origin, mirror]
      summary: An answer with its proof from the data tree (formats/protocol.md)
      parameters:
        - {$ref: '#/components/parameters/Query'}
        - {$ref: '#/components/parameters/MinVersion'}
        - {$ref: '#/components/parameters/FloorRoot'}
        - {$ref: '#/components/parameters/Nonce'}
        - {$ref: '#/components/parameters/Delegated'}
      responses:
        '200': {$ref: '#/components/responses/Binary'}
        '409': {$ref: '#/components/responses/Behind'}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
    post:
      operationId: queryRecordsByPost
      tags: [origin, mirror]
      summary: The same, for parameters over 6,000 characters
      requestBody: {$ref: '#/components/requestBodies/QueryString'}
      responses:
        '200': {$ref: '#/components/responses/Binary'}
        '409': {$ref: '#/components/responses/Behind'}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/directory:
    get:
      operationId: queryDirectory
      tags: [origin, mirror]
      summary: An answer with its proof from the directory tree (formats/protocol.md)
      parameters:
        - {$ref: '#/components/parameters/Query'}
        - {$ref: '#/components/parameters/MinVersion'}
        - {$ref: '#/components/parameters/FloorRoot'}
        - {$ref: '#/components/parameters/Nonce'}
        - {$ref: '#/components/parameters/Delegated'}
      responses:
        '200': {$ref: '#/components/responses/Binary'}
        '409': {$ref: '#/components/responses/Behind'}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
    post:
      operationId: queryDirectoryByPost
      tags: [origin, mirror]
      summary: The same, for parameters over 6,000 characters
      requestBody: {$ref: '#/components/requestBodies/QueryString'}
      responses:
        '200': {$ref: '#/components/responses/Binary'}
        '409': {$ref: '#/components/responses/Behind'}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/root:
    get:
      operationId: getRoot
      tags: [origin, mirror]
      summary: The signed root that the node serves
      parameters:
        - {$ref: '#/components/parameters/Close'}
      responses:
        '200': {$ref: '#/components/responses/Text'}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/trust:
    get:
      operationId: getTrustChain
      tags: [origin, mirror]
      summary: Up to 32 later trust roots
      parameters:
        - {name: after, in: query, required: true, description: The last key epoch that the caller has, schema: {$ref: '#/components/schemas/Count'}}
      responses:
        '200': {$ref: '#/components/responses/Binary'}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/time:
    get:
      operationId: getTimeProof
      tags: [origin, mirror]
      summary: A signed timestamp that covers the nonce
      parameters:
        - {name: nonce, in: query, required: true, description: 32 random bytes, schema: {$ref: '#/components/schemas/Base64Url'}}
        - {$ref: '#/components/parameters/Delegated'}
        - {name: relayed, in: query, description: 1 marks a mirror's request to a shield, schema: {$ref: '#/components/schemas/Count'}}
        - {$ref: '#/components/parameters/Close'}
      responses:
        '200': {$ref: '#/components/responses/Binary'}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/confirmed-root:
    get:
      operationId: getConfirmedRoot
      tags: [mirror]
      summary: The signed root of a shield whose key epoch the origin has confirmed; other mirrors refuse (guides/shields.md)
      parameters:
        - {$ref: '#/components/parameters/Close'}
      responses:
        '200': {$ref: '#/components/responses/Text'}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /log/checkpoint:
    get:
      operationId: getNewestCheckpoint
      tags: [origin, mirror]
      summary: The checkpoint of the newest log of roots (guides/root-log.md)
      responses:
        '200': {$ref: '#/components/responses/Text'}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /log/{epoch}/checkpoint:
    get:
      operationId: getCheckpoint
      tags: [origin, mirror]
      summary: The cosigned checkpoint of one key epoch's log
      parameters:
        - {name: epoch, in: path, required: true, schema: {type: integer}}
      responses:
        '200': {$ref: '#/components/responses/Text'}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /log/{epoch}/tile/{path+}:
    get:
      operationId: getTile
      tags: [origin, mirror]
      summary: A tile or entry bundle of c2sp.org/tlog-tiles
      parameters:
        - {name: epoch, in: path, required: true, schema: {type: integer}}
        - {name: path+, in: path, required: true, description: "The rest of the path, with its slashes, such as 0/x001/234.p/8", schema: {type: string}}
      responses:
        '200': {$ref: '#/components/responses/Binary'}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/log-proof:
    get:
      operationId: getLogProof
      tags: [origin, mirror]
      summary: The entries of up to 64 versions, with their proof (formats/protocol.md)
      parameters:
        - {name: q, in: query, required: true, description: A log query, schema: {$ref: '#/components/schemas/Base64Url'}}
      responses:
        '200': {$ref: '#/components/responses/Binary'}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/log-entries:
    get:
      operationId: getLogEntries
      tags: [origin, mirror]
      summary: The endorsement of the checkpoint, and a proof of the entries from size - 1 to before size + 256
      parameters:
        - {name: epoch, in: query, required: true, schema: {type: integer}}
        - {name: size, in: query, required: true, description: The entries that the requester has, schema: {type: integer}}
        - {name: cosignatures, in: query, description: The cosignatures on its checkpoint, schema: {type: integer, default: 0}}
      responses:
        '200': {$ref: '#/components/responses/Binary'}
        '204': {description: The node has nothing newer}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/log-fork:
    get:
      operationId: getLogFork
      tags: [mirror]
      summary: Evidence of two histories in the log, for finchpost verify
      responses:
        '200':
          description: The evidence
          content: {application/json: {schema: {type: object}}}
        '204': {description: The mirror has seen no fork}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/delegation:
    get:
      operationId: getDelegation
      tags: [origin]
      summary: A shield's delegation, and the time proof of its nonce (formats/nodes.md)
      security: [{}, mirrorCredential: []]
      parameters:
        - {name: nonce, in: query, required: true, description: 32 random bytes, schema: {$ref: '#/components/schemas/Base64Url'}}
      responses:
        '200': {$ref: '#/components/responses/Binary'}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/write:
    post:
      operationId: writeTransactions
      tags: [origin]
      summary: Apply transactions in order, each atomically and at most once (formats/write-api.md)
      security: [token: [moderator]]
      parameters:
        - {name: Finchpost-Guards, in: header, description: "Any of takedowns and empty_companies, separated by commas; empty for none (formats/write-api.md)", schema: {type: string, default: takedowns}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/WriteRequest'}}}
      responses:
        '200':
          description: One result per transaction
          content: {application/json: {schema: {$ref: '#/components/schemas/WriteResponse'}}}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/mirrors:
    post:
      operationId: enrolMirror
      tags: [origin]
      summary: Enrol a mirror, or update its settings
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/EnrolmentRequest'}}}
      responses:
        '200':
          description: The mirror's entry
          headers: {finchpost-status-reason: {description: The reason for the entry's status without the origin's addresses, schema: {type: string}}}
          content: {application/json: {schema: {$ref: '#/components/schemas/DirectoryEntry'}}}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/admin/overview:
    get:
      operationId: getOverview
      tags: [origin]
      summary: The control state, without private keys
      security: [token: [viewer]]
      parameters:
        - {name: version, in: query, description: Status 410 if a restore has lost this version, schema: {$ref: '#/components/schemas/Count'}}
        - {name: regions, in: query, description: Adds the member regions, schema: {const: true}}
        - {name: slow_start, in: query, description: Adds the member slow_start to each enrolment whose weight is still growing, schema: {const: true}}
      responses:
        '200':
          description: Except for an operator, credentials and invitations are empty
          content: {application/json: {schema: {$ref: '#/components/schemas/Overview'}}}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/admin/companies/{company}:
    get:
      operationId: getCompany
      tags: [origin]
      summary: What a company holds, at a version that has every acknowledged write
      security: [token: [moderator]]
      parameters:
        - {name: company, in: path, required: true, description: A host name or a company hash, schema: {type: string}}
      responses:
        '200':
          description: The counts are 0 for an unknown company
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [version, record_count, review_count]
                properties:
                  version: {type: integer}
                  record_count: {type: integer}
                  review_count: {type: integer}
                  score: {type: string}
                  newest_review_key: {type: string}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/admin/exports:
    post:
      operationId: openExport
      tags: [origin]
      summary: Hold the current version on this node, until its last page is read or it is idle for 5 minutes
      security: [token: [moderator]]
      requestBody:
        content: {application/json: {schema: {type: object}}}
      responses:
        '200':
          description: The export
          content: {application/json: {schema: {$ref: '#/components/schemas/Export'}}}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/admin/exports/{id}:
    get:
      operationId: getExportPage
      tags: [origin]
      summary: About 2 MB of records, ordered by company hash and key
      security: [token: [moderator]]
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: cursor, in: query, required: true, description: '0, or the previous next', schema: {type: integer}}
      responses:
        '200':
          description: The last page is empty, and has no next
          content: {application/json: {schema: {$ref: '#/components/schemas/ExportPage'}}}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/admin/names:
    post:
      operationId: recordNames
      tags: [origin]
      summary: Name companies that are known only by hash
      security: [token: [moderator]]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/NameList'}}}
      responses:
        '204': {description: Recorded}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/admin/log-format:
    get:
      operationId: getLogFormat
      tags: [origin]
      summary: Read the log format; the guards of a write take effect from 4, and cover converted text ids from 5
      security: [token: [moderator]]
      responses:
        '200':
          description: The format, which never decreases
          content: {application/json: {schema: {type: object, required: [log_format], properties: {log_format: {type: integer}}}}}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/admin/redirects/{company}:
    get:
      operationId: getRedirect
      tags: [origin]
      summary: Read a company's alias or seller rules
      security: [token: [moderator]]
      parameters:
        - {name: company, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: The value of its `redirect` record, if it has one
          content: {application/json: {schema: {type: object, properties: {value: {type: string}}}}}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/admin/aliases:
    get:
      operationId: listAliases
      tags: [origin]
      summary: List aliases by ascending partition hash
      security: [token: [moderator]]
      parameters:
        - {name: company, in: query, description: Only aliases with this name or target, schema: {type: string}}
        - {name: after, in: query, description: The last alias of the previous page, schema: {type: string}}
        - {name: sellers, in: query, description: '1 adds hidden_seller, a seller of the alias that has records', schema: {type: integer}}
      responses:
        '200':
          description: At most 5,000 aliases; fewer end the list
          content:
            application/json:
              schema:
                type: object
                required: [aliases]
                properties:
                  aliases:
                    type: array
                    items: {type: object, required: [alias, target], properties: {alias: {type: string}, target: {type: string}, hidden_seller: {type: string}}}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/admin/removed-keys:
    post:
      operationId: selectRemovedKeys
      tags: [origin]
      summary: Find keys whose put would undo a takedown
      security: [token: [moderator]]
      parameters:
        - {name: takedowns_only, in: query, description: "1 omits reviews that only a move or a restorable delete removed", schema: {$ref: '#/components/schemas/Count'}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/KeyList'}}}
      responses:
        '200':
          description: Those of the request's keys
          content: {application/json: {schema: {$ref: '#/components/schemas/KeyList'}}}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/admin/new-reviews:
    post:
      operationId: selectNewReviews
      tags: [origin]
      summary: Find keys that are not stored, of companies that have reviews
      security: [token: [moderator]]
      parameters:
        - {name: any_id, in: query, description: "1 also lists companies whose median review has no integer id", schema: {$ref: '#/components/schemas/Count'}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/KeyList'}}}
      responses:
        '200':
          description: Each such key's index in the request, with the key and any date of that median review
          content:
            application/json:
              schema:
                type: object
                required: [reviews]
                properties:
                  reviews:
                    type: array
                    items:
                      type: object
                      required: [index, stored]
                      properties:
                        index: {type: integer}
                        stored: {type: object, required: [key], properties: {key: {type: string}, date: {type: string}}}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/admin/audit:
    get:
      operationId: getAuditPage
      tags: [origin]
      summary: Applied transactions, oldest first (guides/moderator.md)
      security: [token: [moderator]]
      parameters:
        - {name: timestamp_millis, in: query, schema: {type: integer, default: 0}}
        - {name: chunk_index, in: query, schema: {type: integer, default: 0}}
        - {name: company, in: query, schema: {type: string}}
      responses:
        '200':
          description: Continue with the members of next, even after an empty page
          content: {application/json: {schema: {$ref: '#/components/schemas/AuditPage'}}}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/admin/purge:
    post:
      operationId: requestPurge
      tags: [origin]
      summary: Make every node erase removed records from its disk now (guides/operator.md)
      security: [token: [operator]]
      requestBody:
        content: {application/json: {schema: {type: object}}}
      responses:
        '200':
          description: The version through which nodes will purge
          content:
            application/json:
              schema: {type: object, required: [version], properties: {version: {type: integer, format: int64}}}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/admin/shards:
    get:
      operationId: getShardStatus
      tags: [origin]
      summary: The shards' number and size, and what a split waits for (guides/operator.md)
      security: [token: [viewer]]
      responses:
        '200':
          description: The shards after the request
          content: {application/json: {schema: {$ref: '#/components/schemas/ShardStatus'}}}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/admin/shards/split:
    post:
      operationId: requestSplit
      tags: [origin]
      summary: Request a split; idempotent
      security: [token: [operator]]
      parameters: [$ref: '#/components/parameters/IdempotencyKey']
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [shard_count, force]
              properties:
                shard_count: {type: integer, description: A power of two up to 512}
                force: {type: boolean, description: Whether to split without waiting for mirrors}
      responses:
        '200':
          description: The shards after the request
          content: {application/json: {schema: {$ref: '#/components/schemas/ShardStatus'}}}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/admin/shards/cancel-split:
    post:
      operationId: cancelSplit
      tags: [origin]
      summary: Withdraw the pending split
      security: [token: [operator]]
      parameters: [$ref: '#/components/parameters/IdempotencyKey']
      requestBody:
        content: {application/json: {schema: {type: object}}}
      responses:
        '200':
          description: The shards after the request
          content: {application/json: {schema: {$ref: '#/components/schemas/ShardStatus'}}}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/admin/commands:
    post:
      operationId: executeCommand
      tags: [origin]
      summary: Change a credential, an invitation or a mirror
      security: [token: [operator]]
      parameters: [$ref: '#/components/parameters/IdempotencyKey']
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/OperatorCommand'}}}
      responses:
        '204': {description: 'Applied, and part of a signed version'}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/admin/keys:
    post:
      operationId: rotateKey
      tags: [origin]
      summary: Start the next key epoch
      security: [token: [operator]]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/KeyChange'}}}
      responses:
        '204': {description: Applied}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/admin/members:
    post:
      operationId: changeMembers
      tags: [origin]
      summary: Replace the set of origin nodes; idempotent
      security: [token: [operator]]
      parameters:
        - name: expected_ids
          in: query
          description: The current members' ids, sorted and separated by commas. Status 409 if the members are neither these nor the requested ones.
          schema: {type: string}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Membership'}}}
      responses:
        '204': {description: Applied}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/admin/gate-override:
    post:
      operationId: overrideGate
      tags: [origin]
      summary: Let this node vote without its absent peers, which can lose writes (design/consensus.md)
      security: [token: [operator]]
      parameters:
        - name: Finchpost-Secret-Proof
          in: header
          required: true
          description: HMAC-SHA256 of the credential's `token_hash`, in hexadecimal. The key is the 64 characters of `cluster.secret`.
          schema: {type: string}
      responses:
        '204': {description: Applied}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/admin/backups:
    post:
      operationId: createBackup
      tags: [origin]
      summary: Create a checkpoint on this node
      security: [token: [archiver]]
      responses:
        '200':
          description: Kept until it is unread for 5 minutes
          content: {application/json: {schema: {$ref: '#/components/schemas/Backup'}}}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/admin/backups/{id}/{file}:
    get:
      operationId: readBackupChunk
      tags: [origin]
      summary: Up to 4 MiB of a checkpoint file
      security: [token: [archiver]]
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: file, in: path, required: true, schema: {type: string}}
        - {name: offset, in: query, required: true, description: In bytes, schema: {$ref: '#/components/schemas/Count'}}
      responses:
        '200': {$ref: '#/components/responses/Binary'}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/admin/backups/{id}/release:
    post:
      operationId: releaseBackup
      tags: [origin]
      summary: Delete a checkpoint, which delays purges; idempotent
      security: [token: [archiver]]
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        '204': {description: Deleted}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/archive/progress:
    post:
      operationId: reportArchiveProgress
      tags: [origin]
      summary: Report what the archive holds, and learn this node's latest version (guides/archive.md)
      security: [token: [archiver]]
      parameters:
        - {name: Finchpost-Archive-Id, in: header, description: The archive that the report describes. The node counts what all archives of the credential have, schema: {type: string}}
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/ArchiveReport'}}}}
      responses:
        '200':
          description: The node's state. It ignores the progress of another history or credential, and any beyond its own log
          headers:
            Finchpost-Signed-Millis: {description: The signed time of the node's latest version, schema: {type: integer, format: int64}}
          content: {application/json: {schema: {$ref: '#/components/schemas/ArchiveNodeState'}}}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/archive/log:
    get:
      operationId: readCommittedLog
      tags: [origin]
      summary: Committed log entries, up to the one that reaches 4 MiB; status 410 if the first is compacted
      security: [token: [archiver]]
      parameters:
        - {name: history, in: query, required: true, description: The history id, schema: {type: string}}
        - {name: first, in: query, required: true, description: A log index, schema: {$ref: '#/components/schemas/Count'}}
        - {name: last, in: query, required: true, description: A log index, schema: {$ref: '#/components/schemas/Count'}}
        - {name: digest, in: query, description: 'If true, only the digest of the entries; status 503 until the last is committed', schema: {type: string, enum: ['true', 'false']}}
      responses:
        '200': {$ref: '#/components/responses/Binary'}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/section:
    get:
      operationId: getSection
      tags: [origin, mirror]
      summary: One bucket's proof, for a mirror that forwards a lookup (formats/nodes.md)
      parameters:
        - {$ref: '#/components/parameters/Query'}
        - {name: bucket_hash, in: query, required: true, description: The hash of the bucket in a recent version, schema: {$ref: '#/components/schemas/Base64Url'}}
        - {name: base, in: query, description: 'Fingerprints of an outdated section, which allow a difference as the response (formats/nodes.md)', schema: {$ref: '#/components/schemas/Base64Url'}}
      responses:
        '200': {$ref: '#/components/responses/Binary'}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
    post:
      operationId: getSectionByPost
      tags: [origin, mirror]
      summary: The same, for parameters over 6,000 characters
      requestBody: {$ref: '#/components/requestBodies/QueryString'}
      responses:
        '200': {$ref: '#/components/responses/Binary'}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/sections:
    post:
      operationId: getSectionBatch
      tags: [mirror]
      summary: Differences of up to 32 sections, for a mirror that refreshes ahead (formats/nodes.md)
      requestBody: {required: true, description: At most 64 KiB, content: {application/octet-stream: {}}}
      responses:
        '200': {$ref: '#/components/responses/Binary'}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/purge:
    get:
      operationId: getPurgeStatus
      tags: [origin, mirror]
      summary: The version through which removed values have left the node's disk
      responses:
        '200':
          description: 0 before the first purge
          content:
            application/json:
              schema: {type: object, required: [purged_version], properties: {purged_version: {type: integer, format: int64}}}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/relay/{gateway}:
    post:
      operationId: relayPrivateLookup
      tags: [mirror]
      summary: Passes an encrypted lookup to a gateway (design/private-lookups.md). Content-Type is optional, which spares browsers a preflight
      parameters:
        - {name: gateway, in: path, required: true, description: The id of an online mirror of another operator, schema: {type: string}}
      requestBody: {required: true, content: {message/ohttp-req: {}}}
      responses:
        '200': {description: The gateway's response, content: {message/ohttp-res: {}}}
        '424': {description: The gateway is unreachable or refused the request, content: {text/plain: {}}}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/gateway:
    post:
      operationId: answerPrivateLookup
      tags: [mirror]
      summary: Answers a GET /v1/lookup that is encrypted to the mirror's gateway_key (RFC 9458)
      requestBody: {required: true, content: {message/ohttp-req: {}}}
      responses:
        '200': {description: The padded answer or refusal, content: {message/ohttp-res: {}}}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/audit-notice:
    post:
      operationId: noteAudit
      tags: [mirror]
      summary: Says that one answered lookup was an audit. Unauthenticated; it only lowers the status's client_request_count
      responses:
        '204': {description: Counted}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/fork-evidence:
    get:
      operationId: getForkEvidence
      tags: [origin, mirror]
      summary: Two signed roots or manifests that prove a forked history (guides/monitoring.md)
      responses:
        '200':
          description: The notes have different headers for one version, or are consecutive manifests whose hashes do not chain
          content: {application/json: {schema: {$ref: '#/components/schemas/ForkEvidence'}}}
        '204': {description: The node has no such notes}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/shards:
    get:
      operationId: getReadyShards
      tags: [origin, mirror]
      summary: The shards that the node holds completely
      responses:
        '200':
          description: An origin node reports a single shard
          content: {application/json: {schema: {$ref: '#/components/schemas/ReadyShards'}}}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/manifest:
    get:
      operationId: getManifest
      tags: [mirror]
      summary: The newest manifest that the mirror has applied (formats/nodes.md)
      parameters:
        - {name: max_version, in: query, description: The highest version to return. Status 404 if the mirror retains only later ones, schema: {$ref: '#/components/schemas/Count'}}
      responses:
        '200': {$ref: '#/components/responses/Text'}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/manifest-chain:
    get:
      operationId: getManifestChain
      tags: [mirror]
      summary: The manifests that lead to the latest change of key epoch (formats/nodes.md)
      responses:
        '200': {$ref: '#/components/responses/Binary'}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/feed/announcement:
    get:
      operationId: getAnnouncement
      tags: [origin, mirror]
      summary: The versions that the node offers; with parameters, a long poll of up to 5 s (formats/nodes.md)
      security: [{}, mirrorCredential: []]
      parameters:
        - {name: from, in: query, description: The versions that end the poll, schema: {$ref: '#/components/schemas/TopicVersions'}}
        - {name: epoch, in: query, description: Any other key epoch ends the poll, schema: {$ref: '#/components/schemas/Count'}}
        - {name: root, in: query, description: A root above this version ends the poll, schema: {$ref: '#/components/schemas/Count'}}
      responses:
        '200': {$ref: '#/components/responses/Binary'}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/feed/payloads:
    get:
      operationId: getPayloads
      tags: [origin, mirror]
      summary: A batch of manifests, summaries and deltas (formats/nodes.md)
      security: [{}, mirrorCredential: []]
      parameters:
        - {name: from, in: query, required: true, description: The first version of each topic, schema: {$ref: '#/components/schemas/TopicVersions'}}
        - {name: wait, in: query, description: 1 holds the request for up to 5 s, schema: {$ref: '#/components/schemas/Count'}}
      responses:
        '200': {$ref: '#/components/responses/Binary'}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/repair/top-tree:
    post:
      operationId: compareTopTree
      tags: [origin, mirror]
      summary: The top-tree nodes that differ from the fingerprints sent (formats/nodes.md)
      requestBody: {$ref: '#/components/requestBodies/Repair'}
      responses:
        '200': {$ref: '#/components/responses/Binary'}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/repair/missing:
    post:
      operationId: listMissingBuckets
      tags: [origin, mirror]
      summary: Which buckets of a range the node lacks (formats/nodes.md)
      requestBody: {$ref: '#/components/requestBodies/Repair'}
      responses:
        '200': {$ref: '#/components/responses/Binary'}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/repair/split-keys:
    post:
      operationId: listSplitKeys
      tags: [origin, mirror]
      summary: Keys that divide a key range of a large bucket equally (formats/nodes.md)
      requestBody: {$ref: '#/components/requestBodies/Repair'}
      responses:
        '200': {$ref: '#/components/responses/Binary'}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/repair/matches:
    post:
      operationId: matchRanges
      tags: [origin, mirror]
      summary: Which of the fingerprinted key ranges match (formats/nodes.md)
      requestBody: {$ref: '#/components/requestBodies/Repair'}
      responses:
        '200': {$ref: '#/components/responses/Binary'}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/repair/records:
    post:
      operationId: getRangeRecords
      tags: [origin, mirror]
      summary: The records of key ranges, with proofs (formats/nodes.md)
      requestBody: {$ref: '#/components/requestBodies/Repair'}
      responses:
        '200': {$ref: '#/components/responses/Binary'}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/repair/directory:
    post:
      operationId: getDirectoryRecords
      tags: [origin, mirror]
      summary: The directory's records, with proofs (formats/nodes.md)
      requestBody: {$ref: '#/components/requestBodies/Repair'}
      responses:
        '200': {$ref: '#/components/responses/Binary'}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /v1/status:
    get:
      operationId: getStatus
      tags: [origin, mirror]
      summary: The node's own, unsigned report
      responses:
        '200':
          description: Depends on the node type
          content: {application/json: {schema: {$ref: '#/components/schemas/NodeStatus'}}}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /:
    get:
      operationId: getStatusPage
      tags: [mirror]
      summary: The status as a web page
      responses:
        '200': {description: A page without scripts, content: {text/html: {}}}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /healthz:
    get:
      operationId: checkHealth
      tags: [origin, mirror]
      summary: Succeeds while the process serves HTTP
      responses:
        '200': {$ref: '#/components/responses/Text'}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /readyz:
    get:
      operationId: checkReadiness
      tags: [origin, mirror]
      summary: Succeeds while the node can answer lookups; otherwise 503 with the cause
      responses:
        '200': {$ref: '#/components/responses/Text'}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
  /metrics:
    get:
      operationId: getMetrics
      tags: [origin, mirror]
      summary: Prometheus metrics (guides/monitoring.md)
      responses:
        '200': {$ref: '#/components/responses/Text'}
        4XX: {$ref: '#/components/responses/Refused'}
        5XX: {$ref: '#/components/responses/Unavailable'}
components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: The token in admin.json. The operator role includes every other, and the moderator role includes the viewer role.
    mirrorCredential:
      type: apiKey
      in: header
      name: finchpost-mirror
      description: A mirror's id and signature (formats/nodes.md).
  parameters:
    Query: {name: q, in: query, required: true, description: An encoded query, schema: {$ref: '#/components/schemas/Base64Url'}}
    MinVersion: {name: min_version, in: query, description: The client's version floor, schema: {$ref: '#/components/schemas/Count'}}
    FloorRoot: {name: root, in: query, description: The floor's signed root, schema: {$ref: '#/components/schemas/Base64Url'}}
    Nonce: {name: nonce, in: query, description: 32 random bytes. The header Time-Proof may have their proof, schema: {$ref: '#/components/schemas/Base64Url'}}
    Delegated: {name: delegated, in: query, description: 1 accepts a shield's time proof as well as the origin's, schema: {$ref: '#/components/schemas/Count'}}
    Close: {name: close, in: query, description: "1, as the last parameter, closes a connection that has carried no lookup (formats/protocol.md)", schema: {$ref: '#/components/schemas/Count'}}
    IdempotencyKey: {name: Idempotency-Key, in: header, description: A random text. A request that repeats it with the same body changes nothing and gets the first outcome, schema: {type: string}}
  requestBodies:
    QueryString: {required: true, description: The query string of the GET form, content: {text/plain: {}}}
    Repair: {required: true, description: At most 256 KiB, content: {application/octet-stream: {}}}
  responses:
    Binary: {description: The encoding that formats/protocol.md or the named page defines, content: {application/octet-stream: {}}}
    Text: {description: UTF-8 text, content: {text/plain: {}}}
    Behind: {description: The node is behind min_version. The body is its signed root., content: {text/plain: {}}}
    Refused:
      description: >-
        The request changed nothing, and the body names the cause: invalid (400), no valid credential (401),
        insufficient role (403), not on this node (404), a conflict (409), too large (413) or overload (429).
      headers:
        Retry-After: {description: Seconds; with 429, schema: {type: integer}}
        Finchpost-Not-Proposed: {description: With 429 to a write. Without it the status may be a proxy's and the outcome is unknown, schema: {type: boolean}}
      content: {text/plain: {}}
    Unavailable:
      description: Try another node. After status 500, the outcome of a write is unknown.
      headers:
        Retry-After: {description: Seconds; with 503, schema: {type: integer}}
        Finchpost-Not-Proposed: {description: With 503 to a write. Without it the status may be a proxy's and the outcome is unknown, schema: {type: boolean}}
      content: {text/plain: {}}
  schemas:
    Count: {type: integer, format: int64, minimum: 0}
    Timestamp: {type: integer, format: int64, description: Milliseconds since 1970}
    Base64Url: {type: string, pattern: '^[A-Za-z0-9_-]*$'}
    Label: {type: string, pattern: '^[a-z0-9][a-z0-9-]{0,62}$'}
    SignedNote: {type: string, description: A signed note (formats/protocol.md)}
    TopicVersions: {type: string, pattern: '^(\d+:\d+(,\d+:\d+)*)?$', description: 'TOPIC:VERSION pairs'}
    ShardIndexes: {type: array, items: {type: integer, minimum: 0}}
    Export:
      type: object
      required: [id, version]
      properties:
        id: {type: string}
        version: {type: integer, format: int64}
    ExportPage:
      type: object
      required: [records]
      properties:
        records:
          type: array
          items:
            description: Has exactly one of company and company_hash.
            type: object
            required: [key, value]
            properties:
              company: {type: string}
              company_hash: {type: string}
              key: {type: string}
              value: {type: string}
        next: {type: integer, format: int64}
    NameList:
      type: object
      required: [names]
      properties:
        names: {type: array, maxItems: 5000, items: {type: string}}
    KeyList:
      type: object
      required: [keys]
      properties:
        keys:
          type: array
          maxItems: 5000
          items:
            type: object
            required: [company, key]
            properties:
              company: {type: string}
              key: {type: string}
    AuditPage:
      type: object
      required: [entries]
      properties:
        entries:
          type: array
          items:
            type: object
            required: [version, time, credential, id, operations]
            properties:
              version: {type: integer, format: int64}
              time: {type: string, format: date-time}
              credential: {type: string}
              id: {type: string}
              reason: {type: string}
              operations: {type: array, description: Without values, items: {$ref: '#/components/schemas/Operation'}}
        next:
          type: object
          required: [timestamp_millis, chunk_index]
          properties:
            timestamp_millis: {type: integer, format: int64}
            chunk_index: {type: integer}
    WriteRequest:
      type: object
      required: [transactions]
      properties:
        transactions: {type: array, maxItems: 10000, items: {$ref: '#/components/schemas/Transaction'}}
    Transaction:
      type: object
      required: [id, operations]
      properties:
        id: {type: string, pattern: '^[!-~]{1,128}$', description: The idempotency key}
        preconditions: {type: array, items: {$ref: '#/components/schemas/Precondition'}}
        operations: {type: array, minItems: 1, items: {$ref: '#/components/schemas/Operation'}}
        reason: {type: string, maxLength: 1000, description: For the audit trail}
        if_unchanged_since: {type: integer, description: "A version. Replaces the takedowns guard: the transaction is refused if one of its records was put or deleted, or its company deleted, later (formats/write-api.md)"}
        restorable_deletes: {type: boolean, description: "The deletes only follow a dump, so finchpost diff may put those reviews again"}
    Operation:
      description: put needs key and value, delete needs key, and delete_company takes neither.
      type: object
      required: [op, company]
      properties:
        op: {enum: [put, delete, delete_company]}
        company: {type: string, description: "A host name, a URL or a company hash. The member may also be named company_hash.", examples: [shop.example]}
        key: {type: string, examples: [score, review/17]}
        value: {type: string}
    Precondition:
      description: Has exactly one of exists and value.
      type: object
      required: [company, key]
      properties:
        company: {type: string}
        key: {type: string}
        exists: {type: boolean}
        value: {type: string}
    WriteResponse:
      type: object
      required: [results]
      properties:
        results: {type: array, items: {$ref: '#/components/schemas/WriteResult'}}
    WriteResult:
      description: An acknowledged result has a version, the others a reason. So has an acknowledged one with a review that cannot be indexed. After unknown, retry with the same id.
      type: object
      required: [id, outcome]
      properties:
        id: {type: string}
        outcome: {enum: [acknowledged, refused, unknown]}
        version: {type: integer, format: int64}
        reason: {type: string}
    EnrolmentRequest:
      type: object
      required: [statement]
      properties:
        statement: {type: string, description: A note signed with the mirror's key (design/origin.md)}
        invitation_secret: {type: string}
    DirectoryEntry:
      type: object
      required: [id, region, url, weight, status, key, operator, shard_count, shards]
      properties:
        id: {$ref: '#/components/schemas/Label'}
        region: {$ref: '#/components/schemas/Label'}
        url: {type: string}
        weight: {type: integer, format: int64}
        status: {enum: [online, offline, delisted]}
        key: {type: string}
        operator: {type: string}
        shard_count: {type: integer, format: int64}
        shards: {$ref: '#/components/schemas/ShardIndexes'}
        shield: {const: true}
        gateway_key: {type: string, description: A key configuration of RFC 9458 in base64}
    NodeAddress:
      type: object
      required: [id, url, region, weight]
      properties:
        id: {$ref: '#/components/schemas/Label'}
        url: {type: string}
        region: {$ref: '#/components/schemas/Label'}
        weight: {type: integer, format: int64}
    Member:
      type: object
      required: [id, address]
      properties:
        id: {type: string}
        address: {type: string}
    Overview:
      type: object
      required: [trust_roots, allow_private_addresses, members, origins, mirrors, credentials, invitations]
      properties:
        trust_roots: {type: array, items: {$ref: '#/components/schemas/SignedNote'}}
        ca_certificate: {type: string}
        allow_private_addresses: {type: boolean}
        members: {type: array, items: {$ref: '#/components/schemas/Member'}}
        origins: {type: array, items: {$ref: '#/components/schemas/NodeAddress'}}
        mirrors: {type: array, items: {$ref: '#/components/schemas/MirrorRecord'}}
        credentials: {type: array, items: {$ref: '#/components/schemas/Credential'}}
        invitations: {type: array, items: {$ref: '#/components/schemas/Invitation'}}
        regions: {type: object, additionalProperties: {$ref: '#/components/schemas/Coordinates'}}
    Coordinates:
      type: object
      required: [latitude, longitude]
      properties:
        latitude: {type: number, minimum: -90, maximum: 90}
        longitude: {type: number, minimum: -180, maximum: 180}
    ShardStatus:
      type: object
      required: [shard_count, max_shard_count, largest_shard_bytes, max_shard_bytes]
      properties:
        shard_count: {type: integer}
        max_shard_count: {type: integer}
        largest_shard_bytes: {type: integer, format: int64}
        max_shard_bytes: {type: integer, format: int64}
        pending_split:
          type: object
          required: [shard_count, requested_at_millis, outdated_mirror_ids]
          properties:
            shard_count: {type: integer}
            requested_at_millis: {type: integer, format: int64}
            outdated_mirror_ids: {type: array, items: {type: string}}
        wait_reason: {type: string}
    MirrorRecord:
      type: object
      required: [entry, status_since_millis, status_reason]
      properties:
        entry: {$ref: '#/components/schemas/DirectoryEntry'}
        enrolment: {$ref: '#/components/schemas/Enrolment'}
        status_since_millis: {$ref: '#/components/schemas/Timestamp'}
        status_reason: {type: string}
    Enrolment:
      type: object
      required: [disk_quota_bytes, sequence]
      properties:
        disk_quota_bytes: {type: integer, format: int64}
        sequence: {type: integer, format: int64}
        invitation_id: {type: string}
        contact: {type: string, maxLength: 200}
        slow_start:
          type: object
          required: [target_weight, since_millis]
          properties:
            target_weight: {type: integer}
            since_millis: {$ref: '#/components/schemas/Timestamp'}
    Credential:
      type: object
      required: [name, role, token_hash]
      properties:
        name: {$ref: '#/components/schemas/Label'}
        role: {enum: [archiver, viewer, moderator, operator]}
        token_hash: {type: string}
    Invitation:
      type: object
      required: [operator, token_hash, remaining_count, expires_at_millis]
      properties:
        shield: {type: boolean, description: Whether the mirrors that it admits become shields}
        operator: {$ref: '#/components/schemas/Label'}
        token_hash: {type: string}
        remaining_count: {type: integer, format: int64}
        expires_at_millis: {$ref: '#/components/schemas/Timestamp'}
    OperatorCommand:
      oneOf:
        - {$ref: '#/components/schemas/AddCredential'}
        - {$ref: '#/components/schemas/RevokeCredential'}
        - {$ref: '#/components/schemas/AddInvitation'}
        - {$ref: '#/components/schemas/RevokeById'}
        - {$ref: '#/components/schemas/SetDelisted'}
        - {$ref: '#/components/schemas/LocateRegion'}
    AddCredential:
      type: object
      required: [type, credential]
      properties:
        type: {const: add_credential}
        credential: {$ref: '#/components/schemas/Credential'}
    RevokeCredential:
      type: object
      required: [type, name]
      properties:
        type: {const: revoke_credential}
        name: {type: string}
    AddInvitation:
      type: object
      required: [type, invitation]
      properties:
        type: {const: add_invitation}
        invitation: {$ref: '#/components/schemas/Invitation'}
    RevokeById:
      type: object
      required: [type, id]
      properties:
        type: {enum: [revoke_invitation, revoke_mirror]}
        id: {type: string}
    SetDelisted:
      type: object
      required: [type, id, delisted, now_millis]
      properties:
        type: {const: set_delisted}
        id: {type: string}
        delisted: {type: boolean}
        now_millis: {$ref: '#/components/schemas/Timestamp'}
    LocateRegion:
      type: object
      required: [type, region]
      properties:
        type: {const: locate_region}
        region: {type: string}
        coordinates: {$ref: '#/components/schemas/Coordinates', description: Omitted to remove the location}
    KeyChange:
      type: object
      required: [trust_root, online_key]
      properties:
        trust_root: {$ref: '#/components/schemas/SignedNote'}
        online_key: {type: string, description: The private key}
    Membership:
      type: object
      required: [members, origins]
      properties:
        members: {type: array, items: {$ref: '#/components/schemas/Member'}}
        origins: {type: array, items: {$ref: '#/components/schemas/NodeAddress'}}
    Backup:
      type: object
      required: [id, file_sizes]
      properties:
        id: {type: string}
        file_sizes: {type: object, additionalProperties: {$ref: '#/components/schemas/Count'}}
    LogPosition:
      type: object
      required: [term, index]
      properties:
        term: {$ref: '#/components/schemas/Count'}
        index: {$ref: '#/components/schemas/Count'}
    ArchiveReport:
      type: object
      required: [progress, known_version, trust_digest]
      properties:
        history_id: {type: string}
        known_version: {type: integer, format: int64, description: The reply lists the recent seals after it.}
        trust_digest: {type: string, description: The SHA-256 of the archive's concatenated trust roots.}
        progress:
          type: object
          required: [copied_index, restorable, base_millis, purged_version]
          properties:
            copied_index: {$ref: '#/components/schemas/Count'}
            restorable: {$ref: '#/components/schemas/LogPosition'}
            base_millis: {$ref: '#/components/schemas/Count'}
            purged_version: {$ref: '#/components/schemas/Count'}
    ArchiveNodeState:
      type: object
      required: [history_id, version, position, purge_version, seals, origin_urls, trust_roots]
      properties:
        history_id: {type: string}
        version: {$ref: '#/components/schemas/Count'}
        position: {$ref: '#/components/schemas/LogPosition'}
        purge_version: {$ref: '#/components/schemas/Count'}
        seals:
          type: array
          items:
            type: object
            required: [version, position, root_digest]
            properties:
              version: {$ref: '#/components/schemas/Count'}
              position: {$ref: '#/components/schemas/LogPosition'}
              root_digest: {type: string}
        origin_urls: {type: array, items: {type: string}}
        trust_roots: {type: array, items: {type: string}, description: Empty if they match the report's digest.}
    ReadyShards:
      type: object
      required: [format, latest_version, shard_count, shards]
      properties:
        format: {const: 1}
        latest_version: {type: integer, format: int64}
        shard_count: {type: integer, format: int64}
        shards: {$ref: '#/components/schemas/ShardIndexes'}
    NodeStatus:
      oneOf:
        - {$ref: '#/components/schemas/OriginStatus'}
        - {$ref: '#/components/schemas/MirrorStatus'}
    ForkEvidence:
      type: object
      required: [format, first_note, second_note]
      properties:
        format: {const: 1}
        first_note: {type: string}
        second_note: {type: string}
    OriginStatus:
      type: object
      required: [id, role, ready, leader, version, signed_version, signing_age_millis, key_epoch, log]
      properties:
        id: {type: string}
        role: {const: origin}
        ready: {type: boolean}
        problem: {type: string}
        fork: {type: string, description: Present if the node has seen two signed roots for one version.}
        archive_warning: {type: string, description: 'Present if the network has no archive, or roots are released without it.'}
        leader: {type: boolean}
        version: {type: integer, format: int64}
        signed_version: {type: integer, format: int64}
        signing_age_millis: {type: integer, format: int64}
        key_epoch: {type: integer, format: int64}
        clock_offset_millis: {type: integer, format: int64}
        log: {$ref: '#/components/schemas/LogStatus'}
    LogStatus:
      type: object
      required: [node_id, term, members, commit_index, applied_index, gate_state]
      properties:
        node_id: {type: string}
        term: {type: integer, format: int64}
        leader_id: {type: string}
        members: {type: array, items: {$ref: '#/components/schemas/Member'}}
        commit_index: {type: integer, format: int64}
        applied_index: {type: integer, format: int64}
        gate_state: {enum: [awaiting_checkpoint, awaiting_peers, catching_up, open]}
        wait_reason: {type: string}
    MirrorStatus:
      type: object
      required: [format, id, key, time_millis, uptime_seconds, fresh, synced, storage, traffic, sync, problems]
      properties:
        format: {const: 1}
        id: {type: string}
        key: {type: string}
        time_millis: {$ref: '#/components/schemas/Timestamp'}
        uptime_seconds: {type: integer, format: int64}
        version: {type: integer, format: int64}
        signed_at_millis: {$ref: '#/components/schemas/Timestamp'}
        fresh: {type: boolean}
        synced: {type: boolean}
        directory_entry: {$ref: '#/components/schemas/DirectoryEntry'}
        shield: {$ref: '#/components/schemas/ShieldStatus'}
        storage: {$ref: '#/components/schemas/MirrorStorage'}
        traffic: {$ref: '#/components/schemas/MirrorTraffic'}
        sync: {$ref: '#/components/schemas/SyncStatus'}
        certificate_expiry_millis: {$ref: '#/components/schemas/Timestamp'}
        problems: {type: array, items: {$ref: '#/components/schemas/MirrorProblem'}}
    ShieldStatus:
      type: object
      required: [signing, remaining_seconds]
      properties:
        signing: {type: boolean}
        remaining_seconds: {type: integer, format: int64, description: For how long it signs without a renewal}
        delegation_expiry_millis: {$ref: '#/components/schemas/Timestamp'}
    MirrorStorage:
      type: object
      required: [assigned, held_shards, ready_shards, held_bucket_count, remaining_bucket_count, used_bytes]
      properties:
        assigned: {type: boolean}
        held_shards: {$ref: '#/components/schemas/ShardIndexes'}
        ready_shards: {$ref: '#/components/schemas/ShardIndexes'}
        held_bucket_count: {type: integer, format: int64}
        remaining_bucket_count: {type: integer, format: int64}
        used_bytes: {type: integer, format: int64}
        quota_bytes: {type: integer, format: int64}
    MirrorTraffic:
      type: object
      required: [client_request_count, shed_request_count, sent_bytes, received_bytes, monthly_bytes, monthly_cap_exhausted]
      properties:
        client_request_count: {type: integer, format: int64, description: Answered lookups without audits}
        shed_request_count: {type: integer, format: int64}
        sent_bytes: {type: integer, format: int64}
        received_bytes: {type: integer, format: int64}
        monthly_bytes: {type: integer, format: int64}
        monthly_cap_bytes: {type: integer, format: int64}
        monthly_cap_exhausted: {type: boolean}
    SyncStatus:
      type: object
      required: [starved, starved_shards, upstreams, subscriber_count]
      properties:
        newest_version: {type: integer, format: int64}
        newest_timestamp_millis: {type: integer, format: int64}
        starved: {type: boolean}
        starved_shards: {$ref: '#/components/schemas/ShardIndexes'}
        upstreams: {type: array, items: {$ref: '#/components/schemas/Upstream'}}
        subscriber_count: {type: integer, format: int64}
        origin_failure: {type: string}
        apply_failure: {type: string}
    Upstream:
      type: object
      required: [id, region, origin, received_bytes]
      properties:
        id: {type: string}
        region: {type: string}
        origin: {type: boolean}
        announced_version: {type: integer, format: int64}
        received_bytes: {type: integer, format: int64}
    MirrorProblem:
      description: guides/volunteer.md lists the codes.
      type: object
      required: [code, cause, remedy]
      properties:
        code: {type: string}
        cause: {type: string}
        remedy: {type: string}
