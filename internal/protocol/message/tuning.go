package message

import (
	"cmp"
	"fmt"
	"math"
)

// Tuning holds the adjustable limits. A zero field selects its default.
type Tuning struct {
	// MaxOutboxMessages (default 32,768) and MaxOutboxBytes (default 64 MiB) limit the undelivered ordinary
	// messages of one handheld and their bodies. One recipient may take 7/16 of them.
	MaxOutboxMessages int `yaml:"max_outbox_messages"`
	MaxOutboxBytes    int `yaml:"max_outbox_bytes"`
	// SentRetentionMessages, if set, is the number of latest messages whose status and idempotency key are
	// kept once they are finished. It saves disk space. It is off because a retry with a forgotten key sends a
	// duplicate; set it only for a program that never retries that late. See journal/message-archive.md.
	SentRetentionMessages int `yaml:"sent_retention_messages"`
	// InboxRetentionMessages (default no limit) and InboxRetentionBytes (default 1 GiB) limit the inbox. At
	// either, the oldest entries that were read are deleted. If there are none, ordinary messages stay in custody.
	InboxRetentionMessages int `yaml:"inbox_retention_messages"`
	InboxRetentionBytes    int `yaml:"inbox_retention_bytes"`
	// AllHandsLogBytes (default 64 MiB) limits a drone's log of the all-hands messages that a handheld still lacks.
	AllHandsLogBytes int `yaml:"all_hands_log_bytes"`
}

// Validate returns an error if a limit is negative.
func (t Tuning) Validate() error {
	for _, field := range []struct {
		key   string
		value int
	}{
		{"max_outbox_messages", t.MaxOutboxMessages}, {"max_outbox_bytes", t.MaxOutboxBytes}, {"sent_retention_messages", t.SentRetentionMessages},
		{"inbox_retention_messages", t.InboxRetentionMessages}, {"inbox_retention_bytes", t.InboxRetentionBytes}, {"all_hands_log_bytes", t.AllHandsLogBytes},
	} {
		if field.value < 0 {
			return fmt.Errorf("tuning.message.%s is %d: expected a positive number", field.key, field.value)
		}
	}
	return nil
}

func (t Tuning) applyDefaults() Tuning {
	t.MaxOutboxMessages = cmp.Or(t.MaxOutboxMessages, 32_768)
	t.MaxOutboxBytes = cmp.Or(t.MaxOutboxBytes, 64<<20)
	t.InboxRetentionMessages = cmp.Or(t.InboxRetentionMessages, math.MaxInt)
	t.InboxRetentionBytes = cmp.Or(t.InboxRetentionBytes, 1<<30)
	return t
}
