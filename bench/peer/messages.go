package peer

import (
	"context"
	"encoding/binary"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/model/workload"
)

const (
	messageRedeliveryTimeout = time.Second
	connectionOverlap        = 2 * time.Second
	publishRetryPause        = 250 * time.Millisecond
)

// startMessageServer stores the inboxes of the handhelds whose home is this drone.
func (p *process) startMessageServer() error {
	if len(p.scenario.Messages.Phases) == 0 {
		return nil
	}
	config := jetstream.StreamConfig{Subjects: []string{fmt.Sprintf("send.%s.*", p.nodes[0])}}
	if p.Delivery == DeliveryRepublish {
		config.RePublish = &jetstream.RePublish{Source: config.Subjects[0], Destination: "inbox.{{wildcard(1)}}"}
	}
	go func() {
		_, stream := p.createStream(messageCluster, config)
		for index := 0; p.Delivery == DeliveryConsumer && index < p.trace.HandheldCount; index++ {
			if id := mesh.HandheldID(index); p.getHomeDrone(id) == p.nodes[0] {
				// One replica in memory is the fastest consumer. The messages have three, on disk.
				go p.completeSetup("consumer", func() error {
					_, err := stream.CreateOrUpdatePushConsumer(context.Background(), jetstream.ConsumerConfig{
						Durable: id.String(), FilterSubject: p.getSendSubject(id), DeliverSubject: "inbox." + id.String(),
						AckPolicy: jetstream.AckExplicitPolicy, AckWait: messageRedeliveryTimeout, Replicas: 1, MemoryStorage: true,
					})
					return err
				})
			}
		}
	}()
	return p.startServer(messageCluster)
}

func (p *process) getSendSubject(recipient mesh.NodeID) string {
	return fmt.Sprintf("send.%s.%s", p.getHomeDrone(recipient), recipient)
}

// messageClient keeps a handheld connected to the server of the drone with the best signal.
type messageClient struct {
	*handheld
	client atomic.Pointer[jetstream.JetStream]
}

func (h *handheld) startMessageClient() *messageClient {
	m := &messageClient{handheld: h}
	if len(h.scenario.Messages.Phases) > 0 {
		go m.followDrone()
	}
	return m
}

// followDrone connects to a new drone before it leaves the previous one.
func (m *messageClient) followDrone() {
	var connection *nats.Conn
	for current := mesh.NodeID(0); m.ctx.Err() == nil; time.Sleep(warmInterval) {
		drone := m.radios.GetDrone(m.id)
		if drone == 0 || drone == current && connection.IsConnected() {
			continue
		}
		next, err := m.connectToServer(messageCluster, m.id, drone, nats.NoReconnect())
		if err != nil {
			continue
		}
		client, err := jetstream.New(next)
		m.failOnError(err)
		_, _ = next.Subscribe("inbox."+m.id.String(), m.receiveMessage) // fails only if next is closed, which the loop detects
		m.client.Store(&client)
		if connection != nil {
			time.AfterFunc(connectionOverlap, connection.Close)
		}
		connection, current = next, drone
	}
}

func (m *messageClient) receiveMessage(message *nats.Msg) {
	m.recorder.addCompletion(binary.BigEndian.Uint64(message.Data), m.getLoadTime())
	if m.Delivery == DeliveryConsumer {
		_ = message.Ack() // a lost acknowledgement causes a redelivery
	}
}

// sendMessage publishes until the stream acknowledges. The stream removes duplicates by message ID.
func (m *messageClient) sendMessage(operation workload.Operation) {
	body, subject := make([]byte, max(operation.SizeBytes, 8)), m.getSendSubject(operation.Recipient)
	binary.BigEndian.PutUint64(body, operation.Seed)
	time.Sleep(operation.At - m.getLoadTime())
	// The timeout doubles, so that retries do not feed a backlog.
	for timeout := m.PublishTimeout; m.ctx.Err() == nil; time.Sleep(publishRetryPause) {
		client := m.client.Load()
		if client == nil {
			continue
		}
		ctx, cancel := context.WithTimeout(m.ctx, timeout)
		_, err := (*client).Publish(ctx, subject, body, jetstream.WithMsgID(strconv.FormatUint(operation.Seed, 36)), jetstream.WithRetryAttempts(0))
		if ctx.Err() != nil {
			timeout *= 2
		}
		cancel()
		if err == nil {
			return
		}
		m.recorder.addCount("publish_retries")
	}
}
