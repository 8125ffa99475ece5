package peer

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/vuhara/swarmnet/bench/tunnel"
	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	requestTimeout      = 2 * time.Second
	leaderCheckInterval = 2 * time.Second
)

// cluster is a NATS cluster with a server on every drone. Jobs and messages have one each, so that an
// image never blocks a message in a TCP connection.
//
// One stream would put all traffic through one drone's radio. Each drone therefore leads its own
// stream, whose other two replicas are on the drones that stay nearest to it.
type cluster struct {
	name                  string
	clientPort, routePort int
}

var (
	messageCluster = cluster{"messages", 4222, 6222}
	jobCluster     = cluster{"jobs", 4223, 6223}
)

const serverConfiguration = `server_name: %[1]s
listen: "%[2]s:%[3]d"
server_tags: [%[4]s]
max_payload: 8MB
write_deadline: "30s"
jetstream {
  store_dir: %[5]q
  sync_interval: always
}
cluster {
  name: %[6]s
  listen: "%[2]s:%[7]d"
  routes: [%[8]s]
  pool_size: 1
  compression: off
  no_advertise: true
}
`

func (c cluster) getStreamName(drone mesh.NodeID) string { return c.name + "_" + drone.String() }

// listReplicatedStreams returns the drones whose streams have a replica on this drone, including itself.
func (p *process) listReplicatedStreams() (leaders []mesh.NodeID) {
	for index, station := range p.stations {
		if slices.Contains(p.getNearestDrones(station, replicaCount), p.nodes[0]) {
			leaders = append(leaders, mesh.DroneID(index))
		}
	}
	return leaders
}

func (p *process) startServer(c cluster) error {
	var tags, routes []string
	for _, leader := range p.listReplicatedStreams() {
		tags = append(tags, c.getStreamName(leader))
	}
	for index := range p.stations {
		if drone := mesh.DroneID(index); drone != p.nodes[0] {
			routes = append(routes, fmt.Sprintf(`"nats://%s:%d"`, tunnel.GetAddress(drone), c.routePort))
		}
	}
	return p.startDaemon(c.name, fmt.Sprintf(serverConfiguration, p.nodes[0], tunnel.GetAddress(p.nodes[0]), c.clientPort,
		strings.Join(tags, ", "), filepath.Join(p.directory, dataDirectoryName, c.name), c.name, c.routePort, strings.Join(routes, ", ")), p.NATSServer, "-c")
}

func (p *process) connectToServer(c cluster, source, drone mesh.NodeID, options ...nats.Option) (*nats.Conn, error) {
	return nats.Connect(fmt.Sprintf("nats://%s:%d", tunnel.GetAddress(drone), c.clientPort), append([]nats.Option{
		nats.SetCustomDialer(p.newDialer(source)), nats.Timeout(2 * dialTimeout),
		nats.ErrorHandler(func(*nats.Conn, *nats.Subscription, error) {}),
	}, options...)...)
}

// createStream creates this drone's stream of c and keeps its leader here.
func (p *process) createStream(c cluster, config jetstream.StreamConfig) (client jetstream.JetStream, stream jetstream.Stream) {
	p.completeSetup("connection", func() error {
		connection, err := p.connectToServer(c, p.nodes[0], p.nodes[0], nats.MaxReconnects(-1))
		if err == nil {
			client, err = jetstream.New(connection, jetstream.WithDefaultTimeout(requestTimeout))
		}
		return err
	})
	config.Name, config.Storage, config.Replicas = c.getStreamName(p.nodes[0]), jetstream.FileStorage, replicaCount
	config.Placement = &jetstream.Placement{Tags: []string{config.Name}}
	p.completeSetup("stream", func() (err error) {
		stream, err = client.CreateStream(context.Background(), config)
		return err
	})
	go p.keepLeadership(client, "$JS.API.STREAM.LEADER.STEPDOWN."+config.Name, func() *jetstream.ClusterInfo {
		if current, err := client.Stream(context.Background(), config.Name); err == nil {
			return current.CachedInfo().Cluster
		}
		return nil
	})
	return client, stream
}

// keepLeadership asks the leader of a Raft group to hand over whenever it is another drone and this one is current.
func (p *process) keepLeadership(client jetstream.JetStream, stepDownSubject string, getGroup func() *jetstream.ClusterInfo) {
	name := p.nodes[0].String()
	for ; p.ctx.Err() == nil; time.Sleep(leaderCheckInterval) {
		if group := getGroup(); group != nil && slices.ContainsFunc(group.Replicas, func(r *jetstream.PeerInfo) bool { return r.Name == name && r.Current }) {
			if p.getLoadTime() > 0 {
				p.recorder.addCount("leader_handovers")
			}
			_, _ = client.Conn().Request(stepDownSubject, fmt.Appendf(nil, `{"placement": {"preferred": %q}}`, name), requestTimeout)
		}
	}
}
