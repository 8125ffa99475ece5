package input

import "regexp"

var summaryLabel = regexp.MustCompile(`(?i)^((grand |sub)?totals?|sum|average):?$`)

// IsSummaryLabel reports whether cell labels a row of totals that a spreadsheet has added to a table.
func IsSummaryLabel(cell string) bool { return summaryLabel.MatchString(cell) }
