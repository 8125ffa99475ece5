package packaging_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// startUdevScript starts a udev daemon that sees only the interfaces of the private namespaces, and only the package's rules.
const startUdevScript = `
mount -t sysfs sysfs /sys
mount -t tmpfs tmpfs /run
touch /run/null
mount --bind /dev/null /run/null
for directory in /dev /etc /lib/udev; do mount -t tmpfs tmpfs $directory; done
ln -s /run/null /dev/null
mkdir /etc/swarmnet /lib/udev/rules.d
find . -name '*.rules' -exec cp -t /lib/udev/rules.d {} +
/lib/systemd/systemd-udevd --daemon
ip link add name probe type veth
`

const addInterfacesScript = `
printf 'address replace 172.2%s.0.1/16 broadcast + dev wlan%s\n' 0 0 1 1 >/etc/swarmnet/addresses.ip
wait_for_address() {
	echo "waiting for $2 on $1"
	timeout 60 sh -c "until ip address show dev $1 | grep -q 'inet $2/16'; do sleep 0.05; done"
}
for attempt in late reset; do
	ip link add name wlan1 type veth
	wait_for_address wlan1 172.21.0.1
	ip link delete wlan1
done
udevadm settle
ip link set probe name wlan0
wait_for_address wlan0 172.20.0.1
ip address add 192.168.42.1/24 dev wlan0
ip link set wlan0 name ap0
ip link add name wlan0 type veth
wait_for_address wlan0 172.20.0.1
udevadm settle
ip -o -4 address show dev ap0
test "$(ip -o -4 address show dev ap0 | grep -o 'inet [0-9.]*')" = 'inet 192.168.42.1'
`

func runInNamespaces(script string) ([]byte, error) {
	return exec.Command("unshare", "--map-root-user", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-ec", script).CombinedOutput()
}

func TestInterfaceThatAppearsLateGetsItsAddress(t *testing.T) {
	if output, err := runInNamespaces(startUdevScript); err != nil {
		t.Skipf("needs user namespaces, udev and iproute2: %v: %s", err, output)
	}
	output, err := runInNamespaces(startUdevScript + addInterfacesScript)
	require.NoError(t, err, "%s", output)
}
