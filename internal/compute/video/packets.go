package video

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/vuhara/swarmnet/internal/compute/zerorun"
)

const (
	// maxListLength bounds the memory for a clip's key frames, damaged packets and runs of zeros.
	maxListLength = 1 << 18
	// packetSlackBytes exceeds the header that a container may put between a packet's position and its data.
	packetSlackBytes = 32
	// maxUnindexedBytes is what may follow the last packet in an MP4 file's media data, such as a thumbnail.
	maxUnindexedBytes = 1 << 20
)

var (
	// compressedCodecs write no run of zeros, except as padding after a frame.
	compressedCodecs     = []string{"h264", "hevc", "mpeg4", "vp8", "vp9", "av1", "wmv1", "wmv2", "wmv3", "vc1", "msmpeg4v1", "msmpeg4v2", "msmpeg4v3", "h263", "flv1"}
	corruptPacketPattern = regexp.MustCompile(`Packet corrupt \(stream = (\d+), dts = (-?\w+)\)`)
)

// packetIndex is what a pass over a clip's packets shows. Its times are offsets from the start of the clip.
type packetIndex struct {
	keyFrames, damagedFrames []time.Duration
	// videoEnd is the end of the last frame, and end that of any track.
	videoEnd, end time.Duration
	// dataEnd is the file offset that follows the last packet.
	dataEnd int64
}

// findDamageEnd returns when the picture is whole again after a damaged frame at offset.
func (p packetIndex) findDamageEnd(offset time.Duration) time.Duration {
	index, _ := slices.BinarySearch(p.keyFrames, offset+maxReportLead)
	end := p.videoEnd
	if index < len(p.keyFrames) {
		end = p.keyFrames[index]
	}
	return max(end, offset+damageDuration)
}

// packetReader builds a packetIndex.
type packetReader struct {
	packetIndex
	probed       probedFile
	track        probedStream
	zeroRuns     []zerorun.Run // in ascending order
	hasZeroedEnd bool
	// hasZeroPayloads is set if blocks hold runs that are no sectors, so that another may look like sectors by chance.
	hasZeroPayloads bool
	// finalRunStart is that of a run that ends the file, or zero.
	finalRunStart int64
	// hasLateTrack is set if a track that may be video starts after the part of the file that was probed.
	hasLateTrack bool
	// decodeOffset is that of the latest frame. joints holds those after which the timestamps start again.
	decodeOffset time.Duration
	joints       []time.Duration
	asf          asfProperties
	// frameStart is the file offset of the latest frame.
	frameStart int64
	// The offsets of trackRuns count only the bytes of frames. trackEnd follows the latest frame.
	trackRuns []zerorun.Run
	trackEnd  int64
	// allRuns also has the runs that zeroRuns omits.
	allRuns []zerorun.Run
	// lostChunks maps the file offset of each AVI chunk that has lost its ID to the time of the preceding frame.
	lostChunks map[int64]time.Duration
	// packetsAfterLoss is that of a frameNumberChecker. packetCount counts the frames so far.
	packetsAfterLoss map[int]bool
	packetCount      int
	// decodeTimes has the decoding timestamps of an MPEG-4 Part 2 track.
	decodeTimes streamIntegrity
}

// inspectClip reads the whole file for evidence that ffmpeg's decoder does not give: lost packets, zeroed sectors, a
// missing end, and data that the container does not index. It completes info.
func inspectClip(ctx context.Context, path string, probed probedFile, track probedStream, info *clipInfo) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // it was only read
	reader := packetReader{probed: probed, track: track, lostChunks: map[int64]time.Duration{}}
	if probed.Format.Name == "asf" {
		reader.asf = readASFProperties(file)
	}
	sizeBytes, err := reader.findZeroRuns(ctx, file)
	if err == nil {
		err = cmp.Or(reader.findTrackRuns(ctx, path), reader.findLostReferences(ctx, path))
	}
	if err != nil {
		return err
	}
	layout, err := readLayout(file, sizeBytes, probed.Format.Name)
	if err := cmp.Or(err, reader.readPackets(ctx, path)); err != nil {
		return err
	}
	reader.markLostBlocks(cmp.Or(reader.finalRunStart, sizeBytes))
	reader.damagedFrames = slices.AppendSeq(reader.damagedFrames, maps.Values(reader.lostChunks))
	info.packetIndex, info.duration = reader.packetIndex, cmp.Or(info.duration, reader.videoEnd)
	slices.Sort(info.keyFrames)
	slices.Sort(info.damagedFrames)
	for _, offset := range info.damagedFrames {
		info.gaps = append(info.gaps, newGap(offset, info.findDamageEnd(offset), reasonDamaged))
	}
	if reader.hasLateTrack {
		info.gaps = append(info.gaps, newGap(0, info.duration, "a further track starts within the file, and only the first video track is read"))
	}
	declaredDuration := convertSeconds(probed.Format.DurationS)
	switch probed.Format.Name {
	case "avi": // ffprobe scales the durations of a truncated file down
		declaredDuration = track.convertTicks(track.FrameCount)
	case "asf":
		declaredDuration = reader.asf.duration
	}
	switch format := probed.Format.Name; {
	case layout.isTruncated, format == "flv" && declaredDuration-reader.end > maxFrameInterval, strings.HasPrefix(format, "mpeg") && reader.hasZeroedEnd:
		info.duration = max(info.duration, declaredDuration)
		info.gaps = append(info.gaps, newGap(reader.videoEnd, info.duration, reasonTruncated))
	case layout.hasSurplusData || layout.framesEnd-reader.dataEnd > maxUnindexedBytes:
		info.gaps = append(info.gaps, newGap(reader.videoEnd, info.duration, "the file continues with another recording, or with data that is not in its index"))
	}
	return nil
}

// findZeroRuns keeps the runs that mean damage if they lie in a frame. It returns the size of the file.
func (r *packetReader) findZeroRuns(ctx context.Context, file *os.File) (sizeBytes int64, err error) {
	const chunkBytes = 16 << 20
	fileInfo, err := file.Stat()
	if err != nil {
		return 0, err
	}
	finder := zerorun.Finder{OnRun: func(run zerorun.Run) {
		r.hasZeroedEnd = run.End == fileInfo.Size() && run.End-run.Start > maxTrailerBytes
		if run.End == fileInfo.Size() {
			r.finalRunStart = run.Start
		}
		if len(r.allRuns) < 4*maxListLength {
			r.allRuns = append(r.allRuns, run)
		}
		if (r.hasCompressedCodec() || r.coversBlockHeader(run)) && !run.IsErased || run.IsSectorAligned(fileInfo.Size()) && !r.isStuffing(run) {
			r.zeroRuns = append(r.zeroRuns, run)
		}
	}}
	for err == nil {
		var byteCount int64
		byteCount, err = io.CopyN(&finder, file, chunkBytes)
		sizeBytes, err = sizeBytes+byteCount, cmp.Or(ctx.Err(), err)
		reportProgress(ctx)
	}
	if !errors.Is(err, io.EOF) {
		return 0, err
	}
	return sizeBytes, finder.Close()
}

func (r *packetReader) hasCompressedCodec() bool {
	return slices.Contains(compressedCodecs, r.track.Codec)
}

// hasStuffedCodec reports whether zeros may follow the data of a frame. They never precede its start code.
func (r *packetReader) hasStuffedCodec() bool {
	return r.track.Codec == "mpeg1video" || r.track.Codec == "mpeg2video"
}

// isStuffing reports whether run may be the zeros with which constant-rate MPEG-1 or MPEG-2 fills the rest of a program
// stream's pack. Those start at a sector boundary after one frame in a hundred. These decoders report a missing macroblock themselves.
func (r *packetReader) isStuffing(run zerorun.Run) bool {
	return r.probed.Format.Name == "mpeg" && r.hasStuffedCodec() &&
		run.End%packBytes == startCodeZeroCount && run.End-run.Start < packBytes
}

func (r *packetReader) readPackets(ctx context.Context, path string) error {
	arguments := []string{"-loglevel", "repeat+info", "-of", "compact=p=0", "-show_entries", "packet=stream_index,pts_time,dts_time,duration_time,size,pos,flags:format=nb_streams"}
	if strings.HasPrefix(r.probed.Format.Name, "mov") && r.track.Codec == "mpeg1video" { // the parser would append a frame without a start code to its predecessor
		arguments = append(arguments, "-fflags", "+noparse")
	}
	command, release, err := newCommand(ctx, "ffprobe", path, arguments...)
	if err != nil {
		return err
	}
	defer release()
	packets, packetsErr := command.StdoutPipe()
	log, logErr := command.StderrPipe()
	if err := cmp.Or(packetsErr, logErr); err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	var corruptFrames []time.Duration
	var logReader sync.WaitGroup
	logReader.Go(func() { corruptFrames = r.readCorruptFrames(log) })
	visitLines(packets, func(line string) {
		reportProgress(ctx)
		r.addPacket(line)
	})
	logReader.Wait()
	r.damagedFrames = append(r.damagedFrames, removeJoints(corruptFrames, r.joints)...)
	if err := command.Wait(); err != nil {
		return cmp.Or(ctx.Err(), checkSignal(err), newUnreadableError(err.Error()))
	}
	return nil
}

// readCorruptFrames returns each frame that ffprobe's log names once, although its probing reads parts of the file twice.
func (r *packetReader) readCorruptFrames(log io.Reader) (offsets []time.Duration) {
	var probed map[time.Duration]bool
	visitLines(log, func(line string) {
		if strings.HasPrefix(line, "Input #0") && probed == nil { // the probing has ended
			probed = map[time.Duration]bool{}
			for _, offset := range offsets {
				probed[offset] = true
			}
			offsets = nil
		}
		if match := corruptPacketPattern.FindStringSubmatch(line); match != nil && match[1] == strconv.Itoa(r.track.Index) {
			ticks, _ := strconv.ParseInt(match[2], 10, 64) // a packet without a timestamp counts as the first
			offset := r.getOffset(r.track.convertTicks(ticks))
			offsets = appendBounded(offsets, offset)
			delete(probed, offset)
		}
	})
	return slices.AppendSeq(offsets, maps.Keys(probed))
}

// removeJoints removes one of corruptFrames for each joint of two transport streams, at which the packet counters jump
// as they do after a loss.
func removeJoints(corruptFrames, joints []time.Duration) []time.Duration {
	const maxJointLead, maxSkippedCount = 300 * time.Millisecond, 16
	return slices.DeleteFunc(corruptFrames, func(offset time.Duration) bool {
		index := slices.IndexFunc(joints[:min(len(joints), maxSkippedCount)], func(joint time.Duration) bool { return offset <= joint && joint-offset <= maxJointLead })
		if index >= 0 {
			joints = joints[index+1:]
		}
		return index >= 0
	})
}

// visitLines reads to the end of a pipe. The exit status of its writer shows any failure.
func visitLines(pipe io.Reader, visit func(line string)) {
	for reader := bufio.NewReader(pipe); ; {
		line, err := reader.ReadString('\n')
		visit(line)
		if err != nil {
			return
		}
	}
}

func appendBounded(offsets []time.Duration, offset time.Duration) []time.Duration {
	if len(offsets) == maxListLength {
		return offsets
	}
	return append(offsets, offset)
}

func (r *packetReader) getOffset(timestamp time.Duration) time.Duration {
	return max(timestamp-convertSeconds(r.probed.Format.StartS), 0)
}

// addPacket parses a line such as "stream_index=0|pts_time=1.6|dts_time=N/A|duration_time=0.1|size=28202|pos=564|flags=K_", or the last one, "nb_streams=1".
func (r *packetReader) addPacket(line string) {
	values := map[string]string{}
	for field := range strings.SplitSeq(strings.TrimSpace(line), "|") {
		if name, value, _ := strings.Cut(field, "="); value != "N/A" {
			values[name] = value
		}
	}
	if count := values["nb_streams"]; count != "" {
		r.hasLateTrack = parseNumber(count) > float64(len(r.probed.Streams))
		return
	}
	offset := r.getOffset(convertSeconds(parseNumber(cmp.Or(values["pts_time"], values["dts_time"]))))
	end := offset + convertSeconds(parseNumber(values["duration_time"]))
	dataStart, dataEnd := int64(parseNumber(values["pos"])), int64(parseNumber(values["pos"])+parseNumber(values["size"]))
	skippedBytes := dataStart - r.dataEnd
	r.end, r.dataEnd = max(r.end, end), max(r.dataEnd, dataEnd)
	if r.probed.Format.Name == "avi" && values["pos"] != "" {
		r.checkNextChunkID(dataStart, dataEnd)
	}
	if values["stream_index"] != strconv.Itoa(r.track.Index) {
		return
	}
	// The ASF demuxer silently skips the frames of damaged blocks. A pause in a variable frame rate has no bytes.
	if r.asf.blockBytes > 0 && r.frameStart > 0 && 2*(offset-r.videoEnd) > end-offset && (skippedBytes > 2*r.asf.blockBytes+(r.dataEnd-r.frameStart)/8 || r.hasLostSector(r.frameStart, dataStart)) {
		r.damagedFrames = appendBounded(r.damagedFrames, r.videoEnd)
	}
	if r.packetCount++; r.packetsAfterLoss[r.packetCount] {
		r.damagedFrames = appendBounded(r.damagedFrames, min(offset, r.videoEnd))
	}
	r.markLostBlocks(dataStart)
	r.videoEnd, r.frameStart = max(r.videoEnd, end), cmp.Or(dataStart, r.frameStart)
	if values["dts_time"] != "" {
		decodeOffset := convertSeconds(parseNumber(values["dts_time"]) - r.probed.Format.StartS)
		if decodeOffset < r.decodeOffset && r.decodeOffset > 0 {
			r.joints = appendBounded(r.joints, r.decodeOffset)
		}
		// MPEG-4 Part 2 numbers no frames, so a pause before the encoder looks like a loss after it.
		if r.track.Codec == "mpeg4" && r.decodeTimes.addTimestamp(decodeOffset) && !strings.HasPrefix(values["flags"], "K") {
			r.damagedFrames = appendBounded(r.damagedFrames, min(offset, decodeOffset))
		}
		r.decodeOffset = decodeOffset
	}
	if strings.HasPrefix(values["flags"], "K") {
		r.keyFrames = appendBounded(r.keyFrames, offset)
	}
	trackStart := r.trackEnd
	r.trackEnd += dataEnd - dataStart
	if values["pos"] != "" && (overlapsZeroRun(r.zeroRuns, dataStart, dataEnd) || r.hasLostFrameBoundary(dataStart, dataEnd)) || overlapsZeroRun(r.trackRuns, trackStart, r.trackEnd) {
		r.damagedFrames = appendBounded(r.damagedFrames, offset)
	}
}

// hasLostSector reports whether a run of whole sectors starts in [start, end). The padding of a block is no such run.
func (r *packetReader) hasLostSector(start, end int64) bool {
	return slices.ContainsFunc(r.listRuns(start, end), func(run zerorun.Run) bool { return run.IsSectorAligned(run.End + 1) })
}

// listRuns returns the runs that start in [start, end).
func (r *packetReader) listRuns(start, end int64) []zerorun.Run {
	findRun := func(offset int64) int {
		return sort.Search(len(r.zeroRuns), func(index int) bool { return r.zeroRuns[index].Start >= offset })
	}
	return r.zeroRuns[findRun(start):findRun(max(start, end))]
}

// overlapsZeroRun reports whether zeros have replaced a part of the packet at [start, end).
func overlapsZeroRun(runs []zerorun.Run, start, end int64) bool {
	index := sort.Search(len(runs), func(index int) bool { return runs[index].End > start+packetSlackBytes })
	if index == len(runs) || runs[index].Start >= end-packetSlackBytes {
		return false
	}
	run := runs[index]
	isPadding := run.Start > start && max(run.End-end, end-run.End) <= packetSlackBytes && (run.IsErased || !run.IsSectorAligned(run.End+1))
	return !isPadding
}
