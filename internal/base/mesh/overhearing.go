package mesh

// Overhearing predicts what a drone would decode of a handheld's upload to another drone. The zero value means nothing.
type Overhearing struct {
	// Share is the expected part of the packets.
	Share float64
	// RateCount limits the handheld to so many of its slowest rates. It is positive if Share is.
	RateCount uint8
	// ExtraSecondsPerByte is the airtime that this limit adds to the upload.
	ExtraSecondsPerByte float64
}

// Monitor is the part of a network whose drones also receive the unicasts for other drones on their access channel.
type Monitor interface {
	// SendOverhearable is Network.Send in ClassBulk for a payload that the caller has encrypted. The link to a neighbor
	// authenticates it, but does not encrypt it again.
	SendOverhearable(destination NodeID, protocol Protocol, payload []byte) bool
	// HandleOverheard registers the handler of the overhearable payloads of protocol for other nodes. They are
	// unauthenticated, may be duplicates, and are valid only during the call.
	HandleOverheard(protocol Protocol, handler func(payload []byte))
	// PredictOverhearing returns the best way for listener to overhear this drone's neighbor handheld. A byte that
	// listener misses costs as much as repairSecondsPerByte of the handheld's airtime.
	PredictOverhearing(handheld, listener NodeID, repairSecondsPerByte float64) Overhearing
	// LimitRates applies Overhearing.RateCount to this handheld. Zero ends the limit.
	LimitRates(rateCount uint8)
}
