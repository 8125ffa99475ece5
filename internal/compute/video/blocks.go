package video

import (
	"cmp"
	"context"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/vuhara/swarmnet/internal/compute/zerorun"
)

// An MPEG program stream usually has packs of packBytes. Each starts with startCodeZeroCount zeros.
const packBytes, startCodeZeroCount = 2048, 2

// getBlockGrid returns the length of the blocks over which a WMV or MPG file spreads its frames, and an offset in the first one's
// header that no run covers. blockBytes is zero for another format, and for an MPG file without one of compressedCodecs,
// whose stuffing may fill packs that are longer than packBytes.
func (r *packetReader) getBlockGrid() (headerOffset, blockBytes int64) {
	if r.probed.Format.Name == "mpeg" && r.hasCompressedCodec() {
		return startCodeZeroCount, packBytes
	}
	return r.asf.blocksStart + 1, r.asf.blockBytes
}

func (r *packetReader) coversBlockHeader(run zerorun.Run) bool {
	headerOffset, blockBytes := r.getBlockGrid()
	return blockBytes > 0 && run.End > headerOffset && (run.End-1-headerOffset)%blockBytes < run.End-run.Start
}

// endsWithinBlock is false for the padding of a block.
func (r *packetReader) endsWithinBlock(run zerorun.Run) bool {
	headerOffset, blockBytes := r.getBlockGrid()
	return blockBytes > 0 && run.Start > headerOffset && !r.coversBlockHeader(zerorun.Run{Start: run.End, End: run.End + 1 + startCodeZeroCount})
}

// isSectorLoss reports whether run has destroyed a header: that of a block, or perhaps one between two payloads of a block.
func (r *packetReader) isSectorLoss(run zerorun.Run) bool {
	return r.coversBlockHeader(run) || !r.hasZeroPayloads && r.endsWithinBlock(run) && run.IsSectorAligned(run.End+1)
}

// markLostBlocks takes the latest frame for damaged if a block that starts before end has lost a header. The demuxer silently skips such a block.
func (r *packetReader) markLostBlocks(end int64) {
	if slices.ContainsFunc(r.listRuns(r.frameStart, end), r.isSectorLoss) {
		r.damagedFrames = appendBounded(r.damagedFrames, max(r.decodeOffset, 0))
	}
}

// findTrackRuns sets r.trackRuns. Headers and audio lie between the parts of a frame, so file offsets do not tell which runs are in one.
// If none is, it deletes from r.zeroRuns those that may be the silence of PCM or ADPCM audio.
func (r *packetReader) findTrackRuns(ctx context.Context, path string) error {
	if _, blockBytes := r.getBlockGrid(); blockBytes == 0 || !r.hasCompressedCodec() || len(r.zeroRuns) == 0 {
		return nil
	}
	r.hasZeroPayloads = slices.ContainsFunc(r.zeroRuns, func(run zerorun.Run) bool { return r.endsWithinBlock(run) && !run.IsSectorAligned(run.End+1) })
	command, release, err := newCommand(ctx, "ffmpeg", path, "-map", "0:"+strconv.Itoa(r.track.Index), "-c", "copy", "-copyinkf", "-f", "rawvideo", "pipe:1")
	if err != nil {
		return err
	}
	defer release()
	finder := zerorun.Finder{OnRun: func(run zerorun.Run) { r.trackRuns = append(r.trackRuns, run) }}
	command.Stdout = io.MultiWriter(&finder, progressWriter{ctx})
	err = cmp.Or(command.Run(), finder.Close())
	hasRawAudio := slices.ContainsFunc(r.probed.Streams, func(stream probedStream) bool { return strings.Contains(stream.Codec, "pcm_") })
	if err == nil && hasRawAudio && len(r.trackRuns) == 0 {
		r.zeroRuns = slices.DeleteFunc(r.zeroRuns, func(run zerorun.Run) bool { return !r.isSectorLoss(run) })
	}
	return cmp.Or(ctx.Err(), checkSignal(err)) // the decoder meets any other error too
}
