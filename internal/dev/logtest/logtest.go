// Package logtest gives a test a logger that any goroutine may use, also after the test has ended.
package logtest

import (
	"io"
	"log/slog"
	"sync"
	"testing"
)

// New logs to the test's output until the test ends. NATS calls its handlers even after a connection is closed, and a
// write to the output of an ended test is a data race.
func New(t testing.TB) *slog.Logger {
	o := &output{to: t.Output()}
	t.Cleanup(func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.to = io.Discard
	})
	return slog.New(slog.NewTextHandler(o, nil))
}

type output struct {
	mu sync.Mutex
	to io.Writer
}

func (o *output) Write(line []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.to.Write(line)
}
