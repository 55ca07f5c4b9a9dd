package failover

import (
	"maps"
	"slices"
)

// sender is a connection of physical replication.
type sender struct {
	Connection string // its process and the lifetime of Postgres
	Name       string // its application_name
	Slot       string // unless that is temporary
	Kind       senderKind
	Flushed    uint64
	Replayed   uint64 // 0 if this role may not see that
}

// senderKind is what Postgres shows of the other end. It is empty until that has reported anything.
type senderKind string

const (
	following  senderKind = "following"   // it replays the WAL, and has been sent all of it
	catchingUp senderKind = "catching up" // it replays the WAL
	backup     senderKind = "backup"      // it replays nothing
	hidden     senderKind = "hidden"      // this role may not see which
)

// counts reports whether the other end may have had every commit. To wait for any other would make no promotion safe.
func (s sender) counts() bool { return s.Kind == following || s.Kind == hidden }

// slot is a lasting physical slot.
type slot struct {
	Name     string
	Position uint64 // 0 if it keeps no WAL
	Feedback bool   // it holds an xmin, which only a standby reports
}

// sighting is what has been seen of an ID on this primary: a row of levada.replica.
type sighting struct {
	ID
	Servers     int      `json:"servers"`     // that may have had every commit; 0 for a slot that no such server has used
	AtOnce      int      `json:"at_once"`     // how many of those without a slot were connected together, and so are distinct
	Presumed    bool     `json:"presumed"`    // nobody could see what it was, so it may yet prove to be no standby
	Connections []string `json:"connections"` // those still open that are accounted for; nil if Servers covers all now open
	IdleAt      uint64   `json:"idle_at"`     // where a slot without Servers stands, while nobody uses it; or see seeName
	Called      string   `json:"called"`      // the application_name of the slot's last user, if one has been seen; or see retried

	// See proof.go.
	ProvenAfter string `json:"proven_after"` // the last restore after which it has been seen to replay this primary's WAL
	Replayed    uint64 `json:"replayed"`     // where its replay stood when it was last seen, while that is not the latest restore
}

// look is all that one query finds.
type look struct {
	Senders []sender
	Slots   []slot
	Seen    []sighting
	Words   []struct {
		ID
		Servers int
	}
	Names        []string // of all connections of replication, logical ones included
	Restore      string   // names the latest, if there has been one
	WordsLost    bool     // by a restore, for all that is known
	Synchronous  string   // synchronous_standby_names
	Synchronized []string // synchronized_standby_slots
	End          uint64   // of the WAL
	Role         string   // quoted for SQL
	Blind        bool
	Watched      bool // a tailer is recording, so it would have seen a standby use a slot
}

func (l *look) promotable() promotable {
	words := promotable{}
	for _, word := range l.Words {
		words[word.ID] = word.Servers
	}
	return words
}

func (l *look) recorded() map[ID]sighting {
	seen := map[ID]sighting{}
	for _, s := range l.Seen {
		seen[s.ID] = s
	}
	return seen
}

// sendersByID keeps a connection with the slot that it has had, since a sender gives that up just before it ends.
func (l *look) sendersByID() map[ID][]sender {
	senders := map[ID][]sender{}
	for _, s := range l.Senders {
		id := ID{Name: s.Name}
		had := slices.IndexFunc(l.Seen, func(r sighting) bool { return r.Slot && slices.Contains(r.Connections, s.Connection) })
		if s.Slot != "" {
			id = ID{s.Slot, true}
		} else if had >= 0 {
			id = l.Seen[had].ID
		}
		senders[id] = append(senders[id], s)
	}
	return senders
}

// sightings adds this look to the recorded ones. Servers falls only where Postgres shows that what was counted is no
// further server.
func (l *look) sightings() map[ID]sighting {
	seen, words, senders := l.recorded(), l.promotable(), l.sendersByID()
	maps.DeleteFunc(seen, func(id ID, s sighting) bool {
		return s.Servers == 0 && !slices.ContainsFunc(l.Slots, func(s slot) bool { return s.Name == id.Name })
	})
	for _, slot := range l.Slots {
		id := ID{slot.Name, true}
		was := seen[id]
		was.ID = id
		seen[id] = l.seeSlot(was, slot, senders[id], words.word(id))
	}
	for id := range senders {
		if _, known := seen[id]; !known && !id.Slot {
			seen[id] = sighting{ID: id}
		}
	}
	for id, was := range seen {
		if id.Slot {
			continue
		}
		if seen[id] = l.seeName(was, senders[id], words[id]); seen[id].Servers == 0 || words.word(id) == Never || l.retried(seen[id]) {
			delete(seen, id)
		}
	}
	recorded := l.recorded()
	for id, now := range seen {
		was, known := recorded[id]
		if !known { // it has come since the restore, and its replay may stand still for a delay
			was.ProvenAfter = l.Restore
		}
		now.ProvenAfter, now.Replayed = l.prove(was, senders[id])
		seen[id] = now
	}
	return seen
}

// retried reports whether connections that showed nothing have all gone, and the next of their name has taken a slot, as
// after handshakes that broke. Nobody may promote what they came from: levada standbys has never listed it, or, if it is
// Called anything, a tailer has seen that it has not caught up since.
func (l *look) retried(name sighting) bool {
	return (name.Presumed || name.Called != "") && len(name.Connections) == 0 && slices.ContainsFunc(l.Senders, func(s sender) bool {
		return s.Name == name.Name && s.Slot != "" && !slices.Contains(l.recorded()[ID{s.Slot, true}].Connections, s.Connection)
	})
}

func (l *look) seeSlot(was sighting, slot slot, senders []sender, word Word) sighting {
	now := sighting{ID: was.ID, Servers: was.Servers, Presumed: was.Presumed, Called: was.Called, Connections: []string{}}
	var user senderKind
	for _, s := range senders {
		now.Connections = append(now.Connections, s.Connection)
		if s.Slot != "" {
			user, now.Called = s.Kind, s.Name
		}
	}
	switch {
	case user == following || was.Servers > 0 && !was.Presumed:
		now.Servers, now.Presumed = 1, false
	case user == backup:
		now.Servers, now.Presumed = 0, false
	case user == hidden || l.usedUnseen(was, slot, len(senders) > 0, word):
		now.Servers, now.Presumed = 1, true
	}
	if now.Servers == 0 && len(senders) == 0 {
		now.IdleAt = slot.Position
	}
	return now
}

// usedUnseen reports whether a standby may have used a slot since it was last recorded.
func (l *look) usedUnseen(was sighting, slot slot, inUse bool, word Word) bool {
	wasInUse := len(was.Connections) > 0 // by a backup, or a server that was catching up
	switch {
	case slot.Position <= was.IdleAt:
		return false
	case l.Watched: // but the tailer may have been paused
		return word == MayPromote && was.IdleAt > 0 && !inUse
	case wasInUse:
		return !inUse && (word == MayPromote || slot.Feedback)
	}
	return true
}

// seeName counts the servers without a slot that have one application_name. Each connection is another server, unless the
// operator has said how many there are. Then only more living connections than that show another: a server that has lost
// its power leaves one behind. They prove to live by getting past where the WAL ended when the latest was first seen.
func (l *look) seeName(was sighting, senders []sender, said int) sighting {
	now := sighting{ID: was.ID, Servers: was.Servers, Presumed: said == 0 && (was.Presumed || was.Servers == 0), Connections: []string{}}
	for _, s := range senders {
		if !s.counts() {
			continue
		}
		now.Connections = append(now.Connections, s.Connection)
		now.Presumed = now.Presumed && s.Kind == hidden
		if said == 0 && was.Connections != nil && !slices.Contains(was.Connections, s.Connection) {
			now.Servers++
		}
	}
	for _, s := range l.Senders {
		disproved := slices.Contains(was.Connections, s.Connection) && !slices.Contains(now.Connections, s.Connection)
		if disproved && (s.Slot != "" || s.Kind == backup) && now.Servers > said {
			now.Servers--
		}
	}
	hasEnded := func(connection string) bool {
		return !slices.ContainsFunc(l.Senders, func(s sender) bool { return s.Connection == connection })
	}
	if said == 0 && l.Watched && l.Blind && !slices.ContainsFunc(was.Connections, hasEnded) {
		now.Called = was.Called
	}
	living := len(now.Connections)
	if said > 0 && living > max(was.Servers, said) {
		if now.IdleAt = was.IdleAt; now.IdleAt == 0 || !slices.Equal(was.Connections, now.Connections) {
			now.IdleAt = l.End
		}
		isDoubtful := func(s sender) bool { return !s.counts() || s.Kind == following && s.Flushed <= now.IdleAt }
		living = max(1, len(slices.DeleteFunc(slices.Clone(senders), isDoubtful)))
	}
	now.Servers = max(now.Servers, living)
	now.AtOnce = min(now.Servers, max(was.AtOnce, living))
	return now
}
