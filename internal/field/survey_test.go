package field

import (
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/mdlayher/wifi"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

var expectedSurvey = mesh.Channel{ID: 5180, SampledAt: 9 * time.Second, BusyTime: 4 * time.Second, TransmitTime: time.Second}

type fakeSurveyClient struct{}

func (fakeSurveyClient) Interfaces() ([]*wifi.Interface, error) {
	return []*wifi.Interface{{Name: "wlan0"}, {Name: "wlan1"}, {Name: "unlisted"}}, nil
}

func (fakeSurveyClient) SurveyInfo(device *wifi.Interface) ([]*wifi.SurveyInfo, error) {
	if device.Name == "wlan1" {
		return nil, os.ErrNotExist
	}
	return []*wifi.SurveyInfo{
		{Frequency: 5180, InUse: true, ChannelTime: 9 * time.Second, ChannelTimeBusy: 4 * time.Second, ChannelTimeTx: time.Second},
		{Frequency: 5200, ChannelTime: time.Second},
	}, nil
}

func TestDriverSurveyCoversTheChannelInUseOfListedInterfaces(t *testing.T) {
	require.Equal(t, channelSurveys{"wlan0": expectedSurvey}, readDriverSurveys(fakeSurveyClient{}, []string{"wlan0", "wlan1"}))
}

func TestSurveyFileAppliesToTheNeighborsOfItsInterface(t *testing.T) {
	path := writeFile(t, filepath.Join(t.TempDir(), "survey"), "# comment\r\n\r\nwlan0\t5180 9000 4000 1000 # mesh\r\n")
	surveys, err := readSurveyFile(path)
	require.NoError(t, err)
	_, subnet, err := net.ParseCIDR("127.1.0.0/16")
	require.NoError(t, err)
	s := surveyor{surveys: surveys, subnets: map[string][]net.Addr{"wlan0": {subnet}}}
	require.Equal(t, expectedSurvey, s.SurveyChannel(0x7f010007<<16))
	require.Zero(t, s.SurveyChannel(0x7f020007<<16))

	_, err = readSurveyFile(writeFile(t, path, "wlan0 5180 9000 4000 1000\nwlan1 5200 -1 0 0"))
	require.ErrorContains(t, err, "line 2")
}
