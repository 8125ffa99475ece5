package tak

import (
	"encoding/xml"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
)

// The event types that the gateway reads or writes.
const (
	typeRescuer         = "a-f-G-U-C"
	typeSpotMarker      = "b-m-p-s-m"
	typePolygon         = "u-d-f" // or an open line
	typeRectangle       = "u-d-r"
	typeChat            = "b-t-f"
	typeChatDelivered   = "b-t-f-d"
	typeEmergency       = "b-a-o-tbl"
	typeEmergencyCancel = "b-a-o-can"
	typeGeofenceAlert   = "b-a-g"
	typeCasevac         = client.CoTTypeCasevac
	typeDelete          = "t-x-d-d"
	typePing            = "t-x-c-t"
	typePong            = "t-x-c-t-r"
)

const (
	// MaxEventBytes limits one event. It is the size of ATAK's receive buffer, which discards a larger one.
	MaxEventBytes = 64 << 10
	// unknownMeasure is the value of an unknown height or error radius.
	unknownMeasure = "9999999.0"
	timeLayout     = "2006-01-02T15:04:05.000Z"
)

var errEventTooLarge = fmt.Errorf("event is larger than the limit of %d bytes", MaxEventBytes)

// event is the subset of a Cursor-on-Target event that the gateway understands.
type event struct {
	XMLName xml.Name `xml:"event"`
	Version string   `xml:"version,attr"`
	UID     string   `xml:"uid,attr"`
	Type    string   `xml:"type,attr"`
	How     string   `xml:"how,attr"`
	Time    string   `xml:"time,attr"`
	Start   string   `xml:"start,attr"`
	Stale   string   `xml:"stale,attr"`
	Point   point    `xml:"point"`
	Detail  detail   `xml:"detail"`
}

// point holds text, because xs:decimal has no exponent and encoding/xml would write one.
type point struct {
	Latitude      string `xml:"lat,attr"`
	Longitude     string `xml:"lon,attr"`
	Height        string `xml:"hae,attr"`
	CircularError string `xml:"ce,attr"`
	LinearError   string `xml:"le,attr"`
}

// detail leaves out each element that has its zero value.
type detail struct {
	Contact      optional[contact]   `xml:"contact"`
	Group        optional[group]     `xml:"__group"`
	Version      optional[version]   `xml:"takv"`
	Chat         *chat               `xml:"__chat"`
	ChatReceipt  *chat               `xml:"__chatreceipt"`
	Emergency    optional[emergency] `xml:"emergency"`
	Link         links               `xml:"link"`
	Remarks      optional[remarks]   `xml:"remarks"`
	Color        optional[color]     `xml:"color"`
	Icon         optional[icon]      `xml:"usericon"`
	StrokeColor  optional[setting]   `xml:"strokeColor"`
	StrokeWeight optional[setting]   `xml:"strokeWeight"`
	FillColor    optional[setting]   `xml:"fillColor"`
	HasLabels    optional[setting]   `xml:"labels_on"`
	Medevac      *medevac            `xml:"_medevac_"`
	Archive      *struct{}           `xml:"archive"`
	ForceDelete  *struct{}           `xml:"__forcedelete"`
	// Marti lists the recipients of an event that is not a broadcast.
	Marti *struct {
		Destinations []destination `xml:"dest"`
	} `xml:"marti"`
}

// optional is an element that reads as its zero value when absent, and is not written when zero.
type optional[T comparable] struct{ value T }

func (o *optional[T]) UnmarshalXML(decoder *xml.Decoder, start xml.StartElement) error {
	return decoder.DecodeElement(&o.value, &start)
}

func (o optional[T]) MarshalXML(encoder *xml.Encoder, start xml.StartElement) error {
	if o == (optional[T]{}) {
		return nil
	}
	return encoder.EncodeElement(o.value, start)
}

type contact struct {
	Callsign string `xml:"callsign,attr"`
	Endpoint string `xml:"endpoint,attr,omitempty"`
}

type group struct {
	Name string `xml:"name,attr"`
	Role string `xml:"role,attr"`
}

type version struct {
	Platform string `xml:"platform,attr"`
}

type chat struct {
	ID             string `xml:"id,attr"`
	Room           string `xml:"chatroom,attr"`
	Parent         string `xml:"parent,attr"`
	IsGroupOwner   string `xml:"groupOwner,attr"`
	MessageID      string `xml:"messageId,attr"`
	SenderCallsign string `xml:"senderCallsign,attr"`
	Group          struct {
		// Attributes holds id, the sender as uid0, and the recipients as uid1, uid2 and so on.
		Attributes []xml.Attr `xml:",any,attr"`
	} `xml:"chatgrp"`
}

type emergency struct {
	Type     string `xml:"type,attr,omitempty"`
	Cancel   string `xml:"cancel,attr,omitempty"`
	Callsign string `xml:",chardata"`
}

type link struct {
	UID            string `xml:"uid,attr"`
	Type           string `xml:"type,attr"`
	Relation       string `xml:"relation,attr"`
	ParentCallsign string `xml:"parent_callsign,attr,omitempty"`
}

type remarks struct {
	Source   string `xml:"source,attr,omitempty"`
	SourceID string `xml:"sourceID,attr,omitempty"`
	To       string `xml:"to,attr,omitempty"`
	Time     string `xml:"time,attr,omitempty"`
	Text     string `xml:",chardata"`
}

type color struct {
	ARGB string `xml:"argb,attr"`
}

type icon struct {
	Path string `xml:"iconsetpath,attr"`
}

type destination struct {
	Callsign string `xml:"callsign,attr"`
	UID      string `xml:"uid,attr"`
}

func formatTime(instant time.Time) string { return instant.UTC().Format(timeLayout) }

// newEvent returns an event that is valid for lifetime from start. TAK writes an unknown position as (0, 0).
func newEvent(uid, eventType string, position *client.Position, start time.Time, lifetime time.Duration) *event {
	if position == nil || position.Validate() != nil {
		position = &client.Position{}
	}
	return &event{
		Version: "2.0", UID: uid, Type: eventType, How: "h-g-i-g-o",
		Time: formatTime(start), Start: formatTime(start), Stale: formatTime(start.Add(lifetime)),
		Point: point{
			Latitude: strconv.FormatFloat(position.Latitude, 'f', 7, 64), Longitude: strconv.FormatFloat(position.Longitude, 'f', 7, 64),
			Height: unknownMeasure, CircularError: unknownMeasure, LinearError: unknownMeasure,
		},
	}
}

// getPosition returns nil for an unknown or invalid position.
func (e *event) getPosition() *client.Position {
	latitude, latitudeErr := strconv.ParseFloat(e.Point.Latitude, 64)
	longitude, longitudeErr := strconv.ParseFloat(e.Point.Longitude, 64)
	position := client.Position{Latitude: latitude, Longitude: longitude}
	if errors.Join(latitudeErr, longitudeErr, position.Validate()) != nil || position == (client.Position{}) {
		return nil
	}
	return &position
}

// encodeEvent returns an XML document with nothing after </event>, where TAK's stream framing starts the next one.
// It shortens the remarks until the document fits MaxEventBytes, which escapes can make it exceed.
func encodeEvent(outgoing event) ([]byte, error) {
	text := outgoing.Detail.Remarks.value.Text
	for {
		encoded, err := xml.Marshal(outgoing)
		if err != nil || len(xml.Header)+len(encoded) <= MaxEventBytes {
			return append([]byte(xml.Header), encoded...), err
		}
		if text == "" {
			return nil, errEventTooLarge
		}
		text = strings.ToValidUTF8(text[:len(text)*3/4], "")
		outgoing.Detail.Remarks.value.Text = text + " [truncated; the rescuer page has the whole text]"
	}
}
