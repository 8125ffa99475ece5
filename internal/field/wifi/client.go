package wifi

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

const redialInterval = 500 * time.Millisecond

// Client is the node's side of the radios. Its methods are safe for concurrent use, and only Run blocks.
type Client struct {
	// Devices holds the configured radios by role, and nil for the others.
	Devices [radio.RoleCount]*Device

	socketPath string
	changes    chan struct{}

	mutex         sync.Mutex
	settings      request
	statuses      [radio.RoleCount]status
	connectionErr error
}

// Device implements radio.Device.
type Device struct {
	Interface string
	// ReadSurvey returns the driver's latest survey, or the zero value if it gives none.
	ReadSurvey func() mesh.Channel

	client    *Client
	role      radio.Role
	channels  []radio.ChannelInfo
	startTime time.Time
}

// NewClient checks the channels of config against the country's rules, for which it waits briefly.
func NewClient(ctx context.Context, config *Config) (*Client, error) {
	plan, err := readChannelPlan(ctx, config)
	if err != nil {
		return nil, err
	}
	return newClient(config, plan), nil
}

func newClient(config *Config, plan channelPlan) *Client {
	c := &Client{socketPath: config.Socket, changes: make(chan struct{}, 1)}
	for role, r := range config.ListRadios() {
		if r != nil {
			c.Devices[role] = &Device{Interface: r.Interface, client: c, role: radio.Role(role), channels: plan[role], startTime: time.Now()}
		}
	}
	return c
}

// Run keeps a connection to the server until ctx ends. It passes each overheard datagram to overhear.
func (c *Client) Run(ctx context.Context, overhear func(*Datagram)) {
	for {
		c.setConnectionError(fmt.Errorf(`"swarmnet radios" does not answer, so the radios keep their settings: %w`, c.runConnection(ctx, overhear)))
		select {
		case <-ctx.Done():
			return
		case <-time.After(redialInterval):
		}
	}
}

func (c *Client) runConnection(ctx context.Context, overhear func(*Datagram)) error {
	connection, err := new(net.Dialer).DialContext(ctx, "unix", c.socketPath)
	if err != nil {
		return err
	}
	c.setConnectionError(nil)
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { _ = connection.Close() }) // it only ends the reads and writes below
	group.Go(func() error {
		for encoder := gob.NewEncoder(connection); ; {
			if err := encoder.Encode(c.getSettings()); err != nil {
				return err
			}
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-c.changes:
			}
		}
	})
	group.Go(func() error {
		for decoder := gob.NewDecoder(connection); ; {
			var received report
			if err := decoder.Decode(&received); err != nil {
				return err
			}
			if received.Overheard != nil {
				overhear(received.Overheard)
			} else {
				c.recordStatus(received.Role, received.Status)
			}
		}
	})
	return group.Wait()
}

func (c *Client) getSettings() request {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.settings
}

func (c *Client) setConnectionError(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.connectionErr = err
}

func (c *Client) recordStatus(role radio.Role, received status) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	received.HasNewRadar = received.HasNewRadar || c.statuses[role].HasNewRadar
	c.statuses[role] = received
}

// GetCondition returns what the radios run without, and an error if one is not on its channel.
func (c *Client) GetCondition() (limitations []string, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.connectionErr != nil {
		return nil, c.connectionErr
	}
	for role, current := range c.statuses {
		if current.Fault != "" {
			err = errors.Join(err, fmt.Errorf("%s: %s", c.Devices[role].Interface, current.Fault))
		}
		for _, limitation := range current.Limitations {
			limitations = append(limitations, c.Devices[role].Interface+": "+limitation)
		}
	}
	return limitations, err
}

// GetRole implements radio.Device.
func (d *Device) GetRole() radio.Role { return d.role }

// HasContentionWindows implements radio.Device. The interface is a mesh point.
func (*Device) HasContentionWindows() bool { return false }

// ListChannels implements radio.Device.
func (d *Device) ListChannels() []radio.ChannelInfo {
	return append([]radio.ChannelInfo(nil), d.channels...)
}

// Configure implements radio.Device. The server applies the settings a moment later, and after each reset of the interface.
func (d *Device) Configure(settings radio.Settings) error {
	if _, err := findChannel(d.channels, settings); err != nil {
		return err
	}
	d.client.mutex.Lock()
	defer d.client.mutex.Unlock()
	if d.client.settings[d.role] != settings {
		d.client.settings[d.role] = settings
		signalChange(d.client.changes)
	}
	return nil
}

// Survey implements radio.Device. Without a survey from the driver, the channel is still shared, and counts as idle.
func (d *Device) Survey() mesh.Channel {
	id := uint16(getFrequencyMHz(d.client.getSettings()[d.role].Channel))
	if survey := d.ReadSurvey(); survey.ID == id {
		return survey
	}
	return mesh.Channel{ID: id, SampledAt: time.Since(d.startTime).Truncate(time.Millisecond)}
}

// TakeRadarNotice implements radio.Device.
func (d *Device) TakeRadarNotice() bool {
	d.client.mutex.Lock()
	defer d.client.mutex.Unlock()
	current := &d.client.statuses[d.role]
	hasNotice := current.HasNewRadar
	current.HasNewRadar = false
	return hasNotice
}

func signalChange(changes chan<- struct{}) {
	select {
	case changes <- struct{}{}:
	default:
	}
}
