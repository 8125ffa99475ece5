package main

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// recordRadioRecipe runs the 802.11s recipe of docs/deployment.md with mocks of iw and ip, and returns their calls.
func recordRadioRecipe(t *testing.T) []string {
	page, err := os.ReadFile("../../docs/deployment.md")
	require.NoError(t, err)
	recipe := regexp.MustCompile("```sh\n([^`]*mesh join[^`]*)```").FindSubmatch(page)
	require.NotNil(t, recipe)
	const mocks = `iw() { echo iw "$@"; }; ip() { echo ip "$@"; }; `
	command := exec.Command("/bin/sh", "-ec", mocks+string(recipe[1]))
	command.Env = []string{"PATH=" + t.TempDir()}
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return strings.Split(string(output), "\n")
}

func TestRadioRecipeSuitsAMovingSwarm(t *testing.T) {
	calls, joinIndex := recordRadioRecipe(t), -1
	// 5 GHz needs a regulatory domain, the type changes only while the interface is down, and a join needs it up.
	for _, pattern := range []string{`^iw reg set [A-Z]{2}$`, `^ip link set \w+ down$`, ` set type (mp|mesh)$`, `^ip link set \w+ up$`, ` mesh join `} {
		index := slices.IndexFunc(calls, regexp.MustCompile(pattern).MatchString)
		require.Greater(t, index, joinIndex, "a call that matches %q must follow the previous step in %q", pattern, calls)
		joinIndex = index
	}
	parameters := map[string]int{"mesh_fwding": 1, "mesh_nolearn": 0, "mesh_max_peer_links": 32, "mesh_plink_timeout": 1800} // the defaults of Linux
	for _, match := range regexp.MustCompile(`(\w+)=(\d+)`).FindAllStringSubmatch(calls[joinIndex], -1) {
		require.Contains(t, parameters, match[1])
		parameters[match[1]], _ = strconv.Atoi(match[2])
	}
	require.Zero(t, parameters["mesh_fwding"], "relaying disguises distant nodes as neighbors")
	require.Equal(t, 1, parameters["mesh_nolearn"])

	// A drone at 22 m/s crosses a crowd: it hears 150 devices, and meets 5 new ones a second. A departed
	// peer keeps its link until the timeout.
	const neighborCount, arrivalsPerSecond, maxPeerLinks = 150, 5, 255
	require.Positive(t, parameters["mesh_plink_timeout"], "0 disables the timeout")
	require.LessOrEqual(t, neighborCount+arrivalsPerSecond*parameters["mesh_plink_timeout"], parameters["mesh_max_peer_links"])
	require.LessOrEqual(t, parameters["mesh_max_peer_links"], maxPeerLinks)
}
