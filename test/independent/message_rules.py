"""The promise about messages: P3."""

from evidence import NEVER, SECOND, Delivery, Evidence, Message

MIN_BLOCKED_TIME = 29 * SECOND  # the 30 s after which a message is `early`


def check_messages(evidence):
    check_inboxes(evidence)
    check_streams(evidence)
    for repeat in evidence.repeats:
        mayday = evidence.messages.get(repeat.message_id)
        is_addressed = mayday and mayday.origin == repeat.sender and repeat.recipient in mayday.recipients
        evidence.require("no-invention", is_addressed, "%s got a repeat of %s, which %s did not send to it", repeat.recipient, repeat.message_id, repeat.sender)


def check_inboxes(evidence):
    """Requires unchanged content, each message once per recipient disk, and first deliveries in send order.

    The order holds on each disk of the recipient, and for first deliveries without the label `maybe_repeat` also across the loss
    of a disk. It starts anew when the sender loses its disk.
    An entry with a flag is outside that order, and an early one may get a second entry, which is in it.
    """
    latest_by_stream, previous_deliveries, ordered = {}, {}, set()
    for delivery in evidence.deliveries:
        message, recipient = evidence.messages.get(delivery.message_id), delivery.recipient
        evidence.require("no-invention", message, "%s received %s, which nobody sent", recipient, delivery.message_id)
        if not message:
            continue
        is_unchanged = delivery.sender == message.origin and delivery.digest == message.digest and recipient in message.recipients
        evidence.require("P3-content", is_unchanged, "%s differs from its submission in sender, content or recipient", delivery)
        previous, previous_deliveries[message.id, recipient] = previous_deliveries.get((message.id, recipient)), delivery
        has_lost_disk = previous and evidence.count_disk_losses(recipient, previous.time, delivery.time)
        follows_early_entry = previous and previous.flag == "early" and delivery.was_early and not delivery.flag
        evidence.require("P3-no-duplicate", not previous or has_lost_disk or follows_early_entry, "%s received %s twice", recipient, message.id)
        if delivery.flag or delivery.was_early:
            has_cause = has_flag_cause(evidence, message, delivery) if delivery.flag else follows_early_entry or evidence.count_disk_losses(recipient, message.submitted_at, delivery.time)
            evidence.require("P3-flag", has_cause, "%s has no cause for its flag", delivery)
        if delivery.flag or previous and not (has_lost_disk or follows_early_entry):
            continue
        stream = (message.origin, recipient, evidence.count_disk_losses(message.origin, end=message.submitted_at))
        latest = advance_stream(latest_by_stream, (*stream, evidence.count_disk_losses(recipient, end=delivery.time)), message)
        if (not previous or follows_early_entry) and (message.id, recipient) not in ordered:
            ordered.add((message.id, recipient))
            latest_of_all_disks = advance_stream(latest_by_stream, stream, message)
            latest = latest if delivery.maybe_repeat or latest is not message else latest_of_all_disks
        evidence.require("P3-order", latest is message, "%s received %s after %s", recipient, message.id, latest.id)


def advance_stream(latest_by_stream: dict[tuple, Message], stream: tuple, message: Message) -> Message:
    """Returns the latest message of stream, including message."""
    latest_by_stream[stream] = max(message, latest_by_stream.get(stream, message), key=lambda candidate: candidate.send_index)
    return latest_by_stream[stream]


def list_earlier_messages(evidence: Evidence, message: Message, recipient: str) -> list[Message]:
    return [other for other in evidence.messages.values() if other.origin == message.origin and other.send_index < message.send_index and recipient in other.recipients]


def has_flag_cause(evidence: Evidence, message: Message, delivery: Delivery) -> bool:
    """A flag without its documented cause would hide a duplicate or a wrong order."""
    recipient, time = delivery.recipient, delivery.time
    has_lost_inbox = evidence.count_disk_losses(recipient, end=time)
    if delivery.flag == "maybe_repeat":
        return has_lost_inbox and (message.get_delivery_time(recipient) < time or may_be_overtaken(evidence, message, delivery))
    if delivery.flag == "late":
        return (has_lost_inbox or evidence.count_disk_losses(message.origin, end=time)) and may_be_overtaken(evidence, message, delivery)
    earlier = list_earlier_messages(evidence, message, recipient)
    missing = [other for other in earlier if other.listed_times.get(recipient, NEVER) >= time]
    if earlier and not missing and evidence.count_disk_losses(recipient, earlier[-1].listed_times[recipient], time):  # only a lost disk has listed the predecessor
        missing = earlier
    return delivery.flag == "early" and missing and time - missing[0].submitted_at >= MIN_BLOCKED_TIME


def may_be_overtaken(evidence: Evidence, message: Message, delivery: Delivery) -> bool:
    """Tells whether the recipient has had a later message of the sender, or one from another disk of the sender, whose order it cannot always tell."""
    generation = evidence.count_disk_losses(message.origin, end=message.submitted_at)
    received = (other for other in evidence.messages.values() if other.origin == message.origin and other.get_delivery_time(delivery.recipient) <= delivery.time)
    return any(other.send_index > message.send_index or evidence.count_disk_losses(other.origin, end=other.submitted_at) != generation for other in received)


def is_possibly_unsaved(evidence, message):
    """Tells whether a rejection or a crash of the sender may have kept message from its disk, or removed it from there."""
    if message.acknowledged_at != NEVER or message.first_deliveries:
        return False
    if message.is_rejected and not message.copy_changes:  # a drone's copy shows that the disk had accepted it
        return True
    return evidence.was_down(message.origin, message.submitted_at, message.submitted_at + SECOND) or evidence.count_disk_losses(message.origin, message.submitted_at)


def get_second_sync_time(message):
    first_syncs = {}
    for change in message.copy_changes:
        if change.is_synced:
            first_syncs.setdefault(change.drone, change.time)
    return sorted(first_syncs.values())[1] if len(first_syncs) > 1 else NEVER


def check_streams(evidence):
    """Requires delivery of each acknowledged message, and no acknowledgement or delivery past a gap in a stream."""
    previous_by_stream = {}
    for message in evidence.messages.values():
        if is_possibly_unsaved(evidence, message):
            continue
        generation, is_acknowledged = evidence.count_disk_losses(message.origin, end=message.submitted_at), message.acknowledged_at != NEVER
        for recipient in message.recipients:
            is_delivered = recipient in message.first_deliveries
            if is_acknowledged and not evidence.is_down_at_end(recipient):
                evidence.require("P3-no-loss", is_delivered, "%s was acknowledged by %s and never reached %s", message.id, message.drones, recipient)
            previous = previous_by_stream.get((message.origin, recipient, generation))
            previous_by_stream[message.origin, recipient, generation] = message
            if previous and recipient in message.listed_times:
                evidence.require("P3-no-gap", recipient in previous.first_deliveries, "%s received %s without the earlier %s", recipient, message.id, previous.id)
            if previous and is_delivered and recipient in previous.listed_times and not evidence.is_down_at_end(recipient):
                is_complete = recipient in message.listed_times or evidence.count_disk_losses(recipient) or evidence.count_disk_losses(message.origin)
                evidence.require("P3-complete-list", is_complete, "the list of %s has %s, and its successor %s stayed beside it", recipient, previous.id, message.id)
            if previous and is_acknowledged and evidence.has_audit and not evidence.audit_lost_until:
                limit = message.acknowledged_at + evidence.clock_error
                is_safe = previous.get_delivery_time(recipient) <= limit or get_second_sync_time(previous) <= limit
                evidence.require("P3-acknowledged-prefix", is_safe, "%s was acknowledged before the earlier %s was stored or delivered", message.id, previous.id)
