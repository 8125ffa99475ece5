package field

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/testbed/loopback"
)

func TestCredentialsAreReplacedOnlyInAnotherMissionOrAfterDamage(t *testing.T) {
	directory, addresses := t.TempDir(), loopback.ReserveAddresses(t, 2)
	t.Setenv(client.ProfileVariable, filepath.Join(directory, "profile.json"))
	for seed := range uint64(2) {
		mission, err := identity.GenerateMission(seed, identity.ListDevices(0, 1))
		require.NoError(t, err)
		require.NoError(t, mission.Save(filepath.Join(directory, fmt.Sprint(seed))))
	}
	readCredentials := func(missionIndex int) (credentials []string) {
		text := fmt.Sprintf("mission_directory: '%d'\napi: {address: '127.0.0.1:0'}\ntak: {address: '127.0.0.1:0'}\nradio: {listen: %s, access_peers: [%s]}", missionIndex, addresses[0], addresses[1])
		config, err := LoadHandheldConfig(writeFile(t, filepath.Join(directory, "handheld.yaml"), text))
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Millisecond, cancel) // the start completes before the cancellation takes effect
		require.NoError(t, RunHandheld(ctx, config, slog.New(slog.DiscardHandler)))
		for _, name := range []string{"api.token", "tak-h0-authority.pem"} {
			content, err := os.ReadFile(filepath.Join(config.DataDirectory, name))
			require.NoError(t, err)
			credentials = append(credentials, string(content))
		}
		return credentials
	}
	removeMarker := func() { require.NoError(t, os.RemoveAll(filepath.Join(directory, "data", "credentials.mission"))) }

	first := readCredentials(0)
	require.Equal(t, first, readCredentials(0))
	writeFile(t, filepath.Join(directory, "data", "credentials.mission"), string(make([]byte, 17)))
	require.Equal(t, first, readCredentials(0))
	removeMarker() // as an earlier release leaves the directory
	require.Equal(t, first, readCredentials(0))
	removeMarker()
	second := readCredentials(1)
	require.Equal(t, second, readCredentials(1))
	third := readCredentials(0)
	for _, name := range []string{"api.token", "tak-h0-authority.pem"} {
		writeFile(t, filepath.Join(directory, "data", name), string(make([]byte, 27)))
	}
	afterDamage := readCredentials(0)
	for index := range first {
		require.NotContains(t, afterDamage[index], "\x00")
		require.NotEqual(t, first[index], second[index])
		require.NotEqual(t, second[index], third[index])
	}
}

func TestOwnerTokenOpensNoOtherHandheldOfTheMission(t *testing.T) {
	directory, addresses := t.TempDir(), loopback.ReserveAddresses(t, 2)
	t.Setenv(client.ProfileVariable, filepath.Join(directory, "profile.json"))
	mission, err := identity.GenerateMission(0, identity.ListDevices(0, 2))
	require.NoError(t, err)
	require.NoError(t, mission.Save(filepath.Join(directory, "mission")))
	readToken := func(id string) string {
		text := fmt.Sprintf("id: %s\nmission_directory: mission\napi: {address: '127.0.0.1:0'}\nradio: {listen: %s, access_peers: [%s]}", id, addresses[0], addresses[1])
		config, err := LoadHandheldConfig(writeFile(t, filepath.Join(directory, "handheld.yaml"), text))
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Millisecond, cancel) // the start completes before the cancellation takes effect
		require.NoError(t, RunHandheld(ctx, config, slog.New(slog.DiscardHandler)))
		token, err := os.ReadFile(filepath.Join(config.DataDirectory, "api.token"))
		require.NoError(t, err)
		return string(token)
	}
	first := readToken("h0")
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "data", "credentials.device"))) // as an earlier release leaves the directory
	second := readToken("h1")
	require.NotEqual(t, first, second)
	require.Equal(t, second, readToken("h1"))
	require.NotContains(t, []string{first, second}, readToken("h0"))
}
