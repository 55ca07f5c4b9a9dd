package zone

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

// Source is where a Book gets its rules. Its methods may block, and a Book calls one at a time.
type Source interface {
	Names() ([]string, error)
	Changes(names ...string) ([][]Change, error)
}

// Book is a Finder that asks its Source for each zone when that is first wanted, and never waits for it.
type Book struct {
	source    Source
	asking    sync.Mutex
	confirmed uint64 // the run of Confirm's last success

	mu      sync.RWMutex
	rules   map[string]*Rules // by name in lower case; nil for a zone that has yet to be read
	pending map[string]*Pending
	failing bool // the latest question has failed
}

// Pending is the error for a zone whose rules are being read.
type Pending struct {
	done    context.Context // ends with the question, or with the patience for it
	failing bool            // the question before this one has failed
}

// patience bounds the wait for one question. Postgres needs a small part of it.
const patience = time.Second

// Error goes to clients, so it leaves out the failure, which may have Postgres's address.
func (p *Pending) Error() string {
	return "the node has yet to read the rules of the time zone from Postgres"
}

// Patiently repeats a try that fails with Pending, for as long as the Source answers promptly. It calls stepAside before each wait.
func Patiently(try func() error, stepAside func()) error {
	for last := (*Pending)(nil); ; {
		err := try()
		p, isPending := errors.AsType[*Pending](err)
		if !isPending || p == last || p.failing {
			return err
		}
		stepAside()
		<-p.done.Done()
		last = p
	}
}

// NewBook returns a book that has asked nothing yet.
func NewBook(source Source) *Book { return &Book{source: source, pending: map[string]*Pending{}} }

// Find implements Finder. A name that the source lacks costs it nothing, once the names have been read.
func (b *Book) Find(name string) (*Rules, error) {
	key := strings.ToLower(name)
	b.mu.RLock()
	rules, exists := b.rules[key]
	hasNames := b.rules != nil
	b.mu.RUnlock()
	switch {
	case rules != nil:
		return rules, nil
	case !hasNames:
		return nil, b.ask("", b.readNames)
	case !exists:
		return nil, unknown(name)
	}
	return nil, b.ask(key, func() error { return b.readRules(key) })
}

// read fills in the rules of some zones, unless the source has lost their names.
func (b *Book) read(all map[string]*Rules, keys ...string) error {
	keys = slices.DeleteFunc(keys, func(key string) bool { _, exists := all[key]; return !exists })
	changes, err := b.source.Changes(keys...)
	if err != nil {
		return err
	}
	for i, key := range keys {
		all[key] = New(key, changes[i])
	}
	return nil
}

// replace is called only by a question that has its turn. Such a question can therefore read b.rules without the lock.
func (b *Book) replace(rules map[string]*Rules) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.rules = rules
}

func (b *Book) readRules(key string) error {
	if b.rules[key] != nil {
		return nil
	}
	all := maps.Clone(b.rules)
	err := b.read(all, key)
	b.replace(all)
	return err
}

// names returns the rules of a book that has read no zone.
func (b *Book) names() (map[string]*Rules, error) {
	names, err := b.source.Names()
	if err != nil {
		return nil, err
	}
	all := make(map[string]*Rules, len(names))
	for _, name := range names {
		all[strings.ToLower(name)] = nil
	}
	return all, nil
}

func (b *Book) readNames() error {
	if b.rules != nil {
		return nil
	}
	all, err := b.names()
	b.replace(all)
	return err
}

// ErrChanged says that whatever has used a Book's rules must start again.
var ErrChanged = errors.New("the rules of a time zone have changed in Postgres")

// Confirm reads the rules again, unless it has done so for this run of the source's server. That is how a server gets other
// data: a session of Postgres keeps each zone as it first read it. The error is ErrChanged, once, or else the source's.
// One goroutine may call it.
func (b *Book) Confirm(run uint64) error {
	if run == b.confirmed {
		return nil
	}
	err := b.inTurn(b.reread)
	if err == nil || errors.Is(err, ErrChanged) {
		b.confirmed = run
	}
	return err
}

// Watch reads the rules again each hour, until the context ends. If the files of a running Postgres are replaced, its new
// sessions have other rules than its old ones, and nothing announces that. A question that fails waits for the next hour.
func (b *Book) Watch(ctx context.Context, changed func(error)) {
	for hours := time.Tick(time.Hour); ; {
		select {
		case <-ctx.Done():
			return
		case <-hours:
		}
		if err := b.inTurn(b.reread); errors.Is(err, ErrChanged) {
			changed(err)
		}
	}
}

// reread asks for the names, and for each zone that has been read. It replaces all of those, or none.
func (b *Book) reread() error {
	was := b.rules
	if was == nil {
		return nil
	}
	used := slices.DeleteFunc(slices.Sorted(maps.Keys(was)), func(key string) bool { return was[key] == nil })
	all, err := b.names()
	if err == nil {
		err = b.read(all, slices.Clone(used)...)
	}
	if err != nil {
		return err
	}
	b.replace(all)
	if changed := slices.DeleteFunc(used, func(key string) bool { return all[key] == was[key] }); len(changed) > 0 {
		return fmt.Errorf("%w: %s", ErrChanged, strings.Join(changed, ", "))
	}
	return nil
}

func (b *Book) inTurn(question func() error) error {
	b.asking.Lock()
	defer b.asking.Unlock()
	return question()
}

// ask starts a question, unless that is under way.
func (b *Book) ask(key string, question func() error) *Pending {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.pending[key] == nil {
		done, end := context.WithTimeout(context.Background(), patience)
		b.pending[key] = &Pending{done, b.failing}
		go func() {
			defer end()
			err := b.inTurn(question)
			b.mu.Lock()
			defer b.mu.Unlock()
			delete(b.pending, key)
			b.failing = err != nil
		}()
	}
	return b.pending[key]
}
