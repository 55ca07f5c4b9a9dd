//go:build cgo

package bridge

import (
	"encoding/json"
	"maps"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/client/sqlite"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/protocol"
)

// request is part of each.
type request struct {
	Do string `json:"do"`
}

type handler func(s *session, text []byte) (any, error)

func with[R any](carryOut func(*session, R) (any, error)) handler {
	return func(s *session, text []byte) (any, error) {
		var r R
		if err := decode(text, &r); err != nil {
			return nil, err
		}
		return carryOut(s, r)
	}
}

// plain is for a request that has no fields.
func plain(carryOut func(*session) any) handler {
	return with(func(s *session, _ request) (any, error) { return carryOut(s), nil })
}

var handlers = map[string]handler{
	"open": with((*session).open), "close": with((*session).closeQuery), "handed": with((*session).handed),
	"more":  with((*session).more),
	"write": with((*session).write), "mutate": with((*session).mutate), "is_pending": with((*session).isPending),
	"retry": with((*session).retry), "discard": with((*session).discard),
	"token": with((*session).token), "logout": with((*session).logout),

	"catch_up": with(func(s *session, _ request) (any, error) { return queued(s.client.Barrier()) }),
	"new_id":   plain(func(*session) any { return map[string]any{"id": client.NewTemporaryID()} }),
	"kept":     plain(func(s *session) any { return keptEvent(s.client.KeptWrites()) }),
	"pause":    plain((*session).pause),
	"resume":   plain(func(s *session) any { s.client.Resume(); return nil }),
	"network":  plain(func(s *session) any { s.client.NetworkChanged(); return nil }),
}

func (s *session) call(text []byte) (any, error) {
	name := gjson.GetBytes(text, "do").Str
	handle := handlers[name]
	switch ended := s.client.Err(); {
	case handle == nil && !json.Valid(text):
		return nil, decode(text, new(any))
	case handle == nil:
		return nil, badRequest(`"do" must be one of %s`, strings.Join(slices.Sorted(maps.Keys(handlers)), ", "))
	case ended != nil && (name != "logout" || ended == client.ErrClosed): // a full disk must not keep a user signed in
		return nil, ended
	}
	return handle(s, text)
}

// pause also gives back memory, since a phone ends the largest apps in its background first.
func (s *session) pause() any {
	s.acknowledge()
	s.client.Pause()
	go debug.FreeOSMemory()
	return nil
}

type queuedWrite struct {
	Write uint64            `json:"write"`
	IDs   []json.RawMessage `json:"ids,omitempty"`
}

func queued(w *client.Write, err error) (*queuedWrite, error) {
	if err != nil {
		return nil, err
	}
	return &queuedWrite{Write: w.Ref()}, nil
}

func checkOp(i int, op protocol.Op) error {
	verbs := slices.DeleteFunc([]string{op.Insert, op.Update, op.Upsert, op.Delete, op.Expect}, func(table string) bool { return table == "" })
	if len(verbs) != 1 || op.Row == nil || op.Serial != "" && op.Insert == "" {
		return badRequest(`operation %d must be like {"insert": "TABLE", "row": {…}}, and only an insert takes "serial"`, i+1)
	}
	return nil
}

func (s *session) write(r struct {
	request
	Ops []struct {
		protocol.Op
		condition
	} `json:"ops"`
}) (any, error) {
	var ids []json.RawMessage
	ops := make([]client.Op, len(r.Ops))
	for i, op := range r.Ops {
		if err := checkOp(i, op.Op); err != nil {
			return nil, err
		}
		if op.Serial != "" {
			if op.Row[op.Serial] == nil {
				op.Row[op.Serial] = strconv.AppendInt(nil, int64(client.NewTemporaryID()), 10)
			}
			op.Row[op.Serial] = json.RawMessage(gjson.ParseBytes(op.Row[op.Serial]).String()) // an integer may come as a string
			ids = append(ids, op.Row[op.Serial])
		}
		ops[i] = op.on(client.RawOp(op.Op))
	}
	w, err := queued(s.client.Write(ops...))
	if err == nil {
		w.IDs = ids
	}
	return w, err
}

func (s *session) mutate(r struct {
	request
	Name  string          `json:"name"`
	Args  json.RawMessage `json:"args"`
	Guess []protocol.Op   `json:"guess"`
}) (any, error) {
	for i, op := range r.Guess {
		if err := checkOp(i, op); err != nil {
			return nil, err
		}
	}
	return queued(s.client.RawMutate(r.Name, r.Args, r.Guess...))
}

func (s *session) isPending(r struct {
	request
	Table string       `json:"table"`
	Key   query.Values `json:"key"`
}) (any, error) {
	if r.Table == "" || len(r.Key) == 0 {
		return nil, badRequest(`give a "table", and a row's "key" as an object`)
	}
	return map[string]any{"pending": s.client.IsPending(r.Table, valuesOf(r.Key))}, nil
}

type keptRequest struct {
	request
	Write uint64 `json:"write"`
}

func (s *session) findKept(ref uint64) (client.KeptWrite, error) {
	for _, k := range s.client.KeptWrites() {
		if k.Ref == ref {
			return k, nil
		}
	}
	return client.KeptWrite{}, client.ErrNotKept
}

func (s *session) retry(r struct {
	keptRequest
	Anyway bool `json:"anyway"`
}) (any, error) {
	k, err := s.findKept(r.Write)
	if err != nil {
		return nil, err
	} else if r.Anyway {
		return queued(k.RetryAnyway())
	}
	return queued(k.Retry())
}

func (s *session) discard(r keptRequest) (any, error) {
	k, err := s.findKept(r.Write)
	if err != nil {
		return nil, err
	}
	return nil, k.Discard()
}

func (s *session) token(r struct {
	request
	Token string `json:"token"`
}) (any, error) {
	if s.options.User == "" {
		return nil, badRequest(`this client is signed out: close it, and open one with a "user"`)
	}
	if s.tokens.give(r.Token) {
		s.client.RefreshToken()
	}
	return nil, nil
}

// logout cannot miss a write, since only a call makes one, and a write that is settled meanwhile is no loss.
func (s *session) logout(r struct {
	request
	Discard bool `json:"discard"`
}) (any, error) {
	if !r.Discard && s.client.HasUnsaved() {
		return nil, failure{"unsaved", "some writes are not saved: wait for them, or log out with discard to lose them"}
	}
	s.loggedOut = true
	var err error
	if s.client.Close(); s.store != nil {
		err = s.store.Delete()
	} else if s.options.Directory != "" {
		err = sqlite.Delete(s.options.Directory, s.options.User)
	}
	if err != nil {
		return nil, storageError{err}
	}
	return nil, nil
}
