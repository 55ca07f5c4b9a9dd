package load

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"syscall"

	"github.com/levada-sync/levada/client/core"
	"github.com/levada-sync/levada/client/link"
	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/protocol"
)

// NewEpoch is the event of a client that came to another epoch than that of its replica.
const NewEpoch = "a client came to a new epoch"

// HandedOver is the event of a client that has moved to another node without being disconnected.
const HandedOver = "a client was handed over"

// patched applies a patch that came after this welcome, and ends the waits that it ends. If the patch is wrong, the
// replica is left empty, and the device must resync. It takes the time when it is done, unless the device has.
func (u *user) patched(p *protocol.Patch, from *node, at measure.Time) error {
	had, epoch := u.replica.schema, u.replica.position.Epoch
	changes, err := u.replica.apply(p, from)
	if err != nil {
		u.replica.forget()
		return fmt.Errorf("%w: %w", core.ErrBadPatch, err)
	}
	if at == 0 {
		at = u.crowd.clock.Now()
	}
	u.crowd.patches.Add(1)
	u.terms = served(u.terms, from.schema, u.replica.position)
	if p.Reset && had != nil {
		u.crowd.miss(measure.Resynced, at, "the node reset the replica")
		u.crowd.violation(u, verdict.NoNeedlessNo, "a replica was reset though it was offered", u.replica.position)
	}
	if had != nil && epoch != from.Epoch {
		u.crowd.tally.Event("%s", NewEpoch)
	}
	if len(changes) > 0 && p.Version > p.FromVersion {
		continues := !p.First && had != nil && had.id == from.schema.id
		if len(p.Queries) == 0 && !p.First {
			u.crowd.delivered.Add(1)
		}
		u.crowd.timeline.deliver(delivery{
			from: p.FromVersion, to: p.Version, at: at, arrived: u.arrival.due, changes: changes,
			wait: u.commitWait(p), claims: u.who.Claims, sub: u.claims["sub"], queries: u.queries,
			client: u.name, node: u.addr, seat: u.seat,
			continues: continues, onlyCommits: continues && len(p.Queries) == 0 && !p.Claims,
			reloaded: had != nil && had.id != from.schema.id && p.PutCount > len(changes),
		})
	}
	u.subscriptions.patched(p)
	if u.losses != nil {
		u.losses.patched(p, u.replica.schema)
	}
	if u.snapshotsDue > 0 {
		u.snapshotsDue--
		u.snapshot(false)
	}
	u.answered(p, at)
	u.forgetEnded(p)
	if p.First {
		u.connected(from, at)
	}
	if u.arrival.loaded != nil && len(u.opening) == 0 {
		u.loaded(at)
	}
	return nil
}

func (u *user) commitWait(p *protocol.Patch) measure.Wait {
	switch {
	case u.scenario != nil:
		return measure.OddCommit
	case p.First && !u.live: // what a hand-over delays counts like any other wait
		return measure.ResumeCommit
	}
	return measure.Commit
}

func (u *user) answered(p *protocol.Patch, at measure.Time) {
	for _, s := range p.Queries {
		if s.State == protocol.Loading {
			continue
		}
		o, waiting := u.opening[s.ID]
		delete(u.opening, s.ID)
		switch {
		case o.answer != nil:
			o.answer(s)
		case s.State == protocol.Refused && u.scenario != nil && u.scenario.mayBeRefused:
		case s.State == protocol.Refused:
			u.crowd.miss(measure.Refused, at, fmt.Sprintf("%s: %s: %s", u.queryName(s.ID), s.Code, s.Message))
			u.crowd.timeline.attack.refused(u.crowd.tally, u.claims["sub"])
		case !waiting || u.arrival.loaded != nil:
		case s.State == protocol.Complete:
			u.waited(measure.Open, o.due, at)
		case o.closed != 0:
			u.waited(measure.Open, o.due, o.closed)
		default:
			u.crowd.miss(measure.NeverOpened, o.due, "it was dropped while open")
		}
	}
	if !p.First {
		return
	}
	for id, o := range u.opening {
		if o.closed != 0 { // the new socket knows nothing of it
			delete(u.opening, id)
			u.waited(measure.Open, o.due, at)
		}
	}
}

// forgetEnded keeps a query that an earlier socket had closed, which only makes a Doubt harder to lift.
func (u *user) forgetEnded(p *protocol.Patch) {
	ended := func(q protocol.Query) bool {
		return slices.ContainsFunc(p.Queries, func(s protocol.QueryState) bool {
			return s.ID == q.ID && s.State == protocol.Dropped
		})
	}
	if len(p.Queries) > 0 && slices.ContainsFunc(u.queries, ended) {
		u.queries = slices.DeleteFunc(slices.Clone(u.queries), ended)
	}
}

func (u *user) connected(to *node, at measure.Time) {
	if u.live {
		u.crowd.countLive(u, -1)
		u.crowd.tally.Event("%s", HandedOver)
	}
	u.uplink.Asked.Store(false)
	u.live, u.addr = true, u.device.addr()
	u.crowd.countLive(u, 1)
	if u.outage == nil {
		return
	}
	u.outage.Welcomed, u.outage.Node = to.welcomed, u.addr
	u.outage.Back, u.outage.ResumeBytes = at, u.uplink.Received.Load()-u.outage.ResumeBytes
	u.outage.ResumeUpBytes = u.uplink.Sent.Load() - u.outage.ResumeUpBytes
	u.outage.HandshakeBytes = u.uplink.Handshakes.Load() - u.outage.HandshakeBytes
	if u.scenario == nil {
		u.crowd.tally.Outage(*u.outage)
		u.crowd.tally.NoteStall(u.seat, u.outage.Lost, at)
	} else if u.scenario.resumed != "" {
		u.crowd.tally.Event("%s", u.scenario.resumed)
	}
	u.outage = nil
}

func (u *user) loaded(at measure.Time) {
	u.waited(u.arrival.wait, u.arrival.due, at)
	u.arrival.loaded()
	u.arrival.loaded, u.arrival.bytes, u.arrival.upBytes = nil, u.uplink.Received.Load(), u.uplink.Sent.Load()
	for _, name := range u.crowd.paneNames {
		if p := u.panes[name]; p != nil && p.EveryS > 0 {
			u.navigateAfter(p, at)
		}
	}
}

// unknownOutcome settles a write of a group whose ledger row was collected.
const unknownOutcome protocol.Code = "unknown"

// settled ends the oldest write. It was saved if there is no code.
func (u *user) settled(code protocol.Code, at measure.Time) {
	w := u.writing[0]
	u.writing, u.lastSaved = u.writing[1:], code == ""
	u.waited(measure.Settle, w.due, at)
	if code == "" && w.kind.Expect != "" {
		u.crowd.violation(u, verdict.WriteRulesHold, "a write that the rules must refuse was saved", w.kind.Name)
	} else if code != "" {
		u.crowd.tally.Event("write %s was rejected: %s", w.kind.Name, code)
	}
}

// lost takes the end of a socket, or of a try for one.
func (u *user) lost(reason error, at measure.Time) {
	if errors.Is(reason, core.ErrBadPatch) {
		u.crowd.violation(u, verdict.RightPatches, "a patch did not fit the replica", reason)
		u.crowd.miss(measure.Resynced, at, "after a wrong patch")
	}
	if !u.live {
		if u.scenario == nil {
			u.crowd.tally.Event("a try to connect failed: %s", describe(reason))
		}
		return
	}
	u.live = false
	u.crowd.countLive(u, -1)
	u.outage = &measure.Outage{
		Lost: at, Left: u.addr, ResumeBytes: u.uplink.Received.Load(), FirstLoadBytes: u.arrival.bytes,
		ResumeUpBytes: u.uplink.Sent.Load(), FirstUpBytes: u.arrival.upBytes, HandshakeBytes: u.uplink.Handshakes.Load(),
	}
	u.uplink.Orphaned.Store(true)
	if u.scenario == nil {
		u.crowd.miss(measure.Dropped, at, describe(reason))
	}
}

// describe leaves out addresses and the like, so that equal reasons are counted together.
func describe(reason error) string {
	if e, ok := errors.AsType[*protocol.Error](reason); ok && e.Action == protocol.Stop {
		return e.Error()
	} else if ok {
		return string(e.Code)
	}
	if errno, ok := errors.AsType[syscall.Errno](reason); ok {
		return errno.Error()
	}
	switch {
	case errors.Is(reason, io.EOF), errors.Is(reason, io.ErrUnexpectedEOF):
		return "the node closed the socket"
	case errors.Is(reason, net.ErrClosed):
		return net.ErrClosed.Error()
	case errors.Is(reason, os.ErrDeadlineExceeded), os.IsTimeout(reason):
		return link.ErrSilent.Error()
	}
	return reason.Error()
}
