package tak

import (
	"slices"
	"sync"
	"time"

	"github.com/vuhara/swarmnet/internal/service"
)

// deviceReport is the latest position event of one device.
type deviceReport struct {
	session   *session
	deviceID  string
	report    service.PositionReport
	expiresAt time.Time
}

// deviceReportList makes the handheld publish the latest report of the devices that are connected.
type deviceReportList struct {
	mutex   sync.Mutex
	reports []deviceReport // oldest first
}

// setReport replaces the report of the device of s, also if an earlier connection has sent that.
func (l *deviceReportList) setReport(s *session, report service.PositionReport, lifetime time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	added := deviceReport{s, s.getDeviceID(), report, time.Now().Add(lifetime)}
	l.reports = append(slices.DeleteFunc(l.reports, func(other deviceReport) bool { return other.deviceID == added.deviceID }), added)
	l.publishReport(s.handheld.Positions)
}

// removeSession is called when s ends.
func (l *deviceReportList) removeSession(s *session) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index := slices.IndexFunc(l.reports, func(other deviceReport) bool { return other.session == s }); index >= 0 {
		l.reports = slices.Delete(l.reports, index, index+1)
		l.publishReport(s.handheld.Positions)
	}
}

// publishReport prefers a current position, so that a device without a fix does not hide that of another. It needs the mutex.
func (l *deviceReportList) publishReport(positions *service.PositionTracker) {
	var selected service.PositionReport
	var lifetime time.Duration
	for _, candidate := range l.reports {
		if remaining := time.Until(candidate.expiresAt); candidate.report.Position != nil && remaining > 0 {
			selected, lifetime = candidate.report, remaining
		} else if selected.Position == nil {
			selected.DeviceCallsign = candidate.report.DeviceCallsign
		}
	}
	positions.SetDeviceReport(selected, lifetime)
}
