package hardware

import (
	"math"
	"time"
)

const (
	// MCSCount is the number of modulation and coding schemes, and WidthCount that of the widths 20, 40 and 80 MHz.
	MCSCount, WidthCount = 8, 3
	// MinSINRDB is what a preamble and the slowest rate need.
	MinSINRDB = 3
	// HeaderBytes is what each packet costs on the air in addition to its length.
	HeaderBytes = 100
	// PreambleTime is that of an 802.11ac frame with one stream.
	PreambleTime = 40 * time.Microsecond
	// MaxFrameTime and MaxFramePackets bound an A-MPDU.
	MaxFrameTime, MaxFramePackets = 4 * time.Millisecond, 64

	symbolTime = 4 * time.Microsecond
	// serviceBits surround the bytes of a frame.
	serviceBits = 22
)

// Rate is a modulation and coding scheme at one width.
type Rate struct {
	MCS, WidthMHz int
	Mbit          float64
	// MinSINR is the ratio that the rate needs in each 20 MHz of its width. A sender divides its power
	// among them, so twice the width needs 3 dB more signal.
	MinSINR float64
}

// Rates holds the rates of each width, from the narrowest and slowest.
var Rates = func() (rates [WidthCount * MCSCount]Rate) {
	mbits := [MCSCount]float64{6.5, 13, 19.5, 26, 39, 52, 58.5, 65}
	sinrsDB := [MCSCount]float64{MinSINRDB, 6, 8.5, 12, 15, 19, 20.5, 22}
	for widthIndex, factor := range [WidthCount]float64{1, 2.08, 4.5} {
		for mcs := range MCSCount {
			rates[widthIndex*MCSCount+mcs] = Rate{mcs, SubchannelMHz << widthIndex, factor * mbits[mcs], ToRatio(sinrsDB[mcs])}
		}
	}
	return rates
}()

// GetFrameTime returns the duration of a frame of byteCount, with its preamble.
func (r *Rate) GetFrameTime(byteCount int) time.Duration {
	bitsPerSymbol := r.Mbit * float64(symbolTime/time.Microsecond)
	return PreambleTime + symbolTime*time.Duration(math.Ceil(float64(serviceBits+8*byteCount)/bitsPerSymbol))
}

// GetMaxFrameBytes returns the length of the longest frame that takes at most MaxFrameTime.
func (r *Rate) GetMaxFrameBytes() int {
	return int((float64((MaxFrameTime-PreambleTime)/time.Microsecond)*r.Mbit - serviceBits) / 8)
}
