package service

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

// stalledLoop never runs what is posted, so no write is ever reported.
type stalledLoop struct{ Loop }

func (stalledLoop) Post(func()) {}

func TestMessageThatTheDiskDoesNotStoreGetsAnAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outbox := &Outbox{component: component{service: &Service{config: Config{Loop: stalledLoop{}}}}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := outbox.SendMessage(ctx, message.Request{})
		require.ErrorIs(t, err, store.ErrFull)
		require.ErrorContains(t, err, "has NOT been sent")
	})
}
