//go:build cgo

package bridge

import (
	"errors"
	"fmt"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/client/sqlite"
	"github.com/levada-sync/levada/protocol"
)

// failure is an error as the host gets it.
type failure struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (f failure) Error() string { return f.Message }

func badRequest(format string, args ...any) error {
	return failure{"bad_request", fmt.Sprintf(format, args...)}
}

// storageError is one that came while the store was opened or deleted.
type storageError struct{ error }

func (e storageError) Unwrap() error { return e.error }

// codes has the most telling causes first.
var codes = []struct {
	cause error
	code  string
}{
	{client.ErrPanic, "internal"}, {sqlite.ErrInUse, "in_use"}, {sqlite.ErrDiskFull, "disk_full"}, {client.ErrDamaged, "damaged"},
	{client.ErrUnstored, "storage"}, {client.ErrClosed, "closed"}, {client.ErrTooManyWrites, "too_many_writes"},
	{client.ErrNotKept, "not_kept"}, {client.ErrNotSeen, "not_seen"}, {client.ErrSkipped, "skipped"},
}

func describe(err error) *failure {
	for _, c := range codes {
		if errors.Is(err, c.cause) {
			return &failure{c.code, err.Error()}
		}
	}
	if f, ok := errors.AsType[failure](err); ok {
		return &f
	} else if e, ok := errors.AsType[*protocol.Error](err); ok {
		return reason(e)
	} else if _, ok := errors.AsType[storageError](err); ok {
		return &failure{"storage", err.Error()}
	} else if errors.Is(err, client.ErrUnknown) {
		return &failure{"unknown", err.Error()}
	}
	return &failure{"bad_request", err.Error()} // the client refuses only what it was given
}

func reason(e *protocol.Error) *failure {
	if e == nil {
		return nil
	}
	return &failure{string(e.Code), e.Message}
}
