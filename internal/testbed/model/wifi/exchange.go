package wifi

import (
	"math/bits"
	"time"

	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi/hardware"
)

const (
	// Control frames go at 6 Mbit/s in each 20 MHz of the data frame's width.
	rtsTime, ctsTime                              = 52 * time.Microsecond, 44 * time.Microsecond
	acknowledgementTime, blockAcknowledgementTime = 44 * time.Microsecond, 68 * time.Microsecond
	// maxAttemptCount is the first transmission of a packet and its retries. An unanswered RTS counts as one.
	maxAttemptCount = 1 + 7
)

// exchange is one use of the channel by a station: perhaps RTS and CTS, then a data frame and its acknowledgement.
type exchange struct {
	isActive  bool
	category  radio.Category
	peer      *peer
	packets   []*packet
	byteCount int
	rateIndex uint8
	isSample  bool // of a rate other than the best
	// isCleared is set between the CTS and the data frame, and hasSentData from the start of that.
	isCleared, hasSentData bool
}

// response is a CTS or an acknowledgement that a station owes.
type response struct {
	frame
	// initiator is nil if the response will reach it too late for its coverage class.
	initiator *station
	// decoded has a bit for each packet of the frame that the station has, from this attempt or an earlier one.
	decoded uint64
}

func (e *exchange) getAcknowledgementTime() time.Duration {
	if len(e.packets) > 1 {
		return blockAcknowledgementTime
	}
	return acknowledgementTime
}

func (e *exchange) getDataFrame() frame {
	rate := &hardware.Rates[e.rateIndex]
	if e.packets[0].Peer == 0 {
		return frame{frameBroadcast, -1, rate.WidthMHz, rate.MinSINR, rate.GetFrameTime(e.byteCount), 0}
	}
	return frame{frameData, e.peer.index, rate.WidthMHz, rate.MinSINR, rate.GetFrameTime(e.byteCount), shortInterframeSpace + e.getAcknowledgementTime()}
}

// startExchange sends the next frame of category, whose back-off has ended.
func (s *station) startExchange(category radio.Category) {
	if !s.isCommitted {
		s.countSlots(s.now)
	}
	q, e := &s.queues[category], &s.exchange
	*e = exchange{isActive: true, category: category, peer: q.turns[0], packets: e.packets[:0]}
	waiting := e.peer.packets[category]
	if e.peer != &s.broadcasts {
		e.rateIndex, e.isSample = e.peer.rates.chooseRate(s, q)
	}
	if e.peer == &s.broadcasts || e.isSample || category == radio.CategoryVoice { // Linux aggregates no voice packets
		waiting = waiting[:1]
	}
	maxBytes := hardware.Rates[e.rateIndex].GetMaxFrameBytes()
	for _, p := range waiting[:min(len(waiting), hardware.MaxFramePackets)] {
		if p.isFinished {
			continue
		}
		if e.byteCount+p.getAirBytes() > maxBytes {
			break
		}
		e.packets, e.byteCount = append(e.packets, p), e.byteCount+p.getAirBytes()
	}
	data := e.getDataFrame()
	if data.frameType == frameData && s.RTSThresholdBytes > 0 && e.byteCount > int(s.RTSThresholdBytes) {
		s.getUsage(kindRTS).addFrame(rtsTime)
		s.startSignal(frame{frameRTS, data.receiver, data.widthMHz, minPreambleSINR, rtsTime, 2*shortInterframeSpace + ctsTime + data.duration + data.reservation})
		return
	}
	s.sendData()
}

func (s *station) sendData() {
	data := s.exchange.getDataFrame()
	s.exchange.isCleared, s.exchange.hasSentData = false, true
	s.startSignal(data)
	s.countDataFrame(data.duration)
}

// continueExchange runs when the data frame is due after a CTS, or when a response has not come in time.
func (s *station) continueExchange() {
	if s.exchange.isCleared && !s.isTransmitting() {
		s.sendData()
	} else {
		s.finishExchange(0)
	}
}

// finishFrame acts on the end of the station's own frame. addressed is nil unless its receiver decoded the preamble,
// and isDecoded says whether it decoded the whole frame.
func (s *station) finishFrame(addressed *reception, isDecoded bool) {
	switch x := &s.signal; {
	case x.frameType == frameCTS || x.frameType == frameAcknowledgement:
		if initiator := s.response.initiator; initiator != nil && !initiator.hasLeft {
			initiator.receiveResponse(&s.response, isDecoded && !s.isLostToFault(initiator))
		}
	case s.hasLeft:
	case x.frameType == frameBroadcast:
		s.exchange.packets[0].isFinished, s.queues[s.exchange.category].failureCount = true, 0
		s.endTurn()
		s.resumeContention()
	case x.frameType == frameRTS:
		s.countCollision(isDecoded)
		isAnswered := isDecoded && addressed.station.reservedUntil <= s.now && !s.isLostToFault(addressed.station) && addressed.station.usePeer(s.id) != nil
		s.awaitResponse(addressed, isAnswered, response{frame: frame{
			frameCTS, s.index, x.widthMHz, minPreambleSINR, ctsTime, x.reservation - shortInterframeSpace - ctsTime,
		}})
	default:
		decoded := s.receiveData(addressed)
		s.awaitResponse(addressed, decoded != 0 && s.getSynchronizationEnd(addressed) == never, response{decoded: decoded, frame: frame{
			frameAcknowledgement, s.index, x.widthMHz, minPreambleSINR, s.exchange.getAcknowledgementTime(), 0,
		}})
	}
}

// receiveData passes the station's data frame to its receiver, and returns the packets that this would acknowledge.
func (s *station) receiveData(addressed *reception) (acknowledged uint64) {
	var decoded uint64
	if addressed != nil {
		decoded = s.decodePackets(addressed)
	}
	s.countCollision(bits.OnesCount64(decoded) == len(s.exchange.packets))
	if decoded == 0 || addressed.station.usePeer(s.id) == nil {
		return 0
	}
	signalDBm := s.getSignalDBm(addressed)
	for position, p := range s.exchange.packets {
		if decoded&(1<<position) != 0 && p.receiver == nil {
			p.receiver, p.signalDBm = addressed.station, signalDBm
		}
		if p.receiver != nil {
			acknowledged |= 1 << position
		}
	}
	s.deliverInOrder()
	return acknowledged
}

// awaitResponse makes the receiver of the station's frame answer it if isAnswered, and otherwise starts the timeout.
func (s *station) awaitResponse(addressed *reception, isAnswered bool, answer response) {
	if isAnswered {
		if responder := addressed.station; s.now >= responder.SendAt && !responder.responseTimer.IsScheduled() && !responder.isTransmitting() {
			if s.environment.GetDistanceM(s.index, responder.index) <= float64(s.CoverageClass)*radio.CoverageClassM {
				answer.initiator = s
			}
			responder.response = answer
			s.events.Schedule(&responder.responseTimer, s.now+shortInterframeSpace+s.getPropagationDelay(responder.index))
		}
	}
	s.events.Schedule(&s.exchangeTimer, s.now+shortInterframeSpace+s.slotTime+legacyPreambleTime)
}

func (s *station) sendResponse() {
	if s.hasLeft || s.isTransmitting() {
		return
	}
	if initiator := s.response.initiator; initiator != nil {
		s.events.Cancel(&initiator.exchangeTimer)
	}
	if s.response.frameType == frameCTS {
		s.getUsage(kindCTS).addFrame(s.response.duration)
	} else {
		s.getUsage(kindAcknowledgement).addFrame(s.response.duration)
	}
	s.startSignal(s.response.frame)
}

func (s *station) receiveResponse(answer *response, isDecoded bool) {
	switch {
	case !isDecoded:
		s.finishExchange(0)
	case answer.frameType == frameCTS:
		s.exchange.isCleared = true
		s.events.Schedule(&s.exchangeTimer, s.now+shortInterframeSpace)
	default:
		s.finishExchange(answer.decoded)
	}
}

// finishExchange ends a unicast. acknowledged has a bit for each of its packets that need no retry.
func (s *station) finishExchange(acknowledged uint64) {
	e := &s.exchange
	q := &s.queues[e.category]
	if e.hasSentData {
		e.peer.rates.recordFrame(s.now, e.rateIndex, len(e.packets), bits.OnesCount64(acknowledged))
	}
	for position, p := range e.packets {
		p.attemptCount++
		p.isFinished = acknowledged&(1<<position) != 0 || p.attemptCount == maxAttemptCount
		if p.isFinished && acknowledged&(1<<position) == 0 {
			s.getUsage(p.Marking.Kind).RetryDrops++
			s.scheduleFailureReport(e.peer, p.Peer)
		}
	}
	// The window follows the failures of the queue, whichever packets they hit.
	if q.failureCount++; acknowledged != 0 || q.failureCount == maxAttemptCount {
		q.failureCount = 0
	}
	if acknowledged != 0 || e.packets[0].isFinished {
		s.deliverInOrder()
		s.endTurn()
	} else if e.hasSentData && !e.isSample {
		q.dataFailureCount++
	}
	s.resumeContention()
}

func (s *station) resumeContention() {
	s.exchange.isActive = false
	for category := range s.queues {
		s.queues[category].readyTime = s.now
	}
	s.drawBackoff(s.exchange.category)
	s.scheduleBackoff()
}

func (s *station) deliverBroadcast(r *reception) {
	signalDBm, minDBm := s.getSignalDBm(r), r.station.MinSignalDBm
	if (minDBm == 0 || signalDBm >= minDBm || r.station.peers[s.id] != nil) && !s.isLostToFault(r.station) {
		s.deliverPacket(r.station, s.exchange.packets[0], signalDBm, 0)
	}
}

// deliverOverheard passes the packets of the station's data frame to a monitor, repeated ones included.
func (s *station) deliverOverheard(r *reception) {
	decoded := s.decodePackets(r)
	for position, p := range s.exchange.packets {
		if decoded&(1<<position) != 0 {
			p.isOverheard = p.isOverheard || r.station.id.IsDrone()
			s.deliverPacket(r.station, p, s.getSignalDBm(r), p.Peer)
		}
	}
}
