package archive

// OpenView returns a read-only Archive with the present records, which later writes do not change. Until release is
// called, a keeps the files that it no longer lists. OpenView does not access the disk, but release does.
func (a *Archive) OpenView() (view *Archive, release func() error) {
	a.viewCount.Add(1) // precedes the read of a.current, so that no file of that version is removed
	a.readMutex.RLock()
	defer a.readMutex.RUnlock()
	view = &Archive{config: a.config, current: a.current.clone(), isClosed: a.isClosed}
	for position := range view.current.indexes {
		// A rebuild of the shared index would drop the records that a later version has deleted.
		index := &view.current.indexes[position]
		index.source = newIndexSource(index.source.contents.Load())
	}
	return view, func() error {
		a.viewCount.Add(-1)
		a.writeMutex.Lock()
		defer a.writeMutex.Unlock()
		if a.isClosed || !a.manifest.isCurrent { // saveManifest removes the files
			return nil
		}
		return a.removeUnlisted()
	}
}
