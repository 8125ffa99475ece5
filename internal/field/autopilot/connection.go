package autopilot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/bluenviron/gomavlib/v3"
	"github.com/bluenviron/gomavlib/v3/pkg/dialect"
	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/bluenviron/gomavlib/v3/pkg/frame"
	"github.com/bluenviron/gomavlib/v3/pkg/message"
)

const (
	// pollInterval is the longest time between two checks for messages that are due.
	pollInterval = 250 * time.Millisecond
	// unassignedSystemID stands for the vehicle's until that is known. Ground stations use 255, and vehicles count from 1.
	unassignedSystemID = 252
)

// usedMessages is the subset of the common dialect that is decoded.
var usedMessages = &dialect.Dialect{Version: common.Dialect.Version, Messages: []message.Message{
	&common.MessageHeartbeat{}, &common.MessageSysStatus{}, &common.MessageGpsRawInt{}, &common.MessageGps2Raw{}, &common.MessageGlobalPositionInt{},
	&common.MessageMissionCurrent{}, &common.MessageMissionCount{}, &common.MessageMissionItem{}, &common.MessageMissionItemInt{},
	&common.MessageMissionRequestList{}, &common.MessageMissionRequestInt{}, &common.MessageMissionAck{}, &common.MessageCommandLong{},
	&common.MessageAttitude{}, &common.MessageGimbalDeviceAttitudeStatus{}, &common.MessageCameraFovStatus{}, &common.MessageTimesync{},
}}

// ParseEndpoint parses serial:DEVICE:BAUD, udpin:HOST:PORT, udpout:HOST:PORT or tcp:HOST:PORT.
func ParseEndpoint(text string) (gomavlib.EndpointConf, error) {
	scheme, address, _ := strings.Cut(text, ":")
	separator := strings.LastIndex(address, ":")
	if number, err := strconv.Atoi(address[separator+1:]); err == nil && separator > 0 && number > 0 {
		_, _, err := net.SplitHostPort(address)
		switch scheme := strings.ToLower(scheme); {
		case scheme == "serial":
			return gomavlib.EndpointSerial{Device: address[:separator], Baud: number}, nil
		case err != nil:
		case scheme == "udpin":
			return gomavlib.EndpointUDPServer{Address: address}, nil
		case scheme == "udpout":
			return gomavlib.EndpointUDPClient{Address: address}, nil
		case scheme == "tcp":
			return gomavlib.EndpointTCPClient{Address: address}, nil
		}
	}
	return nil, fmt.Errorf("invalid MAVLink endpoint %q: expected serial:DEVICE:BAUD, udpin:HOST:PORT, udpout:HOST:PORT or tcp:HOST:PORT", text)
}

var errOldTimestamp = errors.New("the signature's timestamp is not later than the previous one")

// Connection feeds a Vehicle from an endpoint, and sends its messages.
type Connection struct {
	Endpoint gomavlib.EndpointConf
	// SigningKeys, if not empty, makes the connection discard frames that none of them signed, and sign its own
	// with the one that the autopilot uses.
	SigningKeys []*frame.V2Key
	Vehicle     *Vehicle
	// Call runs a function on the event loop and waits for it.
	Call func(context.Context, func()) error

	node           *gomavlib.Node
	codec          dialect.ReadWriter
	signer         signer
	sequenceNumber byte
	openCount      int               // of channels
	channel        *gomavlib.Channel // on which the vehicle's autopilot was last heard
	latestChannel  *gomavlib.Channel // that was opened
	parseError     error             // the latest one since the last valid frame
}

// Run serves the endpoint until ctx ends, and reconnects by itself.
func (c *Connection) Run(ctx context.Context) error {
	// The system ID is known only later, so writeMessage builds each frame and OutSystemID is unused.
	// The node has no dialect, because only an undecoded frame can be verified.
	c.node = &gomavlib.Node{Endpoints: []gomavlib.EndpointConf{convertToByteStream(c.Endpoint)}, OutVersion: gomavlib.V2, OutSystemID: 1, HeartbeatDisable: true}
	c.codec.Dialect = usedMessages
	if err := errors.Join(c.codec.Initialize(), c.node.Initialize()); err != nil {
		return fmt.Errorf("connect to the autopilot: %w", err)
	}
	defer c.node.Close()
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for {
		var update func()
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			problem := c.describeProblem()
			update = func() { c.Vehicle.connectionProblem = problem }
		case event := <-c.node.Events():
			update = c.handleEvent(event)
		}
		if update == nil {
			continue
		}
		var due []message.Message
		var systemID, componentID byte
		if c.Call(ctx, func() {
			update()
			due, systemID, componentID = c.Vehicle.TakeMessages(), c.Vehicle.systemID, c.Vehicle.config.ComponentID
			if _, isUDPClient := c.Endpoint.(gomavlib.EndpointUDPClient); isUDPClient && !c.Vehicle.IsConnected() {
				// The server sends only to an address from which it has received.
				due, systemID, c.channel = c.Vehicle.takeHeartbeat(), cmp.Or(c.Vehicle.config.SystemID, unassignedSystemID), c.latestChannel
			}
		}) != nil {
			return nil // the loop has stopped
		}
		for _, sent := range due {
			if err := c.writeMessage(systemID, componentID, sent); err != nil {
				return fmt.Errorf("write to the autopilot: %w", err)
			}
		}
	}
}

// handleEvent returns the function that applies event to the vehicle, or nil.
func (c *Connection) handleEvent(event gomavlib.Event) (update func()) {
	switch event := event.(type) {
	case *gomavlib.EventChannelOpen:
		c.openCount, c.latestChannel = c.openCount+1, event.Channel
	case *gomavlib.EventChannelClose:
		c.openCount--
	case *gomavlib.EventParseError:
		c.parseError = event.Error
	case *gomavlib.EventFrame:
		return c.handleFrame(event)
	}
	return nil
}

// handleFrame verifies and decodes a frame, and returns the function that applies it to the vehicle, or nil.
func (c *Connection) handleFrame(event *gomavlib.EventFrame) (update func()) {
	codec := c.codec.GetMessage(event.Message().GetID())
	if codec == nil {
		return nil
	}
	if event.Frame.GenerateChecksum(codec.CRCExtra()) != event.Frame.GetChecksum() {
		c.parseError = errors.New("wrong checksum")
		return nil
	}
	signed, isV2 := event.Frame.(*frame.V2Frame)
	var key *frame.V2Key
	if len(c.SigningKeys) > 0 {
		key, c.parseError = findSigningKey(event.Frame, c.SigningKeys)
		if c.parseError == nil && !c.signer.acceptTimestamp(signed) {
			c.parseError = errOldTimestamp
		}
		if c.parseError != nil {
			return nil
		}
	}
	var decoded message.Message
	decoded, c.parseError = codec.Read(event.Message().(*message.MessageRaw), isV2)
	if c.parseError != nil {
		return nil
	}
	return func() {
		if c.Vehicle.HandleMessage(event.SystemID(), event.ComponentID(), decoded) {
			c.channel, c.signer.key = event.Channel, key
		}
	}
}

func (c *Connection) describeProblem() string {
	serial, isSerial := c.Endpoint.(gomavlib.EndpointSerial)
	if _, err := os.Stat(serial.Device); isSerial && err != nil {
		return err.Error()
	}
	switch {
	case errors.Is(c.parseError, errOldTimestamp):
		return fmt.Sprintf("frames are rejected (%v); if the autopilot has rebooted with an earlier time, restart this service", c.parseError)
	case c.parseError != nil:
		return fmt.Sprintf("frames are rejected (%v); check the baud rate and autopilot.signing_key_file", c.parseError)
	case c.openCount > 0:
		return "the endpoint is open, but no autopilot sends on it"
	case !isSerial:
		return "autopilot.endpoint has no peer"
	}
	return serial.Device + " cannot be opened as a serial port; check its permissions and other users"
}

func (c *Connection) writeMessage(systemID, componentID byte, sent message.Message) error {
	codec := c.codec.GetMessage(sent.GetID())
	built := &frame.V2Frame{SequenceNumber: c.sequenceNumber, SystemID: systemID, ComponentID: componentID, Message: codec.Write(sent, true)}
	c.sequenceNumber++
	if c.signer.key != nil {
		built.IncompatibilityFlag, built.SignatureTimestamp = frame.V2FlagSigned, c.signer.takeTimestamp()
	}
	built.Checksum = built.GenerateChecksum(codec.CRCExtra())
	if c.signer.key != nil {
		built.Signature = built.GenerateSignature(c.signer.key)
	}
	return c.node.WriteFrameTo(c.channel, built)
}
