package tak

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/mission/sector"
)

const (
	// taskUIDPrefix and a task's ID form the UID of its marker or sector on the assignee's device.
	taskUIDPrefix = "task-"
	// The colors are TAK's signed ARGB values: magenta for a task and cyan for another sector, each with a faint fill.
	taskColor, taskFill, sectorColor, sectorFill = "-65281", "553582847", "-16711681", "536936447"
)

// links holds the link elements of a detail: at most one to another object, and the corners of a shape.
type links struct {
	value   link
	corners []string // "LATITUDE,LONGITUDE", with an optional height
}

// UnmarshalXML is called for each link element.
func (l *links) UnmarshalXML(decoder *xml.Decoder, start xml.StartElement) error {
	for _, attribute := range start.Attr {
		if attribute.Name.Local == "point" {
			l.corners = append(l.corners, attribute.Value)
			return decoder.Skip()
		}
	}
	return decoder.DecodeElement(&l.value, &start)
}

func (l links) MarshalXML(encoder *xml.Encoder, start xml.StartElement) error {
	for _, corner := range l.corners {
		if err := encoder.EncodeElement(struct{}{}, xml.StartElement{Name: start.Name, Attr: []xml.Attr{{Name: xml.Name{Local: "point"}, Value: corner}}}); err != nil {
			return err
		}
	}
	return optional[link]{l.value}.MarshalXML(encoder, start)
}

// setting is an element that has only the attribute value.
type setting struct {
	Value string `xml:"value,attr"`
}

// setOutline makes marker the sector that a received polygon or rectangle encloses.
func setOutline(marker *client.Marker, received *event) error {
	var outline client.Outline
	for _, corner := range received.Detail.Link.corners {
		numbers := append(strings.Split(corner, ","), "")
		latitude, latitudeErr := strconv.ParseFloat(strings.TrimSpace(numbers[0]), 64)
		longitude, longitudeErr := strconv.ParseFloat(strings.TrimSpace(numbers[1]), 64)
		if latitudeErr != nil || longitudeErr != nil {
			return fmt.Errorf("shape %q has the point %.40q, expected LATITUDE,LONGITUDE", marker.Name, corner)
		}
		outline = append(outline, [2]float64{longitude, latitude})
	}
	built, _, err := sector.New(marker.Name, outline)
	if err != nil {
		return fmt.Errorf("shape %q: %w", marker.Name, err)
	}
	marker.Outline, marker.Position = built.Outline, built.Position
	return nil
}

// isArea reports whether the event is a rectangle, or a drawing that ends where it begins.
func (e *event) isArea() bool {
	corners := e.Detail.Link.corners
	getCoordinate := func(corner string) []string { return append(strings.Split(corner, ","), "")[:2] }
	return e.Type == typeRectangle || e.Type == typePolygon && len(corners) > 3 && reflect.DeepEqual(getCoordinate(corners[0]), getCoordinate(corners[len(corners)-1]))
}

// setShapeDetail turns the detail of a marker into that of a closed polygon.
func setShapeDetail(details *detail, marker *client.Marker) {
	details.Link, details.Color, details.Icon = links{}, optional[color]{}, optional[icon]{}
	for index := range len(marker.Outline) + 1 {
		corner := marker.Outline[index%len(marker.Outline)]
		details.Link.corners = append(details.Link.corners, fmt.Sprintf("%.7f,%.7f", corner[1], corner[0]))
	}
	details.StrokeColor.value.Value, details.FillColor.value.Value = sectorColor, sectorFill
	if marker.Color == taskColor {
		details.StrokeColor.value.Value, details.FillColor.value.Value = taskColor, taskFill
	}
	details.StrokeWeight.value.Value, details.HasLabels.value.Value = "3.0", "true"
}

func convertTask(task *fold.Task) client.Marker {
	if !task.IsOpen() {
		return client.Marker{UID: taskUIDPrefix + task.ID, Deleted: true, Outline: task.Marker.Outline}
	}
	return client.Marker{
		UID: taskUIDPrefix + task.ID, Name: "Task: " + task.Title, Position: task.Marker.Position, Outline: task.Marker.Outline,
		Remarks: strings.TrimSpace(task.Text + "\n" + task.Marker.Remarks), Color: taskColor, Icon: "COT_MAPPING_SPOTMAP/" + typeSpotMarker + "/" + taskColor,
	}
}

// sendTasks shows the markers and sectors that are assigned to the device's rescuer. A new connection also gets the deletions of the ended ones.
func (m *mapState) sendTasks(ctx context.Context) error {
	tasks, err := m.session.incidents.ListTasks(ctx, new(m.session.handheld.GetContact()))
	current := map[string]client.Marker{}
	for _, task := range tasks {
		if task.Marker != nil {
			current[taskUIDPrefix+task.ID] = convertTask(task)
		}
	}
	for uid, previous := range m.tasks {
		if _, isListed := current[uid]; !isListed { // the rescuer has left the team
			current[uid] = client.Marker{UID: uid, Deleted: true, Outline: previous.Outline}
		}
	}
	for uid, marker := range current {
		if outgoing := newMarker(roster.Contact{}, &marker, time.Now()); outgoing != nil && !reflect.DeepEqual(marker, m.tasks[uid]) {
			err = errors.Join(err, m.session.writeEvent(outgoing))
		}
	}
	m.tasks = current
	return err
}
