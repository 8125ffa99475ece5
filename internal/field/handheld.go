package field

import (
	"cmp"
	"context"
	"log/slog"
	"path/filepath"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/mission/tiles"
	"github.com/vuhara/swarmnet/internal/node/assembly"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/ui/api"
	"github.com/vuhara/swarmnet/internal/ui/console"
	"github.com/vuhara/swarmnet/internal/ui/tak"
)

// RunHandheld runs a handheld with its HTTP API until ctx ends. A command post also serves the console.
func RunHandheld(ctx context.Context, config HandheldConfig, logger *slog.Logger) error {
	return runProcess(config.Config, false, logger, func(p *process) error {
		context.AfterFunc(ctx, func() { p.stop(nil) })
		return assembleHandheld(p, config)
	})
}

func assembleHandheld(p *process, config HandheldConfig) error {
	p.loop.SavePower()
	navigator := p.newFixNavigator(config.Position)
	if config.GPSD != "" {
		p.followGPSD(config.GPSD, navigator)
	}
	scanners := service.NewScannerPool(*cmp.Or(config.Cores, new(executor.CountSpareCores())), nil)
	p.closers = append(p.closers, scanners.Close)
	node, handhelds, err := p.startService(p.newStackConfig(config.Config, navigator), scanners)
	if err != nil {
		return err
	}
	p.useRestoredStores(config.DataDirectory, handhelds.GetHandhelds()[0])
	server, err := serveAPI(p, config.API, config.DataDirectory, filepath.Join(config.MissionDirectory, tiles.DirectoryName), node, handhelds)
	if err != nil || config.TAK.Address == "" {
		return err
	}
	handheld := handhelds.GetHandhelds()[0]
	gateway, err := tak.Listen(tak.Config{
		Handheld: handheld, Incidents: server.GetIncidentLog(handheld), Address: config.TAK.Address, Protocol: config.TAK.Protocol,
		CredentialDirectory: config.DataDirectory, AllowedClients: config.TAK.AllowedClients, Logger: p.logger,
	})
	if err == nil {
		p.startTask(gateway.Serve)
	}
	return err
}

func serveAPI(p *process, config APIConfig, dataDirectory, mapDirectory string, node *assembly.Handheld, handhelds *service.Service) (*api.Server, error) {
	token, err := p.loadToken(config.TokenFile)
	if err != nil {
		return nil, err
	}
	server, err := api.Listen(api.Config{
		Service: handhelds, Address: config.Address, Token: token, AllowedHosts: config.AllowedHosts,
		AuthorityFile: filepath.Join(dataDirectory, httpsAuthorityFile), AllowPlainHTTP: config.AllowPlainHTTP, Logger: p.logger,
		VideoPathPrefix: filepath.Join(dataDirectory, "videos-"+p.keyring.GetRoster().GetFingerprint()+"-"),
		MapDirectory:    mapDirectory,
	})
	if err != nil {
		return nil, err
	}
	server.HandleAPI(backupPattern, &p.backups)
	if node.Telemetry != nil {
		handheld := handhelds.GetHandhelds()[0]
		console.Register(server, console.Config{Loop: p.loop, Telemetry: node.Telemetry, Handheld: handheld, Attachments: handheld.Attachments, Incidents: server.GetIncidentLog(handheld)})
	}
	p.startTask(server.Serve)
	removeProfile, err := client.SaveProfile(client.Profile{Endpoints: []client.Endpoint{{URL: server.GetURL(), Token: token}}})
	if err != nil {
		p.logger.Warn("cannot save the client profile; client commands need --api and --token-file", "error", err.Error())
		return server, nil
	}
	p.closers = append(p.closers, func() error {
		removeProfile()
		return nil
	})
	return server, nil
}

// startService adds a handheld, or a drone's camera, to the event loop.
func (p *process) startService(config assembly.Config, scanners *service.ScannerPool) (*assembly.Handheld, *service.Service, error) {
	node, err := assembly.NewHandheld(config)
	if err != nil {
		return nil, nil, err
	}
	environment := config.Environment
	p.addNode(node, environment)
	member := service.NewMember(config, node)
	if !member.ID.IsCamera() {
		member.Presence = node.Presence
	}
	return node, service.New(service.Config{
		Loop: p.loop, Keyring: config.Keyring, Origin: config.Keyring.GetRoster().Origin, Counters: environment.Counters, Logger: environment.Logger,
		Members: []service.Member{member}, LocalScanners: scanners,
	}), nil
}
