package service

// ClearInputCache evicts every cached input. It must be called on the loop.
func (s *Service) ClearInputCache() {
	for id := range s.previews.inputs.All() {
		s.previews.inputs.Delete(id)
	}
}
