package message

import (
	"cmp"
	"iter"
	"slices"
)

// sparseSlice is a slice of pointers whose nil elements take almost no memory. It holds the state of a
// message's undelivered recipients: one absent handheld keeps an all-hands message open indefinitely.
type sparseSlice[T any] struct {
	elements   []sparseElement[T] // ascending by index; fewer than three quarters are nil
	valueCount int                // elements that are not nil
}

type sparseElement[T any] struct {
	index int
	value *T
}

func (s *sparseSlice[T]) findElement(index int) (elementIndex int, found bool) {
	return slices.BinarySearchFunc(s.elements, index, func(element sparseElement[T], target int) int { return cmp.Compare(element.index, target) })
}

func (s *sparseSlice[T]) getValue(index int) *T {
	if elementIndex, found := s.findElement(index); found {
		return s.elements[elementIndex].value
	}
	return nil
}

// setValue stores value, which must not be nil, at index.
func (s *sparseSlice[T]) setValue(index int, value *T) {
	elementIndex, found := s.findElement(index)
	if !found {
		s.elements = slices.Insert(s.elements, elementIndex, sparseElement[T]{index: index})
	}
	if s.elements[elementIndex].value == nil {
		s.valueCount++
	}
	s.elements[elementIndex].value = value
}

// deleteValue makes the element at index nil, in amortized logarithmic time.
func (s *sparseSlice[T]) deleteValue(index int) {
	elementIndex, found := s.findElement(index)
	if !found || s.elements[elementIndex].value == nil {
		return
	}
	s.elements[elementIndex].value = nil
	s.valueCount--
	if s.valueCount <= len(s.elements)/4 {
		remaining := slices.DeleteFunc(s.elements, func(element sparseElement[T]) bool { return element.value == nil })
		s.elements = append([]sparseElement[T](nil), remaining...) // releases the larger array
	}
}

// iterateValues yields the values by ascending index. No element may be added or deleted meanwhile.
func (s *sparseSlice[T]) iterateValues() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for _, element := range s.elements {
			if element.value != nil && !yield(element.value) {
				return
			}
		}
	}
}
