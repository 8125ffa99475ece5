package peer

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vuhara/swarmnet/bench/tunnel"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/workload"
)

const (
	// preparationLead keeps the generation of an image out of its job's latency.
	preparationLead = 50 * time.Millisecond
	// jobRetryPause follows an attempt that failed before JobRetryTimeout.
	jobRetryPause = 50 * time.Millisecond
)

// jobConnection carries one job at a time from a handheld to a drone.
type jobConnection interface {
	// submitJob returns the result, or nil if the drone let the job expire. deadline is a load time.
	submitJob(ctx context.Context, image []byte, deadline time.Duration) ([]byte, error)
	Close() error
}

// handheld offers the load of one rescuer.
type handheld struct {
	*process
	id          mesh.NodeID
	radios      *tunnel.Handhelds
	connections *connectionPool[jobConnection]
}

func (p *process) startHandhelds() error {
	config := tunnel.HandheldsConfig{Radios: map[mesh.NodeID]radio.Radio{}, Now: p.getTraceTime, RoamingHysteresisDB: p.RoamingHysteresisDB, InitialWindow: p.InitialWindow}
	for _, id := range p.nodes {
		config.Radios[id] = p.getRadio(id)
	}
	radios, err := tunnel.NewHandhelds(config)
	if err != nil {
		return err
	}
	p.loop.BeforeTick(radios.Tick)
	plan := p.newPlan()
	for _, id := range p.nodes {
		h := &handheld{process: p, id: id, radios: radios}
		h.connections = newConnectionPool(p.MaxConnectionAge, h.dialJobServer)
		if p.Jobs == JobsJetStream {
			h.connections = newConnectionPool(p.MaxConnectionAge, h.dialWorkQueue)
		}
		go h.connections.keepWarm(p.ctx, func() []mesh.NodeID { return []mesh.NodeID{radios.GetDrone(id)} })
		go h.offerLoad(listOperations(plan, id))
	}
	return nil
}

func (p *process) newPlan() *workload.Plan {
	return workload.NewPlan(p.scenario, func(id mesh.NodeID, at time.Duration) geo.Point {
		return p.trace.GetPosition(id, p.scenario.GetMinWarmUp()+at)
	})
}

func listOperations(plan *workload.Plan, id mesh.NodeID) (operations []workload.Operation) {
	for schedule := plan.NewSchedule(id, 0); schedule.GetNextTime() != workload.Never; {
		operations = append(operations, schedule.Next())
	}
	return operations
}

// newDialer returns a dialer whose connections use the radio of source and send at most MaxPacingMbit.
func (p *process) newDialer(source mesh.NodeID) *net.Dialer {
	limitPacing := func(_, _ string, socket syscall.RawConn) (err error) {
		controlErr := socket.Control(func(descriptor uintptr) {
			err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, int(p.MaxPacingMbit*1e6/8))
		})
		return errors.Join(controlErr, err)
	}
	return &net.Dialer{LocalAddr: &net.TCPAddr{IP: tunnel.GetAddress(source).AsSlice()}, Timeout: dialTimeout, Control: limitPacing}
}

func (h *handheld) offerLoad(operations []workload.Operation) {
	messages := h.startMessageClient()
	for _, operation := range operations {
		time.Sleep(operation.At - preparationLead - h.getLoadTime())
		h.recorder.addOffer(operation)
		if operation.IsJob {
			go h.offerJob(operation)
		} else {
			go messages.sendMessage(operation)
		}
	}
}

// offerJob submits a job to the drone with the best signal. It starts another attempt when one fails or
// JobRetryTimeout passes, and takes the first result.
func (h *handheld) offerJob(operation workload.Operation) {
	inputs := workload.NewSyntheticInputs(h.scenario.Jobs)
	image, deadline := inputs.Generate(operation.Seed, operation.SizeBytes), operation.At+h.scenario.Jobs.DeadlineS.Duration()
	ctx, cancel := context.WithDeadline(h.ctx, h.LoadStart.Add(deadline))
	defer cancel()
	results := make(chan []byte)
	for timer := time.NewTimer(operation.At - h.getLoadTime()); ; {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
			timer.Reset(h.JobRetryTimeout)
			h.recorder.addCount("job_attempts")
			go func() {
				if output, err := h.attemptJob(ctx, image, deadline); err != nil {
					timer.Reset(jobRetryPause)
				} else if output != nil {
					select {
					case results <- output:
					case <-ctx.Done():
					}
				}
			}()
		case output := <-results:
			if inputs.Check(operation.Seed, len(image), output) != nil {
				h.recorder.addCount("wrong_results")
			} else {
				h.recorder.addCompletion(operation.Seed, h.getLoadTime())
			}
			return
		}
	}
}

func (h *handheld) attemptJob(ctx context.Context, image []byte, deadline time.Duration) ([]byte, error) {
	drone := h.radios.GetDrone(h.id)
	connection, err := h.connections.acquireConnection(ctx, drone)
	if err != nil {
		return nil, err
	}
	output, err := connection.submitJob(ctx, image, deadline)
	h.connections.releaseConnection(drone, connection, err)
	return output, err
}
