package failover

import (
	"fmt"
	"slices"
	"strings"
)

// State says where the replica stands, after its name.
func (r Replica) State() string {
	switch {
	case r.doubted:
		return "has not replayed this primary's WAL since a restore, so make it anew if it is from before that"
	case r.Servers == 0 && r.CatchingUp:
		return "is catching up"
	case r.Servers == 0 && !r.Connected:
		return "has not been seen to follow this primary"
	case !r.Connected && r.Present > 0:
		return fmt.Sprintf("may be %d servers, with only %d connected", r.Servers, r.Present)
	case !r.Connected:
		return "is away"
	case r.Flushed == 0:
		return "is connected"
	}
	return fmt.Sprintf("lacks %d bytes", r.Behind)
}

// join describes the replicas for which describe returns anything.
func (s *Standbys) join(separator string, describe func(Replica) (string, bool)) string {
	var each []string
	for _, r := range s.List {
		if text, wanted := describe(r); wanted {
			each = append(each, text)
		}
	}
	return strings.Join(each, separator)
}

func (s *Standbys) states(of func(Replica) bool) string {
	return s.join(", ", func(r Replica) (string, bool) { return r.String() + " " + r.State(), of(r) })
}

// String says what commits wait for.
func (s *Standbys) String() string {
	switch awaited := s.states(func(r Replica) bool { return r.Awaited }); {
	case s.Synchronous && awaited != "":
		return "commits are delivered once the synchronous standbys have them, and these: " + awaited
	case s.Synchronous:
		return "commits are delivered once the synchronous standbys have them"
	case awaited != "":
		return "commits are delivered once these standbys have them: " + awaited
	case s.MayLose:
		return "commits wait for no standby, since failover_may_lose_writes is set"
	}
	return "Postgres has no standby to wait for, so commits are delivered at once"
}

// Question asks for the operator's word on the replicas that need it, and gives a command that says it. Both are empty
// if none does. They do not change as the replicas advance, so the log has them once.
func (s *Standbys) Question() (why, command string) {
	unsaid := s.join(", ", func(r Replica) (string, bool) { return r.String(), r.NeedsWord })
	if unsaid == "" {
		return "", ""
	}
	why = "nobody has said whether these replicas of Postgres may be promoted, so no commit reaches a client while one is away (" +
		unsaid + "). Write --never for a replica that you will never promote, and --forget for one that is gone for good"
	if slices.ContainsFunc(s.List, func(r Replica) bool { return r.NeedsWord && r.asked }) {
		why += ". A restore may have lost what you said before"
	}
	if slices.ContainsFunc(s.List, func(r Replica) bool { return r.NeedsWord && r.Servers > 1 }) {
		why += ". Several connections have had one name: if you have N servers of that name, also counting any that are away, end it with =N"
	}
	return why, "levada standbys " + s.join(" ", func(r Replica) (string, bool) {
		return "--may-promote " + r.argument(r.atOnce), r.NeedsWord
	})
}

// Grant asks for the right to see what a connection of replication is, and gives the SQL that grants it. Both are empty
// if nothing depends on that right. Urgent says that no commit is delivered without it.
func (s *Standbys) Grant() (why, command string, urgent bool) {
	if s.guesser == "" {
		return "", "", false
	}
	return "Levada's role cannot follow a replica that has no slot, or tell one from a backup or from a connection that " +
			"broke as it began. Any of those stops sync. Postgres's administrator can grant that right",
		"GRANT pg_monitor TO " + s.guesser + ";", slices.ContainsFunc(s.List, Replica.unmeasured)
}

// Unready warns of the replicas that may be promoted by the operator's word, but lack commits. It is empty if none does.
func (s *Standbys) Unready() string {
	unready := s.states(func(r Replica) bool { return r.Word == MayPromote && r.Servers == 0 })
	if unready == "" {
		return ""
	}
	return "do not promote a standby until it has caught up and is awaited: " + unready +
		". Give levada standbys --forget for one that is now the primary, or gone for good"
}

// Shortfall is the Obstacle if Postgres itself confirms no commit, and otherwise empty.
func (s *Standbys) Shortfall() string {
	away := s.states(func(r Replica) bool { return r.named && r.Servers > 0 && !r.Connected })
	if away == "" || s.synchronousSenders >= s.quorum {
		return ""
	}
	return "no commit reaches a client while Postgres lacks a synchronous standby (" + away + "): bring it back; " +
		"if it was promoted, point Levada at it; or if it is gone for good, take it out of synchronous_standby_names"
}

// Obstacle says why no commit can be delivered for now, and what to do about it. It is empty if commits can be.
func (s *Standbys) Obstacle() string {
	if why := s.Shortfall(); why != "" {
		return why
	}
	if i := slices.IndexFunc(s.List, Replica.unmeasured); i >= 0 && s.Blind {
		return fmt.Sprintf("no commit reaches a client, since this role may not see what %v is or how far it has come: "+
			"GRANT pg_monitor TO %s; or if that is never promoted, run levada standbys --never %s",
			s.List[i], s.guesser, s.List[i].argument(1))
	}
	isAway := func(r Replica) bool { return r.Awaited && !r.Connected }
	away := s.states(isAway)
	if away == "" {
		return ""
	}
	remedy := "run " + s.forget(isAway) + `; or set "failover_may_lose_writes" in the configuration`
	if slices.ContainsFunc(s.List, func(r Replica) bool { return isAway(r) && r.Listed }) {
		remedy = "take it out of synchronized_standby_slots"
	}
	return fmt.Sprintf("no commit reaches a client while a standby is away (%s), since a failover to it would lose the commit: "+
		"bring it back; if it was promoted, point Levada at it; or if it is gone for good, %s", away, remedy)
}

// Missing names the synchronous standbys that have followed this primary, are away, and may have been promoted. Commits
// need not wait for them. It also gives the command that forgets them.
func (s *Standbys) Missing() (names, command string) { return s.MissingAt(0) }

// MissingAt also names those that are seen to lack the WAL up to a position. Postgres goes on listing a connection that
// has been cut in silence.
func (s *Standbys) MissingAt(position uint64) (names, command string) {
	isMissing := func(r Replica) bool { return r.missing || r.heir && 0 < r.slowest && r.slowest < position }
	return s.join(", ", func(r Replica) (string, bool) { return r.String(), isMissing(r) }), s.forget(isMissing)
}

// Hidden names the synchronous standbys that may be promoted, and of which this role sees only that Postgres lists them.
// It leaves out one that is alone, since no commit is confirmed without it.
func (s *Standbys) Hidden() string {
	return s.join(", ", func(r Replica) (string, bool) {
		return r.String(), s.Blind && s.synchronousSenders > 1 && r.heir && r.Present > 0 && r.slowest == 0
	})
}

func (s *Standbys) forget(which func(Replica) bool) (command string) {
	return "levada standbys " + s.join(" ", func(r Replica) (string, bool) { return "--forget " + r.argument(1), which(r) })
}
