//go:build cgo

// Package bridge is the native core behind levada.h: it turns the JSON of ../json.md into calls of the Go client, and what
// that shows into events. It owns the open clients, and lets no panic out. Any goroutine may use anything here.
package bridge

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"

	jsonv2 "github.com/go-json-experiment/json"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/client/sqlite"
)

var (
	sessions   sync.Map // by their handles
	lastHandle atomic.Uintptr
)

type options struct {
	Addrs          []string                   `json:"addrs"`
	User           string                     `json:"user"`
	Directory      string                     `json:"directory"`
	Token          string                     `json:"token"`
	Queries        map[string]json.RawMessage `json:"queries"`
	Tables         []string                   `json:"tables"`
	Trace          bool                       `json:"trace"`
	ResetIfDamaged bool                       `json:"reset_if_damaged"`
}

// session is one client, with what its host has been told.
type session struct {
	options options
	client  *client.Client
	store   *sqlite.Store // nil without a directory, and once it is released
	tokens  tokens
	news    news
	waker   sync.WaitGroup

	mu        sync.Mutex // is held during each call
	queries   map[uint32]*shownQuery
	told      told
	loggedOut bool
}

// Open is levada_open. Wake may be nil.
func Open(text []byte, wake func()) []byte {
	return reply(func() (any, error) {
		s := &session{queries: map[uint32]*shownQuery{}}
		if err := decode(text, &s.options); err != nil {
			return nil, err
		}
		s.news.ring, s.news.rung = make(chan struct{}, 1), true
		s.tokens.ask, s.tokens.given = s.news.askForToken, s.options.Token
		err := s.start()
		if errors.Is(err, client.ErrDamaged) && s.options.ResetIfDamaged {
			if err = sqlite.Delete(s.options.Directory, s.options.User); err == nil {
				err = s.start()
			}
		}
		if err != nil {
			return nil, err
		}
		if wake != nil {
			first := s.client.Snapshot()
			s.waker.Go(func() { s.keepWaking(wake, first) })
		}
		handle := lastHandle.Add(1)
		sessions.Store(handle, s)
		return map[string]any{"client": handle}, nil
	})
}

func (s *session) start() (err error) {
	o := client.Options{
		Addrs: s.options.Addrs, User: s.options.User, Tables: s.options.Tables, Token: s.tokens.next, Recover: true, Relays: true,
		Logger: slog.New(slog.DiscardHandler), Observer: s.news.observer(s.options.Trace),
	}
	if o.User == "" && s.options.Token != "" {
		return badRequest(`give the token's "sub" as "user"`)
	} else if o.User == "" {
		o.Token = client.SignedOut
	}
	if len(o.Addrs) == 0 {
		return badRequest(`give the nodes' addresses as "addrs"`)
	} else if err := client.CheckAddrs(o.Addrs); err != nil {
		return badRequest("%v", err)
	}
	if s.options.Directory != "" {
		if s.store, err = sqlite.Open(s.options.Directory, o.User); err != nil {
			return storageError{err}
		}
		o.Store = s.store
		defer func() {
			if s.client == nil { // also after a panic
				_ = s.store.Close() // nothing was written
			}
		}()
	}
	if s.client, err = client.New(o); err != nil {
		return storageError{err}
	}
	return nil
}

// Call is levada_call.
func Call(handle uintptr, text []byte) []byte {
	return reply(func() (any, error) {
		return locked(handle, func(s *session) (any, error) { return s.call(text) })
	})
}

// Events is levada_events. A client that is closed has the one event "ended".
func Events(handle uintptr) []byte {
	list, err := safely(func() (any, error) {
		return locked(handle, func(s *session) (any, error) { return s.events(), nil })
	})
	if err != nil {
		list = []any{endedEvent(err)}
	}
	return encode(list)
}

// Close is levada_close.
func Close(handle uintptr) {
	found, open := sessions.LoadAndDelete(handle)
	if !open {
		return
	}
	s := found.(*session)
	_, _ = safely(func() (any, error) { // the host can do nothing about a failure here
		defer s.waker.Wait()
		s.mu.Lock()
		defer s.mu.Unlock()
		defer s.release()
		s.acknowledge()
		return nil, nil
	})
}

// release ends the client, and lets another open its store.
func (s *session) release() {
	if store := s.store; store != nil {
		defer store.Close()
	}
	s.store = nil
	s.client.Close()
}

func locked(handle uintptr, work func(*session) (any, error)) (any, error) {
	found, open := sessions.Load(handle)
	if !open {
		return nil, client.ErrClosed
	}
	s := found.(*session)
	s.mu.Lock()
	defer s.mu.Unlock()
	return work(s)
}

func safely(work func() (any, error)) (value any, err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("%w: %v\n%s", client.ErrPanic, p, debug.Stack())
		}
	}()
	return work()
}

func reply(work func() (any, error)) []byte {
	value, err := safely(work)
	if err != nil {
		value = map[string]any{"error": describe(err)}
	} else if value == nil {
		value = struct{}{}
	}
	return encode(value)
}

// ready is JSON that needs no further look.
type ready []byte

func encode(value any) []byte {
	if text, ok := value.(ready); ok {
		return text
	}
	text, err := json.Marshal(value)
	if err != nil {
		text, _ = json.Marshal(map[string]any{"error": failure{"internal", err.Error()}}) // two strings
	}
	return text
}

// decode is strict, since a field that is misspelt or given twice would otherwise be lost without a word.
func decode(text []byte, into any) error {
	err := jsonv2.Unmarshal(text, into, jsonv2.RejectUnknownMembers(true))
	if err != nil {
		return badRequest("%.300s", strings.TrimPrefix(err.Error(), "json: "))
	}
	return nil
}
