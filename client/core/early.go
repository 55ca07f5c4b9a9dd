package core

import "github.com/levada-sync/levada/protocol"

// early is the sending of writes before a socket's first patch. Only that patch settles them, but Postgres need not wait for it.
type early struct {
	sending bool // on the present socket
	// refused says that a node has ended such a socket, as it does when the ledger has no room for more outcomes. The next
	// socket waits for its patch, which could otherwise never come.
	refused bool
}

// foresee takes the ledger that the first patch will have. Writes can go on from it if it has none but this client's own.
func (ws *writes) foresee(ledger *protocol.Ledger) {
	if ws.early.refused || ws.basis() == "" || ledger.Last < ws.settled || ledger.Last-ws.settled > uint64(ws.sentEver) {
		return
	}
	has := int(ledger.Last - ws.settled)
	for i := range has {
		if author := ledger.AuthorOf(ws.settled+1+uint64(i), ws.pending[i].launch()); author != protocol.ThisRun && author != protocol.Unnamed {
			return
		}
	}
	ws.sentHere, ws.early.sending = has, true
}

// goLive takes a socket's first patch, before its ledger.
func (ws *writes) goLive() {
	if !ws.early.sending {
		ws.sentHere = 0
	}
	ws.early = early{}
}
