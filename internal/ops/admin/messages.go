package admin

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	keptMessages   = 8
	longestMessage = 600
)

// Message is one line of a node's output.
type Message struct {
	Time    time.Time `json:"time"`
	Warning bool      `json:"warning"`
	Text    string    `json:"text"`

	heading string
}

// Messages keeps the latest of each thing that a node has said, so that whoever finds it unwell also learns why.
type Messages struct {
	mu     sync.Mutex
	latest []Message
}

// Tee returns a logger that tells both m and the one given.
func (m *Messages) Tee(logger *slog.Logger) *slog.Logger {
	return slog.New(slog.NewMultiHandler(logger.Handler(), messageHandler{m}))
}

func (m *Messages) list() []Message {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.latest)
}

type messageHandler struct{ *Messages }

func (messageHandler) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo
}
func (h messageHandler) WithAttrs([]slog.Attr) slog.Handler { return h }
func (h messageHandler) WithGroup(string) slog.Handler      { return h }

func (h messageHandler) Handle(_ context.Context, r slog.Record) error {
	text := r.Message
	for attr := range r.Attrs {
		text += fmt.Sprintf(" · %s: %v", attr.Key, attr.Value.Resolve())
	}
	text = fmt.Sprintf("%.*s", longestMessage, strings.Join(strings.Fields(text), " "))
	h.mu.Lock()
	defer h.mu.Unlock()
	h.latest = slices.DeleteFunc(h.latest, func(m Message) bool { return m.heading == r.Message })
	h.latest = append(h.latest[max(0, len(h.latest)+1-keptMessages):],
		Message{Time: r.Time, Warning: r.Level >= slog.LevelWarn, Text: text, heading: r.Message})
	return nil
}
