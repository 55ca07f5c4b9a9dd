// Package failover owns the answer to one question: which replicas of Postgres must have a commit before a client sees it?
//
// It promises that these are awaited: those that Postgres's own settings name; those of which the operator has said that
// they may be promoted; and, if no setting names any or a restore may have lost words, those of which nothing was said.
// A replica that has been seen to follow this primary stays awaited while it is away, until the operator says otherwise.
// No clock decides anything.
//
// All its state is in Postgres, in levada.replica and levada.replica_word. A connection belongs to its caller, and any
// goroutine may read a Standbys.
package failover

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// ID names a replica. A slot has one user at a time, so it stands for one server. An application_name can stand for many.
type ID struct {
	Name string `json:"name"` // of its slot; without one, its application_name
	Slot bool   `json:"slot"`
}

const withoutSlot = "name:"

// String is the ID as the operator writes it.
func (id ID) String() string {
	if id.Slot {
		return id.Name
	}
	return withoutSlot + id.Name
}

var (
	slotName  = regexp.MustCompile(`^[a-z0-9_]{1,63}$`)
	counted   = regexp.MustCompile(`^(.*)=([1-9][0-9]{0,3})$`)
	shellSafe = regexp.MustCompile(`^[\w:=./-]+$`)
)

// argument is what parse takes for so many servers of this ID, quoted for a shell.
func (id ID) argument(servers int) string {
	text := id.String()
	if servers > 1 || counted.MatchString(text) {
		text += "=" + strconv.Itoa(max(servers, 1))
	}
	if shellSafe.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

// parse reads SLOT, name:APPLICATION_NAME or name:APPLICATION_NAME=SERVERS.
func parse(text string) (id ID, servers int, _ error) {
	name, bare := strings.CutPrefix(strings.TrimSpace(text), withoutSlot)
	if !bare && !slotName.MatchString(name) {
		return ID{}, 0, fmt.Errorf("%q cannot be a slot's name, which has only a-z, 0-9 and _: give the flag once for each "+
			"replica, and write %sAPPLICATION_NAME for a replica that has no slot", text, withoutSlot)
	}
	servers = 1
	if match := counted.FindStringSubmatch(name); match != nil {
		name = match[1]
		servers, _ = strconv.Atoi(match[2])
	}
	return ID{name, !bare}, servers, nil
}

// Word is what the operator has said of a replica.
type Word string

const (
	Unsaid     Word = ""
	MayPromote Word = "may-promote"
	Never      Word = "never"
)

// promotable has the operator's words: how many servers of each ID may be promoted, which is 0 for Never.
type promotable map[ID]int

func (p promotable) word(id ID) Word {
	switch servers, said := p[id]; {
	case !said:
		return Unsaid
	case servers == 0:
		return Never
	}
	return MayPromote
}
