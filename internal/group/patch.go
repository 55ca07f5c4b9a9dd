package group

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/levada-sync/levada/internal/resume"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/view"
	"github.com/levada-sync/levada/protocol"
)

// scratch is buffers that no call keeps.
type scratch struct {
	gained, lost  []view.RowID
	replaced      resume.KeySet
	puts, deletes protocol.Items
	key           row.Row
	frame         []byte
	subscriptions []*subscription
	hashes        []uint32
	deltas        []view.Delta
}

func (g *Group) hasNews() bool {
	return len(g.replica.pending) > 0 || len(g.news.states) > 0 || g.news.ledger != nil || g.news.claims ||
		g.news.schema || g.arriving != nil
}

// patch sends a group all that it has not heard, as of the hub's version, or of that where it is frozen.
func (h *Hub) patch(g *Group, burst bool) {
	p := protocol.Patch{
		FromVersion: g.position.Version, FromStep: g.position.Step, Version: h.version,
		Queries: g.news.states, Claims: g.news.claims, First: g.loading(),
	}
	if g.frozen != nil {
		p.Version = g.frozen.version
	}
	if reason := g.settleWrites(&p); reason != nil {
		h.fail(g, reason)
		return
	}
	migrated := g.news.schema && h.announce(g)
	h.addRows(g, &p)
	if g.arriving == nil && !migrated && !p.Claims && p.Ledger == nil && len(p.Queries)+p.PutCount+p.DeleteCount == 0 {
		return // all that changed has changed back
	}
	h.scratch.frame = p.Append(h.scratch.frame[:0])
	g.socket.SendPatch(h.scratch.frame, burst)
	g.position = protocol.Position{Epoch: h.config.Epoch.ID, Version: p.Version, Step: p.FromStep + 1}
	g.news, g.clock.patched = news{}, h.now
	if len(p.Queries) > 0 || g.arriving != nil {
		g.drops.sentAllBut(g.closed)
	}

	h.Stats.Patches++
	h.Stats.FrozenPatches += int64(count(g.frozen != nil))
	h.Stats.PatchBytes += int64(len(h.scratch.frame))
	h.Stats.Puts += int64(p.PutCount)
	h.Stats.Deletes += int64(p.DeleteCount)
	if p.First {
		h.Stats.Resets += int64(count(p.Reset && p.FromStep > 0))
		h.Stats.Resumes += int64(count(!p.Reset))
	}
	if g.arriving != nil {
		g.arriving.loaded()
		g.arriving = nil
	}
}

// settleWrites adds the ledger, if it changed or the patch is the first.
func (g *Group) settleWrites(p *protocol.Patch) *protocol.Error {
	if g.news.ledger == nil && !p.First {
		return nil
	}
	p.Ledger = new(protocol.Ledger)
	if ledger := g.news.ledger; ledger != nil {
		p.Ledger.Last = uint64(ledger.Cell(row.LedgerLast).Int())
		if list := ledger.Cell(row.LedgerRejected); len(list) > len("[]") && p.Ledger.AddEntries(list) != nil {
			return protocol.Errorf(protocol.Internal, "this client's row in levada.ledger is malformed")
		}
	}
	if p.First && p.Ledger.Last < g.arriving.settled {
		return protocol.Errorf(protocol.LedgerBehind,
			"the database has this client's writes up to %d, but %d was settled; it was probably restored",
			p.Ledger.Last, g.arriving.settled)
	}
	return nil
}

// addRows adds the puts and deletes. A row's bytes are those that the copy has; nothing is encoded for a client.
func (h *Hub) addRows(g *Group, p *protocol.Patch) {
	rows, s := &h.views.Rows, &h.scratch
	s.gained, s.lost = g.replica.take(rows, s.gained[:0], s.lost[:0])
	p.Digest, s.puts = g.replica.digest, s.puts[:0]
	put := func(id view.RowID) {
		s.puts, p.PutCount = s.puts.Append(uint32(rows.Header(id).Table), rows.Bytes(id)), p.PutCount+1
	}
	if g.arriving != nil && g.arriving.held != nil {
		held, tables := g.arriving.held, g.face().schema.Tables
		for _, id := range s.gained {
			if !held.Has(tables[rows.Header(id).Table], rows.Bytes(id), rows.Version(id)) {
				put(id)
			}
		}
		p.Puts = s.puts
		g.replica.churn += held.Finish(p)
		return
	}
	h.holdLost(g)
	for _, id := range s.gained {
		had := s.replaced.Len() > 0 && s.replaced.Claim(uint32(rows.Header(id).Table), h.keyOf(g, id))
		g.replica.churn += count(!had)
		put(id)
	}
	s.deletes, p.DeleteCount = s.replaced.AppendUnclaimed(s.deletes[:0])
	p.Puts, p.Deletes, p.Reset = s.puts, s.deletes, p.First
	g.replica.churn += p.DeleteCount
}

// holdLost puts the keys of the lost rows in scratch.replaced. They need no order unless a gained row may claim one.
func (h *Hub) holdLost(g *Group) {
	s := &h.scratch
	s.replaced.Reset()
	for _, id := range s.lost {
		s.replaced.Add(uint32(h.views.Rows.Header(id).Table), h.keyOf(g, id))
	}
	if len(s.gained) > 0 && len(s.lost) > 1 {
		s.replaced.Sort()
	}
}

// keyOf returns a row's key, until the next call.
func (h *Hub) keyOf(g *Group, id view.RowID) row.Row {
	rows := &h.views.Rows
	h.scratch.key = g.face().schema.Tables[rows.Header(id).Table].AppendKey(h.scratch.key[:0], rows.Bytes(id))
	return h.scratch.key
}

// writeRecord hands over the account of what the client has been sent.
func (h *Hub) writeRecord(g *Group) {
	r := &Record{Client: g.client, Position: g.position}
	r.Keys, r.Counts = h.heldKeys(g)
	for _, s := range g.sorted() {
		if s.attached() {
			r.Queries = append(r.Queries, RecordedQuery{ID: s.id, Hash: xxhash.Sum64String(s.content.shared.form.Key)})
		}
	}
	g.record(r)
	g.replica.churn, g.clock.record, g.recordsPaid = 0, 0, max(g.recordsPaid, h.now)+recordEvery
	h.Stats.Records++
}

func (h *Hub) heldKeys(g *Group) (keys protocol.Items, counts []uint32) {
	for id := range g.replica.held() {
		h.views.Rows.Expect(id)
	}
	h.scratch.puts, counts = h.scratch.puts[:0], make([]uint32, 0, g.replica.rows.Len())
	for id, times := range g.replica.held() {
		h.scratch.puts = h.scratch.puts.Append(uint32(h.views.Rows.Header(id).Table), h.keyOf(g, id))
		counts = append(counts, times)
	}
	return slices.Clone(h.scratch.puts), counts
}
