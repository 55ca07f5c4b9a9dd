package zone

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"
	"time"
)

// Source is where a Book gets its rules. Its methods may block, and a Book calls one at a time.
type Source interface {
	Names() ([]string, error)
	Changes(name string) ([]Change, error)
}

// Book is a Finder that asks its Source for each zone when that is first wanted, and never waits for it.
type Book struct {
	source Source
	asking sync.Mutex

	mu      sync.RWMutex
	rules   map[string]*Rules // by name in lower case; nil for a zone that has yet to be read
	pending map[string]*Pending
	failure error // of the latest question
}

// Pending is the error for a zone whose rules are being read.
type Pending struct {
	done    context.Context // ends with the question, or with the patience for it
	failure error           // of the question before this one, or nil
}

// patience bounds the wait for one question. Postgres needs about a tenth of it.
const patience = time.Second

func (p *Pending) Error() string {
	return fmt.Sprint("the node has yet to read the rules of the time zone from Postgres: ", cmp.Or[any](p.failure, "it has had no answer"))
}

// Patiently repeats a try that fails with Pending, for as long as the Source answers promptly. It calls stepAside before each wait.
func Patiently(try func() error, stepAside func()) error {
	for last := (*Pending)(nil); ; {
		err := try()
		p, isPending := errors.AsType[*Pending](err)
		if !isPending || p == last || p.failure != nil {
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

func (b *Book) readRules(key string) error {
	changes, err := b.source.Changes(key)
	if err == nil {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.rules[key] = New(key, changes)
	}
	return err
}

func (b *Book) readNames() error {
	names, err := b.source.Names()
	if err != nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.rules == nil {
		b.rules = make(map[string]*Rules, len(names))
	}
	for _, name := range names {
		if key := strings.ToLower(name); b.rules[key] == nil {
			b.rules[key] = nil
		}
	}
	return nil
}

// ErrChanged says that whatever has used a Book's rules must start again.
var ErrChanged = errors.New("the rules of a time zone have changed in Postgres")

// Watch asks each hour for the names and the zones that have been read, until the context ends. The source's data changes with
// its machine's, a few times a year. A question that fails waits for the next hour.
func (b *Book) Watch(ctx context.Context, changed func(error)) {
	for hours := time.Tick(time.Hour); ; {
		select {
		case <-ctx.Done():
			return
		case <-hours:
		}
		if names := b.reread(); names != nil {
			changed(fmt.Errorf("%w: %s", ErrChanged, strings.Join(names, ", ")))
		}
	}
}

func (b *Book) reread() (changed []string) {
	b.mu.RLock()
	known := maps.Clone(b.rules)
	b.mu.RUnlock()
	if known == nil || b.inTurn(b.readNames) != nil {
		return nil
	}
	for key, was := range known {
		if was != nil && b.inTurn(func() error { return b.readRules(key) }) == nil {
			if now, _ := b.Find(key); now != was {
				changed = append(changed, key)
			}
		}
	}
	return changed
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
		b.pending[key] = &Pending{done, b.failure}
		go func() {
			defer end()
			err := b.inTurn(question)
			b.mu.Lock()
			defer b.mu.Unlock()
			delete(b.pending, key)
			b.failure = err
		}()
	}
	return b.pending[key]
}
