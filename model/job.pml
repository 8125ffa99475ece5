/*
 * Upload, split, lease, takeover, fence and commit of one job, with two drones and the requester.
 * Each inline is named after the function of internal/protocol/job that it abstracts. model/check runs it.
 *
 * In the first phase anything may happen: messages are lost, duplicated, reordered and delayed, any
 * timer fires at any moment, nodes restart, and one drone is lost for good. Time is not modelled, so
 * the results hold for any clock, failure detector or stalled execution. A restarted requester trusts its
 * disk, and the reports that its recovery holds back are merely delayed messages.
 * From every state of that phase a second phase can start, in which
 * messages arrive and timers fire in order. The assertions are:
 *
 *   writeOnce   an outcome, once decided, is the one that the client sees, and it never changes
 *   fenced      a result is committed only under the highest token that the ledger has recorded
 *   released    a drone deletes its copy only after the outcome is durable
 *   stored      a result is presented only after both drones have synced the input
 *   complete    an output needs the whole input, and a merged result needs both parts
 *   granted     a token that the requester issues is synced before any drone learns of it
 *   progress    the second phase commits an outcome and releases the copies within ROUNDS rounds
 */

/* Bounds of the first phase. */
#define MAX_IN_FLIGHT 2
#ifndef MAX_RAISES
#define MAX_RAISES 1 /* takeovers, hand-overs and new attempts */
#endif
#ifndef MAX_FAULTS
#define MAX_FAULTS 1 /* restarts and losses */
#endif
#define ROUNDS 6

#define REQUESTER 2
#define PARTNER(d) (1 - (d))

/* Integer order is the order of token.isBelow. */
#define TOKEN(attempt, term, d) ((attempt) * 16 + (term) * 2 + (d))
#define ATTEMPT(t) ((t) / 16)
#define TERM(t) ((t) % 16 / 2)
#define HOLDER(t) ((t) % 2)
#define HEADER_TOKEN TOKEN(0, 0, 0)

/* An outcome is NONE, FAILED or the result of one drone. The two drones' results differ. */
#define NONE 0
#define RESULT(d) (1 + (d))
#define FAILED 3

/* A drone's input. An execution may begin on a partial one. */
#define PARTIAL 0
#define SYNCED 1

/* The outputs of the parts that a drone has. An unsplit execution produces both. */
#define OWN_PART 1
#define OTHER_PART 2
#define BOTH_PARTS 3

mtype = { Renewal, Lease, Part, Copy, Report, Grant, Receipt };
typedef Message { mtype kind; byte to; byte from; byte token; bool flag; byte result; byte resultToken };
typedef Drone { byte token; byte result; byte resultToken; bool hasLease; bool isRunning; bool isReleased; bool isLost;
	bit input; bool isStored; byte parts; bool isHelping };

/* In the first phase the channel is kept sorted, so that equal sets of messages are one state. */
chan network = [12] of { Message };
Drone drones[2];
byte ledgerToken, ledgerOutcome; /* the requester's memory */
byte diskToken, diskOutcome;     /* its disk, and what the client sees */
bool isGrantPending;
byte issuedToken; /* the latest token that the requester has issued */
bool isUploadDone; /* both drones have had the input on disk at once */
byte raiseCount, faultCount;
bool isHealed;

hidden Message message, skipped;
hidden byte round, subject;

#define IS_ACTIVE(d) (!drones[d].isLost && !drones[d].isReleased)
#define IS_HOLDING(d) (HOLDER(drones[d].token) == d && drones[d].result == NONE)
#define MAY_RAISE (isHealed || raiseCount < MAX_RAISES)

inline sendMessage(kind_, to_, from_, token_, flag_, result_, resultToken_) {
	if
	:: isHealed -> network!kind_, to_, from_, token_, flag_, result_, resultToken_
	:: !isHealed && len(network) < MAX_IN_FLIGHT -> network!!kind_, to_, from_, token_, flag_, result_, resultToken_
	:: else
	fi
}

/* Worker */

inline stopExecution(d) { drones[d].isRunning = false; drones[d].isHelping = false }

inline adoptToken(d, higher) {
	if
	:: drones[d].token < higher ->
		if
		:: HOLDER(higher) != d -> stopExecution(d); drones[d].hasLease = false; drones[d].parts = 0 /* becomeStandby */
		:: else -> drones[d].isHelping = false /* becomeHolder keeps the standby's part */
		fi;
		drones[d].token = higher
	:: else
	fi
}

#ifdef EARLY_RESULT
#define MAY_PRESENT(d) true
#else
#define MAY_PRESENT(d) drones[d].isStored
#endif

inline sendReport(d, requestsLease) {
	if
	:: MAY_PRESENT(d) && drones[d].result != NONE ->
		assert(isUploadDone); /* stored */
		sendMessage(Report, REQUESTER, d, drones[d].token, requestsLease, drones[d].result, drones[d].resultToken)
	:: else -> sendMessage(Report, REQUESTER, d, drones[d].token, requestsLease, NONE, 0)
	fi
}

inline sendRenewals(d, needsPart) { sendMessage(Renewal, PARTNER(d), d, drones[d].token, needsPart, NONE, 0) }

inline handleRenewal(d) {
	adoptToken(d, message.token);
	drones[d].isHelping = message.flag && HOLDER(drones[d].token) != d && drones[d].result == NONE; /* divideWork */
	sendMessage(Lease, PARTNER(d), d, drones[d].token, false, NONE, 0)
}

inline handleLease(d) {
	adoptToken(d, message.token);
	drones[d].hasLease = drones[d].hasLease || message.token == drones[d].token && IS_HOLDING(d)
}

inline maintainLease(d) { drones[d].hasLease = false } /* the lease lapses */

inline raiseTerm(d, holder) {
	adoptToken(d, TOKEN(ATTEMPT(drones[d].token), TERM(drones[d].token) + 1, holder));
	raiseCount++
}

inline takeOver(d) {
	raiseTerm(d, d);
	drones[d].hasLease = true;
	sendReport(d, false)
}

inline handOver(d) {
	raiseTerm(d, PARTNER(d));
	sendRenewals(d, false)
}

inline startExecution(d) { drones[d].isRunning = true }

inline publishResult(d) {
	sendReport(d, false);
	if
	:: drones[d].isStored -> sendMessage(Copy, PARTNER(d), d, 0, false, drones[d].result, drones[d].resultToken) /* repeatReport */
	:: else
	fi
}

inline finishExecution(d) {
	assert(drones[d].parts == BOTH_PARTS && drones[d].input == SYNCED); /* complete */
	stopExecution(d);
	drones[d].parts = 0;
	drones[d].result = RESULT(d);
	drones[d].resultToken = drones[d].token;
	publishResult(d)
}

#ifdef EARLY_MERGE
#define IS_MERGEABLE(d) (drones[d].parts != 0)
#else
#define IS_MERGEABLE(d) (drones[d].parts == BOTH_PARTS && drones[d].input == SYNCED)
#endif

inline addPartOutput(d, newParts) {
	drones[d].parts = drones[d].parts | newParts;
	if
	:: IS_MERGEABLE(d) -> finishExecution(d)
	:: else
	fi
}

/* The standby finishes its part. If it becomes the holder, that is its own part. */
inline sendPart(d) {
	drones[d].isHelping = false;
	drones[d].parts = OWN_PART;
	sendMessage(Part, PARTNER(d), d, 0, false, NONE, 0)
}

inline handlePart(d) {
	if
	:: IS_HOLDING(d) -> addPartOutput(d, OTHER_PART)
	:: else
	fi
}

/* The last chunk arrives and is synced. Custody confirms the copy once both drones have it. */
inline handleInput(d) { drones[d].input = SYNCED; isUploadDone = drones[PARTNER(d)].input == SYNCED }

inline handleConfirmed(d) { drones[d].isStored = true }

inline handleCopy(d) {
	if
	:: drones[d].result == NONE ->
		stopExecution(d);
		drones[d].result = message.result; drones[d].parts = 0; drones[d].isStored = true;
		drones[d].resultToken = message.resultToken;
		adoptToken(d, message.resultToken)
	:: else
	fi
}

inline handleGrant(d) {
	adoptToken(d, message.token);
	if
	:: message.token == drones[d].token && HOLDER(message.token) == d ->
		if
		:: drones[d].result != NONE && drones[d].resultToken != message.token ->
			drones[d].resultToken = message.token;
			sendReport(d, false)
		:: else -> drones[d].hasLease = drones[d].hasLease || message.flag
		fi
	:: else
	fi
}

/* Only the custody copy is durable. It holds the first token and, if that was synced, the result. */
inline recoverCopies(d) {
	stopExecution(d);
	drones[d].hasLease = false; drones[d].parts = 0;
	if
	:: drones[d].result = NONE; drones[d].resultToken = 0
	:: drones[d].result != NONE && drones[d].isStored
	fi;
	drones[d].token = drones[d].resultToken
}

inline clearDrone(d) {
	drones[d].token = HEADER_TOKEN; drones[d].result = NONE; drones[d].resultToken = 0;
	drones[d].hasLease = false; drones[d].parts = 0; drones[d].isStored = false; stopExecution(d)
}

inline removeTask(d) {
	assert(diskOutcome != NONE); /* released */
	clearDrone(d);
	drones[d].isReleased = true
}

/* Requester */

inline recordToken(seen) { ledgerToken = (ledgerToken < seen -> seen : ledgerToken) }

#ifdef EARLY_GRANT
#define IS_UNSYNCED false
#else
#define IS_UNSYNCED (ledgerToken == issuedToken && diskToken < ledgerToken)
#endif

inline sendGrant(d, hasLease_) {
	if
	:: !IS_UNSYNCED ->
		assert(ledgerToken != issuedToken || diskToken >= ledgerToken); /* granted */
		sendMessage(Grant, d, REQUESTER, ledgerToken, hasLease_, NONE, 0)
	:: else
	fi
}

inline sendReceipt(d) { sendMessage(Receipt, d, REQUESTER, 0, false, NONE, 0) }

inline grantLease(d) {
	if
	:: MAY_RAISE -> recordToken(TOKEN(ATTEMPT(ledgerToken) + 1, 0, d)); issuedToken = ledgerToken; isGrantPending = true; raiseCount++
	:: else
	fi
}

#ifdef NO_WRITE_ONCE
#define IS_DECIDED (diskOutcome != NONE)
#else
#define IS_DECIDED (ledgerOutcome != NONE)
#endif

inline commitOutcome(decided) {
	assert(ledgerOutcome == NONE); /* writeOnce */
	ledgerOutcome = decided
}

#ifdef NO_FENCING
#define IS_FENCED(t) false
#else
#define IS_FENCED(t) (t < ledgerToken)
#endif

inline handleResult(d) {
	if
	:: !IS_FENCED(message.resultToken) ->
		assert(message.resultToken >= ledgerToken && message.resultToken >= diskToken); /* fenced */
		commitOutcome(message.result)
	:: IS_FENCED(message.resultToken) && HOLDER(ledgerToken) == d -> sendGrant(d, false)
#ifndef NO_REGRANT
	:: IS_FENCED(message.resultToken) && HOLDER(ledgerToken) != d && !(isHealed && isGrantPending) -> grantLease(d)
#endif
	:: else
	fi
}

inline handleReport(d) {
	recordToken(message.token);
	if
	:: message.result != NONE -> handleResult(d)
	:: message.result == NONE && message.flag && message.token == ledgerToken -> grantLease(d)
	:: message.result == NONE && message.token != ledgerToken -> sendGrant(d, false)
	:: else
	fi
}

/* The sync of the ledger completes. */
inline publishStatus() {
	assert(diskOutcome == NONE || diskOutcome == ledgerOutcome); /* writeOnce */
	diskToken = ledgerToken;
	diskOutcome = ledgerOutcome;
	if
	:: diskOutcome != NONE -> ledgerToken = 0; diskToken = 0; sendReceipt(0); sendReceipt(1) /* tokens no longer matter */
	:: diskOutcome == NONE && isGrantPending -> sendGrant(HOLDER(ledgerToken), true); sendGrant(PARTNER(HOLDER(ledgerToken)), true)
	:: else
	fi;
	isGrantPending = false; issuedToken = 0
}

inline recoverLedger() { ledgerToken = diskToken; ledgerOutcome = diskOutcome; isGrantPending = false; issuedToken = 0 }

inline handleDatagram() {
	subject = (message.to == REQUESTER -> message.from : message.to);
	if
	:: message.to == REQUESTER && !IS_DECIDED -> handleReport(subject)
#ifdef EARLY_RECEIPT
	:: message.to == REQUESTER && IS_DECIDED -> sendReceipt(subject)
#else
	:: message.to == REQUESTER && diskOutcome != NONE -> sendReceipt(subject)
#endif
	:: message.to != REQUESTER && IS_ACTIVE(subject) ->
		if
		:: message.kind == Renewal -> handleRenewal(subject)
		:: message.kind == Lease -> handleLease(subject)
		:: message.kind == Part -> handlePart(subject)
		:: message.kind == Copy -> handleCopy(subject)
		:: message.kind == Grant -> handleGrant(subject)
		:: message.kind == Receipt -> removeTask(subject)
		fi
	:: else
	fi
}

/* One step of a drone in the first phase. */
inline stepDrone(d) {
	if
	:: drones[d].input == PARTIAL -> handleInput(d)
	:: isUploadDone && !drones[d].isStored -> handleConfirmed(d)
	:: IS_HOLDING(d) -> sendRenewals(d, false)
	:: IS_HOLDING(d) && drones[d].isRunning -> sendRenewals(d, true)
	:: drones[d].isHelping && drones[d].input == SYNCED -> sendPart(d)
	:: drones[d].hasLease -> maintainLease(d)
	:: IS_HOLDING(d) && drones[d].hasLease && !drones[d].isRunning -> startExecution(d)
	:: drones[d].isRunning && !drones[d].hasLease -> stopExecution(d)
	:: drones[d].isRunning && drones[d].input == SYNCED -> addPartOutput(d, BOTH_PARTS)
	:: drones[d].isRunning && drones[d].input == SYNCED -> addPartOutput(d, OWN_PART)
	:: HOLDER(drones[d].token) != d && drones[d].result == NONE && drones[d].input == SYNCED && MAY_RAISE -> takeOver(d)
	:: IS_HOLDING(d) && drones[d].hasLease && MAY_RAISE -> handOver(d)
	:: sendReport(d, false)
	:: drones[d].result == NONE -> sendReport(d, true)
	:: faultCount < MAX_FAULTS -> faultCount++; recoverCopies(d)
	:: faultCount < MAX_FAULTS && !drones[PARTNER(d)].isLost -> faultCount++; clearDrone(d); drones[d].isLost = true
	fi
}

/* What the timers of a drone do in a round of the second phase. A standby takes over only from a
   partner that does not renew. */
inline tickDrone(d) {
	if
	:: !IS_ACTIVE(d)
	:: IS_ACTIVE(d) && drones[d].isRunning -> addPartOutput(d, BOTH_PARTS)
	:: IS_ACTIVE(d) && !drones[d].isRunning ->
		if
		:: drones[d].result != NONE -> publishResult(d)
		:: IS_HOLDING(d) && drones[d].hasLease -> startExecution(d)
		:: IS_HOLDING(d) && !drones[d].hasLease -> sendRenewals(d, false); sendReport(d, !IS_ACTIVE(PARTNER(d)))
		:: drones[d].result == NONE && !IS_HOLDING(d) && !(IS_ACTIVE(PARTNER(d)) && HOLDER(drones[PARTNER(d)].token) != d) -> takeOver(d)
		:: else -> sendReport(d, false)
		fi
	fi;
	deliverMessages()
}

inline deliverMessages() {
	do
	:: nempty(network) -> network?message; handleDatagram()
	:: empty(network) -> break
	od
}

inline takeSecondMessage() { network?skipped; network?message; network!!skipped }

init {
	do
	:: atomic { IS_ACTIVE(0) -> stepDrone(0) }
	:: atomic { IS_ACTIVE(1) -> stepDrone(1) }
	/* The first or the second message is delivered, delivered and duplicated, or lost. */
	:: d_step { nempty(network) -> network?message; handleDatagram() }
	:: d_step { nempty(network) -> network?<message>; handleDatagram() }
	:: d_step { nempty(network) -> network?message }
	:: d_step { len(network) > 1 -> takeSecondMessage(); handleDatagram() }
	:: d_step { len(network) > 1 -> takeSecondMessage(); network!!message; handleDatagram() }
	:: d_step { len(network) > 1 -> takeSecondMessage() }
	:: d_step { !IS_DECIDED -> commitOutcome(FAILED) } /* enforceDeadlines */
	:: d_step { ledgerToken != diskToken || ledgerOutcome != diskOutcome -> publishStatus() }
	:: d_step { faultCount < MAX_FAULTS -> faultCount++; recoverLedger() }
	:: break
	od;
	skip;
	d_step {
		isHealed = true;
		/* The upload ends. If a drone was lost before that, custody has made a second copy elsewhere. */
		drones[0].input = SYNCED; drones[1].input = SYNCED; isUploadDone = true;
		drones[0].isStored = IS_ACTIVE(0); drones[1].isStored = IS_ACTIVE(1);
		for (round : 1 .. ROUNDS) {
			deliverMessages();
			tickDrone(0);
			tickDrone(1);
			publishStatus()
		}
		deliverMessages();
		assert(diskOutcome != NONE && !IS_ACTIVE(0) && !IS_ACTIVE(1)); /* progress */
		/* All runs end in few states. */
		ledgerToken = 0; diskToken = 0; issuedToken = 0; raiseCount = 0; faultCount = 0
	}
}
