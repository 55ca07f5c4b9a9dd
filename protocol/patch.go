package protocol

import (
	"encoding/binary"
	"errors"
)

// Patch takes a replica from one position to the next, all or nothing.
type Patch struct {
	First  bool // of its socket; Queries then lists every query that is synced
	Reset  bool // the replica is emptied before Puts
	Claims bool // the rows follow the latest token

	// ByContent says that the replica is emptied before Puts, except for the rows whose places in the client's Content
	// are in Kept. Only a first patch can be by content, and it has no Deletes.
	ByContent bool
	Kept      Bitmap
	Brief     bool // that Content was brief

	FromVersion uint64
	FromStep    uint64
	Version     uint64
	Digest      uint32 // of all rows afterwards

	Queries []QueryState
	Ledger  *Ledger

	Deletes     Items // keys
	DeleteCount int
	Puts        Items // rows
	PutCount    int
	Edits       Items // changes to rows that the replica holds; see Expand
	EditCount   int
}

// State is what became of a query.
type State byte

// The states.
const (
	Complete State = 1 + iota
	Refused
	Dropped
	Loading // its rows are coming ahead of the patch that will complete it
)

// QueryState reports that a query entered a state. Only a refusal has a Code and a Message.
type QueryState struct {
	ID      uint32
	State   State
	Code    Code
	Message string
}

const patchFrame = 1

const (
	flagFirst = 1 << iota
	flagReset
	flagLedger
	flagClaims
	flagByContent
	flagBrief
	flagEdits
)

func flag(set bool, bit byte) byte {
	if set {
		return bit
	}
	return 0
}

// Append adds the patch's binary frame to dst.
func (p *Patch) Append(dst []byte) []byte {
	dst = append(dst, patchFrame, flag(p.First, flagFirst)|flag(p.Reset, flagReset)|flag(p.Ledger != nil, flagLedger)|
		flag(p.Claims, flagClaims)|flag(p.ByContent, flagByContent)|flag(p.Brief, flagBrief)|
		flag(p.EditCount > 0, flagEdits))
	dst = binary.AppendUvarint(dst, p.FromVersion)
	dst = binary.AppendUvarint(dst, p.FromStep)
	dst = binary.AppendUvarint(dst, p.Version)
	dst = binary.LittleEndian.AppendUint32(dst, p.Digest)
	dst = binary.AppendUvarint(dst, uint64(len(p.Queries)))
	for _, q := range p.Queries {
		dst = append(binary.AppendUvarint(dst, uint64(q.ID)), byte(q.State))
		if q.State == Refused {
			dst = appendReason(dst, q.Code, q.Message)
		}
	}
	if p.Ledger != nil {
		dst = binary.AppendUvarint(dst, p.Ledger.Last)
		entries := p.Ledger.entries()
		dst = binary.AppendUvarint(dst, uint64(len(entries)))
		for _, r := range entries {
			dst = appendReason(binary.AppendUvarint(dst, r.ID), r.Code, r.Message)
		}
	}
	if p.ByContent {
		dst = append(binary.AppendUvarint(dst, uint64(len(p.Kept))), p.Kept...)
	}
	dst = append(binary.AppendUvarint(dst, uint64(p.DeleteCount)), p.Deletes...)
	dst = append(binary.AppendUvarint(dst, uint64(p.PutCount)), p.Puts...)
	if p.EditCount > 0 {
		dst = append(binary.AppendUvarint(dst, uint64(p.EditCount)), p.Edits...)
	}
	return dst
}

func appendReason(dst []byte, code Code, message string) []byte {
	dst = append(binary.AppendUvarint(dst, uint64(len(code))), code...)
	return append(binary.AppendUvarint(dst, uint64(len(message))), message...)
}

// Answers reports whether a frame, which is not compressed, has more than others' commits: the answer to a hello, a query, a
// write or a token.
func Answers(frame []byte) bool {
	if len(frame) < 2 || frame[0] != patchFrame || frame[1]&(flagFirst|flagLedger|flagClaims) != 0 {
		return true
	}
	r := reader{rest: frame[2:]}
	_, _, _, _ = r.uvarint(), r.uvarint(), r.uvarint(), r.take(4)
	return r.uvarint() > 0
}

// ErrBadPatch is returned for a binary frame that is not a patch.
var ErrBadPatch = errors.New("malformed patch")

// Decode reads a binary frame into p, whose Kept and items then point into the frame, unless that is compressed.
func (p *Patch) Decode(frame []byte) error {
	frame = decompress(frame)
	if len(frame) < 2 || frame[0] != patchFrame {
		return ErrBadPatch
	}
	flags, r := frame[1], reader{rest: frame[2:]}
	*p = Patch{First: flags&flagFirst != 0, Reset: flags&flagReset != 0, Claims: flags&flagClaims != 0}
	p.FromVersion, p.FromStep, p.Version = r.uvarint(), r.uvarint(), r.uvarint()
	if digest := r.take(4); !r.bad {
		p.Digest = binary.LittleEndian.Uint32(digest)
	}
	for n := r.uvarint(); n > 0 && !r.bad; n-- {
		p.Queries = append(p.Queries, r.queryState())
	}
	if flags&flagLedger != 0 {
		p.Ledger = &Ledger{Last: r.uvarint()}
		for n := r.uvarint(); n > 0 && !r.bad; n-- {
			p.Ledger.add(Rejection{r.uvarint(), Code(r.string()), r.string()})
		}
	}
	if p.ByContent = flags&flagByContent != 0; p.ByContent {
		p.Kept, p.Brief = r.take(r.uvarint()), flags&flagBrief != 0
	}
	p.Deletes, p.DeleteCount = r.items()
	p.Puts, p.PutCount = r.items()
	if flags&flagEdits != 0 {
		p.Edits, p.EditCount = r.items()
	}
	if r.bad || len(r.rest) > 0 {
		return ErrBadPatch
	}
	return nil
}

func (r *reader) queryState() QueryState {
	q := QueryState{ID: r.id(), State: State(r.uvarint())}
	switch q.State {
	case Refused:
		q.Code, q.Message = Code(r.string()), r.string()
	case Complete, Dropped, Loading:
	default:
		r.fail()
	}
	return q
}
