package flight

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTotalRowIsNoFlight(t *testing.T) {
	const table = "drone,time_s,x_m,y_m\na,0,10,20\na,5,30,40\n"
	expected, err := parseCSV(table)
	require.NoError(t, err)
	for _, row := range []string{"Total,5,40,60", "Grand total:,,40,60"} {
		actual, err := parseCSV(table + row)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
