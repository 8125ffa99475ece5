package planner

import (
	"cmp"
	"slices"

	"github.com/vuhara/swarmnet/internal/mission/advice"
	"github.com/vuhara/swarmnet/internal/planner/capacity"
)

// sampleStride thins the area's samples for the map of the load.
const sampleStride = 3

// site is a position at which another drone would help.
type site struct {
	advice.Need
	purpose string
}

// findNeeds returns each drone's share of its limit, and the best sites for another drone. Both are for teams that may be anywhere,
// and not for the plan's random ones. The shares are scaled to agree with the plan's headroom.
func (p *Plan) findNeeds() (usages []float64, sites []site) {
	network, teamedCount := *p.network, 0.0
	network.Users = listUsers(p.area, slices.DeleteFunc(slices.Clone(p.groups), func(g group) bool {
		if g.kind == kindTeam {
			teamedCount += float64(g.count)
		}
		return g.kind == kindTeam
	}))
	count := teamedCount * sampleStride / float64(len(p.area.Samples))
	for index := 0; index < len(p.area.Samples) && count > 0; index += sampleStride {
		network.Users = append(network.Users, capacity.User{Position: p.area.Samples[index], Count: count, JobWeight: count, MessageWeight: count})
	}
	estimate := network.EstimateLoad(p.load)
	for _, usage := range estimate.Usages {
		usages = append(usages, usage*cmp.Or(estimate.Headroom, 1)/cmp.Or(p.estimate.Headroom, estimate.Headroom, 1))
	}
	const purposeContact, purposeOverload, purposeRedundancy = "Serve rescuers who have no drone", "Relieve overloaded drones", "Give rescuers a second drone in reach"
	needs := map[string][]advice.Need{}
	for index, user := range network.Users {
		addNeed := func(purpose string, benefit float64) {
			needs[purpose] = append(needs[purpose], advice.Need{Position: user.Position, Benefit: user.Count * benefit})
		}
		switch server := estimate.Servers[index]; {
		case server < 0:
			addNeed(purposeContact, advice.ContactBenefit)
		case usages[server] > 1 && (p.sufficientCount > 0 || p.isSufficient()): // otherwise drones would only share the same channels
			addNeed(purposeOverload, advice.GetOverloadBenefit(1-1/usages[server]))
		case network.CountDronesInReach(user.Position) == 1:
			addNeed(purposeRedundancy, advice.RedundancyBenefit)
		}
	}
	reachM, getNeed := max(slices.Min(network.ReachesM), minSeparationM), func(need advice.Need) advice.Need { return need }
	for _, purpose := range []string{purposeContact, purposeOverload, purposeRedundancy} {
		for _, cluster := range advice.FindClusters(needs[purpose], getNeed, reachM) {
			sites = append(sites, site{advice.SumNeeds(cluster, getNeed), purpose})
		}
	}
	return usages, advice.SelectSites(sites, func(s site) advice.Need { return s.Need }, reachM)
}
