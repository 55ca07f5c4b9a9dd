package httpapi

import (
	"cmp"
	"errors"
	"net/http"
	"strconv"

	"github.com/levada-sync/levada/protocol"
)

// The codes that only this API has.
const (
	badRequestCode protocol.Code = "bad_request"
	badMethod      protocol.Code = "bad_method"
	tooMany        protocol.Code = "too_many_requests"
	unknown        protocol.Code = "unknown" // a write may or may not have been saved
)

var (
	errNotReady = protocol.Errorf(protocol.Unavailable, "this node is not ready")
	errNoAnswer = protocol.Errorf(protocol.Unavailable, "this node had no answer within %v", longestWait)
	errClosed   = protocol.Errorf(protocol.Unavailable, "this node has closed the connection")
	errTooLarge = protocol.Errorf(protocol.TooLarge, "a write may have 2 MiB, and a query 1 MiB: divide it")
)

func badRequest(format string, args ...any) error {
	return protocol.Errorf(badRequestCode, format, args...)
}

// statuses has every code but those that pass by themselves, whose status is 503.
var statuses = map[protocol.Code]int{
	badRequestCode: 400, protocol.BadMessage: 400, protocol.BadQuery: 400, protocol.BadWrite: 400,
	protocol.Unauthorized: 401, protocol.TokenExpired: 401, protocol.WrongUser: 401,
	protocol.Forbidden:  403,
	protocol.Undeclared: 404, protocol.NotFound: 404,
	badMethod:           405,
	protocol.Constraint: 409, protocol.WriteHeld: 409, protocol.Restored: 409, protocol.MissingID: 409, protocol.Changed: 409,
	protocol.TooLarge: 413,
	protocol.Mutator:  422, protocol.KeyReused: 422, protocol.OverBudget: 422,
	tooMany:         429,
	protocol.GaveUp: 500, protocol.Internal: 500,
	unknown: 504,
}

// remedies say what a caller can do where the protocol's message does not, since our clients do it by themselves.
var remedies = map[protocol.Code]string{
	protocol.TokenExpired: "get a fresh one",
	protocol.WriteHeld:    "it was not run; read again, and write with the new position and a new key",
	protocol.Restored:     "look whether it is there, and if not, write again with a new key",
	protocol.KeyReused:    "give each write a key of its own, and a repeat the same path and body",
	protocol.GaveUp:       "it was not saved; try again later, with a new key",
	unknown:               "repeat the request with the same Idempotency-Key",
}

// problem is the body of an answer that is not 200, and the data of the event that ends a stream.
type problem struct {
	Error struct {
		Code    protocol.Code `json:"code"`
		Message string        `json:"message"`
	} `json:"error"`

	status, retrySeconds int
}

func problemOf(err error) (p problem) {
	reason, known := errors.AsType[*protocol.Error](err)
	if !known {
		reason = errClosed
	}
	p.Error.Code, p.Error.Message = reason.Code, reason.Message
	p.status = cmp.Or(statuses[reason.Code], http.StatusServiceUnavailable)
	remedy := remedies[reason.Code]
	if p.status == http.StatusServiceUnavailable || p.status == http.StatusTooManyRequests {
		p.retrySeconds, remedy = max(1, int(reason.RetryMS+999)/1000), "try again, on any node"
	}
	if remedy != "" {
		p.Error.Message += ": " + remedy
	}
	return p
}

// fail answers with an error, if there is one. Once an answer has begun, it breaks the connection, so that no part passes for the whole.
func (q *request) fail(err error) {
	if err == nil {
		return
	} else if q.answering {
		panic(http.ErrAbortHandler)
	}
	p := problemOf(err)
	if p.retrySeconds > 0 {
		q.w.Header().Set("Retry-After", strconv.Itoa(p.retrySeconds))
	} else if p.status == http.StatusUnauthorized {
		q.w.Header().Set("WWW-Authenticate", "Bearer")
	}
	q.answer(p.status, p)
}
