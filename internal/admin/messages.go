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
	return slog.New(slog.NewMultiHandler(logger.Handler(), keeper{m}))
}

func (m *Messages) list() []Message {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.latest)
}

type keeper struct{ *Messages }

func (keeper) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelInfo }
func (k keeper) WithAttrs([]slog.Attr) slog.Handler             { return k }
func (k keeper) WithGroup(string) slog.Handler                  { return k }

func (k keeper) Handle(_ context.Context, r slog.Record) error {
	text := r.Message
	for attr := range r.Attrs {
		text += fmt.Sprintf(" · %s: %v", attr.Key, attr.Value)
	}
	text = fmt.Sprintf("%.*s", longestMessage, strings.Join(strings.Fields(text), " "))
	k.mu.Lock()
	defer k.mu.Unlock()
	k.latest = slices.DeleteFunc(k.latest, func(m Message) bool { return m.heading == r.Message })
	k.latest = append(k.latest[max(0, len(k.latest)+1-keptMessages):],
		Message{Time: r.Time, Warning: r.Level >= slog.LevelWarn, Text: text, heading: r.Message})
	return nil
}
