package peer

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	workerConsumer = "workers"
	resultHeader   = "Result-To"
	deadlineHeader = "Deadline"
	// overflowThreshold is the number of waiting jobs from which a replica's drone helps the leader's.
	overflowThreshold = 2
	// prefetchCount lets the next job arrive while one runs.
	prefetchCount = 2
)

// startWorkQueue creates this drone's work queue, and pulls from it and from the queues that it replicates.
func (p *process) startWorkQueue(w *worker) error {
	self := p.nodes[0]
	go func() {
		client, stream := p.createStream(jobCluster, jetstream.StreamConfig{Subjects: []string{"jobs." + self.String()}, Retention: jetstream.WorkQueuePolicy})
		p.completeSetup("consumer", func() error {
			_, err := stream.CreateOrUpdateConsumer(context.Background(), jetstream.ConsumerConfig{
				Durable: workerConsumer, AckPolicy: jetstream.AckExplicitPolicy, AckWait: p.scenario.Jobs.DeadlineS.Duration(), MemoryStorage: true,
				PriorityPolicy: jetstream.PriorityPolicyOverflow, PriorityGroups: []string{workerConsumer},
			})
			return err
		})
		go p.keepLeadership(client, fmt.Sprintf("$JS.API.CONSUMER.LEADER.STEPDOWN.%s.%s", jobCluster.getStreamName(self), workerConsumer), func() *jetstream.ClusterInfo {
			if consumer, err := stream.Consumer(context.Background(), workerConsumer); err == nil {
				return consumer.CachedInfo().Cluster
			}
			return nil
		})
		for range prefetchCount {
			go w.pullJobs(client, self)
		}
		for _, leader := range p.listReplicatedStreams() {
			if p.ShareJobs && leader != self {
				go w.pullJobs(client, leader)
			}
		}
	}()
	return p.startServer(jobCluster)
}

func (w *worker) pullJobs(client jetstream.JetStream, leader mesh.NodeID) {
	p := w.process
	var consumer jetstream.Consumer
	p.completeSetup("worker", func() (err error) {
		consumer, err = client.Consumer(context.Background(), jobCluster.getStreamName(leader), workerConsumer)
		return err
	})
	options := []jetstream.FetchOpt{jetstream.FetchPriorityGroup(workerConsumer), jetstream.FetchMaxWait(time.Second)}
	if leader != p.nodes[0] {
		options = append(options, jetstream.FetchMinPending(overflowThreshold))
	}
	for p.ctx.Err() == nil {
		if leader != p.nodes[0] && w.backlog.Load() > 0 {
			time.Sleep(jobRetryPause)
			continue
		}
		message, err := consumer.Next(options...)
		if err != nil {
			time.Sleep(time.Millisecond)
			continue
		}
		deadline, err := strconv.ParseInt(message.Headers().Get(deadlineHeader), 10, 64)
		p.failOnError(err)
		result := &nats.Msg{Subject: message.Headers().Get(resultHeader), Header: nats.Header{resultHeader: {"-"}}, Data: w.runJob(message.Data(), time.Duration(deadline))}
		if client.Conn().PublishMsg(result) == nil {
			_ = message.Ack() // a lost acknowledgement causes a redelivery
		}
	}
}

// queueConnection submits to the work queue of the drone that it is connected to.
type queueConnection struct {
	connection *nats.Conn
	subject    string
	replies    *nats.Subscription // the stream's acknowledgement and the worker's result
}

func (h *handheld) dialWorkQueue(_ context.Context, drone mesh.NodeID) (_ jobConnection, err error) {
	c := &queueConnection{subject: "jobs." + drone.String()}
	c.connection, err = h.connectToServer(jobCluster, h.id, drone, nats.NoReconnect())
	if err != nil {
		return nil, err
	}
	c.replies, err = c.connection.SubscribeSync(nats.NewInbox() + ".*")
	return c, err
}

func (c *queueConnection) Close() error {
	c.connection.Close()
	return nil
}

func (c *queueConnection) submitJob(ctx context.Context, image []byte, deadline time.Duration) ([]byte, error) {
	deadlineText := strconv.FormatInt(int64(deadline), 10)
	inbox := c.replies.Subject[:len(c.replies.Subject)-1] + deadlineText // distinct per job
	err := c.connection.PublishMsg(&nats.Msg{Subject: c.subject, Reply: inbox, Data: image, Header: nats.Header{resultHeader: {inbox}, deadlineHeader: {deadlineText}}})
	for err == nil {
		var reply *nats.Msg
		reply, err = c.replies.NextMsgWithContext(ctx)
		switch {
		case err != nil || reply.Subject != inbox:
		case reply.Header.Get(resultHeader) != "" && len(reply.Data) == 0:
			return nil, nil
		case reply.Header.Get(resultHeader) != "":
			return reply.Data, nil
		case bytes.Contains(reply.Data, []byte(`"error"`)):
			err = fmt.Errorf("publish to %s: %s", c.subject, reply.Data)
		}
	}
	return nil, err
}
