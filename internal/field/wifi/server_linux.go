package wifi

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"

	"github.com/mdlayher/genetlink"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/vuhara/swarmnet/internal/net/radio"
)

// maxOverheardCount bounds the datagrams that wait for the node. It holds two whole uploads.
const maxOverheardCount = 256

type server struct {
	controllers   []*controller
	statusChanges chan struct{}
	overheard     chan *Datagram
}

// Serve sets the country, and then runs the radios of config for one node at a time until ctx ends. The radios keep
// their settings while no node is connected. It needs CAP_NET_ADMIN, and CAP_NET_RAW for overhearing.
func Serve(ctx context.Context, config *Config, logger *slog.Logger) error {
	events, err := subscribeToEvents(config.Country)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { _ = events.Close() }) // it only ends dispatchEvents
	group.Go(func() error {
		plan, err := readChannelPlan(ctx, config)
		if err != nil {
			return err
		}
		s := &server{statusChanges: make(chan struct{}, 1), overheard: make(chan *Datagram, maxOverheardCount)}
		for role, r := range config.ListRadios() {
			if r == nil {
				continue
			}
			c := &controller{role: radio.Role(role), interfaceName: r.Interface, channels: plan[role], beaconIntervalTU: beaconIntervalTU, changes: make(chan struct{}, 1), overhear: s.queueOverheard}
			if config.isDrone && c.role == radio.RoleAccess {
				c.beaconIntervalTU = accessBeaconIntervalTU
			}
			if c.kernel, err = dialKernel(); err != nil {
				return err
			}
			s.controllers = append(s.controllers, c)
			group.Go(func() error { return c.run(ctx, func() { signalChange(s.statusChanges) }) })
		}
		group.Go(func() error { return s.dispatchEvents(ctx, events) })
		return s.acceptNodes(ctx, config.Socket, logger)
	})
	return group.Wait()
}

// subscribeToEvents requests the rules of country, and returns a connection that receives the events of stations and radars.
func subscribeToEvents(country string) (*kernel, error) {
	k, err := dialKernel()
	if err != nil {
		return nil, err
	}
	err = k.runCommand(unix.NL80211_CMD_REQ_SET_REG, 0, func(e *encoder) { e.String(unix.NL80211_ATTR_REG_ALPHA2, country) })
	if errors.Is(err, unix.EPERM) {
		err = fmt.Errorf("this command needs CAP_NET_ADMIN, so run it as root or as its service: %w", err)
	}
	if err == nil {
		err = k.JoinGroup(k.family.Groups[slices.IndexFunc(k.family.Groups, func(group genetlink.MulticastGroup) bool { return group.Name == unix.NL80211_MULTICAST_GROUP_MLME })].ID)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("set the country %s: %w", country, err), k.Close())
	}
	return k, nil
}

func (s *server) dispatchEvents(ctx context.Context, events *kernel) error {
	for {
		messages, _, err := events.Receive()
		switch {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, unix.ENOBUFS): // one of the lost events may have been a radar
			for _, c := range s.controllers {
				c.hasRadar.Store(c.channels[0].HasRadarDetection)
			}
		case err != nil:
			return fmt.Errorf("receive the events of nl80211: %w", err)
		}
		for _, message := range messages {
			attributes, err := decodeAttributes(message.Data)
			if err != nil {
				return fmt.Errorf("decode an event of nl80211: %w", err)
			}
			for _, c := range s.controllers {
				c.handleEvent(message.Header.Command, attributes)
			}
		}
	}
}

func (s *server) queueOverheard(datagram *Datagram) {
	select {
	case s.overheard <- datagram:
	default:
	}
}

func (s *server) acceptNodes(ctx context.Context, socketPath string, logger *slog.Logger) error {
	if err := os.MkdirAll(filepath.Dir(socketPath), 0o755); err != nil {
		return err
	}
	if info, err := os.Lstat(socketPath); err == nil && info.Mode().Type() == fs.ModeSocket { // of a process that was killed
		if err := os.Remove(socketPath); err != nil {
			return err
		}
	}
	listener, err := net.Listen("unix", socketPath)
	if err != nil {
		return fmt.Errorf("radio.wifi.socket: %w", err)
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() }) // it only ends Accept
	logger.Info("waiting for the node", "socket", socketPath)
	for {
		connection, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		logger.Info("the node has disconnected", "cause", s.serveNode(ctx, connection).Error())
	}
}

// serveNode returns why the connection has ended.
func (s *server) serveNode(ctx context.Context, connection net.Conn) error {
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { _ = connection.Close() }) // it only ends the reads and writes below
	group.Go(func() error {
		for decoder := gob.NewDecoder(connection); ; {
			var received request
			if err := decoder.Decode(&received); err != nil {
				return err
			}
			for _, c := range s.controllers {
				if previous := c.requested.Swap(&received[c.role]); previous == nil || *previous != received[c.role] {
					signalChange(c.changes)
				}
			}
		}
	})
	group.Go(func() (err error) {
		for encoder := gob.NewEncoder(connection); err == nil; {
			select {
			case <-ctx.Done():
				err = ctx.Err()
			case datagram := <-s.overheard:
				err = encoder.Encode(report{Overheard: datagram})
			case <-s.statusChanges:
				for _, c := range s.controllers {
					err = errors.Join(err, encoder.Encode(report{Role: c.role, Status: c.takeStatus()}))
				}
			}
		}
		return err
	})
	return group.Wait()
}
