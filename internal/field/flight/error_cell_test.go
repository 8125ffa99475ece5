package flight

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpreadsheetErrorInTheFirstColumnIsNoComment(t *testing.T) {
	_, err := parseCSV("time_s,x_m,y_m\n# a comment\n#REF!,0,0\n10,100,50\n20,200,100\n")
	require.EqualError(t, err, "line 3: the first column has the spreadsheet error #REF!")
}
