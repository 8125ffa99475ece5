package video

import (
	"sort"
	"strings"

	"github.com/vuhara/swarmnet/internal/compute/zerorun"
)

// findRunAt returns the member of r.allRuns that contains offset.
func (r *packetReader) findRunAt(offset int64) (run zerorun.Run, isFound bool) {
	index := sort.Search(len(r.allRuns), func(index int) bool { return r.allRuns[index].End > offset })
	if index == len(r.allRuns) || r.allRuns[index].Start > offset {
		return run, false
	}
	return r.allRuns[index], true
}

// hasLostFrameBoundary reports whether a run covers the header of the frame at [start, end), or reaches from a sector boundary in it
// into the next packet. Such a run need not be sector-aligned, because it may have merged with silent audio.
func (r *packetReader) hasLostFrameBoundary(start, end int64) bool {
	isFragmented := r.probed.Format.Name == "asf" || strings.HasPrefix(r.probed.Format.Name, "mpeg")
	if isFragmented || r.track.Codec == "rawvideo" { // an uncompressed frame has no header
		return false
	}
	if run, isFound := r.findRunAt(start); isFound && run.End > start+packetSlackBytes {
		return true
	}
	if r.hasStuffedCodec() { // the decoder reports a lost end, which here looks like stuffing
		return false
	}
	run, isFound := r.findRunAt(end - 1)
	return isFound && run.End > end+packetSlackBytes && run.IsSectorAligned(run.End)
}

// checkNextChunkID updates r.lostChunks with the packet at [start, end) of an AVI file, whose demuxer silently skips a chunk without an ID.
func (r *packetReader) checkNextChunkID(start, end int64) {
	const chunkIDBytes = 4
	delete(r.lostChunks, start) // the demuxer has split one chunk of audio into several packets
	if run, isFound := r.findRunAt(end + chunkIDBytes); isFound && run.Start != r.finalRunStart {
		r.lostChunks[end] = max(r.decodeOffset, 0)
	}
}
