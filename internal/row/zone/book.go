package zone

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

// Source is where a Book gets its rules. Its methods may block.
type Source interface {
	Names() ([]string, error)
	// Changes reads each zone before it takes the next name.
	Changes(names iter.Seq[string], found func([]Change)) error
}

// Book is a Finder that asks its Source for each zone when that is first wanted, and never waits for it. One goroutine
// reads all the zones that are wanted, in one session, and first those that most queries wait for.
type Book struct {
	source Source

	mu      sync.RWMutex
	edition *edition
	run     uint64 // as Outlived was last told
}

// edition is what a Book has read since it last forgot all. Book.mu guards it.
type edition struct {
	// names are in lower case, each with the name by which the source has that zone. It is nil until they are read.
	names   map[string]string
	rules   map[string]*Rules
	pending []*Pending // the oldest first; a goroutine is reading exactly if there are any
	failed  time.Time
}

// Pending is the error for a zone whose rules are being read.
type Pending struct {
	name   string
	wanted int // how many times
	failed bool
	done   chan struct{}
}

// Error goes to clients, so it leaves out the failure, which may have Postgres's address.
func (p *Pending) Error() string {
	return "the node has yet to read the rules of the time zone from Postgres"
}

// Outcome reports whether the zone is worth asking for again, and if so whether the source has failed to give it.
func (p *Pending) Outcome() (done, failed bool) {
	select {
	case <-p.done:
		return true, p.failed
	default:
		return false, false
	}
}

// Patiently repeats a try that fails with Pending, until the Source fails.
func Patiently(try func() error) error {
	for {
		err := try()
		p, isPending := errors.AsType[*Pending](err)
		if !isPending {
			return err
		} else if <-p.done; p.failed {
			return err
		}
	}
}

// NewBook returns a book that has asked nothing yet.
func NewBook(source Source) *Book {
	b := &Book{source: source}
	b.Forget()
	return b
}

// Forget has each zone read again when it is next wanted.
func (b *Book) Forget() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.edition = &edition{rules: map[string]*Rules{}}
}

// Outlived reports whether the source's server is in another run than at the last call. That is how a server gets other
// data: a session of Postgres keeps each zone as it first read it.
func (b *Book) Outlived(run uint64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	was := b.run
	b.run = run
	return run != was
}

// Find implements Finder. A name that the source lacks costs it nothing, once the names have been read.
func (b *Book) Find(name string) (*Rules, error) {
	key := strings.ToLower(name)
	b.mu.RLock()
	rules := b.edition.rules[key]
	b.mu.RUnlock()
	if rules != nil {
		return rules, nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	e := b.edition
	switch {
	case e.rules[key] != nil:
		return e.rules[key], nil
	case e.names == nil:
		key = "" // all wait together, so that made-up names take no room
	case e.names[key] == "":
		return nil, unknown(name)
	}
	i := slices.IndexFunc(e.pending, func(p *Pending) bool { return p.name == key })
	if i < 0 {
		if i, e.pending = len(e.pending), append(e.pending, &Pending{name: key, done: make(chan struct{})}); i == 0 {
			go b.read(e, e.pending[0], time.Until(e.failed.Add(restAfterFailure)))
		}
	}
	e.pending[i].wanted++
	return nil, e.pending[i]
}

// restAfterFailure keeps a Postgres that is in trouble from more than one login a second.
const restAfterFailure = time.Second

// read answers questions, from a first one on, until there is none.
func (b *Book) read(e *edition, asked *Pending, after time.Duration) {
	time.Sleep(after)
	var err error
	if asked.name == "" {
		var names map[string]string
		if names, err = b.names(); err == nil {
			b.answer(e, asked, func() { e.names = names })
		}
	} else {
		questions := func(yield func(string) bool) {
			for asked != nil && yield(b.nameInSource(e, asked.name)) {
			}
		}
		err = b.source.Changes(questions, func(changes []Change) {
			rules := New(asked.name, changes)
			asked = b.answer(e, asked, func() { e.rules[rules.Name] = rules })
		})
	}
	if err != nil && asked != nil {
		b.mu.Lock()
		defer b.mu.Unlock()
		e.failed = time.Now()
		e.endAll(e == b.edition)
	}
}

func (b *Book) nameInSource(e *edition, name string) string {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return e.names[name]
}

// answer ends a question, and returns the next one, or nil.
func (b *Book) answer(e *edition, p *Pending, note func()) *Pending {
	b.mu.Lock()
	defer b.mu.Unlock()
	note()
	close(p.done)
	if e.pending = slices.DeleteFunc(e.pending, func(q *Pending) bool { return q == p }); e != b.edition {
		e.endAll(false)
	}
	if len(e.pending) == 0 {
		return nil
	}
	return slices.MaxFunc(e.pending, func(p, q *Pending) int { return p.wanted - q.wanted })
}

func (e *edition) endAll(failed bool) {
	for _, p := range e.pending {
		p.failed = failed
		close(p.done)
	}
	e.pending = nil
}

// names returns those of an edition.
func (b *Book) names() (map[string]string, error) {
	names, err := b.source.Names()
	all := make(map[string]string, len(names))
	for _, name := range names {
		all[strings.ToLower(name)] = name
	}
	for _, pair := range renamed {
		for i, name := range pair {
			if key, other := strings.ToLower(name), strings.ToLower(pair[1-i]); all[key] == "" && all[other] != "" {
				all[key] = all[other]
			}
		}
	}
	return all, err
}

// Watch reads the rules again each hour, until the context ends, and tells if any have changed. If the files of a
// running Postgres are replaced, its new sessions have other rules than its old ones, and nothing announces that. A
// question that fails waits for the next hour.
func (b *Book) Watch(ctx context.Context, changed func()) {
	for hours := time.Tick(time.Hour); ; {
		select {
		case <-ctx.Done():
			return
		case <-hours:
		}
		if b.isOutdated() {
			changed()
		}
	}
}

func (b *Book) isOutdated() (outdated bool) {
	b.mu.RLock()
	had, used := b.edition.names, maps.Clone(b.edition.rules)
	b.mu.RUnlock()
	if had == nil {
		return false
	} else if names, err := b.names(); err != nil || !maps.Equal(names, had) {
		return err == nil
	}
	var asked *Rules
	questions := func(yield func(string) bool) {
		for _, asked = range used {
			if outdated || !yield(had[asked.Name]) {
				return
			}
		}
	}
	_ = b.source.Changes(questions, func(changes []Change) { outdated = !slices.Equal(changes, asked.changes) })
	return outdated
}
