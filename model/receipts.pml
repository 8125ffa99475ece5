/*
 * Delivery and receipts of two messages from one sender to one recipient, with three drones and lost disks.
 * Each inline is named after the function of internal/protocol/message that it abstracts. model/check runs it.
 *
 * Message 0 precedes message 1. Drones 0 and 1 hold the first, and drones 1 and 2 the second. A span is a set of
 * messages, as a bit mask. Custody's repairs are left out; model/deletion.pml has them.
 *
 * In the first phase anything may happen. A packet that was sent may arrive at any later time, at any holder, any number
 * of times or never. The recipient's timeout fires at any moment, so the results hold for any clock. The faults are:
 * the recipient loses its disk or gets an older one, a drone loses its disk, and the sender loses its disk or the records
 * of message 0. A power loss of the recipient, which drops its unsynced batch, does not count as a fault.
 * From every state of that phase a second phase can start, in which packets arrive and the timeout fires. The assertions are:
 *
 *   named      a holder deletes a copy only if a synced inbox has had that message
 *   distinct   the list of one disk has each message once, and no other entry repeats one of that disk
 *   ordered    the list of one disk never has message 0 after message 1
 *   whole      without a fault, no message is late, and both end up in the list
 *   shown      the second phase shows every message of which a copy is left, and releases the copies
 *
 * The choice between the flags late and maybe_repeat, and the order of two disks of the sender, are not modelled.
 */

#ifndef MAX_FAULTS
#define MAX_FAULTS 3
#endif

#define DRONES 3
#define SENDER 3
#define HOLDERS 4
#define FIRST 1
#define SECOND 2

typedef Inbox {
	byte taken;  /* streamState.taken */
	byte passed; /* streamState.listed, as a count */
	bit isHeld;  /* message 1 is an earlyEntry */
	byte listed; /* the entries without a flag */
	byte shown   /* all entries */
}

byte copies[HOLDERS];
byte marks[DRONES];
Inbox memory, disk, backup;
byte everShown; /* by any synced inbox */
byte faultCount;
bit hasLostInbox;

/* The packets that have been sent. */
bit sentFirst;
bit sentSecond[2]; /* by whether the holder names a predecessor */
bit sentReceipt[4]; /* by span */

hidden byte holder, variant, span, remaining;

inline copyInbox(to, from) {
	to.taken = from.taken; to.passed = from.passed; to.isHeld = from.isHeld; to.listed = from.listed; to.shown = from.shown
}

/* A drone omits a predecessor of which it has a mark. The sender seals the envelope again without one that it no longer has. */
inline transmitMessage(from) {
	if
	:: copies[from] & FIRST -> sentFirst = 1
	:: else
	fi;
	if
	:: (copies[from] & SECOND) && from == SENDER -> sentSecond[(copies[SENDER] & FIRST -> 1 : 0)] = 1
	:: (copies[from] & SECOND) && from != SENDER -> sentSecond[(marks[from] & FIRST -> 0 : 1)] = 1
	:: else
	fi
}

inline appendToList(message) {
	assert((memory.listed & message) == 0); /* distinct */
	assert(message == SECOND || (memory.listed & SECOND) == 0); /* ordered */
	memory.listed = memory.listed | message
}

inline takeMessage(message) {
	assert((memory.shown & message) == 0); /* distinct */
	memory.shown = memory.shown | message;
#ifdef CURSOR_AS_TAKEN
	memory.taken = memory.taken | message | FIRST
#else
	memory.taken = memory.taken | message
#endif
}

inline listEarlyEntries() {
#ifndef NO_EARLY_LISTING
	if
	:: memory.isHeld && memory.passed >= 1 -> appendToList(SECOND); memory.passed = 2; memory.isHeld = 0
	:: else
	fi
#else
	skip
#endif
}

#ifdef NO_DUPLICATE_CHECK
#define isNew(message) true
#else
#define isNew(message) ((memory.taken & message) == 0)
#endif

#ifdef NO_LATE_FLAG
#define isBehindList false
#else
#define isBehindList (memory.passed >= 1)
#endif

inline acceptFirst() {
	if
	:: isNew(FIRST) && isBehindList -> takeMessage(FIRST); assert(faultCount > 0) /* whole */
	:: isNew(FIRST) && !isBehindList -> takeMessage(FIRST); appendToList(FIRST); memory.passed = 1; listEarlyEntries()
	:: else
	fi
}

inline acceptSecond(hasPredecessor, isTimedOut) {
	if
	:: isNew(SECOND) && (!(hasPredecessor) || memory.passed >= 1) -> takeMessage(SECOND); appendToList(SECOND); memory.passed = 2
#ifndef NO_TIMEOUT
	:: isNew(SECOND) && (hasPredecessor) && memory.passed == 0 && isTimedOut ->
		takeMessage(SECOND);
#ifdef EARLY_MOVES_LIST
		memory.passed = 2
#else
		memory.isHeld = 1
#endif
#endif
	:: else
	fi
}

inline flushWrites() {
	copyInbox(disk, memory);
	everShown = everShown | disk.shown
}

inline sendReceipt() {
#if defined(RECEIPT_BEFORE_SYNC)
	sentReceipt[memory.taken] = 1
#elif defined(CUMULATIVE_RECEIPT)
	sentReceipt[(disk.taken & SECOND -> 3 : disk.taken)] = 1
#else
	sentReceipt[disk.taken] = 1
#endif
}

inline applyReceipt(to, delivered) {
	assert((copies[to] & (delivered) & ~everShown) == 0); /* named */
	copies[to] = copies[to] & ~(delivered);
	if
	:: to != SENDER ->
#ifdef CUMULATIVE_MARK
		marks[to] = marks[to] | (delivered) | ((delivered) & SECOND -> FIRST : 0)
#else
		marks[to] = marks[to] | (delivered)
#endif
	:: else
	fi
}

#define FOR_EACH_HOLDER(step) :: d_step { step(0) } :: d_step { step(1) } :: d_step { step(2) } :: d_step { step(3) }
#define RECEIVE_FIRST_RECEIPT(to) sentReceipt[1] -> applyReceipt(to, 1)
#define RECEIVE_SECOND_RECEIPT(to) sentReceipt[2] -> applyReceipt(to, 2)
#define RECEIVE_WHOLE_RECEIPT(to) sentReceipt[3] -> applyReceipt(to, 3)
#define FAULT faultCount < MAX_FAULTS -> faultCount++
#define LOSE_DISK(node) FAULT; loseDisk(node)

inline loseDisk(node) {
	copies[node] = 0;
	if
	:: node != SENDER -> marks[node % DRONES] = 0
	:: else
	fi
}

active proctype swarm() {
	d_step { copies[0] = FIRST; copies[1] = FIRST | SECOND; copies[2] = SECOND; copies[SENDER] = FIRST | SECOND };
	do
	FOR_EACH_HOLDER(transmitMessage)
	FOR_EACH_HOLDER(RECEIVE_FIRST_RECEIPT)
	FOR_EACH_HOLDER(RECEIVE_SECOND_RECEIPT)
	FOR_EACH_HOLDER(RECEIVE_WHOLE_RECEIPT)
	FOR_EACH_HOLDER(LOSE_DISK)
	:: d_step { sentReceipt[marks[0]] = 1 } /* listMarks */
	:: d_step { sentReceipt[marks[1]] = 1 }
	:: d_step { sentReceipt[marks[2]] = 1 }
	:: d_step { sentFirst -> acceptFirst() }
	:: d_step { sentSecond[0] -> acceptSecond(false, false) }
	:: d_step { sentSecond[1] -> acceptSecond(true, false) }
	:: d_step { sentSecond[1] -> acceptSecond(true, true) }
	:: d_step { hasLostInbox && memory.isHeld -> appendToList(SECOND); memory.passed = 2; memory.isHeld = 0 } /* selectAwaited */
	:: d_step { flushWrites() }
	:: d_step { sendReceipt() }
	:: d_step { copyInbox(memory, disk) } /* a power loss */
	:: d_step { copyInbox(backup, disk) }
	:: d_step { FAULT; hasLostInbox = 1; copyInbox(disk, backup); copyInbox(memory, disk) } /* backup is empty at first */
	:: d_step { FAULT; copies[SENDER] = copies[SENDER] & ~FIRST } /* damage to the outbox */
	:: break
	od;
	skip;

	d_step {
		remaining = copies[0] | copies[1] | copies[2] | copies[SENDER];
		sentFirst = 0;
		for (variant : 0 .. 1) { sentSecond[variant] = 0 };
		for (holder : 0 .. HOLDERS - 1) { transmitMessage(holder) };
		if
		:: sentFirst -> acceptFirst()
		:: else
		fi;
		for (variant : 0 .. 1) {
			if
			:: sentSecond[variant] -> acceptSecond(variant, true)
			:: else
			fi
		};
		flushWrites();
		span = disk.taken;
		for (holder : 0 .. HOLDERS - 1) {
			applyReceipt(holder, span);
			assert(copies[holder] == 0) /* shown */
		};
		assert((remaining & ~disk.shown) == 0); /* shown */
		assert(faultCount > 0 || disk.listed == (FIRST | SECOND)) /* whole */
	}
}
