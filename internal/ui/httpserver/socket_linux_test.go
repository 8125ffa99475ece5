package httpserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPauseBeforeTheSocketQueryIsNotCountedTwice(t *testing.T) {
	var resumedAt time.Time
	readAt := timeQuery(func() {
		if resumedAt.IsZero() {
			time.Sleep(50 * time.Millisecond)
			resumedAt = time.Now()
		}
	})
	require.False(t, readAt.Before(resumedAt))
}
