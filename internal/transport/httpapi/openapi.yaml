openapi: 3.0.3
info:
  title: Treetop
  version: "1"
  description: |
    Updates go to a **branch**, and questions to a **coordinator**. Each operation is tagged with the nodes that serve it.

    A node on a loopback address without `--tokens` needs no token, unless the request comes through a proxy. Any other needs TLS and a bearer token with the right that the
    operation names: `ask`, `ingest` or `admin`. A question about clients or agents also needs `personal`. None implies another.

    A node without tokens gives `admin` on its Unix socket, which a 403 names in the header `Treetop-Admin-Socket`, to root and its own user.
    A call that needs `admin` may have the header `Treetop-Deadline`, a time in RFC 3339 by the node's clock, after which it changes nothing and gets 503. Give it if you will try another coordinator.

    An unknown parameter is an error. Replies may gain fields, and a long one is in gzip if the caller accepts that and is on another machine.
    Keys are chosen by outsiders: escape them before showing them.
tags:
  - name: coordinator
  - name: branch
  - {name: shipper, description: "`treetop ship --receive`, at its `--listen`."}
security:
  - token: []
  - {}

paths:
  /v1/top:
    get:
      tags: [coordinator]
      operationId: top
      summary: The top k keys by one counter
      description: Needs `ask`. An incomplete answer is a 200 too, so look at `status`.
      parameters:
        - {name: by, in: query, description: The counter to rank by., schema: {type: string, default: bytes_saved}}
        - name: also
          in: query
          description: More counters to give for each item, at the same snapshots. Not with the `tput` plan.
          schema: {type: array, items: {type: string}}
        - name: sources
          in: query
          description: Labels, such as `region`, by which to break down the selection's traffic. `name` gives each branch's.
          schema: {type: array, items: {type: string}}
        - {name: k, in: query, description: How many keys., schema: {type: integer, minimum: 1, maximum: 10000, default: 100}}
        - {name: prefix, in: query, description: Only keys that start with this., schema: {type: string}}
        - name: contains
          in: query
          description: Only keys that have every one of these. With `exclude` and `suffix` there may be 16 texts, of 1,024 bytes in all.
          schema: {type: array, items: {type: string, minLength: 1}}
        - {name: exclude, in: query, description: Only keys that have none of these., schema: {type: array, items: {type: string, minLength: 1}}}
        - {name: suffix, in: query, description: Only keys that end with one of these., schema: {type: array, items: {type: string, minLength: 1}}}
        - name: depth
          in: query
          description: Rank groups. A key's group is its text up to and including the Nth `/` after `prefix`, or the whole key if it has fewer. Filters apply to keys, before grouping.
          schema: {type: integer, minimum: 1, maximum: 16}
        - name: group
          in: query
          description: Rank keys by their text before the first `?`. `prefix`, the filters and `depth` then look at that text. A key that starts with `?` stays whole.
          schema: {type: string, enum: [path]}
        - name: compare
          in: query
          description: >-
            With `since` or `last`, gives each item its count in the same window so much earlier, as `before`. It is a multiple of five minutes, and may be in days, months or years, as `1d`, `1mo` or `1y`.
            An open end counts as now. That and the start of `last` are widened to times that branches keep, and other times only with `widen`.
          schema: {type: string}
        - name: sort
          in: query
          description: >-
            `rise`, with `compare`, ranks by how much more an item has than before, and leaves out those that have not risen. `k` is then at most 1,000.
            It gets 400 if the earlier window would have to be widened by more than the rest of the present step, or if no branch had counted by its end.
            Unless three rounds have proven every row, the branches that leave it open are listed as `unproven`. If a branch does not answer, only the figures of those that answered are bounded.
          schema: {type: string, enum: [total, rise], default: total}
        - $ref: "#/components/parameters/of"
        - $ref: "#/components/parameters/where"
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/until"
        - $ref: "#/components/parameters/last"
        - $ref: "#/components/parameters/widen"
        - $ref: "#/components/parameters/wait"
        - name: max_age
          in: query
          description: Accept snapshots up to this old. Without it, they hold every update acknowledged before the question arrived.
          schema: {$ref: "#/components/schemas/Duration"}
        - {name: explain, in: query, description: Tell how the answer was reached., schema: {type: boolean}}
        - {name: tag, in: query, description: A mark by which to find the question in `/v1/questions`., schema: {type: string, maxLength: 128}}
        - {name: plan, in: query, description: For measuring. Needs `admin`., schema: {type: string, enum: [adaptive, tput]}}
        - name: alpha
          in: query
          description: For measuring. Needs `admin`. The sum of the thresholds, as a share of τ.
          schema: {type: number, minimum: 0, exclusiveMinimum: true, maximum: 1}
        - name: cold
          in: query
          description: For measuring. Needs `admin`. Neither use nor change what is remembered of earlier questions.
          schema: {type: boolean}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/Answer"}}}}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/item:
    get:
      tags: [coordinator]
      operationId: item
      summary: One key's totals, and the branches that they come from
      description: Needs `ask`.
      parameters:
        - {name: key, in: query, required: true, schema: {$ref: "#/components/schemas/Key"}}
        - {name: group, in: query, description: "`path` adds up all the keys with the text of `key` before its first `?`, as a row of `/v1/top` does.", schema: {type: string, enum: [path]}}
        - {name: also, in: query, description: A counter of errors to give even if no branch counts it., schema: {type: string}}
        - $ref: "#/components/parameters/of"
        - $ref: "#/components/parameters/where"
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/until"
        - $ref: "#/components/parameters/last"
        - $ref: "#/components/parameters/widen"
        - $ref: "#/components/parameters/wait"
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/ItemAnswer"}}}}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/traffic:
    get:
      tags: [coordinator]
      operationId: traffic
      summary: Every counter's total at each branch, or for each value of a label
      description: Needs `ask`. It takes one round.
      parameters:
        - {name: group, in: query, description: A label of the roster. `name` gives each branch., schema: {type: string, default: name}}
        - {name: sort, in: query, description: "A counter or `link_share`, largest first; `hit_ratio` or `byte_hit_ratio`, lowest first; or `name`.", schema: {type: string, default: link_share}}
        - {name: prefix, in: query, description: Only keys that start with it., schema: {type: string}}
        - {name: contains, in: query, description: As in `/v1/top`., schema: {type: array, items: {type: string, minLength: 1}}}
        - {name: exclude, in: query, description: As in `/v1/top`., schema: {type: array, items: {type: string, minLength: 1}}}
        - {name: suffix, in: query, description: As in `/v1/top`., schema: {type: array, items: {type: string, minLength: 1}}}
        - {name: compare, in: query, description: "As in `/v1/top`. The answer for the earlier window is in `before`.", schema: {type: string}}
        - $ref: "#/components/parameters/of"
        - $ref: "#/components/parameters/where"
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/until"
        - $ref: "#/components/parameters/last"
        - $ref: "#/components/parameters/widen"
        - $ref: "#/components/parameters/wait"
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/Traffic"}}}}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/history:
    get:
      tags: [coordinator]
      operationId: history
      summary: The totals of one key, a prefix or all traffic in each of the last periods
      description: Needs `ask`. Each point is a question of its own, as of `/v1/item`.
      parameters:
        - {name: key, in: query, schema: {$ref: "#/components/schemas/Key"}}
        - {name: group, in: query, description: "`path` adds up all the keys with the text of `key` before its first `?`, as a row of `/v1/top` does.", schema: {type: string, enum: [path]}}
        - {name: prefix, in: query, description: "In place of `key`: add up the keys that start with it. With neither, all keys.", schema: {type: string}}
        - {name: contains, in: query, description: As in `/v1/top`., schema: {type: array, items: {type: string, minLength: 1}}}
        - {name: exclude, in: query, description: As in `/v1/top`., schema: {type: array, items: {type: string, minLength: 1}}}
        - {name: suffix, in: query, description: As in `/v1/top`., schema: {type: array, items: {type: string, minLength: 1}}}
        - {name: by, in: query, description: "Give only this counter. Without `key` that is so many times less work for every branch.", schema: {type: string}}
        - {name: also, in: query, description: A counter of errors to give even if no branch counts it., schema: {type: string}}
        - {name: period, in: query, description: Days and months go by the fleet's zone., schema: {type: string, enum: [5m, hour, day, month], default: hour}}
        - {name: points, in: query, description: "How many periods, the present one included: up to 24 of five minutes, 48 hours, 35 days or 14 months. The default is 12, 24, 7 or 13.", schema: {type: integer, minimum: 1, maximum: 48}}
        - {name: snapshots, in: query, description: "`false` leaves out the snapshots, which in a large fleet are nearly all of the reply.", schema: {type: boolean, default: true}}
        - $ref: "#/components/parameters/of"
        - $ref: "#/components/parameters/where"
        - $ref: "#/components/parameters/wait"
      responses:
        "200": {description: The history., content: {application/json: {schema: {$ref: "#/components/schemas/History"}}}}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/report:
    get:
      tags: [coordinator]
      operationId: report
      summary: A month's totals by group and by branch, and its top objects
      description: Needs `ask`. A branch that is away, has lost its disk or has left the roster counts with what headquarters has stored of it.
      parameters:
        - {name: month, in: query, description: "Such as `2026-12`, by the fleet's zone. The default is the last that has ended.", schema: {type: string}}
        - {name: compare, in: query, description: "Months or years, as `1mo` or `1y`. The earlier month's report is in `before`.", schema: {type: string}}
        - {name: group, in: query, description: "A label of the roster. The default is `region`, or else the first.", schema: {type: string}}
        - {name: by, in: query, description: The counter to rank by., schema: {type: string, default: bytes_saved}}
        - {name: k, in: query, description: How many objects., schema: {type: integer, minimum: 1, maximum: 100, default: 20}}
        - {name: format, in: query, schema: {type: string, enum: [json, csv], default: json}}
        - $ref: "#/components/parameters/where"
        - $ref: "#/components/parameters/wait"
      responses:
        "200": {description: The report., content: {application/json: {schema: {$ref: "#/components/schemas/Report"}}, text/csv: {schema: {type: string}}}}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/totals/backup:
    get:
      tags: [coordinator]
      operationId: backUpTotals
      summary: A copy of this coordinator's totals.db
      description: Needs `admin`. It is empty if nothing has been stored.
      responses:
        "200": {description: The file., content: {application/octet-stream: {schema: {type: string, format: binary}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/standing:
    get:
      tags: [coordinator]
      operationId: standingQuestions
      summary: The questions that this coordinator keeps asking
      description: Needs `ask`. They are named in the file of `--standing`.
      responses:
        "200":
          description: Each question, and how its newest answer stands.
          content:
            application/json:
              schema:
                type: object
                required: [questions]
                properties:
                  questions:
                    type: array
                    items:
                      type: object
                      required: [name, query]
                      properties:
                        name: {type: string}
                        query: {type: string, description: "The question, as the query string of `/v1/top`."}
                        status: {$ref: "#/components/schemas/Status"}
                        age_seconds: {type: number}
                        error: {type: string, description: Why the last asking gave no answer.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/standing/{name}:
    get:
      tags: [coordinator]
      operationId: standingAnswer
      summary: The newest answer to a standing question
      description: Needs `ask`. No branch is asked anything, and `age_seconds` says how old the answer is.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {oneOf: [{$ref: "#/components/schemas/Answer"}, {$ref: "#/components/schemas/Traffic"}]}}}}
        "503": {$ref: "#/components/responses/Later"}
        default: {$ref: "#/components/responses/Problem"}

  /metrics/standing:
    get:
      tags: [coordinator]
      operationId: standingMetrics
      summary: The newest answers to the standing questions, for Prometheus
      description: Needs `ask`.
      parameters:
        - {name: keys, in: query, description: "Without `whole`, each value of over 8 bytes in a key's query or path is replaced by a hash, since it may be a token.", schema: {type: string, enum: [whole]}}
      responses:
        "200": {description: "At most 15,000 series, named `treetop_standing_*`.", content: {text/plain: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Problem"}

  /metrics/branches:
    get:
      tags: [coordinator]
      operationId: branchMetrics
      summary: Each branch's state, and the standing questions about traffic, for Prometheus
      description: Needs `ask`. No branch is asked anything.
      responses:
        "200": {description: "Series named `treetop_branch_*` and `treetop_traffic_*`.", content: {text/plain: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/questions:
    get:
      tags: [coordinator]
      operationId: questions
      summary: The questions under way
      description: Needs `ask`.
      responses:
        "200":
          description: How far each has got.
          content:
            application/json:
              schema:
                type: object
                required: [questions]
                properties:
                  questions: {type: array, items: {$ref: "#/components/schemas/Progress"}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/coordinators:
    get:
      tags: [coordinator]
      operationId: coordinators
      summary: Which coordinator is active, and how recent the mirror is
      description: Needs `ask`.
      responses:
        "200":
          description: This coordinator, and then the others that share its etcd.
          content:
            application/json:
              schema:
                type: object
                required: [coordinators]
                properties:
                  coordinators:
                    type: array
                    items:
                      type: object
                      required: [url, role, branches_reached]
                      properties:
                        url: {type: string, description: Where it listens for questions.}
                        role: {type: string, enum: [active, standby, unreachable], description: "While none is active, the next that is asked will be."}
                        self: {type: boolean}
                        branches_reached: {type: integer}
                        mirror_age_seconds: {type: number, description: "How long ago this coordinator had all of that one's views, if it ever had."}
        default: {$ref: "#/components/responses/Problem"}

  /v1/fleet:
    get:
      tags: [coordinator]
      operationId: fleet
      summary: The fleet's counters, labels and hour
      description: Needs `ask`.
      responses:
        "200":
          description: What a question can be made of.
          content:
            application/json:
              schema:
                type: object
                required: [counters, hour_seconds, step_seconds, retention_seconds, labels, version]
                properties:
                  counters: {type: array, items: {type: string}, minItems: 1, maxItems: 8}
                  hour_seconds: {type: integer, description: "Windows start and end on multiples of this, in Unix time."}
                  step_seconds: {type: integer, description: "Within the last two hours, also on multiples of this: 300, unless the fleet has another hour."}
                  zone: {type: string, description: "That of the fleet's days and months, such as `Europe/Berlin`. It is UTC if absent."}
                  earlier_zones: {$ref: "#/components/schemas/EarlierZones"}
                  retention_seconds: {type: integer, description: 0 when branches forget nothing.}
                  spaces: {type: array, items: {$ref: "#/components/schemas/Space"}, description: Those that can be asked about.}
                  personal_seconds: {type: integer, description: As in the settings.}
                  labels: {type: object, description: Each label's values., additionalProperties: {type: array, items: {type: string}}}
                  version: {type: string}
        default: {$ref: "#/components/responses/Problem"}

  /v1/branches:
    get:
      tags: [coordinator]
      operationId: branches
      summary: What this coordinator knows of each branch
      description: Needs `ask`.
      responses:
        "200":
          description: Every branch on the roster.
          content:
            application/json:
              schema:
                type: object
                required: [roster_version, branches]
                properties:
                  roster_version: {type: integer, format: int64}
                  branches: {type: array, items: {$ref: "#/components/schemas/Branch"}}
                  unverified: {$ref: "#/components/schemas/Unverified"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/branches/{name}/accept-loss:
    post:
      tags: [coordinator]
      operationId: acceptLoss
      summary: Accept that a branch that is behind has lost data for good
      description: Needs `admin`, and is logged. The branch then takes part in exact answers with what it has.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                reason: {type: string, description: For the log.}
                only_gaps: {type: boolean, description: "Accept the gaps in its logs, and write off no lost batch."}
      responses:
        "200":
          description: The loss is accepted.
          content:
            application/json:
              schema:
                type: object
                required: [branch]
                properties:
                  branch: {type: string}
                  state: {type: string, description: "The branch's afterwards: up, down or behind."}
                  last_batches: {$ref: "#/components/schemas/BatchNumbers"}
        "409": {description: "The branch is down, or has no such loss.", content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/fleet/backup:
    get:
      tags: [coordinator]
      operationId: backupFleet
      summary: A copy of the roster, revocations, invitations and marks, as a `fleet.db`
      description: Needs `admin`.
      responses:
        "200": {description: The backup., content: {application/octet-stream: {schema: {type: string, format: binary}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/roster/accept:
    get:
      tags: [coordinator]
      operationId: previewAcceptRoster
      summary: What accepting would put in force, and write off
      description: Needs `admin`. It changes nothing.
      responses:
        "200": {description: What would be in force., content: {application/json: {schema: {$ref: "#/components/schemas/AcceptedRoster"}}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      tags: [coordinator]
      operationId: acceptRoster
      summary: Accept that a newer roster or revocations are gone for good
      description: Needs `admin`, and is logged. A fleet's store that was lost or has gone back is then in force again, with all that it or a running coordinator still has.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                reason: {type: string, description: For the log.}
      responses:
        "200":
          description: What is now in force.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/AcceptedRoster"}
        "409": {description: There is nothing to write off., content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/roster:
    get:
      tags: [coordinator]
      operationId: roster
      summary: The roster
      description: Needs `ask`.
      responses:
        "200":
          description: The roster in force.
          headers: {ETag: {description: "Its version, in quotes.", schema: {type: string}}}
          content: {text/csv: {schema: {$ref: "#/components/schemas/Roster"}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      tags: [coordinator]
      operationId: setRoster
      summary: Replace the roster
      description: |
        Needs `admin`. With no parameter it may only add branches. A roster equal to the one in force is always accepted.
      parameters:
        - {name: If-Match, in: header, description: The `ETag` of the roster that this one was made from. 412 if another is in force., schema: {type: string}}
        - {name: remove, in: query, description: Remove and cut off the branches that are left out. Otherwise that is 409., schema: {type: boolean}}
        - {name: overwrite, in: query, description: Change rates and labels without `If-Match`. Otherwise that is 428., schema: {type: boolean}}
      requestBody: {required: true, content: {text/csv: {schema: {$ref: "#/components/schemas/Roster"}}}}
      responses:
        "200":
          description: The roster is stored and in force.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/RosterChange"}
        "503": {$ref: "#/components/responses/Later"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/closures:
    post:
      tags: [coordinator]
      operationId: changeClosures
      summary: Close or reopen some branches
      description: Needs `admin`. It edits the roster's column `closed_periods` in one step, and is safe to repeat.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [branches]
              properties:
                branches: {type: array, items: {type: string}}
                since: {type: string, format: date-time, description: "If absent, from the beginning."}
                until: {type: string, format: date-time, description: "If absent, until further notice."}
                reopen: {type: boolean, description: "Take that time from their closures, instead of adding it."}
      responses:
        "200": {description: The roster is stored., content: {application/json: {schema: {$ref: "#/components/schemas/RosterChange"}}}}
        "503": {$ref: "#/components/responses/Later"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/invitations:
    get:
      tags: [coordinator]
      operationId: invitations
      summary: The latest invitation of each branch
      description: Needs `admin`.
      responses:
        "200":
          description: The invitations, without their secrets.
          content:
            application/json:
              schema:
                type: object
                required: [invitations]
                properties:
                  invitations: {type: array, items: {$ref: "#/components/schemas/Invitation"}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      tags: [coordinator]
      operationId: invite
      summary: Let one machine join as a branch
      description: Needs `admin`. It withdraws the branch's open invitation, if there is one.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [branch]
              properties:
                branch: {type: string}
                expires_in: {type: string, default: 24h, description: At most 2160h.}
      responses:
        "200": {description: The invitation is stored., content: {application/json: {schema: {$ref: "#/components/schemas/Invitation"}}}}
        "503": {$ref: "#/components/responses/Later"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/settings:
    get:
      tags: [coordinator]
      operationId: settings
      summary: What is set once for all branches
      description: Needs `ask`.
      responses:
        "200": {description: The settings in force., content: {application/json: {schema: {$ref: "#/components/schemas/Settings"}}}}
        "503": {$ref: "#/components/responses/Later"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      tags: [coordinator]
      operationId: setSettings
      summary: Change the settings
      description: Needs `admin`. A setting that is left out stays as it is, and an empty value clears one. A change whose `version` is not the one in force is 412. They may have 1,024 bytes.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Settings"}}}}
      responses:
        "200": {description: The settings are stored., content: {application/json: {schema: {$ref: "#/components/schemas/Settings"}}}}
        "503": {$ref: "#/components/responses/Later"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/revocations:
    get:
      tags: [coordinator]
      operationId: revocations
      summary: The revoked certificates
      description: Needs `admin`.
      responses:
        "200":
          description: Every revocation.
          content:
            application/json:
              schema:
                type: object
                required: [revocations]
                properties:
                  revocations: {type: array, items: {$ref: "#/components/schemas/Revocation"}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      tags: [coordinator]
      operationId: revoke
      summary: Revoke a branch's certificate
      description: Needs `admin`. A branch that is connected with it is cut off. An unknown serial number is 404, and a coordinator's 409.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [serial]
              properties:
                serial: {type: string, description: "In hexadecimal, as `treetop pki list` prints it."}
                reason: {type: string}
                certificate: {type: string, format: byte, description: In DER. Needed unless this coordinator last saw some branch connect with it.}
                force: {type: boolean, description: Store a serial number that no certificate is known to have.}
      responses:
        "200": {description: The revocation is stored and in force., content: {application/json: {schema: {$ref: "#/components/schemas/Revocation"}}}}
        "503": {$ref: "#/components/responses/Later"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/updates:
    post:
      tags: [branch]
      operationId: update
      summary: Add to counters
      description: |
        Needs `ingest`. A batch applies whole or not at all, and a key may repeat in it. A body is at most 32 MiB.
        It is UTF-8, or starts with the byte-order mark of UTF-8 or UTF-16.

        A producer numbers its batches 1, 2, 3… and may send one again safely. Without `producer` and `batch`,
        a request is applied each time that it arrives.
      parameters:
        - {name: producer, in: query, schema: {$ref: "#/components/schemas/Producer"}}
        - {name: batch, in: query, schema: {type: integer, format: int64, minimum: 1}}
        - {name: Treetop-New-Batch, in: header, schema: {type: boolean}, description: "The producer has never sent this number before, so the batch must not pass for one that the branch has, or has lost."}
        - {name: Treetop-Batch-Id, in: header, schema: {type: string}, description: "Any text that is drawn at random for each batch, and is the same in its retries and replays. A branch that has lost the batch then takes no other for it, though that has the same number and increments."}
        - {name: Treetop-Numbering, in: header, schema: {type: string, enum: [remembered, asked]}, description: "`remembered`: the branch has acknowledged every earlier number, so a gap is always a loss. `asked`: the producer has the number only from the branch, so it cannot tell a branch with an old disk what that lacks."}
        - {name: Treetop-Replay-Epoch, in: header, schema: {type: string}, description: "For a batch that is not the producer's newest: the `epoch` of the reply to the newest. In any other epoch the batch is refused with 412 and `overtaken`, and the producer must send its newest again."}
        - {name: Treetop-Reported-Loss, in: header, schema: {type: integer, format: int64, minimum: 1}, description: "The batch must be empty and not new. It stands in for one that the producer cannot make again. The producer has reported that as a gap in the batches of `PRODUCER.lost-NUMBER`, with this number. The branch records that gap again before it applies the batch, in case its disk has gone back since."}
        - {name: Treetop-Gone-Through, in: header, schema: {type: integer, format: int64, minimum: 1}, description: "With `Treetop-Reported-Loss`, the later batches up to this one are gone too. The branch applies an empty batch for up to 16,384 of these numbers. Go on after the reply's `last_batch`, or after this batch if it has none."}
        - {name: Treetop-Allow-Overflow, in: header, schema: {type: boolean}, description: "A branch that is full may count the batch's new keys without their names, instead of refusing it with 507. Answers that hold such a batch are `incomplete`, and list the branch as `full`."}
        - {name: Treetop-Lacks-Keys, in: header, schema: {type: boolean}, description: "Some keys' increments were left out of the batch, because their counters are full. Answers that hold such a batch list the branch as `full`, and have no upper bounds."}
        - {name: Treetop-Bookmark, in: header, schema: {type: string, maxLength: 128}, description: "How far in its source the batch reaches, in the producer's own words. The branch keeps that of each producer's last batch, also in backups."}
        - {name: Treetop-Seen-Namesakes, in: header, schema: {type: string}, description: "A shipper's digest of the `batches` that it last read from `/v1/shippers/{name}`, without its own. If those have changed, the batch is refused with 412 and `overtaken`."}
        - {name: Treetop-Source, in: header, schema: {type: string, maxLength: 2048}, description: "Beside Treetop-Lines, a JSON object with a shipper's `name`, whether its log is a `spool` and is read `live`, and the names that it is `apart_from`. A batch that would count one second from both a spool and a followed log that are not apart is refused with 400 and `rival`. So is one with lines from the time of an import, if it gives a `skips_import` (Unix seconds) before that time's end, or fewer `import_bytes` than imports have counted."}
        - name: Treetop-Lines
          in: header
          description: |
            For a batch that was made from a log, a JSON object with times in Unix seconds. Each field is optional.
            * `ended`: the first and last times at which its requests ended. The batch counts then, and not on arrival.
            * `strays`: the same for lines that stood after ones that were over a minute newer.
            * `gaps`: up to 8 times (`since`, `until`, `reason`) in which the log may have had lines that will never be counted.
            * `dated_later`: the batch was first made without times, so a repeat need not have the same ones.
            * `bytes_served`: the log does not say what the cache fetched.
            * `imported`: for `treetop import`, how far the batch reaches in each file.
          schema: {type: string, example: '{"ended":[1799020800,1799020859]}'}
        - {name: Treetop-Partial-Counters, in: header, schema: {type: string}, description: "Counters, or key spaces as `of=type`, with commas between, that the batch has for only part of its traffic. Their increments count, and answers treat them as they do counters that a batch leaves out. So they do a counter that only some updates of a JSON batch name. An unknown name is 400."}
      requestBody:
        required: true
        content:
          text/tab-separated-values:
            schema: {type: string, description: "A header that names `key`, some counters, and perhaps `of`, which is empty for an object; then a line for each update."}
            example: "key\trequests\tbytes_saved\n/img/logo.png\t3\t18432\n"
          application/json:
            schema:
              type: object
              required: [updates]
              properties:
                updates:
                  type: array
                  items:
                    type: object
                    description: Every other field is a counter's increment.
                    required: [key]
                    properties:
                      key: {$ref: "#/components/schemas/Key"}
                      of: {$ref: "#/components/schemas/Space"}
                    additionalProperties: {type: integer, format: int64, minimum: 0, maximum: 1125899906842623}
            example: {updates: [{key: /img/logo.png, requests: 3, bytes_saved: 18432}]}
      responses:
        "200":
          description: The batch is synced to disk.
          content:
            application/json:
              schema:
                type: object
                required: [epoch, seq, duplicate]
                properties:
                  epoch: {$ref: "#/components/schemas/Epoch"}
                  seq: {$ref: "#/components/schemas/Seq"}
                  duplicate: {type: boolean, description: These very contents had been applied under this number. `seq` is then the branch's present one.}
                  withheld: {type: string, description: "The personal spaces whose updates were dropped, since the fleet does not count them, with commas between."}
                  last_batch: {type: integer, format: int64, description: "With a duplicate or `Treetop-Gone-Through`, the producer's last batch, if that is a later one."}
                  owed_batch: {type: integer, format: int64, description: A later batch of this producer that the branch once had and has lost. It is behind until that is sent again.}
                  history: {type: string, description: "A digest of the producer's batches up to this one. A duplicate has the same, unless the branch has other batches by then."}
        "408": {$ref: "#/components/responses/Problem"}
        "409":
          description: The batch skips a number, so send again from `expected_batch`. Or its number is below that and too old to compare, which none of a producer's last 1,024 is.
          content: {application/problem+json: {schema: {allOf: [{$ref: "#/components/schemas/Problem"}, {required: [expected_batch]}]}}}
        "412":
          description: With `last_batch`, the branch has other contents under this number. With `owed_batch`, the batch was sent as new, but the branch has lost this producer's batches up to that one. With `overtaken`, it is `Treetop-Seen-Namesakes` or `Treetop-Replay-Epoch` that is out of date.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "422":
          description: The batch was sent as new, but the branch has the same increments under its number. Repeat a retry without `Treetop-New-Batch`, and give any other batch the next number.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "426":
          description: The batch is from a shipper that is too old to give its lines' times. Those are known by a producer called NAME.RANDOM, Go's default `User-Agent`, no `Treetop-Lines`, and either `Treetop-Seen-Namesakes` or exactly one batch under the bare NAME.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/producers/{name}:
    get:
      tags: [branch]
      operationId: producer
      summary: The number of a producer's next batch
      description: Needs `ingest`.
      parameters:
        - {name: name, in: path, required: true, schema: {$ref: "#/components/schemas/Producer"}}
      responses:
        "200":
          description: 1 for a producer that the branch has not heard of.
          content:
            application/json:
              schema:
                type: object
                required: [expected_batch]
                properties:
                  expected_batch: {type: integer, format: int64, minimum: 1}
        default: {$ref: "#/components/responses/Problem"}

  /v1/shippers/{name}:
    get:
      tags: [branch]
      operationId: namesakes
      summary: Who has used a shipper's name
      description: Needs `ingest`. A shipper asks this so as not to count lines that another has counted.
      parameters:
        - {name: name, in: path, required: true, schema: {$ref: "#/components/schemas/Producer"}}
      responses:
        "200":
          description: Lists that would be empty are left out.
          content:
            application/json:
              schema:
                type: object
                properties:
                  branch: {type: string, description: "The branch's name."}
                  fleet: {type: string, description: "A digest that tells its fleet from any other. No rotation changes it."}
                  namesakes: {type: array, items: {type: string}, description: "The producers called NAME.RANDOM, as a shipper's are, that have sent more than a first batch."}
                  batches: {type: object, additionalProperties: {type: integer}, description: "The number of the last batch of each of those."}
                  bookmark: {type: string, description: "The Treetop-Bookmark of the newest of those batches."}
                  counted_until: {type: integer, description: "The Unix time at which the newest counts were placed."}
                  senders: {type: array, items: {type: string}, description: "Those that report as the feed NAME, and keep up."}
                  waiting: {type: array, items: {type: string}, description: "Those that have reported `waits`, and have not caught up since."}
                  counters: {type: array, items: {type: string}, description: "The branch's counters."}
                  hour_seconds: {type: integer, description: "The length of the fleet's hour."}
                  imported: {type: array, items: {type: object}, description: "How far imports have counted each file."}
                  importing: {type: boolean, description: "An import is unfinished, and the name has no namesakes yet."}
                  shipping: {type: boolean, description: "A shipper, of any name, is among the branch's feeds."}
                  params: {type: object, description: "The fleet's drop_params or keep_params, as the branch has last heard them."}
                  zone: {type: string, description: "That of the fleet's days and months, such as `Europe/Berlin`. It is UTC if absent."}
                  earlier_zones: {$ref: "#/components/schemas/EarlierZones"}
                  settings_version: {type: integer, description: "The version of the settings that those are from. It is absent if the branch has heard none."}
                  counted: {type: array, items: {type: string}, description: The counters that some producer had named by the newest batch of these producers.}
                  lost: {type: object, additionalProperties: {type: integer}, description: "The last batch of each such producer that the branch owes or has written off."}
                  begun: {type: array, items: {type: string}, description: "The producers NAME.RANDOM of which the branch has only the first batch."}
                  settings_unheard: {type: boolean, description: "The branch has no settings, and has not heard a coordinator since it started. A new shipper then makes no key of a URL with a query."}
        default: {$ref: "#/components/responses/Problem"}

  /v1/feeds/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {$ref: "#/components/schemas/Producer"}}
    put:
      tags: [branch]
      operationId: reportFeed
      summary: Say that a producer is alive, and whether it keeps up
      description: |
        Needs `ingest`. A producer that has called this is a feed, and must call again every 10 seconds, also when it has nothing to send.
        While one has been silent or behind for a minute, its branch is `not_fed`. A branch may have 16 feeds.
      parameters:
        - {name: caught_up, in: query, schema: {type: boolean}, description: "At some time since its last report, the branch had acknowledged all that it had to send."}
        - {name: as_of, in: query, schema: {type: string, format: date-time}, description: "That time, by the clock of the branch's machine. The default is the report's arrival."}
        - {name: log, in: query, schema: {type: boolean}, description: "Its batches have `Treetop-Lines`. While it is behind, windows that it has yet to pass list the branch."}
        - {name: waits, in: query, schema: {type: boolean}, description: "It cannot go on until a person does what `problem` says. Until it next catches up, every question that its lines could change lists the branch."}
        - {name: doubted_since, in: query, schema: {type: string, format: date-time}, description: "With `waits`: its lines from then on are a gap if it is retired or replaced before it catches up."}
        - {name: Treetop-Keeps-Doubts, in: header, schema: {type: boolean}, description: "Without this, catching up makes them a gap too."}
        - {name: sender, in: query, schema: {type: string}, description: "Tells apart programs that have been given one name. The branch expects each."}
        - {name: problem, in: query, schema: {type: string}, description: "What is holding it up, for people. The first 200 bytes are kept."}
      responses:
        "200":
          description: It is noted.
          content:
            application/json:
              schema:
                type: object
                properties:
                  hour_seconds: {type: integer, description: The length of the fleet's hour.}
                  counted_until: {type: integer, format: int64, description: "The Unix time of the newest counts, or 0. Older lines can no longer count at their own times."}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      tags: [branch]
      operationId: retireFeed
      summary: Stop expecting a feed
      description: Needs `ingest`. What it has counted stays.
      parameters:
        - {name: waiting, in: query, schema: {type: string}, description: "Only end the wait of this sender, and retire it if it has never caught up."}
      responses:
        "200": {description: It is no longer expected., content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/refusals/{name}:
    put:
      tags: [branch]
      operationId: reportRefusedFeed
      summary: Have the branch await a log whose shipper's token it refuses
      description: Needs no token, but the Unix socket that its 403 names on loopback. That serves root, the branch's user and the group `treetop-spool`.
      security: []
      parameters:
        - {name: name, in: path, required: true, schema: {$ref: "#/components/schemas/Producer"}}
        - {name: sender, in: query, schema: {type: string}, description: As for a feed.}
        - {name: problem, in: query, schema: {type: string}, description: As for a feed.}
      responses:
        "200": {description: The feed waits., content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/imports:
    get:
      tags: [branch]
      operationId: imports
      summary: The plans of `treetop import`
      description: Needs `ingest`. A plan says from which bytes an import's batches were made. It outlives the data folder.
      responses:
        "200":
          description: Lists that would be empty are left out.
          content:
            application/json:
              schema:
                type: object
                properties:
                  plans: {type: array, items: {type: object}, description: "Each import's `name`, and those of its `runs` of which a batch was acknowledged."}
                  acknowledged: {type: object, additionalProperties: {type: integer}, description: "The last such batch of each, even if it is lost."}
                  shipped: {type: boolean, description: "A shipper's batch was acknowledged too."}
        default: {$ref: "#/components/responses/Problem"}

  /v1/imports/{name}:
    put:
      tags: [branch]
      operationId: saveImportPlan
      summary: Save an import's plan
      description: Needs `ingest`. It must keep the runs that the branch lists, or it gets 409.
      parameters:
        - {name: name, in: path, required: true, schema: {$ref: "#/components/schemas/Producer"}}
      requestBody:
        required: true
        content: {application/json: {schema: {type: array, items: {type: object}, description: "The runs, each with its `first_batch` and `files`."}}}
      responses:
        "200": {description: It is synced., content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/backup:
    get:
      tags: [branch]
      operationId: backup
      summary: A backup of one snapshot, for `treetop restore`
      description: Needs `admin`.
      responses:
        "200": {description: The backup., content: {application/octet-stream: {schema: {type: string, format: binary}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/lines:
    post:
      tags: [shipper]
      operationId: receiveLines
      summary: Count lines of an access log
      description: |
        Needs `ingest`. The body has lines as a log has them, JSON or not, or one JSON array of records or lines. It may be in gzip or zstd,
        and has at most 16 MiB and 131,072 records. It is stored whole or not at all. A line that cannot be understood is a gap.

        Send it again after a 503 or no reply. A repeat is known among the last 65,536 requests and 393,216 records of all senders, also after a restart,
        if it has the same token's name. It counts once if it has the same `Idempotency-Key` and body, or if each JSON record has a time, its file's name,
        and its offset as `treetop_offset`. Any other repeated body counts once and is a gap, since honest lines can be alike.
        Older records with offsets are a gap once a sample of them is recognised. Other repeats count twice.
      parameters:
        - {$ref: "#/components/parameters/idempotencyKey"}
      requestBody:
        required: true
        content:
          text/plain: {schema: {type: string}}
          application/x-ndjson: {schema: {type: string}}
          application/json:
            schema: {oneOf: [{type: object}, {type: array, items: {oneOf: [{type: object}, {type: string}]}}]}
            example: [{time: "2027-01-08T06:00:00Z", url: "http://shop.example/a.png", status: 200, bytes: 1000, cache: HIT}]
      responses:
        "200":
          description: The lines are synced to the outbox, now or before.
          content: {application/json: {schema: {type: object}}}
        "400": {$ref: "#/components/responses/Unreadable"}
        "413": {$ref: "#/components/responses/Unreadable"}
        "415": {$ref: "#/components/responses/Unreadable"}
        "503": {$ref: "#/components/responses/Later"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/logs:
    post:
      tags: [shipper]
      operationId: receiveOTLP
      summary: Count OpenTelemetry's log records
      description: |
        OTLP/HTTP, with the rights, limits and retries of `/v1/lines`. A record's body is a line, or it and the attributes are labelled fields.
        The attribute `log.file.record_offset` or `log.record.uid` takes the place of `treetop_offset`.
      parameters:
        - {$ref: "#/components/parameters/idempotencyKey"}
      requestBody:
        required: true
        content:
          application/x-protobuf: {schema: {type: string, format: binary}}
          application/json: {schema: {type: object}}
      responses:
        "200":
          description: The records are synced to the outbox, now or before. The reply is an empty message.
          content:
            application/x-protobuf: {schema: {type: string, format: binary}}
            application/json: {schema: {type: object}}
        "400": {$ref: "#/components/responses/Unreadable"}
        "413": {$ref: "#/components/responses/Unreadable"}
        "415": {$ref: "#/components/responses/Unreadable"}
        "503": {$ref: "#/components/responses/Later"}
        default: {$ref: "#/components/responses/Problem"}

  /healthz:
    get:
      tags: [coordinator, branch, shipper]
      operationId: health
      summary: Whether the process is alive
      security: []
      responses:
        "200":
          description: It is.
          content: {application/json: {schema: {type: object, properties: {status: {type: string}}}}}

  /readyz:
    get:
      tags: [coordinator, branch]
      operationId: ready
      summary: Whether the node can take questions or updates
      security: []
      responses:
        "200":
          description: It can. A branch that is behind is ready, since only updates can mend that. A coordinator has the status `ready`, or `unverified` while its answers would be so.
          content:
            application/json:
              schema:
                type: object
                properties:
                  status: {type: string}
                  unverified: {$ref: "#/components/schemas/Unverified"}
                  behind: {type: boolean}
                  owed: {$ref: "#/components/schemas/BatchNumbers"}
                  unheard: {type: array, items: {type: string}, description: The producers that have yet to show how far they had got.}
                  feeds: {$ref: "#/components/schemas/Feeds"}
                  coordinators: {type: integer, description: How many connections to coordinators the branch has.}
                  disagreement: {type: string, description: The setting for which one of those does not count it.}
                  duplicate: {type: boolean, description: Another process uses the branch's identity.}
                  gaps: {type: boolean, description: Its logs have a gap that is not accepted.}
                  near_key_limit: {type: boolean}
                  damaged: {type: boolean}
                  totals_trouble: {type: boolean, description: A coordinator's stored totals have failed in the last hour.}
                  dialled: {type: array, items: {type: string}, description: "The coordinators that the branch dials, by its flags and the fleet's settings."}
                  identity_trouble: {type: boolean, description: "The node cannot use or save its identity file, and goes on with the last good certificate."}
                  backup:
                    type: object
                    description: A branch's timed backups, if it takes any.
                    properties: {file: {type: string}, age_seconds: {type: integer}, overdue: {type: boolean}, problem: {type: string}}
                  clock_offset_seconds: {type: number, description: Its clock less the time in a coordinator's last request.}
        "503": {$ref: "#/components/responses/Later"}

  /metrics:
    get:
      tags: [coordinator, branch, shipper]
      operationId: metrics
      summary: Prometheus metrics
      description: Needs `ask`.
      responses:
        "200": {description: The text exposition format., content: {text/plain: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Problem"}

  /openapi.yaml:
    get:
      tags: [coordinator, branch, shipper]
      operationId: openAPI
      summary: This document
      security: []
      responses:
        "200": {description: This document., content: {application/yaml: {schema: {type: object}}}}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: Made by `treetop token`.}

  parameters:
    idempotencyKey:
      name: Idempotency-Key
      in: header
      description: Any text that is new for each request, and the same in its retries.
      schema: {type: string}
    of:
      name: of
      in: query
      description: The key space, if not that of objects. `client` and `agent` need the right `personal`, and are 400 unless the setting `personal_seconds` is on.
      schema: {$ref: "#/components/schemas/Space"}
    where:
      name: where
      in: query
      description: Only branches with this LABEL=VALUE, or without it if it is LABEL!=VALUE. Values of one label are alternatives, different labels must all match, and `name` is a label too. Case is ignored, and a value that no branch has is 400. `open=now` leaves out the branches that are closed, unless the roster has a label `open`.
      schema: {type: array, items: {type: string, example: region=r07}}
    since:
      name: since
      in: query
      description: Count from this time on, by the times of a log's lines and the arrival of other updates. It is in RFC 3339, or is one of the fleet's days or months, as `2027-01-04`, `today` or `2026-12`. It must be on a whole hour or a midnight of the fleet or, within the last two hours, on any five minutes.
      schema: {type: string}
    until:
      name: until
      in: query
      description: Count until this time. It is in RFC 3339, or is one of the fleet's days or months, as `2027-01-04`, `today` or `2026-12`. It must be on a whole hour or a midnight of the fleet or, within the last two hours, on any five minutes.
      schema: {type: string}
    last:
      name: last
      in: query
      description: In place of `since`, count from the newest time that branches keep and that is at least this long ago. So `15m` covers 15 to 20 minutes. `7d` is seven days. A coordinator whose clock most branches contradict replies 503.
      schema: {$ref: "#/components/schemas/Duration"}
    widen:
      name: widen
      in: query
      description: Take any `since` and `until`, and move them outwards to the nearest times that branches keep. Beyond 48 hours ago those are the fleet's midnights. Beyond 35 days they are the starts of months, except for the traffic of all keys.
      schema: {type: boolean, default: false}
    wait:
      name: wait
      in: query
      description: Wait up to this long, an hour at most, for slow branches and large transfers. The rounds that follow can add 40 s. Without it, the question has a deadline of 30 s.
      schema: {$ref: "#/components/schemas/Duration"}

  responses:
    Problem:
      description: A refusal. No count was changed if the status is below 500, but a skipped batch number can show the branch a loss.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Unreadable:
      description: The body cannot be read, or is too large. None of it counts, and the shipper reports a gap.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Later:
      description: The node is busy or not ready. Try again after the pause, or at another coordinator.
      headers:
        Retry-After: {description: "In seconds, unless only a person can mend it.", schema: {type: integer}}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}

  schemas:
    Key: {type: string, minLength: 1, maxLength: 2048, description: "1 to 2,048 bytes of UTF-8 with no control characters."}
    Count: {type: string, pattern: "^[0-9]{1,20}$", description: "A decimal string, since counts pass 2^53."}
    Bound: {type: string, pattern: "^[0-9]{1,20}$", nullable: true, description: "A count, or null when nothing bounds it."}
    Bounds:
      type: object
      description: In an exact answer the two are equal.
      required: [lower, upper]
      properties:
        lower: {$ref: "#/components/schemas/Count"}
        upper: {$ref: "#/components/schemas/Bound"}
    Counts: {type: object, description: By counter., additionalProperties: {$ref: "#/components/schemas/Count"}}
    Space:
      type: string
      enum: [status, type, origin, client, agent]
      description: A key space other than that of objects. The same requests count once in each.
    NotFed:
      type: array
      description: The branches in the answer whose shipper has stopped or is far behind. Their counts are true but old, and `status` is unaffected.
      items: {type: string}
    Feeds:
      type: array
      items:
        type: object
        required: [name, silent_seconds, backlog_seconds]
        properties:
          name: {type: string}
          silent_seconds: {type: integer, description: "Since it last reported, or since the branch started."}
          backlog_seconds: {type: integer, description: "Since it last had sent all that it had, or since the branch started."}
          problem: {type: string, description: What it last said was holding it up.}
    CountedSince:
      type: object
      description: Those of `partly_counted` that the branches count again, or at last, with the time since which all do.
      additionalProperties: {type: string, format: date-time}
    LateStart:
      type: object
      description: |
        The branches that have no batch from before the window, or without `since`, that have none at all.
        They add 0 for the time before their first batch, whatever traffic they had. `status` is unaffected.
      required: [branches, never, examples]
      properties:
        branches: {type: integer}
        never: {type: integer, description: "How many of them had taken none by the window's end either."}
        written_off: {type: integer, description: "How many of them may well have been counting, but have lost those batches. The answer's `written_off` names them."}
        examples: {type: array, items: {type: string}, description: The first few of the others.}
        nothing_counted: {type: boolean, description: "That goes for every branch in `snapshots`, so the answer's zeros say nothing."}
    Closure:
      type: object
      description: A time in which a branch is closed. An absent time is an open end.
      properties:
        since: {type: string, format: date-time}
        until: {type: string, format: date-time}
    Closed:
      type: array
      description: The branches that the question leaves out, because they were closed for all of its window and not heard from since it began, or by `where=open=now`. They are not among its `branches`, and `status` speaks of the others.
      items:
        type: object
        required: [branch]
        properties:
          branch: {type: string}
          since: {type: string, format: date-time}
          until: {type: string, format: date-time}
          connected: {type: boolean, description: "It may be counting. Only `where=open=now` leaves out such a branch."}
    ClosedButCounting:
      type: array
      description: The branches that were closed for all of the window, yet have counts in it. The figures include them.
      items: {type: string}
    MinCoverage:
      type: string
      example: 99%
      description: The fleet's setting for the share of a question's branches that must not be missing, for commands and the console to take an incomplete answer as good enough. An answer has it if some branch is missing. It never changes `status`.
    Removed:
      type: array
      description: The branches that had counted and were then taken off the roster, if they were heard from in the window or after it. The figures lack their counts, and `status` is unaffected.
      items:
        type: object
        required: [branch, last_seen]
        properties:
          branch: {type: string}
          last_seen: {type: string, format: date-time}
    WrittenOff:
      type: array
      description: |
        Every branch with an accepted loss or gap that could have changed a figure of the answer, in either window of a comparison.
        The figures lack what was lost. Without a window, `status` is unaffected.
      items:
        type: object
        required: [branch, until]
        properties:
          branch: {type: string}
          since: {type: string, format: date-time, description: "When the first such loss began. Absent if it may be from any earlier time."}
          until: {type: string, format: date-time, description: When the last one ended.}
    PartlyCounted:
      type: object
      description: |
        Each counter of the question that some batch in the window left out, or may have. Its figures are the true sums of
        the batches, but say too little of the traffic, and there is no ratio with it. `status` is unaffected.
      additionalProperties:
        type: object
        required: [branches, never, unknown, examples]
        properties:
          branches: {type: integer, description: How many branches have such a batch.}
          never: {type: integer, description: How many of them have no batch in the window that names the counter.}
          unknown: {type: integer, description: How many of them have a snapshot in the answer of which it is not known what it counted.}
          examples: {type: array, items: {type: string}, description: The first few of them.}
    Duration: {type: string, example: 30s}
    Epoch: {type: string, description: New at every start of a branch.}
    Seq: {type: integer, format: int64, minimum: 0, description: "How many batches a branch has applied, across restarts."}
    Producer: {type: string, minLength: 1, maxLength: 256, description: At most 256 bytes., example: nginx-1}
    BatchNumbers: {type: object, description: By producer., additionalProperties: {type: integer, format: int64}}
    Labels: {type: object, additionalProperties: {type: string}}
    Roster: {type: string, description: "A header of name, kbps and any labels; then a line for each branch.", example: "name,kbps,region\nb0000,512,r00\n"}
    Status: {type: string, enum: [exact, incomplete], description: "`exact` only if no branch is missing, and the answer is not `unverified`."}
    Unverified:
      type: object
      description: |
        The coordinator cannot confirm its roster, or cannot save what it has counted. The answer is then `incomplete`
        even if no branch is missing, and no item is `certain`. Another coordinator may do better.
      required: [since, reason]
      properties:
        since: {type: string, format: date-time}
        reason: {type: string, description: For people.}
    BytesServed:
      type: object
      description: |
        The branches whose logs do not say what their caches fetched. There `bytes_saved` is what was served as a hit,
        and `bytes_missed` what was served as a miss. `status` is unaffected.
      required: [branches, examples]
      properties:
        branches: {type: integer}
        examples: {type: array, items: {type: string}, description: The first few of them.}

    Problem:
      type: object
      description: RFC 9457.
      required: [title, status, detail]
      properties:
        type: {type: string}
        title: {type: string}
        status: {type: integer}
        detail: {type: string, description: What to change.}
        expected_batch: {type: integer, format: int64}
        epoch: {type: string, description: "With `expected_batch` or `last_batch`, the branch's epoch. If a receipt of the replay has another, begin again with the newest batch."}
        last_batch: {type: integer, format: int64, description: The producer's last batch at the branch.}
        owed_batch: {type: integer, format: int64}
        overtaken: {type: boolean, description: "The batches of the shipper's namesakes have changed since it looked. It must look again before it sends the batch again. Or the epoch of a replay is over."}
        full_key: {type: string, description: A key that the batch would take to 2^50. The batch can be sent again without it.}
        unverified: {type: boolean, description: "The refusal rests on a roster that this coordinator cannot confirm, so another may take the question."}
        rival: {type: string, description: A shipper that may have counted the batch's requests from another log.}

    Answer:
      type: object
      description: Every figure speaks of the named snapshots.
      required: [status, by, k, rounds, items, unlisted_upper, snapshots, missing, branches, roster_version, age_seconds, all_traffic]
      properties:
        status: {$ref: "#/components/schemas/Status"}
        by: {type: string}
        k: {type: integer}
        rounds: {type: integer, description: "The coordinator's request-and-reply waves, pinning and fetching keys included."}
        earlier_rounds: {type: integer, description: "How many of those came before the last asking, if a fault made the coordinator repeat the question."}
        items:
          type: array
          description: In an exact answer, the true top k, by total falling and then by key bytes rising. Otherwise the top k of the branches that answered, in falling order of `lower`.
          items:
            type: object
            required: [rank, key, lower, upper, certain, certain_among_answered]
            properties:
              rank: {type: integer, minimum: 1}
              key: {$ref: "#/components/schemas/Key"}
              total: {description: In exact answers only., allOf: [{$ref: "#/components/schemas/Count"}]}
              lower: {$ref: "#/components/schemas/Count"}
              upper: {$ref: "#/components/schemas/Bound"}
              certain: {type: boolean, description: Proven to be in the top k.}
              certain_among_answered: {type: boolean, description: Proven to be in the top k of just the branches that are not in `missing`.}
              among_answered:
                type: object
                description: Given if some branch is missing. Bounds on the total over the branches that answered, which are nearly always equal.
                required: [lower, upper]
                properties:
                  lower: {$ref: "#/components/schemas/Count"}
                  upper: {$ref: "#/components/schemas/Count"}
              needed_to_displace:
                description: Given with `among_answered`. No unlisted key can pass this one, unless it has at least so much more than this one at the other branches.
                allOf: [{$ref: "#/components/schemas/Count"}]
              before: {description: "With `compare`, the count in the earlier window.", allOf: [{$ref: "#/components/schemas/Bounds"}]}
              now: {description: "With `sort=rise`, the count in the answer's own window.", allOf: [{$ref: "#/components/schemas/Bounds"}]}
              also: {type: object, description: By counter., additionalProperties: {$ref: "#/components/schemas/Bounds"}}
              hit_ratio: {type: number, minimum: 0, maximum: 1, description: "1 − misses / requests, if the item has both exactly and neither is in `partly_counted`."}
              byte_hit_ratio: {type: number, minimum: 0, maximum: 1, description: "bytes_saved / (bytes_saved + bytes_missed), on the same terms."}
              answered:
                type: object
                description: In an incomplete answer with `also` or `compare`, the item's exact counters over just the branches that answered, those with a `gap` included, if all are known, and their ratios.
                required: [values]
                properties:
                  values: {$ref: "#/components/schemas/Counts"}
                  before: {$ref: "#/components/schemas/Count"}
                  hit_ratio: {type: number, minimum: 0, maximum: 1}
                  byte_hit_ratio: {type: number, minimum: 0, maximum: 1}
        unlisted_upper: {$ref: "#/components/schemas/Bound"}
        snapshots: {$ref: "#/components/schemas/Snapshots"}
        missing: {$ref: "#/components/schemas/Missing"}
        answered:
          type: object
          description: Given if some branch is missing. It tells of the branches that answered, those that are `full` or have a `gap` or `lost` included.
          required: [branches, traffic, unlisted_upper, proven, needed_to_change, others_share_estimate]
          properties:
            branches: {type: integer}
            traffic: {type: number, description: "Their sum over every selected key, to about seven digits."}
            unlisted_upper: {description: Bounds their total of every key that is not listed., allOf: [{$ref: "#/components/schemas/Count"}]}
            proven: {type: boolean, description: "The items have all of their top k, each with its total."}
            needed_to_change: {description: "The least `needed_to_displace`, or 0 if the list has room for another key.", allOf: [{$ref: "#/components/schemas/Count"}]}
            others_share_estimate: {type: number, minimum: 0, maximum: 1, description: "A guess at the share of the counter that the other branches usually carry: of all keys, or of the selected ones if that is larger. It is not a bound."}
        sort: {type: string, enum: [rise], description: "If present, every total and bound is of rises, but for each item's `now`, `before`, `also` and `answered`. The sums of traffic are 0."}
        before:
          type: object
          description: With `compare`, the earlier window really used.
          required: [since, until, length_ratio]
          properties:
            since: {type: string, format: date-time}
            until: {type: string, format: date-time}
            length_ratio: {type: number, description: Its length over that of the answer's own window up to its snapshots.}
            of: {$ref: "#/components/schemas/Space"}
            partly_counted: {$ref: "#/components/schemas/PartlyCounted"}
            late_start: {$ref: "#/components/schemas/LateStart"}
            bytes_served: {$ref: "#/components/schemas/BytesServed"}
            written_off: {$ref: "#/components/schemas/WrittenOff"}
        outsiders:
          type: array
          description: Keys that are not listed, but would be in the top k by their lower bounds, which count the missing branches at their old snapshots.
          items:
            type: object
            required: [key, lower, upper]
            properties:
              key: {$ref: "#/components/schemas/Key"}
              lower: {$ref: "#/components/schemas/Count"}
              upper: {$ref: "#/components/schemas/Bound"}
        since: {type: string, format: date-time, description: "The window really used."}
        kept_since: {type: string, format: date-time, description: "Given with a retention, for a question without a window. The answer covers all that each branch keeps, which is at least every batch since this time."}
        until: {type: string, format: date-time}
        of: {$ref: "#/components/schemas/Space"}
        partly_counted: {$ref: "#/components/schemas/PartlyCounted"}
        counted_since: {$ref: "#/components/schemas/CountedSince"}
        late_start: {$ref: "#/components/schemas/LateStart"}
        not_fed: {$ref: "#/components/schemas/NotFed"}
        bytes_served: {$ref: "#/components/schemas/BytesServed"}
        written_off: {$ref: "#/components/schemas/WrittenOff"}
        removed: {$ref: "#/components/schemas/Removed"}
        closed: {$ref: "#/components/schemas/Closed"}
        closed_but_counting: {$ref: "#/components/schemas/ClosedButCounting"}
        min_coverage: {$ref: "#/components/schemas/MinCoverage"}
        unverified: {$ref: "#/components/schemas/Unverified"}
        branches: {type: integer, description: How many branches the question covers.}
        roster_version: {type: integer, format: int64}
        age_seconds: {type: number, description: 0 unless `max_age` let an earlier answer serve.}
        all_traffic: {type: number, description: "The sum over every selected key, to about seven digits. It may lack that of missing branches, even where the items have it, so divide by it only in an exact answer."}
        traffic_is_estimate: {type: boolean, description: "Present if all_traffic, sources and answered.traffic may be too large or too small. A branch with over a million keys on disk under the prefix has put the filter, or group=path, to only a sample of those. The items, their bounds and status do not rest on that."}
        sources:
          type: object
          description: By label, if the question had `sources`. The values with the most traffic come first.
          additionalProperties:
            type: array
            items:
              type: object
              required: [value, branches, missing, traffic]
              properties:
                value: {type: string}
                branches: {type: integer}
                missing: {type: integer, description: "How many of them did not answer, and add nothing to `traffic`."}
                traffic: {type: number, description: "Their sum over every selected key, to about seven digits."}
        uncounted_share_estimate: {type: number, minimum: 0, maximum: 1, description: "The same as `answered.others_share_estimate`, if some branch did not answer."}
        wait_needed_seconds: {type: number, description: "The `wait` that exactness would need, when a branch is `over_budget`."}
        explain: {$ref: "#/components/schemas/Explanation"}

    ItemAnswer:
      type: object
      required: [status, key, lower, holders, snapshots, missing]
      properties:
        status: {$ref: "#/components/schemas/Status"}
        key: {$ref: "#/components/schemas/Key"}
        by_path: {type: boolean, description: "`key` is a path, and the counts are those of its keys with and without a query."}
        lower: {$ref: "#/components/schemas/Counts"}
        totals: {description: In exact answers only., allOf: [{$ref: "#/components/schemas/Counts"}]}
        hit_ratio: {type: number, minimum: 0, maximum: 1, description: "That of `lower`, unless one of its counters is in `partly_counted`."}
        byte_hit_ratio: {type: number, minimum: 0, maximum: 1}
        holders:
          type: array
          description: The branches at which some counter is above 0.
          items:
            type: object
            required: [branch, labels, values]
            properties:
              branch: {type: string}
              labels: {$ref: "#/components/schemas/Labels"}
              values: {$ref: "#/components/schemas/Counts"}
        snapshots: {$ref: "#/components/schemas/Snapshots"}
        missing: {$ref: "#/components/schemas/Missing"}
        since: {type: string, format: date-time}
        kept_since: {type: string, format: date-time}
        until: {type: string, format: date-time}
        of: {$ref: "#/components/schemas/Space"}
        partly_counted: {$ref: "#/components/schemas/PartlyCounted"}
        counted_since: {$ref: "#/components/schemas/CountedSince"}
        late_start: {$ref: "#/components/schemas/LateStart"}
        not_fed: {$ref: "#/components/schemas/NotFed"}
        bytes_served: {$ref: "#/components/schemas/BytesServed"}
        written_off: {$ref: "#/components/schemas/WrittenOff"}
        removed: {$ref: "#/components/schemas/Removed"}
        closed: {$ref: "#/components/schemas/Closed"}
        closed_but_counting: {$ref: "#/components/schemas/ClosedButCounting"}
        min_coverage: {$ref: "#/components/schemas/MinCoverage"}
        unverified: {$ref: "#/components/schemas/Unverified"}

    Traffic:
      type: object
      required: [status, group, groups, total, rounds, snapshots, missing]
      properties:
        status: {$ref: "#/components/schemas/Status"}
        group: {type: string, description: "The label, as the roster spells it."}
        groups: {type: array, items: {$ref: "#/components/schemas/Group"}}
        total: {description: All the branches that the question covers., allOf: [{$ref: "#/components/schemas/Group"}]}
        seconds: {type: number, description: "How much of the window had passed, if it has a start."}
        age_seconds: {type: number, description: Only in the kept answer to a standing question.}
        rounds: {type: integer}
        before: {type: object, description: "With `compare`, the Traffic of the earlier window. Its groups are in the same order."}
        snapshots: {$ref: "#/components/schemas/Snapshots"}
        missing: {$ref: "#/components/schemas/Missing"}
        since: {type: string, format: date-time}
        kept_since: {type: string, format: date-time}
        until: {type: string, format: date-time}
        of: {$ref: "#/components/schemas/Space"}
        partly_counted: {$ref: "#/components/schemas/PartlyCounted"}
        counted_since: {$ref: "#/components/schemas/CountedSince"}
        late_start: {$ref: "#/components/schemas/LateStart"}
        not_fed: {$ref: "#/components/schemas/NotFed"}
        bytes_served: {$ref: "#/components/schemas/BytesServed"}
        written_off: {$ref: "#/components/schemas/WrittenOff"}
        removed: {$ref: "#/components/schemas/Removed"}
        closed: {$ref: "#/components/schemas/Closed"}
        closed_but_counting: {$ref: "#/components/schemas/ClosedButCounting"}
        min_coverage: {$ref: "#/components/schemas/MinCoverage"}
        unverified: {$ref: "#/components/schemas/Unverified"}

    Group:
      type: object
      description: The ratios and the link's figures are over the branches that answered.
      required: [name, branches, missing, answered, counters, link_kbps]
      properties:
        name: {type: string}
        labels: {description: "The branch's, with `group=name`.", allOf: [{$ref: "#/components/schemas/Labels"}]}
        branches: {type: integer}
        missing: {type: integer, description: How many of them the answer lists as missing.}
        answered: {type: integer, description: "How many count in `counters`, in full or with what they have."}
        counters:
          type: object
          additionalProperties:
            type: object
            required: [lower, upper]
            properties:
              lower: {$ref: "#/components/schemas/Count"}
              upper: {type: string, nullable: true, pattern: "^[0-9]+$", description: "Null if a branch did not answer, is full, or lacks lines of its log."}
        partly_counted: {type: array, items: {type: string}, description: The counters that some batch of these branches left out. No ratio rests on one.}
        late_start: {type: integer, description: "How many of these branches were not counting yet when the window began. Their links took more than `link_share` says."}
        written_off: {type: integer, description: "How many of these branches are in the answer's `written_off`. `counters` then lack what those have lost."}
        nothing_counted: {type: boolean, description: "None of these branches had begun to count, so their zeros say nothing of their traffic."}
        hit_ratio: {type: number, minimum: 0, maximum: 1}
        byte_hit_ratio: {type: number, minimum: 0, maximum: 1}
        link_kbps: {type: integer, description: The sum of the links' rates on the roster.}
        link_share: {type: number, minimum: 0, description: "The part of that which `bytes_missed` took, on average over a window with a start. It can pass 1."}
        fetching_now:
          type: object
          description: A sample of what their caches were receiving within the last minute, which is in no sum. It needs all objects and no `until`, and is absent where nothing was seen.
          required: [kbps, link_share]
          properties:
            kbps: {type: number}
            link_share: {type: number}
            peers: {type: array, maxItems: 3, items: {type: object, properties: {address: {type: string}, kbps: {type: number}}}}

    Report:
      type: object
      required: [status, month, zone, since, until, counters, total, groups, branches, days, top, missing]
      properties:
        status: {type: string, enum: [exact, stored, incomplete], description: "Of the totals, with those of `before`. `stored` lacks nothing, but has figures from headquarters' store."}
        month: {type: string}
        zone: {type: string}
        since: {type: string, format: date-time}
        until: {type: string, format: date-time}
        under_way: {type: boolean}
        counters: {type: array, items: {type: string}}
        group: {type: string, description: The label of `groups`.}
        total: {$ref: "#/components/schemas/ReportRow"}
        groups: {type: array, items: {$ref: "#/components/schemas/ReportRow"}}
        branches: {type: array, items: {$ref: "#/components/schemas/ReportRow"}}
        days: {type: array, description: "Each day that has ended, from the store.", items: {$ref: "#/components/schemas/ReportRow"}}
        top:
          type: object
          properties:
            status: {type: string, enum: [exact, stored, incomplete], description: Only `exact` objects are proven. Other values are lower bounds.}
            by: {type: string}
            objects: {type: array, items: {type: object, properties: {key: {type: string}, value: {$ref: "#/components/schemas/Count"}, stored: {type: boolean}}}}
        missing: {$ref: "#/components/schemas/Missing"}
        unverified: {$ref: "#/components/schemas/Unverified"}
        bytes_served: {$ref: "#/components/schemas/BytesServed"}
        min_coverage: {$ref: "#/components/schemas/MinCoverage"}
        written_off: {$ref: "#/components/schemas/WrittenOff"}
        not_fed: {$ref: "#/components/schemas/NotFed"}
        closed: {$ref: "#/components/schemas/Closed"}
        removed: {$ref: "#/components/schemas/Removed"}
        before: {type: object, description: "With `compare`, the Report of the earlier month, without objects."}

    ReportRow:
      type: object
      required: [name, branches, counts]
      properties:
        name: {type: string}
        labels: {type: object, additionalProperties: {type: string}}
        branches: {type: integer}
        stored: {type: integer, description: How many of them have their figures from the store.}
        missing: {type: integer, description: "How many lack some of the time, so that `counts` are lower bounds."}
        late_start: {type: integer, description: How many were not counting yet at its start.}
        removed: {type: integer, description: How many are off the roster.}
        counts: {$ref: "#/components/schemas/Counts"}
        partly_counted: {type: array, items: {type: string}}
        hit_ratio: {type: number}
        byte_hit_ratio: {type: number}
        snapshot: {type: object, description: "What a branch's counts are from, as in `snapshots`, unless they are added up from stored days and hours."}

    History:
      type: object
      required: [status, period, branches, points]
      properties:
        status: {$ref: "#/components/schemas/Status"}
        key: {$ref: "#/components/schemas/Key"}
        by_path: {type: boolean, description: "`key` is a path, and the counts are those of its keys with and without a query."}
        prefix: {type: string}
        zone: {type: string, description: "That of the fleet's days and months, such as `Europe/Berlin`. It is UTC if absent."}
        period: {type: string, enum: [5m, hour, day, month]}
        branches: {type: integer, description: How many branches the question covers.}
        not_kept: {type: integer, description: "How many of the periods that were asked for have no point, since the fleet does not keep them."}
        points:
          type: array
          description: From the oldest to the present period, which is still under way. A period that the fleet does not keep has none.
          items:
            type: object
            required: [status, since, until, lower, missing]
            properties:
              status: {$ref: "#/components/schemas/Status"}
              since: {type: string, format: date-time}
              until: {type: string, format: date-time}
              lower: {$ref: "#/components/schemas/Counts"}
              totals: {description: In exact points only., allOf: [{$ref: "#/components/schemas/Counts"}]}
              missing: {$ref: "#/components/schemas/Missing"}
              snapshots: {$ref: "#/components/schemas/Snapshots"}
              of: {$ref: "#/components/schemas/Space"}
              partly_counted: {$ref: "#/components/schemas/PartlyCounted"}
              counted_since: {$ref: "#/components/schemas/CountedSince"}
              late_start: {$ref: "#/components/schemas/LateStart"}
              not_fed: {$ref: "#/components/schemas/NotFed"}
              bytes_served: {$ref: "#/components/schemas/BytesServed"}
              written_off: {$ref: "#/components/schemas/WrittenOff"}
              removed: {$ref: "#/components/schemas/Removed"}
              closed: {$ref: "#/components/schemas/Closed"}
              closed_but_counting: {$ref: "#/components/schemas/ClosedButCounting"}
              min_coverage: {$ref: "#/components/schemas/MinCoverage"}
              unverified: {$ref: "#/components/schemas/Unverified"}

    Snapshots:
      type: object
      description: By branch. A missing branch is named at an older snapshot if enough is known of one.
      additionalProperties:
        type: object
        description: Batches 1 to `seq`; with a window or a retention, `since_seq` + 1 to `seq`.
        required: [epoch, seq, taken_at]
        properties:
          epoch: {$ref: "#/components/schemas/Epoch"}
          seq: {$ref: "#/components/schemas/Seq"}
          since_seq: {$ref: "#/components/schemas/Seq"}
          taken_at: {type: string, format: date-time}
          before:
            type: object
            description: The batches of the earlier window, if the branch has compared them.
            required: [since_seq, seq]
            properties:
              since_seq: {$ref: "#/components/schemas/Seq"}
              seq: {$ref: "#/components/schemas/Seq"}

    Missing:
      type: array
      items:
        type: object
        required: [branch, reason]
        properties:
          branch: {type: string}
          reason:
            type: string
            enum: [unreachable, late, restarted, behind, over_budget]
            description: |
              * `unreachable`: not connected, or unable to answer.
              * `late`: connected, but past its deadline.
              * `restarted`: it lost the pinned snapshot.
              * `behind`: it came back with less than it once had. Or the question's window overlaps a past
                loss, or has an edge at which the branch's clock was in doubt, or it has a `gap`; `detail` says which.
              * `over_budget`: the proof needs more of its link than the question may use, or the branch is `full`.
          full:
            type: boolean
            description: |
              Present, with the reason `over_budget`, if the branch answered but had no room to count some of the window's traffic by name.
              What it did count is in the lower bounds, and the rest in every upper bound. Neither a `wait` nor another coordinator helps.
          not_counted: {type: boolean, description: "Present beside `gap` if the branch has not counted in the question's key space, or has deleted those counts."}
          gap:
            type: boolean
            description: |
              Present, with the reason `behind`, if the branch answered but lacks lines of its log that could change the answer, or had them late.
              What it does have is in the lower bounds.
          lost:
            type: object
            description: |
              Present if the window overlaps a loss of the branch's batches that has been written off. The bounds hold for all that it
              still has. The lost batches arrived between these times, and without `since` at any time before `until`.
            required: [until]
            properties:
              since: {type: string, format: date-time}
              until: {type: string, format: date-time}
          unproven: {type: boolean, description: "With `over_budget` and `sort=rise`. The branch answered and counts in every figure, but has too many small rises to rule them all out."}
          silent: {type: boolean, description: "Present beside `gap` or `lost` if the branch did not answer to the end, or is left out of a ranking by rise. Those then speak of the snapshot that bounds it."}
          violation:
            type: string
            description: |
              Present if the branch is `unreachable` because it broke the protocol: it has a defect, or has been taken over.
              Names the check that it failed: `size`, `encoding`, `hello`, `snapshot`, `standing` or `body`. More may be added.
          detail: {type: string, description: For people.}
          last_contact: {type: string, format: date-time}
          snapshot_age_seconds: {type: number, description: Absent if the answer names no snapshot of the branch.}
          closed: {type: boolean, description: "It is closed now, but may have counts that the question covers."}
          window_share: {type: number, minimum: 0, maximum: 1, description: "How much of the window so far that snapshot covers, and 0 without one. Absent if the window has no start, or the branch answered."}

    Explanation:
      type: object
      properties:
        plan: {type: string, enum: [adaptive, tput]}
        familiar: {type: boolean, description: The first round asked only for differences.}
        shared_by: {type: integer, description: How many questions these rounds served.}
        seconds: {type: number}
        own_seconds: {type: number, description: The part spent planning and proving.}
        coordinator_seconds: {type: number, description: "From the question's arrival until its answer was ready to send, the wait for its turn included."}
        rounds:
          type: array
          items:
            type: object
            properties:
              purpose: {type: string}
              tau: {description: The k-th largest lower bound after the round., allOf: [{$ref: "#/components/schemas/Count"}]}
              alpha: {type: number, description: "The sum of the round's thresholds, as a share of τ."}
              candidates: {type: integer}
              survivors: {type: integer}
              asked: {type: integer}
              answered: {type: integer}
              bytes_sent: {type: integer, format: int64}
              bytes_received: {type: integer, format: int64}
              start_seconds: {type: number}
              seconds: {type: number}
              waited_for: {type: string, description: The branch whose reply or deadline ended the round.}
              half_seconds: {type: number, description: Until half of the branches had answered or been given up.}
              ninety_seconds: {type: number, description: Until nine tenths had.}
              ninetieth: {$ref: "#/components/schemas/CallTimes"}
              last: {$ref: "#/components/schemas/CallTimes"}

    CallTimes:
      type: object
      description: Divides the time from a round's start until one branch's reply. Absent if that branch was given up, or sent pages.
      properties:
        held_seconds: {type: number, description: "The wait for the coordinator's port, or for others to share the call."}
        share_seconds: {type: number, description: The wait for room in the share of the link.}
        round_trip_seconds: {type: number}
        sending_seconds: {type: number, description: The rest of the time on the link.}
        repaired: {type: boolean, description: It waited for a lost packet to be sent again.}
        branch_seconds: {type: number}
        coordinator_seconds: {type: number, description: Starting the call and reading the reply.}

    Progress:
      type: object
      properties:
        tag: {type: string}
        seconds: {type: number}
        round: {type: integer}
        purpose: {type: string}
        asked: {type: integer}
        answered: {type: integer}
        bytes_received: {type: integer, format: int64}

    Branch:
      type: object
      required: [name, state, labels, kbps]
      properties:
        closed: {$ref: "#/components/schemas/Closure"}
        name: {type: string}
        state: {type: string, enum: [up, down, behind]}
        labels: {$ref: "#/components/schemas/Labels"}
        kbps: {type: integer, description: The roster's rate.}
        transport: {type: string, enum: [udp, udp-split, tcp], description: "How its packets travel, while it is connected."}
        measured_kbps: {type: number, description: 0 until known.}
        rtt_ms: {type: number}
        loss: {type: number, minimum: 0, maximum: 1}
        last_contact: {type: string, format: date-time}
        version: {type: string}
        epoch: {$ref: "#/components/schemas/Epoch"}
        seq: {$ref: "#/components/schemas/Seq"}
        certificate_serial: {type: string}
        gaps: {type: integer, description: How many gaps in its logs have not been accepted.}
        newest_gaps:
          type: array
          items:
            type: object
            required: [until, reason]
            properties:
              since: {type: string, format: date-time, description: Absent if it is not known.}
              until: {type: string, format: date-time}
              reason: {type: string}
        feeds: {$ref: "#/components/schemas/Feeds"}
        warnings:
          type: array
          items:
            type: object
            required: [code, advice]
            properties:
              code: {type: string, description: Stable across versions.}
              advice: {type: string}

    RosterChange:
      type: object
      required: [roster_version, branches, added, removed, changed]
      properties:
        roster_version: {type: integer, format: int64}
        branches: {type: integer}
        added: {type: array, items: {type: string}}
        removed: {type: array, items: {type: string}}
        changed: {type: array, items: {type: string}}
        unwitnessed: {type: boolean, description: "No branch has heard of it yet, so it would be lost unnoticed with the fleet's store."}
    AcceptedRoster:
      type: object
      required: [roster_version, branches, revocations]
      properties:
        roster_version: {type: integer}
        branches: {type: integer}
        revocations: {type: integer}
        from_copy: {type: boolean, description: "The roster is from a coordinator's copy, which was newer than the fleet's store."}
        settings: {$ref: "#/components/schemas/Settings", description: "Those that only a branch still had, and that are in force again."}
        written_off: {type: array, items: {type: string}, description: "Each change that is known to be lost, for people."}
        ended_invitations: {type: array, items: {type: string}, description: "The branches whose open invitations end, since a lost change may have used them."}

    Invitation:
      type: object
      required: [branch, state, expires, on_roster]
      properties:
        branch: {type: string}
        state: {type: string, enum: [open, used, expired]}
        expires: {type: string, format: date-time}
        on_roster: {type: boolean}
        serial: {type: string, description: That of the identity that last joined under this name.}
        text: {type: string, description: The secret for `treetop join`. It is given only when the invitation is made.}
        port: {type: string, description: The port that branches dial. It comes with `text`.}
        unwitnessed: {type: boolean, readOnly: true, description: "No branch has heard of the change yet, so it would be lost unnoticed with the fleet's store."}

    EarlierZones:
      type: array
      readOnly: true
      description: The zones that `zone` has replaced, oldest first. A day keeps the one in which it began.
      items: {type: object, properties: {zone: {type: string}, until: {type: integer, format: int64, description: When it was replaced in Unix seconds.}}}

    Settings:
      type: object
      properties:
        version: {type: integer, format: int64, description: 0 before the first change.}
        coordinators: {type: array, maxItems: 8, items: {type: string}, description: "Addresses that every branch dials besides its own, as HOST:PORT."}
        drop_params: {type: array, items: {type: string}, description: "Parameters that shippers take out of each key's query, such as `token` or `utm_*`."}
        keep_params: {type: array, items: {type: string}, description: The only ones that they leave in it.}
        personal_seconds: {type: integer, minimum: 0, maximum: 2592000, description: "For how long branches keep counts by client and agent. Without it they count none, and delete what they have."}
        zone: {type: string, description: "That of the fleet's days and months, such as `Europe/Berlin`. It is UTC if absent."}
        earlier_zones: {$ref: "#/components/schemas/EarlierZones"}
        min_coverage: {$ref: "#/components/schemas/MinCoverage"}
        unwitnessed: {type: boolean, readOnly: true, description: "No branch has heard of the change yet, so it would be lost unnoticed with the fleet's store."}

    Revocation:
      type: object
      required: [serial]
      properties:
        serial: {type: string, description: "In hexadecimal, as `treetop pki list` prints it."}
        branch: {type: string, description: Whose certificate it is. Absent if the revocation was forced.}
        reason: {type: string}
        revoked_at: {type: string, format: date-time, readOnly: true}
        unwitnessed: {type: boolean, readOnly: true, description: "No branch has heard of it yet, so it would be lost unnoticed with the fleet's store."}
