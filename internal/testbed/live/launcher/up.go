package launcher

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/live/process"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// A crowd offers the load of the building in hotspot.yaml, from the handhelds nearest to a point.
const (
	crowdJobsPerS      = 48
	crowdHandheldCount = 20
	crowdDuration      = 20 * time.Second
)

// Endpoint is the HTTP API of one handheld process.
type Endpoint struct {
	URL, Token     string
	Handhelds      []mesh.NodeID
	HasCommandPost bool
	TAKAddresses   []string // of the first of Handhelds
}

// Up runs this host's share of the scenario until ctx ends. The scenario's events apply, its load only
// if options.HasLoad, and no history is recorded. onReady runs on another goroutine once the swarm is ready;
// an error from it stops the swarm.
func Up(ctx context.Context, config Config, options process.Interactive, onReady func(context.Context, []Endpoint) error) error {
	l := &launcher{Config: config}
	options.Token, l.spec.Interactive = rand.Text(), &options
	return l.runSwarm(ctx, func() error {
		readyContext, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		// A host that rejoins has not waited for its processes.
		hasNoAddress := func(c *child) bool { return c.isRunning() && c.First.IsHandheld() && c.status.APIURL == "" }
		l.handleNotificationsUntil(scenario.WarmUpLimit, func() bool { return l.countChildren(hasNoAddress) == 0 })
		endpoints, readyErr := l.listEndpoints(), make(chan error, 1)
		go func() {
			err := onReady(readyContext, endpoints)
			if err != nil {
				cancel(err)
			}
			readyErr <- err
		}()
		_ = l.waitUntil(readyContext, func() bool { return false })
		if err := <-readyErr; ctx.Err() == nil {
			return err
		}
		return nil
	})
}

func (l *launcher) listEndpoints() (endpoints []Endpoint) {
	for _, child := range l.children {
		if child.status.APIURL != "" {
			commandPost := findNearestHandhelds(l.Scenario, l.trace, l.Scenario.CommandPost.At, 0)[0]
			endpoints = append(endpoints, Endpoint{child.status.APIURL, l.spec.Interactive.Token, child.GetNodes(), l.findChild(commandPost) == child, child.status.TAKAddresses})
			child.apiURL = child.status.APIURL
		}
	}
	return endpoints
}

// applyRequest applies a request of the console's testbed controls to this host's processes.
func (l *launcher) applyRequest(request process.Request) {
	switch {
	case request.CrowdAt != nil:
		crowd := findNearestHandhelds(l.Scenario, l.trace, scenario.Position{request.CrowdAt.X, request.CrowdAt.Y}, l.getTraceTime())
		crowd = crowd[:min(len(crowd), crowdHandheldCount)]
		l.printf("crowd: %d handhelds offer %d jobs/s for %v", len(crowd), crowdJobsPerS, crowdDuration)
		for _, child := range l.children {
			child.sendValue(process.Command{Surge: &process.Surge{Handhelds: crowd, PerS: crowdJobsPerS / float64(len(crowd)), Duration: crowdDuration}})
		}
	case request.Drone != 0:
		l.applyEvent(*request.Event, noEvent, []mesh.NodeID{request.Drone}, l.getTraceTime())
	default:
		request.Event.AtS = scenario.Seconds(l.getLoadTime().Seconds()) // It seeds a storm's choice of links.
		l.applyEvent(*request.Event, noEvent, nil, l.getTraceTime())
	}
}
