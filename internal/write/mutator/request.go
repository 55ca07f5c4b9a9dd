// Package mutator is the node's half of the contract with the app's backend, which docs/writes.md states.
//
// It makes requests, posts them and reads their answers. It knows nothing of Postgres, and decides no write's outcome.
// Any goroutine may use a Client or a Describer.
package mutator

import (
	"bytes"
	"compress/zlib"
	"encoding/json"
	"regexp"
	"strconv"
	"strings"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/write/sqlgen"
	"github.com/levada-sync/levada/protocol"
)

// Probe is the mutator's name in a write that cannot be claimed. A backend that follows the contract never looks it up.
const Probe = "levada.probe"

// Request asks a backend to run one write.
type Request struct {
	Mutator string          `json:"mutator"`
	Args    json.RawMessage `json:"args"`
	Claims  query.Values    `json:"claims"`
	Client  string          `json:"client"`
	ID      uint64          `json:"id"`
	Ticket  string          `json:"ticket,omitempty"`
	Exact   string          `json:"exact,omitempty"`

	Guessed json.RawMessage          `json:"guessed,omitempty"`
	Hints   map[string]protocol.Hint `json:"hints,omitempty"`
	Tables

	// Unsynced has the columns of Referral.Columns that the write may do without. By being there, it allows that referral.
	Unsynced []NamedColumn `json:"unsynced"`

	// Guard lets the mutator act as its user.
	Guard *sqlgen.Guard `json:"guard,omitempty"`
	// Deflated is the guard in another form. See Deflate.
	Deflated []byte `json:"deflated,omitempty"`

	// Optional asks the backend to answer 429 unless it has connections to spare, since the write has hung before.
	Optional bool `json:"optional,omitempty"`

	// More has the requests for the client's next writes, each as a JSON text. A backend may go on to those.
	More []string `json:"more"`

	// Together has the requests of plain mutators, to be run in one transaction that claims Tickets. The request then has no
	// Ticket, so a backend that does not know this form can claim nothing. Each of those has the next three fields in its place.
	Together []string        `json:"together,omitempty"`
	Tickets  string          `json:"tickets,omitempty"`
	Origin   string          `json:"origin,omitempty"`
	FirstIDs json.RawMessage `json:"first_ids,omitempty"`
	// JWT is what the backend must put in the setting request.jwt.claims, before the first statement of this mutator.
	JWT string `json:"jwt,omitempty"`
}

// NewRequest returns the request for a client's write, which the ticket lets the backend claim.
func NewRequest(write *protocol.Write, claims query.Values, client, ticket string, tables Tables) Request {
	return Request{
		Mutator: write.Mutator, Args: write.Args, Claims: claims, Client: client, ID: write.ID, Ticket: ticket,
		Exact: exact(write, claims), Guessed: write.Guessed, Hints: write.Hints, Tables: tables, More: []string{},
		Unsynced: []NamedColumn{},
	}
}

// Deflate shortens the guard, whose statements each repeat the user's claims. A backend that cannot read it finds no shapes,
// and refers the write back without Referral.Inflates.
func (r *Request) Deflate() {
	var deflated bytes.Buffer
	w := zlib.NewWriter(&deflated)
	_, _ = json.NewEncoder(w).Encode(r.Guard), w.Close() // neither can fail
	r.Guard, r.Deflated = new(sqlgen.Guard), deflated.Bytes()
}

var mayBeLong = regexp.MustCompile(`[\d.]{16}|\d[eE][+-]?\d{3}`)

// isLong reports whether a number is an integer of 16 digits or more, or has other digits than the nearest double.
func isLong(n json.Number) bool {
	if !strings.ContainsAny(string(n), ".eE") {
		return mayBeLong.MatchString(string(n))
	}
	digits := func(number string) string {
		mantissa, _, _ := strings.Cut(strings.ToLower(number), "e")
		return strings.Trim(strings.Replace(mantissa, ".", "", 1), "-0")
	}
	nearest, err := n.Float64()
	return err != nil || digits(string(n)) != digits(strconv.FormatFloat(nearest, 'e', -1, 64))
}

// exact repeats the claims and the arguments as a string, if they have a number that a double may not hold. A JavaScript
// framework rounds such a number before the backend's own code sees the request.
func exact(write *protocol.Write, claims query.Values) string {
	long := mayBeLong.Match(write.Args)
	for _, claim := range claims {
		long = long || mayBeLong.Match(claim)
	}
	if !long {
		return ""
	}
	fields := map[string]any{"claims": claims, "args": write.Args}
	if write.Bigints {
		fields["bigints"] = true
	}
	text, _ := json.Marshal(fields) // Post reports the same error
	tokens := json.NewDecoder(bytes.NewReader(text))
	tokens.UseNumber()
	for token, err := tokens.Token(); err == nil; token, err = tokens.Token() {
		if n, ok := token.(json.Number); ok && isLong(n) {
			return string(text)
		}
	}
	return ""
}

// Answer is the body of a backend's 200.
type Answer struct {
	Outcome string `json:"outcome"`
	Message string `json:"message"`
	// Declined says that levada.claim has returned false, for the write after the committed ones.
	Declined bool `json:"declined,omitempty"`
	// Refused says that the mutator or a constraint has judged the write, and that nothing has merely failed.
	Refused bool `json:"refused,omitempty"`
	// Unfit says that the mutator gave a row a value for which a row write is rejected as protocol.BadWrite.
	Unfit bool `json:"unfit,omitempty"`
	// Unknown is set if the reason for a rejection is a row with a column that the backend's schema lacks.
	Unknown *UnknownField `json:"unknown,omitempty"`
	// Referral is set if the rejection is not the last word.
	Referral *Referral `json:"referral,omitempty"`
	// Committed is how many writes the backend has claimed and committed, from the first. A rejection is of the next.
	Committed int `json:"committed,omitempty"`
	// Written is the size of the long rows that those have left as their user.
	Written int `json:"written,omitempty"`
	// Plain says that the request's mutator may be sent in Request.Together.
	Plain bool `json:"plain,omitempty"`
	// Together says that all of those were committed. Culprit is the place, from 1, of one that has failed or was slow.
	Together bool `json:"together,omitempty"`
	Culprit  int  `json:"culprit,omitempty"`
}
