package protocol

import "fmt"

// Code names why a socket was closed, a query refused or a write rejected.
type Code string

// Codes that close a socket.
const (
	Unavailable   Code = "unavailable"
	Overloaded    Code = "overloaded"
	Draining      Code = "draining"
	Behind        Code = "behind"
	Slow          Code = "slow"
	NewEpoch      Code = "new_epoch"
	WriteGap      Code = "write_gap"
	Internal      Code = "internal" // may also refuse a query
	TokenExpired  Code = "token_expired"
	BadResume     Code = "bad_resume"
	LedgerBehind  Code = "ledger_behind"
	ClientExpired Code = "client_expired"
	BadMessage    Code = "bad_message"
	TooLarge      Code = "too_large"
	Unauthorized  Code = "unauthorized"
	WrongUser     Code = "wrong_user"
	Replaced      Code = "replaced"
	OldProtocol   Code = "old_protocol"
)

// SocketCodes lists the codes above.
var SocketCodes = []Code{
	Unavailable, Overloaded, Draining, Behind, Slow, NewEpoch, WriteGap, Internal, TokenExpired, BadResume,
	LedgerBehind, ClientExpired, BadMessage, TooLarge, Unauthorized, WrongUser, Replaced, OldProtocol,
}

// SignedOut is what a client with no user gives in place of a token. It is not the empty string, so that an app which
// fails to get a token is not taken for signed out.
const SignedOut = "signed-out"

// RequestsSuffix ends the id of each client by which a node writes for HTTP requests. No socket can have such an id, and the
// ledger bounds them apart, so that requests never cost a device its row.
const RequestsSuffix = ".http"

// Codes that refuse a query.
const (
	BadQuery   Code = "bad_query"
	Undeclared Code = "undeclared"
	OverBudget Code = "over_budget"
	Migrating  Code = "migrating"  // the node keeps the query, and completes it when it can; clients retry the others
	OldSchema  Code = "old_schema" // only a client says this: the rows do not fit what its app was built for
)

// Codes that reject a write.
const (
	Forbidden  Code = "forbidden"
	BadWrite   Code = "bad_write"
	NotFound   Code = "not_found"
	Constraint Code = "constraint"
	Mutator    Code = "mutator"
	Changed    Code = "changed"    // a row was not as an Op.Expect has it
	GaveUp     Code = "gave_up"    // it failed or timed out again and again, while whatever ran it was up
	MissingID  Code = "missing_id" // it uses the id of a row that was lost or never saved
	// Restored is for a write whose Origin was, or may have been, settled under another client id, with whatever outcome.
	Restored Code = "restored"
	// WriteHeld is for a write that was made on something which Postgres lacks. Its client keeps it for the app to retry or discard.
	WriteHeld Code = "held"
	// KeyReused says that another write has had the Write.Key.
	KeyReused Code = "key_reused"
)

// Action is what a client does after an Error.
type Action string

// The actions.
const (
	Retry  Action = "retry"
	Resync Action = "resync"
	Stop   Action = "stop"
)

// Error is the last message of a socket. Without its Action, it is also why a query was refused or a write rejected.
type Error struct {
	Code    Code   `json:"code"`
	Action  Action `json:"action"`
	Message string `json:"message"`
	RetryMS int64  `json:"retry_ms,omitempty"`
	// Try names a node with room, as the Host of a request. It means nothing to a client that lacks that address.
	Try string `json:"try,omitempty"`
	// LostFrom comes with LedgerBehind, and is the id of the client's first write that Postgres lacks.
	LostFrom uint64 `json:"lost_from,omitempty"`
	// NoSession may come with Unauthorized. The token fails the session rule, so the client empties its replica.
	NoSession bool `json:"no_session,omitempty"`
}

// Errorf makes an Error with the action that belongs to its code.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Action: code.action(), Message: fmt.Sprintf(format, args...)}
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// TokenMayPass reports whether a token was refused that a fresh one, another node or a later key may cure. The action is Stop,
// since the app must hear of it, but a client that can ask the app for a token by itself goes on after RetryMS.
func (e *Error) TokenMayPass() bool { return e.Code == Unauthorized && e.RetryMS > 0 }

// SessionEnded is for a client whose token fails the app's session rule. As after any refused token, it keeps its pending
// writes and tries again.
func SessionEnded() *Error {
	return &Error{Code: Unauthorized, Action: Stop, Message: "the session has ended", RetryMS: 1000, NoSession: true}
}

// SessionUnseen is for a client that has no session in a node's copy, and may have one in Postgres.
func SessionUnseen() *Error { return Errorf(Behind, "this node has yet to hear of the user's session") }

func (c Code) action() Action {
	switch c {
	case Unavailable, Overloaded, Draining, Behind, Slow, NewEpoch, WriteGap, Internal, TokenExpired:
		return Retry
	case BadResume, LedgerBehind, ClientExpired:
		return Resync
	}
	return Stop
}
