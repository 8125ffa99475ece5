// Package planner turns an area, a fleet and an expected load into stations, channels, flights and a verdict.
package planner

import (
	"fmt"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/planner/area"
	"github.com/vuhara/swarmnet/internal/planner/capacity"
)

// mission holds what does not depend on the number of drones.
type mission struct {
	request        *Request
	area           *area.Area
	commandPost    geo.Point
	launchSites    []geo.Point
	crowds, groups []group // the crowds are the first groups
	users          []capacity.User
	load           capacity.Load
	channelSets    []channelSet
}

// Plan is everything that the planner writes.
type Plan struct {
	*deployment
	rotations      []rotation
	aircraftCounts []int // by launch site
	// usages holds each drone's share of its limit, and sites the positions at which another drone would help most.
	usages []float64
	sites  []site
	// sufficientCount is the fewest drones with which the load fits, if it does not with those of the plan. It is 0 if there is no such number.
	sufficientCount int
}

// Create returns the plan for r. A load that does not fit is no error.
func Create(r *Request) (*Plan, error) {
	m, err := newMission(r)
	if err != nil {
		return nil, err
	}
	p := &Plan{}
	if r.Fleet.DronesInAir == 0 {
		p.deployment = m.findSmallestFleet()
	} else if p.deployment = m.deployDrones(r.Fleet.DronesInAir); p.deployment != nil && !p.isSufficient() {
		if smallest := m.findSmallestFleet(); smallest.isSufficient() {
			p.sufficientCount = len(smallest.network.Stations)
		}
	}
	if p.deployment == nil {
		return nil, r.locations.NewError("fleet.drones_in_air", "the stations would be too close in this area, expected at least %d m between two", minSeparationM)
	}
	for _, station := range p.network.Stations {
		p.rotations = append(p.rotations, r.Fleet.planRotation(m.launchSites, station))
	}
	p.aircraftCounts = countAircraft(p.rotations, len(m.launchSites))
	p.usages, p.sites = p.findNeeds()
	return p, nil
}

func newMission(r *Request) (m *mission, err error) {
	m = &mission{request: r}
	if m.channelSets, err = r.listChannelSets(); err != nil {
		return nil, err
	}
	if m.area, err = r.readArea(); err != nil {
		return nil, err
	}
	m.commandPost = placeStations(m.area, listGroundSamples(m.area, nil, 0), 1)[0]
	if r.CommandPost != nil {
		if m.commandPost, err = r.locatePoint(m.area, "command_post", *r.CommandPost, maxOutsideM); err != nil {
			return nil, err
		}
	}
	for index, site := range r.LaunchSites {
		point, err := r.locatePoint(m.area, fmt.Sprintf("launch_sites[%d]", index), site, 10*maxOutsideM)
		if err != nil {
			return nil, err
		}
		m.launchSites = append(m.launchSites, point)
	}
	if len(m.launchSites) == 0 {
		m.launchSites = []geo.Point{m.commandPost}
	}
	teamedCount := r.Load.Rescuers
	for index, crowd := range r.Crowds {
		center, err := r.locatePoint(m.area, fmt.Sprintf("crowds[%d].at", index), crowd.At, maxOutsideM)
		if err != nil {
			return nil, err
		}
		m.crowds, teamedCount = append(m.crowds, group{kindCrowd, center, crowd.RadiusM, crowd.Rescuers, crowd.LoadFactor, crowd.LoadFactor}), teamedCount-crowd.Rescuers
	}
	m.groups = append(m.crowds[:len(m.crowds):len(m.crowds)], createTeams(m.area, m.commandPost, teamedCount)...)
	m.users = listUsers(m.area, m.groups)
	m.load = capacity.Load{JobsPerS: r.Load.JobsPerS, MessagesPerS: r.Load.MessagesPerS, UploadBytes: 1000 * r.Load.UploadKB, WorkS: r.Load.WorkMS / 1000 / float64(r.Fleet.Cores)}
	return m, nil
}
