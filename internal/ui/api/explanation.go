package api

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// explainJob states in English where a job stands, and why it was placed there or refused.
func explainJob(current client.Job) string {
	cause := cmp.Or(current.Detail, current.Reason)
	switch {
	case current.Reason != string(job.ReasonExecutionFailed):
	case current.IsLocal:
		cause = "the handheld could not process the input: " + cause
	default:
		cause = "the drone could not process the input: " + cause
	}
	if current.Reason == string(job.ReasonUnknownKind) {
		cause += fmt.Sprintf(" (%q; the built-in kinds are %s)", current.Kind, strings.Join(executor.GetBuiltInKinds(), " and "))
	}
	var text string
	switch current.State {
	case client.JobRefused:
		text = "Refused: " + cause + "."
		if current.RetryAfterMS > 0 {
			text += " Retry in " + formatSeconds(current.RetryAfterMS) + "."
		}
		return text
	case client.JobFailed:
		text = "Failed: " + cause + "."
	case client.JobUnknown:
		return "Outcome unknown: " + cause + ". Submit the image again."
	case client.JobSucceeded:
		text = "Result committed " + formatSeconds(current.Timing.CommittedMS) + " after submission."
		if current.IsLocal {
			text = "Scanned locally, on the handheld. " + text
		}
	case client.JobAccepted:
		text = describeCopies(current.Drones, current.CopyCount) + "; waiting for the result."
	case client.JobPending:
		text = "Not yet accepted; two drones must store it and be able to finish it."
		if current.Reason != "" {
			text += " Waiting because " + cause + "."
		}
	}
	if current.IsRecovering {
		text = "The handheld has restarted, and is asking the drones whether the job has an outcome already."
	}
	if current.IsOverdue {
		return text + " It has no result at its deadline of " + formatSeconds(current.DeadlineMS) + "; submit the image again if you cannot wait."
	}
	if current.IsRecovering {
		return text
	}
	if current.Late {
		text += " It is past its deadline of " + formatSeconds(current.DeadlineMS) + "."
	}
	if placement := current.Placement; placement != nil && placement.Standby != "" {
		text += fmt.Sprintf(" Placed through %s on holder %s with standby %s: predicted finish %s, %.1f%% chance that the path lasts.",
			placement.Ingress, placement.Holder, placement.Standby, formatSeconds(placement.PredictedFinishMS), 100*placement.PathSurvival)
	}
	if current.Attempts > 1 {
		text += fmt.Sprintf(" Attempts: %d.", current.Attempts)
	}
	return text
}

// describeCopies names the two drones that acknowledged an item, and its third copy if it has one.
func describeCopies(drones []string, copyCount int) string {
	text := "Stored on drones " + strings.Join(drones, " and ")
	if copyCount > len(drones) {
		text += fmt.Sprintf(", and on a distant one (%d copies)", copyCount)
	}
	return text
}

// explainMessage states in English where a sent message stands.
func explainMessage(status message.Status) string {
	text := "Not yet on this handheld's disk."
	switch status.State {
	case message.Rejected:
		if len(status.Revoked) > 0 || status.Drones[0] != 0 {
			return "Given up: " + status.Detail + "."
		}
		return "Not sent: " + status.Detail + "."
	case message.Delivered:
		if status.Detail != "" {
			return fmt.Sprintf("Delivered to %d; %s.", status.RecipientCount, status.Detail)
		}
		if status.RecipientCount == 1 {
			return "Delivered to the handheld."
		}
		return fmt.Sprintf("Delivered to all %d handhelds.", status.RecipientCount)
	case message.Stored:
		text = describeCopies(convertDronePair(status.Drones), status.CopyCount) + "."
		if status.Detail != "" {
			text += " Note: " + status.Detail + "."
		}
	case message.Queued:
		text = "Queued on this handheld; not yet stored on two drones."
		if len(status.Carriers) > 0 {
			text += " " + fold.FormatCount(len(status.Carriers), "other handheld") + " will carry it to a drone."
		}
		if status.Detail != "" {
			text += " Latest refusal: " + status.Detail + "."
		}
	}
	if status.RepeatState == message.Stored {
		text += " A repeat for the recipients that are far behind is stored on two drones."
	}
	return text + fmt.Sprintf(" Received by %d of %d.", status.RecipientCount-len(status.Undelivered), status.RecipientCount)
}

// explainPhones returns a sentence for each phone of sent, each after a space.
func explainPhones(sent client.Message) (text string) {
	for _, phone := range sent.Phones {
		switch phone.State {
		case client.PhoneReceived:
			text += fmt.Sprintf(" The phone of %s has it.", phone.Callsign)
		case client.PhoneNotPaired:
			text += fmt.Sprintf(" %s is not paired with %s, and has NOT received it.", phone.Callsign, phone.Handheld)
		default:
			text += fmt.Sprintf(" The phone of %s has not confirmed it.", phone.Callsign)
		}
	}
	return text
}

func explainReduction(content client.Content) string {
	if content.OriginalSize == "" {
		return ""
	}
	return " The picture was reduced from " + content.OriginalSize + " pixels."
}

func formatSeconds(milliseconds int64) string {
	return fmt.Sprintf("%g s", math.Round(float64(milliseconds)/10)/100)
}
