package simulator

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/formats"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/protocol/versions"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/laterformats"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// upgradeTrial is a trial whose nodes get the release of package laterformats, one after the other, while the operator changes
// the mission's version without regard to them. The trial's random load and faults continue throughout.
type upgradeTrial struct {
	*trial
	isUpgraded map[mesh.NodeID]bool // the node's next start runs the later release
	revision   int
}

// RunUpgradeTrial is RunTrial, or RunWiFiTrial, with mixed releases and a rolling upgrade.
func RunUpgradeTrial(seed uint64, log io.Writer, hasWiFi bool) TrialResult {
	u := &upgradeTrial{trial: newTrial(seed, log), isUpgraded: map[mesh.NodeID]bool{}}
	u.getFormats = u.selectFormats
	return u.runChecks(seed, hasWiFi, u.runUpgrade)
}

func (u *upgradeTrial) selectFormats(id mesh.NodeID) *formats.Table {
	if u.isUpgraded[id] {
		return laterformats.Table
	}
	return formats.Release
}

func (u *upgradeTrial) runUpgrade() []string {
	u.startTraffic()
	raisingEpisode := u.random.IntN(episodeCount)
	for episode := range episodeCount {
		upgradedShare := drawChoice(u.random, 0.3, 0.5, 0.9)
		for _, id := range u.ListNodes() {
			if u.random.Float64() < upgradedShare {
				u.After(u.drawDuration(0, minFaultPeriod/2), func() { u.upgradeNode(id) })
			}
		}
		if episode >= raisingEpisode { // a raise may be taken back
			version := laterformats.Version
			if episode > raisingEpisode && u.random.IntN(3) == 0 {
				version = mesh.FirstVersion
			}
			u.After(u.drawDuration(0, minFaultPeriod), func() { u.publishVersion(u.drawNode(), version) })
		}
		u.After(u.drawDuration(0, minFaultPeriod), func() {
			if sender := u.drawHandheld(); u.IsRunning(sender) {
				u.SendMayday(sender)
			}
		})
		if violations := u.runEpisode(episode); len(violations) > 0 {
			return violations
		}
	}
	u.endAbsences()
	u.publishVersion(u.drawHandheld(), laterformats.Version)
	u.checkMixedSwarm()
	if violations := u.CheckSafety(); len(violations) > 0 {
		return violations
	}
	for _, id := range u.ListNodes() {
		if !u.isUpgraded[id] {
			u.isUpgraded[id] = true
			u.restartNode(id, scenario.DiskSame)
			u.Run(u.drawDuration(0, time.Second))
		}
	}
	if violations := u.CheckCompletion(); len(violations) > 0 {
		return violations
	}
	return u.probeService()
}

// upgradeNode restarts id with the later release, after a crash or a hand-over. A node that is down gets it at its next start.
func (u *upgradeTrial) upgradeNode(id mesh.NodeID) {
	if u.isUpgraded[id] {
		return
	}
	u.logLine("upgrade %s", id)
	u.counters["trial_upgrades"]++
	u.isUpgraded[id] = true
	if id.IsDrone() && u.isAlive(id) && u.random.IntN(2) == 0 {
		u.Apply(scenario.Event{Kind: scenario.EventDrain}, id)
		u.scheduleRestart(id, scenario.DiskSame, u.faultsEndAt-u.Now())
	} else {
		u.crashNode(id, scenario.DiskSame)
	}
}

func (u *upgradeTrial) publishVersion(id mesh.NodeID, version int) {
	u.logLine("%s gets the bulletin of version %d", id, version)
	u.revision++
	u.PublishVersion(id, u.revision, version)
}

// checkMixedSwarm requires that maydays and texts cross between all handhelds while some nodes are outdated, that exactly those nodes
// say so, and that a survey finds them.
func (u *upgradeTrial) checkMixedSwarm() {
	isUninformed := func(id mesh.NodeID) bool { return u.GetEnvironment(id).Versions.Mission != laterformats.Version }
	if !u.pollUntil(scenario.DrainLimit, func() bool { return !slices.ContainsFunc(u.ListNodes(), isUninformed) }) {
		u.addError("the mission's version has not reached every node")
	}
	var sent []*history.Message
	for _, sender := range u.handhelds {
		text := message.Request{Content: message.Content{Body: fmt.Append(nil, "text of ", sender.id)}, Recipients: []mesh.NodeID{u.drawHandheld()}}
		sent = append(sent, u.SendMayday(sender.id), u.SendMessage(sender.id, text))
	}
	// A handheld whose outbox is still full rejects a message.
	isUndelivered := func(record *history.Message) bool {
		return record != nil && record.Rejection == nil && record.GetLatency() == history.Never
	}
	if !u.pollUntil(scenario.DrainLimit, func() bool { return !slices.ContainsFunc(sent, isUndelivered) }) {
		u.addError("%s has not crossed the mixed swarm", sent[slices.IndexFunc(sent, isUndelivered)].ID)
	}
	surveyor := u.GetStack(u.drawHandheld()).Versions
	surveyor.StartSurvey()
	u.pollUntil(scenario.DrainLimit, func() bool { _, isRunning := surveyor.GetSurvey(); return !isRunning })
	devices, _ := surveyor.GetSurvey()
	for _, device := range devices {
		environment := u.GetEnvironment(device.ID)
		_, hasFault := environment.Faults[versions.FaultName]
		if hasFault == u.isUpgraded[device.ID] || device.HasAnswered && device.Versions != environment.Versions {
			u.addError("%s: upgraded %t, fault %t, and the answer %+v", device.ID, u.isUpgraded[device.ID], hasFault, device)
		}
		if device.HasAnswered {
			u.counters["trial_survey_answers"]++
		} else {
			u.counters["trial_survey_silences"]++
		}
	}
}
