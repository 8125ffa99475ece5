package scenario

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOverridesMergeIntoMapsAndListElements(t *testing.T) {
	s, err := LoadWithOverrides("peak", []string{"drones[0].count=20", "area.width_m=9000", "jobs.phases[0].per_s=5", "tuning.a.b=1", "tuning.a.c=2"})
	require.NoError(t, err)
	assert.Equal(t, 20, s.GetDroneCount())
	assert.Equal(t, Region{0, 0, 9000, 12000}, s.Drones[0].Region)
	assert.Equal(t, 0.1, s.Drones[0].DeviateFraction)
	assert.Equal(t, 5.0, s.Jobs.Phases[0].PerS)
	var tuning struct{ A struct{ B, C int } }
	require.NoError(t, s.DecodeTuning(&tuning))
	assert.Equal(t, struct{ B, C int }{1, 2}, tuning.A)
}

func TestInvalidOverrideNamesItsKey(t *testing.T) {
	for override, expected := range map[string]string{
		"seed":               "expected KEY=VALUE",
		"radio.drone.los=1":  "--set: radio.drone.los: unknown key",
		"drones[3].count=1":  `drones[3].count: there is no such key or list index; expected one of ["0"]`,
		"drones[0].count=-1": "--set: drones[0].count",
		"duration_s=":        "--set duration_s: invalid value",
	} {
		_, err := LoadWithOverrides("peak", []string{override})
		assert.ErrorContains(t, err, expected)
	}
}

func TestBareNameInExtendsSelectsABuiltInScenario(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.Mkdir("storm", 0o755))
	require.NoError(t, os.WriteFile("mine.yaml", []byte("extends: storm"), 0o644))
	s, err := Load("mine.yaml")
	require.NoError(t, err)
	require.Equal(t, 150, s.GetDroneCount())

	require.NoError(t, os.WriteFile("mine.yaml", []byte("extends: base.yaml"), 0o644))
	_, err = Load("mine.yaml")
	require.ErrorContains(t, err, "open base.yaml: no such file or directory; the built-in scenarios are bad-memory, ")
}
