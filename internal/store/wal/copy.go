package wal

import "slices"

// watermarkVersion is the first version whose directory always has the watermark file.
const watermarkVersion = 5

// DescribeMissingFiles returns what shows that the directory is a part of a log, or "". A start takes such a directory for
// a new log, or for one whose watermark is damaged, but a copy must have every file.
func (r *Recovery) DescribeMissingFiles() string {
	segments := slices.Concat(r.log.active, r.log.spares)
	switch {
	case r.isWatermarkIntact && len(segments) > 0:
		return ""
	case len(r.log.active) == 0:
		return "it has no log file with a commit"
	case slices.ContainsFunc(segments, func(current *segment) bool { return current.version >= watermarkVersion }):
		return "the file " + watermarkName + " is missing or damaged, so the log may lack its end"
	}
	return ""
}
