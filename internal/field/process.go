package field

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/node/assembly"
	"github.com/vuhara/swarmnet/internal/node/host"
	"github.com/vuhara/swarmnet/internal/store"
)

const bulletinPollInterval = time.Second

// process holds what a drone and a handheld both need. Its context ends with the first call of stop.
type process struct {
	ctx         context.Context
	stop        context.CancelCauseFunc
	logger      *slog.Logger
	loop        *host.Loop
	keyring     *identity.Keyring
	environment *mesh.Environment
	store       *store.Engine
	backups     backupSource
	radio       radio.Radio
	devices     []radio.Device

	isolationErr             error // why other programs cannot be kept from the keys and the data
	allowsUnisolatedCommands bool
	loggedBulletinCount      int
	tasks                    sync.WaitGroup
	closers                  []func() error
}

// runProcess opens the keys, the store and the radio, calls assemble, and runs the event loop until
// the process is stopped. It returns the cause of the stop, if that is an error.
func runProcess(config Config, isDrone bool, logger *slog.Logger, assemble func(*process) error) error {
	p := &process{loop: host.NewLoop()}
	p.ctx, p.stop = context.WithCancelCause(context.Background())
	err := p.openResources(config, isDrone, logger)
	if err == nil {
		err = assemble(p)
	}
	if err == nil {
		self := p.keyring.GetSelf()
		p.logger.Info("node started", "role", self.Role, "callsign", self.Callsign, "mission", p.keyring.GetRoster().GetFingerprint(), "listen", config.Radio.Listen)
		p.loop.Run(p.ctx)
	}
	p.stop(err)
	p.tasks.Wait()
	err = context.Cause(p.ctx)
	if errors.Is(err, context.Canceled) {
		err = nil
	}
	for _, closeResource := range slices.Backward(p.closers) {
		err = errors.Join(err, closeResource())
	}
	return err
}

func (p *process) openResources(config Config, isDrone bool, logger *slog.Logger) (err error) {
	p.keyring, err = loadKeyring(config, isDrone)
	if err != nil {
		return err
	}
	id := p.keyring.GetSelf().ID
	p.logger = logger.With("node", id)
	p.allowsUnisolatedCommands = config.AllowUnisolatedCommands
	p.recordIsolation(hideKeys(config.MissionDirectory))
	p.recordIsolation(hideData(config.DataDirectory))
	p.environment = p.loop.NewEnvironment(id, p.logger)
	if err := rejectPartialRestore(config.DataDirectory); err != nil {
		return err
	}
	if err := resetForeignCredentials(config.DataDirectory, p.keyring.GetRoster().GetFingerprint(), p.logger); err != nil {
		return err
	}
	if err := p.resetDeviceCredentials(config.DataDirectory); err != nil {
		return err
	}
	credentialFault, err := renameDamagedCredentials(config.DataDirectory)
	if err != nil {
		return err
	}
	p.environment.SetFault("credentials", credentialFault)
	p.store, err = p.openStore(config, id)
	if err != nil {
		return err
	}
	if isDrone {
		p.useRestoredStores(config.DataDirectory, nil)
	}
	p.startPolling("bulletins", bulletinPollInterval, func() error { return p.applyBulletinFiles(config.MissionDirectory) })
	return p.openRadio(config.Radio, isDrone)
}

func (p *process) newStackConfig(config Config, navigator geo.Navigator) assembly.Config {
	return assembly.Config{
		Environment: p.environment, Keyring: p.keyring, Radio: p.radio, Devices: p.devices, Limits: config.Radio.Limits,
		Navigator: navigator, Store: p.store, Tuning: config.Tuning,
	}
}

func loadKeyring(config Config, isDrone bool) (*identity.Keyring, error) {
	roster, err := identity.LoadRoster(config.MissionDirectory)
	if err != nil {
		return nil, err
	}
	id := config.ID
	if id == 0 {
		ids, err := identity.ListKeys(config.MissionDirectory)
		if err != nil {
			return nil, err
		}
		if len(ids) != 1 {
			return nil, fmt.Errorf("%s holds the keys of %d devices: set id, or use a directory from swarmnet export", config.MissionDirectory, len(ids))
		}
		id = ids[0]
	}
	if id.IsDrone() != isDrone {
		return nil, fmt.Errorf("device %s has another role: swarmnet drone runs drones, and swarmnet handhelds runs handhelds and command posts", id)
	}
	return identity.LoadKeyring(config.MissionDirectory, roster, id)
}

// applyBulletinFiles is how an operator's enrollment or revocation enters the mesh. It also logs
// the bulletins that arrived from neighbors.
func (p *process) applyBulletinFiles(directory string) error {
	bulletins, err := identity.LoadBulletins(directory)
	callErr := p.loop.Call(p.ctx, func() {
		for _, bulletin := range bulletins {
			_, applyErr := p.keyring.ApplyBulletin(bulletin)
			err = errors.Join(err, applyErr)
		}
		if count := len(p.keyring.GetBulletins()); count != p.loggedBulletinCount {
			p.loggedBulletinCount = count
			p.logger.Info("membership changed", "bulletin_count", count, "revoked_count", p.keyring.GetRevocationCount())
		}
	})
	return errors.Join(err, callErr)
}

// startTask runs task on its own goroutine. An error stops the process.
func (p *process) startTask(task func(context.Context) error) {
	p.tasks.Go(func() {
		if err := task(p.ctx); err != nil {
			p.stop(err)
		}
	})
}

// setFault sets the fault name to err, or ends it if err is nil. It runs on the loop.
func (p *process) setFault(name string, err error) {
	detail := ""
	if err != nil {
		detail = err.Error()
	}
	p.environment.SetFault(name, detail)
}

// addNode makes the loop tick node whenever it wakes: the process has no other reason to.
func (p *process) addNode(node mesh.Node, environment *mesh.Environment) {
	p.loop.AddOnDemand(node, environment, func() bool { return true })
}

// startPolling calls poll on its own goroutine, once per interval. An error does not stop the
// process: it is the fault faultName until poll succeeds.
func (p *process) startPolling(faultName string, interval time.Duration, poll func() error) {
	p.tasks.Go(func() {
		for hasFault := true; ; {
			startTime := time.Now()
			if err := poll(); p.ctx.Err() == nil && (err != nil || hasFault) { // a callback wakes the loop
				hasFault = err != nil
				p.loop.Post(func() { p.setFault(faultName, err) })
			}
			select {
			case <-p.ctx.Done():
				return
			case <-time.After(interval - time.Since(startTime)): // a ticker would also wake the process while poll blocks
			}
		}
	})
}
