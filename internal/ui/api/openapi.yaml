openapi: 3.0.3
info:
  title: swarmnet handheld API
  version: "1"
  description: >-
    Submits jobs to a drone swarm and exchanges messages over it, through the handhelds of one local
    process. Every error is an RFC 9457 problem. An unknown query parameter or JSON field is an error.
servers:
  - url: /
security:
  - token: []
tags:
  - {name: console, description: Only a command post serves these operations. They ignore unknown query parameters.}
paths:
  /healthz:
    get:
      operationId: getHealth
      summary: Report whether the process answers and hears a drone
      security: []
      responses:
        "200": {$ref: "#/components/responses/Health"}
        "503": {$ref: "#/components/responses/Health"}
  /openapi.yaml:
    get:
      operationId: getOpenAPI
      summary: Get this document
      security: []
      responses:
        "200": {description: This document., content: {application/yaml: {}}}
  /certificate.crt:
    get:
      operationId: getCertificate
      summary: Get the certificate that clients install to trust HTTPS
      description: Also served over plain HTTP. An API on loopback has none.
      security: []
      responses:
        "200": {description: The certificate as PEM., content: {application/x-x509-ca-cert: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Get Prometheus metrics
      responses:
        "200": {description: The Prometheus text format., content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/backup:
    get:
      operationId: getBackup
      tags: [field]
      summary: Stream a consistent backup of the node, for swarmnet restore
      description: It needs the owner's token. Only the stream's own checksums show whether it is complete. A demo swarm does not serve it.
      responses:
        "200": {description: The backup., content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/roster:
    get:
      operationId: getRoster
      summary: List every handheld of the mission, and the phones that this one knows of
      responses:
        "200":
          description: The roster.
          content: {application/json: {schema: {$ref: "#/components/schemas/Roster"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/maps:
    get:
      operationId: listMaps
      summary: List the offline maps, with the mission's origin and the faults of the map files
      responses:
        "200": {description: The fields serve the pages and may change., content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/maps/{id}/{z}/{x}/{y}:
    get:
      operationId: getTile
      summary: Get one tile of a map, in Web Mercator with y counted from the north
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: z, in: path, required: true, schema: {type: integer, minimum: 0}}
        - {name: x, in: path, required: true, schema: {type: integer, minimum: 0}}
        - {name: y, in: path, required: true, schema: {type: integer, minimum: 0}}
      responses:
        "200": {description: The tile., content: {image/png: {}, image/jpeg: {}, image/webp: {}}}
        "204": {description: The map has no such tile.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds:
    get:
      operationId: listHandhelds
      summary: List the handhelds of this process
      responses:
        "200":
          description: Their statuses.
          content: {application/json: {schema: {$ref: "#/components/schemas/StatusList"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}:
    parameters: [{$ref: "#/components/parameters/handheld"}]
    get:
      operationId: getHandheld
      summary: Get a handheld's position, coverage and backlog
      responses:
        "200":
          description: Its status.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}/positions:
    parameters: [{$ref: "#/components/parameters/handheld"}]
    get:
      operationId: listPositions
      summary: List the latest positions of the handheld's team or, on a command post, of everybody
      responses:
        "200":
          description: The positions.
          content: {application/json: {schema: {$ref: "#/components/schemas/PositionList"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}/position:
    parameters: [{$ref: "#/components/parameters/handheld"}]
    put:
      operationId: setPosition
      summary: Report the phone's position
      description: With the owner's token, the position stands in for a missing GPS fix.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Position"}}}
      responses:
        "204": {description: The position was recorded.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}/phones:
    parameters: [{$ref: "#/components/parameters/handheld"}]
    post:
      operationId: pairPhone
      summary: Create the token of a phone
      description: Needs the owner's token. It invalidates any earlier token of the callsign. The response has the callsign that the phone got; see same_person. A repeat with the same idempotency key returns the same phone.
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/PairingRequest"}}}
      responses:
        "201":
          description: The credentials, which cannot be shown again.
          content: {application/json: {schema: {$ref: "#/components/schemas/Pairing"}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: listPhones
      summary: List the paired phones
      description: Needs the owner's token.
      responses:
        "200":
          description: The phones.
          content: {application/json: {schema: {$ref: "#/components/schemas/PhoneList"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}/phones/{callsign}:
    parameters: [{$ref: "#/components/parameters/handheld"}, {name: callsign, in: path, required: true, schema: {type: string}}]
    delete:
      operationId: revokePhone
      summary: Revoke the token of a phone and end its open requests
      description: Needs the owner's token. The callsign may be followed by @, or by @ and the handheld's ID. A repeat with the same idempotency key succeeds too.
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}]
      responses:
        "204": {description: The token is invalid.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}/jobs:
    parameters: [{$ref: "#/components/parameters/handheld"}]
    post:
      operationId: submitJob
      summary: Submit a job
      description: Answers once the job is on the handheld's disk, or is refused. A refusal by the swarm is a job state, not an HTTP error.
      parameters:
        - {$ref: "#/components/parameters/idempotencyKey"}
        - {$ref: "#/components/parameters/wait"}
        - {$ref: "#/components/parameters/jobUntil"}
        - {name: kind, in: query, schema: {type: string, maxLength: 64, default: person}, description: "person, hotspot, or a kind that the operator configured."}
        - {name: name, in: query, schema: {type: string, maxLength: 255}, description: "The image's name, for listings and its survivor report. A named job gets its preview at once."}
        - {$ref: "#/components/parameters/batch"}
        - {name: source, in: query, schema: {type: string, maxLength: 255}, description: "Identifies a video's frame in place of the input's digest, as VIDEO_SHA256/OFFSET_MS/PIXEL_DIGEST with digests in hexadecimal. Reports with one source are one sighting."}
        - name: retry_of
          in: query
          schema: {type: string}
          description: >-
            A job that was refused, failed or is unknown, or that a doubt or a dispute has left with the finding not_scanned.
            The new job inherits its kind, name and batch. An empty body reuses its input (410 if
            that is gone), and any other body must be the same file (422). A job has one retry, which every repetition returns.
        - {name: deadline, in: query, schema: {type: string}, description: "A duration such as 3s, at most 24h. The default is 3 s for each started megabyte, or more for many pixels."}
        - {name: allow_late, in: query, schema: {type: boolean, default: false}, description: "Wait out overload, lost coverage and restarts instead of being refused."}
        - {name: urgent, in: query, schema: {type: boolean, default: false}}
        - name: scan_on
          in: query
          schema: {type: string, enum: [swarm, handheld, any], default: swarm}
          description: >-
            With handheld, the handheld scans the image itself, and answers with the outcome whatever the wait (409 if it cannot).
            With any, the job takes whichever first has room, a core of the handheld or the swarm. A repeated key returns its job, wherever that ran.
        - {name: report, in: query, schema: {type: boolean, default: true}, description: Send a survivor report if the scan finds people.}
      requestBody:
        description: The input itself, 1 byte to 16 MiB.
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200": {$ref: "#/components/responses/Job"}
        "202": {$ref: "#/components/responses/Job"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: listJobs
      summary: List jobs, newest first
      parameters:
        - {$ref: "#/components/parameters/limit"}
        - {$ref: "#/components/parameters/batch"}
        - {name: source, in: query, schema: {type: string}, description: Selects the jobs whose source starts with it.}
        - {name: idempotency_key, in: query, schema: {type: string}, description: Selects the job that was submitted with this key.}
        - {name: before, in: query, schema: {type: string}, description: Start after this job.}
        - {name: state, in: query, schema: {type: string}, description: "States to list, separated by commas."}
        - {name: finding, in: query, schema: {type: string}, description: "Findings to list, separated by commas."}
        - {name: withdrawn, in: query, schema: {type: boolean}, description: "Lists only the jobs whose report is withdrawn, or only the others."}
        - {name: superseded, in: query, schema: {type: boolean, default: true}, description: Whether to list the jobs that were retried.}
      responses:
        "200":
          description: The jobs.
          content: {application/json: {schema: {$ref: "#/components/schemas/JobList"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}/jobs/summary:
    parameters: [{$ref: "#/components/parameters/handheld"}]
    get:
      operationId: summarizeJobs
      summary: Count the jobs by state and finding, without those that were retried
      parameters: [{$ref: "#/components/parameters/batch"}]
      responses:
        "200":
          description: The counts.
          content: {application/json: {schema: {$ref: "#/components/schemas/JobSummary"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}/bulletins:
    parameters: [{$ref: "#/components/parameters/handheld"}]
    get:
      operationId: listBulletins
      summary: List the mission authority's bulletins that the handheld has
      description: It needs the owner's token. `swarmnet publish` uses it to update a mission directory that was restored from a backup.
      responses:
        "200":
          description: The signed bulletins.
          content: {application/json: {schema: {type: object, required: [bulletins], properties: {bulletins: {type: array, items: {type: string, format: byte}}}}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: publishBulletins
      summary: Pass the mission authority's enrollments, team changes and revocations to the swarm
      description: It needs the owner's token, and answers once the bulletins are on the handheld's disk. Repeating it has no further effect.
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [bulletins], properties: {bulletins: {type: array, items: {type: string, format: byte}}}}}}
      responses:
        "200":
          description: The number of bulletins that the handheld did not have.
          content: {application/json: {schema: {type: object, required: [new_count], properties: {new_count: {type: integer}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}/version-survey:
    parameters: [{$ref: "#/components/parameters/handheld"}]
    get:
      operationId: getVersionSurvey
      summary: Get the answers so far to the handheld's latest survey of versions
      description: It needs the owner's token.
      responses:
        "200":
          description: The survey. It has no devices if the handheld has started none since its own start.
          content: {application/json: {schema: {$ref: "#/components/schemas/VersionSurvey"}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: startVersionSurvey
      summary: Ask every device of the mission which versions it supports
      description: It needs the owner's token, and has no effect while a survey is running. The handheld asks 50 devices a second, and a silent one three times.
      responses:
        "200":
          description: The survey so far.
          content: {application/json: {schema: {$ref: "#/components/schemas/VersionSurvey"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}/jobs/withdraw:
    parameters: [{$ref: "#/components/parameters/handheld"}]
    post:
      operationId: withdrawBatch
      summary: Withdraw the survivor reports of the caller's jobs with a batch label
      description: Its unfinished jobs will send no report. Repeating it has no further effect.
      parameters:
        - {name: batch, in: query, required: true, schema: {type: string}}
        - {name: shared, in: query, schema: {type: boolean, default: true}, description: Whether to include the jobs that an earlier batch has started and this one has repeated.}
      responses:
        "200":
          description: The number of jobs whose report is withdrawn.
          content: {application/json: {schema: {type: object, required: [withdrawn_count], properties: {withdrawn_count: {type: integer}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}/videos:
    parameters: [{$ref: "#/components/parameters/handheld"}]
    post:
      operationId: submitVideo
      summary: Submit a video
      description: Answers once the video is on the handheld's disk. Each selected frame then becomes a job with allow_late. A handheld without ffmpeg answers 501.
      parameters:
        - {$ref: "#/components/parameters/idempotencyKey"}
        - {$ref: "#/components/parameters/wait"}
        - {name: kind, in: query, schema: {type: string, enum: [person, hotspot], default: person}}
        - {name: name, in: query, schema: {type: string, maxLength: 255}, description: The default is the file name in the form.}
        - {name: batch, in: query, schema: {type: string, maxLength: 255}, description: "The label of the frames' jobs. The default is the name and the time."}
        - {name: urgent, in: query, schema: {type: boolean, default: false}}
        - {name: report, in: query, schema: {type: boolean, default: true}, description: Send a survivor report for each frame with people.}
      requestBody:
        required: true
        description: The video itself, or a form with the video and its subtitle file. At most 16 GiB.
        content:
          application/octet-stream: {schema: {type: string, format: binary}}
          multipart/form-data:
            schema: {type: object, required: [video], properties: {video: {type: string, format: binary}, telemetry: {type: string, format: binary}}}
      responses:
        "200": {$ref: "#/components/responses/Video"}
        "202": {$ref: "#/components/responses/Video"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: listVideos
      summary: List videos, newest first
      responses:
        "200":
          description: The videos, each without footprints and with only its first 12 detections, warnings and gaps.
          content: {application/json: {schema: {$ref: "#/components/schemas/VideoList"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}/videos/{id}:
    parameters: [{$ref: "#/components/parameters/handheld"}, {$ref: "#/components/parameters/id"}]
    get:
      operationId: getVideo
      summary: Get a video's progress or result
      parameters: [{$ref: "#/components/parameters/wait"}]
      responses:
        "200": {$ref: "#/components/responses/Video"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteVideo
      summary: Delete the record of a finished video
      responses:
        "204": {description: The record is deleted. The video's jobs and their reports remain.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}/videos/{id}/stop:
    parameters: [{$ref: "#/components/parameters/handheld"}, {$ref: "#/components/parameters/id"}]
    post:
      operationId: stopVideo
      summary: Finish a video now, with its rest as a gap
      responses:
        "200": {$ref: "#/components/responses/Video"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}/attachments/{reference}:
    parameters: [{$ref: "#/components/parameters/handheld"}, {name: reference, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getAttachment
      summary: Get a picture that a survivor report or a photo names
      description: The handheld fetches one that it lacks ahead of all others. If that takes longer than wait, the answer is 503 attachment_unavailable.
      parameters:
        - {name: part, in: query, schema: {type: integer, minimum: 0, maximum: 63, default: 0}}
        - {name: wait, in: query, schema: {type: string, default: 10s}, description: "At most 5m. With 0s, nothing is fetched."}
      responses:
        "200": {description: The picture., content: {image/jpeg: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}/jobs/{id}/withdraw:
    parameters: [{$ref: "#/components/parameters/handheld"}, {$ref: "#/components/parameters/id"}]
    post:
      operationId: withdrawReport
      summary: Withdraw the job's survivor report
      description: Repeating it has no further effect. A job without a report gets 409.
      responses:
        "200": {$ref: "#/components/responses/Job"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}/jobs/{id}:
    parameters: [{$ref: "#/components/parameters/handheld"}, {$ref: "#/components/parameters/id"}]
    get:
      operationId: getJob
      summary: Get a job, or wait for its outcome
      parameters: [{$ref: "#/components/parameters/wait"}, {$ref: "#/components/parameters/jobUntil"}]
      responses:
        "200": {$ref: "#/components/responses/Job"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}/jobs/{id}/preview:
    parameters: [{$ref: "#/components/parameters/handheld"}, {$ref: "#/components/parameters/id"}]
    get:
      operationId: getPreview
      summary: Get a displayable copy of the job's image
      description: At most 1,024 pixels a side. The handheld keeps the previews of its latest 2,048 jobs at most.
      parameters: [{name: frame, in: query, schema: {type: integer, minimum: 0, default: 0}}]
      responses:
        "200": {description: The preview., content: {image/jpeg: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}/messages:
    parameters: [{$ref: "#/components/parameters/handheld"}]
    post:
      operationId: sendMessage
      summary: Send a message
      description: Answers once the message is on the handheld's disk.
      parameters:
        - {$ref: "#/components/parameters/idempotencyKey"}
        - {$ref: "#/components/parameters/wait"}
        - {$ref: "#/components/parameters/until"}
      requestBody:
        required: true
        description: The payload is at most 48 KiB, or 4 KiB for all hands. A larger image/* payload of up to 16 MiB is scaled to a JPEG that fits.
        content: {application/json: {schema: {$ref: "#/components/schemas/MessageRequest"}}}
      responses:
        "202": {$ref: "#/components/responses/Message"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: listMessages
      summary: List sent messages, newest first
      parameters: [{$ref: "#/components/parameters/limit"}, {name: before, in: query, schema: {type: string}, description: Start after this message.}]
      responses:
        "200":
          description: The messages.
          content: {application/json: {schema: {$ref: "#/components/schemas/MessageList"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}/messages/{id}:
    parameters: [{$ref: "#/components/parameters/handheld"}, {$ref: "#/components/parameters/id"}]
    get:
      operationId: getMessage
      summary: Get a sent message, or wait for its storage or delivery
      parameters: [{$ref: "#/components/parameters/wait"}, {$ref: "#/components/parameters/until"}]
      responses:
        "200": {$ref: "#/components/responses/Message"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}/messages/{id}/resend:
    parameters: [{$ref: "#/components/parameters/handheld"}, {$ref: "#/components/parameters/id"}]
    post:
      operationId: resendMessage
      summary: Send a message again, to the replacements of its revoked recipients
      description: A replacement is the handheld that now has the revoked one's callsign. A repeated request returns the same new message.
      responses:
        "202": {$ref: "#/components/responses/Message"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}/inbox/acknowledge:
    parameters: [{$ref: "#/components/parameters/handheld"}]
    post:
      operationId: acknowledgeInbox
      summary: Acknowledge the caller's inbox entries up to a cursor
      description: A full inbox deletes an entry only after every person who can see it has acknowledged it. A cursor that this inbox never had is ignored.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/InboxAcknowledgement"}}}
      responses:
        "204": {description: The acknowledgement is on the disk.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}/inbox:
    parameters: [{$ref: "#/components/parameters/handheld"}]
    get:
      operationId: readInbox
      summary: Read a page of the inbox, oldest first
      parameters:
        - {$ref: "#/components/parameters/attachments"}
        - {$ref: "#/components/parameters/after"}
        - {$ref: "#/components/parameters/tail"}
        - {$ref: "#/components/parameters/reader"}
        - {$ref: "#/components/parameters/limit"}
        - {$ref: "#/components/parameters/wait"}
        - {name: read_earlier, in: query, schema: {type: boolean, default: false}, description: "Acknowledges every entry before this page. If the disk fails, the page comes all the same, and its read_cursor stays lower."}
      responses:
        "200":
          description: The page.
          content: {application/json: {schema: {$ref: "#/components/schemas/InboxPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}/inbox/history:
    parameters: [{$ref: "#/components/parameters/handheld"}]
    get:
      operationId: listDeliveries
      summary: Read the inbox backwards, newest first
      description: A page without `more` is the last one.
      parameters:
        - {$ref: "#/components/parameters/attachments"}
        - {name: before, in: query, schema: {type: integer, format: int64, minimum: 1}, description: Start before this cursor. The default is the end of the inbox.}
        - {name: content_type, in: query, schema: {type: string}, description: "Only entries whose content type starts with this, such as text/."}
        - {name: files, in: query, schema: {type: boolean}, description: "Only entries that are neither a text, an image nor of a type of swarmnet."}
        - {$ref: "#/components/parameters/limit"}
      responses:
        "200":
          description: The entries.
          content: {application/json: {schema: {$ref: "#/components/schemas/DeliveryList"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}/inbox/senders:
    parameters: [{$ref: "#/components/parameters/handheld"}]
    get:
      operationId: listChannelSenders
      summary: List each other person's latest text or photo to a channel, newest first and without its body
      description: It looks back 12 hours from the newest such message, which it seeks in the inbox's last 12 hours.
      parameters:
        - {name: channel, in: query, required: true, schema: {type: string}, description: The channel of the deliveries.}
        - {name: before, in: query, schema: {type: integer, format: int64, minimum: 1}, description: Start before this cursor. The default is the end of the inbox.}
      responses:
        "200":
          description: The entries.
          content: {application/json: {schema: {$ref: "#/components/schemas/DeliveryList"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}/guests:
    parameters: [{$ref: "#/components/parameters/handheld"}]
    get:
      operationId: listGuests
      summary: List the last ten outsiders who wrote to a team, newest first
      description: It looks back 12 hours.
      parameters:
        - {name: team, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: The guests.
          content: {application/json: {schema: {$ref: "#/components/schemas/Roster"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}/inbox/events:
    parameters: [{$ref: "#/components/parameters/handheld"}]
    get:
      operationId: streamInbox
      summary: Stream the inbox as server-sent events
      description: >-
        Event "start" opens the stream. Each "message" event has a Delivery as its data and the cursor as
        its ID. Event "repeat" is the same for the repeat of a mayday or a message with a flag, which a reader must show too.
        Event "gap" says that entries after the requested cursor are gone. A comment is sent after 15 s of silence.
      parameters:
        - {$ref: "#/components/parameters/attachments"}
        - {$ref: "#/components/parameters/after"}
        - {$ref: "#/components/parameters/tail"}
        - {$ref: "#/components/parameters/reader"}
        - {name: Last-Event-ID, in: header, schema: {type: string}, description: Resume after this cursor. It overrides after and tail.}
      responses:
        "200": {description: The stream., content: {text/event-stream: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}/incidents:
    parameters: [{$ref: "#/components/parameters/handheld"}]
    get:
      operationId: listHandheldIncidents
      summary: List the maydays, findings, markers and urgent messages that the caller has received or sent
      parameters: &incidentFilters
        - {name: kind, in: query, schema: {type: string, enum: [mayday, survivor, marker, sector, message]}, description: Sectors are listed only with their kind or with q.}
        - {name: status, in: query, schema: {type: string, enum: [open, new, acknowledged, assigned, closed, ended]}, description: An ended incident was cancelled or withdrawn by its sender. An open one is neither ended nor closed.}
        - {name: q, in: query, schema: {type: string}, description: "Text in a callsign, team, name, text, assignee or answer. Case, accents, spaces and punctuation are ignored."}
        - {name: verdict, in: query, schema: {type: string, enum: [none, person, not_person]}}
        - {name: min_probability, in: query, schema: {type: number}, description: Omits the findings below it that are neither confirmed nor assigned.}
        - {name: batch, in: query, schema: {type: string}, description: The id of a batch.}
        - {name: bounds, in: query, schema: {type: string}, description: "LEFT,BOTTOM,RIGHT,TOP in metres from the mission's origin."}
        - {name: message_id, in: query, schema: {type: string}, description: Selects the incidents of these comma-separated messages.}
        - {name: group, in: query, schema: {type: string, enum: [batch]}, description: "Lists only the first incident of each batch, with a summary of the batch."}
        - {name: order, in: query, schema: {type: string, enum: [change, probability], default: change}, description: "The order of probability has new maydays, other open maydays, new urgent messages, and confirmed or assigned incidents first, and whatever is not open last."}
        - {name: before, in: query, schema: {type: integer, format: int64}, description: The next_before of the previous page.}
        - {name: offset, in: query, schema: {type: integer}, description: "The number of matches to skip, for a grouped or ranked listing."}
        - {name: limit, in: query, schema: {type: integer, minimum: 1}, description: "Under /v1/console the default is all incidents. Otherwise it is 100, and the maximum 1,000."}
      responses:
        "200": {description: The incidents that match., content: {application/json: {schema: {$ref: "#/components/schemas/ConsoleIncidentList"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}/incidents/picture:
    parameters: [{$ref: "#/components/parameters/handheld"}]
    get:
      operationId: getHandheldIncidentPicture
      summary: Get a crop that came within its report
      parameters: [{name: id, in: query, required: true, schema: {type: string}, description: The picture of a person in a sighting.}]
      responses:
        "200": {description: The crop., content: {image/jpeg: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}/tasks:
    parameters: [{$ref: "#/components/parameters/handheld"}]
    get:
      operationId: listOwnTasks
      summary: List the tasks of the caller and of its team, newest first
      responses:
        "200": {description: "The fields serve the pages and may change.", content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}/tasks/{id}:
    parameters: [{$ref: "#/components/parameters/handheld"}, {name: id, in: path, required: true, schema: {type: string}}]
    post:
      operationId: answerOwnTask
      parameters: [{name: Idempotency-Key, in: header, schema: {type: string}}]
      summary: Answer a task. A repeat changes nothing
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [state]
              properties:
                state: {type: string, enum: [accepted, on_scene, done]}
      responses:
        "200": {description: "The task. Its fields serve the pages and may change.", content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}/coverage:
    parameters: [{$ref: "#/components/parameters/handheld"}]
    get:
      operationId: getHandheldCoverage
      summary: Get an image of the searched ground that the handheld knows, which on a rescuer's is that of its team
      parameters: [{name: bounds, in: query, required: true, schema: {type: string}, description: "LEFT,BOTTOM,RIGHT,TOP in metres from the mission's origin."}]
      responses:
        "200": {description: The fields serve the pages and may change., content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}/alerts:
    parameters: [{$ref: "#/components/parameters/handheld"}]
    get:
      operationId: getAlerts
      summary: Get the open maydays, the caller's assignments, and the command post's answers to the caller
      parameters: [{name: after, in: query, schema: {type: integer, format: int64}, description: Omits the answers up to this inbox cursor.}]
      responses:
        "200": {description: The fields serve the rescuer page and may change., content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handhelds/{handheld}/phones/{callsign}/mayday:
    parameters: [{$ref: "#/components/parameters/handheld"}, {name: callsign, in: path, required: true, schema: {type: string}}]
    delete:
      operationId: cancelPhoneMayday
      summary: Cancel the mayday of a phone that is or was paired. It needs the owner's token
      responses:
        "204": {description: The cancellation is in the outbox.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/console/incidents:
    get:
      operationId: listIncidents
      tags: [console]
      summary: List maydays, survivor reports, markers and urgent messages, most recently changed first
      parameters: *incidentFilters
      responses:
        "200":
          description: The incidents that match.
          content: {application/json: {schema: {$ref: "#/components/schemas/ConsoleIncidentList"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/console/incidents.geojson:
    get:
      operationId: exportIncidentsAsGeoJSON
      tags: [console]
      summary: Export the incidents as an RFC 7946 FeatureCollection
      parameters: *incidentFilters
      responses:
        "200": {description: One feature per incident. The geometry is null for an incident without a position., content: {application/geo+json: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/console/incidents.csv:
    get:
      operationId: exportIncidentsAsCSV
      tags: [console]
      summary: Export the incidents as CSV
      parameters: *incidentFilters
      responses:
        "200": {description: UTF-8 with a byte order mark. Text that a spreadsheet would evaluate gets a leading apostrophe., content: {text/csv: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/console/search.geojson:
    get:
      operationId: exportSearchAsGeoJSON
      tags: [console]
      summary: Export one point for each person of the matching incidents, and one polygon for each scan's footprint
      parameters: *incidentFilters
      responses:
        "200": {description: The property kind is person or footprint., content: {application/geo+json: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/console/batch-closures:
    post:
      operationId: closeBatch
      tags: [console]
      summary: Close the open incidents of a batch, except those that are confirmed, assigned or also sighted outside it
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [batch]
              properties:
                batch: {type: string, description: The id of the batch.}
                operator: {type: string, description: "The name of the person at the command post, of at most 40 characters."}
                revision: {type: integer, format: int64, description: The revision of the batch. Incidents that have changed since stay open.}
      responses:
        "200": {description: The responses are in the outbox., content: {application/json: {schema: {type: object, properties: {closed_count: {type: integer}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/console/tasks:
    get:
      operationId: listTasks
      tags: [console]
      summary: List all tasks, and the searched share of each sector
      responses:
        "200": {description: "The fields serve the page and may change.", content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: assignTask
      parameters: [{name: Idempotency-Key, in: header, schema: {type: string}}]
      tags: [console]
      summary: Give a marker or a sector a further assignee. A repeat returns the same task
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [incident, assignee]
              properties:
                incident: {type: string}
                assignee: {type: string, description: "A callsign, an address or a team."}
                text: {type: string, description: "An instruction of at most 1,000 bytes."}
                operator: {type: string, description: "The name of the person at the command post, of at most 40 characters."}
      responses:
        "200": {description: "The task. Its fields serve the pages and may change.", content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/console/tasks/{id}:
    parameters: [{name: id, in: path, required: true, schema: {type: string}}]
    post:
      operationId: answerTask
      parameters: [{name: Idempotency-Key, in: header, schema: {type: string}}]
      tags: [console]
      summary: Record an assignee's answer, or release the task of a marker or a sector
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [state]
              properties:
                state: {type: string, enum: [accepted, on_scene, done, released]}
                operator: {type: string, description: "The name of the person at the command post, of at most 40 characters."}
      responses:
        "200": {description: "The task. Its fields serve the pages and may change.", content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/console/sectors:
    post:
      operationId: addSector
      tags: [console]
      summary: Add a sector, unless one with this name and outline exists
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [outline]
              properties:
                name: {type: string, description: The default is the next free letter.}
                outline: {type: array, items: {type: array, minItems: 2, maxItems: 2, items: {type: number}}, description: "The corners of a sector, each as longitude and latitude."}
                operator: {type: string, description: "The name of the person at the command post, of at most 40 characters."}
      responses:
        "200": {description: "ids has the incident IDs of the sectors, added_count the number of new ones, and notes what was left out or changed.", content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteSector
      tags: [console]
      summary: Delete a sector that has no open task
      parameters: [{name: id, in: query, required: true, schema: {type: string}}, {name: operator, in: query, schema: {type: string}}]
      responses:
        "204": {description: The sector is deleted.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/console/sector-files:
    post:
      operationId: importSectors
      tags: [console]
      summary: Add the polygons of a GeoJSON, KML or KMZ file of up to 16 MiB as sectors
      parameters: [{name: operator, in: query, schema: {type: string}}]
      requestBody:
        required: true
        content:
          application/octet-stream: {}
      responses:
        "200": {description: "ids has the incident IDs of the sectors, added_count the number of new ones, and notes what was left out or changed.", content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/console/sector-grids:
    post:
      operationId: splitSector
      tags: [console]
      summary: Replace a sector that has no open task with a grid
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [sector, cell_m]
              properties:
                sector: {type: string, description: Its incident ID.}
                cell_m: {type: number, minimum: 20}
                operator: {type: string, description: "The name of the person at the command post, of at most 40 characters."}
      responses:
        "200": {description: "ids has the incident IDs of the sectors, added_count the number of new ones, and notes what was left out or changed.", content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/console/report.html:
    get:
      operationId: getShiftReport
      tags: [console]
      summary: Export the tasks, sectors and open incidents, with a log of the latest actions
      parameters:
        - {name: hours, in: query, schema: {type: integer, default: 12}, description: The length of the log.}
        - {name: utc_offset_minutes, in: query, schema: {type: integer, default: 0}}
      responses:
        "200": {description: A page without scripts., content: {text/html: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/console/catch-up:
    post:
      operationId: requestCatchUp
      tags: [console]
      summary: Compare the mission log with every handheld now, instead of in their rounds
      parameters: [{name: Idempotency-Key, in: header, schema: {type: string}}]
      responses:
        "202": {description: The request is in the outbox. Incidents appear as the answers arrive.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/console/clusters:
    parameters: [{name: cell_m, in: query, required: true, schema: {type: integer, minimum: 1}}]
    get:
      operationId: listClusters
      tags: [console]
      summary: Count the matching findings and markers in each square of a grid
      parameters: *incidentFilters
      responses:
        "200": {description: The fields serve the page and may change., content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/console/coverage:
    get:
      operationId: getCoverage
      tags: [console]
      summary: Get an image of the searched ground and its gaps
      parameters: [{name: bounds, in: query, required: true, schema: {type: string}, description: "LEFT,BOTTOM,RIGHT,TOP in metres from the mission's origin."}]
      responses:
        "200": {description: The fields serve the page and may change., content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/console/incident:
    get:
      operationId: getIncident
      tags: [console]
      summary: Get one incident
      parameters: [{name: id, in: query, required: true, schema: {type: string}}]
      responses:
        "200": {description: The incident., content: {application/json: {schema: {$ref: "#/components/schemas/ConsoleIncident"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/console/responses:
    post:
      operationId: respondToIncident
      tags: [console]
      summary: Acknowledge, answer, assign or close an incident
      description: Sends a response message to the incident's senders, their teams and the assignee, or to all hands for a mayday to all hands.
      parameters: [{name: Idempotency-Key, in: header, schema: {type: string}}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ConsoleResponseRequest"}}}
      responses:
        "200": {description: "The incident, once the change and the message are on disk.", content: {application/json: {schema: {$ref: "#/components/schemas/ConsoleIncident"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/console/picture:
    get:
      operationId: getIncidentPicture
      tags: [console]
      summary: Get the crop of one person
      parameters: [{name: id, in: query, required: true, schema: {type: string}, description: The picture of a person in a sighting.}]
      responses:
        "200": {description: The crop., content: {image/jpeg: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/console/thumbnail:
    get:
      operationId: getIncidentThumbnail
      tags: [console]
      summary: Get the thumbnail of a survivor report
      parameters: [{name: incident, in: query, required: true, schema: {type: string}, description: The ID of an incident with has_thumbnail.}]
      responses:
        "200": {description: The thumbnail., content: {image/jpeg: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/console/map:
    get:
      operationId: getMap
      tags: [console]
      summary: Get what the console's map and charts show
      description: Starts or extends the subscription to the drones' reports, which costs airtime.
      responses:
        "200":
          description: Drones, links, handhelds, alerts, advice and chart samples. The fields serve the page and may change.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/console/testbed:
    post:
      operationId: injectFault
      tags: [console]
      summary: Inject a fault into the emulated swarm
      description: Only `swarmnet up` serves it. The fields serve the page and may change.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ConsoleControlRequest"}}}
      responses:
        "204": {description: The fault was injected.}
        default: {$ref: "#/components/responses/Problem"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: "A request with the header Swarmnet-Mission gets 412 unless that is the status's mission."}
  parameters:
    handheld: {name: handheld, in: path, required: true, schema: {type: string}, description: 'A callsign, an ID such as h3, or "default" for the first handheld of the process.'}
    id: {name: id, in: path, required: true, schema: {type: string}}
    batch: {name: batch, in: query, schema: {type: string, maxLength: 255}, description: "A label that groups jobs. A job is also in the batch of each later request that repeats its idempotency key, but shows only its first label."}
    wait: {name: wait, in: query, schema: {type: string}, description: "How long to wait for the awaited state, such as 30s; at most 5m. Then the current state is returned."}
    until: {name: until, in: query, schema: {type: string, enum: [stored, delivered], default: delivered}}
    jobUntil: {name: until, in: query, schema: {type: string, enum: [outcome, report], default: outcome}, description: "With report, the wait also lasts while the job's survivor report is preparing or queued."}
    attachments: {name: attachments, in: query, schema: {type: string, enum: [reference, inline], default: reference}, description: "With inline, a page has at most 16 deliveries, and waits up to 10 s to put their pictures into them."}
    limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
    after: {name: after, in: query, schema: {type: integer, format: int64, minimum: 0, default: 0}, description: Start after this cursor. 0 is the oldest retained entry.}
    tail: {name: tail, in: query, schema: {type: integer, minimum: 1, maximum: 1000}, description: Start at this many newest entries. Excludes after.}
    reader: {name: reader, in: query, schema: {type: string, maxLength: 64}, description: "Names a program that keeps its own acknowledgement. Without after and tail, reading starts there."}
    idempotencyKey:
      name: Idempotency-Key
      in: header
      schema: {type: string}
      description: At most 255 bytes. A repeated request returns the same job or message, also after a restart. A different request with the same key gets 422.
  headers:
    Retry-After: {schema: {type: integer}, description: Seconds until a retry may succeed.}
    Location: {schema: {type: string}, description: The path of the submitted job or video, or of the sent message.}
  responses:
    Problem:
      description: An error.
      headers: {Retry-After: {$ref: "#/components/headers/Retry-After"}}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Health:
      description: The health of the process.
      content:
        application/json:
          schema:
            type: object
            required: [status]
            properties:
              status: {type: string, enum: [ok, faulty, not_ready, unresponsive]}
              detail: {type: string}
              faults: {type: object, additionalProperties: {type: string}}
              limitations: {type: array, items: {type: string}}
              versions: {$ref: "#/components/schemas/Versions"}
              unreadable: {type: object, additionalProperties: {type: integer, format: int64}, description: "What the device has ignored since its start because it could not decode it, by cause."}
    Job:
      description: The job. A submission is answered with 202 while the job is not final.
      headers: {Retry-After: {$ref: "#/components/headers/Retry-After"}, Location: {$ref: "#/components/headers/Location"}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Job"}}}
    Video:
      description: The video. A submission is answered with 202 while the video is not finished.
      headers: {Location: {$ref: "#/components/headers/Location"}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Video"}}}
    Message:
      description: The sent message.
      headers: {Location: {$ref: "#/components/headers/Location"}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Message"}}}
  schemas:
    Problem:
      type: object
      required: [type, title, status, code, detail]
      properties:
        type: {type: string}
        title: {type: string}
        status: {type: integer}
        detail: {type: string}
        code:
          type: string
          enum: [invalid_request, unauthorized, cross_site_request, not_found, method_not_allowed, too_large, unsupported_media_type, host_not_allowed,
            unknown_recipient, idempotency_key_conflict, too_many_uploads, too_many_jobs, overloaded, outbox_full, internal_error, unavailable, store_full, store_unreadable, ffmpeg_missing, ffmpeg_unisolated,
            forbidden, https_required, handheld_revoked, recipient_revoked, input_gone, input_mismatch, conflict, attachment_unavailable, incident_changed, maydays_unknown, local_scan_unavailable,
            request_timeout, job_sends_no_report, map_unreadable, other_mission]
    Position:
      type: object
      required: [latitude, longitude]
      properties:
        latitude: {type: number, minimum: -90, maximum: 90}
        longitude: {type: number, minimum: -180, maximum: 180}
        uncertainty_m: {type: number, minimum: 0, description: The radius within which the true position is expected.}
    Contact:
      type: object
      description: A handheld, or a phone that is paired with one.
      required: [id, callsign, address]
      properties:
        id: {type: string, description: The ID of the handheld.}
        address: {type: string, description: "Unique, and valid as a recipient on every handheld, such as h3 or Maria@h3."}
        phone: {type: boolean}
        handheld: {type: string, description: The callsign of a phone's handheld.}
        callsign: {type: string}
        team: {type: string}
        command_post: {type: boolean}
    Roster:
      type: object
      required: [contacts]
      properties:
        contacts: {type: array, items: {$ref: "#/components/schemas/Contact"}}
    Status:
      allOf:
        - {$ref: "#/components/schemas/Contact"}
        - type: object
          required: [drones, open_job_count, open_message_count, inbox_cursor, inbox_read_cursor, recovering, revoked]
          properties:
            position: {$ref: "#/components/schemas/Position"}
            handheld_position: {$ref: "#/components/schemas/Position", description: "It is position, unless that is the last report of the caller's own browser."}
            mission: {type: string, description: "The fingerprint of the mission. Addresses and cursors have a meaning only within it."}
            scan_core_count: {type: integer, description: "The cores on which the handheld can scan images itself."}
            drones: {type: array, items: {type: string}, description: "The drones that the handheld has a link to, also through other handhelds."}
            gateway: {$ref: "#/components/schemas/Contact", description: "The handheld that hears the drone, if this one reaches it only through others."}
            relay_count: {type: integer, description: The handhelds between this one and its drone.}
            nearby_count: {type: integer, description: The handhelds that it reaches without a drone. It looks for them only while it or they lack one.}
            carried_count: {type: integer, description: The urgent messages of other handhelds that it carries to a drone.}
            open_job_count: {type: integer}
            open_message_count: {type: integer, description: Sent and not yet delivered.}
            inbox_cursor: {type: integer, format: int64}
            inbox_read_cursor: {type: integer, format: int64, description: The caller has acknowledged every entry up to this cursor.}
            recovering: {type: boolean, description: The handheld asks the drones for outcomes that its disk may lack.}
            revoked: {type: boolean, description: "The mission has revoked the handheld, which reaches nobody."}
            faults: {type: object, additionalProperties: {type: string}, description: "The description of each present fault, by name."}
            limitations: {type: array, items: {type: string}, description: "What the radio's driver lacks. The handheld runs without it."}
            versions: {$ref: "#/components/schemas/Versions"}
            unreadable: {type: object, additionalProperties: {type: integer, format: int64}, description: "What the device has ignored since its start because it could not decode it, by cause."}
    Versions:
      type: object
      required: [mission, oldest, newest]
      properties:
        mission: {type: integer, description: "The mission's version, as far as the device knows."}
        oldest: {type: integer, description: The oldest version that its program supports.}
        newest: {type: integer, description: "The newest one. Below mission, the device has the fault outdated."}
    VersionSurvey:
      type: object
      required: [running, devices]
      properties:
        running: {type: boolean}
        devices: {type: array, items: {$ref: "#/components/schemas/DeviceVersions"}}
    DeviceVersions:
      type: object
      required: [id, callsign]
      properties:
        id: {type: string}
        callsign: {type: string}
        versions: {$ref: "#/components/schemas/Versions", description: It is absent until the device has answered.}
        program: {type: string, description: The version of its program.}
    PairingRequest:
      type: object
      required: [callsign]
      properties:
        callsign: {type: string, maxLength: 32}
        host: {type: string, description: The address at which the phone reaches the handheld. Needed only if the API listens on several.}
        same_person: {type: boolean, description: "The phone replaces the earlier one of the callsign, and reads that person's messages. Without it, a callsign that the handheld has used before gets a number, as in Anna-2."}
    Phone:
      type: object
      required: [callsign, address, paired_at]
      properties:
        callsign: {type: string}
        address: {type: string}
        paired_at: {type: string, format: date-time}
    PhoneList:
      type: object
      required: [phones]
      properties:
        phones: {type: array, items: {$ref: "#/components/schemas/Phone"}}
        revoked: {type: array, items: {$ref: "#/components/schemas/Phone"}, description: The persons whose phones were revoked.}
    PhoneReceipt:
      allOf:
        - {$ref: "#/components/schemas/Contact"}
        - type: object
          required: [state]
          properties:
            state: {type: string, enum: [unconfirmed, not_paired, received], description: "received: the phone has acknowledged the message in its inbox. not_paired: the message waits on the handheld."}
    Pairing:
      allOf:
        - {$ref: "#/components/schemas/Phone"}
        - type: object
          required: [token, url, qr_code]
          properties:
            token: {type: string}
            url: {type: string, description: Opens the rescuer page as the phone.}
            qr_code: {type: string, description: The data URL of a PNG that encodes url.}
            certificate_url: {type: string, description: The certificate that the phone installs to trust HTTPS. A loopback API has none.}
            certificate_qr_code: {type: string}
            certificate_sha256: {type: string}
    StatusList:
      type: object
      required: [handhelds]
      properties:
        handhelds: {type: array, items: {$ref: "#/components/schemas/Status"}}
    PositionReport:
      allOf:
        - {$ref: "#/components/schemas/Contact"}
        - type: object
          required: [age_ms]
          properties:
            position: {$ref: "#/components/schemas/Position"}
            age_ms: {type: integer}
            contact_age_ms: {type: integer, description: "The time since a phone's last known request to its handheld. Absent for a handheld, and for a phone that has made none since its handheld's start."}
    PositionList:
      type: object
      required: [positions]
      properties:
        positions: {type: array, items: {$ref: "#/components/schemas/PositionReport"}}
    Job:
      type: object
      required: [id, state, explanation, kind, size_bytes, deadline_ms, allow_late, urgent, submitted_at, late, attempts, fenced_results, timing]
      properties:
        id: {type: string}
        state: {type: string, enum: [pending, accepted, succeeded, failed, refused, unknown]}
        explanation: {type: string}
        kind: {type: string}
        name: {type: string}
        batch: {type: string}
        submitted_by: {type: string, description: The callsign of the phone that submitted it.}
        input_sha256: {type: string}
        source: {type: string}
        retry_of: {type: string}
        retried_as: {type: string, description: The job that supersedes this one.}
        size_bytes: {type: integer}
        deadline_ms: {type: integer}
        allow_late: {type: boolean}
        local: {type: boolean, description: The handheld has scanned the image itself.}
        urgent: {type: boolean}
        submitted_at: {type: string, format: date-time}
        late: {type: boolean}
        recovering: {type: boolean, description: "After a restart, the handheld is asking the drones whether the job has an outcome already."}
        overdue: {type: boolean, description: "The deadline has passed, and the outcome waits for the drones or for the handheld's disk. A wait ends when this becomes true."}
        drones: {type: array, items: {type: string}, description: The two drones that stored the input.}
        copies: {type: integer, enum: [0, 2, 3], description: "The most drones that have held the job at once. A job that waits gets a third, distant copy."}
        placement: {$ref: "#/components/schemas/Placement"}
        attempts: {type: integer}
        fenced_results: {type: integer}
        timing: {$ref: "#/components/schemas/Timing"}
        result: {description: The output if it is JSON. The built-in kinds return a Scan.}
        output: {type: string, format: byte, description: The output if it is not JSON.}
        finding: {type: string, enum: [people, nobody, hot_spots, no_hot_spots, not_scanned], description: Present if the result is a scan.}
        correction:
          type: object
          description: The drones have since found the result wrong or doubtful, or still had one for an `unknown` job. `result` never changes, but `finding` follows the correction.
          required: [state, drone]
          properties:
            state: {type: string, enum: [doubted, recovered, disputed, corrected]}
            drone: {type: string, description: The drone that made the notice. It is the faulty one if the result is doubted.}
            result: {description: "The Scan to go by: a corrected or recovered one, or a disputed one with more detections."}
        report_message_id: {type: string}
        report_withdrawn: {type: boolean}
        report:
          type: object
          description: Where the survivor report is. Present if the outcome warrants one.
          required: [state, explanation, command_post_has_summary]
          properties:
            state: {type: string, enum: [preparing, blocked, queued, stored, delivered, withdrawn]}
            explanation: {type: string}
            command_post_has_summary: {type: boolean}
        reason:
          type: string
          enum: [no_coverage, no_standby, overloaded, unstable_path, unknown_kind, store_full, outdated, upload_timeout, restarted, deadline_exceeded, execution_failed,
            executor_crashed, outcome_unknown]
        detail: {type: string}
        retry_after_ms: {type: integer}
    JobList:
      type: object
      required: [jobs]
      properties:
        jobs: {type: array, items: {$ref: "#/components/schemas/Job"}}
        next_before: {type: string, description: The before parameter of the next page. The last page has none.}
    JobSummary:
      type: object
      required: [total, states, findings]
      properties:
        total: {type: integer}
        states: {type: object, additionalProperties: {type: integer}}
        findings: {type: object, additionalProperties: {type: integer}}
        withdrawn_count: {type: integer, description: The jobs with people whose report is withdrawn.}
    Placement:
      type: object
      required: [ingress, holder, standby, predicted_finish_ms, path_survival]
      properties:
        ingress: {type: string}
        holder: {type: string}
        standby: {type: string}
        predicted_finish_ms: {type: integer}
        path_survival: {type: number}
    Timing:
      type: object
      description: Milliseconds from submission to each stage that was reached. queued_ms and executed_ms are durations on the holder.
      properties:
        placed_ms: {type: integer}
        uploaded_ms: {type: integer}
        accepted_ms: {type: integer}
        result_received_ms: {type: integer}
        committed_ms: {type: integer}
        queued_ms: {type: integer}
        executed_ms: {type: integer}
    Scan:
      type: object
      required: [width, height, detections]
      properties:
        verdict: {type: string, enum: [people_found, nobody_found, hot_spots_found, no_hot_spots, not_thermal, blank, inconclusive]}
        frame_count: {type: integer}
        width: {type: integer}
        height: {type: integer}
        detections: {type: array, items: {$ref: "#/components/schemas/Detection"}}
        position: {$ref: "#/components/schemas/Position"}
        warnings: {type: array, items: {type: string}, description: Show these to the user.}
        captured_at: {type: string, format: date-time}
        camera_time: {type: string, description: The capture time of a file that names no time zone.}
        resolution_m: {type: number, description: The metres per pixel at the farthest ground in view. Absent if that is unknown or the horizon is in view.}
        footprints:
          type: array
          description: The whole view of each frame on the ground, followed by the parts of it that have a better quality.
          items:
            type: object
            required: [outline]
            properties:
              frame: {type: integer}
              quality: {type: string, enum: [good, weak, inconclusive], description: How well the scan could see a person there. Inconclusive ground is not searched.}
              outline: {type: array, items: {$ref: "#/components/schemas/Position"}}
    Detection:
      type: object
      required: [x_min, y_min, x_max, y_max, confidence]
      properties:
        x_min: {type: number}
        y_min: {type: number}
        x_max: {type: number}
        y_max: {type: number}
        frame: {type: integer}
        position: {$ref: "#/components/schemas/Position"}
        confidence: {type: number}
        probability: {type: number, description: The calibrated chance that the detection is a person.}
        camera: {$ref: "#/components/schemas/Position"}
        repeat: {type: boolean, description: A more confident detection in another frame shows the same person.}
        track: {$ref: "#/components/schemas/Track"}
    Track:
      type: object
      description: The sightings of one person in a video. best_s, camera and job_id are those of the most confident one.
      required: [first_s, last_s, sighting_count, best_s]
      properties:
        first_s: {type: number}
        last_s: {type: number}
        sighting_count: {type: integer}
        best_s: {type: number}
        camera: {$ref: "#/components/schemas/Position"}
        job_id: {type: string}
    Video:
      type: object
      required: [id, state, kind, name, batch, submitted_at, urgent, duration_s, progress_s]
      properties:
        id: {type: string}
        state: {type: string, enum: [scanning, finished]}
        kind: {type: string}
        name: {type: string}
        batch: {type: string, description: "The label of the frames' jobs."}
        submitted_by: {type: string, description: The callsign of the phone that uploaded it.}
        submitted_at: {type: string, format: date-time}
        urgent: {type: boolean}
        withdrawn: {type: boolean, description: The reports of its batch are withdrawn.}
        duration_s: {type: number, description: 0 while it is unknown.}
        progress_s: {type: number, description: The offset of the latest frame that has an outcome.}
        finding: {type: string, enum: [people, nobody, hot_spots, no_hot_spots, not_scanned], description: Set once it is finished. A video with a gap is never nobody.}
        summary: {type: string, description: The finding in English.}
        result: {$ref: "#/components/schemas/Scan"}
        gaps: {type: array, items: {$ref: "#/components/schemas/VideoGap"}}
        error: {type: string, description: "Why a part, or all, of the video was not scanned."}
    VideoGap:
      type: object
      description: A part of a video that was not scanned.
      required: [start_s, end_s, reason]
      properties:
        start_s: {type: number}
        end_s: {type: number}
        reason: {type: string}
    VideoList:
      type: object
      required: [videos]
      properties:
        videos: {type: array, items: {$ref: "#/components/schemas/Video"}}
    Content:
      type: object
      description: Exactly one of text, data and bytes is present.
      properties:
        content_type: {type: string, maxLength: 128}
        text: {type: string}
        data: {description: "Any JSON value, such as a Mayday, a SurvivorReport or a Marker."}
        bytes: {type: string, format: byte}
        attachment: {type: string, description: "The reference of the full picture of a photo that exceeded a message, whose thumbnail is in bytes. The handheld sets it."}
        original_size: {type: string, description: "The size in pixels from which a photo was reduced, such as 4960x3508. The handheld sets it, unless the client has."}
        urgent: {type: boolean}
    MessageRequest:
      allOf:
        - {$ref: "#/components/schemas/Content"}
        - type: object
          required: [to]
          properties:
            to:
              type: array
              minItems: 1
              items: {type: string}
              description: 'Callsigns, handheld IDs, PHONE@HANDHELD, team names, "team", "command-post" or "all". At most 64 recipients, except for "all".'
            include_guests: {type: boolean, description: A message to one team also goes to that team's guests; see listGuests.}
            known_mayday_ids:
              type: array
              items: {type: string}
              description: Only for a mayday's cancellation without except. It ends only these messages, and the handheld sets except to the sender's other open maydays. Until the incident log has loaded them, the answer is 503 maydays_unknown.
    Message:
      allOf:
        - {$ref: "#/components/schemas/Content"}
        - type: object
          required: [id, state, explanation, from, recipients, sent_at, recipient_count, undelivered_count, undelivered]
          properties:
            id: {type: string}
            state: {type: string, enum: [pending, rejected, queued, stored, delivered]}
            explanation: {type: string}
            from: {$ref: "#/components/schemas/Contact"}
            channel: {type: string}
            recipients: {type: array, items: {$ref: "#/components/schemas/Contact"}}
            sent_at: {type: string, format: date-time}
            drones: {type: array, items: {type: string}}
            copies: {type: integer, enum: [0, 2, 3], description: "The most drones that have held the message at once, or its picture if that has had fewer. A mayday, or a message that waits, gets a third, distant copy."}
            recipient_count: {type: integer}
            undelivered_count: {type: integer}
            undelivered: {type: array, items: {$ref: "#/components/schemas/Contact"}, description: A listing cuts it to 20.}
            carriers: {type: array, items: {$ref: "#/components/schemas/Contact"}, description: "The handhelds that have saved a queued urgent message, and will give it to the first drone that they meet."}
            revoked: {type: array, items: {$ref: "#/components/schemas/Contact"}, description: The recipients that were revoked before they got the message.}
            phones: {type: array, items: {$ref: "#/components/schemas/PhoneReceipt"}, description: "The phones that the message names, and those that have confirmed it as an answer or an assignment. The state delivered describes only handhelds."}
    MessageList:
      type: object
      required: [messages, more]
      properties:
        more: {type: boolean, description: "The page ended at its limit or at 1 MiB of bodies, so more entries may follow."}
        messages: {type: array, items: {$ref: "#/components/schemas/Message"}}
    Delivery:
      allOf:
        - {$ref: "#/components/schemas/Content"}
        - type: object
          required: [cursor, id, from, sent_at, received_at]
          properties:
            cursor: {type: integer, format: int64}
            id: {type: string}
            from: {$ref: "#/components/schemas/Contact"}
            to: {type: array, items: {$ref: "#/components/schemas/Contact"}, description: The persons of this handheld whom the sender named. Absent if the message is for all of them.}
            channel: {type: string}
            sent_at: {type: string, format: date-time}
            received_at: {type: string, format: date-time}
            repeat: {type: boolean, description: It is the early copy of a mayday that waits behind its sender's other messages.}
            superseded: {type: boolean, description: This repeat follows a later mayday or cancellation of its sender.}
            flag: {type: string, enum: [late, early, maybe_repeat], description: "Why the message is in repeats and not in deliveries. late: later messages of its sender may have been listed. early: an earlier one is missing. maybe_repeat: a disk that the handheld has lost had it, or may have had it and it is late."}
            maybe_repeat: {type: boolean, description: "The message may be older than the handheld's disk. If that disk has replaced another, the other may have had it."}
            resend_of: {type: string, description: "The message was sent again, to a replacement or a later member. This is the id of the first one, and sent_at is its time."}
            was_early: {type: boolean, description: The message has now taken its place in deliveries. An earlier entry with this id has the flag early.}
    DeliveryList:
      type: object
      required: [deliveries, repeats, more]
      properties:
        repeats: {type: array, items: {$ref: "#/components/schemas/Delivery"}, description: The repeats of maydays and the messages with a flag in this part of the inbox. They do not count against the limit.}
        more: {type: boolean, description: "The page ended at its limit or at 1 MiB of bodies, so more entries may follow."}
        deliveries: {type: array, items: {$ref: "#/components/schemas/Delivery"}}
    InboxAcknowledgement:
      type: object
      required: [cursor]
      properties:
        cursor: {type: integer, format: int64}
        reader: {type: string, maxLength: 64, description: Names a program that keeps its own acknowledgement. It counts for the person too.}
    InboxPage:
      type: object
      required: [deliveries, repeats, next_cursor, read_cursor, more, gap, damaged]
      properties:
        repeats: {type: array, items: {$ref: "#/components/schemas/Delivery"}, description: "The repeats of maydays whose originals follow in deliveries in their turn, and the messages with a flag. Such an entry ends a wait, and a reader must show it."}
        more: {type: boolean, description: "The page ended at its limit or at 1 MiB of bodies, so more entries may follow."}
        read_cursor: {type: integer, format: int64, description: The caller has acknowledged every entry up to this cursor.}
        damaged: {type: boolean, description: The gap is due to a disk fault.}
        deliveries: {type: array, items: {$ref: "#/components/schemas/Delivery"}}
        next_cursor: {type: integer, format: int64}
        gap: {type: boolean, description: Entries after the requested cursor are gone. The page continues with the first entry that the reader may not have had. Its cursor can be lower than the requested one.}
    Mayday:
      type: object
      description: The data of application/vnd.swarmnet.mayday+json. It is always sent as urgent.
      properties:
        cancel: {type: boolean}
        except: {type: array, items: {type: string}, description: The IDs of the sender's open maydays that a cancellation leaves open.}
        text: {type: string}
        position: {$ref: "#/components/schemas/Position"}
        position_source: {type: string, description: "`paired_handheld` if a phone without a fix gives its handheld's position."}
        team_only: {type: boolean, deprecated: true, description: "Only in messages of earlier releases. The handheld discards a client's value."}
        for_posts: {type: boolean, deprecated: true, description: "Only in messages of earlier releases. The handheld discards a client's value."}
        repeat_of: {type: string, description: "The ID of the original message, in a copy for a handheld that was enrolled later or is far behind. The original may arrive after it."}
        after: {type: array, items: {type: string}, deprecated: true, description: "Only in messages of earlier releases. The handheld discards a client's value."}
        sender_start: {$ref: "#/components/schemas/Position"}
        last_report_id: {type: string, deprecated: true, description: "Only in messages of earlier releases. The handheld discards a client's value."}
    SurvivorReport:
      type: object
      description: The data of application/vnd.swarmnet.survivor+json.
      required: [job_id, kind, detection_count, confidence]
      properties:
        job_id: {type: string}
        withdrawn: {type: boolean, description: Cancels the earlier report of job_id. A phone can cancel only its own.}
        team_only: {type: boolean, deprecated: true, description: "Only in messages of earlier releases. The handheld discards a client's value."}
        for_posts: {type: boolean, deprecated: true, description: "Only in messages of earlier releases. The handheld discards a client's value."}
        repeat_of: {type: string, description: "The ID of the original message, in a resent copy. The handheld discards a client's value."}
        kind: {type: string}
        image_name: {type: string}
        submitted_by: {type: string}
        detection_count: {type: integer}
        confidence: {type: number}
        position: {$ref: "#/components/schemas/Position"}
        position_source: {type: string, enum: [ground, image, handheld, phone], description: "Whose position it is: the most confident person's, the camera's, or the submitter's."}
        warnings: {type: array, items: {type: string}}
        batch: {type: string, description: "The job's batch label, which is specific to its sender."}
        captured_at: {type: string, format: date-time}
        camera_time: {type: string, description: "The camera's clock, if the image does not name its time zone."}
        image_digest: {type: string, description: It is the same for reports of the same file.}
        probability: {type: number, description: The highest of people.}
        thumbnail_attachment: {type: string, description: The reference of a JPEG around the most confident detection.}
        crops_attachment: {type: string, description: "The reference of crop_count JPEGs. Part i shows people[i]."}
        crop_count: {type: integer}
        thumbnail: {type: string, format: byte, description: "Present in a report of an earlier version, and with attachments=inline."}
        people: {type: array, items: {$ref: "#/components/schemas/Person"}}
    Person:
      type: object
      required: [confidence]
      properties:
        confidence: {type: number}
        frame: {type: integer}
        position: {$ref: "#/components/schemas/Position"}
        probability: {type: number, description: The calibrated chance that the detection is a person.}
        camera: {$ref: "#/components/schemas/Position"}
        crop: {type: string, format: byte, description: "A JPEG. Present in a report of an earlier version, and with attachments=inline."}
    Marker:
      type: object
      description: The data of application/vnd.swarmnet.marker+json.
      required: [uid]
      properties:
        uid: {type: string}
        deleted: {type: boolean}
        name: {type: string}
        position: {$ref: "#/components/schemas/Position"}
        remarks: {type: string}
        stale_at: {type: string, format: date-time}
        archived: {type: boolean, description: "TAK's request to keep the marker after stale_at."}
        cot_type: {type: string}
        color: {type: string}
        icon: {type: string}
        outline: {type: array, items: {type: array, minItems: 2, maxItems: 2, items: {type: number}}, description: "The corners of a sector, each as longitude and latitude. It has 3 to 500."}
        operator: {type: string, description: "The name of the person at the command post, of at most 40 characters."}
        fields: {type: object, additionalProperties: {type: string}, description: The lines of a CASEVAC request.}
        patients: {type: array, items: {type: object, additionalProperties: {type: string}}, description: The injury reports of a CASEVAC request.}
        team_only: {type: boolean, deprecated: true, description: "Only in messages of earlier releases. The handheld discards a client's value."}
        for_posts: {type: boolean, deprecated: true, description: "Only in messages of earlier releases. The handheld discards a client's value."}
        version: {type: integer, format: int64, description: "Of the edits of one uid, the highest holds. The sending handheld sets it, and discards a client's value."}
    ConsolePoint:
      type: object
      description: Metres east and north of the mission's origin.
      required: [x, y]
      properties:
        x: {type: number}
        y: {type: number}
    ConsoleIncident:
      type: object
      required: [id, kind, state, status, sender, callsign, sent_at, received_at, cursor, revision]
      properties:
        id: {type: string}
        kind: {type: string, enum: [mayday, survivor, marker, sector, message]}
        state: {type: string, enum: [active, cancelled, withdrawn], description: "What its senders did. A deleted marker is cancelled."}
        status: {type: string, enum: [new, acknowledged, assigned, closed], description: What the command post did. A repeated mayday or a further person makes it new again.}
        assignee: {type: string}
        assignee_address: {type: string}
        briefing: {type: object, description: "The incident as its assignee needs it: subject, position, position_source, sender_position, tracked_at, end_state, message_ids, and message_id, which changes when the destination moves."}
        verdict: {type: string, enum: [person, not_person]}
        probability: {type: number, description: "Of the most probable person, over all independent sightings."}
        rank: {type: number, description: "Replaces probability in the order of probability. Only a doubtful finding that recurs in neighboring frames has one."}
        batch: {$ref: "#/components/schemas/ConsoleBatch"}
        marker: {$ref: "#/components/schemas/Marker"}
        latest_text: {type: string, description: Of the latest mayday.}
        sender_start: {$ref: "#/components/schemas/Position"}
        sender_position: {$ref: "#/components/schemas/Position"}
        handheld: {type: string, description: The callsign of a sending phone's handheld.}
        readers: {type: array, items: {type: string}, description: "The phones of this handheld that may see it, with an empty text for the owner. Absent for all."}
        private: {type: boolean, description: It was not addressed to the command posts as a group.}
        maydays: {type: array, items: {type: object}, description: "The maydays in the order of sending: id, text, latest_text (only after an upgrade), position, position_source, sender_start, after, all_hands, origin, sent_at, received_at and repeated_at."}
        channel: {type: string, description: That of an urgent message.}
        origin: {type: string, description: Identifies the TAK device of this handheld that last changed a marker.}
        address: {type: string, description: The sender's address.}
        tracked_at: {type: string, format: date-time, description: The time of the sender's position report that last changed the incident.}
        position_at: {type: string, format: date-time}
        ended_at: {type: string, format: date-time, description: When the cancellation or the withdrawal arrived.}
        removed_by: {type: object, description: "Who has deleted a marker or a sector: sender, callsign, handheld, address, team and operator."}
        repeated_at: {type: string, format: date-time, description: "When the latest repeat of a mayday was sent, by the sender's clock."}
        message_ids: {type: array, items: {type: string}}
        all_hands: {type: boolean}
        sightings: {type: array, items: {$ref: "#/components/schemas/ConsoleSighting"}}
        actions: {type: array, items: {$ref: "#/components/schemas/ConsoleAction"}}
        revision: {type: integer, format: int64}
        sender: {type: string, description: The handheld's ID.}
        callsign: {type: string}
        team: {type: string}
        position: {$ref: "#/components/schemas/Position"}
        at: {$ref: "#/components/schemas/ConsolePoint"}
        position_source: {type: string}
        name: {type: string}
        text: {type: string}
        job_id: {type: string}
        detection_count: {type: integer}
        confidence: {type: number}
        warnings: {type: array, items: {type: string}}
        has_thumbnail: {type: boolean}
        sent_at: {type: string, format: date-time}
        received_at: {type: string, format: date-time}
        cursor: {type: integer, format: int64, description: "Rises when an event changes the incident, and is at least the cursor of the inbox at that time."}
    ConsoleIncidentList:
      type: object
      required: [incidents]
      properties:
        incidents: {type: array, items: {$ref: "#/components/schemas/ConsoleIncident"}}
        next_before: {type: integer, format: int64, description: "Absent on the last page, and in a grouped or ranked listing."}
        match_count: {type: integer, description: On this and all other pages.}
    ConsoleBatch:
      type: object
      description: The matching incidents of one sender's batch of images.
      properties:
        id: {type: string}
        incident_count: {type: integer}
        open_count: {type: integer}
        likely_count: {type: integer, description: Those whose probability sounds an alarm.}
        probability: {type: number, description: The highest.}
        revision: {type: integer, format: int64, description: The highest.}
    ConsoleSighting:
      type: object
      description: One survivor report.
      properties:
        handheld: {type: string}
        batch: {type: string}
        captured_at: {type: string, format: date-time}
        camera_time: {type: string}
        kind: {type: string, description: The kind of the job.}
        image_digest: {type: string}
        thumbnail_attachment: {type: string}
        crops_attachment: {type: string}
        crop_count: {type: integer}
        sender: {type: string}
        callsign: {type: string}
        address: {type: string}
        team: {type: string}
        job_id: {type: string}
        image_name: {type: string}
        detection_count: {type: integer}
        confidence: {type: number}
        position: {$ref: "#/components/schemas/Position"}
        position_source: {type: string}
        warnings: {type: array, items: {type: string}}
        people:
          type: array
          items:
            type: object
            properties: {confidence: {type: number}, probability: {type: number}, frame: {type: integer}, position: {$ref: "#/components/schemas/Position"}, camera: {$ref: "#/components/schemas/Position"}, picture: {type: string}}
        sent_at: {type: string, format: date-time}
        withdrawn_at: {type: string, format: date-time}
    ConsoleAction:
      type: object
      properties:
        message_id: {type: string}
        callsign: {type: string, description: Of the command post.}
        message_ids: {type: array, items: {type: string}, description: The incident's messages that the command post had.}
        sequence: {type: integer, description: Exceeds that of every action that the command post had.}
        status: {type: string}
        verdict: {type: string}
        request_digest: {type: string}
        operator: {type: string}
        assignee: {type: string}
        assignee_address: {type: string}
        text: {type: string}
        sent_at: {type: string, format: date-time}
    ConsoleResponseRequest:
      type: object
      required: [incident, status]
      properties:
        incident: {type: string}
        status: {type: string, enum: [new, acknowledged, assigned, closed], description: "new undoes the earlier actions."}
        assignee: {type: string, description: "A callsign, an address or a team. It replaces the incident's assignee, also when empty. If it is absent, the assignee stays."}
        verdict: {type: string, enum: [person, not_person, ""], description: "For survivors. not_person needs the status closed. If it is absent, the verdict stays."}
        operator: {type: string, description: "The name of the person at the command post, of at most 40 characters."}
        latest_action_id: {type: string, description: "The message_id of the incident's last action, or empty for none. After another action the request fails with 409 incident_changed."}
        text: {type: string, description: "An answer of at most 1,000 bytes."}
        latest_message_id: {type: string, description: "The last of the incident's message_ids. If a later message has arrived, the request fails with 409 incident_changed."}
    ConsoleControlRequest:
      type: object
      required: [action]
      properties:
        action: {type: string, enum: [kill, restart, isolate, storm, crowd]}
        drone: {type: string, description: "The target of kill, restart and isolate, such as d3."}
        at: {$ref: "#/components/schemas/ConsolePoint"}
