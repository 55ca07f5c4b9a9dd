package pg

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

func ExplainOwnership(err error) error {
	if SQLState(err) == InsufficientPrivilege {
		return SetupError(err.Error() + ": connect as the role that owns the schema levada, or GRANT it to this one")
	}
	return err
}

var ErrNotInstalled = SetupError("the schema levada is missing: start a node, or, after a restore, run levada resume")

func ExplainMissing(err error) error {
	if SQLState(err) == UndefinedTable {
		return ErrNotInstalled
	}
	return err
}

// Need is something that Levada cannot know and will not guess, so it waits for a person to say. The log, levada status,
// levada doctor and the metric levada_needs_operator all show the same list.
type Need struct {
	Kind    string `json:"kind"`    // one of inspect.NeedKinds
	Why     string `json:"why"`     // what has happened, and what waits because of it
	Command string `json:"command"` // ends the wait
	// Warning says that nothing else is held up, so levada status and levada doctor do not fail for it.
	Warning bool `json:"warning,omitempty"`
}

func (n Need) String() string { return n.Why + ". Run: " + n.Command }

const (
	SyntaxError        = "42601"
	TooManyConnections = "53300"
	ProtocolViolation  = "08P01"
)

// passingClasses are the classes of SQLSTATE that tell of the server's present state, and not of what was asked of it:
// connections, a read-only spell, conflicts, resources, locks, shutdowns, the system, and what proxies use for anything.
var passingClasses = []string{"08", "25", "40", "53", "55", "57", "58", "72", "XX"}

// IsRefusal reports whether Postgres is well, and has refused what it was asked.
func IsRefusal(err error) bool {
	code := SQLState(err)
	return len(code) == 5 && !slices.Contains(passingClasses, code[:2])
}

// AsSetup makes such a refusal an ErrSetup, and returns any other error as it is.
func AsSetup(err error) error {
	if IsRefusal(err) && !errors.Is(err, ErrSetup) {
		return fmt.Errorf("%w: it refuses what a start must do: %w", ErrSetup, err)
	}
	return err
}

// Attempts tells a start that only has to wait from one that cannot succeed. One goroutine may use it.
type Attempts struct{ last string }

// Judge takes the outcome of each attempt, and makes it an ErrSetup if Postgres has refused the last one in the same words.
// A single refusal may have come from a race with another process's installation.
func (a *Attempts) Judge(err error) error {
	before := a.last
	if a.last = ""; IsRefusal(err) {
		if a.last = err.Error(); a.last == before {
			return AsSetup(err)
		}
	}
	return err
}

type Problems []string

func (p *Problems) Add(format string, args ...any) { *p = append(*p, fmt.Sprintf(format, args...)) }

var (
	// ErrSetup marks an error that trying again will not cure. Its text says what the operator should change.
	ErrSetup = errors.New("cannot sync from this Postgres")
	// ErrEpochEnded says that the caller's epoch is over.
	ErrEpochEnded = errors.New("the epoch has ended")
	// ErrSlotBusy says that another tailer has the slot.
	ErrSlotBusy = errors.New("another tailer holds the slot")
)

// The SQLSTATEs of a statement that did not get a lock.
const (
	LockNotAvailable = "55P03"
	DeadlockDetected = "40P01"
)

// SQLSTATEs that we act on.
const (
	InsufficientPrivilege = "42501"
	UndefinedTable        = "42P01"
	UndefinedColumn       = "42703"
	UndefinedFunction     = "42883"
	duplicateObject       = "42710"
	objectInUse           = "55006"
	limitExceeded         = "53400"
)

func SQLState(err error) string {
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		return failure.Code
	}
	return ""
}

func Ended(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrEpochEnded, fmt.Sprintf(format, args...))
}

// ReasonOf undoes ended.
func ReasonOf(err error) string { return strings.TrimPrefix(err.Error(), ErrEpochEnded.Error()+": ") }

// SetupError joins problems, each of which says how to fix it. It is nil if there are none.
func SetupError(problems ...string) error {
	if len(problems) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrSetup, strings.Join(problems, "\n  and: "))
}
