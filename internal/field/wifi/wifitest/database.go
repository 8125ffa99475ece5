// Package wifitest writes a regulatory database for tests, which must not depend on the host's.
package wifitest

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

const indoors, radar, automaticWidth = 2, 4, 16

// countries resembles the rules of four countries with their DFS regions, each as start, end and width in MHz, EIRP in dBm, and flags.
var countries = []struct {
	code   string
	region byte
	rules  [][5]uint32
}{
	{"DE", 2, [][5]uint32{{2400, 2483, 40, 20, 0}, {5150, 5250, 80, 23, indoors}, {5470, 5725, 160, 27, radar}, {5725, 5875, 80, 14, 0}}},
	{"IN", 0, [][5]uint32{{2402, 2482, 40, 30, 0}, {5150, 5250, 80, 30, 0}, {5470, 5725, 160, 24, radar}, {5725, 5875, 80, 30, 0}}},
	{"TZ", 2, [][5]uint32{{2402, 2482, 40, 20, 0}, {5170, 5250, 80, 23, indoors}, {5490, 5730, 160, 30, radar}}},
	{"US", 1, [][5]uint32{{2400, 2472, 40, 30, 0}, {5150, 5250, 20, 23, automaticWidth}, {5250, 5350, 80, 24, radar}, {5470, 5730, 160, 24, radar}, {5730, 5850, 80, 30, 0}}},
}

// WriteDatabase returns the path of a new database.
func WriteDatabase(t *testing.T) string {
	table, body := []byte("RGDB\x00\x00\x00\x14"), []byte(nil)
	bodyOffset := len(table) + 4*(len(countries)+1)
	appendOffset := func(target []byte) []byte {
		return binary.BigEndian.AppendUint16(target, uint16((bodyOffset+len(body))/4))
	}
	for _, country := range countries {
		list := []byte{3, byte(len(country.rules)), country.region, 0}
		for _, rule := range country.rules {
			list = appendOffset(list)
			body = binary.BigEndian.AppendUint16(append(body, 16, byte(rule[4])), uint16(100*rule[3]))
			for _, megahertz := range rule[:3] {
				body = binary.BigEndian.AppendUint32(body, 1000*megahertz)
			}
		}
		table = appendOffset(append(table, country.code...))
		body = append(append(body, list...), make([]byte, len(list)%4)...)
	}
	path := filepath.Join(t.TempDir(), "regulatory.db")
	require.NoError(t, os.WriteFile(path, append(append(table, 0, 0, 0, 0), body...), 0o600))
	return path
}
