package job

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
