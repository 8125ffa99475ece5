package rowstream

import (
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/cpu"
)

// getMemory returns the bytes that hold samples, in the processor's byte order.
func getMemory(samples []uint16) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(samples))), 2*len(samples))
}

// ReadSamples fills samples from the first 2*len(samples) bytes of data.
func ReadSamples(samples []uint16, data []byte, order binary.ByteOrder) {
	memory := getMemory(samples)
	copy(memory, data[:len(data):len(data)][:len(memory)])
	if (order == binary.BigEndian) != cpu.IsBigEndian {
		for index, sample := range samples {
			samples[index] = sample<<8 | sample>>8
		}
	}
}

// GetSampleBytes returns samples in little-endian order. The result may share their memory, and must not be modified.
func GetSampleBytes(samples []uint16) []byte {
	if cpu.IsBigEndian {
		encoded, _ := binary.Append(nil, binary.LittleEndian, samples) // fails only for a type without a fixed size
		return encoded
	}
	return getMemory(samples)
}
