package capacity

// The fitted constants. After a change to the protocol, refit the three limits with tools/plan-check; see journal/planning.md.
const (
	// The mean demand that each resource sustains.
	processorLimit = 1.2
	accessLimit    = 0.96
	meshLimit      = 0.57
	// The processors sustain half as much with jobs of processorHalvingS, which leave less of the deadline for a queue.
	processorHalvingS = 1.1
	// processorExponent weights the busier drones, whose handhelds do not leave for a queue of scans.
	processorExponent = 2.5
	// The mesh sustains half as much with meshHalvingCount drones, for their beacons and the delays of long paths.
	meshHalvingCount = 135
	// narrowMeshFactor applies to the rate of a mesh of 20 MHz, whose frames need RTS and are short.
	narrowMeshFactor = 0.54
	// thirdRadioGain applies to a third radio beside a wide mesh, because copies and messages then wait in separate queues.
	thirdRadioGain = 1.5

	// A link's goodput, with its collisions and retries, is the rate of an SNR that is lower by these factors.
	accessMargin = 12
	meshMargin   = 5.5
	// Below the slowest rate, the goodput falls with this power of the SNR.
	weakLinkExponent = 1.33
	// otherCellWeight applies to another cell's airtime, whose frames collide and do not take turns.
	otherCellWeight = 3.5
	// A message takes accessMessageS besides its bytes, and meshMessageBytes for each hop, with its receipts.
	accessMessageS   = 0.00035
	meshMessageBytes = 950
	// accessPathFactor applies to the rate of a link between two drones on their access channel.
	accessPathFactor = 1.3
	// A drone overhears half of an upload whose signal is overhearingMargin weaker there than at the uploader's drone.
	overhearingMargin = 3.5
)

// The constants that follow from the Wi-Fi model, the protocol and the reference scenarios.
const (
	// sensedSNR is where a radio senses a preamble, and meshSensingM the distance at which it senses one of the mesh.
	sensedSNR, meshSensingM = 2.5, 5800
	// fullRateSNR is that of the fastest rate with a handheld's margin.
	fullRateSNR = 600
	// accessMessageBytes is a mean message on its way up and down.
	accessMessageBytes = 600
	// A drone works with its neighborCount nearest, which as standbys do standbyShare of its scans.
	neighborCount, standbyShare = 3, 0.55
	// accessPathM is the longest fast link between two drones on their common access channel, beside a mesh of 20 MHz.
	accessPathM = 1200
	// The shares of the recipients of messages. The others are in the sender's team.
	nearbyShare, nearbyDistanceM    = 0.2, 600
	anywhereShare, commandPostShare = 0.25, 0.1
)
