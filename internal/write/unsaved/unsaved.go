// Package unsaved tells an operator of rejected and held writes: whose they were, what they wrote to, and their codes.
//
// It is never given a write's values, nor a message, which could quote one. Its memory and its lines are bounded, and one user's
// flood hides no other user's failure. Any goroutine may use a Log.
package unsaved

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// Message is that of each line.
const Message = "a write was not saved"

// Kept is how many failures a node remembers.
const Kept = 50

const (
	keptOfUser              = 5
	linesPerMinute, ofAUser = 1000, 20
	longestName, mostTables = 100, 4
)

// Failure is the latest of some writes that failed alike.
type Failure struct {
	Time  time.Time     `json:"time"`
	User  string        `json:"user"`
	What  string        `json:"what"` // as in "update job, insert part", or "mutator assign"
	Code  protocol.Code `json:"code"`
	Count int           `json:"count"`
	// Omitted counts the user's earlier failures of other kinds, whose place it has taken.
	Omitted int `json:"omitted,omitempty"`
}

// Log has a node's failures.
type Log struct {
	logger *slog.Logger

	mu       sync.Mutex
	latest   []Failure // the newest last
	began    time.Time // the present minute
	lines    int       // in it
	ofUser   map[string]int
	unlogged int // since the last line
}

// New returns a Log that writes its lines to a logger.
func New(logger *slog.Logger) *Log { return &Log{logger: logger} }

// Add notes a failure. The schema, which may be nil, tells a table's name from other text that a client has put in its place.
func (l *Log) Add(user string, write *protocol.Write, schema *row.Schema, code protocol.Code) {
	f := Failure{Time: time.Now(), User: fmt.Sprintf("%.*s", longestName, user), What: describe(write, schema), Code: code, Count: 1}
	l.mu.Lock()
	l.remember(f)
	unlogged, logs := l.takeLine(f)
	l.mu.Unlock()
	attrs := []any{"user", f.User, "write", f.What, "code", f.Code}
	if unlogged > 0 {
		attrs = append(attrs, "unlogged_before", unlogged)
	}
	if logs {
		l.logger.Info(Message, attrs...)
	}
}

func (l *Log) remember(f Failure) {
	ofUser, evicted := 0, -1
	for i, had := range slices.Backward(l.latest) {
		if had.User != f.User {
			continue
		} else if had.What == f.What && had.Code == f.Code {
			f.Count, f.Omitted, evicted = had.Count+1, had.Omitted, i
			break
		} else if ofUser++; ofUser == keptOfUser {
			f.Omitted, evicted = had.Count+had.Omitted, i
		}
	}
	if evicted < 0 && len(l.latest) == Kept {
		evicted = 0
	}
	if evicted >= 0 {
		l.latest = slices.Delete(l.latest, evicted, evicted+1)
	}
	l.latest = append(l.latest, f)
}

func (l *Log) takeLine(f Failure) (unlogged int, ok bool) {
	if f.Time.Sub(l.began) >= time.Minute {
		l.began, l.lines, l.ofUser = f.Time, 0, map[string]int{}
	}
	if l.lines == linesPerMinute || l.ofUser[f.User] == ofAUser {
		l.unlogged++
		return 0, false
	}
	l.lines++
	l.ofUser[f.User]++
	unlogged, l.unlogged = l.unlogged, 0
	return unlogged, true
}

// Latest returns those that it remembers, the newest last.
func (l *Log) Latest() []Failure {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.latest)
}

func describe(write *protocol.Write, schema *row.Schema) string {
	if write.Mutator != "" {
		return fmt.Sprintf("mutator %.*s", longestName, write.Mutator)
	}
	var parts []string
	for _, op := range write.Ops {
		table := op.Table()
		if schema == nil || schema.TableCalled(table) == nil && schema.Lacks[table].Reason == "" {
			table = "an unknown table"
		}
		for verb, name := range map[string]string{"insert": op.Insert, "update": op.Update, "upsert": op.Upsert, "delete": op.Delete} {
			if name != "" && !slices.Contains(parts, verb+" "+table) {
				parts = append(parts, verb+" "+table)
			}
		}
		if len(parts) > mostTables {
			return strings.Join(parts[:mostTables], ", ") + ", …"
		}
	}
	if parts == nil {
		return "one that the device has kept back"
	}
	return strings.Join(parts, ", ")
}
