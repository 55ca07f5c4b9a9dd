package core

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/levada-sync/levada/protocol"
)

// A saved state may be a backup, or have a copy that is in use elsewhere. The ledger's ids may then be those of other writes.

var errCopied = errors.New("another copy of this client's saved state has written under its id")

func (w *pendingWrite) launch() string {
	launch, _, _ := strings.Cut(w.Origin, ".")
	return cmp.Or(w.Run, launch)
}

// mayStillBeHeld reports whether the ledger has dropped a write's entry, which another copy has acknowledged. If that said
// "held", this copy may be the last with the contents. So the write is queued again, not to be run, but to ask by its origin.
func (w *pendingWrite) mayStillBeHeld(entry *protocol.Error) bool {
	dropped := entry != nil && entry.Code == protocol.Restored && entry.Message == ""
	return dropped && w.Traced && w.Origin != "" && w.Hold != holdToAsk
}

// settle finishes the pending writes that the ledger has, or may have. It reports whether the ledger has others too. The
// client then needs a new id, under which the rest can be sent: a write that a copy has sent is known by its origin.
func (ws *writes) settle(client string, ledger *protocol.Ledger) (copied bool) {
	if ledger.Last <= ws.settled {
		return false
	}
	ahead := ledger.Last-ws.settled > uint64(ws.sentEver)
	own, doubtful, possible := 0, 0, 0 // the ledger has so many, may have so many that cannot be sent again, and may have so many
	for i := range int(min(ledger.Last-ws.settled, uint64(len(ws.pending)))) {
		w, sent := &ws.pending[i], i < ws.sentEver
		switch author := ledger.AuthorOf(ws.settled+1+uint64(i), w.launch()); {
		case author == protocol.ThisRun, author == protocol.Unnamed && !ahead && own == i:
			if own, possible = min(i+1, ws.sentEver), i+1; sent || !w.Traced {
				doubtful = possible
			}
			doubtful = max(doubtful, own)
		case author != protocol.AnotherRun && possible == i && (sent || w.launch() == "" && i < ws.restored):
			if possible++; author != protocol.Forgotten || !w.Traced {
				doubtful = possible
			}
		}
	}
	copied = ws.settled+uint64(own) < ledger.Last
	ws.finish(client, own, ledger, nil)
	if copied {
		ws.finish(client, doubtful-own, nil, fmt.Errorf("%w: %w", ErrUnknown, errCopied))
	}
	return copied
}
