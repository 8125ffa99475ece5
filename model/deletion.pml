/*
 * The deletion of surplus copies of one item on four drones, with two revisions, restarts and lost disks.
 * Each inline is named after the function of internal/protocol/custody that it abstracts. model/check runs it.
 *
 * The model has no assignments and no clock: each drone with a copy always has an open round, and any drone may answer it.
 * The results thus hold whatever the drones believe about each other. Rounds, offers and restarts are unlimited.
 * A Have may arrive at any later time or never, so the model counts those of a round in one step. The assertions are:
 *
 *   copies     at least REQUIRED drones have synced the item, less one for each lost disk
 *   revision   a deletion leaves that many drones with the deleted revision or a later one
 *
 * Receipts are in model/receipts.pml. Progress and the distances between holders are left to the tests.
 */

#ifndef REQUIRED
#define REQUIRED 2 /* 3 for an item that waits */
#endif
#ifndef MAX_LOST_DISKS
#define MAX_LOST_DISKS 2
#endif

#define DRONES 4
#define NONE 0
#define INPUT 1
#define RESULT 2
#define BIT(drone) (1 << (drone))

/* The first state is that of an item on every drone. */
byte held[DRONES] = INPUT;   /* the revision in memory, or NONE */
byte synced[DRONES] = INPUT; /* the revision on disk, or NONE */
byte haves[DRONES];          /* the drones that have answered Have with the nonce of the present round */
byte lostDisks;

#define COUNT(mask) (((mask) & 1) + ((mask) >> 1 & 1) + ((mask) >> 2 & 1) + ((mask) >> 3 & 1))
#define SYNCED_COUNT(revision) ((synced[0] >= revision) + (synced[1] >= revision) + (synced[2] >= revision) + (synced[3] >= revision))

#ifdef EARLY_HAVE
#define VOUCHED held[_pid]
#else
#define VOUCHED (synced[_pid] == held[_pid] -> synced[_pid] : NONE)
#endif

#ifdef NO_REVISION_CHECK
#define CAN_VOUCH(asker) (asker != _pid && held[asker] != NONE && VOUCHED != NONE)
#else
#define CAN_VOUCH(asker) (asker != _pid && held[asker] != NONE && VOUCHED >= held[asker])
#endif

#ifdef TOO_FEW_HAVES
#define REQUIRED_HAVES (REQUIRED - 1)
#else
#define REQUIRED_HAVES REQUIRED
#endif

/* The next round has another nonce. Without nonces, the Haves in flight count in that one too. */
inline voidRound() {
#ifdef NO_NONCE
	skip
#else
	haves[_pid] = 0
#endif
}

inline answerAsk(asker) {
#ifndef NO_VOID
	voidRound();
#endif
	haves[asker] = haves[asker] | BIT(_pid)
}

inline handleHave() {
	voidRound();
	synced[_pid] = NONE;
	assert(SYNCED_COUNT(held[_pid]) + lostDisks >= REQUIRED); /* revision */
	held[_pid] = NONE
}

/* An offer may be of any age, so its sender need not have the item any more. Revise has the same effect. */
inline handleOffer(revision) {
#ifndef REVISION_KEEPS_ROUND
	voidRound();
#endif
	held[_pid] = revision
}

active [DRONES] proctype drone() {
end:
	do
	:: d_step { held[_pid] == NONE -> handleOffer(INPUT) }
	:: d_step { held[_pid] != RESULT -> handleOffer(RESULT) }
	:: d_step { held[_pid] != synced[_pid] -> synced[_pid] = held[_pid] } /* handleWrite */
	:: d_step { CAN_VOUCH(0) -> answerAsk(0) }
	:: d_step { CAN_VOUCH(1) -> answerAsk(1) }
	:: d_step { CAN_VOUCH(2) -> answerAsk(2) }
	:: d_step { CAN_VOUCH(3) -> answerAsk(3) }
	:: d_step { held[_pid] != NONE && COUNT(haves[_pid]) >= REQUIRED_HAVES -> handleHave() }
	:: d_step { voidRound(); held[_pid] = synced[_pid] } /* a restart, or the timeout of a round */
	:: d_step { lostDisks < MAX_LOST_DISKS -> lostDisks++; voidRound(); held[_pid] = NONE; synced[_pid] = NONE }
	:: d_step { assert(SYNCED_COUNT(INPUT) + lostDisks >= REQUIRED) } /* copies */
	od
}
