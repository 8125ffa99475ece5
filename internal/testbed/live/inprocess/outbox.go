package inprocess

import (
	"sync/atomic"

	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
)

// RefuseMessagesUntil returns an Options.Adapt under which every outbox is full while isOpen is false.
func RefuseMessagesUntil(isOpen *atomic.Bool) func(*service.Member) {
	return func(member *service.Member) { member.Messages = switchedOutbox{member.Messages, isOpen} }
}

type switchedOutbox struct {
	service.Messages
	isOpen *atomic.Bool
}

func (o switchedOutbox) Send(request message.Request) (message.Status, error) {
	if !o.isOpen.Load() {
		return message.Status{}, message.ErrOutboxFull
	}
	return o.Messages.Send(request)
}
