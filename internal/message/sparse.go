package message

import (
	"cmp"
	"iter"
	"slices"
)

// sparseSlice is a slice of pointers whose nil elements take no memory. It holds the state of a message's
// undelivered recipients: one absent handheld keeps an all-hands message open indefinitely.
type sparseSlice[T any] []sparseElement[T]

type sparseElement[T any] struct {
	index int
	value *T
}

func (s sparseSlice[T]) findPosition(index int) (position int, found bool) {
	return slices.BinarySearchFunc(s, index, func(element sparseElement[T], target int) int { return cmp.Compare(element.index, target) })
}

func (s sparseSlice[T]) getValue(index int) *T {
	if position, found := s.findPosition(index); found {
		return s[position].value
	}
	return nil
}

// setValue stores value at index. A nil value removes the element.
func (s *sparseSlice[T]) setValue(index int, value *T) {
	switch position, found := s.findPosition(index); {
	case found && value != nil:
		(*s)[position].value = value
	case value != nil:
		*s = slices.Insert(*s, position, sparseElement[T]{index, value})
	case found:
		if *s = slices.Delete(*s, position, position+1); len(*s) < cap(*s)/4 {
			*s = append(sparseSlice[T](nil), *s...)
		}
	}
}

// iterateValues yields the values by ascending index. No element may be added or removed meanwhile.
func (s sparseSlice[T]) iterateValues() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for _, element := range s {
			if !yield(element.value) {
				return
			}
		}
	}
}
