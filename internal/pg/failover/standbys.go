package failover

import (
	"cmp"
	"context"
	"errors"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
)

// Replica is an ID that Postgres shows, that has been seen, or of which something was said.
type Replica struct {
	ID
	Word       Word   `json:"word"`
	Listed     bool   `json:"listed"` // in synchronized_standby_slots
	Awaited    bool   `json:"awaited"`
	NeedsWord  bool   `json:"needs_word"`
	CatchingUp bool   `json:"catching_up"`
	Servers    int    `json:"servers"`   // that may have had every commit of this primary
	Present    int    `json:"present"`   // how many of those are connected
	Connected  bool   `json:"connected"` // all of them are
	Flushed    uint64 `json:"flushed"`   // how far all have the WAL; 0 if one is away, or this role may not see that
	Behind     uint64 `json:"behind_bytes"`

	doubted bool   // it may be of a history that a restore has undone
	atOnce  int    // as in sighting
	missing bool   // as for Standbys.Missing
	asked   bool   // for a word that a restore may have lost
	named   bool   // in synchronous_standby_names
	heir    bool   // it is synchronous, has followed this primary, and may be promoted
	slowest uint64 // as Flushed, of those that are Present
}

// Standbys says what a commit waits for before it is delivered.
type Standbys struct {
	Synchronous bool      `json:"synchronous"`     // it waits for those of synchronous_standby_names, by Postgres's own rule
	MayLose     bool      `json:"may_lose_writes"` // failover_may_lose_writes is set
	Blind       bool      `json:"blind"`           // the role lacks pg_read_all_stats, so it cannot tell a backup from a standby
	List        []Replica `json:"list"`

	end     uint64 // of the WAL
	guesser string // the role, if it is Blind and must yet decide which connections are standbys

	synchronousSenders int // connections whose names let them confirm a commit
	quorum             int // how many of those each commit needs
}

func (l *look) standbys(mayLose bool) *Standbys {
	s := &Standbys{Synchronous: l.Synchronous != "", MayLose: mayLose, Blind: l.Blind, List: []Replica{}, end: l.End, quorum: quorumOf(l.Synchronous)}
	seen, words, senders := l.sightings(), l.promotable(), l.sendersByID()
	ids := map[ID]bool{} // whether each is listed
	for id := range seen {
		ids[id] = false
	}
	for id := range words {
		ids[id] = false
	}
	for id := range senders {
		if slices.ContainsFunc(senders[id], func(s sender) bool { return s.Kind == catchingUp }) {
			ids[id] = false
		}
	}
	for _, name := range l.Synchronized {
		ids[ID{name, true}] = true
	}
	for _, name := range l.Names {
		if Names(l.Synchronous, name) {
			s.synchronousSenders++
		}
	}
	asks := !s.Synchronous && len(l.Synchronized) == 0 && !mayLose
	for id, listed := range ids {
		r := Replica{ID: id, Word: words.word(id), Listed: listed, Servers: seen[id].Servers, atOnce: seen[id].AtOnce}
		if listed {
			r.Servers = 1
		}
		name := id.Name
		if id.Slot {
			name = seen[id].Called
		}
		synchronous := Names(l.Synchronous, name)
		r.asked = l.WordsLost && !mayLose && !synchronous
		asks := asks || r.asked
		r.measure(senders[id], l.End)
		r.named, r.heir = synchronous, synchronous && r.Word != Never && r.Servers > 0
		r.missing = r.heir && r.Present == 0 && !l.isBackOtherwise(id, name)
		r.Awaited = listed || r.Servers > 0 && (r.Word == MayPromote && !mayLose || r.Word == Unsaid && asks)
		if r.doubted = l.doubts(seen[id], senders[id]); r.doubted {
			r.Connected, r.Flushed, r.Behind = false, 0, 0
		}
		r.NeedsWord = r.Awaited && !listed && r.Servers > words[id] || asks && r.Word == Unsaid && r.CatchingUp
		r.Awaited = r.Awaited || r.doubted && r.heir // or Postgres would take its word for a synchronous commit
		s.List = append(s.List, r)
	}
	slices.SortFunc(s.List, func(a, b Replica) int { return cmp.Compare(a.String(), b.String()) })
	if l.Blind && (asks && len(senders)+len(seen) > 0 || slices.ContainsFunc(s.List, Replica.unmeasured) || s.Hidden() != "") {
		s.guesser = l.Role
	}
	return s
}

// isBackOtherwise reports whether a synchronous standby is connected under another ID. Postgres knows such a standby by its
// name alone, so only a slot that is still there shows another server.
func (l *look) isBackOtherwise(id ID, name string) bool {
	hasSlot := id.Slot && slices.ContainsFunc(l.Slots, func(s slot) bool { return s.Name == id.Name })
	return !hasSlot && slices.ContainsFunc(l.Senders, func(s sender) bool { return s.counts() && strings.EqualFold(s.Name, name) })
}

var standbyName = regexp.MustCompile(`"((?:[^"]|"")*)"|([^\s(),"]+)`)

var standbyCount = regexp.MustCompile(`(?i)^\s*(?:any|first)?\s*(\d+)\s*\(`)

// quorumOf returns how many standbys a value of synchronous_standby_names has each commit wait for.
func quorumOf(setting string) int {
	if match := standbyCount.FindStringSubmatch(setting); match != nil {
		count, _ := strconv.Atoi(match[1]) // Postgres has accepted it
		return count
	}
	return min(len(setting), 1)
}

// Names reports whether a value of synchronous_standby_names has an application_name.
func Names(setting, name string) bool {
	return slices.ContainsFunc(standbyName.FindAllStringSubmatch(setting, -1), func(match []string) bool {
		return strings.EqualFold(strings.ReplaceAll(match[1], `""`, `"`)+match[2], name)
	})
}

func (r *Replica) measure(senders []sender, end uint64) {
	var positions []uint64
	for _, s := range senders {
		r.CatchingUp = r.CatchingUp || s.Kind == catchingUp
		if s.counts() || r.Slot && s.Kind == catchingUp || r.Listed && s.Kind == backup {
			positions = append(positions, s.Flushed)
		}
	}
	slices.Sort(positions) // any connection too many is one that a server has left behind
	positions = positions[max(0, len(positions)-max(r.Servers, 1)):]
	if r.Present = len(positions); r.Present > 0 {
		r.slowest = positions[0]
	}
	if r.Connected = r.Present >= max(r.Servers, 1); r.Connected {
		r.Flushed = r.slowest
	}
	if r.Flushed > 0 {
		r.Behind = end - min(end, r.Flushed)
	}
}

// unmeasured reports whether commits wait for the replica, though nothing shows how far it has come.
func (r Replica) unmeasured() bool { return r.Awaited && r.Connected && r.Flushed == 0 }

// Awaited reports whether commits wait at all.
func (s *Standbys) Awaited() bool { return s.Synchronous || s.AwaitsByPosition() }

// AwaitsByPosition reports whether commits wait for more than the synchronous standbys.
func (s *Standbys) AwaitsByPosition() bool {
	return slices.ContainsFunc(s.List, func(r Replica) bool { return r.Awaited })
}

// Flushed returns how far every awaited replica has the WAL, since any of them may be the one that is promoted. It is
// never past the end that the WAL had. It does not cover the synchronous standbys, for which a commit of one's own waits.
func (s *Standbys) Flushed() uint64 {
	flushed := s.end
	for _, r := range s.List {
		if r.Awaited {
			flushed = min(flushed, r.Flushed)
		}
	}
	return flushed
}

// Forever is a patience that does not run out.
const Forever = time.Duration(math.MaxInt64)

// Await returns once every awaited replica has the WAL up to a position. If patience runs out, the error says which has not.
func Await(ctx context.Context, conn *pgx.Conn, mayLose bool, position uint64, patience time.Duration) error {
	const pause = 50 * time.Millisecond
	for began := time.Now(); ; time.Sleep(pause) {
		switch s, err := Read(ctx, conn, mayLose); {
		case err != nil || s.Flushed() >= position:
			return err
		case time.Since(began) > patience:
			return errors.New(cmp.Or(s.Obstacle(), s.String()))
		case slices.ContainsFunc(s.List, func(r Replica) bool { return r.doubted }):
			if err := giveWorkToReplay(ctx, conn); err != nil {
				return err
			}
		}
	}
}
