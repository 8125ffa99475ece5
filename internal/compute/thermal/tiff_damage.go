package thermal

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/compute/zerorun"
)

// tiffUsage sums the bytes of a file that its directories refer to.
type tiffUsage struct {
	byteCount, end int
	// remainingBlockCount bounds the work, since many directories may share one long list of blocks.
	remainingBlockCount int
}

func newTIFFUsage() *tiffUsage {
	return &tiffUsage{byteCount: tiffHeaderBytes, end: tiffHeaderBytes, remainingBlockCount: 4 << 20}
}

// addDirectory returns the bytes of the directory's strips or tiles.
func (u *tiffUsage) addDirectory(d *tiffDirectory) (blockBytes int) {
	for _, directory := range []*tiffDirectory{d, d.getSubdirectory(tagEXIFDirectory), d.getSubdirectory(tagGPSDirectory)} {
		u.addRange(d.file, directory.start, directory.end-directory.start)
		for tag, entry := range directory.entries {
			if _, values := directory.getField(tag); len(values) > 4 {
				u.addRange(d.file, int(d.order.Uint32(entry[8:])), len(values))
			}
		}
	}
	for _, tags := range [][2]uint16{{tagStripOffsets, tagStripByteCounts}, {tagTileOffsets, tagTileByteCounts}} {
		offsets := d.getValues(tags[0], u.remainingBlockCount)
		u.remainingBlockCount -= len(offsets)
		for index, byteCount := range d.getValues(tags[1], len(offsets)) {
			blockBytes += u.addRange(d.file, int(offsets[index]), int(byteCount))
		}
	}
	return blockBytes
}

// addRange returns the part of length that lies within file.
func (u *tiffUsage) addRange(file []byte, start, length int) int {
	length = max(min(length, len(file)-start), 0)
	if length > 0 {
		u.byteCount, u.end = u.byteCount+length, max(u.end, start+length)
	}
	return length
}

// hasZeroedData reports whether zeros or erased sectors have replaced a part of the page's blocks.
func (p *tiffPage) hasZeroedData() bool {
	isCompressed := p.compression == compressionLZW || p.compression == compressionPackBits // no encoder of these writes a run of zeros
	if !isCompressed && p.compression > compressionNone {
		return false // the decompressor detects it
	}
	// Zeros are also the black of a picture, the padding of a tile, and what an alpha channel or GDAL_NODATA masks.
	isZeroPlausible := !isCompressed && (p.format.bitCount < 16 || p.channelCount > 1 || p.getValue(tagTileWidth, 0) != 0 || p.getNoData() == 0)
	for index := 0; index < len(p.offsets); {
		start, end := p.offsets[index], p.offsets[index]
		for ; index < len(p.offsets) && p.offsets[index] == end; index++ {
			end += p.byteCounts[index]
		}
		isDamage := func(run zerorun.Run) bool {
			return isCompressed || !isZeroPlausible && !run.IsErased || run.IsSectorAligned(int64(end))
		}
		if slices.ContainsFunc(zerorun.FindRuns(p.file, int(start), int(end)), isDamage) {
			return true
		}
	}
	return false
}
