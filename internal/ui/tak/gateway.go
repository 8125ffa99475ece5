// Package tak is a Cursor-on-Target gateway: to ATAK, iTAK and WinTAK, one handheld looks like a TAK
// server with streaming over TLS.
//
// The gateway translates events to and from the content types of package client instead of tunneling
// XML, so TAK, the rescuer page and the console all see the same chat, markers and emergencies, and
// every sender is the handheld that the swarm authenticated.
package tak

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/ui/httpserver"
)

const (
	// MaxClientCount limits the connections that have sent an event. A further one closes the least recently active.
	MaxClientCount = 16
	// spareSlotCount is the number of listener slots that such connections cannot occupy.
	spareSlotCount = 4
)

// Config holds the settings of a Gateway.
type Config struct {
	Handheld  *service.Handheld
	Incidents *incident.Log // that of Handheld
	Address   string        // HOST:PORT; the default host is loopback and the default port is a free one
	Protocol  Protocol      // empty selects ProtocolTLS
	// CredentialDirectory is an existing directory for the certificate authority and the data packages.
	CredentialDirectory string
	// AllowedClients lists the networks, besides loopback, whose devices may connect.
	AllowedClients []netip.Prefix
	Logger         *slog.Logger
}

// Gateway serves the TAK devices of one rescuer.
type Gateway struct {
	config                 Config
	listener               *httpserver.Listener
	alerts                 alertSet
	findingUIDs            uidHistory
	chatFindingIDs         uidHistory // of the findings that were sent as chat
	deviceReports          deviceReportList
	marks                  markList
	listInterfaceAddresses func() ([]net.Addr, error)
	markerCrossingTime     time.Duration

	clients     ordered.Map[*httpserver.Connection, struct{}] // least recently active first
	clientMutex sync.Mutex

	// The remaining fields are zero with ProtocolTCP.
	credentials  atomic.Pointer[credentials]
	dataPackages string
}

// Listen binds the gateway's address and, with TLS, writes its data packages.
func Listen(config Config) (*Gateway, error) {
	listener, err := httpserver.Listen(config.Address, MaxClientCount+spareSlotCount)
	if err != nil {
		return nil, fmt.Errorf("listen for TAK clients: %w", err)
	}
	g := &Gateway{config: config, listener: listener, listInterfaceAddresses: net.InterfaceAddrs, markerCrossingTime: markerCrossingTime}
	if config.Protocol == ProtocolTCP {
		config.Logger.Warn("the TAK gateway has no authentication: whoever may connect acts as the handheld", "address", g.GetAddress())
		return g, nil
	}
	g.dataPackages = GetDataPackagePattern(config.CredentialDirectory, config.Handheld.GetContact().ID)
	if config.CredentialDirectory == "" {
		return nil, errors.Join(errors.New("configure TLS for TAK clients: CredentialDirectory is empty"), listener.Close())
	}
	g.updateCredentials()
	return g, nil
}

// GetAddress returns the bound HOST:PORT.
func (g *Gateway) GetAddress() string { return g.listener.Addr().String() }

// Serve handles clients until ctx ends.
func (g *Gateway) Serve(ctx context.Context) error {
	g.config.Logger.Info("serving TAK clients", "address", g.GetAddress(), "handheld", g.config.Handheld.GetContact().ID, "data_packages", g.dataPackages)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = g.listener.Close() })
	if g.config.Protocol != ProtocolTCP {
		tasks.Go(func() { g.followInterfaces(ctx) })
	}
	for {
		connection, err := g.listener.Accept()
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return fmt.Errorf("accept TAK client: %w", err)
		}
		logger := g.config.Logger.With("client", connection.RemoteAddr().String())
		if g.isAllowed(httpserver.GetIP(connection.RemoteAddr())) {
			tasks.Go(func() { g.serveConnection(ctx, connection.(*httpserver.Connection), logger) })
			continue
		}
		logger.Warn("refusing TAK client outside the allowed networks")
		_ = connection.Close()
	}
}

func (g *Gateway) serveConnection(ctx context.Context, connection *httpserver.Connection, logger *slog.Logger) {
	defer func() { _ = connection.Close() }()
	socket := &countingSocket{Conn: connection}
	stream, err := g.authenticateConnection(ctx, socket)
	if err != nil {
		logger.Warn("refusing TAK client that failed the TLS handshake", "error", err.Error())
		return
	}
	logger.Info("TAK client connected")
	logger.Info("TAK client disconnected", "cause", newSession(g, stream, socket, logger).serveConnection(ctx, func() { g.recordActivity(connection) }))
	g.clientMutex.Lock()
	defer g.clientMutex.Unlock()
	g.clients.Delete(connection)
}

// recordActivity protects connection from silent connections, and enforces MaxClientCount.
func (g *Gateway) recordActivity(connection *httpserver.Connection) {
	connection.Reserve(slotReservation)
	g.clientMutex.Lock()
	defer g.clientMutex.Unlock()
	g.clients.Delete(connection)
	g.clients.Set(connection, struct{}{})
	g.clients.Trim(MaxClientCount, func(evicted *httpserver.Connection, _ struct{}) { _ = evicted.Close() })
}

func (g *Gateway) isAllowed(address netip.Addr) bool {
	address = address.Unmap().WithZone("")
	return address.IsLoopback() || slices.ContainsFunc(g.config.AllowedClients, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}
