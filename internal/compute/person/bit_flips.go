package person

import (
	"math/rand/v2"
	"slices"

	"github.com/vuhara/swarmnet/internal/compute/convnet"
)

// BitFlips is bad memory as the testbed gives it to one scan. The zero value is none.
type BitFlips struct {
	Seed uint64
	// WeightCount bits are inverted in one layer of the trunk.
	WeightCount int
	// ActivationInterval, unless zero, is the mean number of the first network's activations from one inverted bit to the next.
	ActivationInterval int
}

// corruptWeights returns n, or a damaged copy, because other scans of the process share n.
func (f BitFlips) corruptWeights(n *network) *network {
	if f.WeightCount == 0 {
		return n
	}
	random, damaged := rand.New(rand.NewPCG(f.Seed, 0)), *n
	index := random.IntN(len(n.trunk))
	damaged.trunk = slices.Clone(n.trunk)
	damaged.trunk[index] = n.trunk[index].FlipBits(f.WeightCount, random)
	return &damaged
}

func (f BitFlips) corruptActivations(stream *convnet.Stream) {
	if f.ActivationInterval == 0 {
		return
	}
	const activationBitCount = 7 // the kernels require that the eighth is zero
	random := rand.New(rand.NewPCG(f.Seed, 1))
	offset := random.IntN(2 * f.ActivationInterval)
	stream.CorruptRow = func(row []byte) {
		for ; offset < len(row); offset += 1 + random.IntN(2*f.ActivationInterval) {
			row[offset] ^= 1 << random.IntN(activationBitCount)
		}
		offset -= len(row)
	}
}
