package video

import (
	"cmp"
	"context"
	"strconv"
	"strings"
)

// A recorder of a stream may drop frames after their encoding. An H.264 decoder then predicts the later ones from wrong pictures, without
// a message. The timestamps cannot tell that from a pause before the encoder, but frame_num can (ITU-T H.264, 7.4.3).

// frameNumberChecker reads the log of ffmpeg's bitstream filter trace_headers.
type frameNumberChecker struct {
	// packetsAfterLoss has the number, from 1, of each packet that follows a lost reference picture.
	packetsAfterLoss map[int]bool
	packetCount      int
	modulus          int
	allowsGaps       bool
	// isReference and isIDR describe the current NAL unit.
	isReference, isIDR bool
	// referenceNumber is the frame_num of the latest reference picture, or -1 before the first.
	referenceNumber int
}

// addLine parses a line such as "[trace_headers @ 0x55] 15 frame_num 0001 = 1", or "[trace_headers @ 0x55] Packet: 5265 bytes, pts 2048".
func (c *frameNumberChecker) addLine(line string) {
	const nalTypeIDR, operationReset, maxLog2 = 5, 5, 16
	_, text, isTrace := strings.Cut(line, "] ")
	if !isTrace || !strings.HasPrefix(line, "[trace_headers") {
		return
	}
	fields := strings.Fields(text)
	if len(fields) > 0 && fields[0] == "Packet:" {
		c.packetCount++
		return
	}
	if len(fields) != 5 {
		return
	}
	value, _ := strconv.Atoi(fields[4]) // the fields below are integers
	switch name, _, _ := strings.Cut(fields[1], "["); name {
	case "log2_max_frame_num_minus4":
		c.modulus = 1 << min(max(value, 0)+4, maxLog2)
	case "gaps_in_frame_num_allowed_flag":
		c.allowsGaps = value != 0
	case "nal_ref_idc":
		c.isReference = value != 0
	case "nal_unit_type":
		c.isIDR = value == nalTypeIDR
	case "memory_management_control_operation":
		if value == operationReset {
			c.referenceNumber = 0
		}
	case "frame_num":
		c.addSlice(value)
	}
}

func (c *frameNumberChecker) addSlice(frameNumber int) {
	isInSequence := c.isIDR || c.allowsGaps || c.referenceNumber < 0 || frameNumber == c.referenceNumber || frameNumber == (c.referenceNumber+1)%c.modulus
	if !isInSequence && len(c.packetsAfterLoss) < maxListLength {
		c.packetsAfterLoss[c.packetCount] = true
	}
	if c.isReference {
		c.referenceNumber = frameNumber
	} else if !isInSequence { // the decoder has inferred the missing pictures
		c.referenceNumber = (frameNumber + c.modulus - 1) % c.modulus
	}
}

// findLostReferences sets packetsAfterLoss.
func (r *packetReader) findLostReferences(ctx context.Context, path string) error {
	if r.track.Codec != "h264" {
		return nil
	}
	command, release, err := newCommand(ctx, "ffmpeg", path, "-loglevel", "repeat+info", "-map", "0:"+strconv.Itoa(r.track.Index), "-c", "copy", "-copyinkf",
		"-bsf:v", "trace_headers", "-f", "null", "-")
	if err != nil {
		return err
	}
	defer release()
	log, err := command.StderrPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	checker := frameNumberChecker{packetsAfterLoss: map[int]bool{}, modulus: 16, referenceNumber: -1}
	visitLines(log, func(line string) {
		reportProgress(ctx)
		checker.addLine(line)
	})
	r.packetsAfterLoss = checker.packetsAfterLoss
	signalErr := checkSignal(command.Wait()) // the decoder meets any other error too
	return cmp.Or(ctx.Err(), signalErr)
}
