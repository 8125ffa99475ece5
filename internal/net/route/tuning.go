package route

import (
	"cmp"
	"fmt"

	"github.com/vuhara/swarmnet/internal/net/predict"
)

const (
	defaultScopeHops = 4
	maxScopeHops     = 64
)

// Tuning selects the router's behavior. The zero value is the default.
type Tuning struct {
	// ScopeHops is the distance within which a handheld's change of anchor is announced ahead of others. The
	// default is 4.
	ScopeHops int `yaml:"scope_hops"`

	Predict predict.Tuning `yaml:"predict"`
}

// applyDefaults returns the tuning with its defaults filled in.
func (t Tuning) applyDefaults() (Tuning, error) {
	if t.ScopeHops < 0 || t.ScopeHops > maxScopeHops {
		return t, fmt.Errorf("tuning.route.scope_hops is %d: expected 1 to %d", t.ScopeHops, maxScopeHops)
	}
	t.ScopeHops = cmp.Or(t.ScopeHops, defaultScopeHops)
	return t, nil
}
