package ledger

import (
	"encoding/json"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/levada-sync/levada/protocol"
)

// MostHeld is how many of a user's held writes Postgres can clear for a retry.
const MostHeld = 10_000

// Premise is what a device had seen when it made a write. The write runs only if Postgres has all that, as
// levada.judge_premise finds inside the write's transaction. Copies share no memory that is ever changed.
type Premise struct {
	Bases []basis `json:"bases,omitempty"`
	// Unseen says that the write was made before its device had seen anything, and has been stored or has outlived a client id.
	// So it may be of any generation.
	Unseen bool `json:"unseen,omitempty"`
	// Retry is as in protocol.Write.
	Retry bool `json:"retry,omitempty"`
	// Safe says that the app lets the write run after a loss, though not in another generation.
	Safe bool `json:"safe,omitempty"`
	// Key is as in protocol.Write: the write runs only if no other has had it.
	Key string `json:"key,omitempty"`
	// Saves has the names that the claim notes as saved.
	Saves []names `json:"saves,omitempty"`
}

type basis struct {
	Line    string `json:"line"`
	Version uint64 `json:"version"`
}

var (
	wellFormedLine = regexp.MustCompile(`^[0-9a-z.]{1,64}$`)
	wellFormedKey  = regexp.MustCompile(`^[0-9a-f]{32}\.[0-9a-f]{32}$`)
)

// PremiseOf returns a write's premise, and why it must be held whatever Postgres has, if it must.
func PremiseOf(write *protocol.Write) (p Premise, hold *protocol.Error) {
	if write.Barrier && len(write.Ops) == 0 && write.Mutator == "" && write.Unresolved == nil {
		return p, nil // it changes nothing, so no loss can misdirect it
	}
	p.Unseen = write.Basis == "" && OriginOf(write) != "" && !isStandIn(write)
	p.Retry = write.Retry
	if write.Hold != "" {
		hold = protocol.Errorf(protocol.WriteHeld, "%s", write.Hold)
	}
	if p.Key = wellFormedKey.FindString(write.Key); p.Key != write.Key {
		hold = protocol.Errorf(protocol.BadWrite, "its key is damaged")
	}
	for _, text := range append([]string{write.Basis}, write.Bases...) {
		line, version, ok := protocol.SplitBasis(text)
		switch {
		case text == "":
		case !ok || version > math.MaxInt64 || !wellFormedLine.MatchString(line):
			hold = protocol.Errorf(protocol.WriteHeld, "its basis is damaged")
		case len(p.Bases) > protocol.MaxBases:
			return p, protocol.Errorf(protocol.WriteHeld, "it has more than %d further bases", protocol.MaxBases)
		default:
			p = p.and(Premise{Bases: []basis{{line, version}}})
		}
	}
	return p, hold
}

// isStandIn reports whether a write is what a client sends to have an id rejected: one operation that names no row.
func isStandIn(write *protocol.Write) bool {
	return len(write.Ops) == 1 && write.Ops[0].Insert == "" && len(write.Ops[0].Row) == 0 && write.Unresolved == nil
}

// needsOwnClaim reports whether only levada.advance_from can judge the premise, and only for one write.
func (p Premise) needsOwnClaim() bool { return p.Retry || p.Key != "" }

// and returns a premise that holds only if both do, for writes that share a transaction. None of those needs its own claim.
func (p Premise) and(other Premise) Premise {
	p.Unseen, p.Bases = p.Unseen || other.Unseen, slices.Clone(p.Bases)
	p.Saves = joinNames(p.Saves, other.Saves)
	for _, b := range other.Bases {
		if i := slices.IndexFunc(p.Bases, b.sharesFence); i >= 0 {
			p.Bases[i].Version = max(p.Bases[i].Version, b.Version)
		} else {
			p.Bases = append(p.Bases, b)
		}
	}
	return p
}

// sharesFence reports whether the later of two bases vouches for the earlier. A line without a generation may have a gap.
func (b basis) sharesFence(other basis) bool {
	return b == other || b.Line == other.Line && strings.Count(b.Line, ".") >= 2
}

// text returns nil for a premise that always holds.
func (p Premise) text() []byte {
	if len(p.Bases)+len(p.Saves) == 0 && !p.Unseen && !p.needsOwnClaim() {
		return nil
	}
	text, _ := json.Marshal(p) // cannot fail
	return text
}
