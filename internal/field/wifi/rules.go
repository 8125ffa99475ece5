package wifi

import "slices"

// intersectedCountry is the kernel's name for the common rules of two countries, as after a card has announced its own.
const intersectedCountry = "98"

// storedRule is a rule as the regulatory database and nl80211 state it.
type storedRule struct {
	rule
	hasAutomaticWidth bool
}

// completeRules returns what the kernel allows under stored, which is in ascending order. The database and nl80211 share it,
// so that a plan and a node agree. Without a DFS region the kernel refuses radar detection, so no mesh can start where that is needed.
func completeRules(stored []storedRule, hasDFSRegion bool) (rules []rule) {
	for index, entry := range stored {
		if entry.hasAutomaticWidth {
			entry.maxWidthMHz = measureAdjoiningRules(stored, index)
		}
		entry.isPassive = entry.isPassive || entry.detectsRadar && !hasDFSRegion
		rules = append(rules, entry.rule)
	}
	return rules
}

// measureAdjoiningRules returns the width in MHz of the gapless range around rules[index], which the kernel takes as an automatic width.
func measureAdjoiningRules(rules []storedRule, index int) int {
	first, last := index, index
	for first > 0 && rules[first].startMHz <= rules[first-1].endMHz {
		first--
	}
	for last+1 < len(rules) && rules[last+1].startMHz <= rules[last].endMHz {
		last++
	}
	return rules[last].endMHz - rules[first].startMHz
}

// intersectRules returns what both first and second allow.
func intersectRules(first, second []rule) (rules []rule) {
	for _, a := range first {
		for _, b := range second {
			rules = append(rules, rule{
				startMHz: max(a.startMHz, b.startMHz), endMHz: min(a.endMHz, b.endMHz), maxWidthMHz: min(a.maxWidthMHz, b.maxWidthMHz), maxEIRPDBm: min(a.maxEIRPDBm, b.maxEIRPDBm),
				isIndoors: a.isIndoors || b.isIndoors, isPassive: a.isPassive || b.isPassive, detectsRadar: a.detectsRadar || b.detectsRadar,
			})
		}
	}
	return slices.DeleteFunc(rules, func(common rule) bool { return common.startMHz >= common.endMHz })
}

// selectRules returns the rules for a mission in country, given the kernel's present ones, which are those of kernelCountry.
// isReady is false while the kernel has neither that country's rules nor an intersection, after which it ignores any request for a country.
func selectRules(country, databasePath, kernelCountry string, kernelRules []rule) (rules []rule, isReady bool, err error) {
	if kernelCountry != intersectedCountry {
		return kernelRules, kernelCountry == country, nil
	}
	own, err := ReadRules(databasePath, country) // the intersection may be one of other countries
	return intersectRules(kernelRules, own.rules), true, err
}
