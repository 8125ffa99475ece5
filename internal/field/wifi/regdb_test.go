package wifi

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/field/wifi/wifitest"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

func checkDatabase(t *testing.T, path string) {
	listNumbers := func(country string, role radio.Role, widthMHz int) (numbers []int) {
		rules, err := ReadRules(path, country)
		require.NoError(t, err)
		for _, channel := range rules.ListChannels(role, widthMHz) {
			numbers = append(numbers, channel.Number)
		}
		return numbers
	}
	assert.Equal(t, []int{36, 40, 44, 48, 149, 153, 157, 161}, listNumbers("US", radio.RoleMesh, 80))
	assert.Contains(t, listNumbers("US", radio.RoleThird, 80), 100)
	assert.NotContains(t, listNumbers("DE", radio.RoleMesh, 20), 36)
	assert.Equal(t, []int{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13}, listNumbers("TZ", radio.RoleAccess, 20))
	assert.NotContains(t, listNumbers("IN", radio.RoleThird, 80), 100, "the kernel detects no radar without a DFS region")
	assert.Contains(t, listNumbers("IN", radio.RoleThird, 80), 149)
	_, err := ReadRules(path, "UK")
	assert.ErrorContains(t, err, `there is no country "UK"`)
}

func TestDatabaseGivesTheChannelsForTheOutdoors(t *testing.T) {
	checkDatabase(t, wifitest.WriteDatabase(t))
}

func TestInstalledDatabaseGivesTheChannelsForTheOutdoors(t *testing.T) {
	if _, err := os.Stat(DefaultDatabasePath); err != nil {
		t.Skip("needs the package wireless-regdb")
	}
	checkDatabase(t, DefaultDatabasePath)
}

func TestTruncatedDatabaseIsRefused(t *testing.T) {
	content, err := os.ReadFile(wifitest.WriteDatabase(t))
	require.NoError(t, err)
	const paddingBytes = 2
	for length := range len(content) - paddingBytes {
		_, err := parseDatabase(content[:length], "US")
		require.Error(t, err, length)
	}
}
