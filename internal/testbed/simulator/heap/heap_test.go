package heap

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestGarbageIsBoundedUnlessCollectionWouldDominate(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: 100, 1 << 30: 100, 8 << 30: 25, 1 << 40: 15} {
		assert.Equal(t, expected, getGCPercent(liveBytes), "%d live bytes", liveBytes)
	}
}
