package provision

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"regexp"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/yamlfile"
	"github.com/vuhara/swarmnet/internal/identity"
)

// interfaceName matches the names of Linux interfaces that need no quoting in a batch file of ip(8).
var interfaceName = regexp.MustCompile(`^[\w.-]{1,15}$`)

type subnet struct {
	Interface string       `yaml:"interface"`
	Prefix    netip.Prefix `yaml:"prefix"`
}

func parseSubnets(file templateFile) ([]subnet, error) {
	var document struct {
		Subnets []subnet `yaml:"subnets"`
	}
	decoder := yamlfile.Decoder{Locations: yamlfile.Locations{}, File: file.path, SkipsNull: true}
	if err := decoder.DecodeDocument([]byte(file.text), &document); err != nil {
		return nil, err
	}
	for index, s := range document.Subnets {
		if !interfaceName.MatchString(s.Interface) || !s.Prefix.Addr().Is4() {
			return nil, fmt.Errorf("%s: subnets[%d] has the interface %q and the prefix %q, expected a name such as wlan0 and an IPv4 prefix such as 172.20.0.0/16",
				file.path, index, s.Interface, s.Prefix)
		}
	}
	return document.Subnets, nil
}

func (s subnet) getHostCount() int { return 1<<(32-s.Prefix.Bits()) - 2 }

// getAddress depends only on id, so later enrollments change no address. See countAddresses for its limit.
func (s subnet) getAddress(id mesh.NodeID) netip.Prefix {
	offset := 1 + id.Index()
	if id.IsHandheld() {
		offset = s.getHostCount() - id.Index()
	}
	address := s.Prefix.Masked().Addr().As4()
	binary.BigEndian.PutUint32(address[:], binary.BigEndian.Uint32(address[:])+uint32(offset))
	return netip.PrefixFrom(netip.AddrFrom4(address), s.Prefix.Bits())
}

// formatCommand returns the line of addressFile that gives id its address.
func (s subnet) formatCommand(id mesh.NodeID) string {
	return fmt.Sprintf("address replace %s broadcast + dev %s\n", s.getAddress(id), s.Interface)
}

// countAddresses returns the number of hosts that a subnet needs for the addresses of all members to differ.
func countAddresses(registry *identity.Registry) int {
	var droneCount, handheldCount int
	for member := range registry.All() {
		if member.ID.IsDrone() {
			droneCount = max(droneCount, member.ID.Index()+1)
		} else {
			handheldCount = max(handheldCount, member.ID.Index()+1)
		}
	}
	return droneCount + handheldCount
}
