// Package resume decides which rows a returning client must be sent.
//
// The gateway learns what the client's replica has, and describes it as a Replica. When the client's views are open, its
// group shows each needed row to that Replica, and sends only those that the replica lacks. There are two ways to know:
//
//   - ByKeys takes the replica's keys and its version. It is right only if that version is in the node's own history.
//     A resumed snapshot of a machine makes that seem so when it is not, which only the digest of the rows can show.
//   - ByContent takes a fingerprint of each row. It is right whatever has happened to the database.
//
// Both are only what the client claims. A lie can cost that client rows, but never brings it a row that it may not read,
// because only needed rows are ever compared or sent.
//
// A Replica is made on the socket's goroutine, and then belongs to the group's.
package resume

import (
	"encoding/binary"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// Replica is what an arriving client's replica has. It serves for one patch: Forget comes first if at all, then Has once
// for each row that the client's queries need, and then Finish.
type Replica interface {
	// Forget says that the patch is under a new schema, for which the client empties all tables but those kept.
	Forget(kept func(table uint32) bool)
	// Has reports whether the replica has the row exactly as it is now. If not, the patch must put it. The row last
	// changed at the version changed, or before it, and sum is its term in a digest.
	Has(t *row.Table, r row.Row, changed uint64, sum uint32) bool
	// Shows reports whether the replica is known to have some version of the row. It changes nothing, and may precede the rest.
	Shows(t *row.Table, r row.Row) bool
	// Finish makes the patch remove every other row from the replica. It returns how many keys the patch adds to the
	// replica or removes from it, as far as that is known.
	Finish(p *protocol.Patch) (moved int)
}

// ByKeys describes a replica that has these keys at a version of the node's own history.
func ByKeys(keys protocol.Items, version uint64) Replica { return Amend(keys, nil, nil).At(version) }

// At describes a replica that has the keys at a version of the node's own history. Such a replica has each row as of
// that version, so it lacks only the rows that have changed since. The keys then belong to the result.
func (s *Keys) At(version uint64) Replica { return &byKeys{keys: s, version: version} }

type byKeys struct {
	keys    *Keys
	version uint64
	gained  int
	key     row.Row // a buffer
}

func (h *byKeys) Forget(kept func(table uint32) bool) {
	for i := range h.keys.keys {
		if k := &h.keys.keys[i]; k.state != lost && !kept(k.table) {
			k.state = forgotten
		}
	}
}

func (h *byKeys) Has(t *row.Table, r row.Row, changed uint64, _ uint32) bool {
	if h.key == nil {
		h.keys.prefetch()
	}
	h.key = t.AppendKey(h.key[:0], r)
	k := h.keys.find(t.ID, h.key)
	if k == nil || k.state == forgotten || k.state == lost {
		h.gained++
		return false
	}
	if changed > h.version {
		k.state = replaced
		return false
	}
	k.state = kept
	return true
}

func (h *byKeys) Shows(t *row.Table, r row.Row) bool {
	h.key = t.AppendKey(h.key[:0], r)
	k := h.keys.find(t.ID, h.key)
	return k != nil && k.state != lost
}

// release follows the last use of the keys.
func (h *byKeys) release() {
	spareKeys.Put(h.keys)
	h.keys = nil
}

func (h *byKeys) Finish(p *protocol.Patch) int {
	defer h.release()
	return h.deleteRest(p)
}

func (h *byKeys) deleteRest(p *protocol.Patch) int {
	p.Deletes, p.DeleteCount = nil, 0
	for i := range h.keys.keys {
		if k := &h.keys.keys[i]; k.state == unclaimed {
			p.Deletes, p.DeleteCount = p.Deletes.Append(k.table, h.keys.cells(k)), p.DeleteCount+1
		}
	}
	return h.gained + p.DeleteCount
}

// Verifiable is a Replica that may take one row for another.
type Verifiable interface {
	Replica
	// Verify returns, once and after Finish, the message by which the client can tell whether it has. It is nil if it has not.
	Verify() *protocol.Verify
}

// AtWithDigest is At for a replica whose rows have this digest.
func (s *Keys) AtWithDigest(version uint64, digest uint32) Verifiable {
	return &byDigest{byKeys: byKeys{keys: s, version: version}, digest: digest}
}

type byDigest struct {
	byKeys
	digest   uint32
	keepsAny bool
	sum      uint32 // the digest of the rows that are kept, as the node has them
}

func (h *byDigest) Has(t *row.Table, r row.Row, changed uint64, sum uint32) bool {
	has := h.byKeys.Has(t, r, changed, sum)
	if has {
		h.keepsAny = true
		h.sum += sum
	}
	return has
}

func (h *byDigest) Finish(p *protocol.Patch) int { return h.deleteRest(p) }

// Verify must ask if any row is replaced or deleted, since only the client knows what that row adds to its digest.
func (h *byDigest) Verify() *protocol.Verify {
	defer h.release()
	if h.sum == h.digest || !h.keepsAny {
		return nil
	}
	return &protocol.Verify{Kept: h.keys.keptInOrder(), Digest: new(h.sum)}
}

// ByContent describes a replica by the fingerprints of its rows, and reports whether those are well formed.
func ByContent(content protocol.Content) (*Content, bool) {
	index, ok := content.Index()
	if !ok {
		return nil, false
	}
	return &Content{index: index, kept: protocol.NewBitmap(index.Len())}, true
}

// Content is the Replica that ByContent returns.
type Content struct {
	index  protocol.ContentIndex
	kept   protocol.Bitmap // by place in index
	sum    uint64          // the exclusive or of the fingerprints of the rows that are kept
	needed int
}

// NeedsVerifying reports whether the client must agree to Verify's message before it may be sent the patch.
func (h *Content) NeedsVerifying() bool { return h.index.Brief() }

// Verify implements Verifiable.
func (h *Content) Verify() *protocol.Verify {
	return &protocol.Verify{Kept: h.kept, Sum: binary.BigEndian.AppendUint64(nil, h.sum)}
}

// Forget does nothing, because a row that has the needed bytes is good under any schema.
func (h *Content) Forget(func(table uint32) bool) {}

// Has implements Replica.
func (h *Content) Has(t *row.Table, r row.Row, _ uint64, _ uint32) bool {
	h.needed++
	fingerprint := h.index.Salt.Fingerprint(t.Name, r)
	place, found := h.index.Find(fingerprint)
	if !found || h.kept.Has(place) {
		return false
	}
	h.kept.Set(place)
	h.sum ^= fingerprint
	return true
}

// Shows implements Replica.
func (h *Content) Shows(t *row.Table, r row.Row) bool {
	_, found := h.index.Find(h.index.Salt.Fingerprint(t.Name, r))
	return found
}

// Finish counts every key as moved, since the node knows of no record that has any of them.
func (h *Content) Finish(p *protocol.Patch) int {
	p.ByContent, p.Kept, p.Brief = true, h.kept, h.index.Brief()
	return h.needed
}
