package groups

import (
	"log/slog"
	"slices"

	"github.com/levada-sync/levada/internal/engine/patch"
	"github.com/levada-sync/levada/internal/engine/rollover"
	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/invariants"
	"github.com/levada-sync/levada/protocol"
)

// replica is what the node knows of the client's replica, once that has applied every patch that was sent.
type replica struct {
	position protocol.Position
	digest   uint32
	edits    bool // its client can read edits
	rows     int  // about how many it has; one that several views need counts for each
	churn    int  // keys gained and lost since the last record
	// The ids of the replica's schema, and of the one that the client expects the next patch under.
	schema, announced string
	// What the replica's schema describes, once this socket has had a patch. It moves on with no patch if the text is the same.
	told   *rollover.ClientSchema
	tables row.Subset
	// silentlyAt is the version of the last patch that was not sent, because rows had only moved from one view to another.
	// The replica is right at both that version and its position's, but the slots divide its rows as of the later one.
	silentlyAt uint64
}

// news is what the next patch has to say besides rows.
type news struct {
	endings []protocol.QueryState // queries that were refused or dropped
	places  map[uint32]int        // of the endings by id, if they are many; one hello can have thousands refused
	ledger  []ledgerEntry         // the oldest first
	claims  bool
	expired bool // one of the endings is that of a grace period
}

func (n *news) addEnding(state protocol.QueryState) {
	const fewEndings = 32
	if place, ok := n.placeOf(state.ID); ok {
		n.endings[place] = state
		return
	}
	if n.endings = append(n.endings, state); len(n.endings) <= fewEndings {
		return
	} else if n.places == nil {
		n.places = map[uint32]int{}
	}
	for place := len(n.places); place < len(n.endings); place++ {
		n.places[n.endings[place].ID] = place
	}
}

func (n *news) placeOf(id uint32) (place int, ok bool) {
	if n.places != nil {
		place, ok = n.places[id]
		return place, ok
	}
	place = slices.IndexFunc(n.endings, func(s protocol.QueryState) bool { return s.ID == id })
	return place, place >= 0
}

// takeLedger returns the client's row of the ledger as of a tick, or nil if the client knows that.
func (n *news) takeLedger(tick int64) (latest row.Row) {
	for len(n.ledger) > 0 && n.ledger[0].tick <= tick && !n.isLedgerGone() {
		latest, n.ledger = n.ledger[0].row, n.ledger[1:]
	}
	if len(n.ledger) == 0 {
		n.ledger = nil
	}
	return latest
}

func (n *news) hasEnding(id uint32) bool {
	_, ok := n.placeOf(id)
	return ok
}

// patchStep makes one patch and sends it, without the lock.
type patchStep struct {
	group    *Group
	sets     patch.Sets
	*buffers // only while it runs

	patch       protocol.Patch
	replica     replica // before the patch, and then after it
	schema      *rollover.ClientSchema
	tables      row.Subset
	arrival     arrival
	ledger      row.Row
	loads       []startingLoad
	withdrawals []withdrawal
	keeps       bool // some query is still loading after the patch

	burst, hasBurst bool // as in the timer

	sent    bool
	bytes   int
	edited  int // as in its Maker
	failure *protocol.Error
}

func (p *patchStep) recycle() {
	const mostSpare = 128
	h := p.group.hub
	*p = patchStep{sets: patch.Sets{Replaced: p.sets.Replaced[:0]}}
	if len(h.patchSteps) < mostSpare {
		h.patchSteps = append(h.patchSteps, p)
	}
}

// Run implements sched.Step.
func (p *patchStep) Run(fiber *sched.Fiber) {
	p.buffers = takeBuffers(fiber)
	defer endIfAbandoned()
	defer p.release()
	fiber.Spent(sched.FramePrice)
	if p.failure = p.settleWrites(); p.failure != nil {
		return
	}
	p.withdraw()
	p.send()
	p.sendLoads()
}

func (p *patchStep) send() {
	patch, r := &p.patch, &p.replica
	public := protocol.Schema{ID: r.schema}
	if r.told != p.schema || len(r.tables) != len(p.tables) {
		public.Schema, public.ID = p.schema.Public.Text(p.tables)
	}
	if r.told != p.schema && p.tables != nil {
		_, whole := p.schema.Public.Text(nil)
		p.group.patcher.socket.Send(&protocol.Whole{ID: whole})
	}
	migrates := r.schema != "" && r.schema != public.ID
	if p.addRows(migrates); invariants.Enabled {
		p.check()
	}
	answers := patch.First || patch.Claims || patch.Ledger != nil || len(patch.Queries) > 0
	if !answers && !migrates && patch.PutCount+patch.DeleteCount+patch.EditCount == 0 {
		return // all that changed has changed back
	}
	if r.announced != "" && r.announced != public.ID {
		announcement := public
		p.group.patcher.socket.Send(&announcement)
	}
	if loader := p.group.patcher.loader; loader != nil {
		loader.Keep(p.keeps)
	}
	burst := p.burst || p.hasBurst && !answers
	p.sent, p.bytes, p.edited = true, sendPatch(p.group.patcher.socket, patch, burst), p.maker.Edited
	r.position = protocol.Position{Epoch: p.group.hub.config.Epoch.ID, Version: patch.Version, Step: patch.FromStep + 1}
	for _, replaced := range p.sets.Replaced {
		r.rows += p.sets.After[replaced.Place].Len() - replaced.Old.Len()
	}
	r.digest, r.schema, r.announced, r.told, r.tables = patch.Digest, public.ID, public.ID, p.schema, p.tables
}

func (p *patchStep) addRows(migrates bool) {
	var kept func(table uint32) bool
	if migrates {
		kept = p.schema.Left.Kept(p.replica.schema)
	}
	p.maker.Edits, p.maker.Edited = p.replica.edits && !migrates, 0
	emptied := func(t *row.Table) bool { return !t.Hidden && !kept(t.ID) }
	switch replica := p.arrival.replica; {
	case replica != nil:
		if migrates {
			replica.Forget(kept)
		}
		p.replica.churn += p.maker.Resume(&p.patch, replica, p.schema.Whole, p.sets.After)
	case migrates && !p.patch.First && slices.ContainsFunc(p.replica.told.Left.Tables, emptied):
		p.replica.churn += p.maker.Migrate(&p.patch, &p.sets, kept)
	default:
		p.replica.churn += p.maker.Diff(&p.patch, &p.sets)
		p.patch.Reset = p.patch.First
	}
}

// settleWrites adds the ledger, if it has changed or the patch is the first.
func (p *patchStep) settleWrites() *protocol.Error {
	if p.ledger == nil && !p.patch.First {
		return nil
	}
	ledger := new(protocol.Ledger)
	if p.patch.Ledger = ledger; p.ledger != nil {
		ledger.Last = uint64(p.ledger.Cell(row.LedgerLast).Int())
		if list := p.ledger.Cell(row.LedgerRejected); len(list) > len("[]") && ledger.AddEntries(list) != nil {
			return protocol.Errorf(protocol.Internal, "this client's row in levada.ledger is malformed")
		}
	}
	if p.patch.First && ledger.Last < p.arrival.settled {
		return protocol.Errorf(protocol.LedgerBehind,
			"the database has this client's writes up to %d, but %d was settled; it was probably restored",
			ledger.Last, p.arrival.settled)
	}
	return nil
}

// Finish implements sched.Step.
func (p *patchStep) Finish(err error) {
	g, h := p.group, p.group.hub
	defer p.recycle()
	switch {
	case g.state == left:
	case err != nil:
		slog.Error("a patch could not be made, which is a bug; its client has to connect again", "error", err)
		g.fail(protocol.Errorf(protocol.Internal, "the node failed to make a patch"))
	case p.failure != nil:
		g.fail(p.failure)
	case p.sent:
		g.patcher.replica, g.state = p.replica, live
		if p.edited > quicklyEdited {
			g.patcher.timer.rest(h.now(), p.edited)
		}
		if len(p.patch.Queries) > 0 && len(g.patcher.news.endings) == 0 || p.patch.First {
			g.drops.sentAllBut(g.queries.closed)
		}
		g.arrival.endLoading()
		if g.arrival = nil; p.patch.First {
			h.queue.EndLoad(&g.opening)
			g.rooms.Review(false)
		}
		h.Stats.countPatch(&p.patch, p.bytes)
		g.recorder.plan(g)
	default:
		g.patcher.replica.silentlyAt, g.patcher.replica.told = p.patch.Version, p.schema
	}
	if g.recorder.isDue(h.now()) {
		g.enqueue(sched.Bulk)
	}
}
