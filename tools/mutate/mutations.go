package main

// edit replaces the only occurrence of original in the file at path, which is relative to internal.
type edit struct{ path, original, replacement string }

// mutation removes one safeguard. Its packages are tested in order, until one fails.
type mutation struct {
	name     string
	packages []string
	edits    []edit
}

const simulatorPackage = "./internal/testbed/simulator"

var (
	custodyTests    = []string{"./internal/protocol/custody", simulatorPackage}
	jobTests        = []string{"./internal/protocol/job", simulatorPackage}
	messageTests    = []string{"./internal/protocol/message"}
	allHandsTests   = []string{"./internal/protocol/allhands", "./internal/protocol/message"}
	attachmentTests = []string{"./internal/protocol/attachment"}
	storeTests      = []string{"./internal/store"}
	apiTests        = []string{"./internal/ui/api"}
)

var mutations = []mutation{
	{"acknowledge-before-sync", custodyTests, []edit{{
		"protocol/custody/storage.go", "revisions[index] = c.Revision",
		"c.bodyState = bodySynced\ns.sendState(c.partnerID, c.Class, c, 0)\nrevisions[index] = c.Revision",
	}}},
	{"batch-on-occupied-link", custodyTests, []edit{{"protocol/custody/lane.go", "!t.config.Network.HasUnacknowledged(l.peer.ID, l.class, l.sentAt)", "true"}}},
	{"pixels-unchecked", []string{"./internal/compute/executor"}, []edit{{"compute/executor/checks.go", "s.checksum != s.expectedChecksum", "false"}}},
	{"weights-unchecked", []string{"./internal/compute/executor"}, []edit{{"compute/person/scanner.go", "s.network.computeMemoryChecksum() != s.network.memoryChecksum", "false"}}},
	{"mismatch-excludes-without-success", jobTests, []edit{{"protocol/job/repeat.go", "t.hasMismatched, v.knownScanAt = true, 0", `v.excludeSelf("")`}}},
	{"one-drone-decides-a-dispute", jobTests, []edit{{"protocol/job/dispute.go", "!slices.Contains(d.partners, drone) && ", ""}, {"protocol/job/dispute.go", "if hasHadJob || ", "if "}}},
	{"verdict-ignored", jobTests, []edit{{"protocol/job/dispute.go", "output != nil && v.runner.Summarize(scan.kind, output).Digest != digest", "output == nil && digest == 0"}}},
	{"other-builds-compared", jobTests, []edit{{"protocol/job/repeat.go", "isKnown && status.buildID != v.buildID", "isKnown && status.buildID == 0"}}},
	{"correction-forgotten-in-crash", jobTests, []edit{{"protocol/job/worker.go", "w.scheduler.corrections.recoverCorrections()", ""}}},
	{"correction-on-one-drone", jobTests, []edit{{"protocol/job/correction_outbox.go", "o.addToCustody(itemID, c)", ""}}},
	{"unknown-job-loses-result", jobTests, []edit{{"protocol/job/correction_outbox.go", "if t.result != nil &&", "if false &&"}}},
	{"refused-piece-ignored", custodyTests, []edit{{"protocol/custody/record.go", "s.handleWrite(c, revision, err)", "_ = revision"}}},
	{"late-packet-proves-life", custodyTests, []edit{{"protocol/custody/peer.go", "link.Peer, link.AnsweredTime", "link.Peer, t.getNow()"}}},
	{"dead-partner-trusted", custodyTests, []edit{{"protocol/custody/peer.go", "p.Incarnation == incarnation && now < p.aliveAt+limit+p.heldRoundTrip && len(p.pingTimes) < deadPingCount", "limit > 0"}}},
	{"no-reconciliation", custodyTests, []edit{{"protocol/custody/peer.go", "p.Incarnation != 0 && p.Incarnation != alive.Incarnation", "false"}}},
	{"have-keeps-own-round", custodyTests, []edit{{"protocol/custody/deletion.go", "c.round = round{}\n\treturn true", "return true"}}},
	{"have-of-any-round", custodyTests, []edit{{"protocol/custody/deletion.go", "have.nonce != c.round.nonce || ", ""}}},
	{"have-counted-twice", custodyTests, []edit{{"protocol/custody/deletion.go", " || slices.Contains(c.round.haves, origin) {", " {"}}},
	{"revision-keeps-round", custodyTests, []edit{{"protocol/custody/storage.go", "c.pieces.streamedCount, c.round = 0, round{}", "c.pieces.streamedCount = 0"}}},
	{"have-before-sync", custodyTests, []edit{{"protocol/custody/deletion.go", "!c.isSynced() || ", ""}}},
	{"two-haves-for-three-copies", custodyTests, []edit{{"protocol/custody/deletion.go", "return minHaveCount + 1", "return minHaveCount"}}},
	{"third-copy-nearby", custodyTests, []edit{{"protocol/custody/distant.go", "case distance.metres >= distantMetres:", "case distance.metres >= 0:"}}},

	{"no-fencing", jobTests, []edit{{"protocol/job/fencing.go", "!finished.token.isBelow(job.token)", "true"}}},
	{"no-write-once-check", jobTests, []edit{
		{"protocol/job/ledger.go", "if job.State.IsFinal() {\n\t\treturn\n\t}", ""},
		{"protocol/job/requester.go", "case job.State.IsFinal():", "case job.published.State.IsFinal():"},
		{"protocol/job/supervision.go", "case job.State.IsFinal():", "case job.State == Refused:"},
		{"protocol/job/fencing.go", "job.State != Accepted", "job.State == Pending"},
	}},
	{"no-ticket-check", jobTests, []edit{{"protocol/job/ledger.go", "if !job.Ticket.admit() {", "if job.Ticket.admit(); false {"}}},
	{"result-before-syncs", jobTests, []edit{{
		"protocol/job/execution.go", "if t.isStored() {",
		"if true {\nt.storedOn[0], t.storedOn[1] = s.self, t.copy.GetPartner()",
	}}},
	{"grant-before-sync", jobTests, []edit{{"protocol/job/fencing.go", "job.syncedToken.isBelow(job.token)", "false"}}},
	{"refusal-forgotten-in-crash", jobTests, []edit{{"protocol/job/recovery.go", "s.IsRecovering && s.State == Pending && !s.AllowLate", "false"}}},
	{"lease-without-progress", jobTests, []edit{{"protocol/job/progress.go", "canStall && reporter.IsStalled()", "canStall && reporter == nil"}}},
	{"no-tombstone", jobTests, []edit{{"protocol/job/tombstone.go", "if !s.loadBounds() {\n\t\treturn // the partner", "if true {\nreturn // the partner"}}},
	{"finished-job-taken-back", jobTests, []edit{{"protocol/job/worker.go", "return w.sendTombstone(h.id, mesh.MaxPayloadBytes)", "_ = h\nreturn nil, false"}}},
	{"part-of-another-division", jobTests, []edit{{"protocol/job/worker.go", " && stripCount == t.standbyStrips", ""}}},
	{"no-outcome-backup", jobTests, []edit{{"protocol/job/archive.go", "{Key: getOrderedKey(backupPrefix, job.position), Value: value, Archive: true},", ""}}},
	{"unreadable-job-key-is-unused", jobTests, []edit{{"protocol/job/archive.go", "l.store.Get(indexKey)\n\tif err != nil {", "l.store.Get(indexKey)\nif err != nil {\nerr = store.ErrNotFound"}}},
	{"unreadable-ledger-is-empty", jobTests, []edit{{"protocol/job/archive.go", "return 0, err", "return 0, nil"}}},
	{"refusal-before-first-record", apiTests, []edit{{"protocol/job/ticket.go", "!t.isDurable && t.state != ticketAdmitted", "false"}}},
	{"no-tombstone-flood", jobTests, []edit{{"protocol/job/recovery.go", "if rounds.isFloodDue() {", "if false {"}}},
	{"no-tombstone-wait", jobTests, []edit{{"protocol/job/recovery.go", " && rounds.coveredCount-job.announcedRound >= maxSilentRounds", ""}}},
	{"silence-refuses", jobTests, []edit{{"protocol/job/recovery.go", "(isHeld || isOnNoDrone)", "(isHeld || isOnNoDrone || true)"}}},
	{"restore-ignored", jobTests, []edit{{"protocol/job/requester.go", "r.applyRestore()", ""}}},
	{"tombstone-announcement-unstored", jobTests, []edit{{"protocol/job/recovery.go", "r.writeRecord(job, nil) // another restart", "// another restart"}}},

	{"no-duplicate-cursor", messageTests, []edit{
		{"protocol/message/receiver.go", "if r.inbox.contains(e.id) {", "if false {"},
		{"protocol/message/receiver.go", " && !r.inbox.contains(current.id) && r.isNext(current) && !r.isCheckPending", " && r.isNext(current) && !r.isCheckPending"},
	}},
	{"receipt-before-sync", messageTests, []edit{{"protocol/message/receiver.go", "r.inbox.callWhenDurable(", "func(send func()) { send() }("}}},
	{"refused-delivery-counts", messageTests, []edit{{"protocol/message/inbox.go", "b.restoreOrder(refused)", ""}}},
	{"lost-entries-unreported", messageTests, []edit{{"protocol/message/inbox.go", "isDescending || cursor <= reached", "true || cursor <= reached"}}},
	{"lost-writes-unreported", messageTests, []edit{{"protocol/message/inbox.go", "disk.HasLostWrites()", "false"}}},
	{"shared-read-cursor", messageTests, []edit{{"protocol/message/retention.go", "b.readCursors[reader] < entry.Cursor", "false"}}},
	{"unreadable-message-key-is-unused", messageTests, []edit{{
		"protocol/message/outbox.go", "(idempotencyPrefix + key)\n\tif errors.Is(err, store.ErrNotFound) {", "(idempotencyPrefix + key)\nif err != nil {",
	}}},
	{"backlog-overtaken", messageTests, []edit{{"protocol/message/quota.go", "b.backlogs.Get(key).isActive() || ", ""}}},
	{"unreadable-backlog-skipped", messageTests, []edit{{"protocol/message/backlog.go", "if errors.Is(err, store.ErrUnreadable) {", "if errors.Is(err, store.ErrUnreadable) {\nbreak"}}},
	{"mayday-not-repeated", messageTests, []edit{{"protocol/message/outbox.go", "if len(lagging) > 0 {", "if false {"}}},
	{"predecessor-ignored", messageTests, []edit{{"protocol/message/early.go", "return r.inbox.hasPassed(current.predecessor) || r.isEarly(current)", "return true"}}},
	{"status-before-sync", messageTests, []edit{{"protocol/message/progress.go", "return &m.unsynced.synced", ""}}},
	{"no-stream-check", messageTests, []edit{{"protocol/message/stream_check.go", "if c.isStarted[sender] {", "if true {"}}},
	{"marks-ignored", messageTests, []edit{{"protocol/message/stream_check.go", "reply.recipient != r.Self.ID || check == nil", "true || check == nil"}}},
	{"cumulative-receipt", messageTests, []edit{{"protocol/message/dispatcher.go", "delivered.after + 1", "1"}}},
	{"cumulative-mark", messageTests, []edit{{"protocol/message/marks.go", "delivered.contains(id.Sequence)", "delivered.last >= id.Sequence"}}},
	{"span-from-the-start", messageTests, []edit{{"protocol/message/span.go", "spanStart{recipient, e[stream]}", "spanStart{recipient, 0}"}}},
	{"late-message-listed", messageTests, []edit{{"protocol/message/receiver.go", "return FlagLate", `return ""`}}},
	{"lineage-ignored", messageTests, []edit{{"protocol/message/inbox_order.go", "run.lineage == latest.run.lineage ||", "true ||"}}},
	{"early-message-never-listed", messageTests, []edit{{"protocol/message/receiver.go", "if delivery.Flag == FlagEarly {", "if false {"}}},
	{"mark-of-early-message-trusted", messageTests, []edit{{"protocol/message/early.go", " || r.inbox.early.Has(current.sealedPredecessor)", ""}}},
	{"witnessed-run-ignored", messageTests, []edit{{"protocol/message/endpoint.go", "e.port.RaiseRun(shown)", "_ = shown"}}},
	{"receipt-with-duplicate-key", messageTests, []edit{{"protocol/message/receiver.go", "!duplicate.AllowsReceipts(r.Environment) && ", "!duplicate.AllowsReceipts(r.Environment) && false && "}}},
	{"unknown-cursor-trusted", messageTests, []edit{{"protocol/message/inbox_cursor.go", "after == 0 || b.isIssued(after)", "after <= b.lastCursor"}}},
	{"private-message-shared", apiTests, []edit{{"service/visibility.go", "slices.Contains(addressees, u.Phone)", "true"}}},

	{"all-hands-confirmed-before-sync", allHandsTests, []edit{{"protocol/allhands/log.go", "!e.isSynced || waiting", "waiting"}}},
	{"all-hands-confirmed-by-one-drone", allHandsTests, []edit{{"protocol/allhands/log.go", "e.partner = 0", "e.partner = l.environment.Self.ID + 1"}}},
	{"all-hands-sender-fills-the-log", allHandsTests, []edit{{"protocol/allhands/table.go", " && t.senderBytes[e.ID.Sender.ID] <= freeBytes", ""}}},
	{"all-hands-no-repair", allHandsTests, []edit{{"protocol/allhands/log.go", "l.startDueSync()", ""}}},
	{"direct-message-overtakes-all-hands", allHandsTests, []edit{{"protocol/message/all_hands.go", "\tif !m.isAllHands() {\n\t\tm.earlierInLog", "\tif false {\n\t\tm.earlierInLog"}}},

	{"attachment-receipt-without-write", attachmentTests, []edit{{"protocol/attachment/downloader.go", "d.removeDownload(current)\n\tif err != nil {", "d.removeDownload(current)\nif false {"}}},
	{"queued-attachment-evicted", attachmentTests, []edit{{"protocol/attachment/uploader.go", "disk.isPinned = u.uploads.Has", "disk.isPinned = func(ID) bool { return false }"}}},

	{"no-file-sync", storeTests, []edit{{"store/files/files.go", "return file.Sync()", "return nil"}}},
	{"recovered-log-unsynced", storeTests, []edit{{"store/wal/recovery.go", "errors.Join(err, head.file.Sync())", "errors.Join(err)"}}},
	{"recovered-manifest-unsynced", storeTests, []edit{{"store/archive/manifest.go", "if !m.isNewestUnsynced {", "if true {"}}},
	{"failed-commit-counts", storeTests, []edit{{"store/commit.go", "c.isFailing = job.IsCommit && err != nil", "c.isFailing = false"}}},
	{"read-error-is-damage", storeTests, []edit{{"store/files/files.go", `return nil, fmt.Errorf("%w: %w", ErrUnreadable, err)`, ""}}},
	{"read-error-ends-range", storeTests, []edit{{"store/read.go", "r.yield(Record{}, r.err)", ""}}},
	{"no-log-checksum", storeTests, []edit{{"store/wal/format.go", "computeChecksum(segment[start:f.end]) == checksum", "checksum == checksum"}}},
	{"no-archive-checksum", storeTests, []edit{{"store/archive/data.go", " || binary.LittleEndian.Uint32(data[4:]) != files.UpdateChecksum(0, data[recordHeaderBytes:end])", ""}}},
	{"no-log-repair", storeTests, []edit{{"store/wal/scrub.go", "target.isDamaged = true", ""}}},
	{"no-watermark-sync", storeTests, []edit{{"store/wal/watermark.go", "isDue && file != nil", "isDue && false"}}},
	{"snapshot-loses-files", storeTests, []edit{{"store/archive/manifest.go", "a.viewCount.Load() > 0", "false"}}},
	{"no-watermark", storeTests, []edit{{"store/wal/watermark.go", "w.writeRecord(number, 0)", ""}}},
	{"no-loss-file", storeTests, []edit{{"store/loss_file.go", "if slices.Contains(names, lossFileName) {", "if false && slices.Contains(names, lossFileName) {"}}},
	{"release-after-failed-move", storeTests, []edit{{"store/archiver.go", "if err == nil {\n\t\treturn items, nil", "if true {\nreturn items, err"}}},
	{"no-urgent-reserve", storeTests, []edit{{"store/reserve.go", "usableBytes := r.sizeBytes", "usableBytes := 0 * r.sizeBytes"}}},
	{"no-incoming-urgent-reserve", storeTests, []edit{{"store/reserve.go", "usableBytes -= r.sizeBytes / 4", "usableBytes = 0"}}},
}
