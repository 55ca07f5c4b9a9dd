package logtest

import (
	"io"
	"log/slog"
	"strings"
	"testing"
)

type redirected struct {
	testing.TB
	to io.Writer
}

func (r redirected) Output() io.Writer { return r.to }

func TestOnlyLinesAfterTheTestAreDropped(t *testing.T) {
	var lines strings.Builder
	var logger *slog.Logger
	t.Run("ended", func(t *testing.T) {
		logger = New(redirected{t, &lines})
		t.Cleanup(func() { logger.Info("closing") })
	})
	logger.Info("late")
	if got := lines.String(); !strings.HasSuffix(got, "msg=closing\n") {
		t.Errorf("the output is %q", got)
	}
}
