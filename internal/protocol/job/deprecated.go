package job

import "iter"

// Get is Find without its error. It goes away once its callers have moved.
func (l *ledger) Get(id string) (Status, bool) {
	status, err := l.Find(id)
	return status, err == nil
}

// GetByKey is FindByKey without its error. It goes away once its callers have moved.
func (l *ledger) GetByKey(key string) (Status, bool) {
	status, err := l.FindByKey(key)
	return status, err == nil
}

// Select is Read without its errors. It goes away once its callers have moved.
func (l *ledger) Select(beforeID string) (iter.Seq[Status], bool) {
	jobs, err := l.Read(beforeID)
	return func(yield func(Status) bool) {
		for status, err := range jobs {
			if err == nil && !yield(status) {
				return
			}
		}
	}, err == nil
}
