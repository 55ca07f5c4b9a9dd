// Package ledger speaks to the ledger in Postgres, whose functions are in ../sql.
//
// A Ticket uses up one write's id, at most once and in order. A Keeper decides how long a client's row is kept and how fast
// launches of the app are added, so that the ledger stays small and no write can be applied twice.
// The package has no connections of its own. Any goroutine may use a Keeper.
package ledger

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/levada-sync/levada/internal/pg/seal"
	"github.com/levada-sync/levada/protocol"
)

// Ticket is what the ledger needs to know of one write.
type Ticket struct {
	Client      string
	Issued      time.Time
	ID, Settled uint64
	Origin      string // empty, or as protocol.Write has it
	Applied     []byte // names the configuration by which the write is judged
	History     uint64 // the history of Postgres in which a mutator may claim it; 0 for any
	Ledger      uint32 // in which alone it may be claimed; 0 for any
	FirstIDs    []byte // protocol.Write.FirstIDs in JSON, or nil
	Claims      []byte // the value of sqlgen.ClaimsSetting for a mutator, or nil
	Session     []byte // the argument of levada.has_session, or nil

	Premise Premise // of all the writes for which it stands

	KeepsFailing bool // the write has been tried several times

	// A launch is what the protocol and the SQL call a run of the app. Launch made the write, and LaunchBefore the one that its
	// socket brought before it. Either may be empty.
	Launch, LaunchBefore string

	More       uint64 // writes after ID for which it also stands
	LastNumber uint64 // in the origins of those, or 0

	Owner    string // names the client's user
	MostRows int    // that the owner may have in the ledger
}

// The ledger's verdicts on a write's id, besides the protocol's codes.
const (
	VerdictOK     = "ok"
	VerdictRepeat = "repeat"
	VerdictStale  = "stale"
	// VerdictClaimable is only that of Rehearse.
	VerdictClaimable = "claimable"
	// VerdictHeld says that a claim has failed for its premise, or that a rejection has settled the write as held.
	VerdictHeld = string(protocol.WriteHeld)
)

// unlessStale uses up no id under a configuration that levada apply has replaced, or in another ledger.
const unlessStale = `CASE WHEN (SELECT applied FROM levada.meta) <> $1 OR $2::bigint NOT IN (0, ` + seal.LedgerSQL + `)
	THEN '` + VerdictStale + `' ELSE `

const (
	advanceSQL    = unlessStale + "levada.advance_from($3, $4, $5, $6, $7, $8, $9, $10, $11, $12, $13, $14) END"
	advanceAllSQL = unlessStale + "levada.advance_all($3, $4, $5, $6, $7, $8, $9, $10) END"
)

// ErrRestored rejects a write whose origin has been settled before.
var ErrRestored = protocol.Errorf(protocol.Restored,
	"it was settled before the device was restored from a backup, or has waited for so long that it may have been")

// ErrHeld settles a write whose premise fails.
var ErrHeld = protocol.Errorf(protocol.WriteHeld, "it was made on rows that a restore of the database may have lost")

// ErrUnacknowledged says that a client's row has no room for another outcome.
var ErrUnacknowledged = protocol.Errorf(protocol.WriteGap,
	"too many rejections or results are waiting: acknowledge them in the settled field of a write, or of got")

// OriginOf returns a write's origin, or "" for a damaged one, which must not stop the client for good.
func OriginOf(write *protocol.Write) string {
	if protocol.IsName(write.Origin) {
		return write.Origin
	}
	return ""
}

var wellFormedLaunch = regexp.MustCompile(`^\w{1,16}$`)

// LaunchOf is OriginOf for a write's launch.
func LaunchOf(write *protocol.Write) string { return wellFormedLaunch.FindString(write.Run) }

func (t Ticket) launches() string { return t.LaunchBefore + "." + t.Launch }

// OwnerOf names a user in the ledger and in tickets, with a text of fixed length that needs no escaping.
func OwnerOf(user string) string {
	sum := sha256.Sum256([]byte(user))
	return hex.EncodeToString(sum[:12])
}

// String is the form that levada.claim reads.
func (t Ticket) String() string {
	whose := t.Owner
	if t.Launch != "" || t.LaunchBefore != "" {
		whose += "/" + t.Origin + "/" + t.launches()
	} else if t.Origin != "" {
		whose += "/" + t.Origin
	}
	text := fmt.Sprintf("%d:%d:%d:%d/%s:%s", t.ID, t.Settled, t.Issued.Unix(), t.MostRows, whose, t.Client)
	text += fmt.Sprintf("~%x~%x~%x~%s~", t.FirstIDs, t.Session, t.Premise.text(), base64.StdEncoding.EncodeToString(t.Claims))
	if t.KeepsFailing {
		text += "again"
	}
	text = strings.TrimRight(text, "~")
	if t.History == 0 {
		return text
	}
	return t.place() + text
}

// place begins a ticket with where it may be claimed, and under which configuration.
func (t Ticket) place() string {
	return strings.TrimSuffix(fmt.Sprintf("%d.%d.%x", t.History, t.Ledger, t.Applied), ".") + "@"
}

func decimal[N uint64 | uint32 | int](n N) []byte { return strconv.AppendUint(nil, uint64(n), 10) }

func (t Ticket) arguments(rejection []byte) [][]byte {
	return [][]byte{
		t.Applied, decimal(t.Ledger), []byte(t.Origin), []byte(t.Client), decimal(t.ID), decimal(t.Settled),
		strconv.AppendInt(nil, t.Issued.Unix(), 10), rejection, []byte(t.Owner), decimal(t.MostRows),
		decimal(t.More), decimal(t.LastNumber), []byte(t.launches()), t.Premise.text(),
	}
}

// Add makes the ticket stand for its client's next write too, unless that must have a ticket of its own.
func (t *Ticket) Add(write *protocol.Write) bool {
	origin := OriginOf(write)
	launch, number := SplitOrigin(origin)
	own, first := SplitOrigin(t.Origin)
	if write.ID != t.ID+t.More+1 || write.ID > math.MaxInt64 || write.Settled >= t.ID || LaunchOf(write) != t.Launch ||
		origin != "" && (launch != own || number <= max(first, t.LastNumber)) {
		return false
	}
	premise, hold := PremiseOf(write)
	premise = premise.Saving(t.Owner, write)
	if hold != nil || premise.needsOwnClaim() || t.Premise.needsOwnClaim() || !t.Premise.precedes(premise) {
		return false
	}
	t.Premise = t.Premise.and(premise)
	t.More, t.Settled, t.LastNumber = t.More+1, max(t.Settled, write.Settled), max(t.LastNumber, number)
	return true
}

// SplitOrigin returns the launch and the number of an origin.
func SplitOrigin(origin string) (launch string, number uint64) {
	launch, digits, _ := strings.Cut(origin, ".")
	number, _ = strconv.ParseUint(digits, 10, 64) // 0 if there is no origin
	return launch, number
}

// MayShare reports whether ClaimAll can take the ticket. A launch without the prefix may be one that Postgres has forgotten.
func (t Ticket) MayShare() bool {
	return !t.Premise.needsOwnClaim() && (t.Origin == "" || strings.HasPrefix(t.Origin, "zz_"))
}

// MayShareBackend is MayShare for a mutator, whose ticket has no room for a client's first write.
func (t Ticket) MayShareBackend() bool { return t.ID > 1 && t.MayShare() }

// origins is the ticket's element of the argument of that name in levada.advance_all.
func (t Ticket) origins() []byte {
	if t.Origin == "" {
		return []byte("NULL")
	}
	_, first := SplitOrigin(t.Origin)
	return fmt.Appendf(nil, "%s.%s.%d", t.Owner, t.Origin, max(first, t.LastNumber))
}

// first is the ticket's element of levada.advance_all's firsts.
func (t Ticket) first() []byte {
	if t.ID > 1 {
		return []byte("NULL")
	}
	return fmt.Appendf(nil, "%s.%d.%d", t.Owner, t.Issued.Unix(), t.MostRows)
}

// ClaimAll is Claim for several clients at once, under the first one's configuration and ledger. It does not say which failed.
func ClaimAll(tickets []Ticket) Statement {
	args := [][]byte{tickets[0].Applied, decimal(tickets[0].Ledger), nil, nil, nil, nil, nil, nil, nil}
	var premise Premise
	for _, t := range tickets {
		premise = premise.and(t.Premise)
		for i, element := range [][]byte{
			strconv.AppendQuote(nil, t.Client), decimal(t.ID), decimal(t.ID + t.More), decimal(t.Settled), []byte(t.launches()), t.origins(), t.first(),
		} {
			args[2+i] = append(append(args[2+i], ','), element...)
		}
	}
	for i, list := range args[2:] {
		list[0] = '{'
		args[2+i] = append(list, '}')
	}
	return Statement{SQL: "SELECT levada.expect_first(" + advanceAllSQL + ")", Args: slices.Insert(args, len(args)-1, premise.text())}
}

// SamePlace reports whether two tickets are for the same history and ledger.
func (t Ticket) SamePlace(other Ticket) bool {
	return t.History == other.History && t.Ledger == other.Ledger
}

// Together is the form in which levada.claim reads the tickets of mutators that share a transaction. It also has the tests of
// their sessions, and the tables that those read.
func Together(tickets []Ticket, sessions, guarded []string) string {
	claim := tickets[0].Claim()
	if tickets[0].MayShareBackend() {
		claim = ClaimAll(tickets)
		claim.Args = claim.Args[:len(claim.Args)-1] // there are no firsts
	}
	var advance []string
	for _, arg := range claim.Args[2:] { // those of unlessStale come first
		advance = append(advance, string(arg))
	}
	text, _ := json.Marshal(map[string][]string{"advance": advance, "sessions": sessions, "guarded": guarded}) // cannot fail
	return tickets[0].place() + string(text)
}

// Claim opens the transaction of a write, and ends it if the id is not the client's next.
func (t Ticket) Claim() Statement {
	return Statement{SQL: "SELECT levada.expect_first(" + advanceSQL + ")", Args: t.arguments(nil)}
}

// Rehearse is Claim, but always ends the transaction.
func (t Ticket) Rehearse() Statement {
	verdict := "coalesce(nullif(" + advanceSQL + ", '" + VerdictOK + "'), '" + VerdictClaimable + "')"
	return Statement{SQL: "SELECT levada.expect_first(" + verdict + ")", Args: t.arguments(nil)}
}

// MaxRejectionRunes is how much of a rejection's message the ledger keeps.
const MaxRejectionRunes = 200

// Reject uses up the id for a rejection, unless the write was settled in the meantime. Postgres holds the write instead if
// its premise fails. For a client that cannot hold, the statement then fails with VerdictHeld, and so uses up nothing.
func (t Ticket) Reject(why *protocol.Error) Statement {
	// Whatever a client or a backend put in the message, jsonb must accept it, or the write could never be settled.
	message := []rune(strings.ReplaceAll(why.Message, "\x00", " "))
	rejection, _ := json.Marshal([]protocol.Rejection{{ // cannot fail
		ID: t.ID, Code: why.Code, Message: string(message[:min(len(message), MaxRejectionRunes)]),
	}})
	return Statement{SQL: "SELECT " + advanceSQL, Args: t.arguments(rejection)}
}

// Refusal turns a verdict of levada.advance into the error that closes the socket, or nil if the id has been used.
func (t Ticket) Refusal(verdict string) *protocol.Error {
	switch verdict {
	case VerdictOK, VerdictRepeat, VerdictHeld:
		return nil
	case string(protocol.ClientExpired):
		return expired()
	case string(protocol.LedgerBehind):
		return protocol.Errorf(protocol.LedgerBehind,
			"write %d was settled, but the database no longer has it: it was restored to an earlier time", t.Settled)
	case "unacknowledged":
		return ErrUnacknowledged
	}
	return protocol.Errorf(protocol.WriteGap, "write %d is not the next: send every unsettled write, in order", t.ID)
}

func expired() *protocol.Error {
	return protocol.Errorf(protocol.ClientExpired, "this client has not written for so long that the ledger forgot it")
}

// Unsettled is how many of a client's writes its row may have rejections of, once this one is in it.
func (t Ticket) Unsettled() uint64 { return t.ID + t.More - min(t.Settled, t.ID) }
