// Package doctor checks what a node needs from its configuration, Postgres, the log and the machine, and says how to
// mend what is wrong. It takes back whatever it tries in them, so it may run before the first start or beside a cluster.
package doctor

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"time"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/ops/config"
	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/sys/redact"
)

const (
	patience     = 15 * time.Second // for each part
	shortRequest = 3 * time.Second
)

// Options are the flags of the node to be checked.
type Options struct {
	Upstream, Records string
	ConfigFile, Data  string
	Log               changelog.Config // without URLs for an embedded one
	CarriesLog        bool             // its servers run inside the nodes
	WriteConnections  int
	AnyQuery          bool
	AllColumns        bool
	AllowWeakSecrets  bool
	WeakFlags         []error // the secrets among the flags that could be guessed
}

// doctor prints as it goes, since a part that is out of reach takes a while.
type doctor struct {
	Options
	out                io.Writer
	failures, warnings int

	config     *config.Config       // nil if it is wrong
	postgres   *inspect.Examination // nil if it is unfit
	slotIsRead bool
}

var silent = slog.New(slog.DiscardHandler)

// Run prints its findings, and reports whether a node could run.
func Run(ctx context.Context, options Options, out io.Writer) bool {
	d := &doctor{Options: options, out: out}
	for _, part := range []struct {
		name  string
		check func(context.Context)
	}{
		{"Configuration", d.checkConfig}, {"Postgres", d.checkPostgres}, {"Backend", d.checkBackend},
		{"Log", d.checkLog}, {"Machine", d.checkMachine},
	} {
		fmt.Fprintln(out, part.name)
		ctx, cancel := context.WithTimeout(ctx, patience)
		part.check(ctx)
		cancel()
	}
	fmt.Fprintf(out, "\n%d to mend, %d to consider.\n", d.failures, d.warnings)
	return d.failures == 0
}

func (d *doctor) say(mark, format string, args ...any) {
	text := strings.ReplaceAll(redact.URLs(fmt.Sprintf(format, args...)), "\n", "\n        ")
	fmt.Fprintf(d.out, "  %-5s %s\n", mark, text)
}

func (d *doctor) ok(format string, args ...any) { d.say("ok", format, args...) }

// note is for advice that is no sign of anything wrong.
func (d *doctor) note(format string, args ...any) { d.say("note", format, args...) }

// warn is for what works now and may hurt later. Like fail, it is given the fix too.
func (d *doctor) warn(format string, args ...any) {
	d.warnings++
	d.say("warn", format, args...)
}

func (d *doctor) fail(format string, args ...any) {
	d.failures++
	d.say("FAIL", format, args...)
}
