// Package wal reads Postgres's WAL where no slot can decode it, to learn where in a table to look for changes.
//
// It decides nothing: it knows neither which transactions have committed, nor the rows' values. It promises that a Heap without
// a Doubt has every page on which a row was written, and every key that a row lost. Whatever it does not know is an error or a
// Doubt. It needs only the right to replicate, and keeps no state. See journal/2760.
package wal

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
)

// mostKeyBytes bounds the memory of the keys in all Heaps.
const mostKeyBytes = 64 << 20

// Heap is the file of a table or a partition. Its replica identity must have its key throughout the span.
type Heap struct {
	Columns []Column // all that it has ever had, in order

	// Survey sets these.
	Pages map[uint32]bool
	Keys  []Key // before each delete, and each update that may have changed one
	Doubt error
}

// Span is the work of some transactions in one database.
type Span struct {
	Timeline int32  // the present one
	From, To uint64 // each is where a record starts or ends
	FirstXID uint32 // earlier transactions are left out
}

// Survey fills in the Heaps, which it takes by their files' numbers.
func Survey(ctx context.Context, db *pg.DB, span Span, heaps map[uint32]*Heap) error {
	s := survey{heaps: heaps, firstXID: span.FirstXID, room: mostKeyBytes}
	var r reader
	var usual bool
	err := pg.WithConn(ctx, db, func(conn *pgx.Conn) error {
		r.magic = pageMagic[pg.MajorVersion(conn)]
		return conn.QueryRow(ctx, `select oid, pg_size_bytes(current_setting('wal_segment_size')), current_setting('wal_block_size')::int = $1
			from pg_database where datname = current_database()`, pageBytes).Scan(&s.database, &r.segmentBytes, &usual)
	})
	if err != nil {
		return err
	} else if !usual || r.magic == 0 {
		return errFormat
	}
	branches, err := Branches(ctx, db, span.Timeline)
	if err != nil {
		return err
	}
	from := &stream{ctx: ctx, db: db, at: span.From, ends: append(branches, Branch{Timeline: span.Timeline, Position: math.MaxUint64})}
	defer from.close()
	for r.from, r.at = from, span.From; r.at < span.To; {
		next, err := r.next()
		if err != nil {
			return err
		}
		s.take(next)
	}
	return nil
}

type survey struct {
	heaps              map[uint32]*Heap
	database, firstXID uint32
	room               int // for keys
}

// These are from Postgres's heapam_xlog.h and pg_control.h.
const (
	managerHeap2, managerHeap                  = 9, 10
	operationBits                              = 0x70
	insert, remove, update, hotUpdate, insert2 = 0x00, 0x10, 0x20, 0x40, 0x50 // the last is Heap2's
	hintImage                                  = 0xa0

	flagsAt                                      = 7
	deleteBytes, deleteHasOld, deleteSpeculative = 8, 0x06, 0x08
	updateBytes, updateHasOld, updateIsLogical   = 14, 0x0c, 0x10
)

var (
	errNoOldKey    = errors.New("the WAL lacks the key of a changed row")
	errTooManyKeys = errors.New("too many rows were deleted")
)

func (s *survey) take(r *record) {
	if r.xid != 0 && int32(r.xid-s.firstXID) < 0 {
		return
	}
	for i, p := range r.pages {
		h := s.heaps[p.file]
		if p.database != s.database || h == nil || h.Doubt != nil {
			continue
		}
		writes, old, err := r.effect()
		if writes {
			if h.Pages == nil {
				h.Pages = map[uint32]bool{}
			}
			h.Pages[p.number] = true
		}
		if err == nil && old != nil && i == 0 {
			err = s.keep(h, old)
		}
		if err != nil {
			h.Doubt, h.Pages, h.Keys = err, nil, nil
		}
	}
}

func (s *survey) keep(h *Heap, tuple []byte) error {
	const keyOverhead = 128 // here and in the caller
	key, err := keyOf(h.Columns, tuple)
	s.room -= keyOverhead
	for _, value := range key {
		s.room -= len(value)
	}
	if err == nil && s.room < 0 {
		return errTooManyKeys
	}
	h.Keys = append(h.Keys, key)
	return err
}

// effect says whether a record about a table may put rows on its pages, and returns the identity of a row whose key it may end.
func (r *record) effect() (writes bool, old []byte, _ error) {
	switch operation := r.info & operationBits; {
	case r.manager == managerXLOG:
		return r.info != hintImage, nil, nil
	case r.manager == managerHeap2:
		return operation == insert2, nil, nil
	case r.manager != managerHeap:
		return false, nil, fmt.Errorf("%w: resource manager %d has changed a table", errFormat, r.manager)
	case operation == remove:
		old, err := r.oldRow(deleteBytes, deleteHasOld)
		if err == nil && old == nil && r.main[flagsAt]&deleteSpeculative == 0 {
			err = errNoOldKey
		}
		return false, old, err
	case operation == update, operation == hotUpdate:
		old, err := r.oldRow(updateBytes, updateHasOld)
		if err == nil && r.main[flagsAt]&updateIsLogical == 0 {
			err = errNoOldKey
		}
		return true, old, err
	default:
		return operation == insert, nil, nil
	}
}

// oldRow returns what follows the fixed part of a record, if a flag says that anything does.
func (r *record) oldRow(fixed int, flag byte) ([]byte, error) {
	if len(r.main) < fixed || (len(r.main) > fixed) != (r.main[flagsAt]&flag != 0) {
		return nil, errFormat
	} else if len(r.main) == fixed {
		return nil, nil
	}
	return r.main[fixed:], nil
}
